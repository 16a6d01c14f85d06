//! Re-forms a group that can never elect a leader again, because most of its replicas are gone.
//!
//! Raft cannot tell a wiped replica from a slow one, or a stale list of voters from the latest. So the
//! proof is a roll call of every node that has not been removed. A node reports only if nothing has
//! happened to its part in the group for [`QUIET_FOR`], and a call is given up in less than that,
//! so all the reports were true at one moment. If by them no replica can win an election, the replica
//! with the most recent log starts the group afresh, alone, and recruits the others as usual.
//!
//! It does so by itself only if that log shows no sign of lacking a commit, and the lost replicas were
//! never a majority or their bookmarks vouch for it. Otherwise it waits for the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{GroupId, NodeId, Roster, Rules};
use itertools::Itertools;
use weir_proto::message::{Body, Report, Roll, Survivor};
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::ReplicaId;

pub(crate) const QUIET_FOR: Duration = Duration::from_secs(4);
const CALL_LIMIT: Duration = Duration::from_secs(2);

/// A silent node is asked again this often during a call.
const REPEAT_EVERY: Duration = Duration::from_millis(500);

/// A re-formed group's counters start at least this far above any that were reported, to clear
/// those that only the lost replicas knew.
const LEAP: u64 = 1 << 30;

/// Where a re-formed group starts.
pub(crate) struct Remains {
    pub term: u64,
    pub index: u64,
    pub version: u64,
    /// The highest that any node reported.
    pub highest_version: u64,
    pub rules: Option<Rules>,
    pub survivors: Vec<ReplicaId>,
    /// The nodes that answered.
    pub nodes: Vec<NodeId>,
    pub lineage: u64,
    /// A bookmark shows a change that the heir's log lacks, or there are logs of two foundings.
    pub is_behind: bool,
    /// One shows that it lacks some entry, as when the servers stopped one after another.
    pub lacks_upkeep: bool,
    /// If survivors and bookmarks speak for half of the voters: whether each lost one that has not
    /// been given up has a final bookmark.
    pub vouched: Option<bool>,
    pub has_copies: bool,
}

#[derive(Default)]
pub(crate) struct Rolls {
    calls: BTreeMap<GroupId, Call>,
    /// The nodes that the operator says are gone for good.
    pub given_up: BTreeSet<NodeId>,
    /// Why each group could not be re-formed when that was last tried, and when.
    obstacles: BTreeMap<GroupId, (Obstacle, Duration)>,
}

/// Why a group that has no leader cannot get one by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// These nodes do not answer, and may have commits that the rest lack.
    Silent(Vec<NodeId>),
    /// All have answered, and what is left may lack a commit.
    MayLackCommits,
}

struct Call {
    nonce: u64,
    rules_version: u64,
    last_node: NodeId,
    started_at: Duration,
    asked_at: Duration,
    /// A narrow call asks only where replicas should be, to spare a large cluster most wide ones.
    is_wide: bool,
    silent: BTreeSet<NodeId>,
    reports: BTreeMap<NodeId, Report>,
    /// It has been decided, or some node has seen the group stir.
    is_over: bool,
}

impl Rolls {
    pub fn obstacles(&self) -> impl Iterator<Item = (GroupId, Obstacle)> {
        self.obstacles.iter().map(|(&group, (obstacle, _))| (group, obstacle.clone()))
    }

    /// True if that is news.
    pub fn wait_for_operator(&mut self, group: GroupId, out: &Outbox) -> bool {
        let old = self.obstacles.insert(group, (Obstacle::MayLackCommits, out.now));
        old.is_none_or(|(old, _)| old != Obstacle::MayLackCommits)
    }

