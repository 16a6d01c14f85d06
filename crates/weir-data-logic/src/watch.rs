//! Noticing that a peer has stopped, sooner than its link does.
//!
//! It goes by all that the link carries, so a file that only waits its turn on a busy link blames
//! nobody. No tick counts for more than its length, or at all unless this end has done its part. So
//! this node's own pause, or want of a core, is not taken for its peer's.

use std::time::Duration;

use crate::host::{Link, Moved, Timer};

/// A socket takes a trickle whether or not anybody reads it.
const TRICKLE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct Watch {
    last: Option<(Moved, Duration)>,
    /// For how long nothing has moved.
    pub stuck_for: Duration,
    /// For how long the peer has been waited for.
    pub waited_for: Duration,
    /// The last tick, if the peer was waited for all through it.
    pub tick: Option<Tick>,
}

#[derive(Clone, Copy)]
pub struct Tick {
    /// Zero if this end was behind.
    pub span: Duration,
    pub sent_bytes: u64,
}

impl Watch {
    /// Call it at each tick, with the link if its peer is being waited for.
    pub fn tick(&mut self, now: Duration, link: Option<&impl Link>) {
        let before = std::mem::replace(&mut self.last, link.map(|link| (link.moved(), now)));
        let (Some((was, at)), Some((is, _)), Some(link)) = (before, self.last, link) else {
            return (self.stuck_for, self.waited_for, self.tick) = Default::default();
        };
        let span = (now - at).min(Timer::Tick.delay()) * u32::from(!link.lags());
        let sent_bytes = is.sent_bytes - was.sent_bytes;
        let has_moved = is.received_bytes > was.received_bytes || sent_bytes >= TRICKLE_BYTES;
        self.stuck_for = if has_moved { Duration::ZERO } else { self.stuck_for + span };
        self.waited_for += span;
        self.tick = Some(Tick { span, sent_bytes });
    }

    /// Starts to count from now, unless it is counting.
    pub fn begin(&mut self, now: Duration, link: &impl Link) {
        self.last.get_or_insert((link.moved(), now));
    }
}
