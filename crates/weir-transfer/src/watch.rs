//! Noticing that a peer has stopped, sooner than its link does.
//!
//! It goes by all that the link carries, so a file that only waits its turn on a busy link blames
//! nobody. It counts ticks and not time, so this node's own pause is not taken for its peer's.

use crate::host::Moved;

/// A socket takes a trickle whether or not anybody reads it.
const TRICKLE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct Watch {
    last: Option<Moved>,
    /// How many in a row have passed with nothing moving.
    pub stuck_ticks: u32,
    /// What the link sent in the last tick, if the peer was waited for all through it.
    pub tick_bytes: Option<u64>,
}

impl Watch {
    /// Call it at each tick, with what the link has moved if the peer is being waited for.
    pub fn tick(&mut self, moved: Option<Moved>) {
        let is_stuck = self.last.zip(moved).is_some_and(|(last, now)| {
            now.received_bytes == last.received_bytes
                && now.sent_bytes < last.sent_bytes + TRICKLE_BYTES
        });
        self.stuck_ticks = if is_stuck { self.stuck_ticks + 1 } else { 0 };
        self.tick_bytes = self.last.zip(moved).map(|(last, now)| now.sent_bytes - last.sent_bytes);
        self.last = moved;
    }
}
