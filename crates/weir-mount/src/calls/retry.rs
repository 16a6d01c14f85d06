//! What a retry sees of its task's failed files, and how a reader waits for another task's retry.
//!
//! To a retry, a file that an earlier attempt failed is as it was before: its last committed version,
//! or absent. Nothing changes for anyone else until the retry writes or removes it.
//!
//! A directory that an earlier attempt made, and that holds only such files, is left out of listings:
//! casacore would take a table's folder for a stranger's. If the command line is the same, it is absent
//! altogether until it is made again: `mv new.ms x.ms` would move into it. Another command line may
//! rely on finding it.

use std::collections::HashSet;

use futures_util::future::BoxFuture;
use weir_core::{DirId, DirView, Entry, File, Kind, Name, ShardOp, State, StepState};

use crate::awaiting::{Source, TROUBLE_LIMIT, Walk, walk};
use crate::calls::Call;
use crate::error::{Result, Why};
use crate::place::Place;
use crate::state::tasks::identity::Identity;
use crate::state::waits::Awaited;

/// A directory's names, as a retry finds them.
#[derive(Default)]
struct Contents {
    /// The files that are absent to it, and the directories that hold only such files or nothing.
    leftovers: Vec<(Name, Option<DirId>)>,
    /// Those among them that listings leave out: all but directories with no file below them.
    hidden: HashSet<Name>,
    has_others: bool,
    /// Whether an earlier attempt made it.
    is_own: bool,
}

impl Identity {
    /// `entry` as this task sees it.
    pub fn sees(&self, entry: Option<Entry>) -> Option<Entry> {
        match entry? {
            Entry { kind: Kind::File(file), inode, version, meta } if self.has_failed(&file) => {
                let kind = Kind::File(File { current: *file.previous?, previous: None });
                Some(Entry { kind, inode, version, meta })
            }
            entry => Some(entry),
        }
    }

    /// Whether an earlier attempt of this task has failed `file`.
    fn has_failed(&self, file: &File) -> bool {
        self.follows(file.current.failed_attempt())
    }
}

impl Call {
    fn identity(&self) -> &Identity {
        &self.process().task.identity
    }

    /// The names that the caller's listing of `dir` leaves out.
    pub async fn hidden_names(&self, dir: DirId, path: &Name) -> Result<HashSet<Name>> {
        match self.identity().is_retry {
            true => Ok(self.contents(dir, path, true).await?.hidden),
            false => Ok(HashSet::new()),
        }
    }

    /// Whether `entry` is a directory that the caller is not to find.
    pub async fn is_absent_dir(&self, entry: Option<&Entry>, path: &Name) -> Result<bool> {
        let Some(&Entry { kind: Kind::Dir(dir), .. }) = entry else { return Ok(false) };
        if !self.identity().is_same_command || self.identity().known_dirs.lock().contains(&dir) {
            return Ok(false);
        }
        // After `rm -rf`, none of its failed files must be left, whatever their names.
        if self.is_remover().await {
            return Ok(false);
        }
        let Contents { has_others, hidden, is_own, .. } = self.contents(dir, path, false).await?;
        let is_absent = !has_others && !hidden.is_empty();
        self.identity().known_dirs.lock().extend((is_own && !is_absent).then_some(dir));
        Ok(is_absent)
    }

    /// For `mkdir`: the directory that was absent to the caller, which it takes over. What has failed
    /// in it stays so for all others.
    pub async fn make_again(&self, place: &Place) -> Result<Option<Entry>> {
        if !self.identity().is_retry {
            return Ok(None);
        }
        match self.raw_entry(place).await? {
            Some(entry @ Entry { kind: Kind::Dir(dir), .. }) => {
                let was_absent = self.is_absent_dir(Some(&entry), &place.path).await?;
                self.identity().known_dirs.lock().extend(was_absent.then_some(dir));
                Ok(was_absent.then_some(entry))
            }
            _ => self.roll_back(place).await.map(|()| None),
        }
    }

