//! How a file has been shared under locks on this node.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use weir_core::GenId;

/// Who shares one file on this node.
#[derive(Default)]
pub(crate) struct Sharers {
    /// The inodes of the locks under which its growing generation was written.
    pub guards: Mutex<(Option<GenId>, Vec<u64>)>,
    pub has_had_record_lock: AtomicBool,
    pub has_had_exclusive_lock: AtomicBool,
    /// It has been locked as SQLite locks a database, or casacore a table.
    pub is_database: AtomicBool,
    /// The node id of the last handle that was opened only to append.
    pub appenders_id: AtomicU64,
    /// Locked while a node id's own share of them is read or counted, so that the two agree.
    pub changes: Mutex<u64>,
}

impl Sharers {
    /// A shared `flock` says nothing: HDF5 takes one on whatever it reads.
    pub fn is_kept_under_lock(&self) -> bool {
        self.has_had_record_lock.load(Relaxed) || self.has_had_exclusive_lock.load(Relaxed)
    }

    pub fn is_guarded_by(&self, generation: GenId, inode: u64) -> bool {
        let (guarded, guards) = &*self.guards.lock();
        *guarded == Some(generation) && guards.contains(&inode)
    }
}
