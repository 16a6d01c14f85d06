//! The files that a task has opened, from which its outputs may be made.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use weir_core::{GenId, Name};
use weir_rules::Pipeline;

/// At least this many of the latest are remembered, and at most twice as many.
const REMEMBERED: usize = 8192;

#[derive(Default)]
pub(crate) struct Sources {
    /// The version that it opened last, by the path that frees the file and the file's own.
    kept: Mutex<Latest<(Name, Name), GenId>>,
    /// When it first opened each, by inode.
    opened_ns: Mutex<Latest<u64, i64>>,
    /// The versions of kept files that it has begun by truncation. They are no edits of what it opened.
    emptied: Mutex<Latest<GenId, ()>>,
    pub has_listed: AtomicBool,
}

/// A map that forgets its older half when it is full.
struct Latest<K, V> {
    newer: BTreeMap<K, V>,
    older: BTreeMap<K, V>,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<K: Ord, V> Latest<K, V> {
    fn insert(&mut self, key: K, value: V) {
        if self.newer.len() >= REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.older.remove(&key);
        self.newer.insert(key, value);
    }
}

impl Sources {
    pub fn opened(&self, inode: u64) {
        let first_ns = self.first_opened_ns(inode).unwrap_or_else(weir_node::wall_ns);
        self.opened_ns.lock().insert(inode, first_ns);
    }

    pub fn first_opened_ns(&self, inode: u64) -> Option<i64> {
        let Latest { newer, older } = &*self.opened_ns.lock();
        newer.get(&inode).or(older.get(&inode)).copied()
    }

    pub fn emptied(&self, version: GenId) {
        self.emptied.lock().insert(version, ());
    }

    pub fn has_emptied(&self, version: GenId) -> bool {
        let Latest { newer, older } = &*self.emptied.lock();
        newer.contains_key(&version) || older.contains_key(&version)
    }

    pub fn opened_kept(&self, path: Name, until: Name, version: GenId) {
        self.kept.lock().insert((until, path), version);
    }

    /// Those that are kept until a file at `output` commits.
    pub fn kept_until(&self, output: &Name) -> Vec<(Name, GenId)> {
        let Latest { newer, older } = &*self.kept.lock();
        let of_output = [older, newer].into_iter().flat_map(|half| {
            let from_first = half.range((output.clone(), Name::default())..);
            from_first.take_while(|((until, _), _)| until == output)
        });
        of_output.map(|((_, path), &version)| (path.clone(), version)).collect()
    }
}

/// The path that a file at `path` is kept until.
pub(crate) fn awaited_by(pipeline: &Pipeline, path: &Name) -> Option<Name> {
    Some(pipeline.kept_until(path)?[..].into())
}
