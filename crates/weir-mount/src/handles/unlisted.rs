//! The open directories that may be locked unseen: all but those that `opendir` has opened and listed.
//!
//! Such a lock is found at its holder's next lookup, so a task that has one open takes nothing from its shelf.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use weir_core::Name;
use weir_process::descriptors::flocks::Flocks;

use crate::processes::process::Process;

#[derive(Default)]
pub(crate) struct Unlisted {
    open: RwLock<Vec<Arc<OpenDir>>>,
    /// The open directories that the library locks: a listing's number, its inode, and the locking process.
    announced: Mutex<Vec<(u64, u64, u32)>>,
}

pub(crate) struct OpenDir {
    /// Its listing's.
    pub number: u64,
    pub opener: Arc<Process>,
    pub path: Name,
    /// It was opened as `opendir` and `fts` do.
    pub is_for_listing: bool,
    /// The kernel may know the directory by either.
    inodes: [u64; 2],
    /// A look sees all the opener's descriptors of the directory, so they share this.
    pub found: Arc<tokio::sync::Mutex<Found>>,
}

/// What the last look found.
pub(crate) struct Found {
    pub flocks: Flocks,
    /// Whether its opener has a `flock` that the library has not announced.
    pub is_locked: bool,
    pub looked_at: Option<Instant>,
}

impl OpenDir {
    pub fn inode(&self) -> u64 {
        self.inodes[1]
    }
}

impl Unlisted {
    pub fn add(
        &self,
        number: u64,
        opener: Arc<Process>,
        path: Name,
        inodes: [u64; 2],
        is_for_listing: bool,
    ) {
        opener.task.views.shelf.lock().pause();
        let mut all = self.open.write();
        let twin =
            all.iter().rfind(|dir| dir.inodes == inodes && Arc::ptr_eq(&dir.opener, &opener));
        let unseen = || {
            Arc::new(Found { flocks: Flocks::on(inodes), is_locked: false, looked_at: None }.into())
        };
        let found = twin.map_or_else(unseen, |twin| twin.found.clone());
        all.push(OpenDir { number, opener, path, is_for_listing, inodes, found }.into());
    }

    pub fn all(&self) -> Vec<Arc<OpenDir>> {
        self.open.read().clone()
    }

    pub fn get(&self, number: u64) -> Option<Arc<OpenDir>> {
        self.open.read().iter().find(|dir| dir.number == number).cloned()
    }

    /// Process `pid` is about to lock it through the library.
    pub fn announce(&self, number: u64, inode: u64, pid: u32) {
        self.remove(number);
        let mut announced = self.announced.lock();
        // The kernel names the first locker for as long as the lock's kind stays.
        if !announced.contains(&(number, inode, pid)) {
            announced.push((number, inode, pid));
        }
    }

    /// In a PID namespace, `/proc` gives 0 for a locker that has ended.
    pub fn is_announced(&self, inode: u64, locker: u32) -> bool {
        self.announced.lock().iter().any(|it| it.1 == inode && [it.2, 0].contains(&locker))
    }

    pub fn close(&self, number: u64) {
        self.remove(number);
        self.announced.lock().retain(|it| it.0 != number);
    }

    pub fn remove(&self, number: u64) {
        let removed = self.open.write().extract_if(.., |dir| dir.number == number).next();
        removed.inspect(|dir| dir.opener.task.views.shelf.lock().resume());
    }
}
