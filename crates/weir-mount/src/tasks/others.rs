//! What a task has learned of other attempts.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use weir_core::Attempt;

const MOST_SOUND: usize = 4096;
const MOST_MENDED: usize = 64;

#[derive(Default)]
pub(crate) struct OtherAttempts {
    /// The numbers of attempts that it has found not to have failed.
    sound: Mutex<BTreeSet<u64>>,
    /// The attempts whose failed files it has written again.
    mended: Mutex<BTreeMap<u64, Attempt>>,
}

impl OtherAttempts {
    pub fn mends(&self, failed: Attempt) {
        let mended = &mut *self.mended.lock();
        mended.extend((mended.len() < MOST_MENDED).then_some((failed.number, failed)));
    }

    pub fn mended(&self) -> Vec<Attempt> {
        self.mended.lock().values().copied().collect()
    }

    pub fn is_sound(&self, attempt: u64) -> bool {
        self.sound.lock().contains(&attempt)
    }

    pub fn found_sound(&self, attempt: u64) {
        let sound = &mut *self.sound.lock();
        sound.extend((sound.len() < MOST_SOUND).then_some(attempt));
    }
}
