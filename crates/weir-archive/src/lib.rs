//! A `save_to` folder: what may be done there now, and doing it behind a fence.

pub mod carry;
pub mod fence;
pub mod incomplete;
pub mod inherited;
pub mod likeness;
pub mod marks;
pub mod order;
pub mod random;
pub mod site;
pub mod stores;
pub mod target;
pub mod versions;

use std::time::UNIX_EPOCH;

/// Nanoseconds since the Unix epoch, for files' times and for people.
pub fn wall_ns() -> i64 {
    // Through libc, where the fault tests can make it jump.
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos().try_into().unwrap_or(i64::MAX))
}
