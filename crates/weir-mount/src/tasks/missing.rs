//! The results that a task has not left: files that it could not open since another was writing them, and
//! outputs that somebody else has taken away before their commits.
//!
//! Neither fails the task. But until it has written each of them, it frees no input.

use std::collections::HashSet;

use parking_lot::Mutex;
use weir_core::Name;

/// A task that misses more than this many at once keeps its inputs, whatever it then writes.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct MissingResults(Mutex<Paths>);

#[derive(Default)]
struct Paths {
    paths: HashSet<Name>,
    has_more: bool,
}

impl MissingResults {
    pub fn note(&self, path: &Name) {
        let mut missing = self.0.lock();
        if missing.paths.len() < REMEMBERED {
            missing.paths.insert(path.clone());
        } else {
            missing.has_more = true;
        }
    }

    pub fn forget(&self, path: impl FnOnce() -> Name) {
        if !self.0.lock().paths.is_empty() {
            let path = path();
            self.0.lock().paths.remove(&path);
        }
    }

    pub fn is_empty(&self) -> bool {
        let missing = self.0.lock();
        missing.paths.is_empty() && !missing.has_more
    }
}
