//! Which holders have lately been late for this node's fetches, and how much it may ask for twice.

use std::collections::HashMap;
use std::time::Duration;

use weir_core::NodeId;

/// For this long, new fetches begin with a late holder's partner.
const LATE_FOR: Duration = Duration::from_secs(2);
/// When this node's own network is full, every holder seems late, and asking twice only adds to the load.
/// So it may do that for this many bytes a second, and save up for this long.
const REPEATED_BYTES_PER_S: f64 = (8 << 20) as f64;
const SAVED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Lateness {
    late_until: HashMap<NodeId, Duration>,
    /// When what has been asked for twice will have been paid for.
    paid_at: Duration,
}

impl Lateness {
    pub fn is_late(&self, peer: NodeId, now: Duration) -> bool {
        self.late_until.get(&peer).is_some_and(|&until| now < until)
    }

    pub fn was_late(&mut self, peer: NodeId, now: Duration) {
        self.late_until.insert(peer, now + LATE_FOR);
    }

    /// Whether these bytes may be asked for a second time.
    pub fn may_repeat(&mut self, bytes: u64, now: Duration) -> bool {
        let may = self.paid_at < now + SAVED_FOR;
        if may {
            let cost = Duration::from_secs_f64(bytes as f64 / REPEATED_BYTES_PER_S);
            self.paid_at = self.paid_at.max(now) + cost;
        }
        may
    }
}
