//! How much a node's tasks may have gathered and not yet opened, all together. It is shared by bytes:
//! a file takes room as it grows, and counts once however many tasks want it.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, OwnedSemaphorePermit as Permit, Semaphore};
use weir_core::GenId;

/// One file may be remembered for each of these bytes of the node's memory.
const BYTES_PER_FILE: u64 = 32 << 10;

pub(super) struct Room {
    pub total_bytes: u64,
    ledger: Arc<Ledger>,
    files: Arc<Semaphore>,
    expected_bytes: AtomicU64,
}

#[derive(Default)]
struct Ledger {
    taken: Mutex<Taken>,
    freed: Notify,
}

#[derive(Default)]
struct Taken {
    bytes: u64,
    /// Each file's bytes, and how many claims it has.
    files: FxHashMap<GenId, (u64, u32)>,
}

/// A file's bytes count until the last of these is dropped.
pub(super) struct Claim {
    ledger: Arc<Ledger>,
    id: GenId,
    pub bytes: u64,
}

impl Room {
    /// The rest of memory is for what is written here, second copies and open files.
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            total_bytes: memory_bytes / 16 * 7,
            ledger: Arc::default(),
            files: Arc::new(Semaphore::new((memory_bytes / BYTES_PER_FILE) as usize)),
            expected_bytes: 0.into(),
        }
    }

    /// The size of the largest file in the directory where one last committed, if any has.
    pub fn expected_bytes(&self) -> u64 {
        self.expected_bytes.load(Relaxed)
    }

    pub fn expect(&self, bytes: u64) {
        self.expected_bytes.store(bytes, Relaxed);
    }

    /// What a directory that does not fit leaves free, for completing the first files to be read.
    pub fn spare_bytes(&self) -> u64 {
        self.total_bytes / 4
    }

    /// An equal share for each of `files` that grow together, whose sizes nobody knows yet.
    /// `cache_bytes` is what the files that this node must keep have left of its memory.
    pub fn share_bytes(&self, files: u64, cache_bytes: u64) -> u64 {
        let free_bytes = self.total_bytes.saturating_sub(self.ledger.taken.lock().bytes);
        (free_bytes.min(cache_bytes) / 4 * 3 / files.max(1)).min(self.spare_bytes())
    }

    /// As much of `bytes` for the file, in all, as leaves the node's claims within `limit_bytes`.
    pub fn claim(&self, id: GenId, bytes: RangeInclusive<u64>, limit_bytes: u64) -> Option<Claim> {
        let mut taken = self.ledger.taken.lock();
        let had_bytes = taken.files.get(&id).map_or(0, |file| file.0);
        let free_bytes = limit_bytes.min(self.total_bytes).saturating_sub(taken.bytes);
        let granted_bytes = (had_bytes + free_bytes).min(*bytes.end());
        bytes.contains(&granted_bytes).then(|| {
            taken.add(id, granted_bytes.max(had_bytes));
            Claim { ledger: self.ledger.clone(), id, bytes: granted_bytes }
        })
    }

    /// For bytes that have been asked for already, whether or not they fit.
    pub fn settle(&self, id: GenId, bytes: u64) -> Claim {
        if self.ledger.taken.lock().add(id, bytes) > bytes {
            self.ledger.freed.notify_waiters();
        }
        Claim { ledger: self.ledger.clone(), id, bytes }
    }

    /// Ready once any room has been given back since this call.
    pub fn freed(&self) -> Notified<'_> {
        self.ledger.freed.notified()
    }

    pub fn try_remember(&self) -> Option<Permit> {
        self.files.clone().try_acquire_owned().ok()
    }
}

impl Taken {
    /// Counts one more claim, and returns what the file had.
    fn add(&mut self, id: GenId, bytes: u64) -> u64 {
        let file = self.files.entry(id).or_default();
        let had_bytes = std::mem::replace(file, (bytes, file.1 + 1)).0;
        self.bytes = self.bytes + bytes - had_bytes;
        had_bytes
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let taken = &mut *self.ledger.taken.lock();
        let Entry::Occupied(mut file) = taken.files.entry(self.id) else { return };
        file.get_mut().1 -= 1;
        if file.get().1 == 0 {
            taken.bytes -= file.remove().0;
            self.ledger.freed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;

    #[test]
    fn one_file_may_take_what_the_others_leave_and_counts_once() {
        let (room, id) = (Room::new(1600), |serial| GenId { home: Incarnation(1), serial });
        let claim = |serial, bytes| room.claim(id(serial), bytes, u64::MAX);
        let small = claim(0, 100..=100);
        let large = [claim(1, 0..=1000).unwrap(), claim(1, 0..=1000).unwrap()];
        assert_eq!(large.each_ref().map(|it| it.bytes), [600, 600]);
        assert!(claim(2, 1..=1).is_none());
        drop(small);
        assert!(room.claim(id(2), 1..=1, 600).is_none());
        let settled = room.settle(id(1), 500);
        drop(large);
        assert_eq!(claim(2, 0..=1000).unwrap().bytes, 200);
        drop(settled);
        assert_eq!(claim(2, 0..=1000).unwrap().bytes, 700);
    }
}
