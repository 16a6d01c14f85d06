//! Re-forms a group that can never elect a leader again, because most of its seats are gone.
//!
//! Raft cannot tell a wiped seat from a slow one, or a stale list of voters from the latest. So the
//! proof is a roll call of every node that has not been removed. A node reports only if nothing has
//! happened to its part in the group for [`QUIET_FOR`], and a call is given up in less than that,
//! so all the reports were true at one moment. If by them no seat can win an election, the seat
//! with the most recent log starts the group afresh, alone, and recruits the others as usual.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::{Body, Report, Roll, Survivor};
use crate::outbox::Outbox;
use crate::seat::Seat;
use crate::{GroupId, NodeId, Roster, Rules};
use itertools::Itertools;

pub(crate) const QUIET_FOR: Duration = Duration::from_secs(4);
const CALL_LIMIT: Duration = Duration::from_secs(2);

/// A silent node is asked again this often during a call.
const REPEAT_EVERY: Duration = Duration::from_millis(500);

/// A re-formed group's counters start at least this far above any that were reported, to clear
/// those that only the lost seats knew.
const LEAP: u64 = 1 << 30;

/// Where a re-formed group starts.
pub(crate) struct Remains {
    pub term: u64,
    pub index: u64,
    pub version: u64,
    /// The highest that any node reported.
    pub highest_version: u64,
    pub rules: Option<Rules>,
    pub survivors: Vec<Seat>,
    /// The nodes that answered.
    pub nodes: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct Rolls {
    calls: BTreeMap<GroupId, Call>,
}

struct Call {
    nonce: u64,
    rules_version: u64,
    last_node: NodeId,
    started_at: Duration,
    asked_at: Duration,
    /// A narrow call asks only where seats should be, to spare a large cluster most wide ones.
    is_wide: bool,
    silent: BTreeSet<NodeId>,
    reports: BTreeMap<NodeId, Report>,
    /// It has been decided, or some node has seen the group stir.
    is_over: bool,
}

impl Rolls {
    /// Starts a call, unless one that is as wide was started lately.
    pub fn call(
        &mut self,
        group: GroupId,
        is_wide: bool,
        nodes: BTreeSet<NodeId>,
        (rules_version, last_node): (u64, NodeId),
        out: &mut Outbox,
    ) {
        if self.calls.get(&group).is_none_or(|call| is_wide && !call.is_wide) {
            let mut call = Call {
                nonce: out.rng.u64(..),
                rules_version,
                last_node,
                started_at: out.now,
                asked_at: out.now,
                is_wide,
                silent: nodes,
                reports: BTreeMap::new(),
                is_over: false,
            };
            call.ask(group, out);
            self.calls.insert(group, call);
        }
    }

    /// Returns what is left of the group, once it is proved that this node must re-form it.
    pub fn answered(
        &mut self,
        group: GroupId,
        from: NodeId,
        nonce: u64,
        report: Option<Report>,
        out: &mut Outbox,
    ) -> Option<Remains> {
        let call =
            self.calls.get_mut(&group).filter(|call| call.nonce == nonce && !call.is_over)?;
        call.is_over = report.is_none() || out.since(call.started_at) >= CALL_LIMIT;
        let report = report?;
        let added = report.added.iter().filter(|node| !call.reports.contains_key(node));
        call.silent.extend(added.filter(|_| call.is_wide));
        call.silent.remove(&from);
        call.reports.insert(from, report);
        if call.is_over || !call.silent.is_empty() {
            return None;
        }
        call.is_over = true;
        let heir = call.heir()?;
        if call.is_wide && heir == out.me {
            return Some(call.remains(out));
        }
        out.send(heir, Body::Roll(group, Roll::Urge));
        None
    }

    pub fn tick(&mut self, roster: &Roster, out: &mut Outbox) {
        let name = |node: NodeId| match roster.members.get(&node) {
            Some(member) => member.host.name.clone(),
            None => format!("the one with id {}", node.0),
        };
        self.calls.retain(|&group, call| {
            let is_in_time = out.since(call.started_at) < CALL_LIMIT;
            match call.heir() {
                _ if call.is_over => {}
                _ if is_in_time => {
                    if out.every(REPEAT_EVERY, &mut call.asked_at) {
                        call.ask(group, out);
                    }
                }
                // Silence proves nothing: the group may be at work beyond a cut link.
                Some(_) if call.is_wide => tracing::error!(
                    "this node cannot reach a leader of {group:?}, or enough of its seats to elect \
                     one. These nodes do not answer: {}. If they are cut off, mend the link. If \
                     they are down, start them, with any disk, or remove them",
                    call.silent.iter().take(20).map(|&node| name(node)).join(", ")
                ),
                Some(heir) if call.reports.values().any(|report| report.survivor.is_none()) => {
                    out.send(heir, Body::Roll(group, Roll::Urge));
                }
                Some(_) | None => {}
            }
            is_in_time
        });
    }
}

impl Call {
    fn ask(&mut self, group: GroupId, out: &mut Outbox) {
        let Self { nonce, rules_version, last_node, .. } = *self;
        let call = Roll::Call { nonce, rules_version, last_node };
        self.silent.iter().for_each(|&node| out.send(node, Body::Roll(group, call.clone())));
    }

    fn survivors(&self) -> impl Iterator<Item = &Survivor> {
        self.reports.values().filter_map(|report| report.survivor.as_ref())
    }

    /// The node to re-form the group round. `None` if some seat can still be elected.
    fn heir(&self) -> Option<NodeId> {
        let can_win = |candidate: &Survivor| {
            let would_vote = |voter: &&Survivor| {
                candidate.voters.contains(&voter.seat) && voter.last <= candidate.last
            };
            candidate.voters.contains(&candidate.seat)
                && self.survivors().filter(would_vote).count() > candidate.voters.len() / 2
        };
        if self.survivors().any(can_win) {
            return None;
        }
        let best = self.survivors().max_by_key(|survivor| (survivor.last, survivor.seat));
        best.map(|best| best.seat.node()).or(self.reports.keys().next().copied())
    }

    fn remains(&self, out: &mut Outbox) -> Remains {
        let reports = || self.reports.values();
        let rules = reports().filter_map(|report| report.rules.as_ref());
        let highest_version = reports().map(|report| report.version).max();
        let mut above =
            |it: Option<u64>| it.unwrap_or(0).saturating_add(out.rng.u64(LEAP..LEAP * 2));
        Remains {
            term: above(reports().map(|report| report.term).max()),
            index: above(self.survivors().map(|survivor| survivor.last.1).max()),
            version: above(highest_version),
            highest_version: highest_version.unwrap_or(0),
            rules: rules.max_by_key(|rules| rules.version).cloned(),
            survivors: self.survivors().map(|survivor| survivor.seat).collect(),
            nodes: self.reports.keys().copied().collect(),
        }
    }
}
