//! Having the kernel walk a path again, to get another FUSE inode.
//!
//! An OPEN that answers `ESTALE` makes the kernel look the path up once more, and only once. The OPEN
//! leaves a note for its thread, which that second LOOKUP follows. That costs five more requests, so a
//! process that has followed one growing file is given its own id straight away for the next.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use weir_core::Name;
use weir_fs::open::Access;
use weir_node::Reader;

/// Which FUSE inode a thread's second LOOKUP of `path` is to get.
#[derive(Clone)]
pub(crate) struct SecondWalk {
    pub path: Name,
    pub want: Want,
    /// Keeps the bytes that arrived while the thread waited, and the generation that it chose.
    pub fetched: Option<Reader>,
}

impl SecondWalk {
    /// No path starts with a slash.
    pub const ANYWHERE: &str = "/";

    /// With `Want::Read`, a second walk to anywhere only records that the kernel's one retry is used up.
    /// One for a file holds for any path, since the file may have been renamed before its OPEN.
    pub fn leads_to(&self, path: &Name) -> bool {
        match self.want {
            Want::Follow | Want::Write | Want::Append | Want::Rewrite => true,
            Want::Read => self.path == *path || self.fetched.is_some(),
            Want::List | Want::Create { .. } => self.path == *path,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Want {
    /// The shared id of the committed generation that was fetched, and otherwise as `Follow`.
    Read,
    Follow,
    Write,
    /// As `Write`, for a handle that cannot read.
    Append,
    /// A new id, with the size that a writer sees.
    Rewrite,
    List,
    /// A placeholder to create the file through, and if it exists by then, as `Rewrite`.
    Create {
        mode: u16,
    },
}

/// One process's habit.
#[derive(Default)]
pub(crate) struct Following {
    is_habit: AtomicBool,
    /// The last FUSE inode that it was given ahead of its OPEN.
    reserved: AtomicU64,
}

impl Following {
    pub fn learn(&self) {
        self.is_habit.store(true, Relaxed);
    }

    pub fn unlearn(&self) {
        self.is_habit.store(false, Relaxed);
    }

    pub fn is_habit(&self) -> bool {
        self.is_habit.load(Relaxed)
    }

    pub fn reserve(&self, fuse_ino: u64) {
        self.reserved.store(fuse_ino, Relaxed);
    }

    pub fn has_reserved(&self, fuse_ino: u64) -> bool {
        self.reserved.load(Relaxed) == fuse_ino
    }
}

impl Want {
    /// The FUSE inode to ask for, if nothing is known of the file. One that truncates is never shared:
    /// were the name to change again, it could not fall back on what others have open.
    pub fn of(access: Access) -> Self {
        match (access.truncates(), access.will_write()) {
            (true, _) => Self::Rewrite,
            (_, true) => Self::Write,
            _ => Self::Follow,
        }
    }
}
