//! What `weir wait` needs to know of a process outside `weir run`, whose end is not logged.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use weir_core::Name;

/// Those that it makes first are the ones further up.
const MOST_PATHS: usize = 4096;

/// The folders that a process outside `weir run` has made, and whether it has written a file below each.
#[derive(Default)]
pub(crate) struct Folders(Mutex<BTreeMap<Name, bool>>);

impl Folders {
    pub fn will_make(&self, path: &Name) {
        let mut folders = self.0.lock();
        if folders.len() < MOST_PATHS {
            folders.insert(path.clone(), false);
        }
    }

    pub fn will_write(&self, path: &Name) {
        let (mut folders, mut above) = (self.0.lock(), path.clone());
        while !folders.is_empty() && !above.is_empty() {
            above = above.split().0.into();
            folders.entry(above.clone()).and_modify(|is_filling| *is_filling = true);
        }
    }

    pub fn has_written_in(&self, path: &Name) -> Option<bool> {
        self.0.lock().get(path).copied()
    }
}
