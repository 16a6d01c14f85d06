//! The gate that a copy passes before it goes while its file stays: what others must have shown first.

use weir_core::{Copies, Generation, Incarnation, NodeId, State, Stowed, Sum};

/// What a node shows of its copy of one generation.
#[derive(Clone, Copy)]
pub struct Shown {
    /// Set if the copy is whole.
    pub sum: Option<Sum>,
    /// Of two copies of a failed generation, the one with the greater holds what a later `fsync` covered.
    pub recency: u64,
    pub extent_bytes: u64,
    pub is_on_disk: bool,
}

/// What must be made sure of before a copy goes.
pub enum Gate {
    /// Nothing, since the copy is of no use.
    Open,
    /// That this file in the overflow reads back whole.
    Overflow(Stowed),
    /// That the growing file's home no longer counts on the copy.
    Release,
    Successors(Successors),
}

impl Gate {
    /// The gate for `ours`, which is this node's copy of `of`.
    pub fn of(of: &Generation, ours: Shown) -> Self {
        let successors =
            |is_failed| Self::Successors(Successors { ours, copies: of.shape.copies, is_failed });
        match of.state {
            State::Committed(sum) if ours.sum == Some(sum) => of
                .rare
                .stowed
                .as_ref()
                .map_or_else(|| successors(false), |file| Self::Overflow(**file)),
            State::Failed(_) if ours.extent_bytes > 0 => successors(true),
            State::Growing => Self::Release,
            _ => Self::Open,
        }
    }
}

/// Which other nodes can stand in for a copy, and how many must.
pub struct Successors {
    ours: Shown,
    copies: Copies,
    is_failed: bool,
}

impl Successors {
    /// The nodes to ask: the other listed holders that are staying.
    pub fn candidates(
        of: &Generation,
        me: Option<NodeId>,
        staying: &[Incarnation],
    ) -> Vec<Incarnation> {
        let is_one = |holder: &Incarnation| me != Some(holder.node()) && staying.contains(holder);
        of.holders.iter().copied().filter(is_one).collect()
    }

    pub fn is_as_good(&self, theirs: Shown) -> bool {
        let worth = |copy: Shown| (copy.recency, copy.extent_bytes);
        if self.is_failed { worth(theirs) >= worth(self.ours) } else { theirs.sum == self.ours.sum }
    }

    /// Whether a failed file's bytes must be sent to more nodes than these.
    pub fn are_short_of_remains(&self, count: usize) -> bool {
        self.is_failed && !self.copies.are_met_by(count)
    }

    pub fn are_enough(&self, count: usize) -> bool {
        count >= self.copies.count() - usize::from(self.is_failed)
    }

    /// Whether one of them must also have it on disk.
    pub fn need_a_disk(&self) -> bool {
        self.ours.is_on_disk
    }
}
