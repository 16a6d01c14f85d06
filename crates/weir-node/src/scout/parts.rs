//! The scout's share of `--parts`: it spreads a new directory's parts over the workers, and splits its members
//! among them once it has fired.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_core::{
    Answer, Condition, Crew, DirId, Name, NodeId, Outcome, Request, Roster, Seat, ShardOp,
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
    /// How often it may still wait for more workers.
    settles: usize,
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
        Self { node, step, count, settles: MOST_SETTLES }
    }

    /// Splits `dir` if that is due. `earlier` is what this gave the last time. `None` if it has gone.
    pub async fn sight(
        &mut self,
        (dir, path): (DirId, &Name),
        earlier: Option<Sighted>,
    ) -> Option<Sighted> {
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
            nodes = self.crew().await.spread(path);
        }
        Some(Sighted { condition, versions, nodes })
    }

    /// A part whose attempt has not said where it waits is taken to be where it was `meant` to go.
    async fn seat_all(
        &mut self,
        members: &[Weight],
        seats: &BTreeMap<u16, Seat>,
        meant: &[NodeId],
    ) -> Vec<Seat> {
        let is_placed = !meant.is_empty() || seats.len() >= self.count.into();
        let crew = if is_placed { Crew::default() } else { self.crew().await };
        let mut unseated = crew.by_bytes(members);
        let mut seat = |number| {
            seats.get(&number).copied().unwrap_or_else(|| {
                let node = meant.get(usize::from(number)).copied().or_else(|| unseated.next());
                Seat { node: node.unwrap_or(NodeId(0)), pace: Seat::FULL_PACE }
            })
        };
        self.node.roster(|roster| (0..self.count).map(|it| slowed(seat(it), roster)).collect())
    }

    async fn crew(&mut self) -> Crew {
        let mut crew = self.node.crew(&self.step).await.unwrap_or_default();
        for _ in 0..std::mem::take(&mut self.settles) {
            tokio::time::sleep(SETTLE).await;
            let now = self.node.crew(&self.step).await.unwrap_or_default();
            if std::mem::replace(&mut crew, now) == crew {
                break;
            }
        }
        crew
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
