//! The unlinks of one `rm -r` that it has not waited for.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_core::DirId;

/// How many may be on their way to the log.
const UNDER_WAY: u32 = 256;

pub(crate) struct Removals {
    /// The directories that it has opened, and not removed yet.
    emptying: Mutex<HashSet<DirId>>,
    places: Arc<Semaphore>,
    /// It is `weir rm`, which takes nothing back from `save_to`, not even of its own task's.
    pub keeps_copies: AtomicBool,
    /// It has removed a name from a store, and its end is being waited for.
    pub is_watched: AtomicBool,
}

impl Default for Removals {
    fn default() -> Self {
        let places = Arc::new(Semaphore::new(UNDER_WAY as usize));
        Self {
            emptying: Mutex::default(),
            places,
            keeps_copies: false.into(),
            is_watched: false.into(),
        }
    }
}

impl Removals {
    pub fn begin_emptying(&self, dir: DirId) {
        self.emptying.lock().insert(dir);
    }

    pub fn end_emptying(&self, dir: DirId) {
        self.emptying.lock().remove(&dir);
    }

    pub fn is_emptying(&self, dir: DirId) -> bool {
        self.emptying.lock().contains(&dir)
    }

    /// To be kept until one more is logged.
    pub async fn place(&self) -> Option<OwnedSemaphorePermit> {
        self.places.clone().acquire_owned().await.ok()
    }

    pub async fn all_logged(&self) {
        drop(self.places.acquire_many(UNDER_WAY).await);
    }
}
