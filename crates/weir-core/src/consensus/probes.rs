//! Limiting the probes that a leader sends.
//!
//! While it probes a replica, the library sends the same entries again for each heartbeat that is
//! answered. A replica that wakes from a pause answers hundreds at once, and needs only one copy.

use raft::eraftpb::{self as pb, MessageType};
use raft::{ProgressState, RawNode};

use super::log::Log;
use weir_proto::replica_id::ReplicaId;

/// The replicas whose answer to a heartbeat has earned them a probe since the last tick.
#[derive(Default)]
pub(super) struct Probes(Vec<ReplicaId>);

impl Probes {
    pub fn tick(&mut self) {
        self.0.clear();
    }

    /// Gives the library a message, and takes back any probe that it repeats for it.
    pub fn step(&mut self, raft: &mut RawNode<Log>, message: pb::Message) {
        let (from, progress) = (ReplicaId(message.from), raft.raft.prs().get(message.from));
        let is_probed = message.msg_type == MessageType::MsgHeartbeatResponse
            && progress.is_some_and(|progress| progress.state == ProgressState::Probe);
        let sent = raft.raft.msgs.len();
        // It refuses only answers from replicas that have been removed.
        raft.step(message).ok();
        if is_probed && self.0.contains(&from) {
            let is_probe = |sent: &mut pb::Message| sent.msg_type == MessageType::MsgAppend;
            raft.raft.msgs.extract_if(sent.., is_probe).for_each(drop);
        } else if is_probed {
            self.0.push(from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::{RaftMessage, Replica, Replicated};
    use crate::{GroupId, Incarnation, NodeId, Now};
    use weir_proto::outbox::Outbox;

    struct Nothing;

    impl Replicated for Nothing {
        fn apply(&mut self, _: &[u8]) -> Result<(), String> {
            Ok(())
        }

        fn snapshot(&self) -> Vec<u8> {
            Vec::new()
        }

        fn restore(&mut self, _: &[u8]) -> Result<(), String> {
            Ok(())
        }
    }

    #[test]
    fn a_burst_of_answered_heartbeats_earns_one_probe_a_tick() {
        let replicas = [0, 1, 2].map(|node| ReplicaId::of(Incarnation::new(NodeId(node), 1)));
        let out = &mut Outbox::new(NodeId(0), 1, Now { steady: Default::default(), wall_ns: 0 });
        let mut leader = Replica::new(GroupId::Root, replicas[0], &replicas, &Nothing, out);
        leader.raft.raft.become_candidate();
        leader.raft.raft.become_leader();
        let mut answer =
            pb::Message { msg_type: MessageType::MsgHeartbeatResponse, ..Default::default() };
        (answer.from, answer.to, answer.term) = (replicas[1].0, replicas[0].0, leader.term());
        for _ in 0..2 {
            leader.tick(out);
            leader.raft.raft.msgs.clear();
            for _ in 0..50 {
                assert!(leader.step(RaftMessage::pack(answer.clone()).unwrap()));
            }
            let sent: Vec<_> = leader.raft.raft.msgs.iter().map(|sent| sent.msg_type).collect();
            assert_eq!(sent, [MessageType::MsgAppend]);
        }
    }
}
