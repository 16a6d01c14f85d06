//! Seats, and changes to a group's set of them.

use raft::eraftpb as pb;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeId};

/// A voter or learner. It is named after the incarnation that was given it, and so is never given
/// twice: a node that has lost its log can only join under a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Seat(pub(super) u64);

impl Seat {
    pub fn of(incarnation: Incarnation) -> Self {
        Self(incarnation.0)
    }

    pub fn incarnation(self) -> Incarnation {
        Incarnation(self.0)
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

pub(super) fn sorted(ids: &[u64]) -> Vec<Seat> {
    let mut seats: Vec<Seat> = ids.iter().map(|&id| Seat(id)).collect();
    seats.sort_unstable();
    seats
}

pub(super) fn conf_change(change: SeatChange) -> pb::ConfChange {
    let (change_type, seat) = match change {
        SeatChange::AddLearner(seat) => (pb::ConfChangeType::AddLearnerNode, seat),
        SeatChange::Promote(seat) => (pb::ConfChangeType::AddNode, seat),
        SeatChange::Remove(seat) => (pb::ConfChangeType::RemoveNode, seat),
    };
    pb::ConfChange { change_type, node_id: seat.0, ..pb::ConfChange::default() }
}
