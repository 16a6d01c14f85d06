//! The attempts that failed and that no retry has made good, whether or not one is still awaited.
//! What they made stays half made through a write-off and a reset.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Beyond this, the oldest are forgotten.
const MOST: usize = 1 << 15;

/// Each one's key, by its number.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unmended(BTreeMap<u64, u64>);

impl Unmended {
    pub fn add(&mut self, number: u64, key: u64) {
        self.0.insert(number, key);
        if self.0.len() > MOST {
            self.0.pop_first();
        }
    }

    pub fn may_have(&self, key: u64) -> bool {
        self.0.len() == MOST || self.0.values().any(|&it| it == key)
    }

    pub fn key_of(&self, number: u64) -> Option<u64> {
        self.0.get(&number).copied()
    }

    /// Forgets those from `since` on that `is_mended`, given their number and key.
    pub fn mend(&mut self, since: u64, is_mended: impl Fn(u64, u64) -> bool) {
        self.0.extract_if(since.., |&number, &mut key| is_mended(number, key)).for_each(drop);
    }
}
