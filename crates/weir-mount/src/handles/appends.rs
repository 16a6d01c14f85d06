//! Telling an append from a write with `RWF_NOAPPEND`, where the caller's system call is hidden.
//!
//! Both come with the handle's `O_APPEND`. The kernel puts an append at the size that it last knew,
//! which is not the end if the file has since been changed by another FUSE inode, or through a ring.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::shared_memory::flow::MAX_OFFSET;

pub(crate) const UNSEEN: &str = "RWF_NOAPPEND from a program that the server may not inspect";

/// The least size that the kernel can have for one FUSE inode.
pub(crate) struct KernelEnd(AtomicU64);

impl KernelEnd {
    pub fn new(known_size: u64) -> Self {
        Self(known_size.into())
    }

    /// The kernel has set the size. With `may_shrink` false, only if that is further.
    pub fn resized(&self, size: u64, may_shrink: bool) {
        match may_shrink {
            true => self.0.store(size, Relaxed),
            false => _ = self.0.fetch_max(size, Relaxed),
        }
    }

    /// Notes where the kernel has put a write, and returns the size from before.
    pub fn wrote(&self, offset: u64, len: u32, appends: bool) -> u64 {
        let end = offset.saturating_add(len.into());
        match appends {
            // That size is a stand-in, and lasts only until the kernel next asks.
            _ if offset >= MAX_OFFSET => self.0.load(Relaxed),
            true => self.0.swap(end, Relaxed),
            false => self.0.fetch_max(end, Relaxed),
        }
    }
}

/// What other tasks have added to a file's end since one FUSE inode's last write. The kernel may have put an
/// `RWF_APPEND` there before it heard of that.
#[derive(Default)]
pub(crate) struct Overtaken(Mutex<Vec<Range<u64>>>);

impl Overtaken {
    pub fn note(&self, added: Range<u64>) {
        const MOST_RANGES: usize = 4096;
        let mut all = self.0.lock();
        let is_full = all.len() >= MOST_RANGES;
        match all.last_mut() {
            Some(last) if is_full || last.end == added.start => {
                *last = last.start.min(added.start)..last.end.max(added.end);
            }
            _ => all.push(added),
        }
    }

    /// Whether a write `at` some bytes would go over any of it. What the kernel `has_heard` of cannot
    /// mislead a later write.
    pub fn is_hit(&self, at: &Range<u64>, has_heard: bool) -> bool {
        let mut all = self.0.lock();
        let is_hit = all.iter().any(|added| added.start < at.end && at.start < added.end);
        if has_heard {
            all.clear();
        }
        is_hit
    }
}

/// Whether the kernel can have taken `offset` for the end of a file that now has `size` bytes.
pub(crate) fn is_plausible(offset: u64, least_end: u64, size: u64) -> bool {
    let has_been_cut = least_end > size;
    has_been_cut || (least_end..=size).contains(&offset) || offset >= MAX_OFFSET
}

/// Where a handle's last append has left its offset, and where that append has really ended.
#[derive(Default)]
pub(crate) struct Position(Mutex<Option<(u64, u64)>>);

impl Position {
    pub fn appended(&self, kernels_end: u64, end: u64) {
        *self.0.lock() = Some((kernels_end, end));
    }

    /// What the handle's offset should be. The library asks before each seek.
    pub fn correct(&self, offset: u64) -> u64 {
        self.0.lock().take().filter(|last| last.0 == offset).map_or(offset, |last| last.1)
    }
}
