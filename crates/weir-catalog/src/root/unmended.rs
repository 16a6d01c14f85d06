//! The attempts that failed and that no retry has made good, whether or not one is still awaited.
//! What they made stays half made through a write-off and a reset.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Beyond this, the oldest are forgotten.
const MOST: usize = 1 << 15;

/// No attempt has this number, so it holds the highest number that has been forgotten in place of a key.
const FORGOTTEN: u64 = u64::MAX;

/// Each one's key, by its number.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unmended(BTreeMap<u64, u64>);

impl Unmended {
    pub fn add(&mut self, number: u64, key: u64) {
        self.0.insert(number, key);
        if self.0.len() > MOST + usize::from(self.0.contains_key(&FORGOTTEN))
            && let Some((oldest, _)) = self.0.pop_first()
        {
            let highest = self.0.entry(FORGOTTEN).or_default();
            *highest = oldest.max(*highest);
        }
    }

    /// Whether this attempt may have failed, though it is not here.
    pub fn may_have_forgotten(&self, number: u64) -> bool {
        self.0.get(&FORGOTTEN).is_some_and(|&highest| number <= highest)
    }

    pub fn may_have(&self, key: u64) -> bool {
        self.0.len() >= MOST
            || self.0.contains_key(&FORGOTTEN)
            || self.0.values().any(|&it| it == key)
    }

    pub fn key_of(&self, number: u64) -> Option<u64> {
        self.0.get(&number).copied()
    }

    /// Forgets those from `since` on that `is_mended`, given their number and key.
    pub fn mend(&mut self, since: u64, is_mended: impl Fn(u64, u64) -> bool) {
        self.0
            .extract_if(since..FORGOTTEN, |&number, &mut key| is_mended(number, key))
            .for_each(drop);
    }
}
