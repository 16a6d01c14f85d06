//! One step's matches and workers, and the way of each match to its success or to being given up.
//!
//! | Stage | Leaves it when | For |
//! |---|---|---|
//! | `Waiting` | a worker has room | `Claimed` |
//! | `Claimed` | its attempt's outputs have committed | the successes |
//! | `Claimed` | its attempt has failed or been moved, or its worker has left before that started | `Waiting`, `Blocked` or `Spent` |
//! | `Blocked` | the input is sound again | `Waiting` |
//! | any but `Claimed` | it has a new version, or the step is reset | `Waiting`, as a new match |
//! | any but `Claimed` | its `keep` rule frees it | `Spent` |
//! | the successes | a task with its id starts, or its success is taken back | `Claimed` |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::claims::{Claimed, Claims, Key, Slot};
use super::load::{Age, Loads, Slow};
use super::successes::Successes;
use crate::{
    AttemptEnd, Condition, Freed, InputState, Name, NodeId, Refusal, Sighting, TaskId, Version,
    WorkerId, task_key,
};

/// So many attempts in a row that meet the same failed input are not counted. Any more are, so that the
/// retries end even if that input seems sound each time.
const MOST_BLOCKS: u32 = 16;
/// The latest so many directories with no open match keep their ages.
const IDLE_SCANS: usize = 2048;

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
    pub done: Successes,
    pub succeeded: u64,
    /// How many of `open` are `Spent`.
    pub spent: u64,
    /// See [`QueueOp::Own`](crate::QueueOp::Own). These outlast a reset.
    pub own: BTreeSet<Version>,
    /// The age of each directory that has had matches, and how many of those are open. A late match takes
    /// that age. Below level 12, a directory with none open is forgotten.
    pub scans: BTreeMap<Name, (u64, u64)>,
    /// Gives ages, rounds, news and claims their numbers.
    pub clock: u64,
    /// Each worker's, but for those in [`Claims::changed`].
    #[serde(skip)]
    pub loads: Loads,
    /// Whether the entry that is being applied came at [`Level::SETTLED`](crate::Level::SETTLED) or above.
    #[serde(skip)]
    pub is_settled: bool,
    #[serde(default, skip_serializing_if = "Remembered::is_empty")]
    pub remembered: Remembered,
}

/// What is known of paths and versions beside the open matches and the successes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Remembered {
    /// The successes that a reset or a repeat took away. Their inputs may yet be freed for them.
    pub done_before: BTreeMap<Key, Version>,
    /// Those that were seen under a new name while they were claimed under the old one.
    pub renamed: BTreeSet<Version>,
    /// The successes that opened nothing of their match, as a command does that skips a temporary name.
    pub unopened: BTreeSet<Key>,
    /// By the version that has had the success. These outlast a reset.
    pub side_inputs: BTreeMap<Version, SideInputs>,
    /// The [`AttemptEnd::other_matches`] that the scout had yet to report.
    pub unreported: BTreeSet<Key>,
    /// The version that each copy which a rename has made stands for.
    pub originals: BTreeMap<Version, Version>,
    /// When the step's first worker joined, or 0 if that is not known.
    pub worked_since: u64,
    /// The keys of the tasks that have started since, and were no attempts.
    pub other_tasks: BTreeSet<Key>,
}

/// See [`Freed::Beside`](crate::Freed::Beside).
#[derive(Serialize, Deserialize)]
pub(super) struct SideInputs {
    pub paths: Vec<Name>,
    /// The path that the match had.
    pub matched: Name,
    /// The last round in which the match was seen.
    pub round: u64,
}

