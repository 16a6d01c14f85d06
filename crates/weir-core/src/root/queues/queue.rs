//! One step's matches and workers, and the way of each match to its success or to being given up.
//!
//! | Stage | Leaves it when | For |
//! |---|---|---|
//! | `Waiting` | a worker has room | `Claimed` |
//! | `Claimed` | its attempt's outputs have committed | the successes |
//! | `Claimed` | its attempt has failed, or its worker has left before that started | `Waiting`, `Blocked` or `Spent` |
//! | `Blocked` | the input is sound again | `Waiting` |
//! | any but `Claimed` | it has a new version, or the step is reset | `Waiting`, as a new match |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::claims::{Claimed, Claims, Key, Slot};
use super::load::{Age, Loads};
use crate::{
    AttemptEnd, Condition, InputState, Name, NodeId, Sighting, TaskId, Version, WorkerId, task_key,
};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Queue {
    pub step: Arc<str>,
    pub each: Arc<str>,
    pub sources: Vec<Arc<str>>,
    pub workers: BTreeMap<WorkerId, Worker>,
    pub scout: Option<WorkerId>,
    pub round: u64,
    /// Whether the scout has reported all that was there when this round began.
    pub is_surveyed: bool,
    pub have_sources_ended: bool,
    /// Whether a survey has been made since they ended.
    pub is_closed: bool,
    pub has_ended: bool,
    /// The matches that have not succeeded.
    pub open: BTreeMap<Key, Match>,
    /// Those of them that can be claimed, by whether they are ready.
    pub waiting: BTreeMap<(bool, Age), Key>,
    pub claims: Claims,
    pub blocked: BTreeMap<Name, (InputState, BTreeSet<Key>)>,
    /// The version of each path that has succeeded, until that is freed.
    pub done: BTreeMap<Key, Version>,
    pub succeeded: u64,
    /// How many of `open` are `Spent`.
    pub spent: u64,
    /// See [`QueueOp::Own`](crate::QueueOp::Own). These outlast a reset.
    pub own: BTreeSet<Version>,
    /// The age of each directory that has open matches, and their count.
    pub scans: BTreeMap<Name, (u64, u64)>,
    /// Gives ages, rounds, news and claims their numbers.
    pub clock: u64,
    /// Each worker's, but for those in [`Claims::changed`].
    #[serde(skip)]
    pub loads: Loads,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Worker {
    pub slots: u32,
    pub news: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Match {
    pub seen: Sighting,
    /// The last round in which it was seen.
    pub round: u64,
    pub age: Age,
    pub stage: Stage,
    /// Where its attempts have failed, in order.
    pub failed_on: Vec<NodeId>,
    /// Whether one has failed that is not counted there, and may have removed it, or written over
    /// the outputs of an earlier version's success.
    pub was_tried: bool,
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    Waiting,
    Claimed,
    /// By this failed input.
    Blocked(Name),
    /// It has had all its attempts.
    Spent,
}

impl Match {
    /// With none of its attempts held against it.
    fn afresh(self) -> Self {
        Self { failed_on: Vec::new(), was_tried: false, ..self }
    }

    /// Its place in [`Queue::waiting`], if it has one.
    pub fn place(&self) -> Option<(bool, Age)> {
        let can_run = self.stage == Stage::Waiting && self.seen.condition != Condition::Failed;
        can_run.then_some((self.seen.condition != Condition::Unfired, self.age))
    }
}

impl Queue {
    pub fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn tell(&mut self, worker: Option<WorkerId>) {
        let news = self.tick();
        worker.and_then(|id| self.workers.get_mut(&id)).into_iter().for_each(|it| it.news = news);
    }

    /// Every change to a match goes through here or [`Self::take`], which keep the indexes.
    pub fn put(&mut self, key: Key, found: Match) {
        self.waiting.extend(found.place().map(|place| (place, key)));
        self.spent += u64::from(found.stage == Stage::Spent);
        self.scans.entry(found.seen.path.split().0.into()).or_insert((found.age.0, 0)).1 += 1;
        if let Stage::Blocked(input) = &found.stage {
            let new = (InputState::Awaited, BTreeSet::new());
            self.blocked.entry(input.clone()).or_insert(new).1.insert(key);
            self.tell(self.scout);
        }
        let old = self.open.insert(key, found);
        assert!(old.is_none(), "a match was put back without being taken out");
    }

    pub fn take(&mut self, key: Key) -> Option<Match> {
        let found = self.open.remove(&key)?;
        found.place().inspect(|place| _ = self.waiting.remove(place));
        self.spent -= u64::from(found.stage == Stage::Spent);
        let scan = found.seen.path.split().0;
        self.scans.get_mut(scan).into_iter().for_each(|(_, count)| *count -= 1);
        if self.scans.get(scan).is_some_and(|&(_, count)| count == 0) {
            self.scans.remove(scan);
        }
        if let Stage::Blocked(input) = &found.stage
            && self.blocked.get_mut(input).is_some_and(|it| it.1.remove(&key) && it.1.is_empty())
        {
            self.blocked.remove(input);
            self.tell(self.scout);
        }
        Some(found)
    }

    pub fn see(&mut self, seen: Sighting) {
        let (key, round) = (task_key(&self.step, &seen.path), self.round);
        let (is_done, version) = (self.done.get(&key) == Some(&seen.version), seen.version);
        if seen.condition == Condition::Freed {
            self.own.remove(&seen.version);
            self.done.remove(&key);
        }
        let is_new = !is_done
            && !self.own.contains(&seen.version)
            && !matches!(seen.condition, Condition::Freed | Condition::Gone);
        let Some(mut found) = self.take(key) else {
            if is_new {
                let now = self.tick();
                let age = (self.scans.get(seen.path.split().0).map_or(now, |scan| scan.0), now);
                let (stage, failed_on, cause) = (Stage::Waiting, Vec::new(), String::new());
                let was_tried = false;
                self.put(key, Match { seen, round, age, stage, failed_on, was_tried, cause });
            }
            return;
        };
        let is_same = found.seen.version == seen.version;
        if is_new && !is_same {
            found = found.afresh();
            found.stage =
                if found.stage == Stage::Claimed { Stage::Claimed } else { Stage::Waiting };
        }
        if let Some(claim) = self.claims.get_mut(&key)
            && claim.slot == Slot::Parked
            && found.seen.condition == Condition::Unfired
            && seen.condition != Condition::Unfired
        {
            claim.slot = Slot::Wanted;
        }
        found.round = round;
        if is_new || is_same && !is_done {
            found.seen = seen;
        } else {
            found.seen.condition = Condition::Gone;
        }
        match found.stage {
            Stage::Claimed => self.put(key, found),
            // It has been restored, and has had its one success. An attempt since may have spoilt its outputs.
            _ if is_done => {
                found.seen.version = version;
                self.put_back(key, found)
            }
            _ => self.put_back(key, found),
        }
    }

    /// A match that has gone is forgotten, unless an attempt of it has failed and may have removed it.
    fn put_back(&mut self, key: Key, mut found: Match) {
        if found.seen.condition == Condition::Gone {
            if found.failed_on.is_empty() && !found.was_tried {
                return;
            }
            found.stage = Stage::Spent;
        }
        self.put(key, found);
    }

    /// What the scout has not seen in this round has gone while nobody looked.
    pub fn surveyed(&mut self) {
        let unseen = self.open.values().filter(|it| it.round != self.round);
        let gone = unseen.map(|it| Sighting { condition: Condition::Gone, ..it.seen.clone() });
        Vec::from_iter(gone).into_iter().for_each(|gone| self.see(gone));
        (self.is_surveyed, self.is_closed) = (true, self.have_sources_ended);
    }

    pub fn judge_input(&mut self, input: &Name, state: InputState) {
        let Some((known, keys)) = self.blocked.get_mut(input) else { return };
        *known = state;
        for key in keys.clone().into_iter().filter(|_| state == InputState::Sound) {
            if let Some(found) = self.take(key) {
                self.put(key, Match { stage: Stage::Waiting, ..found });
            }
        }
        self.tell(self.scout);
    }

    pub fn claim(&mut self, key: Key, worker: Option<WorkerId>, slot: Slot) {
        let Some(found) = self.take(key) else { return };
        let (number, version) = (self.tick(), Some(found.seen.version));
        let (task, is_stalled, sealed, opened) = Default::default();
        let claim = Claimed { number, worker, version, task, slot, is_stalled, sealed, opened };
        self.claims.insert(key, claim);
        self.put(key, Match { stage: Stage::Claimed, ..found });
        self.tell(worker);
    }

    pub fn key_of(&self, task: TaskId) -> Option<Key> {
        self.claims.key_of(task)
    }

    pub fn claim_of(&mut self, task: TaskId) -> Option<&mut Claimed> {
        self.claims.get_mut(&self.key_of(task)?)
    }

    /// Takes back the claims that have not started, of the workers that `is_meant` picks.
    pub fn recall(&mut self, is_meant: impl Fn(Option<WorkerId>) -> bool) {
        let idle = self.claims.iter().filter(|(_, it)| it.task.is_none() && is_meant(it.worker));
        for key in Vec::from_iter(idle.map(|(&key, _)| key)) {
            self.claims.remove(&key);
            if let Some(found) = self.take(key) {
                self.put_back(key, Match { stage: Stage::Waiting, ..found });
            }
        }
    }

    pub fn leave(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
        self.claims.changed.insert(worker);
        self.recall(|holder| holder == Some(worker));
    }

    /// An attempt's success has been logged. It counts for the version that the attempt read.
    pub fn succeed(&mut self, key: Key, end: AttemptEnd) {
        let Some(claim) = self.claims.get_mut(&key) else { return };
        claim.opened = end.opened;
        let has_outputs = !end.sealed.is_empty();
        claim.sealed = Some(end.sealed);
        if !has_outputs {
            self.committed(key);
        }
    }

    pub fn committed(&mut self, key: Key) {
        let Some((claim, found)) = self.claims.remove(&key).zip(self.take(key)) else { return };
        let version = claim.version.map(|claimed| claim.opened.unwrap_or(claimed));
        let is_same = version == Some(found.seen.version);
        if let Some(version) = version {
            self.succeeded += 1;
            if !is_same || found.seen.condition != Condition::Freed {
                self.done.insert(key, version);
            }
        }
        match is_same {
            true => {}
            // The scout is behind the attempt, so what it last saw must not be run.
            false if claim.version == Some(found.seen.version) => {
                self.is_closed = false;
                self.begin_round();
            }
            false => self.put_back(key, Match { stage: Stage::Waiting, ..found.afresh() }),
        }
    }

    /// An attempt has failed. That is not held against its match if it read an earlier version, or
    /// met a failed input.
    pub fn fail(&mut self, key: Key, cause: String, end: AttemptEnd, attempts: u32) {
        let Some((claim, mut found)) = self.claims.remove(&key).zip(self.take(key)) else { return };
        found.cause = cause;
        let opened = end.opened.or(claim.opened).filter(|_| end.failed_input.is_none());
        let read = claim.version.map(|claimed| opened.unwrap_or(claimed));
        if let Some(version) = read.filter(|&read| read != found.seen.version)
            && claim.version == Some(found.seen.version)
        {
            // The scout is behind the attempt, and its news must not start the count again.
            found.seen = Sighting { version, condition: Condition::Ready, ..found.seen };
            (found.failed_on, self.is_closed) = (Vec::new(), false);
            self.begin_round();
        }
        found.was_tried |= claim.version.is_some() && self.done.contains_key(&key);
        found.stage = match end.failed_input {
            _ if read != Some(found.seen.version) => {
                // It may have waited in `open` for this very version.
                found.was_tried |= claim.version.is_some();
                Stage::Waiting
            }
            _ if found.seen.condition == Condition::Failed => Stage::Waiting,
            Some(input) => {
                found.was_tried |= input != found.seen.path;
                Stage::Blocked(input)
            }
            None => {
                found.failed_on.extend(claim.task.map(|(task, _)| task.node.node()));
                if found.failed_on.len() < attempts as usize {
                    Stage::Waiting
                } else {
                    Stage::Spent
                }
            }
        };
        self.put_back(key, found);
    }

    /// Every match is new. One whose attempt is running is run again after that.
    pub fn reset(&mut self) {
        self.recall(|_| true);
        for key in Vec::from_iter(self.open.keys().copied()) {
            if let Some((mut found, claim)) = self.take(key).zip(self.claims.get_mut(&key)) {
                (claim.version, found.seen.condition) = (None, Condition::Gone);
                self.put(key, found.afresh());
            }
        }
        self.done.clear();
        (self.succeeded, self.is_closed) = (0, false);
        self.begin_round();
    }

    pub fn begin_round(&mut self) {
        (self.round, self.is_surveyed) = (self.tick(), false);
        self.tell(self.scout);
    }

    /// Keeps a scout, and has it start afresh when the sources end or are reopened.
    pub fn follow(&mut self, have_sources_ended: bool) {
        let has_news = self.have_sources_ended != have_sources_ended;
        (self.have_sources_ended, self.is_closed) =
            (have_sources_ended, self.is_closed && !has_news);
        let scout = self.scout.filter(|scout| self.workers.contains_key(scout));
        let scout = scout.or_else(|| self.workers.keys().next().copied());
        if std::mem::replace(&mut self.scout, scout) != scout || has_news {
            self.begin_round();
        }
    }

    /// Whether `weir work` decides when the step ends.
    pub fn is_in_use(&self) -> bool {
        !self.workers.is_empty() || !self.open.is_empty() || self.succeeded > 0 || self.is_closed
    }

    /// Whether nothing is running, or left to try.
    pub fn is_idle(&self) -> bool {
        self.claims.is_empty()
            && self.waiting.is_empty()
            && self.blocked.values().all(|(state, _)| *state == InputState::Hopeless)
    }

    /// Whether a match is running, or will run once it has a worker or a sound input.
    pub fn is_trying(&self, key: Key) -> bool {
        self.open.get(&key).is_some_and(|found| match &found.stage {
            Stage::Waiting => found.place().is_some() || !self.is_closed,
            Stage::Claimed => true,
            Stage::Blocked(input) => self.blocked[input].0 != InputState::Hopeless,
            Stage::Spent => false,
        })
    }
}
