//! The two clocks that the core is told about.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use weir_core::Now;

/// Unlike `Instant`, this counts time spent suspended, so a lease cannot outlive a sleep.
pub(crate) fn steady() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// Nanoseconds since the Unix epoch, for files' times and for people.
pub fn wall_ns() -> i64 {
    let time = clock_gettime(ClockId::Realtime);
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec)
}

pub(crate) fn now() -> Now {
    Now { steady: steady(), wall_ns: wall_ns() }
}