impl Remembered {
    fn is_empty(&self) -> bool {
        self.done_before.is_empty()
            && self.renamed.is_empty()
            && self.side_inputs.is_empty()
            && self.unopened.is_empty()
            && self.unreported.is_empty()
            && self.originals.is_empty()
            && self.worked_since == 0
            && self.other_tasks.is_empty()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Worker {
    pub slots: u32,
    pub news: u64,
    /// See [`QueueOp::Pace`](crate::QueueOp::Pace).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<u8>,
}

impl Worker {
    pub fn pace(&self) -> u8 {
        self.pace.unwrap_or(crate::Seat::FULL_PACE)
    }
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
    /// The failed input that its latest attempts have met, and how many of them have.
    #[serde(default)]
    pub blocks: Option<(Name, u32)>,
    /// Where an attempt was too slow.
    #[serde(default)]
    pub moved_from: Option<NodeId>,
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
    /// Whether an attempt may have changed its outputs, and has not succeeded.
    fn has_failed(&self) -> bool {
        !self.failed_on.is_empty() || self.was_tried
    }

    /// Notes that an attempt has met the failure of `input`. False if that has happened too often.
    fn may_block_on(&mut self, input: &Name) -> bool {
        let count = self.blocks.take().filter(|it| it.0 == *input).map_or(0, |it| it.1) + 1;
        self.blocks = Some((input.clone(), count));
        count <= MOST_BLOCKS
    }

    /// With none of its attempts held against it.
    fn afresh(self) -> Self {
        Self { failed_on: Vec::new(), was_tried: false, blocks: None, moved_from: None, ..self }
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
            // Only a freed input blocks a match whose command has never been started.
            let is_freed = found.blocks.is_some() && !found.was_tried;
            let new =
                (if is_freed { InputState::Freed } else { InputState::Awaited }, BTreeSet::new());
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
        if !self.is_settled && self.scans.get(scan).is_some_and(|&(_, count)| count == 0) {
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

    pub fn matches(&self, path: &Name) -> bool {
        crate::Each::new(&self.each).is_ok_and(|it| it.matches(path))
    }

    /// The version that last had a success at a path, even before a reset.
    pub fn last_success(&self, key: Key) -> Option<Version> {
        self.done.get(&key).or(self.remembered.done_before.get(&key)).copied()
    }

    pub fn see(&mut self, mut seen: Sighting) {
        let (key, round) = (task_key(&self.step, &seen.path), self.round);
        let was_unreported = self.remembered.unreported.remove(&key);
        if self.is_settled && seen.condition == Condition::Freed {
            match self.open.get(&key) {
                // A freed file's record may have lost its version.
                Some(found) if found.stage != Stage::Claimed => seen.version = found.seen.version,
                None if was_unreported && !self.own.contains(&seen.version) => {
                    self.add(key, seen.clone())
                }
                _ => {}
            }
        }
        for version in [seen.version].into_iter().chain(self.last_success(key)) {
            let all = &mut self.remembered.side_inputs;
            match seen.condition {
                // It may have been renamed.
                Condition::Gone => {}
                Condition::Freed => _ = all.remove(&version),
                _ => _ = all.entry(version).and_modify(|it| it.round = round),
            }
        }
        if self.is_settled && seen.condition != Condition::Gone && !self.open.contains_key(&key) {
            self.done.follow_rename(key, seen.version, &self.remembered.unopened);
            if self.claims.has_version(seen.version) {
                self.remembered.renamed.insert(seen.version);
                return;
            }
        }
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
                self.add(key, seen);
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
        if self.is_settled && seen.condition == Condition::Gone && Self::awaits_rewrite(&found) {
            found.seen.condition = Condition::Failed;
            if found.stage != Stage::Claimed {
                found.stage = Stage::Waiting;
            }
        } else if is_new || is_same && !is_done {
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

    /// See [`Report::Earlier`](crate::Report::Earlier). A new scan counts as from the round's beginning.
    pub fn see_earlier(&mut self, seen: Sighting) {
        let (key, scan) = (task_key(&self.step, &seen.path), Name::from(seen.path.split().0));
        let (was_open, is_new_scan) =
            (self.open.contains_key(&key), !self.scans.contains_key(&scan));
        self.see(seen);
        if !was_open && let Some(found) = self.take(key) {
            let scan = self.scans.entry(scan).or_default();
            if is_new_scan {
                scan.0 = self.round;
            }
            let age = (scan.0, u64::MAX - found.age.1);
            self.put(key, Match { age, ..found });
        }
    }

    /// Whether an attempt has met the match's own failure. Its writer's retry may remove it before
    /// writing it again, so it is given up only if it is still away when its sources have ended.
    fn awaits_rewrite(found: &Match) -> bool {
        let is_blocked = matches!(&found.stage, Stage::Blocked(input) if *input == found.seen.path);
        let has_failed = is_blocked || found.seen.condition == Condition::Failed;
        found.was_tried && found.stage != Stage::Spent && has_failed
    }

    /// It waits until twice as many have gathered, so that a match costs little.
    fn forget_old_scans(&mut self) {
        if self.scans.len() > self.open.len() + 2 * IDLE_SCANS {
            let idle = self.scans.values().filter(|(_, count)| *count == 0);
            let ages = BTreeSet::from_iter(idle.map(|(age, _)| *age));
            let last_forgotten = ages.into_iter().nth_back(IDLE_SCANS);
            self.scans.retain(|_, (age, count)| *count > 0 || Some(*age) > last_forgotten);
        }
    }

    fn add(&mut self, key: Key, seen: Sighting) {
        self.forget_old_scans();
        let (now, round) = (self.tick(), self.round);
        let age = (self.scans.get(seen.path.split().0).map_or(now, |scan| scan.0), now);
        let (stage, (failed_on, was_tried, cause, blocks, moved_from)) =
            (Stage::Waiting, Default::default());
        self.put(
            key,
            Match { seen, round, age, stage, failed_on, was_tried, cause, blocks, moved_from },
        );
    }

    /// A match that has gone is forgotten, unless an attempt of it has failed and may have removed it. One
    /// that has been freed is given up, unless that was for its own success before a reset.
    fn put_back(&mut self, key: Key, mut found: Match) {
        let is_freed = self.is_settled && found.seen.condition == Condition::Freed;
        found.was_tried |=
            is_freed && self.remembered.done_before.get(&key) != Some(&found.seen.version);
        if is_freed || found.seen.condition == Condition::Gone {
            if !found.has_failed() {
                return;
            }
            found.stage = Stage::Spent;
        }
        self.put(key, found);
    }

    /// Claims the match at `path` for a task that no worker has started, in place of any success. If the
    /// task `is_repeat` there was one, even if it has been forgotten with its freed input.
    pub fn claim_by_hand(&mut self, key: Key, path: Name, is_repeat: bool) {
        let done = self.done.remove(&key);
        self.remembered.done_before.extend(done.map(|version| (key, version)));
        if !self.open.contains_key(&key) {
            self.succeeded = self.succeeded.saturating_sub((is_repeat || done.is_some()).into());
            // The task's end says which version it found.
            let version = done.unwrap_or(Version(key));
            // No worker runs it again until the scout has seen that it is still there.
            let (condition, near) = (Condition::Failed, Vec::new());
            self.is_closed &= self.workers.is_empty();
            self.begin_round();
            self.add(key, Sighting { path, version, condition, near, heft: 0 });
        }
        self.claim(key, None, Slot::Held);
    }

    /// What the scout has not seen in this round has gone while nobody looked.
    pub fn surveyed(&mut self) {
        let unseen = self.open.values().filter(|it| it.round != self.round);
        let unseen = unseen.filter(|it| !self.is_settled || it.seen.condition != Condition::Freed);
        let gone = unseen.map(|it| Sighting { condition: Condition::Gone, ..it.seen.clone() });
        Vec::from_iter(gone).into_iter().for_each(|gone| self.see(gone));
        self.forget_unseen();
        self.remembered.done_before.retain(|key, _| self.open.contains_key(key));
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
        let (task, is_stalled, sealed, opened, is_anchored) = Default::default();
        let claim = Claimed {
            number,
            worker,
            version,
            task,
            slot,
            is_stalled,
            sealed,
            opened,
            is_anchored,
        };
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
        self.recount(worker);
        self.recall(|holder| holder == Some(worker));
    }

    /// An attempt's success has been logged. It counts for the version that the attempt read.
    pub fn succeed(&mut self, key: Key, end: AttemptEnd, has_ranks: bool) {
        let earlier = self.last_success(key).unwrap_or(Version(key));
        let Some(claim) = self.claims.get_mut(&key) else { return };
        claim.opened = match end.freed {
            // It is a repeat that was not started, so only the success that it took stands.
            Some(Freed::Match | Freed::Input) => Some(earlier),
            _ => end.opened.or(claim.opened),
        };
        match self.is_settled && end.opened.is_none() && end.freed.is_none() {
            true => self.remembered.unopened.insert(key),
            false => self.remembered.unopened.remove(&key),
        };
        let (has_outputs, version) = (!end.sealed.is_empty(), claim.opened.or(claim.version));
        claim.sealed = Some(end.sealed);
        if let Some((Freed::Beside(paths, _), version)) = end.freed.zip(version) {
            self.remember(self.open[&key].seen.path.clone(), version, paths);
        }
        if !has_outputs && !has_ranks {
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
        if let Some(opened) = claim.opened.filter(|_| self.is_settled && version.is_none()) {
            self.remembered.done_before.insert(key, opened);
        }
        // Versions have no order. One that the scout saw after the claimed one may still be older than
        // the opened one.
        let is_third = |it: Version| Some(it) != claim.version && it != found.seen.version;
        let may_trail = claim.version == Some(found.seen.version)
            || self.is_settled && claim.opened.is_some_and(is_third);
        match is_same {
            true => {}
            // The scout may be behind the attempt, so what it last saw must not be run.
            false if may_trail => {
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
        if let Some(freed) = end.freed {
            found.stage = Stage::Waiting;
            match end.failed_input.filter(|_| freed == Freed::Input) {
                // A version that the scout has seen since may be whole.
                _ if claim.version != Some(found.seen.version) => {}
                Some(input) if found.may_block_on(&input) => found.stage = Stage::Blocked(input),
                Some(_) => found.stage = Stage::Spent,
                None => found.seen.condition = Condition::Freed,
            }
            self.put_back(key, found);
            if let Some(Match { stage: Stage::Blocked(input), .. }) = self.open.get(&key) {
                self.blocked.entry(input.clone()).and_modify(|it| it.0 = InputState::Freed);
            }
            return;
        }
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
        let has_met_itself = end.failed_input.as_ref() == Some(&found.seen.path);
        if self.is_settled && claim.version.is_some() {
            if has_met_itself && found.seen.condition == Condition::Gone {
                found.seen.condition = Condition::Failed;
            }
            found.was_tried = true;
        }
        let input = end.failed_input.filter(|it| !self.is_settled || found.may_block_on(it));
        found.stage = match input {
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

    /// Not once its attempt has succeeded or is anchored, nor for a second time.
    pub fn may_move(&self, key: Key) -> bool {
        let claim = &self.claims[&key];
        let is_tonights = claim.worker.is_some() && claim.version.is_some();
        is_tonights
            && claim.sealed.is_none()
            && !claim.is_anchored
            && self.open[&key].moved_from.is_none()
    }

    /// Takes a match from the worker that runs it as `task`, and holds nothing against it.
    pub fn move_away(&mut self, key: Key, task: TaskId, cause: String) -> Result<(), Refusal> {
        if !self.may_move(key) {
            return Err(Refusal::Changed);
        }
        self.claims.remove(&key);
        if let Some(found) = self.take(key) {
            let (stage, moved_from) = (Stage::Waiting, Some(task.node.node()));
            self.put_back(key, Match { stage, was_tried: true, cause, moved_from, ..found });
        }
        Ok(())
    }

    /// Every match is new. One whose attempt is running is run again after that, unless that frees it.
    pub fn reset(&mut self) {
        self.recall(|_| true);
        let done = std::mem::take(&mut self.done);
        self.remembered.unopened.clear();
        self.remembered.unreported.clear();
        self.remembered.originals.retain(|_, it| {
            self.remembered.side_inputs.contains_key(it) || self.claims.has_version(*it)
        });
        // A step that has never had a worker has no survey to forget these.
        self.remembered.side_inputs.retain(|_, it| !self.each.is_empty() || it.round == self.round);
        if self.is_settled {
            self.remembered.done_before.extend(done.iter());
        }
        for key in Vec::from_iter(self.open.keys().copied()) {
            if let Some((mut found, claim)) = self.take(key).zip(self.claims.remove(&key)) {
                let opened = claim.opened.or(claim.version.filter(|_| self.is_settled));
                self.claims.insert(key, Claimed { version: None, opened, ..claim });
                found.seen.condition = Condition::Gone;
                self.put(key, found.afresh());
            }
        }
        self.scans.retain(|_, (_, count)| *count > 0);
        (self.succeeded, self.is_closed) = (0, false);
        self.begin_round();
    }

    pub fn begin_round(&mut self) {
        (self.round, self.is_surveyed) = (self.tick(), false);
        self.tell(self.scout);
    }

    /// Keeps a scout, and has it start afresh when the sources end or are reopened, or when a version
    /// that it saw under a new name is no longer claimed.
    pub fn follow(&mut self, have_sources_ended: bool, slow: &Slow) {
        let released = self.remembered.renamed.extract_if(.., |&it| !self.claims.has_version(it));
        let has_news = released.count() > 0 || self.have_sources_ended != have_sources_ended;
        (self.have_sources_ended, self.is_closed) =
            (have_sources_ended, self.is_closed && !has_news);
        let kept = self.scout.filter(|scout| self.workers.contains_key(scout));
        let mut all = kept.into_iter().chain(self.workers.keys().copied());
        let scout = all.clone().find(|it| !slow.contains_key(&it.0.node.node())).or(all.next());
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
