//! Which of the nodes that may hold a second copy is asked to.
//!
//! Which those are is decided by [`Racks`](weir_core::Racks) alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{Incarnation, NodeId};

use super::race::Cause;
use crate::host::{Context, Host};
use crate::peers::{Peer, scatter};
use crate::room::Used;

/// Copies that no reader draws go to this many nodes. More would spread repair wider, and cost more
/// connections.
const PARTNERS: usize = 24;
/// Nodes whose fullness differs by less than this many 255ths are chosen by how busy they are.
const USED_STEP: u8 = 32;

/// What is against a node, with the worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_suspect: bool,
    is_nearly_full: bool,
    is_slow: bool,
    /// A later step's copies would fit, but would soon stall the first step's writers there.
    is_crowded: bool,
}

type Candidate = (Incarnation, Peer);

/// What is to be placed: a copy of this rank, beside those that these nodes have or are getting.
#[derive(Clone, Copy)]
pub struct Need<'a> {
    pub rank: u8,
    pub beside: &'a [NodeId],
    pub favoured: Option<&'a Favoured>,
}

/// The nodes on which some files are likely to be read. They can be changed until a copy is placed.
#[derive(Clone, Default)]
pub struct Favoured(Arc<Mutex<BTreeSet<NodeId>>>);

impl Favoured {
    pub fn set(&self, nodes: impl IntoIterator<Item = NodeId>) {
        *self.0.lock() = nodes.into_iter().collect();
    }

    /// Leaves only those that it has, if there are any.
    fn narrow(&self, nodes: &mut Vec<Candidate>) {
        let favoured = self.0.lock();
        let is_favoured = |(member, _): &Candidate| favoured.contains(&member.node());
        if nodes.iter().any(is_favoured) {
            nodes.retain(is_favoured);
        }
    }
}

/// The members that may hold it, whichever of the nodes beside it keeps its copy.
fn allowed<H: Host>(cx: &Context<H>, beside: &[NodeId]) -> Arc<[Incarnation]> {
    let with =
        |&other| cx.host.racks().next_holders(&[cx.id.home.node(), other], &cx.host.members());
    let both = |mut all: Vec<_>, next: Vec<_>| {
        all.retain(|member| next.contains(member));
        all
    };
    beside.iter().map(with).reduce(both).map_or_else(|| cx.host.second_holders(), Arc::from)
}

/// Those with least against them, and what that is.
fn fittest<H: Host>(
    cx: &Context<H>,
    Need { rank, beside, .. }: Need,
    is_avoided: impl Fn(Incarnation) -> bool,
) -> (Vec<Candidate>, Drawbacks) {
    let (members, nearly_full) = (allowed(cx, beside), cx.host.room().nearly_full(rank));
    let crowded = cx.host.room().crowded();
    let others = members.iter().filter(|&&it| !is_avoided(it));
    let peers = cx.node.peers.lock();
    let mut all: Vec<_> = others.map(|&member| (member, peers.get(member.node()))).collect();
    drop(peers);
    all.retain(|(_, peer)| !peer.refuses(rank, cx.now));
    let drawbacks = |(member, peer): &Candidate| Drawbacks {
        is_suspect: cx.host.is_suspect(member.node()),
        is_nearly_full: peer.used(cx.now) >= nearly_full,
        is_slow: peer.is_slow(cx.now) || cx.host.is_slow(member.node()),
        is_crowded: peer.used(cx.now) >= crowded,
    };
    let judged: Vec<_> = all.iter().map(|candidate| (drawbacks(candidate), *candidate)).collect();
    let least = judged.iter().map(|it| it.0).min().unwrap_or_default();
    (judged.into_iter().filter(|it| it.0 == least).map(|it| it.1).collect(), least)
}

/// Whether a reader's node that offers itself is as fit as any.
pub fn is_fit<H: Host>(cx: &Context<H>, need: Need, reader: Incarnation) -> bool {
    fittest(cx, need, |_| false).0.iter().any(|(member, _)| *member == reader)
}

/// Whether any node that may hold the copy has just said that it has no room for it.
pub fn is_any_full<H: Host>(cx: &Context<H>, Need { rank, beside, .. }: Need) -> bool {
    allowed(cx, beside).iter().any(|member| cx.peer(member.node()).refuses(rank, cx.now))
}

/// How full a chosen node may turn out to be, before it is worth choosing again. No limit is set
/// on a reader.
pub fn most_used<H: Host>(cx: &Context<H>, chosen: NodeId) -> Option<Used> {
    let peer = cx.peer(chosen);
    (!peer.is_reader(cx.now)).then(|| Used(peer.used(cx.now).0.saturating_add(USED_STEP)))
}

/// The expected reader, or else the emptiest and least busy of the recent readers or of this node's
/// partners, among those that are favoured. `race` is why there is to be a rival, which is no use if it is in trouble too.
///
/// If the expected reader is this node, the copy is for safety alone. It then keeps away from
/// readers, whose links are wanted for what they read.
pub fn choose<H: Host>(
    cx: &Context<H>,
    need: Need,
    expected: Option<NodeId>,
    race: Option<Cause>,
    is_avoided: impl Fn(Incarnation) -> bool,
) -> Option<Incarnation> {
    let (me, now) = (cx.node.settings.id, cx.now);
    let (mut nodes, drawbacks) = fittest(cx, need, is_avoided);
    let is_reader = |(_, peer): &Candidate| peer.is_reader(now);
    let is_useless = |cause| match cause {
        Cause::Stuck => drawbacks.is_suspect,
        Cause::Slow | Cause::Trial => {
            Drawbacks { is_crowded: false, ..drawbacks } != Drawbacks::default()
        }
    };
    if race.is_some_and(is_useless) {
        return None;
    } else if let Some((reader, _)) = nodes.iter().find(|(it, _)| Some(it.node()) == expected) {
        return Some(*reader);
    }
    need.favoured.inspect(|favoured| favoured.narrow(&mut nodes));
    if expected != Some(me) && nodes.iter().any(is_reader) {
        nodes.retain(is_reader);
    } else {
        if !nodes.iter().all(is_reader) {
            nodes.retain(|node| !is_reader(node));
        }
        nodes.sort_by_cached_key(|(member, _)| scatter((me, member.node())));
        nodes.truncate(PARTNERS);
    }
    let burden = |(member, peer): &Candidate| {
        (peer.used(now).0 / USED_STEP, cx.host.load(member.node()), peer.picked_at)
    };
    let (chosen, _) = nodes.into_iter().min_by_key(burden)?;
    cx.node.peers.lock().get_mut(chosen.node()).picked_at = now;
    Some(chosen)
}
