//! One end of a connection for files' bytes, and all that a server has.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use weir_core::{GenId, NodeId};
use weir_data_logic::Moved;
use weir_data_logic::message::{Message, Purpose};

use super::content::Part;
use crate::world::Pid;

/// Two, so that one file's messages can overtake each other as they can between servers.
const MAX_DIALLED: usize = 2;

pub enum Packet {
    Message(GenId, Message),
    Frame(GenId, Purpose, Part),
}

pub struct Link {
    pub owner: Pid,
    pub peer: NodeId,
    is_dialled: bool,
    /// None until the peer has accepted.
    pub far_end: RefCell<Option<Weak<Self>>>,
    pub is_dead: Cell<bool>,
    pub quiet: Cell<Duration>,
    pub moved: Cell<Moved>,
    pub bound: RefCell<BTreeSet<GenId>>,
    /// The files that have bytes to send, in turn, and whether one's turn is scheduled.
    pub ready: RefCell<VecDeque<GenId>>,
    pub is_sending: Cell<bool>,
    /// What has been sent and not read, each with when it may arrive.
    pub pipe: RefCell<VecDeque<(Duration, Packet)>>,
    pub piped_bytes: Cell<u64>,
    pub is_carrying: Cell<bool>,
    /// The thread that works its owner's links is getting no core.
    is_starved: Rc<Cell<bool>>,
}

#[derive(Default)]
pub struct Links {
    open: RefCell<BTreeMap<NodeId, Vec<Arc<Link>>>>,
    pub suspected_until: RefCell<BTreeMap<NodeId, Duration>>,
    /// When this node's network has sent all that it has been given.
    pub busy_until: Cell<Duration>,
    /// And when it has taken in all that is on its way.
    pub receiving_until: Cell<Duration>,
    pub is_watched: Cell<bool>,
    pub is_starved: Rc<Cell<bool>>,
}

impl Packet {
    pub fn bytes(&self) -> u64 {
        32 + if let Self::Frame(_, _, part) = self { part.count() } else { 0 }
    }
}

impl Link {
    pub fn count(&self, sent_bytes: u64, received_bytes: u64) {
        let Moved { sent_bytes: sent, received_bytes: received } = self.moved.get();
        self.moved.set(Moved {
            sent_bytes: sent + sent_bytes,
            received_bytes: received + received_bytes,
        });
    }

    /// Unless it has yet to be made, or has gone.
    pub fn far_end(&self) -> Option<Arc<Self>> {
        self.far_end.borrow().as_ref()?.upgrade().filter(|end| !end.is_dead.get())
    }
}

impl Links {
    pub fn all(&self) -> Vec<Arc<Link>> {
        self.open.borrow().values().flatten().cloned().collect()
    }

    pub fn with(&self, peer: NodeId) -> Vec<Arc<Link>> {
        self.open.borrow().get(&peer).cloned().unwrap_or_default()
    }

    pub fn add(&self, owner: Pid, peer: NodeId, far_end: Option<Weak<Link>>) -> Arc<Link> {
        let (is_dead, quiet, moved, bound, ready, is_sending) = Default::default();
        let (pipe, piped_bytes, is_carrying) = Default::default();
        let (is_dialled, far_end) = (far_end.is_none(), RefCell::new(far_end));
        #[rustfmt::skip]
        let link = Arc::new(Link {
            owner, peer, is_dialled, far_end, is_dead, quiet, moved, bound, ready, is_sending, pipe,
            piped_bytes, is_carrying, is_starved: self.is_starved.clone(),
        });
        self.open.borrow_mut().entry(peer).or_default().push(link.clone());
        link
    }

    pub fn remove(&self, link: &Arc<Link>) {
        self.open.borrow_mut().entry(link.peer).or_default().retain(|it| !Arc::ptr_eq(it, link));
    }

    pub fn to(&self, owner: Pid, peer: NodeId) -> Arc<Link> {
        let dialled = Vec::from_iter(self.with(peer).into_iter().filter(|link| link.is_dialled));
        let least_used = dialled.iter().min_by_key(|link| link.bound.borrow().len());
        let will_do =
            |link: &&Arc<Link>| link.bound.borrow().is_empty() || dialled.len() >= MAX_DIALLED;
        least_used.filter(will_do).cloned().unwrap_or_else(|| self.add(owner, peer, None))
    }
}

impl weir_data_logic::Link for Link {
    fn peer(&self) -> NodeId {
        self.peer
    }

    fn is_dead(&self) -> bool {
        self.is_dead.get()
    }

    fn quiet(&self) -> Duration {
        self.quiet.get()
    }

    fn moved(&self) -> Moved {
        self.moved.get()
    }

    fn lags(&self) -> bool {
        self.is_starved.get()
    }
}
