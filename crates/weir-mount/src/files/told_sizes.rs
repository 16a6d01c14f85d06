//! The sizes so far that a task's processes were told without having asked to poll.

use std::collections::HashMap;

use parking_lot::Mutex;
use weir_core::GenId;

const MOST_SIZES: usize = 4096;

/// By process and generation.
#[derive(Default)]
pub(crate) struct ToldSizes(Mutex<HashMap<(u32, GenId), u64>>);

impl ToldSizes {
    pub fn note(&self, pid: u32, id: GenId, bytes: u64) {
        let mut told = self.0.lock();
        if told.len() == MOST_SIZES {
            told.clear();
        }
        told.insert((pid, id), bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn get(&self, pid: u32, id: GenId) -> Option<u64> {
        self.0.lock().get(&(pid, id)).copied()
    }
}
