//! What stays the same about a file or directory while its names and generations change.

use std::sync::Weak;
use std::sync::atomic::AtomicBool;

use dashmap::DashMap;
use parking_lot::Mutex;
use weir_core::{DirId, Entry, Name};

use crate::place::Place;
use crate::state::locks::Locks;

/// One file, directory or symbolic link, through all its renames, generations and node ids.
pub(crate) struct NamedFile {
    pub inode: u64,
    pub(super) last_seen: Mutex<(Place, Entry)>,
    /// Removed through this mount.
    pub unlinked: AtomicBool,
    pub locks: Locks,
    pub sharers: crate::state::locks::Sharers,
    /// Held while a new generation is started, so that this node starts only one.
    pub starting: tokio::sync::Mutex<()>,
    /// What the streamed listings of a directory share.
    pub stream: Mutex<Weak<crate::state::listing::Stream>>,
    pub(super) table: Weak<DashMap<u64, Weak<NamedFile>>>,
}

impl NamedFile {
    pub fn place(&self) -> Place {
        self.last_seen.lock().0.clone()
    }

    pub fn dir(&self) -> DirId {
        self.last_seen.lock().0.dir
    }

    pub fn path(&self) -> Name {
        self.last_seen.lock().0.path.clone()
    }

    pub fn last_entry(&self) -> Entry {
        self.last_seen.lock().1.clone()
    }

    pub fn saw(&self, entry: &Entry) {
        self.last_seen.lock().1 = entry.clone();
    }

    pub fn moved(&self, place: Place) {
        self.last_seen.lock().0 = place;
    }
}

impl Drop for NamedFile {
    fn drop(&mut self) {
        if let Some(table) = self.table.upgrade() {
            table.remove_if(&self.inode, |_, link| link.strong_count() == 0);
        }
    }
}
