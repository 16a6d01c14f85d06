//! Seats, and changes to a group's set of them.

use raft::eraftpb as pb;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeId};

/// Where a seat's number starts, above its incarnation.
const NUMBER_SHIFT: u32 = 58;

/// A node's place in one Raft group, as a voter or a learner. It is named after the incarnation that
/// was given it, and a number. No node takes the same one twice, so one that has given up or lost its
/// log can only come back as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Seat(pub(crate) u64);

impl Seat {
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
pub(crate) enum SeatChange {
    AddLearner(Seat),
    Promote(Seat),
    Remove(Seat),
}

pub(crate) fn sorted(ids: &[u64]) -> Vec<Seat> {
    let mut seats: Vec<Seat> = ids.iter().map(|&id| Seat(id)).collect();
    seats.sort_unstable();
    seats
}

pub(crate) fn conf_change(change: SeatChange) -> pb::ConfChange {
    let (change_type, seat) = match change {
        SeatChange::AddLearner(seat) => (pb::ConfChangeType::AddLearnerNode, seat),
        SeatChange::Promote(seat) => (pb::ConfChangeType::AddNode, seat),
        SeatChange::Remove(seat) => (pb::ConfChangeType::RemoveNode, seat),
    };
    pb::ConfChange { change_type, node_id: seat.0, ..pb::ConfChange::default() }
}
