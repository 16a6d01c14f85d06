//! How busy a worker is.

use std::collections::{BTreeMap, BTreeSet};

use super::claims::{Key, Slot};
use crate::{NodeId, Sighting, Slowness, WorkerId};

/// When its directory's first match came, and when it did itself. Lower is older.
pub(super) type Age = (u64, u64);

/// How many attempts a worker may have waiting for directories, for each of its slots.
const PARKED_PER_SLOT: u32 = 16;

#[derive(Default)]
pub(super) struct Load {
    pub slots: u32,
    pub pace: u8,
    pub held: u32,
    stalled: u32,
    pub parked: u32,
    /// Of those that hold slots.
    ages: BTreeSet<Age>,
    /// Of those that hold slots, by the age of their directory.
    hefts: BTreeMap<u64, Hefts>,
    /// What each of its claims has added.
    counted: BTreeMap<Key, Share>,
}

/// Sums of [`Sighting::heft`].
#[derive(Clone, Copy, Default)]
pub(super) struct Hefts {
    pub all: u64,
    pub heavy: u64,
}

/// A claim's slot, its age, whether it is stalled, and its heft.
pub(super) type Share = (Slot, Age, bool, u8);

impl Load {
    pub fn is_stalled(&self) -> bool {
        self.held >= self.slots && self.stalled == self.held
    }

    /// Newer attempts may be waiting for memory that only an older one can free. So when all of a
    /// worker's are waiting, an older one runs beside them.
    pub fn has_slot_for(&self, age: Age) -> bool {
        self.held < self.slots || self.is_stalled() && Some(&age) < self.ages.first()
    }

    /// The hefts that it holds of the directory of `age`. An earlier one's are about to end.
    pub fn heft_beside(&self, (scan, _): Age) -> Hefts {
        self.hefts.get(&scan).copied().unwrap_or_default()
    }

    fn weigh(&mut self, (scan, _): Age, heft: u8, change: fn(u64, u64) -> u64) {
        let Hefts { all, heavy } = self.hefts.remove(&scan).unwrap_or_default();
        let heavy = if heft >= Sighting::HEAVY { change(heavy, heft.into()) } else { heavy };
        let all = change(all, heft.into());
        self.hefts.extend((all > 0).then_some((scan, Hefts { all, heavy })));
    }

    pub fn can_park(&self) -> bool {
        self.parked < self.slots.saturating_mul(PARKED_PER_SLOT)
    }

    /// Counts a claim anew, or no longer.
    pub fn count(&mut self, key: Key, share: Option<Share>) {
        self.counted.remove(&key).inspect(|&old| self.subtract(old));
        if let Some(share) = share {
            self.counted.insert(key, share);
            self.add(share);
        }
    }

    pub fn add(&mut self, (slot, age, is_stalled, heft): Share) {
        if slot == Slot::Held {
            self.held += 1;
            self.stalled += u32::from(is_stalled);
            self.ages.insert(age);
            self.weigh(age, heft, u64::saturating_add);
        } else {
            self.parked += 1;
        }
    }

    pub fn subtract(&mut self, (slot, age, is_stalled, heft): Share) {
        if slot == Slot::Held {
            self.held -= 1;
            self.stalled -= u32::from(is_stalled);
            self.ages.remove(&age);
            self.weigh(age, heft, u64::saturating_sub);
        } else {
            self.parked -= 1;
        }
    }
}

/// See [`Roster::slow`](crate::Roster::slow).
pub(super) type Slow = BTreeMap<NodeId, Slowness>;

pub(super) type Loads = BTreeMap<WorkerId, Load>;
