//! Finds each group's leader.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Config, GroupId, MAX_VOTERS, NodeId, Roster};
use weir_proto::message::{Body, ToLeader};
use weir_proto::outbox::Outbox;
use weir_proto::roster::SMALL_CLUSTER;

/// The first and the longest pause between two rounds of asking.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// A leader is greeted after this many ticks, on average.
const GREETING_TICKS: usize = 40;

#[derive(Default)]
pub struct Routes {
    routes: BTreeMap<GroupId, Route>,
    /// Whether the roster named a new leader at the last tick.
    has_news: bool,
}

#[derive(Default)]
struct Route {
    leader: Option<NodeId>,
    /// The highest term that any leader has claimed.
    term: u64,
    search: Option<Search>,
    /// The leader by the roster, when that was last followed.
    announced: Option<NodeId>,
}

struct Search {
    since: Duration,
    rounds: u32,
    next_at: Duration,
    /// The nodes asked in this round, so that hints cannot go round in a circle.
    asked: Vec<NodeId>,
}

/// What a leader's greeting meant.
#[derive(PartialEq)]
pub enum Found {
    Nothing,
    /// The same leader can be reached again. What was sent to it may have been lost.
    Again,
    NewLeader,
}

impl Routes {
    pub fn is_idle(&self) -> bool {
        !self.has_news && self.routes.values().all(|route| route.search.is_none())
    }

    pub fn known(&self, group: GroupId) -> Option<NodeId> {
        self.routes.get(&group)?.leader
    }

    pub fn term(&self, group: GroupId) -> u64 {
        self.routes.get(&group).map_or(0, |route| route.term)
    }

    /// The groups whose leader has been looked for in vain for this long.
    pub fn sought_for(&self, span: Duration, out: &Outbox) -> impl Iterator<Item = GroupId> {
        let is_long = move |search: &Search| out.since(search.since) >= span;
        let sought =
            self.routes.iter().filter(move |(_, it)| it.search.as_ref().is_some_and(is_long));
        sought.map(|(&group, _)| group)
    }

    /// Starts a search if the leader is not known.
    pub fn leader(&mut self, group: GroupId, out: &Outbox) -> Option<NodeId> {
        let leader = self.known(group);
        if leader.is_none() {
            self.doubt(group, out);
        }
        leader
    }

    /// Looks for a newer leader, and goes on using the known one meanwhile.
    pub fn doubt(&mut self, group: GroupId, out: &Outbox) {
        self.routes.entry(group).or_default().search.get_or_insert(Search {
            since: out.now,
            rounds: 0,
            next_at: out.now,
            asked: Vec::new(),
        });
    }

    pub fn leads(&mut self, group: GroupId, node: NodeId, term: u64) -> Found {
        let route = self.routes.entry(group).or_default();
        if term < route.term {
            return Found::Nothing;
        }
        route.search = None;
        match (route.leader.replace(node), std::mem::replace(&mut route.term, term)) {
            (_, old_term) if old_term < term => Found::NewLeader,
            (None, _) => Found::Again,
            (Some(_), _) => Found::Nothing,
        }
    }

    pub fn not_leader(
        &mut self,
        group: GroupId,
        node: NodeId,
        hint: Option<NodeId>,
        out: &mut Outbox,
    ) {
        let Some(route) = self.routes.get_mut(&group) else { return };
        if route.leader.take_if(|leader| *leader == node).is_some() {
            self.doubt(group, out);
        } else if let (Some(search), Some(hint)) = (&mut route.search, hint)
            // A leader that is only slow is asked often enough.
            && route.leader != Some(hint)
        {
            search.ask(group, hint, out);
        }
    }

    /// Returns the groups that `node` was believed to lead.
    pub fn link_broke(&mut self, node: NodeId) -> Vec<GroupId> {
        let led = self.routes.iter_mut().filter_map(|(&group, route)| {
            route.leader.take_if(|leader| *leader == node).map(|_| group)
        });
        led.collect()
    }

    /// Greets each leader that the roster announces, so that the connection is made before it is
    /// needed. All nodes start a scan at once, and its shard's leader would otherwise spend that
    /// moment on hundreds of handshakes. These are spread out, unless the leader is being sought.
    pub fn follow(&mut self, roster: &Roster, out: &mut Outbox) {
        self.has_news = false;
        for (&group, replicas) in &roster.replicas {
            let route = self.routes.entry(group).or_default();
            self.has_news |= route.announced.as_ref() != replicas.first();
            if let Some(&first) = replicas.first()
                && route.announced != Some(first)
                && (route.search.is_some() || out.rng.usize(..GREETING_TICKS) == 0)
            {
                route.announced = Some(first);
                if route.leader != Some(first) {
                    out.send(first, Body::Leader(group, ToLeader::WhoLeads));
                }
            }
        }
    }

    /// `peers` gives the nodes that this node's own replica in a group knows of.
    pub fn advance(
        &mut self,
        config: &Config,
        roster: &Roster,
        peers: impl Fn(GroupId) -> Vec<NodeId>,
        out: &mut Outbox,
    ) {
        for (&group, route) in &mut self.routes {
            let Some(search) = route.search.as_mut().filter(|search| out.is_due(search.next_at))
            else {
                continue;
            };
            let mut nodes = match (roster.replicas.get(&group), group) {
                (Some(replicas), _) => replicas.clone(),
                (None, GroupId::Root) => config.nodes.iter().copied().take(MAX_VOTERS).collect(),
                (None, GroupId::Shard(_)) => Vec::new(),
            };
            if search.rounds == 0 {
                // The first is most likely the leader, and each node asked costs a connection.
                nodes.truncate(1);
            } else {
                nodes.extend(peers(group));
            }
            let is_large = config.nodes.len() > SMALL_CLUSTER || roster.is_large();
            if is_large {
                // A leader that is only slow would be buried, with its followers, under the
                // questions of every node.
                nodes = Vec::from_iter(out.rng.choice(nodes));
            }
            if !is_large || search.rounds.is_multiple_of(4) {
                nodes.extend(route.leader);
            }
            if search.rounds >= 4 && (!is_large || search.rounds.is_multiple_of(16)) {
                // The hint may be wholly out of date. Any node can give a better one.
                nodes.extend(out.rng.choice(&config.nodes));
                nodes.extend(out.rng.choice(roster.members.keys()));
            }
            search.asked.clear();
            nodes.into_iter().for_each(|node| search.ask(group, node, out));
            // Doubt about a leader that is still connected is less pressing than having none.
            let patience = if is_large && route.leader.is_some() { 3 } else { 0 };
            let pause = FIRST_PAUSE * (1 << search.rounds.saturating_add(patience).min(8));
            search.next_at = out.now + pause.min(LONGEST_PAUSE * (1 + patience / 2));
            search.rounds = search.rounds.saturating_add(1);
            out.is_due(search.next_at);
        }
    }
}

impl Search {
    fn ask(&mut self, group: GroupId, node: NodeId, out: &mut Outbox) {
        if !self.asked.contains(&node) {
            self.asked.push(node);
            out.send(node, Body::Leader(group, ToLeader::WhoLeads));
        }
    }
}
