//! What a file can look at, and what it can ask to have done. None of these calls waits.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use weir_core::{GenId, Incarnation, NodeId, Racks, Sum};

use crate::error::{ReadError, RepairError};
use crate::eviction::Awaited;
use crate::message::{Message, Purpose};
use crate::node::Node;
use crate::peers::Peer;
use crate::room::{Class, Room};

/// Once a link has been quiet for this long, the host suspects its peer and keeps tending its files.
pub const SILENT: Duration = Duration::from_millis(800);
/// How soon something that could not be done is tried again.
pub const RETRY: Duration = Duration::from_millis(100);

/// One node, as its files see it.
pub trait Host: Sized {
    type Blob: Blob;
    type Link: Link;

    fn node(&self) -> &Node;
    /// Since the server started, on a steady clock.
    fn now(&self) -> Duration;

    /// None while this node is not a member.
    fn me(&self) -> Option<Incarnation>;
    /// The members that may be given new copies.
    fn members(&self) -> Arc<[Incarnation]>;
    /// Those of them that may hold the second copy of a file which is written here.
    fn second_holders(&self) -> Arc<[Incarnation]>;
    fn racks(&self) -> Arc<Racks>;

    /// Whether the cluster [passes it over](weir_core::Roster::slow).
    fn is_slow(&self, _node: NodeId) -> bool {
        false
    }
    fn is_retired(&self, who: Incarnation) -> bool;
    /// Whether its latest incarnation is live, even if it is being drained.
    fn is_member(&self, node: NodeId) -> bool;

    /// The least used link to `peer`. It takes messages at once, even while it is being made.
    fn link_to(&self, peer: NodeId) -> Arc<Self::Link>;
    /// A link for a message that is not worth a new connection.
    fn open_link(&self, peer: NodeId) -> Option<Arc<Self::Link>>;
    /// How many files are using links with `peer`.
    fn load(&self, peer: NodeId) -> usize;
    /// Whether `peer` has lately refused a call or been silent, and has not been heard since.
    fn is_suspect(&self, peer: NodeId) -> bool;

    fn room(&self) -> Room;
    /// An empty blob. Unless it is a cache, it replaces any that the store has for `id`.
    fn create(&self, id: GenId, class: Class) -> Arc<Self::Blob>;
    /// Has the store forget its blob. The bytes stay for as long as somebody has it.
    fn discard(&self, id: GenId);
}

/// A sparse file in a node's store.
pub trait Blob {
    /// Consecutive bytes, which stay as they are.
    type Bytes: Default;

    fn count(bytes: &Self::Bytes) -> u64;
    /// Holes included.
    fn size(&self) -> u64;
    /// Where its first hole or absent byte is.
    fn prefix(&self) -> u64;
    fn present(&self, range: Range<u64>) -> Vec<Range<u64>>;
    /// As far as the first absent byte. None if some must first be [loaded](Effect::Load).
    fn bytes(&self, range: Range<u64>) -> Option<Self::Bytes>;
    /// False if the new end falls inside spilled bytes.
    fn resize(&self, len: u64) -> bool;
    fn seal(&self) -> Sum;
    fn set_class(&self, class: Class);
    /// Tells a cache whether anybody has it open, and what they wait for.
    fn set_awaited(&self, awaited: Option<Awaited>);
}

/// A connection. It delivers in order until it dies, and never resends.
pub trait Link {
    fn peer(&self) -> NodeId;
    fn is_dead(&self) -> bool;
    /// How long the peer has been silent, though it was pinged.
    fn quiet(&self) -> Duration;
    fn moved(&self) -> Moved;
    /// Whether this end is behind: bytes have come and lie unread, or could be sent and have not been.
    fn lags(&self) -> bool;
}

/// What a link has carried, for all its files.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moved {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

pub type Bytes<H> = <<H as Host>::Blob as Blob>::Bytes;
pub type Answer<H> = Result<Bytes<H>, ReadError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// For watching a peer, and for trying again.
    Tick,
    /// For watching a second that has no time to lose.
    QuickTick,
    /// How long a copy goes unused before it may [rest](crate::File::resting).
    Rest,
    /// How long a cache outlives its last reader, unless its memory is needed first.
    Linger,
    /// The longest that a quick writer's bytes wait to be sent with its next ones.
    Batch,
}

impl Timer {
    pub const ALL: [Self; 5] = [Self::Tick, Self::QuickTick, Self::Rest, Self::Linger, Self::Batch];

    pub const fn delay(self) -> Duration {
        Duration::from_millis([50, 20, 1000, 60_000, 1][self as usize])
    }
}

/// What the host is to do, in this order. Each names the call on [`File`](crate::File) that follows.
pub enum Effect<H: Host> {
    Send(Arc<H::Link>, Message),
    /// Call `transmit` when the link can take more.
    Ready(Arc<H::Link>),
    /// Send these on the link that is being transmitted on. The peer calls `landing_place`.
    Frames {
        purpose: Purpose,
        offset: u64,
        bytes: Bytes<H>,
    },
    /// Call `timer_rang`.
    Timer(Timer),
    /// Tend this other file.
    Wake(GenId),
    /// Read from disk, and call `loaded`.
    Load {
        token: u64,
        blob: Arc<H::Blob>,
        range: Range<u64>,
    },
    /// Wait until these could be written and call `found_room`, unless `awaits_room` ends first.
    AwaitRoom {
        purpose: Purpose,
        blob: Arc<H::Blob>,
        range: Range<u64>,
    },
    /// Ask the catalog who holds it now, and call `located`.
    Locate,
    /// Tell the catalog that this node keeps a copy, which is whole if there is a sum.
    Holding(Option<Sum>),
    /// Tell the catalog that this node has lost or given up its copy.
    Dropped,
    /// Answer the read that was parked under this token.
    Answer(u64, Answer<H>),
    Repaired(Result<(), RepairError>),
    /// Nothing is left of this file. A later event needs a new one.
    Forget,
}

/// One visit to a file: the host, the time, and the effects so far.
pub struct Context<'a, H: Host> {
    pub(crate) host: &'a H,
    pub(crate) node: &'a Node,
    pub(crate) id: GenId,
    pub(crate) now: Duration,
    pub(crate) effects: SmallVec<[Effect<H>; 2]>,
    pub(crate) timers: [bool; Timer::ALL.len()],
}

impl<'a, H: Host> Context<'a, H> {
    pub fn new(host: &'a H, id: GenId) -> Self {
        let (effects, timers) = Default::default();
        Self { host, node: host.node(), id, now: host.now(), effects, timers }
    }

    pub(crate) fn emit(&mut self, effect: Effect<H>) {
        self.effects.push(effect);
    }

    pub(crate) fn send(&mut self, link: &Arc<H::Link>, message: Message) {
        self.emit(Effect::Send(link.clone(), message));
    }

    /// Sets a timer, unless it is set already.
    pub(crate) fn set(&mut self, timer: Timer) {
        self.timers[timer as usize] = true;
    }

    pub(crate) fn since(&self, then: Duration) -> Duration {
        self.now.saturating_sub(then)
    }

    pub(crate) fn peer(&self, node: NodeId) -> Peer {
        self.node.peers.lock().get(node)
    }

    /// Whether `who` is a member, and not this node.
    pub(crate) fn is_other(&self, who: Incarnation) -> bool {
        who.node() != self.node.settings.id && !self.host.is_retired(who)
    }
}
