//! What a task that has not said what it will read is taken to want.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio_util::sync::CancellationToken;
use weir_core::{DirId, DirView, GenId, LockSpan, Name};
use weir_rules::DirCommit;

use super::habits::{Forecast, Key, Visit};
use super::plan::Plan;
use super::watch::{Wanted, Watch};
use super::{Gatherer, State};
use crate::NodeLock;

/// A task that has opened this many of a directory's files is expected to open more: if its step is
/// known to open most, and if not.
const OPENS_OF_A_WHOLE_READER: usize = 3;
const OPENS_OF_A_STRANGER: usize = 8;
/// Enough for the task before this one to give up its claim on a directory.
const CLAIM_PATIENCE: Duration = Duration::from_millis(200);
/// So many opened files are remembered while it is open whether the rest are to be gathered.
const MOST_SKIPPED: usize = 4096;
/// A task may read one directory while it waits for the next.
const MOST_RECALLED: usize = 2;

#[derive(Default)]
pub(super) struct Guesses {
    listed: Option<Listed>,
    /// The latest directories whose forecast names are being gathered.
    recalled: Vec<(Name, CancellationToken)>,
    /// The directory of the last open, and where opens there are recorded.
    visit: Option<(DirId, Option<Arc<Visit>>)>,
}

/// The ruled directory that the task listed last.
struct Listed {
    dir: DirId,
    inode: u64,
    /// What it has opened there, until a watch takes over.
    opened: Option<FxHashSet<GenId>>,
    opens_before_guessing: usize,
    /// How many names the listing had.
    files: Option<u64>,
    given_up: CancellationToken,
}

impl Guesses {
    pub fn give_up(&mut self) {
        self.listed.take().inspect(|listed| listed.given_up.cancel());
        self.recalled.drain(..).for_each(|(_, given_up)| given_up.cancel());
    }
}

impl Gatherer {
    /// The task lists a ruled directory that it is a reader of, whose inode number this is.
    pub fn lists(&self, (dir, path): (DirId, &Name), inode: u64, has_fired: bool) {
        let is_known = |listed: &Listed| listed.dir == dir;
        let mut state = self.0.state.lock();
        if state.has_declared || state.guesses.listed.as_ref().is_some_and(is_known) {
            return;
        }
        let Some(key) = self.habit(path) else { return };
        let forecast = self.0.node.0.gathering.habits.forecast(&key, dir, path.split().1);
        let opens_before_guessing = match forecast {
            Forecast::Most => OPENS_OF_A_WHOLE_READER,
            Forecast::Unknown => OPENS_OF_A_STRANGER,
            Forecast::Some { most_opens, .. } => OPENS_OF_A_STRANGER.max(most_opens * 2),
        };
        let (opened, given_up) = (Some(FxHashSet::default()), self.0.stopped.child_token());
        let listed = Listed {
            dir,
            inode,
            opened,
            opens_before_guessing,
            files: None,
            given_up: given_up.clone(),
        };
        state.plan.listed_opens = 0;
        state.guesses.listed.replace(listed).inspect(|last| last.given_up.cancel());
        drop(state);
        if let Forecast::Some { names, .. } = forecast {
            self.spawn(&self.note_recalled(path), self.clone().gather_names(dir, names));
        } else if !has_fired {
            self.spawn(&given_up, self.clone().guess(dir, inode, Duration::ZERO, Plan::allow_all));
        }
    }

    /// That listing has these members.
    pub fn has_listed(&self, dir: DirId, members: &DirView) {
        let files = || members.entries().count() as u64;
        let listed = &mut self.0.state.lock().guesses.listed;
        listed.iter_mut().filter(|it| it.dir == dir).for_each(|it| it.files = Some(files()));
    }

    /// The task waits for, or has opened, the file at `path`, perhaps without having listed its directory.
    /// That is slighter evidence, so only names that its step has opened again and again are gathered.
    pub fn approaches(&self, path: &Name) {
        let (dir_path, state) = (path.split().0, self.0.state.lock());
        if state.has_declared || state.guesses.recalled.iter().any(|it| *it.0 == *dir_path) {
            return;
        }
        drop(state);
        let habits = &self.0.node.0.gathering.habits;
        let Some(key) = self.habit(dir_path).filter(|key| habits.is_old(key)) else { return };
        let (gatherer, path, dir_path) = (self.clone(), path.clone(), Name::from(dir_path));
        self.spawn(&self.note_recalled(&dir_path), async move {
            let node = &gatherer.0.node;
            let Ok((dir, _)) = node.resolve(&path, false).await else { return };
            let forecast = node.0.gathering.habits.forecast(&key, dir, dir_path.split().1);
            if let Forecast::Some { mut names, is_proven: true, .. } = forecast
                && names.remove(path.split().1)
            {
                gatherer.gather_names(dir, names).await;
            }
        });
    }

