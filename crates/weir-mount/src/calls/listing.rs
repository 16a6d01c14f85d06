//! OPENDIR and READDIR. A listed reader of a ruled directory gets the end only when it has fired.

use std::collections::HashSet;
use std::sync::Arc;

use futures_util::future::{BoxFuture, FutureExt, Shared};
use weir_core::{DirId, DirView, Entry, Name, Topic};
use weir_node::{Changes, Node};
use weir_rules::DirRule;

use super::FileKind;
use crate::awaiting::await_fired;
use crate::call::Call;
use crate::error::{Error, Result, Why};
use crate::foresight;
use crate::inodes::{Detour, Dir, Inode, Want};
use crate::waits::Awaited;

pub(crate) struct Item {
    pub name: Name,
    pub inode: u64,
    pub kind: FileKind,
}

pub(crate) struct Listing {
    dir: DirId,
    path: Name,
    state: tokio::sync::Mutex<State>,
}

struct State {
    /// Only ever appended to, so a position in it is a stable offset.
    items: Vec<Item>,
    rest: Rest,
}

enum Rest {
    /// The names are taken afresh whenever it is read from the start.
    Snapshot,
    Streaming(Box<Stream>),
    Over(Result<()>),
}

struct Stream {
    changes: Changes,
    listed: HashSet<Name>,
    fired: Shared<BoxFuture<'static, Result<()>>>,
    rule: DirRule,
}

impl Item {
    fn of((name, entry): (Name, Entry)) -> Self {
        Self { name, inode: entry.inode, kind: FileKind::of(&entry) }
    }
}

impl Call {
    pub async fn opendir(&self, node_id: u64) -> Result<u64> {
        let (node, inode) = (&self.fs.node, self.reached(node_id).await?);
        let (dir, path) = match &*inode {
            Inode::Dir(dir) => (Some(dir), self.path_of(dir).await?),
            Inode::Placeholder(placeholder) => (None, placeholder.path.clone()),
            _ => return Err(Error::plain(libc::ENOTDIR)),
        };
        let is_retry = self.take_detour().is_some_and(|detour| detour.path == path);
        let pipeline = node.pipeline();
        let rule =
            pipeline.dir_rule(&path).filter(|rule| self.is_step(|step| rule.is_reader(step)));
        let streams = rule.is_some_and(|rule| self.is_step(|step| rule.streams_to(step)));
        let again = || {
            let want = if streams { Want::List } else { Want::Read };
            self.detour(Detour { path: path.clone(), want, fetched: None })
        };
        let Some(dir) = dir else {
            rule.ok_or_else(|| Error::plain(libc::ENOENT))?;
            self.await_entry(&path).await?;
            return Err(again());
        };
        let has_fired = self.look(dir.id, &path, |view| view.info().fired).await?;
        let dot = |name: &str, inode| Item { name: name.into(), inode, kind: FileKind::Dir };
        let mut items = vec![dot(".", dir.inode()), dot("..", dir.parent_inode)];
        let rest = match rule {
            None => Rest::Snapshot,
            Some(rule) if streams && !has_fired && dir.private => {
                let mut stream = Stream::new(node, dir.id, &path, rule);
                self.look(dir.id, &path, |view| stream.add(view, None, false, &mut items)).await?;
                Rest::Streaming(stream)
            }
            Some(_) if streams && !has_fired && !is_retry => return Err(again()),
            // Also for a streaming reader that opened ".", which the kernel does not look up.
            Some(rule) => {
                let fired = async {
                    tokio::select! {
                        biased;
                        end = await_fired(node, dir.id, &path, rule) => end,
                        never = node.attract(dir.id) => match never {},
                    }
                };
                let end =
                    match self.wait_within(&path, Awaited::Directory, rule.wait_limit, fired).await
                    {
                        end @ (Ok(()) | Err(Error { why: Why::MemberFailed, .. })) => end,
                        Err(error) => return Err(error),
                    };
                let members = self.look(dir.id, &path, |view| {
                    items.extend(view.entries().map(Item::of));
                    foresight::members(view)
                });
                let members = members.await?;
                self.process().task.foresight.listed(node, dir.id, &path, members);
                Rest::Over(end)
            }
        };
        let state = State { items, rest }.into();
        Ok(self.fs.listings.insert(Arc::new(Listing { dir: dir.id, path, state })))
    }

