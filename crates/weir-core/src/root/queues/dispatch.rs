//! Which worker gets which match, and which attempt gets a slot.

use std::collections::BTreeMap;

use super::queue::{Age, Key, Match, Queue, Slot};
use crate::{TaskId, WorkerId};

/// How many attempts a worker may have waiting for directories, for each of its slots.
const PARKED_PER_SLOT: u32 = 16;

#[derive(Default)]
struct Load {
    slots: u32,
    held: u32,
    stalled: u32,
    parked: u32,
    /// Of those that hold slots.
    oldest: Option<Age>,
}

impl Load {
    fn is_stalled(&self) -> bool {
        self.held >= self.slots && self.stalled == self.held
    }

    /// Newer attempts may be waiting for memory that only an older one can free. So when all of a
    /// worker's are waiting, an older one runs beside them.
    fn has_slot_for(&self, age: Age) -> bool {
        self.held < self.slots || self.is_stalled() && Some(age) < self.oldest
    }

    fn can_park(&self) -> bool {
        self.parked < self.slots.saturating_mul(PARKED_PER_SLOT)
    }

    fn add(&mut self, slot: Slot, age: Age, is_stalled: bool) {
        if slot == Slot::Held {
            self.held += 1;
            self.stalled += u32::from(is_stalled);
            self.oldest = Some(self.oldest.map_or(age, |oldest| oldest.min(age)));
        } else {
            self.parked += 1;
        }
    }
}

type Loads = BTreeMap<WorkerId, Load>;

impl Queue {
    fn loads(&self) -> Loads {
        let idle =
            self.workers.iter().map(|(&id, it)| (id, Load { slots: it.slots, ..Load::default() }));
        let mut loads = Loads::from_iter(idle);
        for (key, claim) in &self.claims {
            if let Some(load) = claim.worker.and_then(|worker| loads.get_mut(&worker)) {
                load.add(claim.slot, self.open[key].age, claim.is_stalled);
            }
        }
        loads
    }

    /// Past the limit, it keeps its slot.
    pub fn park(&mut self, task: TaskId) {
        let loads = self.loads();
        if let Some(claim) = self.claim_of(task)
            && claim.worker.and_then(|worker| loads.get(&worker)).is_some_and(Load::can_park)
        {
            claim.slot = Slot::Parked;
        }
    }

    /// Hands out slots and, if it `may_claim`, matches. The oldest scan comes first.
    pub fn dispatch(&mut self, may_claim: bool) {
        let mut loads = self.loads();
        let wanting = self.claims.iter().filter(|(_, claim)| claim.slot == Slot::Wanted);
        let wanting = BTreeMap::from_iter(wanting.map(|(&key, _)| (self.open[&key].age, key)));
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
                None if !loads.values().any(|load| load.has_slot_for(age)) => break,
                None => match choose(&loads, &self.open[&key], |load| load.has_slot_for(age)) {
                    None => continue,
                    worker => worker,
                },
            };
            let load = worker.and_then(|worker| loads.get_mut(&worker));
            load.into_iter().for_each(|load| load.add(Slot::Held, age, false));
            given.push((key, worker, Slot::Held));
        }
        for (age, key) in unfired {
            if !loads.values().any(Load::can_park) {
                break;
            }
            if let Some(worker) = choose(&loads, &self.open[&key], Load::can_park) {
                loads.entry(worker).or_default().add(Slot::Parked, age, false);
                given.push((key, Some(worker), Slot::Parked));
            }
        }
        for (key, worker, slot) in given {
            match self.claims.get_mut(&key) {
                Some(claim) => (claim.slot, claim.is_stalled) = (slot, false),
                None => self.claim(key, worker, slot),
            }
        }
    }
}

/// A retry waits for a node where its match has failed the least, unless all of those are stalled.
/// Then comes a node that has the bytes, and then the least busy worker.
fn choose(loads: &Loads, found: &Match, has_room: impl Fn(&Load) -> bool) -> Option<WorkerId> {
    let node = |worker: &WorkerId| worker.0.node.node();
    let failures = |worker| found.failed_on.iter().filter(|&&it| it == node(worker)).count();
    let moving = loads.iter().filter(|(_, load)| has_room(load) || !load.is_stalled());
    let fewest = moving.map(|(worker, _)| failures(worker)).min()?;
    let fit = loads.iter().filter(|(worker, load)| has_room(load) && failures(worker) == fewest);
    let rank = |(worker, load): &(&WorkerId, &Load)| {
        let is_far = !found.seen.near.contains(&node(worker));
        let busy = (u64::from(load.held + load.parked) << 16) / u64::from(load.slots.max(1));
        (load.held >= load.slots, is_far, busy)
    };
    fit.min_by_key(rank).map(|(&worker, _)| worker)
}
