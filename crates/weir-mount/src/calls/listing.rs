//! OPENDIR and READDIR. A listed reader of a ruled directory gets the end only when it has fired.

mod stream;

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Entry, Name};

pub(crate) use self::stream::Stream;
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
    dots: [Item; 2],
    names: Names,
}

enum Names {
    /// They are taken afresh whenever it is read from the start.
    Current(Mutex<Option<Snapshot>>),
    /// Those of a ruled directory when its wait ended, and how that ended.
    Awaited(Mutex<Snapshot>, Result<()>),
    Streamed(Arc<Stream>),
}

/// It shares its memory with the node's view, and with every other listing.
struct Snapshot {
    view: DirView,
    /// How many names came before the last request's first, and the last of those.
    passed: (usize, Option<Name>),
    /// See [`Call::hidden_names`].
    hidden: HashSet<Name>,
}

impl Item {
    fn of((name, entry): (Name, Entry)) -> Self {
        Self { name, inode: entry.inode, kind: FileKind::of(&entry) }
    }
}

impl Snapshot {
    fn of(view: &DirView) -> Self {
        Self { view: view.snapshot(), passed: (0, None), hidden: HashSet::new() }
    }

    /// Offers names from the `first` on, until `is_full`. False if there are none.
    fn offer(&mut self, first: usize, mut is_full: impl FnMut(&Item) -> bool) -> bool {
        if first < self.passed.0 {
            self.passed = (0, None);
        }
        let (passed, last) = self.passed.clone();
        let entries = self.view.entries_after(last.as_deref().unwrap_or_default());
        let mut entries = entries.filter(|(name, _)| !self.hidden.contains(name)).peekable();
        for (name, _) in entries.by_ref().take(first - passed) {
            self.passed = (self.passed.0 + 1, Some(name));
        }
        let has_more = entries.peek().is_some();
        entries.any(|entry| is_full(&Item::of(entry)));
        has_more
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
        if rule.is_some() {
            self.await_retry(&path).await?;
        }
        let has_fired = self.look(dir.id, &path, |view| view.info().fired).await?;
        let names = match (rule, dir.link.as_ref().filter(|_| dir.private)) {
            (None, _) => Names::Current(Mutex::default()),
            (Some(rule), Some(link)) if streams && !has_fired => {
                Names::Streamed(self.stream(dir.id, link, &path, rule).await?)
            }
            (Some(_), _) if streams && !has_fired && !is_retry => return Err(again()),
            // Also for a streaming reader that opened ".", which the kernel does not look up.
            (Some(rule), _) => {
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
                let seen =
                    self.look(dir.id, &path, |view| (Snapshot::of(view), foresight::members(view)));
                let (snapshot, members) = seen.await?;
                self.process().task.foresight.listed(node, dir.id, &path, members);
                Names::Awaited(snapshot.into(), end)
            }
        };
        let dot = |name: &str, inode| Item { name: name.into(), inode, kind: FileKind::Dir };
        let dots = [dot(".", dir.inode()), dot("..", dir.parent_inode)];
        Ok(self.fs.listings.insert(Arc::new(Listing { dir: dir.id, path, dots, names })))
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
        let Listing { dir, path, dots, names } = &*listing;
        let mut next = offset;
        let mut is_full = |item: &Item| {
            next = next.saturating_add(1);
            is_full(item, next)
        };
        let first = (offset as usize).checked_sub(dots.len());
        // Any reply has room for these.
        dots.iter().skip(offset as usize).for_each(|dot| _ = is_full(dot));
        match names {
            Names::Current(kept) => {
                let known = kept.lock().take().filter(|_| offset > 0);
                let mut snapshot = match known {
                    Some(snapshot) => snapshot,
                    None => Snapshot {
                        hidden: self.hidden_names(*dir, path).await?,
                        ..self.look(*dir, path, Snapshot::of).await?
                    },
                };
                snapshot.offer(first.unwrap_or(0), is_full);
                *kept.lock() = Some(snapshot);
                Ok(())
            }
            Names::Awaited(snapshot, end) => {
                let has_more = snapshot.lock().offer(first.unwrap_or(0), is_full);
                if has_more || first.is_none() { Ok(()) } else { end.clone() }
            }
            Names::Streamed(stream) => {
                if let Some(first) = first {
                    let more = stream.reach(&self.fs.node, first);
                    self.wait_within(path, Awaited::Directory, stream.wait_limit(), more).await?;
                }
                stream.offer(first.unwrap_or(0), is_full);
                Ok(())
            }
        }
    }
}
