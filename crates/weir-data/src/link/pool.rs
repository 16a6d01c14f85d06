//! The links to each peer: none until one is needed, and several when one would be crowded.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::NodeId;

use super::Link;
use super::intake::Intake;
use crate::engine::Engine;

/// Each end of a connection is worked by one core at a time, which limits its speed.
const MAX_DIALLED: usize = 4;
/// Links to many peers keep the cores busy as it is, and each more would cost a handshake.
const AMPLE_LINKS: usize = 32;
/// Long enough that a silent node is not tried again and again before it is retired.
const SUSPICION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Links {
    open: Mutex<HashMap<NodeId, Vec<Arc<Link>>>>,
    /// When each peer last refused a call or was found silent, unless it has been heard since.
    suspects: Mutex<HashMap<NodeId, Instant>>,
    pub(super) intake: Intake,
}

impl Links {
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
    pub fn to(&self, engine: &Arc<Engine>, peer: NodeId) -> Arc<Link> {
        let mut open = self.open.lock();
        let most = (AMPLE_LINKS / open.len().max(1)).clamp(1, MAX_DIALLED);
        let links = open.entry(peer).or_default();
        let usable = || links.iter().filter(|link| link.dialled && !link.is_dead());
        if let Some((load, link)) = usable().map(|link| (link.load(), link)).min_by_key(|x| x.0)
            && (load == 0 || usable().count() >= most)
        {
            return link.clone();
        }
        let link = Link::new(engine, peer, true);
        links.push(link.clone());
        engine.spawn_link(link.clone().run(None));
        link
    }
}
