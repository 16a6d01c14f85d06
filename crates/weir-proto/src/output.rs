//! What applying a log entry has produced. A leader sends it on, and a follower drops it.

use crate::change::Change;
use crate::message::Reply;
use crate::{GenId, Generation, Incarnation, NodeId, State, Topic};

#[derive(Default)]
pub struct Output {
    /// The version of the command being applied.
    pub version: u64,
    /// When it was asked for, or 0 if that is not known.
    pub at_ns: i64,
    /// See [`Config::checks_invariants`](crate::Config::checks_invariants).
    pub checks_invariants: bool,
    pub changes: Vec<(Topic, Change)>,
    /// The directories in which a [`Change::Entry`] has changed what [a listing](crate::Entry::as_listed) shows.
    /// A commit does not.
    pub relisted: std::collections::BTreeSet<crate::DirId>,
    /// A leader that replays its log sends these again, so the reason for each must stay true.
    pub releases: Vec<(NodeId, GenId)>,
    pub released_remains: Vec<(Incarnation, GenId)>,
    /// The copies that their holders are to ask about again.
    pub moved: Vec<(NodeId, GenId)>,
    pub replies: Vec<(NodeId, Reply)>,
}

impl Output {
    /// Tells the holders of a generation to drop it.
    pub fn release(&mut self, gone: &Generation) {
        let home = (gone.state == State::Growing).then_some(&gone.id.home);
        self.releases
            .extend(gone.holders.iter().chain(home).map(|holder| (holder.node(), gone.id)));
    }
}
