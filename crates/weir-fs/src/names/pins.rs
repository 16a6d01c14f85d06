//! Locks that weir takes for its own changes of directories.
//!
//! A [`NodeLock`] keeps out other nodes only. The kernel orders most of one node's calls, but not a
//! command's or a clean retry's, so a pin keeps out this node's other callers too.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OwnedMutexGuard;
use weir_core::LockSpan;

use crate::{Fs, Host, NodeLock};

/// The queue of this node's callers for each pin, by its inode.
#[derive(Default)]
pub(crate) struct PinQueues(Mutex<FxHashMap<u64, Weak<tokio::sync::Mutex<()>>>>);

pub(crate) struct Pin<H: Host> {
    _lock: Option<NodeLock<H>>,
    _turn: OwnedMutexGuard<()>,
}

impl PinQueues {
    fn of(&self, inode: u64) -> Arc<tokio::sync::Mutex<()>> {
        let mut all = self.0.lock();
        all.retain(|_, queue| queue.strong_count() > 0);
        let queue = all.get(&inode).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(inode, Arc::downgrade(&queue));
        queue
    }
}

impl<H: Host> Fs<H> {
    pub(crate) async fn pin(&self, span: LockSpan) -> Pin<H> {
        let _turn = self.0.pin_queues.of(span.inode).lock_owned().await;
        Pin { _lock: self.lock(span, Duration::MAX).await, _turn }
    }
}