    /// Learns from an open, and guesses that the rest is wanted too if there have been many.
    pub(super) fn learn(&self, dir: DirId, path: &Name, id: GenId) {
        let mut state = self.0.state.lock();
        if state.has_declared {
            return;
        }
        let ((dir_path, name), State { guesses, plan, .. }) = (path.split(), &mut *state);
        let listed = guesses.listed.as_mut().filter(|listed| listed.dir == dir);
        let is_new = guesses.visit.as_ref().is_none_or(|visit| visit.0 != dir);
        if is_new {
            let files = listed.as_ref().and_then(|listed| listed.files);
            guesses.visit = Some((dir, self.visit(dir, dir_path, files)));
        }
        let Some((_, Some(visit))) = &guesses.visit else { return };
        visit.opened.lock().add(name);
        let due = listed.and_then(|listed| {
            plan.listed_opens += 1;
            listed.opened.as_mut().filter(|opened| opened.len() < MOST_SKIPPED)?.insert(id);
            let is_due = plan.listed_opens == listed.opens_before_guessing;
            is_due.then(|| (listed.inode, listed.given_up.clone()))
        });
        drop(state);
        if is_new {
            self.approaches(path);
        }
        if let Some((inode, given_up)) = due {
            let guess = self.clone().guess(dir, inode, CLAIM_PATIENCE, Plan::allow_by_opens);
            self.spawn(&given_up, guess);
        }
    }

    /// Where the step's opens in a directory are recorded. Without a listing's `files`, its rule's count serves.
    fn visit(&self, dir: DirId, path: &[u8], files: Option<u64>) -> Option<Arc<Visit>> {
        let (node, dir_path) = (&self.0.node, Name::from(path));
        let visit = node.0.gathering.habits.visit(self.habit(path)?, dir, dir_path.split().1);
        let counted = match node.pipeline().dir_rule(path)?.commit {
            DirCommit::Files { count, .. } => Some(count),
            DirCommit::Exit | DirCommit::After(_) => None,
        };
        let mut opened = visit.opened.lock();
        opened.files = files.or(opened.files).or(counted);
        drop(opened);
        Some(visit)
    }

    /// None unless the task's step is a reader of the directory at `path`.
    fn habit(&self, path: &[u8]) -> Option<Key> {
        let (pipeline, step) = (self.0.node.pipeline(), &self.0.step);
        let rule = pipeline.dir_rule(path).filter(|rule| rule.is_reader(step))?;
        Some((step.clone(), rule.path.as_str().into()))
    }

    /// Gives what ends the gathering of this directory's forecast names.
    fn note_recalled(&self, path: &Name) -> CancellationToken {
        let (recalled, given_up) =
            (&mut self.0.state.lock().guesses.recalled, self.0.stopped.child_token());
        recalled.extract_if(.., |earlier| earlier.0 == *path).for_each(|it| it.1.cancel());
        recalled.push((path.clone(), given_up.clone()));
        recalled.drain(..recalled.len().saturating_sub(MOST_RECALLED)).for_each(|it| it.1.cancel());
        given_up
    }

    async fn gather_names(self, dir: DirId, names: BTreeSet<Name>) {
        if !names.is_empty() {
            self.0.state.lock().plan.allow_all();
            Watch::new(&self, dir, Wanted::Learnt(names.into()), Self::WHOLE).run().await;
        }
    }

    /// Gathers all that the task has yet to open of the directory that it listed, as `allow` has it.
    async fn guess(
        self,
        dir: DirId,
        inode: u64,
        patience: Duration,
        allow: impl FnOnce(&mut Plan),
    ) {
        let Some(_claim) = self.claim(inode, patience).await else { return };
        let opened = {
            let state = &mut *self.0.state.lock();
            let listed = state.guesses.listed.as_mut().filter(|listed| listed.dir == dir);
            let Some(opened) = listed.and_then(|listed| listed.opened.take()) else { return };
            allow(&mut state.plan);
            opened
        };
        Watch::new(&self, dir, Wanted::AllBut(opened), Self::WHOLE).run().await;
    }

    /// Hundreds of nodes may read one directory, each a part. So only one of a step's nodes guesses that
    /// it is to read it all: the one that gets this lock, which no program can take.
    async fn claim(&self, inode: u64, patience: Duration) -> Option<NodeLock> {
        let place =
            self.0.step.bytes().fold(0, |hash: u64, byte| hash.rotate_left(7) ^ u64::from(byte));
        let span = LockSpan { inode, is_flock: false, first: place, last: place, is_shared: false };
        self.0.node.lock(span, patience).await
    }
}
