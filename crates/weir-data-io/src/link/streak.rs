//! Sending a fast writer's calls together.
//!
//! To wake the sender and the receiver for each call of 64 KiB costs more than its bytes do. So while
//! a writer keeps up a streak, the link's task looks for its bytes by the clock, and is not woken.

use std::time::{Duration, Instant};

/// How long a streak's bytes wait. The runtime's clock adds up to a millisecond.
pub(super) const LOOK_AFTER: Duration = Duration::from_micros(1);
/// A streak counts from this length, so that small files and bursts of records never wait.
const LEAST_BYTES: usize = 256 << 10;
/// A call of this size repays the wake-ups by itself.
const LARGE_BYTES: usize = 256 << 10;
/// A streak ends at a pause of this, and the time that the call takes at [`SLOWEST_BYTES_PER_US`].
const PAUSE: Duration = Duration::from_micros(100);
const SLOWEST_BYTES_PER_US: usize = 64;

/// One file's latest run of writes.
#[derive(Default)]
pub struct Streak {
    bytes: usize,
    last: Option<Instant>,
}

impl Streak {
    /// Notes a write, and says whether it may wait for those that will follow.
    pub fn may_wait(&mut self, len: usize, now: Instant) -> bool {
        let limit = PAUSE + Duration::from_micros((len / SLOWEST_BYTES_PER_US) as u64);
        let goes_on = self.last.replace(now).is_some_and(|last| now - last < limit);
        self.bytes = if goes_on { self.bytes.saturating_add(len) } else { 0 };
        self.bytes >= LEAST_BYTES && len < LARGE_BYTES
    }

    /// Ends it, and says whether any write may be waiting.
    pub fn end(&mut self) -> bool {
        std::mem::take(self).last.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of a series of writes, each of `len` bytes and `gap_us` after the last, may wait.
    fn waiting(count: u32, len: usize, gap_us: u32) -> Vec<u32> {
        let (mut streak, start) = (Streak::default(), Instant::now());
        let at = |call: u32| start + Duration::from_micros((call * gap_us).into());
        (0..count).filter(|&call| streak.may_wait(len, at(call))).collect()
    }

    #[test]
    fn only_a_long_fast_run_of_middling_writes_waits() {
        assert_eq!(waiting(7, 64 << 10, 200), [4, 5, 6]);
        assert!(waiting(100, 64 << 10, 1300).is_empty());
        assert!(waiting(100, 1 << 20, 200).is_empty());
        assert!(waiting(1000, 64, 10).is_empty());
    }
}
