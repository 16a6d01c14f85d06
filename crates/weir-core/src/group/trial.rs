//! Followers compare a leader that keeps a request waiting with each other, and replace one that is
//! far slower. journal/slow-leaders.md has the reasons.
//!
//! Echoes go to the nodes' standbys, which answer whatever their cores have to do. So they measure a
//! process and its link, and a leader that merely has much work is never replaced. A verdict only has
//! this replica stop following early. Raft's election does the rest, so it takes a majority of verdicts.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{GroupId, NodeId};
use weir_proto::message::{Body, ToStandby};
use weir_proto::outbox::Outbox;

/// A leader is slow if a majority has answered this many rounds, one after another, before it has
/// answered one. Rounds grow longer on a cluster that is busy all over.
const ROUNDS: u32 = 10;
/// A new leader of the root group has every worker and lease to hear from again.
const ROOT_ROUNDS: u32 = 20;
const LEAST_ROUND: Duration = Duration::from_millis(10);

/// How long a slow leader's messages are dropped, so that they do not call off the election.
const SHUNNED_FOR: Duration = Duration::from_millis(400);

/// The rest before the next trial of the same node, and before that of a successor, which may be slow
/// only because it now has the load. Each verdict doubles both.
const SAME_REST: Duration = Duration::from_millis(500);
const SUCCESSOR_REST: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 6;

/// Verdicts are forgotten after this long without another.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Trials {
    current: Option<Trial>,
    last: Option<Verdict>,
    next_at: Duration,
}

struct Trial {
    leader: NodeId,
    nonce: u64,
    /// The other voters but the leader, and how many of them make a majority with this one.
    peers: Vec<NodeId>,
    needed: usize,
    /// In round 0 only the leader is asked, which is nearly always enough.
    round: u32,
    round_ends_at: Duration,
    answered: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
struct Verdict {
    leader: NodeId,
    at: Duration,
    doublings: u32,
}

impl Trials {
    /// Does nothing during a trial or a rest.
    pub fn begin(&mut self, group: GroupId, leader: NodeId, voters: &[NodeId], out: &mut Outbox) {
        self.last.take_if(|last| out.since(last.at) >= REMEMBERED_FOR);
        let rests = self.last.is_some_and(|last| {
            let rest = if last.leader == leader { SAME_REST } else { SUCCESSOR_REST };
            out.since(last.at) < rest * (1 << last.doublings)
        });
        if self.current.is_some()
            || rests
            || out.now < self.next_at
            || leader == out.me
            || !voters.contains(&out.me)
        {
            return;
        }
        self.next_at = out.now + LEAST_ROUND * ROUNDS;
        let nonce = out.rng.u64(..1 << 62);
        out.send(leader, Body::Standby(ToStandby::Echo { group, nonce }));
        self.current = Some(Trial {
            leader,
            nonce,
            peers: voters.iter().copied().filter(|&it| it != leader && it != out.me).collect(),
            needed: voters.len() / 2,
            round: 0,
            round_ends_at: out.now + LEAST_ROUND,
            answered: BTreeSet::new(),
        });
    }

    pub fn echoed(&mut self, from: NodeId, nonce: u64) {
        let Some(trial) = &mut self.current else { return };
        let latest = trial.nonce + u64::from(trial.round);
        if from == trial.leader && (trial.nonce..=latest).contains(&nonce) {
            self.current = None;
        } else if nonce == latest {
            trial.answered.insert(from);
        }
    }

    /// Returns the leader when it is found to be slow.
    pub fn advance(
        &mut self,
        group: GroupId,
        leader: Option<NodeId>,
        out: &mut Outbox,
    ) -> Option<NodeId> {
        // A round that takes long shows that this node or most are slow, or that an echo was lost.
        self.current
            .take_if(|it| Some(it.leader) != leader || out.since(it.round_ends_at) > SAME_REST);
        let trial = self.current.as_mut()?;
        let is_answered = trial.round == 0 || trial.answered.len() >= trial.needed;
        if !is_answered || !out.is_due(trial.round_ends_at) {
            return None;
        }
        if trial.round == if group == GroupId::Root { ROOT_ROUNDS } else { ROUNDS } {
            let doublings = self.last.map_or(0, |last| MOST_DOUBLINGS.min(last.doublings + 1));
            self.last = Some(Verdict { leader: trial.leader, at: out.now, doublings });
            return self.current.take().map(|trial| trial.leader);
        }
        (trial.round, trial.round_ends_at) = (trial.round + 1, out.now + LEAST_ROUND);
        trial.answered.clear();
        let nonce = trial.nonce + u64::from(trial.round);
        for &node in trial.peers.iter().chain([&trial.leader]) {
            out.send(node, Body::Standby(ToStandby::Echo { group, nonce }));
        }
        None
    }

    pub fn has_just_ruled(&self, out: &Outbox) -> bool {
        self.last.is_some_and(|last| out.since(last.at) < SHUNNED_FOR)
    }

    pub fn shuns(&self, node: NodeId, out: &Outbox) -> bool {
        self.has_just_ruled(out) && self.last.is_some_and(|last| last.leader == node)
    }

    /// The node that was last found to be slow, and how long ago.
    pub fn verdict(&self, out: &Outbox) -> Option<(NodeId, Duration)> {
        self.last.map(|last| (last.leader, out.since(last.at))).filter(|it| it.1 < REMEMBERED_FOR)
    }
}
