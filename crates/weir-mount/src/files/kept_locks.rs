//! The catalog's record locks on one file, which its node keeps for a moment after they are unlocked.
//!
//! casacore and SQLite take the same few locks over and over. While a node keeps one, no other can
//! have had a rival. So to take it again needs no log entry, and no view is out of date.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use weir_core::LockSpan;
use weir_node::NodeLock;

/// From its grant. Another node's first lock may be this much later. After that none is kept.
const KEPT_FOR: Duration = Duration::from_millis(50);
/// A program that locks record after record takes none of them again.
const MOST_KEPT: usize = 16;

/// A task's key, and one of its processes.
pub(crate) type Taker = (u64, u32);

#[derive(Default)]
pub(crate) struct KeptLocks(Mutex<State>);

#[derive(Default)]
struct State {
    /// The last on this node to lock the file. The locks are its own.
    taker: Option<Taker>,
    locks: Vec<Weak<NodeLock>>,
}

impl KeptLocks {
    pub fn find(&self, taker: Taker, span: LockSpan) -> Option<Arc<NodeLock>> {
        let state = self.0.lock();
        let locks = state.locks.iter().filter(|_| state.taker == Some(taker));
        locks.filter_map(Weak::upgrade).find(|lock| lock.span() == span && !lock.is_lost())
    }

    /// For one who has just got a lock. False if another process here has had one since its last.
    pub fn note_taker(&self, taker: Taker) -> bool {
        let mut state = self.0.lock();
        let is_same = state.taker.replace(taker) == Some(taker);
        state.locks.retain(|_| is_same);
        is_same
    }

    /// For one whose files could not be brought up to date.
    pub fn forget(&self) {
        *self.0.lock() = State::default();
    }

    /// For a new grant, once its taker's files are up to date.
    pub fn keep(&self, taker: Taker, lock: Arc<NodeLock>) {
        let mut state = self.0.lock();
        state.locks.retain(|lock| lock.strong_count() > 0);
        let is_worth_it = !lock.span().is_flock && !lock.grant().is_contended;
        if state.taker == Some(taker) && is_worth_it && state.locks.len() < MOST_KEPT {
            state.locks.push(Arc::downgrade(&lock));
            tokio::spawn(async move {
                tokio::time::sleep(KEPT_FOR).await;
                drop(lock);
            });
        }
    }
}
