//! The two clocks that the core is told about.

use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use weir_core::Now;

/// Unlike `Instant`, this counts time spent suspended, so a lease cannot outlive a sleep.
pub(crate) fn steady() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// Nanoseconds since the Unix epoch, for files' times and for people.
pub fn wall_ns() -> i64 {
    // Through libc, where the fault tests can make it jump.
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos().try_into().unwrap_or(i64::MAX))
}

pub(crate) fn now() -> Now {
    Now { steady: steady(), wall_ns: wall_ns() }
}
