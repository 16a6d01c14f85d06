//! Files that their writers have closed without waiting for a second copy.
//!
//! A file commits, and can then be freed, only once it has its copies. So a full cluster drains only
//! if such files leave room for their seconds, and a writer's get that room in order: a reader that
//! waits for the first could not free the later ones that had taken its place.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use weir_core::GenId;

/// Their second copies may come in any order while together they take this fraction of the room.
const UNORDERED_SHARE: u64 = 8;
/// A series may have thousands of small files in line, which are too many to add up at each write.
const COUNTED_LEADERS: usize = 64;

#[derive(Default)]
pub struct Closed {
    bytes: AtomicU64,
    /// By series and serial, those that later files must not pass.
    leaders: Mutex<BTreeMap<(u64, u64), Leader>>,
}

#[derive(Default)]
struct Leader {
    /// How many of its copies are still to be made.
    copies: u8,
    waiting: Vec<GenId>,
    unsent_bytes: u64,
    /// Whether a node is taking its bytes.
    is_moving: bool,
}

/// How much room a node has beside its closed files.
#[derive(PartialEq, Eq)]
pub enum Margin {
    Ample,
    /// Second copies must be made in order.
    Tight,
    /// The writer must wait.
    None,
}

impl Closed {
    /// Counts a file, if the `room_bytes` that its node has left allow.
    pub fn add(&self, bytes: u64, room_bytes: u64) -> Margin {
        match self.bytes.fetch_add(bytes, Relaxed) + bytes {
            all if all <= room_bytes / UNORDERED_SHARE => Margin::Ample,
            all if all <= room_bytes => Margin::Tight,
            _ => {
                self.remove(bytes);
                Margin::None
            }
        }
    }

    pub fn remove(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }

    /// Has the later files of `series` wait for this one.
    pub fn lead(&self, series: u64, id: GenId) {
        self.leaders.lock().entry((series, id.serial)).or_default().copies += 1;
    }

    pub fn report(&self, series: u64, id: GenId, unsent_bytes: u64, is_moving: bool) {
        if let Some(leader) = self.leaders.lock().get_mut(&(series, id.serial)) {
            (leader.unsent_bytes, leader.is_moving) = (unsent_bytes, is_moving);
        }
    }

    /// What must be sent before `id` has its turn. `None` unless the first in line is being sent.
    pub fn bytes_ahead(&self, series: u64, id: GenId) -> Option<u64> {
        let leaders = self.leaders.lock();
        let ahead = leaders.range((series, 0)..(series, id.serial)).map(|(_, leader)| leader);
        ahead.clone().next().filter(|first| first.is_moving)?;
        Some(ahead.take(COUNTED_LEADERS).map(|leader| leader.unsent_bytes).sum())
    }

    /// Undoes [`lead`](Self::lead), and returns the files that were waiting.
    pub fn let_pass(&self, series: u64, id: GenId) -> Vec<GenId> {
        match self.leaders.lock().entry((series, id.serial)).and_modify(|it| it.copies -= 1) {
            Entry::Occupied(leader) if leader.get().copies == 0 => leader.remove().waiting,
            _ => Vec::new(),
        }
    }

    /// Whether `id` must wait for an earlier file.
    pub fn holds_back(&self, series: u64, id: GenId) -> bool {
        let mut leaders = self.leaders.lock();
        let Some((_, Leader { waiting, .. })) =
            leaders.range_mut((series, 0)..(series, id.serial)).next_back()
        else {
            return false;
        };
        if !waiting.contains(&id) {
            waiting.push(id);
        }
        true
    }
}
