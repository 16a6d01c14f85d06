//! The syncs that a leader has confirmed, and what they still wait for.
//!
//! One waits for the renames out of its directory, since another shard may already have shown their
//! new names.

use super::machine::{Machine, State};
use weir_proto::message::Reply;

use crate::{NodeId, Outcome, RequestId, Topic};

#[derive(Default)]
pub(super) struct Syncs {
    waiting: Vec<Waiting>,
}

struct Waiting {
    node: NodeId,
    id: RequestId,
    topic: Topic,

    asked_at: u64,
}

impl Syncs {
    pub fn add(&mut self, node: NodeId, id: RequestId, topic: Topic, machine: &Machine) {
        self.waiting.push(Waiting { node, id, topic, asked_at: machine.clock });
    }

    pub fn take_due(&mut self, machine: &Machine) -> Vec<(NodeId, Topic, Reply)> {
        let mut due = Vec::new();
        for sync in std::mem::take(&mut self.waiting) {
            match (&machine.state, sync.topic) {
                (State::Shard(shard), Topic::Dir(dir) | Topic::Outputs(dir))
                    if shard.is_sending_off(dir, sync.asked_at) =>
                {
                    self.waiting.push(sync)
                }
                _ => {
                    let (answer, version) = (Ok(Outcome::Done), machine.version(sync.topic));
                    due.push((
                        sync.node,
                        sync.topic,
                        Reply { id: sync.id, answer, version, names: Vec::new() },
                    ));
                }
            }
        }
        due
    }
}
