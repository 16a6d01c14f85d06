//! One open directory.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, Name};
use weir_fs::listing::{Item, Snapshot, Stream};

use crate::error::Result;
use crate::files::locks::{Lock, Locks};
use crate::weak_collections::Member;

pub(crate) struct Listing {
    pub dir: DirId,
    pub path: Name,
    pub dots: [Item; 2],
    pub names: Names,
    pub ahead: Mutex<Ahead>,
    pub claim: Mutex<Option<Flock>>,
}

/// The `flock` that is held through an open directory.
pub(crate) struct Flock {
    pub locks: Arc<Member<Locks>>,
    pub lock: Lock,
}

impl Drop for Flock {
    fn drop(&mut self) {
        self.locks.unlock(self.lock);
    }
}

/// The FUSE inodes of the files that go into the kernel's page cache before they are opened.
#[derive(Default)]
pub(crate) struct Ahead {
    /// In the last answer.
    pub offered: Vec<u64>,
    /// In earlier ones, and not copied yet.
    pub known: Vec<u64>,
    pub files: usize,
    pub copiers: usize,
}

pub(crate) enum Names {
    /// They are taken afresh whenever it is read from the start.
    Current(Mutex<Option<Snapshot>>),
    /// The same, for a directory of inputs that may not have all come.
    Unawaited(Mutex<Option<Snapshot>>),
    /// Those of a ruled directory when its wait ended, and how that ended.
    Awaited(Mutex<Snapshot>, Result<()>),
    Streamed(Arc<Stream<weir_node::Parts>>),
}
