//! Sends the catalog's messages round a link that is cut, by way of a third node.
//!
//! A node that has been asked something, and says nothing, is pinged: first directly, and then
//! through others too. A busy node answers both kinds in turn. If it answers two of the second
//! kind in a row, it is alive and the link is not. Both ends
//! then send through the node that carried the answer, until a direct ping is answered again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Config, Effect, NodeId, Roster};
use weir_proto::message::{Body, Bypass, Gateway, ToLeader, ToView};
use weir_proto::outbox::Outbox;

const PING_EVERY: Duration = Duration::from_millis(500);

/// How long a node is silent before other ways to it are tried.
const SILENT_FOR: Duration = Duration::from_secs(1);

/// A silent node is pinged for this long after it was last sent anything.
const PINGED_FOR: Duration = Duration::from_secs(3);

/// A connection may take this long to be made when hundreds call one node at once. Its link is bypassed
/// meanwhile, but is not cut.
const REPORTED_AFTER: Duration = Duration::from_secs(7);

/// A link that has been sent nothing for this long is forgotten.
const UNUSED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Bypasses {
    peers: BTreeMap<NodeId, Peer>,
}

#[derive(Default)]
struct Peer {
    sent_at: Duration,
    /// When it was first asked something, since it last spoke.
    silent_since: Option<Duration>,
    pinged_at: Duration,
    /// When a direct ping was last answered.
    reached_at: Option<Duration>,
    /// Whether it has answered through another node since it last spoke directly.
    has_answered_round: bool,
    /// The node that its messages go through, and since when they have not gone directly.
    via: Option<(NodeId, Duration)>,
    is_reported: bool,
}

impl Bypasses {
    /// The nodes whose links have been bypassed for more than a moment.
    pub fn cut(&self, out: &Outbox) -> impl Iterator<Item = NodeId> {
        let is_cut =
            |peer: &Peer| peer.via.is_some_and(|(_, since)| out.since(since) >= SILENT_FOR);
        self.peers.iter().filter(move |(_, peer)| is_cut(peer)).map(|(&node, _)| node)
    }

    /// When the next ping is due, if no link is cut.
    pub fn idle_until(&self, out: &Outbox) -> Option<Duration> {
        self.peers.values().try_fold(Duration::MAX, |at, peer| {
            let since = peer.silent_since.filter(|_| out.since(peer.sent_at) < PINGED_FOR);
            peer.via.is_none().then(|| since.map_or(at, |since| at.min(since + PING_EVERY)))
        })
    }

