//! What a step's programs have moved.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Reads of about this size cost the same with and without the page cache, the first time.
const BULK_BYTES: u64 = 96 << 10;

#[derive(Default)]
pub(crate) struct Totals {
    pub bytes_written: AtomicU64,
    pub bytes_read: AtomicU64,
    /// A moving average of what its programs' own reads ask for. 0 before the first.
    read_call_bytes: AtomicU64,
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

    /// True until the step has shown otherwise.
    pub fn reads_in_bulk(&self) -> bool {
        !(1..BULK_BYTES / 2).contains(&self.read_call_bytes.load(Relaxed))
    }
}
