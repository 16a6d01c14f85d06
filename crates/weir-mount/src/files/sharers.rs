//! How a file has been shared under locks on this node.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;
use weir_core::GenId;

/// A file is taken to be guarded by at most this many of its writers' latest locks.
pub(crate) const GUARDS_REMEMBERED: usize = 16;

/// Who shares one file on this node.
#[derive(Default)]
pub(crate) struct Sharers {
    /// The inodes of the locks under which its growing generation was written.
    pub guards: Mutex<(Option<GenId>, Vec<u64>)>,
    pub has_had_record_lock: AtomicBool,
    pub has_had_exclusive_lock: AtomicBool,
    /// It has been locked as SQLite locks a database, or casacore a table.
    pub is_database: AtomicBool,
    /// The FUSE inode of the last handle that was opened only to append.
    pub appenders_id: AtomicU64,
    /// Locked while a FUSE inode's own share of them is read or counted, so that the two agree.
    pub changes: Mutex<u64>,
    /// What the home of a growing generation last gave as its size, and when. It must not seem to shrink after that.
    pub exact_size: Mutex<Option<(GenId, u64, Instant)>>,
    pub tenant: Mutex<Option<Tenant>>,
}

/// The last task to be given a committed generation's usual FUSE inode.
pub(crate) struct Tenant {
    pub generation: GenId,
    pub task: u64,
    /// Until it has opened it.
    pub opens_by: Option<Instant>,
}

impl Sharers {
    /// A shared `flock` says nothing: HDF5 takes one on whatever it reads.
    pub fn is_kept_under_lock(&self) -> bool {
        self.has_had_record_lock.load(Relaxed) || self.has_had_exclusive_lock.load(Relaxed)
    }

    /// A generation has been written under the locks on these inodes.
    pub fn guard(&self, generation: GenId, inodes: Vec<u64>) {
        let (guarded, guards) = &mut *self.guards.lock();
        if guarded.replace(generation) != Some(generation) {
            guards.clear();
        }
        for inode in inodes {
            if !guards.contains(&inode) {
                guards.insert(0, inode);
                guards.truncate(GUARDS_REMEMBERED);
            }
        }
    }

    pub fn is_guarded_by(&self, generation: GenId, inode: u64) -> bool {
        let (guarded, guards) = &*self.guards.lock();
        *guarded == Some(generation) && guards.contains(&inode)
    }
}
