//! Keeps a group's voters on live nodes that are apart, one change at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Around;
use crate::consensus::Replica;
use crate::{
    GroupId, Incarnation, MIN_NODES, Membership, NodeId, Racks, Request, RootOp, Roster, Standing,
};
use weir_catalog::client::Asker;
use weir_catalog::view::Views;
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::{ReplicaChange, ReplicaId};

/// A replica that answered within this long is kept, whatever the roster says of its node.
const QUIET_FOR: Duration = Duration::from_millis(500);

/// A replica that has been silent for this long no longer counts as living on under a later
/// incarnation. Its node may have given it up.
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// A voter that has been silent for this long cannot be counted on.
const SILENT_AFTER: Duration = Duration::from_secs(2);

/// A learner that has been silent for this long is given up, although its node is a member.
const LEARNER_LIMIT: Duration = Duration::from_secs(20);

/// A leader that limps hands over, but not sooner than this, since each move loads views again.
const LEAST_TERM: Duration = Duration::from_secs(1);

/// How often the roster's hint is corrected.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Staying,
    Draining,
    Gone,
}

/// What a replica's messages say of its node.
#[derive(Clone, Copy)]
pub(super) struct Voice {
    pub speaker: Option<Incarnation>,
    pub limps: bool,
    pub is_stalled: bool,
}

pub(super) struct Replicas {
    group: GroupId,
    /// The nodes that would be the best voters, and the version of the roster that says so.
    best: (Vec<NodeId>, u64),
    /// When each replica last spoke, and as which incarnation. After a whole cluster restarts, replicas
    /// live on under later incarnations than they are named for.
    heard: BTreeMap<ReplicaId, (Duration, Option<Incarnation>)>,
    /// Those of them that limp.
    limping: BTreeSet<ReplicaId>,
    /// The nodes whose disks took no writes when their replicas last spoke.
    stalled: BTreeSet<NodeId>,
    leading_since: Duration,
    /// When there was last no learner, or one spoke.
    learning_at: Duration,
    /// What was applied at the last tick. A learner that has it has caught up.
    applied: u64,
    announced_at: Duration,
    /// Whether no change was called for at the last tick.
    settled: bool,
}

impl Replicas {
    pub fn new(group: GroupId, out: &Outbox) -> Self {
        Self {
            group,
            best: (Vec::new(), 0),
            learning_at: out.now,
            heard: BTreeMap::new(),
            limping: BTreeSet::new(),
            stalled: BTreeSet::new(),
            leading_since: out.now,
            applied: u64::MAX,
            announced_at: Duration::ZERO,
            settled: false,
        }
    }

    pub fn heard(
        &mut self,
        replica_id: ReplicaId,
        Voice { speaker, limps, is_stalled }: Voice,
        out: &Outbox,
    ) {
        self.heard.insert(replica_id, (out.now, speaker));
        if is_stalled {
            self.stalled.insert(replica_id.node());
        } else {
            self.stalled.remove(&replica_id.node());
        }
        if limps {
            self.limping.insert(replica_id);
        } else {
            self.limping.remove(&replica_id);
        }
    }

    /// Whether a majority answers, and has disks that work.
    pub fn can_do_without_stalled(&self, replica: &Replica, out: &Outbox) -> bool {
        let voters = replica.voters();
        voters.iter().filter(|&&id| self.is_answering(id, out)).count() > voters.len() / 2
    }

    /// Whether it leads only by the word of stalled voters, and could commit again if `dormant` woke.
    pub fn needs(&self, dormant: NodeId, replica: &Replica, out: &Outbox) -> bool {
        let voters = replica.voters();
        let is_stalled = |id: &ReplicaId| id.node() != dormant && self.stalled.contains(&id.node());
        let stalled = voters.iter().filter(|id| is_stalled(id)).count();
        stalled > 0
            && voters.len() - stalled > voters.len() / 2
            && !self.can_do_without_stalled(replica, out)
    }

