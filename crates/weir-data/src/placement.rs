//! Where a second copy goes when no reader's node has offered itself.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::{Incarnation, NodeId};

use crate::Folder;
use crate::engine::Engine;

/// A node that has read one of this home's files is likely to read the next.
const AFFINITY: Duration = Duration::from_secs(10);
const FULL_FOR: Duration = Duration::from_millis(300);
/// Other copies go to this many nodes. More would spread repair wider, and cost more connections.
const PARTNERS: usize = 16;

/// Past this many, all are forgotten and learnt again.
const MAX_SERIES: usize = 4096;
const MAX_FOLDERS: usize = 4096;

#[derive(Default)]
pub struct Placement {
    peers: Mutex<HashMap<NodeId, Peer>>,
    /// Who was first to read each series' latest file, and whether it was for the one before too.
    series: Mutex<HashMap<u64, (NodeId, bool)>>,
    /// The node that last said that it expects to read each folder.
    folders: Mutex<HashMap<Folder, NodeId>>,
}

#[derive(Default)]
struct Peer {
    read_at: Option<Instant>,
    full_at: Option<Instant>,
    /// The latest step that it had no room for. It keeps more room for later ones.
    full_rank: u8,
    picked_at: Option<Instant>,
}

impl Placement {
    pub fn has_read(&self, node: NodeId) {
        self.peers.lock().entry(node).or_default().read_at = Some(Instant::now());
    }

    pub fn was_first_to_read(&self, node: NodeId, series: u64) {
        let mut all = self.series.lock();
        if all.len() >= MAX_SERIES {
            all.clear();
        }
        let is_habit = all.get(&series).is_some_and(|last| last.0 == node);
        all.insert(series, (node, is_habit));
    }

    /// The node that keeps reading this series, and so is expected to read its next file.
    pub fn regular_reader(&self, series: u64) -> Option<NodeId> {
        self.series.lock().get(&series).and_then(|&(node, is_habit)| is_habit.then_some(node))
    }

    pub fn expects(&self, node: NodeId, folders: &[Folder]) {
        let mut all = self.folders.lock();
        if all.len() >= MAX_FOLDERS {
            all.clear();
        }
        all.extend(folders.iter().take(MAX_FOLDERS).map(|&folder| (folder, node)));
    }

    pub fn reader_of(&self, folder: Folder) -> Option<NodeId> {
        self.folders.lock().get(&folder).copied()
    }

    pub fn is_full(&self, node: NodeId, rank: u8) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(node).or_default();
        if !peer.is_full(rank.saturating_add(1)) {
            (peer.full_at, peer.full_rank) = (Some(Instant::now()), rank);
        }
    }
}

impl Peer {
    fn is_full(&self, rank: u8) -> bool {
        rank <= self.full_rank && self.full_at.is_some_and(|at| at.elapsed() < FULL_FOR)
    }
}

/// The same on every call, and unrelated from one pair to the next.
pub fn scatter(pair: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    pair.hash(&mut hasher);
    hasher.finish()
}

impl Engine {
    /// The expected reader, or the least busy of the recent readers, or else of this node's partners.
    ///
    /// If the expected reader is this node, the copy is for safety alone. It then keeps away from
    /// readers, whose links are wanted for what they read.
    pub fn pick_second(
        &self,
        rank: u8,
        expected: Option<NodeId>,
        is_avoided: impl Fn(Incarnation) -> bool,
    ) -> Option<Incarnation> {
        let (me, now) = (self.net.me()?, Instant::now());
        let mut nodes = self.catalog.candidates().to_vec();
        nodes.retain(|&node| node.node() != me && !is_avoided(node));
        let mut peers = self.placement.peers.lock();
        nodes.retain(|node| !peers.get(&node.node()).is_some_and(|peer| peer.is_full(rank)));
        let has_read = |node: &Incarnation| {
            let read_at = peers.get(&node.node()).and_then(|peer| peer.read_at);
            read_at.is_some_and(|at| now - at < AFFINITY)
        };
        let is_trusted = |node: &Incarnation| !self.links.is_suspect(node.node());
        if nodes.iter().any(is_trusted) {
            nodes.retain(is_trusted);
        }
        if let Some(&reader) = nodes.iter().find(|node| Some(node.node()) == expected) {
            return Some(reader);
        } else if expected != Some(me) && nodes.iter().any(has_read) {
            nodes.retain(has_read);
        } else {
            if !nodes.iter().all(has_read) {
                nodes.retain(|node| !has_read(node));
            }
            nodes.sort_by_cached_key(|node| scatter((me, node.node())));
            nodes.truncate(PARTNERS);
        }
        let picked_at = |node| peers.get(&node).and_then(|peer| peer.picked_at);
        let busyness = |node: &Incarnation| (self.links.load(node.node()), picked_at(node.node()));
        let picked = nodes.into_iter().min_by_key(busyness)?;
        peers.entry(picked.node()).or_default().picked_at = Some(now);
        Some(picked)
    }
}
