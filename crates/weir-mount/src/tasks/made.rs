//! The names that a task has made, for `save_to`, and to tell whether the catalog has gone back on them.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use weir_core::{Attempt, DirId, Entry, GenId, ShardId, Signature};

use crate::files::named::NamedFile;

/// Beyond this many of a kind, a task's names are treated like another task's, but for the files that bear its signature.
pub(crate) const REMEMBERED: usize = 1 << 16;

/// A re-formed shard's versions leap by more than this, so no such span has a lost one and a later one.
const VERSIONS_IN_SPAN: u64 = 1 << 29;

pub(crate) struct Made {
    signature: Option<Signature>,
    pub names: Mutex<Names>,
    /// [`weir_node::Node::rolls_answered`] before its first change of a name.
    pub rolls_before: OnceLock<u64>,
}

#[derive(Default)]
pub(crate) struct Names {
    pub files: HashSet<GenId>,
    /// Those of them that other tasks have written too.
    shared: HashSet<GenId>,
    /// Directories and links, by inode, where the pipeline saves anything.
    pub others: HashMap<u64, Arc<NamedFile>>,
    /// Whether it has made one while the pipeline saved nothing.
    pub has_unnoted: bool,
    /// In each shard, the first of the files that it has written beyond those that are remembered.
    pub unremembered: HashMap<ShardId, GenId>,
    /// The version of the last name that it has made or removed, in each shard and span of versions.
    pub versions: HashMap<(ShardId, u64), u64>,
}

impl Made {
    pub fn by(attempt: Option<Attempt>) -> Self {
        Self {
            signature: attempt.map(Attempt::signature),
            names: Mutex::default(),
            rolls_before: OnceLock::new(),
        }
    }

    pub fn wrote(&self, generation: GenId, is_shared: bool) {
        let Names { files, shared, unremembered, .. } = &mut *self.names.lock();
        if files.len() < REMEMBERED {
            files.insert(generation);
            shared.extend(is_shared.then_some(generation));
        } else {
            let first = unremembered.entry(generation.shard()).or_insert(generation);
            *first = generation.min(*first);
        }
    }

    /// The task has given `entry` its name in `dir`.
    pub fn named(&self, dir: DirId, entry: &Entry) {
        self.changed(dir, entry.version);
    }

    /// The task has made or removed a name in `dir` at this version.
    pub fn changed(&self, dir: DirId, version: u64) {
        let versions = &mut self.names.lock().versions;
        let last = versions.entry((dir.shard(), version / VERSIONS_IN_SPAN)).or_default();
        *last = version.max(*last);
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
        match entry.file() {
            Some(file) => self.has_file(file.current.id, file.current.signature),
            None => self.names.lock().others.contains_key(&entry.inode),
        }
    }

    fn has_file(&self, generation: GenId, signature: Option<Signature>) -> bool {
        signature.is_some() && signature == self.signature || self.wrote_already(generation)
    }
}

#[cfg(test)]
mod tests {
    use weir_core::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn a_task_knows_its_file_after_any_number_of_others() {
        let [own, earlier] = [7, 6].map(|number| Attempt { number, ..Attempt::default() });
        let id = |serial| GenId { home: Incarnation::new(NodeId(0), 2), serial: serial as u64 };
        let made = Made::by(Some(own));
        (0..=REMEMBERED).for_each(|nth| made.wrote(id(nth), false));
        let has = |by: Option<Attempt>| made.has_file(id(REMEMBERED), by.map(Attempt::signature));
        assert_eq!([Some(own), Some(earlier), None].map(has), [true, false, false]);
    }
}
