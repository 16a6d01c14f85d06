//! In a very large cluster, a few neighbours reach the shards' leaders through one of them.
//!
//! All nodes start and end a scan together, and a leader's time goes on packets, not on what is in
//! them. A *gateway* puts its neighbours' requests into one packet, and is sent their replies and notices in one.
//! It is only ever a short cut: a request that is sent again goes directly, and a gateway that is
//! slow to answer a ping is done without.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Effect, GroupId, Message, NodeId, RequestId, Roster};
use weir_proto::message::{Body, Bypass, Gateway, ToLeader, ToView};
use weir_proto::outbox::Outbox;

/// How many nodes in a row share a gateway, and the most that a cluster has without any.
const NEIGHBOURS: u16 = 16;
const DIRECT_UP_TO: usize = 64;

/// While a leader has yet to answer what a gateway has passed on, what comes next is gathered. So packets grow
/// as the leader gets busier. A leader keeps some requests waiting on purpose, and so this is the limit.
const GATHER_LIMIT: Duration = Duration::from_millis(10);

/// A gateway that has been sent a request is pinged after this much silence, and then given up.
const PING_AFTER: Duration = Duration::from_millis(80);
const GIVE_UP_AFTER: Duration = Duration::from_millis(250);
const GIVEN_UP_FOR: Duration = Duration::from_secs(30);

/// Sizes get no answer, so they call for a ping only after this much silence.
const SIZES_PING_AFTER: Duration = Duration::from_millis(500);

/// This many packets for one group, each this soon after the last, are a program that waits for one
/// answer after another. It would feel the longer way.
const SERIES: (u32, Duration) = (24, Duration::from_millis(20));

#[derive(Default)]
pub(crate) struct Gateways {
    /// This node's gateway, unless that is itself.
    own: Option<NodeId>,
    given_up_until: Duration,
    heard_at: Duration,
    /// Since when it should have said something, and whether it has been pinged for that.
    doubted: Option<(Duration, bool)>,
    sent: BTreeMap<GroupId, Sent>,
    /// As a gateway: what waits for each leader.
    gathered: BTreeMap<NodeId, Gathered>,
    /// As a leader: the gateway by which each node's last request came.
    ways_back: BTreeMap<NodeId, NodeId>,
}

#[derive(Default)]
struct Gathered {
    bodies: Vec<Body>,
    /// Whether anybody waits for an answer to those. If not, they leave at the limit.
    is_awaited: bool,
    is_leader_busy: bool,
    until: Duration,
}

#[derive(Default)]
struct Sent {
    highest: Option<RequestId>,
    at: Duration,
    in_a_row: u32,
}

impl Gateways {
    /// Takes the first live neighbour among those with the fewest replicas, and makes the connection before it is needed.
    pub fn follow(&mut self, roster: &Roster, out: &mut Outbox) {
        let first = NodeId(out.me.0 / NEIGHBOURS * NEIGHBOURS);
        let live = roster
            .members
            .range(first..=NodeId(first.0 + (NEIGHBOURS - 1)))
            .filter(|(_, it)| it.is_live());
        let replicas =
            |node: &NodeId| roster.replicas.values().filter(|it| it.contains(node)).count();
        let best = live
            .map(|(&node, _)| node)
            .min_by_key(|node| (roster.slow.contains_key(node), replicas(node)));
        let own = best.filter(|&node| node != out.me && roster.members.len() > DIRECT_UP_TO);
        if std::mem::replace(&mut self.own, own) != own {
            (self.given_up_until, self.doubted) = (Duration::ZERO, None);
            own.into_iter().for_each(|own| out.send(own, Body::Bypass(Bypass::Ping)));
        }
    }

    /// Readdresses a message that is about to leave, if it is to go by a gateway.
    pub fn route(&mut self, effect: Effect, out: &Outbox) -> Effect {
        let Effect::Send { to, message: Message(body, _) } = effect else { return effect };
        let via = match &body {
            Body::Leader(group @ GroupId::Shard(_), message) => {
                self.way_up(to, *group, message, out.now)
            }
            // A leader that names itself as the parent sends the view next, and that must not overtake.
            Body::View(_, ToView::Parent(parent)) if *parent == out.me => None,
            Body::Reply(_) | Body::View(_, ToView::Parent(_) | ToView::Notice(_)) => {
                self.ways_back.get(&to).copied()
            }
            _ => None,
        };
        let (to, body) = match via {
            Some(via) => (via, Body::Gateway(Gateway::To(to, Box::new(body)))),
            None => (to, body),
        };
        Effect::Send { to, message: body.into() }
    }

    fn way_up(
        &mut self,
        leader: NodeId,
        group: GroupId,
        message: &ToLeader,
        now: Duration,
    ) -> Option<NodeId> {
        let own = self.own.filter(|&own| own != leader && now >= self.given_up_until)?;
        match message {
            ToLeader::Ask(ask) if self.sent.entry(group).or_default().is_lone(ask.id, now) => {}
            ToLeader::Watch { have: None, avoid: None, .. } => {}
            ToLeader::Listen(listen) if !listen.is_repeat => {}
            _ if is_answered(message) => return None,
            _ => {}
        }
        if is_answered(message) || now > self.heard_at + SIZES_PING_AFTER {
            self.doubted.get_or_insert((now, false));
        }
        Some(own)
    }

