//! The links to each peer: none until one is needed, and several when one would be crowded.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::NodeId;
use weir_net::Net;

use super::intake::Intake;
use super::{Link, Users};
use crate::tasks::Tasks;

/// Each end of a connection is worked by one core at a time, which limits its speed.
const MAX_DIALLED: usize = 4;
/// Links to many peers keep the cores busy as it is, and each more would cost a handshake.
const AMPLE_LINKS: usize = 32;
/// Long enough that a silent node is not tried again and again before it is retired.
const SUSPICION: Duration = Duration::from_secs(10);

pub struct Links {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub new_bytes: AtomicU64,
    /// Frames that arrived damaged.
    pub damaged: AtomicU64,
    /// Numbers the calls.
    pub(super) calls: AtomicU64,
    pub(super) net: Net,
    pub(super) tasks: Tasks,
    pub(super) users: Box<dyn Users>,
    open: Mutex<HashMap<NodeId, Vec<Arc<Link>>>>,
    /// When each peer last refused a call or was found silent, unless it has been heard since.
    suspects: Mutex<HashMap<NodeId, Instant>>,
    pub(super) intake: Intake,
}

impl Links {
    pub fn new(net: Net, tasks: Tasks, users: Box<dyn Users>) -> Self {
        let (sent_bytes, received_bytes, new_bytes, damaged, calls, open, suspects, intake) =
            Default::default();
        Self {
            sent_bytes,
            received_bytes,
            new_bytes,
            damaged,
            calls,
            net,
            tasks,
            users,
            open,
            suspects,
            intake,
        }
    }

    pub fn all(&self) -> Vec<Arc<Link>> {
        self.open.lock().values().flatten().cloned().collect()
    }

    pub(super) fn add(&self, link: Arc<Link>) {
        self.open.lock().entry(link.peer).or_default().push(link);
    }

    pub(super) fn remove(&self, link: &Link) {
        if let Entry::Occupied(mut links) = self.open.lock().entry(link.peer) {
            links.get_mut().retain(|other| !std::ptr::eq(&**other, link));
            if links.get().is_empty() {
                links.remove();
            }
        }
    }

    /// A link for a message that is not worth a new connection.
    pub fn any_with(&self, peer: NodeId) -> Option<Arc<Link>> {
        self.open.lock().get(&peer)?.first().cloned()
    }

    /// How many files are using links with `peer`.
    pub fn load(&self, peer: NodeId) -> usize {
        self.open.lock().get(&peer).into_iter().flatten().map(|link| link.load()).sum()
    }

    pub(super) fn suspect(&self, peer: NodeId) {
        self.suspects.lock().insert(peer, Instant::now());
    }

    pub(super) fn acquit(&self, peer: NodeId) {
        self.suspects.lock().remove(&peer);
    }

    pub fn is_suspect(&self, peer: NodeId) -> bool {
        self.suspects.lock().get(&peer).is_some_and(|since| since.elapsed() < SUSPICION)
    }
}

impl Link {
    fn load(&self) -> usize {
        self.queue.lock().bound.len()
    }
}

impl Links {
    /// The least used link to `peer`. It takes messages at once, even while it is being dialled.
    pub fn to(self: &Arc<Self>, peer: NodeId) -> Arc<Link> {
        let mut open = self.open.lock();
        let most = (AMPLE_LINKS / open.len().max(1)).clamp(1, MAX_DIALLED);
        let links = open.entry(peer).or_default();
        let usable = || links.iter().filter(|link| link.dialled && !link.is_dead());
        if let Some((load, link)) = usable().map(|link| (link.load(), link)).min_by_key(|x| x.0)
            && (load == 0 || usable().count() >= most)
        {
            return link.clone();
        }
        let link = Link::new(self, peer, true);
        links.push(link.clone());
        self.tasks.spawn_link(link.clone().run(None));
        link
    }
}
