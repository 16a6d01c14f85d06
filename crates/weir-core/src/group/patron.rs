//! Moving a shard's leader to the node that makes its changes.
//!
//! A change crosses the network twice if it is made on the leader's node, and otherwise four times.
//! One node that leads several busy shards also gets their entries into the same messages and syncs.

use std::time::Duration;

use crate::NodeId;
use crate::outbox::Outbox;

/// A run of changes ends with one from another node, or with a pause of this long.
const PAUSE: Duration = Duration::from_millis(20);
/// A run that is this long would have paid for an election.
const LEAST_RUN: u64 = 128;
/// A new leader also loads its views again, so the run needs one more for this many files.
const FILES_PER_CHANGE: u64 = 32;

#[derive(Default)]
pub(super) struct Patron {
    node: Option<NodeId>,
    run: u64,
    asked_at: Duration,
}

impl Patron {
    pub fn asked(&mut self, from: NodeId, out: &Outbox) {
        let goes_on = self.node.replace(from) == Some(from) && out.since(self.asked_at) < PAUSE;
        (self.run, self.asked_at) = (if goes_on { self.run + 1 } else { 1 }, out.now);
    }

    /// The node that has earned the lead of a shard of so many files, and is still busy. If it does
    /// not get the lead, it must earn it again.
    pub fn take(&mut self, files: u64, out: &Outbox) -> Option<NodeId> {
        let is_earned = self.run >= LEAST_RUN + files / FILES_PER_CHANGE;
        self.node.take_if(|node| *node != out.me && is_earned && out.since(self.asked_at) < PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    #[test]
    fn only_a_long_quick_run_from_one_other_node_earns_the_lead() {
        let earner = |files, gap: Duration, asker: fn(u16) -> u16| {
            let (mut patron, mut out) =
                (Patron::default(), Outbox::new(NodeId(0), 0, Now::default()));
            (0..1000).find_map(|nth| {
                out.now += gap;
                patron.asked(NodeId(asker(nth)), &out);
                Some((patron.take(files, &out)?.0, nth + 1))
            })
        };
        assert_eq!(earner(0, PAUSE / 2, |_| 2), Some((2, 128)));
        assert_eq!(earner(3200, PAUSE / 2, |_| 2), Some((2, 228)));
        assert_eq!(earner(0, PAUSE, |_| 2), None);
        assert_eq!(earner(0, PAUSE / 2, |_| 0), None);
        assert_eq!(earner(0, PAUSE / 2, |nth| 1 + nth / 100 % 2), None);
    }
}
