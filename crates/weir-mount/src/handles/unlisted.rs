//! The open directories that may be locked unseen: all but those that `opendir` has opened and listed.
//!
//! Such a lock is found at its holder's next lookup, so a task that has one open takes nothing from its shelf.

use std::sync::Arc;
use std::time::Instant;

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
    /// The kernel may know the directory by either.
    inodes: [u64; 2],
    /// Locked from a look until the claim agrees with it. A look sees all the opener's descriptors of the
    /// directory, so they share this.
    pub found: Arc<tokio::sync::Mutex<Found>>,
}

/// The `flock` that its opener has been seen to hold through it.
pub(crate) struct Found {
    pub flocks: Flocks,
    pub claim: Option<Arc<Claim>>,
    /// When the look began that the claim agrees with.
    pub looked_at: Option<Instant>,
}

impl Unlisted {
    pub fn add(&self, number: u64, opener: Arc<Process>, inodes: [u64; 2], is_for_listing: bool) {
        opener.task.views.shelf.lock().pause();
        let mut all = self.0.write();
        let twin =
            all.iter().rfind(|dir| dir.inodes == inodes && Arc::ptr_eq(&dir.opener, &opener));
        let unseen =
            || Arc::new(Found { flocks: Flocks::on(inodes), claim: None, looked_at: None }.into());
        let found = twin.map_or_else(unseen, |twin| twin.found.clone());
        all.push(OpenDir { number, opener, is_for_listing, inodes, found }.into());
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
