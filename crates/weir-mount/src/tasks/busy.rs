//! The files that a task could not open, since another was writing them.
//!
//! That fails no task, which may try again or leave the file to its rival. But until it has written
//! each of them, a result may be missing, so it frees no input.

use std::collections::HashSet;

use parking_lot::Mutex;
use weir_core::Name;

/// A task that is refused more than this many at once keeps its inputs, whatever it then writes.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct BusyFiles(Mutex<Refused>);

#[derive(Default)]
struct Refused {
    paths: HashSet<Name>,
    has_more: bool,
}

impl BusyFiles {
    pub fn refused(&self, path: &Name) {
        let mut refused = self.0.lock();
        if refused.paths.len() < REMEMBERED {
            refused.paths.insert(path.clone());
        } else {
            refused.has_more = true;
        }
    }

    pub fn written(&self, path: impl FnOnce() -> Name) {
        if !self.0.lock().paths.is_empty() {
            let path = path();
            self.0.lock().paths.remove(&path);
        }
    }

    pub fn are_all_written(&self) -> bool {
        let refused = self.0.lock();
        refused.paths.is_empty() && !refused.has_more
    }
}