    /// Only an answer shows that the gateway hears this node.
    pub fn heard(&mut self, node: NodeId, body: &Body, now: Duration) {
        let is_answer =
            matches!(body, Body::Bypass(Bypass::Pong) | Body::Gateway(Gateway::From(..)));
        if is_answer && self.own == Some(node) {
            (self.heard_at, self.doubted) = (now, None);
        }
    }

    /// Gives a message's true sender and its content, unless it was only to be passed on.
    pub fn receive(
        &mut self,
        from: NodeId,
        body: Body,
        out: &mut Outbox,
    ) -> Option<(NodeId, Body)> {
        let (sender, body, via) = match body {
            Body::Gateway(Gateway::To(to, body)) => {
                let is_awaited = match &*body {
                    Body::Leader(_, message) => Some(is_answered(message)),
                    _ => None,
                };
                let is_answer =
                    !matches!(&*body, Body::View(_, ToView::Notice(it)) if it.from.is_some());
                let onward = Body::Gateway(Gateway::From(from, body));
                if let Some(is_awaited) = is_awaited {
                    let gathered = self.gathered.entry(to).or_default();
                    gathered.bodies.push(onward);
                    gathered.is_awaited |= is_awaited;
                } else {
                    self.gathered.entry(from).and_modify(|it| it.is_leader_busy &= !is_answer);
                    out.send(to, onward);
                }
                return None;
            }
            Body::Gateway(Gateway::From(sender, body)) => (sender, *body, Some(from)),
            body => (from, body, None),
        };
        // The root group's too: they come directly, and are all that a node may send while its gateway hangs.
        if let Body::Leader(_, ToLeader::Ask(_) | ToLeader::Watch { .. } | ToLeader::Listen(_))
        | Body::Asks(_) = body
        {
            match via {
                Some(via) => self.ways_back.insert(sender, via),
                None => self.ways_back.remove(&sender),
            };
        }
        Some((sender, body))
    }

    pub fn link_broke(&mut self, node: NodeId) {
        self.ways_back.retain(|_, via| *via != node);
        if self.own == Some(node) {
            self.doubted = Some((Duration::ZERO, true));
        }
    }

    /// Passes on what is due. True if it has given up its own gateway, and what went there may be lost.
    pub fn advance(&mut self, out: &mut Outbox) -> bool {
        self.gathered.retain(|&leader, Gathered { bodies, is_awaited, is_leader_busy, until }| {
            let is_prompt = *is_awaited && !*is_leader_busy;
            if !bodies.is_empty() && (is_prompt || out.is_due(*until)) {
                bodies.drain(..).for_each(|body| out.send(leader, body));
                (*is_leader_busy, *until) = (std::mem::take(is_awaited), out.now + GATHER_LIMIT);
            }
            out.now < *until
        });
        let (Some(own), Some((since, is_pinged))) = (self.own, &mut self.doubted) else {
            return false;
        };
        if !*is_pinged && out.is_due(*since + PING_AFTER) {
            // This node may have been held up itself.
            (*since, *is_pinged) = (out.now - PING_AFTER, true);
            out.send(own, Body::Bypass(Bypass::Ping));
        }
        let is_silent = *is_pinged && out.is_due(*since + GIVE_UP_AFTER);
        if is_silent {
            tracing::debug!("doing without the gateway, node {}", own.0);
            (self.given_up_until, self.doubted) = (out.now + GIVEN_UP_FOR, None);
        }
        is_silent
    }
}

fn is_answered(message: &ToLeader) -> bool {
    !matches!(message, ToLeader::Sizes(_) | ToLeader::Unwatch(_) | ToLeader::Unlisten(..))
}

impl Sent {
    /// Counts a request, and says whether it is neither a repeat nor one of a series.
    fn is_lone(&mut self, id: RequestId, now: Duration) -> bool {
        let (most, gap) = SERIES;
        if now > self.at {
            self.in_a_row = if now < self.at + gap { self.in_a_row.saturating_add(1) } else { 1 };
        }
        let is_new = self.highest < Some(id);
        (self.highest, self.at) = (self.highest.max(Some(id)), now);
        is_new && self.in_a_row < most
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DirId, Now, Topic};

    #[test]
    fn the_root_groups_answer_does_not_go_by_the_gateway_of_a_shards_request() {
        let [leader, gateway, asker] = [0, 1, 2].map(NodeId);
        let (mut gateways, out) =
            (Gateways::default(), &mut Outbox::new(leader, 0, Now::default()));
        let mut way_back = |from, body| {
            gateways.receive(from, body, out);
            let message = Body::View(Topic::Roster, ToView::Parent(gateway)).into();
            match gateways.route(Effect::Send { to: asker, message }, out) {
                Effect::Send { to, .. } => to,
                other => panic!("{other:?}"),
            }
        };
        let watch =
            |group, topic| Body::Leader(group, ToLeader::Watch { topic, have: None, avoid: None });
        let of_shard = watch(GroupId::Shard(DirId::ROOT.shard()), Topic::Dir(DirId::ROOT));
        assert_eq!(
            way_back(gateway, Body::Gateway(Gateway::From(asker, of_shard.into()))),
            gateway
        );
        assert_eq!(way_back(asker, watch(GroupId::Root, Topic::Roster)), asker);
    }
}
