//! The open directories that may be locked unseen: all but those that `opendir` has opened and listed.
//!
//! Such a lock is found at its holder's next lookup, so a task that has one open takes nothing from its shelf.

use std::sync::Arc;

use parking_lot::RwLock;
use weir_process::descriptors::flocks::Flocks;

use crate::files::locks::Claim;
use crate::processes::process::Process;

#[derive(Default)]
pub(crate) struct Unlisted(RwLock<Vec<Arc<OpenDir>>>);

pub(crate) struct OpenDir {
    /// Its listing's.
    pub number: u64,
    pub opener: Arc<Process>,
    /// It was opened as `opendir` and `fts` do.
    pub is_for_listing: bool,
    /// Locked from a look until the claim agrees with it.
    pub found: tokio::sync::Mutex<Found>,
}

/// The `flock` that its opener has been seen to hold through it.
pub(crate) struct Found {
    pub flocks: Flocks,
    pub claim: Option<Arc<Claim>>,
}

impl Unlisted {
    pub fn add(&self, dir: OpenDir) {
        dir.opener.task.views.shelf.lock().pause();
        self.0.write().push(dir.into());
    }

    pub fn all(&self) -> Vec<Arc<OpenDir>> {
        self.0.read().clone()
    }

    pub fn get(&self, number: u64) -> Option<Arc<OpenDir>> {
        self.0.read().iter().find(|dir| dir.number == number).cloned()
    }

    pub fn remove(&self, number: u64) {
        let removed = self.0.write().extract_if(.., |dir| dir.number == number).next();
        removed.inspect(|dir| dir.opener.task.views.shelf.lock().resume());
    }
}
