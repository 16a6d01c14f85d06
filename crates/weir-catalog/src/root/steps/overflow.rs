//! A step's failed tasks for whose records there was no room.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Launch;

/// What a key takes in a tree that is filled at random.
const KEY_BYTES: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Overflow {
    /// The keys of those with an id, until they are run again.
    ids: BTreeSet<u64>,
    /// The rest. Any later task may have been the retry of one.
    others: u64,
}

impl Overflow {
    pub fn add(&mut self, launch: &Launch, has_room: bool) {
        match launch.id.is_some() && has_room {
            true => _ = self.ids.insert(launch.key),
            false => self.others += 1,
        }
    }

    pub fn forget(&mut self, launch: &Launch) {
        self.ids.remove(&launch.key);
    }

    pub fn may_have(&self, launch: &Launch) -> bool {
        self.others > 0 || self.ids.contains(&launch.key)
    }

    /// How many surely differ from every other task that has ended.
    pub fn distinct(&self) -> u64 {
        self.ids.len() as u64
    }

    pub fn unsure(&self) -> u64 {
        self.others
    }

    pub fn heap_bytes(&self) -> usize {
        self.ids.len() * KEY_BYTES
    }
}
