//! Founding the root group, once.
//!
//! An empty disk may be a first start or a wiped node. So the first node founds the cluster only
//! when every node says that it has never seen it. After a timeout, all the founders and most of
//! all nodes will do, unless bookmarks show that there has been a cluster.
//!
//! A host with its own copy of the cluster's folder may have missed a change of the rules. So the
//! first node collects them, and the founders take the newest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::{Config, Incarnation, MAX_VOTERS, NodeId, TICK, digest};
use weir_proto::message::{Body, Genesis};
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::ReplicaId;

/// How long the founders are reminded of their replicas.
const REMIND_FOR: Duration = Duration::from_secs(3);

pub struct Founding {
    /// Whether this node has any sign that the cluster exists.
    pub is_founded: bool,
    /// This node has bookmarks, so a silent one may hold what is left of the cluster.
    has_past: bool,
    nonce: u64,
    has_replica: bool,
    /// On the first node: the nonces of those that have said that they are blank.
    blank: BTreeMap<NodeId, u64>,
    /// The newest of their rules, with the date, and whether any has other rules than this node.
    newest: Option<(u64, Arc<str>)>,
    rules_differ: bool,
    started_at: Duration,
    founded_at: Option<Duration>,
}

impl Founding {
    pub fn new(is_founded: bool, has_past: bool, out: &mut Outbox) -> Self {
        Self {
            is_founded,
            has_past,
            nonce: out.rng.u64(..),
            has_replica: false,
            blank: BTreeMap::new(),
            newest: None,
            rules_differ: false,
            started_at: out.now,
            founded_at: None,
        }
    }

    /// Returns the root group's first voters when this node is to take its replica among them.
    pub fn handle(
        &mut self,
        from: NodeId,
        message: Genesis,
        config: &mut Config,
        out: &mut Outbox,
    ) -> Option<Vec<ReplicaId>> {
        match message {
            Genesis::Probe(_) if self.is_founded => out.send(from, Body::Genesis(Genesis::Founded)),
            Genesis::Probe(theirs) => {
                let (nonce, rules_date) = (self.nonce, config.rules_date);
                let rules = (theirs != digest_of_rules(config)).then(|| config.rules.clone());
                out.send(from, Body::Genesis(Genesis::Blank { nonce, rules_date, rules }));
            }
            Genesis::Founded => self.is_founded = true,
            Genesis::Blank { nonce, rules_date, rules } if !self.is_founded => {
                self.rules_differ |= rules.is_some();
                if self.newest.as_ref().is_none_or(|(date, _)| *date < rules_date) {
                    self.newest = Some((rules_date, rules.unwrap_or_else(|| config.rules.clone())));
                }
                self.blank.insert(from, nonce);
                if self.blank.len() == config.nodes.len() {
                    self.tick(config, out);
                }
            }
            Genesis::Blank { .. } => {}
            Genesis::Found(founders, rules, rules_date) => {
                self.is_founded = true;
                if founders.contains(&(out.me, self.nonce))
                    && !std::mem::replace(&mut self.has_replica, true)
                {
                    config.rules_date = config.rules_date.max(rules_date);
                    if let Some(rules) = rules.filter(|rules| *rules != config.rules) {
                        tracing::info!(
                            "another host has newer rules, and the cluster starts with those"
                        );
                        config.rules = rules;
                    }
                    return Some(
                        founders.iter().map(|&(node, _)| Self::replica_id(node)).collect(),
                    );
                }
            }
        }
        None
    }

    pub fn is_blank(&self) -> bool {
        !self.is_founded && !self.has_past
    }

    /// A roll call has counted this node, so it must neither found the cluster nor take a first replica.
    pub fn close(&mut self) {
        (self.is_founded, self.has_replica) = (true, true);
    }

    pub fn replica_id(node: NodeId) -> ReplicaId {
        ReplicaId::of(Incarnation::new(node, 1))
    }

    /// `None` until all of them have answered.
    fn founders(&self, config: &Config) -> Option<Vec<(NodeId, u64)>> {
        config
            .nodes
            .iter()
            .take(MAX_VOTERS)
            .map(|node| Some((*node, *self.blank.get(node)?)))
            .collect()
    }

    pub fn tick(&mut self, config: &Config, out: &mut Outbox) {
        let founders = self.founders(config);
        let has_waited = !self.has_past && out.since(self.started_at) >= config.timeout;
        let needed = if has_waited { config.nodes.len() / 2 + 1 } else { config.nodes.len() };
        if !self.is_founded && founders.is_some() && self.blank.len() >= needed {
            (self.is_founded, self.founded_at) = (true, Some(out.now));
        }
        if !self.is_founded && config.nodes.first() == Some(&out.me) {
            let probe = Genesis::Probe(digest_of_rules(config));
            for &node in config.nodes.iter().filter(|node| !self.blank.contains_key(node)) {
                out.send(node, Body::Genesis(probe.clone()));
            }
        } else if let Some(founders) =
            founders.filter(|_| self.founded_at.is_some_and(|at| out.since(at) < REMIND_FOR + TICK))
        {
            let rules = self.newest.clone().filter(|_| self.rules_differ).map(|(_, rules)| rules);
            let date = self.newest.as_ref().map_or(0, |(date, _)| *date);
            for &(node, _) in &founders {
                out.send(
                    node,
                    Body::Genesis(Genesis::Found(founders.clone(), rules.clone(), date)),
                );
            }
        }
    }
}

fn digest_of_rules(config: &Config) -> u64 {
    digest(0, [config.rules.as_bytes()])
}
