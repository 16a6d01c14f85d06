//! How the root's leader finds the attempts that would end sooner on another node.
//!
//! None of this is logged but its verdicts, and a new leader starts afresh. journal/moving-slow-work.md has
//! the reasons.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::Root;
use super::queue::Queue;
use crate::{Effort, GroupId, Name, NodeId, RootOp, Slowness, TaskId};
use weir_proto::message::{Body, ToStandby};
use weir_proto::outbox::Outbox;

/// A worker's node is asked for an echo once it has said nothing for this long, which is more than the
/// usual gap between its heartbeats.
const ASKED_AFTER: Duration = Duration::from_millis(1100);
/// It is silent if it then says nothing for so many ticks. A leader that is held up counts none.
const SILENT_TICKS: u32 = 6;
const TICKS_PER_ECHO: u32 = 3;

/// An attempt is far behind once it lags by this, and by so many times what nine in ten of its peers took.
const LEAST_LAG: Duration = Duration::from_secs(1);
const TIMES_THE_PEERS: u32 = 3;
/// How many of a step's latest attempts are its peers, at least and at most.
const FEWEST_PEERS: usize = 5;
const MOST_PEERS: usize = 64;

/// For how long a node that was behind is passed over. That doubles each time.
const BEHIND_FOR: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 4;
/// How long a move of a follower is remembered, which is several scans.
const BLAMED_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Mover {
    steps: BTreeMap<Arc<str>, Peers>,
    nodes: BTreeMap<NodeId, Watched>,
}

#[derive(Default)]
struct Peers {
    running: BTreeMap<TaskId, Effort>,
    /// The work of those that ended last.
    ended: VecDeque<Duration>,
    /// The queue's count at the last tick.
    succeeded: Option<u64>,
    /// The nodes off which trailing followers were moved, and when, by their matches' last names. If a namesake trails
    /// on another node, its source is the likelier cause, and a repeat would make that send everything again.
    blamed: BTreeMap<Name, (NodeId, Duration)>,
}

struct Watched {
    heard_at: Duration,
    unanswered_ticks: u32,
    behind_until: Duration,
    doublings: u32,
}

impl Mover {
    pub fn heard(&mut self, node: NodeId, at: Duration) {
        if let Some(watched) = self.nodes.get_mut(&node).filter(|it| it.heard_at < at) {
            (watched.heard_at, watched.unanswered_ticks) = (at, 0);
        }
    }

    /// An attempt that has been moved may run on, and must not count as a peer that has ended.
    pub fn told(&mut self, root: &Root, step: &str, mut efforts: Vec<Effort>) {
        if let Some((peers, queue)) = self.steps.get_mut(step).zip(root.queues.0.get(step)) {
            efforts.retain(|it| queue.key_of(it.task).is_some());
            peers.running.extend(efforts.into_iter().map(|it| (it.task, it)));
        }
    }

    /// Gives what is to be logged. It gives the same again until that has been applied.
    pub fn tick(&mut self, root: &Root, out: &mut Outbox) -> Vec<RootOp> {
        let (roster, mut ops) = (&root.roster, Vec::new());
        let may_move =
            |it: &&Queue| !it.workers.is_empty() && roster.rules.pipeline.may_move(&it.step);
        let queues = Vec::from_iter(root.queues.0.values().filter(may_move));
        self.steps.retain(|step, _| queues.iter().any(|it| it.step == *step));
        let silent = self.find_silent(queues.iter().flat_map(|it| it.nodes()).collect(), out);
        let mut verdicts = BTreeMap::from_iter(silent.iter().map(|&it| (it, Slowness::Silent)));
        for queue in queues {
            let peers = self.steps.entry(queue.step.clone()).or_default();
            peers.follow(queue);
            if !silent.is_empty() && !queue.nodes().is_subset(&silent) {
                let lost = queue.movable().filter(|task| silent.contains(&task.node.node()));
                let cause = "was moved off a node that had fallen silent";
                ops.extend(lost.map(|task| RootOp::Move { task, cause: cause.into() }));
            }
            for task in peers.take_far_behind(queue, root, out.now) {
                let cause = "was moved for lagging far behind its peers".into();
                ops.push(RootOp::Move { task, cause });
                verdicts.entry(task.node.node()).or_insert(Slowness::Behind(queue.step.clone()));
                self.nodes.entry(task.node.node()).and_modify(|it| it.was_behind(out.now));
            }
        }
        let is_over = |(node, cause): &(&NodeId, &Slowness)| {
            !verdicts.contains_key(node)
                && (**cause == Slowness::Silent
                    || self.nodes.get(node).is_none_or(|it| it.behind_until <= out.now))
        };
        let over = roster.slow.iter().filter(is_over).map(|(&node, _)| (node, None));
        let new = verdicts.iter().filter(|&(node, cause)| roster.slow.get(node) != Some(cause));
        let changes = over.chain(new.map(|(&node, cause)| (node, Some(cause.clone()))));
        // These come first, so that no match moves to the node that it has left.
        let changes =
            changes.map(|(node, cause)| RootOp::Slow(roster.members[&node].incarnation, cause));
        changes.chain(ops).collect()
    }

