//! Telling a writer that makes small calls one after another from one whose follower awaits each.
//!
//! Sending such a call alone wakes three threads on two nodes, which costs far more than its bytes.

use std::time::Duration;

/// A call of this size repays its own sending.
const SMALL_BYTES: u64 = 32 << 10;
/// A streak ends with a pause this long.
const GAP_US: u32 = 500;
/// A record that is written in this many pieces is still sent at once.
const CALLS: u8 = 64;

#[derive(Default)]
pub struct Streak {
    /// It wraps, which can only delay one call by a moment.
    last_us: u32,
    calls: u8,
}

impl Streak {
    /// Counts a write, and says whether the next is likely to follow at once.
    pub fn goes_on(&mut self, now: Duration, bytes: u64) -> bool {
        let last_us = std::mem::replace(&mut self.last_us, now.as_micros() as u32);
        let is_quick = bytes < SMALL_BYTES && self.last_us.wrapping_sub(last_us) < GAP_US;
        self.calls = if is_quick { self.calls.saturating_add(1) } else { 0 };
        self.calls >= CALLS
    }
}
