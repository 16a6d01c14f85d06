//! Which worker gets which match, and which attempt gets a slot.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::claims::{Key, Slot};
use super::load::{Load, Loads, Share, Slow};
use super::queue::{Match, Queue};
use crate::{Condition, Sighting, Slowness, TaskId, WorkerId};

/// Below this pace, a worker gets fewer matches. Above it that gains little, and would fill the slots of the
/// quickest machines before a heavy match has come.
const FAIR_PACE: u8 = 75;

impl Queue {
    /// Follows a worker's coming or going, or the reading of a snapshot.
    pub fn recount(&mut self, id: WorkerId) {
        self.loads.remove(&id);
        if let Some(worker) = self.workers.get(&id) {
            let load = self.loads.entry(id).or_default();
            (load.slots, load.pace) = (worker.slots, worker.pace());
            let keys = Vec::from_iter(self.claims.of_worker(id).map(|(key, _)| (id, key)));
            self.claims.changed.extend(keys);
        }
    }

    pub fn set_pace(&mut self, id: WorkerId, pace: u8) {
        self.workers.entry(id).and_modify(|worker| worker.pace = Some(pace));
        self.loads.entry(id).and_modify(|load| load.pace = pace);
    }

    fn count_loads(&mut self) {
        for (id, key) in std::mem::take(&mut self.claims.changed) {
            let claim = self.claims.get(&key).filter(|it| it.worker == Some(id));
            let share = claim.map(|it| self.open[&key].share(it.slot, it.is_stalled));
            self.loads.entry(id).and_modify(|load| load.count(key, share));
        }
    }

    /// Past the limit, it keeps its slot.
    pub fn park(&mut self, task: TaskId) {
        self.count_loads();
        if let Some(claim) = self.key_of(task).and_then(|key| self.claims.get_mut(&key))
            && claim.worker.and_then(|worker| self.loads.get(&worker)).is_some_and(Load::can_park)
        {
            claim.slot = Slot::Parked;
        }
    }

    /// Hands out slots and, if it `may_claim`, matches. The oldest scan comes first.
    pub fn dispatch(&mut self, may_claim: bool, slow: &Slow) {
        self.count_loads();
        let loads = &mut self.loads;
        let wanting =
            BTreeMap::from_iter(self.claims.wanting().map(|key| (self.open[&key].age, key)));
        let [unfired, ready] = [false, true].map(|is_ready| {
            let all = self.waiting.range((is_ready, (0, 0))..=(is_ready, (u64::MAX, 0)));
            all.filter(move |_| may_claim).map(|(&(_, age), &key)| (age, key))
        });
        let mut given = Vec::<(Key, Option<WorkerId>, Slot)>::new();
        for (age, key) in itertools::merge(wanting, ready) {
            let worker = match self.claims.get(&key) {
                Some(claim) => match claim.worker.and_then(|worker| loads.get_mut(&worker)) {
                    Some(load) if !load.has_slot_for(age) => continue,
                    _ => claim.worker,
                },
                None if !answering(loads, slow).any(|(_, load)| load.has_slot_for(age)) => break,
                None => {
                    match choose(loads, slow, &self.open[&key], |load| load.has_slot_for(age)) {
                        None => continue,
                        worker => worker,
                    }
                }
            };
            let load = worker.and_then(|worker| loads.get_mut(&worker));
            load.into_iter().for_each(|load| load.add(self.open[&key].share(Slot::Held, false)));
            given.push((key, worker, Slot::Held));
        }
        for (_, key) in unfired {
            if !answering(loads, slow).any(|(_, load)| load.can_park()) {
                break;
            }
            // A slow node would be no sooner for waiting there, and by the firing another may be free.
            let is_well = |worker: &WorkerId| !slow.contains_key(&worker.0.node.node());
            let chosen = choose(loads, slow, &self.open[&key], Load::can_park);
            if let Some(worker) = chosen.filter(|it| is_well(it) || !loads.keys().any(is_well)) {
                loads.entry(worker).or_default().add(self.open[&key].share(Slot::Parked, false));
                given.push((key, Some(worker), Slot::Parked));
            }
        }
        for (key, worker, slot) in given {
            // It is counted for good once its claim has changed.
            let load = worker.and_then(|worker| self.loads.get_mut(&worker));
            load.into_iter().for_each(|load| load.subtract(self.open[&key].share(slot, false)));
            match self.claims.get_mut(&key) {
                Some(claim) => (claim.slot, claim.is_stalled) = (slot, false),
                None => self.claim(key, worker, slot),
            }
        }
    }
}

impl Match {
    fn share(&self, slot: Slot, is_stalled: bool) -> Share {
        (slot, self.age, is_stalled, self.seen.heft)
    }
}

/// A silent node gets no new match.
fn answering<'l>(loads: &'l Loads, slow: &Slow) -> impl Iterator<Item = (&'l WorkerId, &'l Load)> {
    loads.iter().filter(|(worker, _)| slow.get(&worker.0.node.node()) != Some(&Slowness::Silent))
}

/// A retry waits for a node where its match has failed the least, unless all of those are stalled.
/// Then comes a node that is not slow, one that has the bytes, and then the least busy worker. Before that, a heavy
/// match goes where it would end soonest beside the other heavy ones. journal/dealing-by-size-and-pace.md has the reasons.
fn choose(
    loads: &Loads,
    slow: &Slow,
    found: &Match,
    has_room: impl Fn(&Load) -> bool,
) -> Option<WorkerId> {
    let node = |worker: &WorkerId| worker.0.node.node();
    let failures = |worker| {
        found.failed_on.iter().chain(&found.moved_from).filter(|&&it| it == node(worker)).count()
    };
    let moving = answering(loads, slow).filter(|(_, load)| has_room(load) || !load.is_stalled());
    let fewest = moving.map(|(worker, _)| failures(worker)).min()?;
    let fit = answering(loads, slow)
        .filter(|(worker, load)| has_room(load) && failures(worker) == fewest);
    let rank = |(worker, load): &(&WorkerId, &Load)| {
        let is_far = !found.seen.near.contains(&node(worker));
        let (heft, beside) = (found.seen.heft, load.heft_beside(found.age));
        let heavy = if heft >= Sighting::HEAVY { beside.heavy + u64::from(heft) } else { 0 };
        let time = (heavy << 16) / u64::from(load.pace.max(1));
        let pace = load.pace.clamp(1, FAIR_PACE);
        let part_of_slots = |count: u64| {
            (count << 16) / u64::from(load.slots.max(1)) * u64::from(FAIR_PACE) / u64::from(pace)
        };
        let weight = if heft > 0 { part_of_slots(beside.all) } else { 0 };
        let busy = (weight, part_of_slots((load.held + load.parked).into()), Reverse(pace));
        // It will be free again by the time that a directory fires, so a part goes where it is meant to.
        let is_meant = !is_far && found.seen.condition == Condition::Unfired;
        (load.held >= load.slots && !is_meant, slow.contains_key(&node(worker)), is_far, time, busy)
    };
    fit.min_by_key(rank).map(|(&worker, _)| worker)
}
