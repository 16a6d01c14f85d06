//! Replicas, and changes to a group's set of them.

use raft::eraftpb as pb;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeId};

/// Where a replica's number starts, above its incarnation.
const NUMBER_SHIFT: u32 = 58;

/// A node's place in one Raft group, as a voter or a learner. It is named after the incarnation that
/// was given it, and a number. No node takes the same one twice, so one that has given up or lost its
/// log can only come back as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// One that founds a group.
    pub fn of(incarnation: Incarnation) -> Self {
        Self(incarnation.0)
    }

    /// One that is added later. If the node has had it before, it stays silent and is offered another.
    pub fn later(incarnation: Incarnation, rng: &mut fastrand::Rng) -> Self {
        Self(incarnation.0 | rng.u64(1..1 << (u64::BITS - NUMBER_SHIFT)) << NUMBER_SHIFT)
    }

    pub fn incarnation(self) -> Incarnation {
        Incarnation(self.0 % (1 << NUMBER_SHIFT))
    }

    pub fn node(self) -> NodeId {
        self.incarnation().node()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaChange {
    AddLearner(ReplicaId),
    Promote(ReplicaId),
    Remove(ReplicaId),
}

pub fn sorted(ids: &[u64]) -> Vec<ReplicaId> {
    let mut replicas: Vec<ReplicaId> = ids.iter().map(|&id| ReplicaId(id)).collect();
    replicas.sort_unstable();
    replicas
}

pub fn conf_change(change: ReplicaChange) -> pb::ConfChange {
    let (change_type, replica_id) = match change {
        ReplicaChange::AddLearner(replica_id) => (pb::ConfChangeType::AddLearnerNode, replica_id),
        ReplicaChange::Promote(replica_id) => (pb::ConfChangeType::AddNode, replica_id),
        ReplicaChange::Remove(replica_id) => (pb::ConfChangeType::RemoveNode, replica_id),
    };
    pb::ConfChange { change_type, node_id: replica_id.0, ..pb::ConfChange::default() }
}
