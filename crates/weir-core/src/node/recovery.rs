//! A node's part in roll calls: when it starts one, what it reports, and re-forming a group.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Core;
use crate::group::Group;
use crate::lost_majority::{Obstacle, QUIET_FOR, Remains};
use crate::{GroupId, Incarnation, MAX_VOTERS, NodeId, Roster, Rules, Standing};
use weir_catalog::client::{Asker, Founding};
use weir_proto::message::{Body, Report, Roll};
use weir_proto::replica_id::ReplicaId;

/// How long the operator's word holds. The command repeats it.
const ACCEPTED_FOR: Duration = Duration::from_secs(5);

impl Core {
    /// The groups that wait for a node or for the operator, as far as this node knows.
    pub fn obstacles(&self) -> Vec<(GroupId, Obstacle)> {
        let of_replicas = self.groups.iter().filter_map(|(&id, group)| {
            let silent = group.lacks_a_commit(&self.out).filter(|silent| !silent.is_empty())?;
            Some((id, Obstacle::Silent(silent)))
        });
        self.rolls.obstacles().chain(of_replicas).collect()
    }

    /// The highest term that a leader of the group has claimed to this node.
    pub fn term(&self, group: GroupId) -> u64 {
        self.client.routes.term(group)
    }

    /// Whether nothing here shows that there has ever been a catalog.
    pub fn is_blank(&self) -> bool {
        self.founding.is_blank()
    }

    /// Whether the catalog may lack a generation that began here because it has lost the create, and
    /// not because somebody has deleted the file.
    pub fn may_be_forgotten(&self, generation: crate::GenId) -> bool {
        self.copies.may_be_forgotten(generation)
    }

    /// Whether a generation began here before the last roll call, so that a re-forming may have undone it.
    pub fn is_doubted(&self, generation: crate::GenId) -> bool {
        self.copies.is_doubted(generation)
    }

    /// While this stays the same, no group is re-formed.
    pub fn rolls_answered(&self) -> u64 {
        self.copies.rolls_answered
    }

    pub(super) fn accept_loss(&mut self) {
        self.accepts_loss_until = self.out.now + ACCEPTED_FOR;
    }

    /// Calls the roll of each group whose leader this node has long been without.
    pub(super) fn tick_rolls(&mut self) {
        self.rolls.tick(self.views.roster(), &mut self.out);
        let lonely = self.groups.iter().filter(|(_, group)| group.is_quiet(&self.out));
        let sought = self.client.routes.sought_for(QUIET_FOR, &self.out);
        for id in lonely.map(|(&id, _)| id).chain(sought).collect::<Vec<_>>() {
            let mut nodes = self.groups.get(&id).map(Group::peers).unwrap_or_default();
            match self.roster().replicas.get(&id) {
                Some(replicas) => nodes.extend(replicas),
                None => nodes.extend(self.config.nodes.iter().take(MAX_VOTERS)),
            }
            self.call_roll(id, false, nodes);
        }
    }

    fn call_roll(&mut self, id: GroupId, is_wide: bool, nodes: Vec<NodeId>) {
        if self.founding.is_founded && self.is_settled_in(id) {
            let last_node = self.known_nodes().chain(nodes.iter().copied()).max();
            let mut nodes: BTreeSet<NodeId> =
                nodes.into_iter().filter(|&node| !self.is_removed(node)).collect();
            nodes.insert(self.out.me);
            let rules_version = self.latest_rules().version.saturating_sub(1);
            let known = (rules_version, last_node.unwrap_or(self.out.me));
            self.rolls.call(id, is_wide, nodes, known, &mut self.out);
        }
    }

    /// Its view, and what its own replica in the root group has.
    fn rosters(&self) -> impl Iterator<Item = &Roster> {
        [self.roster()].into_iter().chain(self.groups.get(&GroupId::Root).and_then(Group::roster))
    }

