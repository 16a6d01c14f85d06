//! What a step's programs have moved.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;

/// Reads of about this size cost the same with and without the page cache, the first time.
const BULK_BYTES: u64 = 96 << 10;
/// A step that has been put on the page cache has a call looked at once in this much.
const SAMPLE_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(crate) struct Totals {
    pub bytes_written: AtomicU64,
    pub bytes_read: AtomicU64,
    /// A moving average of what its programs' own reads ask for. 0 before the first.
    read_call_bytes: AtomicU64,
    read_ahead_bytes: AtomicU64,
    /// The log has said how its small calls could be faster.
    pub was_advised: AtomicBool,
    /// The inode of the last file of which a sealed copy was mapped, and when.
    pub last_mapped: Mutex<Option<(u64, Instant)>>,
}

impl Totals {
    /// Two threads may overwrite each other's sample, which does an average no harm.
    pub fn note_read_call(&self, bytes: u64) {
        let average = match self.read_call_bytes.load(Relaxed) {
            0 => BULK_BYTES,
            average => average,
        };
        self.read_call_bytes.store(average - average / 64 + bytes.div_ceil(64), Relaxed);
    }

    /// Counts the kernel's read-ahead, whose size says nothing of the program's call. True if that call
    /// is to be looked at, since nothing else would show that the step's reads have become large.
    pub fn note_read_ahead(&self, bytes: u64) -> bool {
        !self.reads_in_bulk()
            && self.read_ahead_bytes.fetch_add(bytes, Relaxed) % SAMPLE_BYTES + bytes
                >= SAMPLE_BYTES
    }

    /// True until the step has shown otherwise.
    pub fn reads_in_bulk(&self) -> bool {
        !(1..BULK_BYTES / 2).contains(&self.read_call_bytes.load(Relaxed))
    }
}
