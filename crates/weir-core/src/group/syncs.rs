//! The syncs and recalls that a leader has confirmed, and what they still wait for.
//!
//! One waits for the renames out of its directory, since another shard may already have shown their
//! new names. It waits for another node's grant to end, since that may have made files that the log lacks.

use std::collections::BTreeSet;

use super::machine::{Machine, State};
use crate::message::{Body, Reply};
use crate::outbox::Outbox;
use crate::{DirGrant, DirId, Incarnation, NodeId, Outcome, RequestId, Topic};

#[derive(Default)]
pub(super) struct Syncs {
    waiting: Vec<Waiting>,
    /// Since the last tick. A recall may be lost.
    recalled: BTreeSet<DirGrant>,
}

struct Waiting {
    node: NodeId,
    id: RequestId,
    topic: Topic,
    /// One whose grant may stay, since it asked only once its files were logged.
    exempt: Option<Incarnation>,
    asked_at: u64,
}

impl Syncs {
    pub fn add(
        &mut self,
        node: NodeId,
        id: RequestId,
        topic: Topic,
        exempt: Option<Incarnation>,
        machine: &Machine,
    ) {
        self.waiting.push(Waiting { node, id, topic, exempt, asked_at: machine.clock });
    }

    pub fn tick(&mut self) {
        self.recalled.clear();
    }

    pub fn recall(&mut self, dir: DirId, machine: &Machine, out: &mut Outbox) {
        if let State::Shard(shard) = &machine.state
            && let Some(grant) = shard.grant_of(dir)
            && self.recalled.insert(grant)
        {
            out.send(grant.holder.node(), Body::Recall(dir, grant));
        }
    }

    pub fn take_due(&mut self, machine: &Machine, out: &mut Outbox) -> Vec<(NodeId, Reply)> {
        let mut due = Vec::new();
        for sync in std::mem::take(&mut self.waiting) {
            match (&machine.state, sync.topic) {
                (State::Shard(shard), Topic::Dir(dir))
                    if shard.grant_of(dir).is_some_and(|it| Some(it.holder) != sync.exempt) =>
                {
                    self.recall(dir, machine, out);
                    self.waiting.push(sync);
                }
                (State::Shard(shard), Topic::Dir(dir))
                    if shard.is_sending_off(dir, sync.asked_at) =>
                {
                    self.waiting.push(sync)
                }
                _ => {
                    let (answer, version) = (Ok(Outcome::Done), machine.version(sync.topic));
                    due.push((
                        sync.node,
                        Reply { id: sync.id, answer, version, names: Vec::new() },
                    ));
                }
            }
        }
        due
    }
}
