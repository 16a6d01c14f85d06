//! All the files that grow here.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use dashmap::DashMap;
use weir_core::GenId;
use weir_node::Node;

use crate::eager::Eager;
use crate::files::named::Named;
use crate::growing::file::{GrowingFile, GrowingFiles, Slot};
use crate::growing::night_record::Events;
use crate::growing::pace::Pace;
use crate::growing::wakings::Waking;
use crate::weak_collections::WeakMap;

/// What a node needs to keep track of a growing file.
const AWAKE_BYTES: u64 = 8 << 10;
const RESTING_BYTES: u64 = 2 << 10;
/// What it has for that beside what its store can give up.
const SPARE_BYTES: u64 = 40 << 20;
/// A small store leaves the heap more of the allowance, as its buffers are small too.
const SMALL_STORE_BYTES: u64 = 80 << 20;
/// That falls to this, for one that can give up nothing.
const FULL_STORE_BYTES: u64 = 47 << 20;
/// The catalog takes from the same room once it has this much, which covers these files' own names.
const CATALOG_BYTES: u64 = 24 << 20;
/// Handles cost more if each is of another file. So above this estimate, the process must have this much left.
const TRUSTED_BYTES: u64 = 60 << 20;
const LEFT_BYTES: usize = 16 << 20;

/// The heap's room for these files, if the store gives up `given_bytes`. What a larger store gives beyond
/// half of `--memory` is left for all else that a busy server has on its heap.
fn room_bytes(node: &Node, given_bytes: u64) -> u64 {
    let small_bytes = (FULL_STORE_BYTES + given_bytes / 2 * 3).min(SMALL_STORE_BYTES);
    small_bytes.max(SPARE_BYTES + given_bytes.min(node.net().settings().memory_bytes / 2))
}

fn most_awake(node: &Node) -> usize {
    (room_bytes(node, node.net().settings().memory_bytes) / AWAKE_BYTES / 16) as usize
}

impl Slot {
    fn awake(&self) -> Option<&Arc<GrowingFile>> {
        if let Self::Awake(growing) = self { Some(growing) } else { None }
    }
}

impl GrowingFiles {
    pub fn new(
        node: &Node,
        eager: &Eager,
        events: &Arc<Events>,
        named: &Arc<WeakMap<Named>>,
    ) -> Arc<Self> {
        let files = Arc::new(Self {
            node: node.clone(),
            runtime: tokio::runtime::Handle::current(),
            eager: eager.clone(),
            events: events.clone(),
            named: named.clone(),
            by_id: DashMap::new(),
            added: Arc::default(),
            awake: Default::default(),
            resting: 0.into(),
            wakings: Default::default(),
            last_rested: None.into(),
            unlogged_sizes: DashMap::new(),
            followers: DashMap::new(),
            followed_rules: Default::default(),
            commits: Pace::new(most_awake(node)),
            failures: Pace::new(most_awake(node)),
        });
        files.follow_catalog();
        files.follow_rules();
        files.listen_for_marks();
        files
    }

    /// Wakes it if it rests.
    pub fn get(self: &Arc<Self>, id: GenId) -> Option<Arc<GrowingFile>> {
        let awake = self.by_id.get(&id)?.awake().cloned();
        awake.or_else(|| self.wake(id))
    }

    pub fn contains(&self, id: GenId) -> bool {
        self.by_id.contains_key(&id)
    }

    /// How many there are, if this node's memory can keep track of no more.
    pub fn crowd(&self) -> Option<u64> {
        (!self.fits(self.heap_bytes(), 0)).then(|| self.by_id.len() as u64)
    }

    /// Whether the heap has room for `bytes` more than these files and the catalog take.
    pub fn has_room_beside(&self, bytes: u64) -> bool {
        self.fits(bytes, self.heap_bytes())
    }

    /// The same for so many resting files, which are to be awake together. They leave as much again for others'
    /// new files.
    pub fn room_to_wake(&self, count: usize) -> Option<Waking> {
        self.wakings.reserve(count, |total| self.has_room_beside(2 * total as u64 * AWAKE_BYTES))
    }

    /// As [`Self::has_room_beside`], beside the catalog alone, for what each of these files may bring with it.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.fits(bytes, 0) && (bytes < TRUSTED_BYTES || self.node.is_below_limit_by(LEFT_BYTES))
    }

    /// The others have limits of their own, so a little always fits.
    fn fits(&self, bytes: u64, other_bytes: u64) -> bool {
        let catalog_bytes = || (self.node.footprint().bytes() as u64).saturating_sub(CATALOG_BYTES);
        bytes < CATALOG_BYTES
            || bytes + other_bytes + catalog_bytes()
                < room_bytes(&self.node, self.node.spare_bytes())
    }

    fn heap_bytes(&self) -> u64 {
        let (all, resting) = (self.by_id.len() as u64, self.resting.load(Relaxed));
        all.saturating_sub(resting) * AWAKE_BYTES + resting * RESTING_BYTES
    }

    /// Beyond this many, those that can are laid to rest.
    pub(super) fn most_awake(&self) -> usize {
        most_awake(&self.node)
    }

    pub(super) fn all_awake(&self) -> Vec<Arc<GrowingFile>> {
        self.by_id.iter().filter_map(|slot| slot.awake().cloned()).collect()
    }

    /// Those at or below `top`. Each wakes only when its turn comes.
    pub fn within(self: &Arc<Self>, top: &[u8]) -> impl Iterator<Item = Arc<GrowingFile>> {
        let is_within = |slot: &Slot| match slot {
            Slot::Awake(growing) => growing.named.path().is_within(top),
            Slot::Resting(resting) => resting.path.is_within(top),
        };
        let ids = Vec::from_iter(self.by_id.iter().filter(|it| is_within(it)).map(|it| *it.key()));
        ids.into_iter().filter_map(|id| self.get(id))
    }

    /// How much of a generation this node has shown to be safe, if the log may not know.
    pub fn safe_bytes(&self, id: GenId) -> Option<u64> {
        let growing = self
            .by_id
            .get(&id)
            .map(|slot| slot.awake().map_or(0, |it| it.writer.progress().safe_bytes));
        growing.or_else(|| Some(*self.unlogged_sizes.get(&id)?))
    }
}
