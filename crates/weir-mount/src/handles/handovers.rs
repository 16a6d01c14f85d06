//! Pages that pass to and fro between a task's mapping and its handle that only reads.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// In a row, with no progress in between. That many take about a second.
const MOST_RETURNS: u32 = 1024;

/// One FUSE inode's part in that.
#[derive(Default)]
pub(crate) struct Handovers {
    /// Has a weak holder for each of its requests for pages that waits for another FUSE inode.
    waiting: Arc<()>,
    run: Mutex<Run>,
}

#[derive(Default)]
struct Run {
    has_taken: bool,
    returns: u32,
    /// The end of the furthest page that it has taken.
    reach: u64,
    /// The count of its file's changes when it last took one.
    changes: u64,
}

impl Handovers {
    /// To be kept by a request while it waits. The kernel has locked its pages.
    pub fn wait(&self) -> Weak<()> {
        Arc::downgrade(&self.waiting)
    }

    pub fn is_waiting(&self) -> bool {
        Arc::weak_count(&self.waiting) > 0
    }

    /// It has taken pages up to `end`, which has brought about those `changes`. To come further is
    /// progress, and so is any other change, such as an `msync`.
    pub fn took(&self, end: u64, changes: Range<u64>) {
        let run = &mut *self.run.lock();
        let returns = if end > run.reach || changes.start != run.changes { 0 } else { run.returns };
        *run = Run { has_taken: true, returns, reach: run.reach.max(end), changes: changes.end };
    }

    /// The mapping asks for pages. True if that has gone on for too long.
    pub fn take_back(&self) -> bool {
        let run = &mut *self.run.lock();
        run.returns += u32::from(std::mem::take(&mut run.has_taken));
        run.returns > MOST_RETURNS && std::mem::take(&mut run.returns) > 0
    }
}
