//! What a task that has not said what it will read is taken to want.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio_util::sync::{CancellationToken, DropGuard};
use weir_core::{DirId, DirView, GenId, LockSpan, Name};
use weir_rules::DirCommit;

use super::habits::{Forecast, Key, Visitor};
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
    visit: Option<(DirId, Option<Visitor>)>,
}

/// The ruled directory that the task listed last.
struct Listed {
    dir: DirId,
    path: Name,
    inode: u64,
    /// What it has opened there, until a watch takes over.
    opened: Option<FxHashSet<GenId>>,
    opens_before_guessing: usize,
    /// How many names the listing had, once it has been given.
    files: Option<u64>,
    /// The forecast names that are being gathered, and what ends that.
    recalled: Option<(BTreeSet<Name>, CancellationToken)>,
    /// Ends the guess that it will read everything.
    guess: Option<DropGuard>,
    /// Ends the wait for a better forecast.
    foreseeing: Option<DropGuard>,
}

impl Guesses {
    pub fn give_up(&mut self) {
        (self.listed, self.visit) = (None, None);
        self.recalled.drain(..).for_each(|(_, given_up)| given_up.cancel());
    }
}

/// Gives what ends the gathering of the forecast names of the directory at `path`.
fn note_recalled(
    recalled: &mut Vec<(Name, CancellationToken)>,
    path: &Name,
    stopped: &CancellationToken,
) -> CancellationToken {
    recalled.extract_if(.., |earlier| earlier.0 == *path).for_each(|it| it.1.cancel());
    recalled.drain(..recalled.len().saturating_sub(MOST_RECALLED - 1)).for_each(|it| it.1.cancel());
    recalled.push_mut((path.clone(), stopped.child_token())).1.clone()
}

impl Gatherer {
    /// The task lists a ruled directory that it is a reader of, whose inode number this is.
    pub fn lists(&self, (dir, path): (DirId, &Name), inode: u64, has_fired: bool) {
        let mut state = self.0.state.lock();
        if state.has_declared || state.guesses.listed.as_ref().is_some_and(|it| it.dir == dir) {
            return;
        }
        let foreseeing = self.0.stopped.child_token();
        (state.plan.listed_opens, state.guesses.visit) = (0, None);
        state.guesses.listed = Some(Listed {
            dir,
            path: path.clone(),
            inode,
            opened: Some(FxHashSet::default()),
            opens_before_guessing: OPENS_OF_A_STRANGER,
            files: None,
            recalled: None,
            guess: None,
            foreseeing: Some(foreseeing.clone().drop_guard()),
        });
        drop(state);
        if has_fired {
            self.foresee(true);
            return;
        }
        // A rank may wait for one scan while another on its node has yet to read the one before.
        let gatherer = self.clone();
        self.spawn(&foreseeing, async move {
            loop {
                let changed = gatherer.0.node.0.gathering.habits.changed.notified();
                gatherer.foresee(false);
                changed.await;
            }
        });
    }

    /// Acts on the forecast for the directory that the task has listed, as far as that is new.
    fn foresee(&self, has_fired: bool) -> Option<()> {
        let (stopped, mut state) = (&self.0.stopped, self.0.state.lock());
        let Guesses { listed, recalled, .. } = &mut state.guesses;
        let listed = listed.as_mut()?;
        let (dir, key) = (listed.dir, self.habit(&listed.path)?);
        match self.0.node.0.gathering.habits.forecast(&key, dir, listed.path.split().1) {
            Forecast::Some { mut names, most_opens, .. } => {
                listed.opens_before_guessing = OPENS_OF_A_STRANGER.max(most_opens * 2);
                (listed.guess, listed.opened) = (None, Some(FxHashSet::default()));
                let (known, until) = listed.recalled.get_or_insert_with(|| {
                    (BTreeSet::new(), note_recalled(recalled, &listed.path, stopped))
                });
                names.retain(|name| known.insert(name.clone()));
                self.spawn(until, self.clone().gather_names(dir, names));
            }
            forecast => {
                if forecast == Forecast::Most {
                    listed.opens_before_guessing = OPENS_OF_A_WHOLE_READER;
                }
                if !has_fired && listed.guess.is_none() {
                    self.start_guess(listed, Duration::ZERO, Plan::allow_all);
                }
            }
        }
        Some(())
    }

    /// That listing has these members.
    pub fn has_listed(&self, dir: DirId, members: &DirView) {
        let listed = &mut self.0.state.lock().guesses.listed;
        if let Some(listed) = listed.as_mut().filter(|it| it.dir == dir && it.files.is_none()) {
            (listed.files, listed.foreseeing) = (Some(members.entries().count() as u64), None);
        }
    }

