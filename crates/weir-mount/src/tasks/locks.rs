//! The locks that a task holds.

use std::collections::HashSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use futures_util::future::join_all;
use parking_lot::Mutex;
use weir_core::{DirId, Name};

use crate::files::locks::Claim;
use crate::weak_collections::push_pruning;

const DIRECTORIES_REMEMBERED: usize = 1 << 16;

/// A task's locks.
#[derive(Default)]
pub(crate) struct TaskLocks {
    /// Spares the mutex to tasks that take no locks.
    pub is_used: AtomicBool,
    /// Oldest first.
    pub claims: Mutex<Vec<Weak<Claim>>>,
    pub locked_dirs: Mutex<HashSet<DirId>>,
    /// When it last made a name that may be a lock, or a command that it has run outside `weir run` did.
    pub made_name_at: Mutex<Option<Instant>>,
    /// The file whose lock it has lost.
    pub lost: OnceLock<Name>,
}

impl TaskLocks {
    pub fn took(&self, claim: &Arc<Claim>) {
        self.is_used.store(true, Relaxed);
        push_pruning(&mut self.claims.lock(), Arc::downgrade(claim), |it| it.strong_count() > 0);
        let mut dirs = self.locked_dirs.lock();
        if dirs.len() == DIRECTORIES_REMEMBERED {
            dirs.clear();
        }
        dirs.insert(claim.dir);
    }

    /// The latest `most` of the locks that it holds.
    pub fn spans(&self, most: usize) -> Vec<weir_core::LockSpan> {
        let claims = self.claims.lock();
        claims.iter().rev().filter_map(Weak::upgrade).take(most).map(|it| it.taken.span()).collect()
    }

    /// Has those that only this node knows of keep other nodes out.
    pub async fn log_all(&self) {
        let held = |claim: &Weak<Claim>| Some(claim.upgrade()?.taken.clone());
        let held = Vec::from_iter(self.claims.lock().iter().filter_map(held));
        join_all(held.iter().map(|lock| lock.log())).await;
    }

    pub fn holds(&self, suits: impl Fn(&Claim) -> bool) -> bool {
        self.is_used.load(Relaxed)
            && self.claims.lock().iter().rev().filter_map(Weak::upgrade).any(|it| suits(&it))
    }

    pub fn lost(&self) -> Option<Name> {
        if !self.is_used.load(Relaxed) {
            return None;
        }
        // Its watcher may not have run yet.
        let oldest = self.claims.lock().iter().find_map(Weak::upgrade);
        let lost = oldest.filter(|claim| claim.taken.is_lost()).map(|claim| claim.path.clone());
        self.lost.get().cloned().or(lost)
    }
}