    /// If most seem to be silent, it is rather this node that hears nothing.
    fn find_silent(&mut self, nodes: BTreeSet<NodeId>, out: &mut Outbox) -> BTreeSet<NodeId> {
        self.nodes.retain(|node, _| nodes.contains(node));
        let mut silent = BTreeSet::new();
        for &node in &nodes {
            let (unanswered_ticks, behind_until, doublings) = Default::default();
            let new = Watched { heard_at: out.now, unanswered_ticks, behind_until, doublings };
            let watched = self.nodes.entry(node).or_insert(new);
            if node == out.me || out.since(watched.heard_at) < ASKED_AFTER {
                continue;
            }
            if watched.unanswered_ticks.is_multiple_of(TICKS_PER_ECHO) {
                let echo = ToStandby::Echo { group: GroupId::Root, nonce: u64::MAX };
                out.send(node, Body::Standby(echo));
            }
            watched.unanswered_ticks += 1;
            silent.extend((watched.unanswered_ticks > SILENT_TICKS).then_some(node));
        }
        if silent.len() * 2 > nodes.len() { BTreeSet::new() } else { silent }
    }
}

impl Watched {
    fn was_behind(&mut self, now: Duration) {
        if self.behind_until <= now {
            self.behind_until = now + BEHIND_FOR * (1 << self.doublings);
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
    }
}

impl Peers {
    /// Successes that were never reported have taken next to nothing.
    fn follow(&mut self, queue: &Queue) {
        let before = self.succeeded.replace(queue.succeeded).unwrap_or(queue.succeeded);
        let reported = self.running.extract_if(.., |&task, _| queue.key_of(task).is_none());
        let reported = Vec::from_iter(reported.map(|(_, effort)| effort.work.max(effort.lag)));
        let quick =
            (queue.succeeded.saturating_sub(before) as usize).saturating_sub(reported.len());
        // A scan's attempts end together, and its long ones must count only for their part of it.
        let (all, mut left) = (quick + reported.len(), reported.into_iter());
        for nth in 0..all {
            let is_quick = (nth + 1) * quick / all > nth * quick / all;
            self.ended.extend(if is_quick { Some(Duration::ZERO) } else { left.next() });
        }
        self.ended.drain(..self.ended.len().saturating_sub(MOST_PEERS));
    }

    /// No more than there are free slots for. None if they are on many nodes: that is an overload, or
    /// harder work, which a repeat would only add to.
    fn take_far_behind(&mut self, queue: &Queue, root: &Root, now: Duration) -> Vec<TaskId> {
        self.blamed.retain(|_, &mut (_, at)| now < at + BLAMED_FOR);
        if self.running.is_empty() {
            return Vec::new();
        }
        let mut works = Vec::from_iter(self.ended.iter().copied());
        works.sort_unstable();
        let most_lag = works.get(works.len() * 9 / 10).map(|&it| LEAST_LAG + it * TIMES_THE_PEERS);
        let trails = |it: &Effort| {
            let blamed = || self.blamed.get(&queue.last_name_of(it.task)?);
            !it.trail.is_zero() && blamed().is_none_or(|&(node, _)| node == it.task.node.node())
        };
        let lags = |it: &&Effort| {
            // A follower's peers are those that keep up beside it.
            trails(it) && queue.claims.len() > FEWEST_PEERS
                || works.len() >= FEWEST_PEERS && most_lag.is_some_and(|most| it.lag >= most)
        };
        let mut behind = Vec::from_iter(self.running.values().filter(lags).map(|it| it.task));
        // A link's rate is measured, so one peer will do to show that others' are better. It holds up all on its node.
        let crawling =
            self.running.values().filter(|it| most_lag.is_some_and(|most| it.crawl >= most * 2));
        let crawling = BTreeSet::from_iter(crawling.map(|it| it.task.node));
        if !crawling.is_empty() {
            behind.retain(|task| !crawling.contains(&task.node));
            behind.extend(queue.movable().filter(|task| crawling.contains(&task.node)));
        }
        let nodes = BTreeSet::from_iter(behind.iter().map(|task| task.node.node()));
        if nodes.is_empty() || nodes.len() > (queue.nodes().len() / 4).max(1) {
            return Vec::new();
        }
        let is_fit = |node| !nodes.contains(&node) && !root.roster.slow.contains_key(&node);
        let fit = queue.loads.iter().filter(|(worker, _)| is_fit(worker.0.node.node()));
        let free_slots = fit.map(|(_, load)| load.slots.saturating_sub(load.held) as usize).sum();
        behind.retain(|&task| queue.key_of(task).is_some_and(|key| queue.may_move(key)));
        behind.truncate(free_slots);
        for task in
            behind.iter().filter(|it| self.running.get(it).is_some_and(|it| !it.trail.is_zero()))
        {
            self.blamed.extend(queue.last_name_of(*task).map(|it| (it, (task.node.node(), now))));
        }
        self.running.retain(|task, _| !behind.contains(task));
        behind
    }
}

impl Queue {
    fn nodes(&self) -> BTreeSet<NodeId> {
        self.workers.keys().map(|worker| worker.0.node.node()).collect()
    }

    fn last_name_of(&self, task: TaskId) -> Option<Name> {
        Some(self.open.get(&self.key_of(task)?)?.seen.path.split().1.into())
    }

    fn movable(&self) -> impl Iterator<Item = TaskId> {
        let claims = self.claims.iter().filter(|&(&key, _)| self.may_move(key));
        claims.filter_map(|(_, claim)| Some(claim.task?.0))
    }
}

#[cfg(test)]
mod tests;