    /// The task waits for, or has opened, the file at `path`, perhaps without having listed its directory.
    /// That is slighter evidence, so only names that its step has opened again and again are gathered.
    pub fn approaches(&self, dir: DirId, path: &Name) {
        let ((dir_path, name), mut state) = (path.split(), self.0.state.lock());
        if state.has_declared || state.guesses.recalled.iter().any(|it| *it.0 == *dir_path) {
            return;
        }
        state.guesses.visit.take_if(|visit| visit.0 != dir);
        let habits = &self.0.node.0.gathering.habits;
        let Some(key) = self.habit(dir_path).filter(|key| habits.is_old(key)) else { return };
        let dir_path = Name::from(dir_path);
        let until = note_recalled(&mut state.guesses.recalled, &dir_path, &self.0.stopped);
        if let Forecast::Some { mut names, is_proven: true, .. } =
            habits.forecast(&key, dir, dir_path.split().1)
            && names.remove(name)
        {
            self.spawn(&until, self.clone().gather_names(dir, names));
        }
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
        let Some((_, Some(visitor))) = &guesses.visit else { return };
        visitor.opened(name);
        if let Some(listed) = listed {
            plan.listed_opens += 1;
            if let Some(opened) = listed.opened.as_mut().filter(|it| it.len() < MOST_SKIPPED) {
                opened.insert(id);
                if plan.listed_opens == listed.opens_before_guessing {
                    self.start_guess(listed, CLAIM_PATIENCE, Plan::allow_by_opens);
                }
            }
        }
        // What it took from a shelf may be told only after its end.
        guesses.visit.take_if(|_| self.0.stopped.is_cancelled());
        drop(state);
        if is_new {
            self.approaches(dir, path);
        }
    }

    /// Without a listing's count of `files`, the rule's serves.
    fn visit(&self, dir: DirId, path: &[u8], files: Option<u64>) -> Option<Visitor> {
        let (node, path) = (&self.0.node, Name::from(path));
        let counted = match node.pipeline().dir_rule(&path)?.commit {
            DirCommit::Files { count, .. } => Some(count),
            DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker => None,
        };
        let habits = &node.0.gathering.habits;
        Some(habits.visit(self.habit(&path)?, (dir, path.split().1), files.or(counted)))
    }

    /// None unless the task's step is a reader of the directory at `path`.
    fn habit(&self, path: &[u8]) -> Option<Key> {
        let (pipeline, step) = (self.0.node.pipeline(), &self.0.step);
        let rule = pipeline.dir_rule(path).filter(|rule| rule.is_reader(step))?;
        Some((step.clone(), rule.path.as_str().into()))
    }

    async fn gather_names(self, dir: DirId, names: BTreeSet<Name>) {
        if !names.is_empty() {
            self.0.state.lock().plan.allow_all();
            Watch::new(&self, dir, Wanted::Learnt(names.into()), Self::WHOLE).run().await;
        }
    }

    /// Gathers all that the task has yet to open of the directory that it listed, as `allow` has it.
    fn start_guess(&self, listed: &mut Listed, patience: Duration, allow: fn(&mut Plan)) {
        let (gatherer, until) = (self.clone(), self.0.stopped.child_token());
        let (dir, inode) = (listed.dir, listed.inode);
        listed.guess = Some(until.clone().drop_guard());
        self.spawn(&until, async move {
            // Slices add up to the directory once, however many nodes gather their own.
            let is_sliced = gatherer.0.node.0.data.expected_slice(u32::MAX.into()).is_some();
            let claim = if is_sliced { None } else { gatherer.claim(inode, patience).await };
            if claim.is_none() && !is_sliced {
                return;
            }
            let allow = if is_sliced { Plan::allow_slices } else { allow };
            let opened = {
                let state = &mut *gatherer.0.state.lock();
                let listed = state.guesses.listed.as_mut().filter(|listed| listed.dir == dir);
                let Some(opened) = listed.and_then(|listed| listed.opened.take()) else { return };
                allow(&mut state.plan);
                opened
            };
            Watch::new(&gatherer, dir, Wanted::AllBut(opened), Self::WHOLE).run().await;
        });
    }

    /// Hundreds of nodes may read one directory, each a part. So only one of a step's nodes guesses that
    /// it is to read it all: the one that gets this lock, which no program can take.
    async fn claim(&self, inode: u64, patience: Duration) -> Option<NodeLock> {
        let place =
            self.0.step.bytes().fold(0, |hash: u64, byte| hash.rotate_left(7) ^ u64::from(byte));
        let place = place | LockSpan::FIRST_OF_GUESSES;
        let span = LockSpan { inode, is_flock: false, first: place, last: place, is_shared: false };
        self.0.node.lock(span, patience).await
    }
}
