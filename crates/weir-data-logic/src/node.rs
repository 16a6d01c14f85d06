//! What all the files on one node share.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use weir_core::{GenId, NodeId};

use crate::closed::Closed;
use crate::lateness::Lateness;
use crate::peers::Peers;
use crate::turns::Turns;
use crate::unsent::Unsent;

/// All fetches together read ahead by at most this fraction of the node's memory.
const READ_AHEAD_SHARE: u64 = 8;
/// What is refused for want of room is tried again well within this time.
const LACKING_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Settings {
    pub id: NodeId,
    pub memory_bytes: u64,
    /// How long the cluster lets a member be silent.
    pub timeout: Duration,
}

pub struct Node {
    pub settings: Settings,
    /// Second copies that were started again on another node.
    pub seconds_replaced: AtomicU64,
    /// Frames that arrived damaged, and copies found damaged on disk.
    pub damaged: AtomicU64,
    /// Copies whose sum was not the home's, though each frame had its own. Only a bug makes one.
    pub wrong_copies: AtomicU64,
    /// How many [`Timer::Linger`](crate::Timer::Linger)s are set. The host counts them.
    pub lingering: AtomicU64,
    /// Whether the overflow makes room here as a copy grows. The host sets it.
    pub is_overflowing: AtomicBool,
    pub unsent: Unsent,
    pub(crate) peers: Mutex<Peers>,
    pub(crate) lateness: Mutex<Lateness>,
    pub(crate) slices: Mutex<crate::habit::Habit>,
    pub(crate) closed: Closed,
    /// Files that have lately found no room for a second copy.
    pub(crate) unplaced: Mutex<BTreeSet<GenId>>,
    /// Reads whose bytes are being fetched, and those that asked before their bytes were written.
    pub(crate) reads: Turns,
    pub(crate) early_reads: Turns,
    /// Small caches that are locked in memory.
    pub(crate) locked: Turns,
    pub(crate) repairs_in: Turns,
    pub(crate) repairs_out: Turns,
    /// Each fetch that programs are reading through has a clone.
    pub(crate) fetches: Arc<()>,
    tokens: AtomicU64,
    /// When it first became a member.
    joined_at: OnceLock<Duration>,
}

impl Node {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            seconds_replaced: 0.into(),
            damaged: 0.into(),
            wrong_copies: 0.into(),
            lingering: 0.into(),
            is_overflowing: false.into(),
            unsent: Unsent::new(settings.memory_bytes),
            peers: Mutex::default(),
            lateness: Mutex::default(),
            slices: Mutex::default(),
            closed: Closed::default(),
            unplaced: Mutex::default(),
            reads: Turns::default(),
            early_reads: Turns::default(),
            locked: Turns::default(),
            repairs_in: Turns::default(),
            repairs_out: Turns::default(),
            fetches: Arc::default(),
            tokens: 1.into(),
            joined_at: OnceLock::new(),
        }
    }

    /// The host calls this whenever its roster has changed.
    pub fn note_roster(&self, is_member: bool, now: Duration) {
        if is_member {
            self.joined_at.get_or_init(|| now);
        }
    }

    /// When a whole cluster starts, its holders may have yet to join and claim their copies.
    pub fn may_be_starting(&self, now: Duration) -> bool {
        now < self.joined_at.get().copied().unwrap_or_default() + self.settings.timeout
    }

    /// What programs here are likely to read of another node's file of this size, if that is only a slice.
    pub fn expected_slice(&self, bytes: u64) -> Option<std::ops::Range<u64>> {
        self.slices.lock().expect(bytes)
    }

    /// A number that this node has not used before, and greater than all that it has.
    pub fn token(&self) -> u64 {
        self.tokens.fetch_add(1, Relaxed)
    }

    /// One of its timers has rung `late`.
    pub fn rang_late(&self, now: Duration, late: Duration) {
        self.peers.lock().slack.learn(now, late);
    }

    /// The nodes that are being passed over for their slowness.
    pub fn slow_peers(&self, now: Duration) -> Vec<NodeId> {
        self.peers.lock().slow(now)
    }

    /// Whether a file that is closed here waits for room on another node.
    pub fn second_lacks_room(&self, now: Duration) -> bool {
        self.peers.lock().second_refused_at.is_some_and(|at| now < at + LACKING_FOR)
    }

    /// The files that have found no room for a second copy since the last call.
    pub fn take_unplaced(&self) -> Vec<GenId> {
        std::mem::take(&mut *self.unplaced.lock()).into_iter().collect()
    }

    /// Whether this node is refusing repairs for want of room.
    pub fn repair_lacks_room(&self, now: Duration) -> bool {
        self.peers.lock().repair_refused_at.is_some_and(|at| now < at + LACKING_FOR)
    }

    /// How much one fetch may ask for beyond what is being read.
    pub(crate) fn read_ahead_bytes(&self) -> u64 {
        self.settings.memory_bytes / READ_AHEAD_SHARE / self.fetch_count() as u64
    }

    /// How many fetches programs are reading through, or 1 if none.
    pub(crate) fn fetch_count(&self) -> usize {
        (Arc::strong_count(&self.fetches) - 1).max(1)
    }

    pub(crate) fn take_due(&self) -> impl Iterator<Item = GenId> {
        [&self.reads, &self.repairs_in, &self.repairs_out].into_iter().flat_map(Turns::take_due)
    }
}
