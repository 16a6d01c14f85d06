//! The results that a task has not left: files that it could not open since another was writing them, and
//! outputs that somebody else has taken away before their commits.
//!
//! Until it has written each of them, it frees no input. It fails only if it has given up an append to a file with a
//! rule: a rival may overwrite any other result on a disk too.

use std::collections::HashSet;

use parking_lot::Mutex;
use weir_core::{GenId, Name};

/// A task that misses more than this many at once keeps its inputs, whatever it then writes.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct MissingResults(Mutex<Paths>);

#[derive(Default)]
struct Paths {
    paths: HashSet<Name>,
    /// Its outputs that have been moved out of their rules.
    moved: HashSet<GenId>,
    has_more: bool,
    /// Those of the appends, until it has opened the file after all.
    appends: HashSet<Name>,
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
            let mut missing = self.0.lock();
            missing.paths.remove(&path);
            missing.appends.remove(&path);
        }
    }

    pub fn note_append(&self, path: &Name) {
        let mut missing = self.0.lock();
        if missing.appends.len() < REMEMBERED {
            missing.appends.insert(path.clone());
        }
    }

    pub fn opened(&self, path: impl FnOnce() -> Name) {
        if !self.0.lock().appends.is_empty() {
            let path = path();
            self.0.lock().appends.remove(&path);
        }
    }

    pub fn any_append(&self) -> Option<Name> {
        self.0.lock().appends.iter().next().cloned()
    }

    pub fn has(&self, path: &Name) -> bool {
        self.0.lock().paths.contains(path)
    }

    pub fn note_moved(&self, output: GenId) {
        self.0.lock().moved.insert(output);
    }

    pub fn was_moved(&self, output: GenId) -> bool {
        self.0.lock().moved.contains(&output)
    }

    /// `file` grows no longer.
    pub fn forget_moved(&self, file: GenId) {
        self.0.lock().moved.remove(&file);
    }

    pub fn has_any(&self) -> bool {
        let missing = self.0.lock();
        missing.has_more || !missing.paths.is_empty()
    }
}