    pub fn clear_obstacle(&mut self, group: GroupId) {
        self.obstacles.remove(&group);
    }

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
        call.silent.extend(added.filter(|node| call.is_wide && !self.given_up.contains(node)));
        call.silent.remove(&from);
        call.reports.insert(from, report);
        if call.is_over || !call.silent.is_empty() {
            return None;
        }
        call.is_over = true;
        let heir = call.heir()?;
        if call.is_wide && heir == out.me {
            return Some(call.remains(&self.given_up, out));
        }
        out.send(heir, Body::Roll(group, Roll::Urge));
        None
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn tick(&mut self, roster: &Roster, out: &mut Outbox) {
        let name = |node: NodeId| match roster.members.get(&node) {
            Some(member) => member.host.name.clone(),
            None => format!("the one with id {}", node.0),
        };
        self.obstacles.retain(|_, (_, at)| out.since(*at) < CALL_LIMIT * 3);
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
                Some(_) if call.is_wide => {
 let silent = Obstacle::Silent(call.silent.iter().copied().collect());
 self.obstacles.insert(group, (silent, out.now));
 tracing::error!(
                    "this node cannot reach a leader of {group:?}, or enough of its replicas to elect \
                     one. These nodes do not answer: {}. If they are cut off, mend the link. If \
                     they are down, start them, with any disk, or `weir drain --force` them",
                    call.silent.iter().take(20).map(|&node| name(node)).join(", ")
                );
}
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

    /// The node to re-form the group round. `None` if some replica can still be elected.
    fn heir(&self) -> Option<NodeId> {
        let can_win = |candidate: &Survivor| {
            let would_vote = |voter: &&Survivor| {
                candidate.voters.contains(&voter.replica_id)
                    && voter.is_kin_of(candidate)
                    && voter.last.max(voter.floor) <= candidate.last
            };
            would_vote(&candidate)
                && self.survivors().filter(would_vote).count() > candidate.voters.len() / 2
        };
        if self.survivors().any(can_win) {
            return None;
        }
        self.best().map(|best| best.replica_id.node()).or(self.reports.keys().next().copied())
    }

    /// The most recent log, of the founding that has the most.
    fn best(&self) -> Option<&Survivor> {
        let kin = |of: &Survivor| {
            self.survivors().filter(|it| it.lineage == of.lineage && it.lineage != 0).count()
        };
        let most = self.survivors().max_by_key(|it| (!it.is_foreign, kin(it), it.last))?;
        let kin = self.survivors().filter(|it| most.is_foreign || it.is_kin_of(most));
        kin.max_by_key(|it| (it.last, it.replica_id))
    }

    fn remains(&self, given_up: &BTreeSet<NodeId>, out: &mut Outbox) -> Remains {
        let reports = || self.reports.values();
        let rules = reports().filter_map(|report| report.rules.as_ref());
        let highest_version = reports().map(|report| report.version).max();
        let best = self.best();
        let bookmarks = || reports().filter_map(|report| report.bookmark);
        let latest = bookmarks().max_by_key(|bookmark| bookmark.committed);
        let own = best.filter(|best| !best.is_foreign && best.lineage != 0).map(|it| it.lineage);
        let lineage = own.or(latest.map(|bookmark| bookmark.lineage)).unwrap_or(0);
        let last = best.map_or((0, 0), |best| best.last);
        let kin = || self.survivors().filter(|it| best.is_some_and(|best| it.is_kin_of(best)));
        let voters = || best.into_iter().flat_map(|best| &best.voters);
        let bookmark_of = |replica_id: &ReplicaId| self.reports.get(&replica_id.node())?.bookmark;
        let is_behind = best.is_some_and(|best| best.is_foreign)
            || self.survivors().filter(|it| !it.is_foreign).count() > kin().count()
            || bookmarks().any(|it| it.lineage == lineage && it.changed > last)
            || voters().filter_map(bookmark_of).any(|it| it.lineage != lineage);
        let is_lost = |replica_id: &&ReplicaId| {
            kin().all(|it| it.replica_id != **replica_id) && !given_up.contains(&replica_id.node())
        };
        let witness = |replica_id| bookmark_of(replica_id).filter(|bookmark| !bookmark.is_restored);
        let lost = || voters().filter(is_lost).map(witness);
        // A commit is on most voters, so a survivor or a bookmark knows of it unless most have neither.
        let unknown = given_up.len() + lost().filter(Option::is_none).count();
        let vouched = (best.is_some() && unknown * 2 <= voters().count())
            .then(|| lost().all(|bookmark| bookmark.is_some_and(|it| it.is_final)));
        let (term, index) = latest.map_or((0, 0), |bookmark| bookmark.committed);
        let mut above =
            |it: Option<u64>| it.unwrap_or(0).saturating_add(out.rng.u64(LEAP..LEAP * 2));
        Remains {
            term: above(reports().map(|report| report.term).chain([term]).max()),
            index: above(self.survivors().map(|survivor| survivor.last.1).chain([index]).max()),
            version: above(highest_version),
            highest_version: highest_version.unwrap_or(0),
            rules: rules.max_by_key(|rules| rules.version).cloned(),
            survivors: kin().map(|survivor| survivor.replica_id).collect(),
            nodes: self.reports.keys().copied().collect(),
            lineage,
            is_behind,
            lacks_upkeep: bookmarks().any(|it| it.lineage == lineage && it.committed > last),
            vouched,
            has_copies: reports().any(|report| report.has_copies),
        }
    }
}
