//! The night's clock.

use weir_telescope::clock::now_ns;

#[derive(Clone, Copy)]
pub struct Clock {
    /// When the first scan begins, on this host's own clock.
    pub start_ns: u64,
}

impl Clock {
    pub fn now_us(self) -> i64 {
        (now_ns() as i64 - self.start_ns as i64) / 1000
    }
}