    fn known_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.rosters().flat_map(|roster| roster.members.keys()).chain(&self.config.nodes).copied()
    }

    fn is_removed(&self, node: NodeId) -> bool {
        let mut members = self.rosters().filter_map(|roster| roster.members.get(&node));
        self.rolls.given_up.contains(&node)
            || members.any(|member| member.standing == Standing::Removed)
    }

    /// Whether this node's part in a group can change only by a leader's word. A shard's first
    /// replicas come with the roster. Re-forming the root retires everyone, so leases must be over.
    fn is_settled_in(&self, id: GroupId) -> bool {
        let changed_at = self.gave_up_at.get(&id).unwrap_or(&self.started_at);
        let is_quiet = self.out.since(*changed_at) >= QUIET_FOR
            && self.groups.get(&id).is_none_or(|group| group.is_quiet(&self.out));
        is_quiet
            && match id {
                GroupId::Root => self.membership.lease_until <= self.out.now,
                GroupId::Shard(shard) => {
                    self.is_ready && self.roster().shards().any(|it| it == shard)
                }
            }
    }

    pub(super) fn on_roll(&mut self, from: NodeId, id: GroupId, message: Roll) {
        match message {
            Roll::Call { nonce, rules_version, last_node } => {
                self.founding.close();
                let report = self
                    .is_settled_in(id)
                    .then(|| Box::new(self.report(id, rules_version, last_node)));
                if let Some(me) = self.incarnation().filter(|_| report.is_some()) {
                    self.copies.doubt_creates(me);
                }
                self.out.send(from, Body::Roll(id, Roll::Answer { nonce, report }));
            }
            Roll::Answer { nonce, report } => {
                let report = report.map(|report| *report);
                if let Some(remains) = self.rolls.answered(id, from, nonce, report, &mut self.out)
                    && self.is_settled_in(id)
                {
                    self.reform(id, remains);
                }
            }
            Roll::Urge => self.call_roll(id, true, self.known_nodes().chain([from]).collect()),
            Roll::Reformed => {
                self.rolls.clear_obstacle(id);
                self.copies.audit_group(id);
            }
        }
    }

    fn latest_rules(&self) -> &Rules {
        let logged = self.groups.values().map(Group::rules);
        logged.fold(&self.roster().rules, |a, b| if b.version > a.version { b } else { a })
    }

    fn report(&self, id: GroupId, rules_version: u64, last_node: NodeId) -> Report {
        let group = self.groups.get(&id);
        let clock = group.filter(|group| !group.survivor().is_foreign).map_or(0, Group::clock);
        let mut versions = vec![self.views.highest_version(id), clock];
        if id == GroupId::Root {
            // Incarnations are numbered by the root's versions, and none may be given again.
            versions.extend(self.incarnation().map(Incarnation::ordinal));
            versions.extend(self.groups.values().map(Group::root_version));
            versions.push(self.copies.highest_ordinal());
        }
        let rules = self.latest_rules();
        Report {
            survivor: group.map(Group::survivor),
            term: self.client.routes.term(id).max(group.map_or(0, Group::term)),
            version: versions.into_iter().max().unwrap_or(0),
            rules: (id == GroupId::Root && rules.version > rules_version).then(|| rules.clone()),
            added: self
                .known_nodes()
                .filter(|&it| it > last_node && !self.is_removed(it))
                .collect(),
            bookmark: self.bookmarks.get(id),
            has_copies: match id {
                GroupId::Root => self.copies.count() > 0,
                GroupId::Shard(shard) => self.client.is_asking(Asker::Audit(shard)),
            },
        }
    }

    fn reform(&mut self, id: GroupId, remains: Remains) {
        let estate = Group::estate(id, self.groups.get(&id), &remains);
        if estate.is_doubtful && self.out.now >= self.accepts_loss_until {
            if self.rolls.wait_for_operator(id, &self.out) {
                tracing::error!(
                    "most disks of {id:?} are old or empty, and what is left may lack commits. It \
                     waits until they are put back, or for `weir up --accept-loss`"
                );
            }
            return;
        }
        // A node with no incarnation names its replica like the root group's first ones.
        let replica_id =
            self.incarnation().map_or(Founding::replica_id(self.out.me), ReplicaId::of);
        self.taken.insert((id, replica_id));
        let (groups, mut around) = self.split();
        groups.insert(id, Group::reform(id, estate, replica_id, &remains, &mut around));
        for node in remains.nodes {
            self.out.send(node, Body::Roll(id, Roll::Reformed));
        }
    }
}
