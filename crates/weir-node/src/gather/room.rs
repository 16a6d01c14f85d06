//! How much a node's tasks may have gathered and not yet opened, all together.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit as Permit, Semaphore};

/// One file may be remembered for each of these bytes of the node's memory.
const BYTES_PER_FILE: u64 = 32 << 10;

pub(crate) struct Room {
    total_bytes: u64,
    kib: Arc<Semaphore>,
    files: Arc<Semaphore>,
    expected_bytes: AtomicU64,
}

pub(super) fn kib(bytes: u64) -> u32 {
    bytes.div_ceil(1024).try_into().unwrap_or(u32::MAX)
}

impl Room {
    /// The store spares unread bytes up to half of memory, and open files need some of that.
    pub fn new(memory_bytes: u64) -> Self {
        let total_bytes = memory_bytes / 16 * 7;
        let [kib, files] = [kib(total_bytes).into(), memory_bytes / BYTES_PER_FILE]
            .map(|count| Arc::new(Semaphore::new(count as usize)));
        Self { total_bytes, kib, files, expected_bytes: 0.into() }
    }

    /// The size of the largest file in the directory where one last committed, if any has.
    pub(super) fn expected_bytes(&self) -> u64 {
        self.expected_bytes.load(Relaxed)
    }

    pub(super) fn expect(&self, bytes: u64) {
        self.expected_bytes.store(bytes, Relaxed);
    }

    /// The most that is gathered of one file.
    pub(super) fn most_bytes(&self) -> u64 {
        self.total_bytes / 4
    }

    /// How much to gather of each of `files` that grow together, whose sizes nobody knows yet. They
    /// take room only when they commit. A quarter is left for completing the first to be read.
    /// `cache_bytes` is what the files that this node must keep have left of its memory.
    pub(super) fn share_bytes(&self, files: u64, cache_bytes: u64) -> u64 {
        let free_bytes = cache_bytes.min(self.kib.available_permits() as u64 * 1024);
        (free_bytes / 4 * 3 / files.max(1)).min(self.most_bytes())
    }

    pub(super) async fn take(&self, kib: u32) -> Option<Permit> {
        self.kib.clone().acquire_many_owned(kib).await.ok()
    }

    pub(super) fn try_take(&self, bytes: u64) -> Option<Permit> {
        self.kib.clone().try_acquire_many_owned(kib(bytes)).ok()
    }

    pub(super) fn try_remember(&self) -> Option<Permit> {
        self.files.clone().try_acquire_owned().ok()
    }
}
