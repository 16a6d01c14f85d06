//! What a node does for a group in which it holds a replica.

mod dormancy;
mod leader;
mod listeners;
mod machine;
mod members;
mod polls;
mod publisher;
mod replicas;
mod restart;
mod syncs;
mod trial;
mod turns;

use std::time::Duration;

use self::dormancy::{Dormancy, Doubt};
use self::leader::Leader;
use self::machine::{Command, Machine, State};
use self::replicas::Voice;
pub use self::turns::TURN_LASTS;
use crate::consensus::Replica;
use crate::lost_majority::QUIET_FOR;
use crate::standby::Handover;
use crate::{Config, GroupId, Incarnation, NodeId, Roster, Rules};
use weir_catalog::client::Client;
use weir_catalog::shard::Shard;
use weir_catalog::view::Views;
use weir_proto::encoding::store;
use weir_proto::message::raft::RaftMessage;
use weir_proto::message::{Body, ToLeader, ToVoter};
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::ReplicaId;

/// The gap between the campaigns of voters whose leader has crashed.
const CAMPAIGN_GAP: Duration = Duration::from_millis(40);

/// How long a replica goes without a leader before it asks whether it has been removed.
const LONELY_AFTER: Duration = Duration::from_secs(4);

/// The rest of the node, as a group needs it.
pub(crate) struct Around<'a> {
    pub config: &'a Config,
    pub incarnation: Option<Incarnation>,
    /// Whether this process is being kept from running for much of the time.
    pub limps: bool,
    /// Whether its disk has long taken no write.
    pub is_stalled: bool,
    pub client: &'a mut Client,
    pub views: &'a mut Views,
    pub out: &'a mut Outbox,
}

pub(crate) struct Group {
    id: GroupId,
    replica: Replica,
    machine: Machine,
    leader: Option<Leader>,
    dormancy: Option<Dormancy>,
    doubt: Option<Doubt>,
    trials: trial::Trials,
    /// What it had applied when the machine last did more than upkeep.
    changed: (u64, u64),
    /// When to campaign, unless the term has moved on from this one.
    campaign: Option<(Duration, u64)>,
    led_at: Duration,
    /// When it last led or heard a leader.
    stirred_at: Duration,
    /// Set when this replica must be given up, to the reason.
    pub ended: Option<String>,
    /// Why it has stopped, if it met something in its log that it cannot apply. It then says nothing
    /// and keeps its records, for a release that can read them.
    pub stopped: Option<String>,
}

impl Group {
    /// A first replica of a new group, whose first voter campaigns at once. With no voters, a later replica.
    pub fn new(id: GroupId, replica_id: ReplicaId, voters: &[ReplicaId], out: &mut Outbox) -> Self {
        let machine = Machine::new(id);
        let mut group =
            Self::of(id, Replica::new(id, replica_id, voters, &machine, out), machine, out);
        group.campaign =
            (voters.first() == Some(&replica_id)).then_some((out.now, group.replica.term()));
        group
    }

    fn of(id: GroupId, replica: Replica, machine: Machine, out: &Outbox) -> Self {
        Self {
            id,
            replica,
            machine,
            leader: None,
            dormancy: None,
            doubt: None,
            trials: Default::default(),
            changed: (0, 0),
            campaign: None,
            led_at: out.now,
            stirred_at: out.now,
            ended: None,
            stopped: None,
        }
    }

    pub fn replica_id(&self) -> ReplicaId {
        self.replica.replica_id()
    }

    /// Whether it must be kept although a leader offers `replica_id`: the offer may be an old one, and
    /// this one be counted on.
    pub fn outranks(&self, replica_id: ReplicaId) -> bool {
        self.replica_id().incarnation() == replica_id.incarnation()
            && self.replica.applied() > 0
            && self.dormancy.is_none()
    }

    /// The nodes that this replica believes to hold the others.
    pub fn peers(&self) -> Vec<NodeId> {
        self.replica.voters().into_iter().map(ReplicaId::node).collect()
    }

    pub fn term(&self) -> u64 {
        self.replica.term()
    }

    pub fn clock(&self) -> u64 {
        self.machine.clock
    }

    /// The latest of the root group's versions that has left a trace here, even in an entry that may
    /// never be committed.
    pub fn root_version(&self) -> u64 {
        let logged = self.replica.unapplied_entries().filter_map(Machine::root_version_in);
        logged.fold(self.machine.root_version(), u64::max)
    }

    pub fn roster(&self) -> Option<&Roster> {
        match &self.machine.state {
            State::Root(root) => Some(&root.roster),
            State::Shard(_) => None,
        }
    }