    pub fn is_bypassed(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.via.is_some())
    }

    /// Readdresses a message that is about to leave, if its link is cut.
    pub fn route(&mut self, effect: Effect, now: Duration) -> Effect {
        let Effect::Send { to, message } = effect else { return effect };
        if matches!(message.0, Body::Bypass(_)) {
            return Effect::Send { to, message };
        }
        let peer = self.peers.entry(to).or_default();
        peer.sent_at = now;
        let content = match &message.0 {
            Body::Gateway(Gateway::To(_, body) | Gateway::From(_, body)) => body,
            body => body,
        };
        match content {
            // Nothing is owed for these, and a leader sends them to hundreds.
            Body::Lease { .. } | Body::Reply(_) | Body::View(_, ToView::Parent(_)) => {}
            body if is_push(body) => {}
            Body::Leader(_, ToLeader::Sizes(_)) => {
                _ = peer.silent_since.get_or_insert(now + SILENT_FOR)
            }
            _ => peer.silent_since = Some(peer.silent_since.map_or(now, |since| since.min(now))),
        }
        match peer.via {
            Some((via, _)) => Effect::Send { to: via, message: onward(to, message.0).into() },
            None => Effect::Send { to, message },
        }
    }

    /// Gives a message's true sender and its content, unless it was only for this module.
    pub fn receive(
        &mut self,
        from: NodeId,
        body: Body,
        out: &mut Outbox,
    ) -> Option<(NodeId, Body)> {
        if let Some(peer) = self.peers.get_mut(&from) {
            if matches!(body, Body::Bypass(Bypass::Pong)) {
                peer.reached_at = Some(out.now);
                peer.via = None;
                if std::mem::take(&mut peer.is_reported) {
                    tracing::info!("the link to node {} works again", from.0);
                }
            }
            peer.has_answered_round &= is_push(&body);
            peer.silent_since.take_if(|_| peer.via.is_none() && !is_push(&body));
        }
        match body {
            Body::Bypass(Bypass::Ping) => out.send(from, Body::Bypass(Bypass::Pong)),
            Body::Bypass(Bypass::Pong) => {}
            Body::Bypass(Bypass::To(to, body)) => {
                out.send(to, Body::Bypass(Bypass::From(from, body)))
            }
            Body::Bypass(Bypass::From(sender, body)) => {
                return self.receive_through(from, sender, *body, out);
            }
            body => return Some((from, body)),
        }
        None
    }

    fn receive_through(
        &mut self,
        via: NodeId,
        sender: NodeId,
        body: Body,
        out: &mut Outbox,
    ) -> Option<(NodeId, Body)> {
        if let Body::Bypass(Bypass::Ping) = body {
            out.send(via, onward(sender, Body::Bypass(Bypass::Pong)));
            return None;
        }
        let peer = self.peers.entry(sender).or_default();
        // Without this pause, each end's last bypassed message would start the other's again.
        if peer.reached_at.is_none_or(|at| out.since(at) >= SILENT_FOR) {
            let is_proved = matches!(body, Body::Bypass(Bypass::Pong));
            if peer.via.is_none() {
                if is_proved && !std::mem::replace(&mut peer.has_answered_round, true) {
                    out.send(sender, Body::Bypass(Bypass::Ping));
                    out.send(via, ping(sender));
                    return None;
                }
                tracing::debug!("node {} is reached through node {} for now", sender.0, via.0);
            }
            let (way, _) = peer.via.get_or_insert((via, out.now));
            if is_proved {
                *way = via;
            }
            (peer.sent_at, peer.silent_since) = (out.now, None);
        }
        (!matches!(body, Body::Bypass(_))).then_some((sender, body))
    }

    /// No server runs on `node`, so there is no way to find.
    pub fn refused(&mut self, node: NodeId) {
        self.peers.remove(&node);
    }

    pub fn tick(&mut self, config: &Config, roster: &Roster, out: &mut Outbox) {
        let is_gone = |node| roster.members.get(&node).is_some_and(|member| !member.is_live());
        self.peers.retain(|&node, peer| {
            out.since(peer.sent_at) < if is_gone(node) { PINGED_FOR } else { UNUSED_FOR }
        });
        let mut sought = Vec::new();
        for (&node, peer) in &mut self.peers {
            if let Some((via, _)) = peer.via.filter(|it| out.since(it.1) >= REPORTED_AFTER)
                && !std::mem::replace(&mut peer.is_reported, true)
            {
                tracing::warn!("node {} can be reached only through node {}", node.0, via.0);
            }
            let is_wanted = out.since(peer.sent_at) < PINGED_FOR;
            let silence = peer.silent_since.filter(|_| is_wanted).map(|since| out.since(since));
            if (peer.via.is_some() || silence >= Some(PING_EVERY))
                && out.every(PING_EVERY, &mut peer.pinged_at)
            {
                out.send(node, Body::Bypass(Bypass::Ping));
                match peer.via {
                    _ if silence >= Some(SILENT_FOR) && !is_gone(node) => sought.push(node),
                    Some((via, _)) if silence.is_some() => out.send(via, ping(node)),
                    _ => {}
                }
            }
        }
        for node in sought {
            if let Some(via) = self.choose_way(node, config, roster, out) {
                out.send(via, ping(node));
            }
        }
    }

    /// Most often a node that is in touch already, since a new connection costs a handshake.
    fn choose_way(
        &self,
        to: NodeId,
        config: &Config,
        roster: &Roster,
        out: &mut Outbox,
    ) -> Option<NodeId> {
        let is_direct = |peer: &Peer| {
            peer.via.is_none() && peer.silent_since.is_none_or(|at| out.since(at) < SILENT_FOR)
        };
        let mut ways: Vec<NodeId> =
            self.peers.iter().filter(|(_, peer)| is_direct(peer)).map(|(&node, _)| node).collect();
        let known = config.nodes.iter().chain(roster.members.keys()).copied();
        let strangers = known.filter(|node| *node != out.me && !self.peers.contains_key(node));
        let strangers: Vec<NodeId> = strangers.collect();
        ways.extend(out.rng.choice(strangers));
        ways.retain(|&way| way != to);
        out.rng.choice(ways)
    }
}

/// It comes whether or not its sender hears anything.
fn is_push(body: &Body) -> bool {
    matches!(body, Body::View(_, ToView::Update { .. } | ToView::Patience(_)))
}

fn onward(to: NodeId, body: Body) -> Body {
    Body::Bypass(Bypass::To(to, Box::new(body)))
}

fn ping(to: NodeId) -> Body {
    onward(to, Body::Bypass(Bypass::Ping))
}
