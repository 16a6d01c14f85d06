use super::*;
use crate::Now;

struct Nothing;

impl Replicated for Nothing {
    fn apply(&mut self, _: &[u8]) {}

    fn snapshot(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore(&mut self, _: &[u8]) -> Result<(), String> {
        Ok(())
    }
}

#[test]
fn a_burst_of_answered_heartbeats_earns_one_probe_a_tick() {
    let seats = [0, 1, 2].map(|node| Seat::of(Incarnation::new(NodeId(node), 1)));
    let out = &mut Outbox::new(NodeId(0), 1, Now { steady: Default::default(), wall_ns: 0 });
    let mut leader = Replica::new(GroupId::Root, seats[0], &seats, &Nothing, out);
    leader.raft.raft.become_candidate();
    leader.raft.raft.become_leader();
    let mut answer =
        pb::Message { msg_type: MessageType::MsgHeartbeatResponse, ..Default::default() };
    (answer.from, answer.to, answer.term) = (seats[1].0, seats[0].0, leader.term());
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
