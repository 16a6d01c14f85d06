//! What the last measurement of the process has found, for the calls that add to its heap.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// So many calls add a few MiB at most, and then the process is measured again.
const MEASURED_EVERY_CALLS: usize = 256;

#[derive(Default)]
pub struct Pressure {
    /// What counts against the limit, and is not resident: sockets' queues, and the pages of the
    /// program that are to come back.
    pub unseen_bytes: AtomicUsize,
    /// The process is near its limit, and the arena has yet to give up what it can.
    pub is_short: AtomicBool,
    calls: AtomicUsize,
}

impl Pressure {
    /// Whether it is time to measure again.
    pub fn count_call(&self) -> bool {
        self.calls.fetch_add(1, Relaxed).is_multiple_of(MEASURED_EVERY_CALLS)
    }
}
