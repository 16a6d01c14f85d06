//! One open directory.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Name};

use crate::error::Result;
use crate::files::locks::{Lock, Locks};
use crate::listings::item::Item;
use crate::listings::stream::Stream;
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
    Streamed(Arc<Stream>),
}

/// It shares its memory with the node's view, and with every other listing.
pub(crate) struct Snapshot {
    pub view: DirView,
    /// How many names came before the last request's first, and the last of those.
    pub passed: (usize, Option<Name>),
}

impl Snapshot {
    pub fn of(view: &DirView) -> Self {
        Self { view: view.snapshot(), passed: (0, None) }
    }

    /// For a listed reader.
    pub fn of_members(view: &DirView) -> Self {
        Self { view: view.snapshot_of_members(), passed: (0, None) }
    }

    /// Offers names from the `first` on, until `is_full`. False if there are none.
    pub fn offer(&mut self, first: usize, mut is_full: impl FnMut(&Item) -> bool) -> bool {
        if first < self.passed.0 {
            self.passed = (0, None);
        }
        let (passed, last) = self.passed.clone();
        let entries = self.view.entries_after(last.as_deref().unwrap_or_default());
        let mut entries = entries.peekable();
        for (name, _) in entries.by_ref().take(first - passed) {
            self.passed = (self.passed.0 + 1, Some(name));
        }
        let has_more = entries.peek().is_some();
        entries.any(|entry| is_full(&Item::of(entry)));
        has_more
    }
}
