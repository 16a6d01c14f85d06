//! A disk may be an old copy, so a seat found on one stays silent while the group can do without
//! it. A leader then replaces it with a new seat.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::NodeId;
use crate::outbox::Outbox;

/// How long it listens for a leader, or for a majority that can elect one, before it wakes.
const DORMANT_FOR: Duration = Duration::from_millis(1500);

/// A majority that has elected nobody in this long needs this seat after all.
const ELECTION_LIMIT: Duration = Duration::from_secs(20);

pub(super) struct Dormancy {
    until: Duration,
    led_at: Duration,
    /// The voters that have said that they are awake, since `until` was last put off.
    awake: BTreeSet<NodeId>,
    /// And those that have said that they are dormant too.
    dormant: BTreeSet<NodeId>,
}

impl Dormancy {
    pub fn new(out: &Outbox) -> Self {
        let (awake, dormant) = Default::default();
        Self { until: out.now + DORMANT_FOR, led_at: out.now, awake, dormant }
    }

    pub fn is_over(&self, out: &Outbox) -> bool {
        self.until <= out.now
    }

    pub fn heard_leader(&mut self, out: &Outbox) {
        *self = Self::new(out);
    }

    /// True once all of `voters` are dormant, as after `weir down`. No leader can come, so it wakes.
    pub fn heard_dormant(&mut self, node: NodeId, voters: &[NodeId], out: &Outbox) -> bool {
        let is_last = self.dormant.insert(node)
            && voters.contains(&node)
            && voters.iter().all(|voter| *voter == out.me || self.dormant.contains(voter));
        if is_last {
            self.until = out.now;
        }
        is_last
    }

    /// `node` is awake, and one of this many voters.
    pub fn heard_voter(&mut self, node: NodeId, voters: usize, out: &Outbox) {
        self.awake.insert(node);
        if self.awake.len() > voters / 2 && out.since(self.led_at) < ELECTION_LIMIT {
            self.until = out.now + DORMANT_FOR;
            self.awake.clear();
            self.dormant.clear();
        }
    }
}
