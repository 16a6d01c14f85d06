//! Time as the logs record it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

/// Nanoseconds since 1970. The wall clock is the only one that separate machines share.
pub fn now_ns() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

/// The CPU time that this process has used.
pub fn cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The seconds from one reading of [`now_ns`] to another, or 0 if they are out of order.
pub fn seconds_between(from_ns: u64, to_ns: u64) -> f64 {
    to_ns.saturating_sub(from_ns) as f64 / 1e9
}

pub fn sleep_until(deadline_ns: u64) {
    std::thread::sleep(Duration::from_nanos(deadline_ns.saturating_sub(now_ns())));
}

/// A schedule on which bytes fall due at a steady rate. A caller that is late is not made to wait.
#[derive(Clone, Copy)]
pub struct Pace {
    pub start_ns: u64,
    /// 0 means flat out.
    pub bytes_per_s: u64,
}

impl Pace {
    pub fn wait_for(&self, total_bytes: u64) {
        let due = (u128::from(total_bytes) * 1_000_000_000).checked_div(self.bytes_per_s.into());
        if let Some(due_ns) = due {
            sleep_until(self.start_ns.saturating_add(due_ns as u64));
        }
    }
}
