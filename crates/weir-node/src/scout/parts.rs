//! The scout's share of `--parts`: it spreads a new directory's parts over the workers, and splits its members
//! among them once it has fired.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_core::{
    Answer, Condition, DirId, NodeId, Outcome, Query, QueueQuery, Request, Roster, Seat, ShardOp,
    Slowness, SplitId, SplitOp, SplitQuery, Splitting, Version, Weight,
};

use crate::Node;

/// Workers that start together are waited for, until none has come for this long, and so many times at most.
const SETTLE: Duration = Duration::from_millis(200);
const MOST_SETTLES: usize = 25;
/// A node whose attempt has lately been far behind its peers is taken to be this many times as slow.
const TIMES_IF_BEHIND: u8 = 4;

pub(super) struct Splitter {
    node: Node,
    step: Arc<str>,
    pub count: u16,
    /// Where the next directory's first part goes, so that a few parts do not all go to the same workers.
    turn: usize,
}

/// How one directory's parts stand.
#[derive(Clone)]
pub(super) struct Sighted {
    pub condition: Condition,
    pub versions: Vec<Version>,
    /// Where each should run. It is empty if that is not known.
    pub nodes: Vec<NodeId>,
}

impl Splitter {
    pub fn new(node: Node, step: Arc<str>, count: u16) -> Self {
        Self { node, step, count, turn: 0 }
    }

    /// Splits `dir` if that is due. `earlier` is what this gave the last time. `None` if it has gone.
    pub async fn sight(&mut self, dir: DirId, earlier: Option<Sighted>) -> Option<Sighted> {
        let id = SplitId { dir, step: self.step.clone(), count: self.count };
        let mut nodes = earlier.map(|it| it.nodes).unwrap_or_default();
        let mut answer = self.node.call(id.ask(SplitQuery::State)).await;
        let (condition, versions) = loop {
            match splitting(answer)? {
                Splitting::Unfired(versions) => break (Condition::Unfired, versions),
                Splitting::Done(versions) => break (Condition::Ready, versions),
                Splitting::Members(..) => return None,
                Splitting::Due { names, members, seats } => {
                    let seats = self.seat_all(&members, &seats, &nodes).await;
                    let choice =
                        SplitOp::Choose { names, parts: weir_core::choose(&members, &seats) };
                    nodes = seats.iter().map(|seat| seat.node).collect();
                    let choice = ShardOp::Split(id.clone(), choice);
                    answer = self.node.call(Request::Shard(dir.shard(), choice)).await;
                }
            }
        };
        if condition == Condition::Unfired && nodes.is_empty() {
            nodes = self.spread().await;
        }
        Some(Sighted { condition, versions, nodes })
    }

    /// Nothing is known yet of where the bytes will be, so each slot gets the same share.
    async fn spread(&mut self) -> Vec<NodeId> {
        let (workers, count) = (self.workers().await, usize::from(self.count));
        let slots: usize = workers.iter().map(|(_, slots)| *slots as usize).sum();
        let first = if count < slots { (self.turn - 1) % slots } else { 0 };
        self.turn += count;
        weir_core::seat_by_bytes(&[], &workers, first + count).into_iter().skip(first).collect()
    }

    /// A part whose attempt has not said where it waits is taken to be where it was `meant` to go.
    async fn seat_all(
        &mut self,
        members: &[Weight],
        seats: &BTreeMap<u16, Seat>,
        meant: &[NodeId],
    ) -> Vec<Seat> {
        let (count, mut unseated) = (usize::from(self.count), Vec::new());
        if meant.is_empty() && seats.len() < count {
            unseated =
                weir_core::seat_by_bytes(members, &self.workers().await, count - seats.len());
        }
        let mut unseated = unseated.into_iter();
        let mut seat = |number| {
            seats.get(&number).copied().unwrap_or_else(|| {
                let node = meant.get(usize::from(number)).copied().or_else(|| unseated.next());
                Seat { node: node.unwrap_or(NodeId(0)), pace: Seat::FULL_PACE }
            })
        };
        self.node.roster(|roster| (0..self.count).map(|it| slowed(seat(it), roster)).collect())
    }

    /// Those on nodes that are not slow, if there are any.
    async fn workers(&mut self) -> Vec<(NodeId, u32)> {
        let ask = async || {
            let ask = Request::Query(Query::Queue(QueueQuery::Workers(self.step.clone())));
            if let Ok(Outcome::Workers(all)) = self.node.call(ask).await { all } else { Vec::new() }
        };
        let mut all = ask().await;
        for _ in 0..if self.turn == 0 { MOST_SETTLES } else { 0 } {
            tokio::time::sleep(SETTLE).await;
            if std::mem::replace(&mut all, ask().await).len() >= all.len() {
                break;
            }
        }
        self.turn = self.turn.max(1);
        let mut fit = all.clone();
        self.node.roster(|roster| fit.retain(|(node, _)| !roster.slow.contains_key(node)));
        if fit.is_empty() { all } else { fit }
    }
}

/// The part of a node that is silent or lost is going to run elsewhere, far from its bytes.
fn slowed(seat: Seat, roster: &Roster) -> Seat {
    let is_lost = roster.members.get(&seat.node).is_none_or(|it| roster.is_retired(it.incarnation));
    let pace = match roster.slow.get(&seat.node) {
        _ if is_lost => 0,
        Some(Slowness::Silent) => 0,
        Some(Slowness::Behind(_)) => seat.pace / TIMES_IF_BEHIND,
        None => seat.pace,
    };
    Seat { pace, ..seat }
}

fn splitting(answer: Answer) -> Option<Splitting> {
    if let Ok(Outcome::Splitting(splitting)) = answer { Some(splitting) } else { None }
}