    async fn path_of(&self, dir: &Dir) -> Result<Name> {
        if let Some(link) = &dir.link {
            self.mend_dir(link).await?;
        }
        let path = self
            .look(dir.id, &dir.path(), |view| view.info().exists.then(|| view.info().path.clone()))
            .await?;
        path.ok_or_else(|| Error::plain(libc::ENOENT))
    }

    /// Offers items from `offset` on, each with the offset after it, until `is_full` says so.
    pub async fn readdir(
        &self,
        handle: u64,
        offset: u64,
        mut is_full: impl FnMut(&Item, u64) -> bool,
    ) -> Result<()> {
        let listing = self.fs.listings.get(handle)?;
        let Listing { dir, path, state } = &*listing;
        let State { items, rest } = &mut *state.lock().await;
        let offset = offset as usize;
        if matches!(rest, Rest::Snapshot) && (offset == 0 || items.len() == 2) {
            items.truncate(2);
            self.look(*dir, path, |view| items.extend(view.entries().map(Item::of))).await?;
        }
        while let Rest::Streaming(stream) = rest
            && offset >= items.len()
        {
            let limit = stream.rule.wait_limit;
            let more = async { Ok(stream.advance(&self.fs.node, *dir, items).await) };
            if let Some(end) = self.wait_within(path, Awaited::Directory, limit, more).await? {
                *rest = Rest::Over(end);
            }
        }
        match rest {
            Rest::Over(end) if offset >= items.len() => end.clone(),
            _ => {
                items
                    .iter()
                    .skip(offset)
                    .zip(offset as u64 + 1..)
                    .any(|(item, next)| is_full(item, next));
                Ok(())
            }
        }
    }
}

impl Stream {
    fn new(node: &Node, dir: DirId, path: &Name, rule: &DirRule) -> Box<Self> {
        let (changes, kept_rule) = (node.changed_names(dir), rule.clone());
        let (node, path, rule) = (node.clone(), path.clone(), rule.clone());
        // The outcome is kept, because a signal may cut `advance` short after it has been polled.
        let fired = FutureExt::boxed(async move {
            let end = await_fired(&node, dir, &path, &rule).await;
            node.sync(Topic::Dir(dir)).await;
            end
        });
        Box::new(Self { changes, listed: HashSet::new(), fired: fired.shared(), rule: kept_rule })
    }

    /// Adds the new names among `names`, or among all.
    fn add(
        &mut self,
        view: &DirView,
        names: Option<&[Name]>,
        with_failed: bool,
        items: &mut Vec<Item>,
    ) {
        let mut add = |(name, entry): (Name, Entry)| {
            let is_due = entry.file().is_none_or(|file| match file.current.state {
                // It had committed when the rule fired, and is being written again.
                weir_core::State::Growing => view.info().fired && self.rule.counts(&name),
                weir_core::State::Failed(_) => with_failed,
                _ => true,
            });
            if is_due && self.listed.insert(name.clone()) {
                items.push(Item::of((name, entry)));
            }
        };
        match names {
            Some(names) => names
                .iter()
                .filter_map(|name| Some((name.clone(), view.get(name)?)))
                .for_each(&mut add),
            None => view.entries().for_each(add),
        }
    }

    /// Waits until there are more names, or the listing's end. If it is cut short, the last scan
    /// finds what it dropped.
    async fn advance(
        &mut self,
        node: &Node,
        dir: DirId,
        items: &mut Vec<Item>,
    ) -> Option<Result<()>> {
        let known = items.len();
        while items.len() == known {
            let (names, end) = tokio::select! {
                names = self.changes.next() => (names, None),
                end = self.fired.clone() => (None, Some(end)),
            };
            node.look(dir, |view| self.add(view, names.as_deref(), end.is_some(), items)).await;
            if end.is_some() {
                return end;
            }
        }
        None
    }
}
