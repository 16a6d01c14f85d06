//! What `weir wait` needs to know of a process outside `weir run`, whose end is not logged.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use weir_core::Name;

/// Those that it makes first are the ones further up.
const MOST_PATHS: usize = 4096;

/// The directories that a process outside `weir run` has made, and whether it has written a file below each.
#[derive(Default)]
pub(crate) struct Directories(Mutex<BTreeMap<Name, bool>>);

impl Directories {
    pub fn will_make(&self, path: &Name) {
        let mut directories = self.0.lock();
        if directories.len() < MOST_PATHS {
            directories.insert(path.clone(), false);
        }
    }

    pub fn will_write(&self, path: &Name) {
        let (mut directories, mut above) = (self.0.lock(), path.clone());
        while !directories.is_empty() && !above.is_empty() {
            above = above.split().0.into();
            directories.entry(above.clone()).and_modify(|is_filling| *is_filling = true);
        }
    }

    pub fn has_written_in(&self, path: &Name) -> Option<bool> {
        self.0.lock().get(path).copied()
    }
}
