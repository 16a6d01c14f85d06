//! What stays the same about a file or directory while its names and generations change.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use weir_core::{DirId, Entry, Name};
use weir_fs::listing::Stream;
use weir_node::awaiting::Place;

use crate::files::locks::{Claim, Locks};
use crate::files::sharers::Sharers;
use crate::weak_collections::Member;

const LOCKED_FILES_REMEMBERED: usize = 1024;
/// The bytes that its file format sets aside for them.
const SQLITE_LOCKS: std::ops::Range<u64> = 1 << 30..(1 << 30) + 512;
const CASACORE_LOCK_FILE: &[u8] = b"table.lock";

/// One file, directory or symbolic link, through all its renames, generations and FUSE inodes.
pub(crate) type NamedFile = Member<Named>;

pub(crate) struct Named {
    pub inode: u64,
    pub last_seen: Mutex<(Place, Entry)>,
    /// Removed through this mount.
    pub unlinked: AtomicBool,
    /// How often it has been renamed through this mount.
    pub renames_here: AtomicU32,
    /// Where it was last found, if anywhere, after another node took it from its entry of this version.
    pub sought: Mutex<Option<(u64, Option<Place>)>>,
    pub locks: Locks,
    pub sharers: Sharers,
    /// Held while a new generation is started, so that this node starts only one.
    pub starting: tokio::sync::Mutex<()>,
    /// What the streamed listings of a directory share.
    pub stream: Mutex<Weak<Stream<weir_node::Parts>>>,
}

impl Named {
    pub fn new(place: Place, entry: &Entry) -> Self {
        Self {
            inode: entry.inode,
            last_seen: Mutex::new((place, entry.clone())),
            unlinked: false.into(),
            renames_here: 0.into(),
            sought: Mutex::default(),
            locks: Locks::default(),
            sharers: Sharers::default(),
            starting: tokio::sync::Mutex::default(),
            stream: Mutex::default(),
        }
    }

    pub fn place(&self) -> Place {
        self.last_seen.lock().0.clone()
    }

    pub fn dir(&self) -> DirId {
        self.last_seen.lock().0.dir
    }

    pub fn path(&self) -> Name {
        self.last_seen.lock().0.path.clone()
    }

    pub fn last_entry(&self) -> Entry {
        self.last_seen.lock().1.clone()
    }

    pub fn saw(&self, entry: &Entry) {
        self.last_seen.lock().1 = entry.clone();
    }

    /// A file that shows another generation than its last is not one that was removed here.
    pub fn revive(&self, entry: &Entry) {
        let current = |entry: &Entry| entry.file().map(|file| file.current.id);
        if self.unlinked.load(Relaxed) && current(entry) != current(&self.last_entry()) {
            self.unlinked.store(false, Relaxed);
        }
    }

    pub fn moved(&self, place: Place) {
        self.last_seen.lock().0 = place;
    }
}

/// The latest files to be kept under locks here. The kernel forgets a file as soon as it is closed.
#[derive(Default)]
pub(crate) struct LockedFiles(Mutex<VecDeque<Arc<NamedFile>>>);

impl LockedFiles {
    pub fn add(&self, named: &Arc<NamedFile>, claim: &Claim) {
        let (sharers, mut links) = (&named.sharers, self.0.lock());
        let was_known = sharers.is_kept_under_lock();
        sharers.has_had_record_lock.fetch_or(!claim.is_flock, Relaxed);
        sharers.has_had_exclusive_lock.fetch_or(claim.is_exclusive, Relaxed);
        let is_database = SQLITE_LOCKS.contains(&claim.taken.span().first)
            || claim.path.split().1 == CASACORE_LOCK_FILE;
        sharers.is_database.fetch_or(is_database && !claim.is_flock, Relaxed);
        if !was_known && sharers.is_kept_under_lock() {
            links.truncate(LOCKED_FILES_REMEMBERED - 1);
            links.push_front(named.clone());
        }
    }
}
