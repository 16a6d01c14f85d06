//! The root leader's duties: grant leases, and found the shards.
//!
//! All spans are shares of the timeout. A lease ends at 0.6 after its heartbeat was sent, and is
//! granted only to a node last heard at most 0.3 before that. A new leader counts every node as
//! last heard 0.2 before its election. So a lease always ends a tenth before its node is retired.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Root;
use crate::{
    Config, GroupId, Incarnation, MIN_NODES, Membership, NodeId, Request, RootOp, ShardId, Standing,
};
use weir_proto::message::{Body, Heartbeat, LeaseVerdict};
use weir_proto::outbox::Outbox;

const DEAF_SHARE: f64 = 0.3;
const ELECTION_SHARE: f64 = 0.2;

/// Founding waits this long for the next node to join, unless all have.
const STRAGGLER_WAIT: Duration = Duration::from_secs(3);

pub struct Leases {
    pub(super) term: u64,
    pub(super) timeout: Duration,
    pub(super) members: BTreeMap<NodeId, Watched>,
    pub(super) ticked_at: Duration,
    joined_at: Duration,
    /// Since when this leader has awaited each task that may come back, and when it last looked for those.
    pub(super) awaited: (BTreeMap<u64, Duration>, Duration),
}

pub(super) struct Watched {
    pub(super) incarnation: Incarnation,
    /// Its server was listening by then, so a later refusal means that it has crashed.
    pub(super) known_since: Duration,
    pub(super) heard_at: Duration,
    pub(super) called_at: Duration,
    /// Its retirement has been proposed, so it gets no more leases.
    pub(super) condemned: bool,
}

impl Leases {
    pub fn new(root: &Root, term: u64, config: &Config, out: &mut Outbox) -> Self {
        let mut leases = Self {
            term,
            timeout: config.timeout,
            members: BTreeMap::new(),
            ticked_at: out.now,
            joined_at: out.now,
            awaited: Default::default(),
        };
        leases.follow(root, out.now.saturating_sub(config.timeout.mul_f64(ELECTION_SHARE)), out);
        // Calling each member shows which have crashed, the last leader among them.
        for &node in leases.members.keys() {
            out.send(node, Body::Leads { group: GroupId::Root, term });
        }
        leases
    }

    fn follow(&mut self, root: &Root, heard_at: Duration, out: &Outbox) {
        self.members.retain(|_, watched| root.live_member(watched.incarnation).is_some());
        for (&node, member) in root.roster.members.iter().filter(|(_, member)| member.is_live()) {
            self.members.entry(node).or_insert_with(|| {
                self.joined_at = out.now;
                Watched {
                    incarnation: member.incarnation,
                    known_since: out.now,
                    heard_at,
                    called_at: out.now,
                    condemned: false,
                }
            });
        }
    }

    fn watched(&self, incarnation: Incarnation) -> Option<&Watched> {
        self.members.get(&incarnation.node()).filter(|watched| watched.incarnation == incarnation)
    }

    pub fn heard(&mut self, heartbeat: &Heartbeat, now: Duration) {
        if let Some(watched) = self.members.get_mut(&heartbeat.incarnation.node())
            && watched.incarnation == heartbeat.incarnation
        {
            watched.heard_at = watched.heard_at.max(now.saturating_sub(heartbeat.deaf_for));
        }
    }

    /// Call this only once a quorum has confirmed, after the heartbeat came, that this node leads.
    pub fn renewal(&self, heartbeat: &Heartbeat) -> Option<LeaseVerdict> {
        let is_deaf = heartbeat.deaf_for > self.timeout.mul_f64(DEAF_SHARE);
        let member = self.watched(heartbeat.incarnation).filter(|watched| !watched.condemned);
        member.map(|_| if is_deaf { LeaseVerdict::AskAgain } else { LeaseVerdict::Granted })
    }

    /// Sends the [renewal](Self::renewal), or says that the incarnation is over.
    pub fn answer(&self, root: &Root, heartbeat: &Heartbeat, out: &mut Outbox) {
        let Heartbeat { incarnation, sent, .. } = *heartbeat;
        let standing = root.roster.members.get(&incarnation.node()).map(|member| member.standing);
        let verdict = match self.renewal(heartbeat) {
            Some(verdict) => verdict,
            None if self.watched(incarnation).is_some() => return,
            None if standing == Some(Standing::Removed) => LeaseVerdict::Removed,
            None => LeaseVerdict::Retired,
        };
        out.send(incarnation.node(), Body::Lease { incarnation, sent, verdict });
    }

    /// Call this when the roster has changed.
    pub fn advance(&mut self, root: &Root, config: &Config, out: &Outbox) -> Vec<Request> {
        self.follow(root, out.now, out);
        self.found(root, config, out).into_iter().collect()
    }

    /// Spreads the shards' replicas, and their first leaders, evenly over the members.
    pub(super) fn found(&self, root: &Root, config: &Config, out: &Outbox) -> Option<Request> {
        let has_waited =
            self.members.len() >= config.nodes.len() || out.since(self.joined_at) >= STRAGGLER_WAIT;
        if !root.roster.founders.is_empty() || self.members.len() < MIN_NODES || !has_waited {
            return None;
        }
        let nodes: Vec<NodeId> = root.roster.staying().map(Incarnation::node).collect();
        let (racks, count) = (root.roster.racks(), config.shards.max(1));
        let voters = |shard| {
            let voters = racks.voters(GroupId::Shard(ShardId(shard)), count.into(), &nodes);
            voters.iter().map(|node| root.roster.members[node].incarnation).collect()
        };
        let shards = (0..count).map(voters).collect();
        Some(Request::Root(RootOp::Membership(Membership::Found {
            shards,
            rules: config.rules.clone(),
            rules_date: Some(config.rules_date),
        })))
    }
}