    /// Whether the group has the voters that it should have, and would outlast the loss of any.
    pub fn are_settled(&self, replica: &Replica, views: &Views, out: &Outbox) -> bool {
        let voters = replica.voters();
        let is_heard = |replica_id: ReplicaId| {
            self.heard.get(&replica_id).is_some_and(|it| out.since(it.0) < SILENT_AFTER)
                && !self.stalled.contains(&replica_id.node())
        };
        let best = self.best_voters(views);
        let nodes: Vec<NodeId> = voters.iter().map(|id| id.node()).collect();
        self.settled
            && replica.has_told_of_replicas()
            && voters.len() == best.len().max(MIN_NODES)
            && crowding(views.racks(), &nodes) <= crowding(views.racks(), &best)
            && voters.iter().all(|&id| self.is_present(id, views.roster()) && is_heard(id))
    }

    fn best_voters(&self, views: &Views) -> Vec<NodeId> {
        if self.best.1 == views.roster_version() {
            return self.best.0.clone();
        }
        let nodes: Vec<NodeId> = views.roster().staying().map(Incarnation::node).collect();
        views.racks().voters(self.group, views.roster().founders.len(), &nodes)
    }

    pub fn tick(&mut self, replica: &mut Replica, around: &mut Around<'_>) {
        let (group, roster, out) = (self.group, around.views.roster(), &mut *around.out);
        self.settled = false;
        if roster.founders.is_empty() || replica.is_changing_replicas() {
            return;
        }
        let (speaker, limps, is_stalled) = (around.incarnation, around.limps, around.is_stalled);
        self.heard(replica.replica_id(), Voice { speaker, limps, is_stalled }, out);
        let (voters, learners) = (replica.voters(), replica.learners());
        self.heard.retain(|_, (at, _)| out.since(*at) < FORGET_AFTER);
        self.limping.retain(|id| self.heard.contains_key(id));
        self.best = (self.best_voters(around.views), around.views.roster_version());
        if learners
            .iter()
            .all(|it| self.heard.contains_key(it) && !self.stalled.contains(&it.node()))
        {
            self.learning_at = out.now;
        }
        match self.next_change(replica, roster, around.views.racks(), out) {
            Some(ReplicaChange::Remove(replica_id)) if replica_id == replica.replica_id() => {
                if let Some(heir) = self.heir(replica, roster, out) {
                    replica.hand_over(heir);
                }
            }
            Some(change) => {
                tracing::debug!(?group, ?change, "changing replicas");
                replica.change_replicas(change);
            }
            None => self.settled = learners.is_empty(),
        }
        self.applied = replica.applied();
        if (around.limps || roster.slow.contains_key(&out.me))
            && out.since(self.leading_since) >= LEAST_TERM
            && let Some(heir) = self.heir(replica, roster, out)
            && !self.limping.contains(&heir)
            && !roster.slow.contains_key(&heir.node())
            && self.is_answering(heir, out)
        {
            tracing::warn!(
                ?group,
                "this node is slow, or often kept from running, so it hands over"
            );
            replica.hand_over(heir);
        }

        // Clients try the first node first.
        let mut nodes: Vec<NodeId> = voters.iter().map(|id| id.node()).collect();
        nodes.sort_by_key(|&node| (node != out.me, node));
        nodes.dedup();
        if roster.replicas.get(&group) != Some(&nodes)
            && out.every(ANNOUNCE_EVERY, &mut self.announced_at)
        {
            let request = Request::Root(RootOp::Membership(Membership::Replicas { group, nodes }));
            around.client.ask_unless_asking(Asker::Replicas(group), request);
        }
    }

    /// The best voter to lead in this one's place.
    fn heir(&self, replica: &Replica, roster: &Roster, out: &Outbox) -> Option<ReplicaId> {
        let heirs = replica.voters().into_iter().filter(|&heir| {
            heir != replica.replica_id()
                && self.health(heir, roster, out) == Health::Staying
                && !self.stalled.contains(&heir.node())
        });
        let is_slow =
            |id: &ReplicaId| self.limping.contains(id) || roster.slow.contains_key(&id.node());
        heirs.max_by_key(|id| (!is_slow(id), self.heard.get(id)))
    }

