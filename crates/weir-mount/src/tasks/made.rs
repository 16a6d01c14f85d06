//! The names that a task has made, for `save_to`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{Entry, GenId};

use crate::files::named::NamedFile;

/// Beyond this many of a kind, a task's names are treated like another task's.
pub(crate) const REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Made {
    pub names: Mutex<Names>,
}

#[derive(Default)]
pub(crate) struct Names {
    pub files: HashSet<GenId>,
    /// Those of them that other tasks have written too.
    shared: HashSet<GenId>,
    /// Directories and links, by inode, where the pipeline saves anything.
    pub others: HashMap<u64, Arc<NamedFile>>,
    /// Those of them that were there when it ran `weir wait --saved`.
    pub awaited: HashSet<u64>,
    /// Whether it has made one while the pipeline saved nothing.
    pub has_unnoted: bool,
}

impl Made {
    /// A store that the task has had confirmed is more than its scratch.
    pub fn await_saved(&self) {
        let Names { others, awaited, .. } = &mut *self.names.lock();
        awaited.extend(others.keys());
    }

    pub fn wrote(&self, generation: GenId, is_shared: bool) {
        let Names { files, shared, .. } = &mut *self.names.lock();
        if files.len() < REMEMBERED {
            files.insert(generation);
            shared.extend(is_shared.then_some(generation));
        }
    }

    pub fn wrote_alone(&self, generation: GenId) -> bool {
        let names = self.names.lock();
        names.files.contains(&generation) && !names.shared.contains(&generation)
    }

    pub fn wrote_already(&self, generation: GenId) -> bool {
        self.names.lock().files.contains(&generation)
    }

    /// Whether the task made this directory or link, or wrote this file and has seen it end.
    pub fn has(&self, entry: &Entry) -> bool {
        let names = self.names.lock();
        match entry.file() {
            Some(file) => names.files.contains(&file.current.id),
            None => names.others.contains_key(&entry.inode),
        }
    }
}
