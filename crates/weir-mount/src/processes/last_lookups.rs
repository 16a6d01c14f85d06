//! What each of a process's threads found in its last lookup.

use std::collections::HashMap;

use parking_lot::Mutex;
use weir_core::{DirId, Name};

/// Threads that have ended are forgotten when a process has had this many.
const MANY_THREADS: usize = 1024;

pub(crate) struct Lookup {
    pub fuse_ino: u64,
    pub name: (DirId, Name),
    /// How often the file had been renamed through this mount.
    pub renames_here: u32,
    /// How many lookups have since been refused for finding the same under another name.
    pub refusals: u8,
}

#[derive(Default)]
pub(crate) struct LastLookups(Mutex<HashMap<u32, Option<Lookup>>>);

impl LastLookups {
    pub fn take(&self, tid: u32) -> Option<Lookup> {
        self.0.lock().get_mut(&tid)?.take()
    }

    pub fn note(&self, tid: u32, lookup: Lookup) {
        let mut by_thread = self.0.lock();
        let is_new = by_thread.insert(tid, Some(lookup)).is_none();
        if is_new && by_thread.len().is_multiple_of(MANY_THREADS) {
            by_thread.retain(|&tid, _| weir_process::exists(tid));
        }
    }
}
