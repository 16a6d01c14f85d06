//! The entries of a burst, which a shard's follower applies half a second late.
//!
//! Nobody reads a follower's state, but applying to it takes the thread and the lock that its node's own requests
//! need. It stores and acknowledges each entry as promptly as ever, and applies all at once if its leader goes.

use std::collections::VecDeque;
use std::time::Duration;

use raft::StateRole;

use super::Replica;
use crate::GroupId;
use crate::outbox::Outbox;

/// An entry is this large only if dozens of requests came during one round trip.
const BURST_BYTES: usize = 2 << 10;
const LATE_BY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Arrears {
    /// The index of the last entry that has been looked at.
    seen: u64,
    /// Each large entry's index, and when it is due. Later entries wait behind it.
    waiting: VecDeque<(u64, Duration)>,
}

impl Replica {
    /// The index of the last entry that may be applied now.
    pub(super) fn due(&mut self, out: &mut Outbox) -> u64 {
        let follows = self.raft.raft.state == StateRole::Follower && self.leader().is_some();
        let (applied, committed) = (self.applied(), self.raft.raft.raft_log.committed);
        let Arrears { seen, waiting } = &mut self.arrears;
        let seen = std::mem::replace(seen, committed).max(applied);
        if !follows || self.group == GroupId::Root {
            waiting.clear();
            return u64::MAX;
        }
        let new = self.raft.store().after(seen).take_while(|entry| entry.index <= committed);
        let large = new.filter(|entry| entry.data.len() >= BURST_BYTES);
        waiting.extend(large.map(|entry| (entry.index, out.now + LATE_BY)));
        while waiting.pop_front_if(|&mut (index, at)| index <= applied || out.is_due(at)).is_some()
        {
        }
        waiting.front().map_or(u64::MAX, |(index, _)| index - 1)
    }

    /// The term and index of the last entry that it could have applied, if it has put that off.
    pub fn last_in_arrears(&self) -> Option<(u64, u64)> {
        let log = &self.raft.raft.raft_log;
        let index = log.committed.min(log.persisted);
        let is_put_off = index > log.applied && !self.arrears.waiting.is_empty();
        is_put_off.then(|| (log.term(index).unwrap_or(0), index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Replicated;
    use crate::replica_id::ReplicaId;
    use crate::{Incarnation, NodeId, Now, ShardId};

    /// The bytes that have been applied.
    impl Replicated for usize {
        fn apply(&mut self, entry: &[u8]) -> Result<(), String> {
            *self += entry.len();
            Ok(())
        }

        fn snapshot(&self) -> Vec<u8> {
            vec![0; *self]
        }

        fn restore(&mut self, snapshot: &[u8]) -> Result<(), String> {
            *self = snapshot.len();
            Ok(())
        }
    }

    fn settle(pair: &mut [(Replica, usize); 2], out: &mut Outbox) -> [usize; 2] {
        for own in (0..20).map(|turn| turn % 2) {
            let (replica, state) = &mut pair[own];
            replica.advance(state, out).unwrap();
            replica.persisted(u64::MAX);
            replica.take_outgoing().into_iter().for_each(|it| assert!(pair[1 - own].0.step(it)));
        }
        [pair[0].1, pair[1].1]
    }

    #[test]
    fn a_follower_applies_a_burst_when_it_is_due_or_its_leader_goes() {
        let out = &mut Outbox::new(NodeId(0), 0, Now::default());
        let ids = [0, 1].map(|node| ReplicaId::of(Incarnation::new(NodeId(node), 1)));
        let group = GroupId::Shard(ShardId(0));
        for loses_leader in [false, true] {
            let pair = &mut ids.map(|id| (Replica::new(group, id, &ids, &0, out), 0));
            pair[0].0.campaign();
            settle(pair, out);
            // A follower learns of each commit with the next entry.
            for bytes in [1, BURST_BYTES, 2, 0] {
                assert!(pair[0].0.propose(vec![0; bytes]));
                settle(pair, out);
            }
            assert_eq!(settle(pair, out), [BURST_BYTES + 3, 1]);
            let owed = pair[1].0.last_in_arrears();
            match loses_leader {
                true => pair[1].0.forget_leader(),
                false => out.now += LATE_BY,
            }
            assert_eq!(settle(pair, out), [BURST_BYTES + 3; 2]);
            assert_eq!((owed, pair[1].0.last_in_arrears()), (Some(pair[1].0.last_applied()), None));
        }
    }
}