    pub fn shard(&self) -> Option<&Shard> {
        match &self.machine.state {
            State::Root(_) => None,
            State::Shard(shard) => Some(shard),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.machine.state.heap_bytes()
    }

    /// See `Root::backlog_bytes`.
    pub fn backlog_bytes(&self) -> usize {
        if let State::Root(root) = &self.machine.state { root.backlog_bytes() } else { 0 }
    }

    pub fn rules(&self) -> &Rules {
        match &self.machine.state {
            State::Root(root) => &root.roster.rules,
            State::Shard(shard) => shard.rules(),
        }
    }

    pub fn is_quiet(&self, out: &Outbox) -> bool {
        self.stopped.is_none()
            && self.replica.leader() != Some(self.replica_id())
            && out.since(self.stirred_at) >= QUIET_FOR
    }

    pub fn leader_hint(&self) -> Option<NodeId> {
        self.replica.leader().map(ReplicaId::node).filter(|_| self.stopped.is_none())
    }

    /// The leader that this replica has helped to replace for being slow, and how long ago.
    pub fn replaced_as_slow(&self, out: &Outbox) -> Option<(NodeId, Duration)> {
        self.trials.verdict(out).filter(|it| self.leader_hint().is_some_and(|now| now != it.0))
    }

    pub fn on_voter_message(&mut self, from: NodeId, message: ToVoter, around: &mut Around<'_>) {
        let out = &mut *around.out;
        match message {
            _ if self.stopped.is_some() => {}
            ToVoter::Raft { speaker, limps, is_stalled, message } => {
                self.on_raft(Voice { speaker, limps, is_stalled }, *message, around)
            }
            ToVoter::AskIfRemoved { replica_id, applied, last } => {
                // It was in the group at `applied`, so if it is missing later it has been removed.
                let is_in_group = self.replica.voters().contains(&replica_id)
                    || self.replica.learners().contains(&replica_id);
                // Its log is erased on this word. Until the others know that they are the whole
                // group, that and one wipe would look to them like the loss of a majority.
                let is_known = self.replica.has_told_of_replicas();
                if !is_in_group && is_known && applied > 0 && self.replica.applied() >= applied {
                    out.send(from, Body::Voter(self.id, ToVoter::Removed { replica_id, last }));
                }
            }
            ToVoter::Removed { replica_id, last }
                if (replica_id, last) == (self.replica_id(), self.replica.last()) =>
            {
                self.ended = Some("it was removed".into())
            }
            ToVoter::Removed { .. } => {}
            ToVoter::KeptWaiting => {
                if let Some(leader) = self.leader_hint().filter(|_| !around.is_stalled) {
                    self.trials.begin(self.id, leader, &self.peers(), out);
                }
            }
            ToVoter::Echoed { nonce } => {
                self.leader.iter_mut().for_each(|leader| leader.mover.heard(from, out.now));
                self.trials.echoed(from, nonce)
            }
        }
    }

    fn on_raft(&mut self, voice: Voice, message: RaftMessage, around: &mut Around<'_>) {
        let out = &mut *around.out;
        if message.to != self.replica_id() {
            return;
        }
        if message.is_from_leader() {
            self.stirred_at = out.now;
        }
        if let Some(doubt) = &mut self.doubt {
            doubt.callers.insert(message.from.node());
        }
        if let Some(dormancy) = &mut self.dormancy {
            if message.is_from_leader() {
                dormancy.heard_leader(out);
            }
            return;
        }
        if let Some(leader) = &mut self.leader {
            leader.replicas.heard(message.from, voice, out);
            // Each answer would earn it entries or a snapshot that it cannot take.
            if voice.is_stalled && leader.replicas.can_do_without_stalled(&self.replica, out) {
                return;
            }
        }
        // What its disk cannot take would pile up in memory. A leader sends it again.
        let is_refused = match message.is_from_leader() {
            true => around.is_stalled || out.is_disk_behind(),
            false => around.is_stalled && self.replica.leader() != Some(self.replica_id()),
        };
        let is_shunned = message.is_from_leader() && self.trials.shuns(message.from.node(), out);
        if is_shunned || is_refused && !message.is_heartbeat() {
            return;
        }
        if !self.replica.step(message) {
            self.ended =
                Some("its disk is older than what it had acknowledged, or was undone".into());
        }
    }

    /// False if this node does not lead the group.
    pub fn on_leader_message(
        &mut self,
        from: NodeId,
        message: ToLeader,
        around: &mut Around<'_>,
    ) -> bool {
        let is_current = self.replica.leads();
        match &mut self.leader {
            Some(leader)
                if is_current
                    && leader.term == self.replica.term()
                    && leader.is_open(&self.machine) =>
            {
                leader.handle(from, message, &self.machine, around);
                true
            }
            _ => false,
        }
    }

    pub fn link_broke(&mut self, node: NodeId) {
        for replica_id in self.replica.voters().into_iter().filter(|id| id.node() == node) {
            self.replica.link_broke(replica_id);
        }
    }

    /// No server is listening on `node`, so there is no need to wait out an election timeout.
    pub fn refused(&mut self, node: NodeId, dialled: Duration, out: &mut Outbox) {
        if let Some(leader) = &mut self.leader {
            leader.refused(node, dialled, out);
        }
        self.replace_leader(node, out);
    }

    fn replace_leader(&mut self, node: NodeId, out: &Outbox) {
        if node != out.me && self.leader_hint() == Some(node) {
            let ahead = self
                .replica
                .voters()
                .into_iter()
                .filter(|&id| id < self.replica_id() && id.node() != node)
                .count();
            self.replica.forget_leader();
            self.campaign = Some((
                out.now + CAMPAIGN_GAP / 8 + CAMPAIGN_GAP * ahead as u32,
                self.replica.term(),
            ));
        }
    }

    pub fn persisted(&mut self, batch: u64) {
        self.replica.persisted(batch);
    }

    pub fn tick(&mut self, around: &mut Around<'_>) {
        if self.stopped.is_some() {
            return;
        }
        let out = &mut *around.out;
        self.review_doubt(out);
        let leads = self.replica.leader() == Some(self.replica_id());
        if leads {
            self.stirred_at = out.now;
        }
        if leads && around.is_stalled && self.replica.is_outrun() {
            tracing::warn!(group = ?self.id, "this node's disk takes no writes, so it stops leading");
            self.replica.forget_leader();
        } else if self.dormancy.is_none() && (leads || !around.is_stalled) {
            self.replica.tick(out);
        }
        if self.replica.leader().is_some() && self.replica.voters().contains(&self.replica_id()) {
            self.led_at = out.now;
        } else if out.every(LONELY_AFTER, &mut self.led_at) {
            let (replica_id, applied, last) =
                (self.replica_id(), self.replica.applied(), self.replica.last());
            for node in around
                .views
                .roster()
                .replicas
                .get(&self.id)
                .cloned()
                .unwrap_or_else(|| self.peers())
            {
                out.send(
                    node,
                    Body::Voter(self.id, ToVoter::AskIfRemoved { replica_id, applied, last }),
                );
            }
        }
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.replica, &self.machine, around);
        }
    }

    /// Does all that can be done now.
    pub fn advance(&mut self, around: &mut Around<'_>) {
        if self.stopped.is_some() {
            return;
        }
        if let Some(slow) = self.trials.advance(self.id, self.leader_hint(), around.out) {
            tracing::info!(
                group = ?self.id,
                "node {} answers far more slowly than its followers, so this one stops following it",
                slow.0
            );
            self.replace_leader(slow, around.out);
        }
        if !around.is_stalled {
            self.campaign_if_due(around.out);
        }
        self.machine.checks_invariants = around.config.checks_invariants;
        loop {
            if let Err(cause) = self.replica.advance(&mut self.machine, around.out) {
                tracing::error!(
                    "this node's part of {:?} has stopped, because {cause}. Run one release of weir \
                     everywhere, and start this node again",
                    self.id
                );
                (self.stopped, self.leader) = (Some(cause), None);
                return;
            }
            if std::mem::take(&mut self.machine.has_changed) {
                self.changed = self.replica.last_applied();
            }
            self.follow_role(around);
            let output = std::mem::take(&mut self.machine.output);
            let Some(leader) = &mut self.leader else { break };
            if !leader.advance(output, &mut self.replica, &self.machine, around) {
                break;
            }
        }
        for message in self.replica.take_outgoing() {
            let (to, body) = self.wrap(message, around);
            around.out.send(to, body);
        }
    }

    fn wrap(&self, message: RaftMessage, around: &Around<'_>) -> (NodeId, Body) {
        let (to, speaker, limps) = (message.to.node(), around.incarnation, around.limps);
        let (is_stalled, message) = (around.is_stalled, Box::new(message));
        (to, Body::Voter(self.id, ToVoter::Raft { speaker, limps, is_stalled, message }))
    }

    pub fn is_awake(&self) -> bool {
        self.dormancy.is_none() && self.stopped.is_none()
    }

    /// Whether it has nothing to do but follow a leader that has just spoken.
    pub fn is_led(&self) -> bool {
        self.is_awake() && self.doubt.is_none() && self.replica.has_just_heard_leader()
    }

    /// What the standby may say for this replica.
    pub fn heartbeats(&self, around: &Around<'_>) -> Vec<(NodeId, Body)> {
        let heartbeats = self.replica.heartbeats().into_iter().filter(|_| self.is_awake());
        heartbeats.map(|message| self.wrap(message, around)).collect()
    }

    /// The root group's part of what the standby is left.
    pub fn handover(&self) -> Handover {
        let leases = self.leader.as_ref().and_then(Leader::leases);
        Handover {
            root_replica: self.is_awake().then(|| (self.replica_id(), self.term())),
            granting: leases.map(|leases| (leases, self.replica.voters())),
            ..Handover::default()
        }
    }

    fn campaign_if_due(&mut self, out: &mut Outbox) {
        self.campaign
            .take_if(|(_, term)| *term != self.replica.term() || self.replica.leader().is_some());
        if let Some((at, _)) = &mut self.campaign
            && out.is_due(*at)
        {
            self.replica.campaign();
            *at = out.now + CAMPAIGN_GAP * 5;
        }
    }

    fn follow_role(&mut self, around: &mut Around<'_>) {
        let term = self.replica.leads().then(|| self.replica.term());
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.leader.take().into_iter().for_each(|old| old.step_down(around.out));
            self.leader = term.map(|term| Leader::new(self.id, term, &self.machine, around));
            self.replica.confirmed_reads.clear();
            if term.is_some() && self.machine.lineage == 0 {
                self.replica.propose(store(&vec![Command::Lineage(around.config.seed.max(1))]));
                around.out.wake = around.out.now;
            }
            // After a hand-over no link breaks, and their views would notice only from the silence.
            if let (Some(term), GroupId::Shard(_)) = (term, self.id) {
                let (me, group) = (around.out.me, self.id);
                let (roster, mut told) = (around.views.roster(), self.peers());
                // Requests are known to be waiting for one that was found slow.
                if !roster.is_large() || self.trials.has_just_ruled(around.out) {
                    told.extend(roster.staying().map(Incarnation::node));
                    told.sort();
                    told.dedup();
                }
                for node in told.into_iter().filter(|&node| node != me) {
                    around.out.send(node, Body::Leads { group, term });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Effect, Host, LogWrite, Now};

    /// Runs `test` on a group that this node leads alone.
    fn with_leader(id: GroupId, test: impl FnOnce(&mut Group, &mut Around<'_>)) {
        let config = &Config {
            node: NodeId(0),
            host: Host::default(),
            nodes: vec![NodeId(0)],
            rules: "".into(),
            rules_date: 0,
            shards: 1,
            timeout: Duration::from_secs(10),
            catalog_bytes: usize::MAX,
            seed: 0,
            checks_invariants: true,
        };
        let out = &mut Outbox::new(config.node, 0, Now::default());
        let (client, views) = (&mut Client::new(out), &mut Views::new(out));
        let (limps, is_stalled) = (false, false);
        let around =
            &mut Around { config, incarnation: None, limps, is_stalled, client, views, out };
        let replica_id = ReplicaId::of(Incarnation::new(config.node, 1));
        let mut group = Group::new(id, replica_id, &[replica_id], around.out);
        settle(&mut group, around);
        assert!(group.leader.is_some());
        test(&mut group, around);
    }

    fn settle(group: &mut Group, around: &mut Around<'_>) -> Vec<Effect> {
        for _ in 0..4 {
            group.advance(around);
            group.persisted(u64::MAX);
        }
        around.out.take().into_iter().collect()
    }

    #[test]
    fn a_voter_stops_at_an_entry_that_it_cannot_read_and_keeps_its_log() {
        with_leader(GroupId::Root, |group, around| {
            let clock = group.clock();
            let request = crate::Request::Root(crate::RootOp::ForgetIdleSteps);
            assert!(group.replica.propose(store(&["FromALaterRelease"].as_slice())));
            assert!(group.replica.propose(store(&vec![machine::Command::Own(request)])));
            for effect in settle(group, around) {
                let Effect::Persist { writes, .. } = effect else { continue };
                assert!(writes.iter().all(|write| matches!(write, LogWrite::Append(..))));
            }
            assert!(group.stopped.as_ref().unwrap().contains("FromALaterRelease"));
            assert!(group.leader.is_none() && group.ended.is_none());
            assert_eq!(group.clock(), clock);
        });
    }

    #[test]
    fn a_roster_in_an_entry_that_is_not_committed_counts_as_a_trace() {
        let (shard, version) = (crate::ShardId(0), 1 << 31);
        with_leader(GroupId::Shard(shard), |group, around| {
            let follow =
                crate::Upkeep::Follow(crate::Following { version, ..Default::default() }.into());
            let request = crate::Request::Shard(shard, crate::ShardOp::Upkeep(follow));
            assert!(group.replica.propose(store(&vec![machine::Command::Own(request)])));
            group.advance(around);
            assert!(group.machine.root_version() < version);
            assert_eq!(group.root_version(), version);
        });
    }
}