    fn next_change(
        &self,
        replica: &Replica,
        roster: &Roster,
        racks: &Racks,
        out: &mut Outbox,
    ) -> Option<ReplicaChange> {
        let (voters, learners) = (replica.voters(), replica.learners());
        let with = |replicas: &[ReplicaId], health| -> Vec<ReplicaId> {
            replicas.iter().copied().filter(|&id| self.health(id, roster, out) == health).collect()
        };
        let (staying, learning) =
            (with(&voters, Health::Staying), with(&learners, Health::Staying));
        let (best, is_stuck) = (&self.best.0, out.since(self.learning_at) >= LEARNER_LIMIT);
        if let Some(&replica_id) = learners.iter().find(|id| is_stuck || !learning.contains(id)) {
            return Some(ReplicaChange::Remove(replica_id));
        }
        // Below three, a dead voter is worth keeping: it may come back with its disk.
        // But its node gets no new replica while it counts, since taking that would destroy it.
        let is_back = |replica_id: &ReplicaId| {
            roster.staying().any(|member| member.node() == replica_id.node())
        };
        let answering = voters.iter().filter(|id| self.is_answering(**id, out)).count();
        let is_spare = |replica_id: &&ReplicaId| {
            // The rest must be able to go on alone: one of them may be dead and not retired yet.
            answering > (voters.len() - 1) / 2
                && (staying.len() >= MIN_NODES
                    || (is_back(replica_id) && voters.len() >= MIN_NODES))
        };
        if let Some(&replica_id) = with(&voters, Health::Gone).iter().find(is_spare) {
            return Some(ReplicaChange::Remove(replica_id));
        }
        if let Some(&replica_id) =
            learning.iter().find(|&&id| replica.has_reached(id, self.applied))
        {
            return Some(ReplicaChange::Promote(replica_id));
        }
        if let Some(&replica_id) = with(&voters, Health::Draining)
            .first()
            .filter(|_| staying.len() >= best.len().max(MIN_NODES))
        {
            return Some(ReplicaChange::Remove(replica_id));
        }
        let hosting: Vec<NodeId> = staying.iter().chain(&learning).map(|it| it.node()).collect();
        // A group that lacks nothing is changed only while all of it is well. It takes on one of the
        // best voters and then drops another, until it is no more crowded than they are.
        let is_well = learners.is_empty()
            && staying == voters
            && answering == voters.len()
            && voters.iter().all(|&id| self.is_present(id, roster));
        let is_short = hosting.len() < best.len();
        if is_well && voters.len() > best.len().max(MIN_NODES) {
            let worst = voters.iter().max_by_key(|replica_id| {
                let node = replica_id.node();
                (!best.contains(&node), racks.crowding(node, &hosting), node != out.me)
            });
            return worst.copied().map(ReplicaChange::Remove);
        } else if !(is_short || is_well && crowding(racks, &hosting) > crowding(racks, best)) {
            return None;
        }
        let is_free = |member: &Incarnation| {
            !voters.iter().chain(&learners).any(|id| id.node() == member.node())
                && (is_short || best.contains(&member.node()))
        };
        let chosen = roster.staying().filter(is_free).min_by_key(|member| {
            let node = member.node();
            let is_stalled = self.stalled.contains(&node);
            (is_stalled, racks.crowding(node, &hosting), !best.contains(&node), out.rng.u32(..))
        });
        chosen.map(|member| ReplicaChange::AddLearner(ReplicaId::later(member, &mut out.rng)))
    }

    fn is_answering(&self, replica_id: ReplicaId, out: &Outbox) -> bool {
        self.heard.get(&replica_id).is_some_and(|&(at, _)| out.since(at) < QUIET_FOR)
            && !self.stalled.contains(&replica_id.node())
    }

    fn speaker(&self, replica_id: ReplicaId) -> Incarnation {
        self.heard
            .get(&replica_id)
            .and_then(|&(_, speaker)| speaker)
            .unwrap_or(replica_id.incarnation())
    }

    fn is_present(&self, replica_id: ReplicaId, roster: &Roster) -> bool {
        roster.members.contains_key(&replica_id.node())
            && !roster.is_retired(self.speaker(replica_id))
    }

    fn health(&self, replica_id: ReplicaId, roster: &Roster, out: &Outbox) -> Health {
        let heard_at = self.heard.get(&replica_id).map_or(self.leading_since, |&(at, _)| at);
        match roster.members.get(&replica_id.node()).map(|member| member.standing) {
            _ if !self.is_present(replica_id, roster) && out.since(heard_at) >= QUIET_FOR => {
                Health::Gone
            }
            Some(Standing::Draining | Standing::Removed) => Health::Draining,
            _ => Health::Staying,
        }
    }
}

fn crowding(racks: &Racks, nodes: &[NodeId]) -> usize {
    nodes.iter().map(|&node| racks.crowding(node, nodes)).sum()
}
