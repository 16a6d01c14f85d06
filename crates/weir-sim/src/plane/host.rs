//! One server's data plane, as its files see it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use weir_core::{Core, GenId, Incarnation, NodeId, Roster};
use weir_data_logic::room::{Class, Room};
use weir_data_logic::{Answer, File, Host, Node, Resting, Settings};

use super::link::{Link, Links};
use super::store::{Blob, News, Store};
use crate::world::Pid;

pub struct Plane {
    pub pid: Pid,
    pub node: Node,
    pub store: Rc<Store>,
    pub links: Links,
    pub started_at: Duration,
    pub now: Cell<Duration>,
    pub me: Cell<Option<Incarnation>>,
    /// None if the roster has changed since it was last looked at.
    pub known: RefCell<Option<Known>>,
    pub awake: RefCell<BTreeMap<GenId, Awake>>,
    pub resting: RefCell<BTreeMap<GenId, Resting<Self>>>,
    /// For the reads that were parked, until their programs take them.
    pub answers: RefCell<BTreeMap<u64, Answer<Self>>>,
    /// How many of its files' bytes have arrived, wanted or not, but for frames that were missed by chance.
    pub received_bytes: Cell<u64>,
}

#[derive(Default)]
pub struct Awake {
    pub file: File<Plane>,
    pub bound: Vec<Arc<Link>>,
}

pub struct Known {
    roster: Roster,
    members: Arc<[Incarnation]>,
    second_holders: Arc<[Incarnation]>,
    racks: Arc<weir_core::Racks>,
}

impl Known {
    pub fn of(core: &Core, node: NodeId) -> Self {
        let members: Arc<[_]> = core.roster().staying().collect();
        let racks = Arc::new(core.racks().clone());
        let second_holders = racks.next_holders(&[node], &members).into();
        Self { roster: core.roster().clone(), members, second_holders, racks }
    }
}

impl Plane {
    pub fn new(pid: Pid, settings: Settings, started_at: Duration) -> Self {
        let (store, links, now, me, known, awake, resting, answers, received_bytes) =
            Default::default();
        let node = Node::new(settings);
        Self {
            pid,
            node,
            store,
            links,
            started_at,
            now,
            me,
            known,
            awake,
            resting,
            answers,
            received_bytes,
        }
    }

    pub fn look<R>(&self, id: GenId, look: impl FnOnce(&File<Self>) -> R) -> Option<R> {
        match self.awake.borrow().get(&id) {
            Some(awake) => Some(look(&awake.file)),
            None => Some(look(&File::woken(self.resting.borrow().get(&id)?))),
        }
    }

    fn known<R>(&self, look: impl FnOnce(&Known) -> R) -> R {
        look(self.known.borrow().as_ref().expect("it is set before each visit"))
    }
}

impl Host for Plane {
    type Blob = Blob;
    type Link = Link;

    fn node(&self) -> &Node {
        &self.node
    }

    fn now(&self) -> Duration {
        self.now.get() - self.started_at
    }

    fn me(&self) -> Option<Incarnation> {
        self.me.get()
    }

    fn members(&self) -> Arc<[Incarnation]> {
        self.known(|known| known.members.clone())
    }

    fn racks(&self) -> Arc<weir_core::Racks> {
        self.known(|known| known.racks.clone())
    }

    fn second_holders(&self) -> Arc<[Incarnation]> {
        self.known(|known| known.second_holders.clone())
    }

    fn is_retired(&self, who: Incarnation) -> bool {
        self.known(|known| known.roster.is_retired(who))
    }

    fn is_member(&self, node: NodeId) -> bool {
        self.known(|known| known.roster.members.get(&node).is_some_and(|member| member.is_live()))
    }

    fn link_to(&self, peer: NodeId) -> Arc<Link> {
        self.links.to(self.pid, peer)
    }

    fn open_link(&self, peer: NodeId) -> Option<Arc<Link>> {
        self.links.with(peer).into_iter().next()
    }

    fn load(&self, peer: NodeId) -> usize {
        self.links.with(peer).iter().map(|link| link.bound.borrow().len()).sum()
    }

    fn is_suspect(&self, peer: NodeId) -> bool {
        self.links.suspected_until.borrow().get(&peer).is_some_and(|&until| self.now.get() < until)
    }

    fn room(&self) -> Room {
        self.store.room()
    }

    fn create(&self, id: GenId, class: Class) -> Arc<Blob> {
        self.store.news.borrow_mut().extend((class != Class::Cache).then_some(News::Created(id)));
        self.store.create(id, class)
    }

    fn discard(&self, id: GenId) {
        self.store.news.borrow_mut().push(News::Discarded(id));
    }
}