    /// Unless `is_top`, it stops once the directory is known not to be only a leftover.
    fn contents<'a>(
        &'a self,
        dir: DirId,
        path: &'a Name,
        is_top: bool,
    ) -> BoxFuture<'a, Result<Contents>> {
        Box::pin(async move {
            let view = self.look(dir, path, DirView::snapshot).await?;
            let is_own = self.identity().follows(view.info().maker)
                && self.fs.node.pipeline().dir_rule(path).is_none();
            let mut contents = Contents { is_own, ..Contents::default() };
            if !is_top && !is_own {
                return Ok(Contents { has_others: true, ..contents });
            }
            let mut subdirs = Vec::new();
            for (name, entry) in view.entries() {
                match self.identity().sees(Some(entry)).map(|entry| entry.kind) {
                    None => {
                        contents.hidden.insert(name.clone());
                        contents.leftovers.push((name, None));
                    }
                    Some(Kind::Dir(child)) => subdirs.push((name, child)),
                    Some(_) => contents.has_others = true,
                }
            }
            for (name, child) in subdirs {
                if !is_top && contents.has_others {
                    break;
                }
                let below = self.contents(child, &path.join(&name), false).await?;
                contents.has_others |= below.has_others;
                if !below.has_others {
                    let is_known = self.identity().known_dirs.lock().contains(&child);
                    contents
                        .hidden
                        .extend((!below.hidden.is_empty() && !is_known).then(|| name.clone()));
                    contents.leftovers.push((name, Some(child)));
                }
            }
            Ok(contents)
        })
    }

    /// Makes what is at `place` what the caller sees there, for a change that cannot simply write
    /// over it. A directory is emptied if it seems empty.
    pub async fn roll_back(&self, place: &Place) -> Result<()> {
        if !self.identity().is_retry {
            return Ok(());
        }
        let (dir, name) = (place.dir, place.name.clone());
        let change = match self.raw_entry(place).await?.map(|entry| entry.kind) {
            Some(Kind::Dir(child)) => return self.remove_leftovers(child, &place.path).await,
            Some(Kind::File(file)) if self.identity().has_failed(&file) => match file.previous {
                Some(_) => ShardOp::Restore { dir, name },
                None => ShardOp::Unlink { dir, name },
            },
            _ => return Ok(()),
        };
        self.change(place, change).await.map(drop)
    }

    /// Readies both ends of a rename. A file replaces a failed one in one step, as it does any other.
    pub async fn roll_back_ends(&self, from: &Place, to: &Place, no_replace: bool) -> Result<()> {
        if !self.identity().is_retry {
            return Ok(());
        }
        let is_file = self.entry_at(from).await?.is_some_and(|entry| entry.file().is_some());
        if is_file {
            self.roll_back(from).await?;
        }
        if self.is_absent_dir(self.entry_at(to).await?.as_ref(), &to.path).await? {
            self.roll_back(to).await?;
            return self.remove_dir(to).await;
        }
        let is_in_the_way = if no_replace { self.entry_at(to).await?.is_none() } else { !is_file };
        if is_in_the_way { self.roll_back(to).await } else { Ok(()) }
    }

    fn remove_leftovers<'a>(&'a self, dir: DirId, path: &'a Name) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let contents = self.contents(dir, path, true).await?;
            for (name, child) in contents.leftovers.into_iter().filter(|_| !contents.has_others) {
                let place = Place { dir, path: path.join(&name), name };
                self.roll_back(&place).await?;
                if child.is_some() {
                    self.remove_dir(&place).await?;
                }
            }
            Ok(())
        })
    }

    async fn remove_dir(&self, place: &Place) -> Result<()> {
        let removed = self.fs.node.rmdir(place.dir, place.name.clone());
        self.logged(&place.path, removed).await?.map_err(|it| Why::from(it).at(&place.path))
    }

    /// What is at a place to everyone else.
    async fn raw_entry(&self, place: &Place) -> Result<Option<Entry>> {
        self.look(place.dir, &place.path, |view| view.get(&place.name)).await
    }

    /// Notes whose failed file the caller is about to write again, if its step has failed tasks.
    pub fn will_write_over(&self, place: &Place) {
        if self.identity().may_mend {
            let failed = |view: &DirView| view.get(&place.name)?.file()?.current.failed_attempt();
            let attempt = self.fs.node.try_look(place.dir, failed).flatten();
            attempt.inspect(|&attempt| self.identity().mends(attempt));
        }
    }

    /// Under `weir run --wait-for-retries`, waits while `path` would give the error of a failed file
    /// or step.
    pub async fn await_retry(&self, path: &Name) -> Result<()> {
        if !self.identity().waits_for_retries || path.is_empty() {
            return Ok(());
        }
        let (node, source) = (&self.fs.node, Source::of(&self.fs.node, path));
        let is_anothers = |file: &File| {
            let is_own = |attempt| {
                Some(attempt) == self.identity().attempt || self.identity().follows(Some(attempt))
            };
            matches!(file.current.state, State::Failed(_))
                && !file.current.failed_attempt().is_some_and(is_own)
        };
        let step_is_open = async || {
            let mut changes = node.roster_changes();
            while source.state(node) == StepState::Failed && changes.changed().await.is_ok() {}
        };
        let retried = async {
            match walk(node, path, true).await? {
                Walk::Missing(_) => step_is_open().await,
                Walk::Found(_, Entry { kind: Kind::Dir(dir), .. }) => {
                    node.sync(weir_core::Topic::Dir(dir)).await;
                    let is_sound = |view: &DirView| view.info().tally.failed == 0;
                    node.wait_for(dir, None, |view, _| is_sound(view).then_some(())).await;
                    if !node.look(dir, |view| view.info().fired).await {
                        step_is_open().await;
                    }
                }
                Walk::Found(place, _) => {
                    let is_sound = |view: &DirView| {
                        !view.get(&place.name).is_some_and(|it| it.file().is_some_and(is_anothers))
                    };
                    let name = Some(&place.name[..]);
                    node.wait_for(place.dir, name, |view, _| is_sound(view).then_some(())).await;
                }
            }
            Ok(())
        };
        let limit = source.limit.or(Some(TROUBLE_LIMIT));
        self.wait_within(path, Awaited::Commit, limit, retried).await
    }
}
