//! The kernel's node ids.
//!
//! The kernel keeps one size, one page cache and one lock for each node id, whoever the caller is.
//! So a name has a different id for each generation, and more for callers that must not share:
//!
//! | Role | For | Why apart |
//! |---|---|---|
//! | `Committed` | every reader of a committed generation | its pages never change |
//! | `Growing` | `stat`, waiting, and readers of a declared size | its size is not final |
//! | `Private` | a file's writers, or one reader of an unknown size | `fstat` must be told from `stat`, and `O_TRUNC` must spare readers |
//!
//! LOOKUP cannot tell what the caller will do, so it gives a shared id. An OPEN that needs another
//! answers `ESTALE` and leaves a [`Detour`] for its thread, and the kernel looks the path up again.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use dashmap::DashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_core::{DirId, Entry, GenId, Name};
use weir_node::Reader;

use crate::error::{Error, Result};
use crate::handles::OpenFile;
use crate::locks::Locks;
use crate::shortcuts::Shortcuts;

pub(crate) const ROOT: u64 = 1;
/// An id is stale once this many others have been made since its last lookup.
const FRESH_IDS: u64 = 4096;
/// Stale ids are looked for each time that this many have been made.
const SWEEP_EVERY_IDS: u64 = 1024;

/// Where an entry is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub dir: DirId,
    pub name: Name,
    pub path: Name,
}

/// One file, directory or symbolic link, through all its renames, generations and node ids.
pub(crate) struct Link {
    pub inode: u64,
    last_seen: Mutex<(Place, Entry)>,
    /// Removed through this mount.
    pub unlinked: AtomicBool,
    pub locks: Locks,
    pub sharers: crate::locks::Sharers,
    /// Held while a new generation is started, so that this node starts only one.
    pub starting: tokio::sync::Mutex<()>,
    /// What the streamed listings of a directory share.
    pub stream: Mutex<Weak<crate::calls::Stream>>,
    table: Weak<DashMap<u64, Weak<Link>>>,
}

impl Link {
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

    pub fn moved(&self, place: Place) {
        self.last_seen.lock().0 = place;
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some(table) = self.table.upgrade() {
            table.remove_if(&self.inode, |_, link| link.strong_count() == 0);
        }
    }
}

pub(crate) enum Inode {
    Dir(Dir),
    Symlink(Arc<Link>),
    File(FileNode),
    /// A name that does not exist yet, shown only to a reader that will wait for it.
    Placeholder(Placeholder),
}

pub(crate) struct Dir {
    pub id: DirId,
    /// `None` for the top of the mount.
    pub link: Option<Arc<Link>>,
    pub parent_inode: u64,
    /// One streamed listing's own, so that it may wait while it holds the kernel's lock.
    pub private: bool,
    pub crowd: crate::calls::Crowd,
}

pub(crate) struct FileNode {
    pub link: Arc<Link>,
    pub role: Role,
    /// Of a shared id, if it was committed or declared when the id was made.
    pub final_size: Option<u64>,
    pub opens: AtomicU64,
    /// What was last opened through it, while that is open.
    pub open: Mutex<Weak<OpenFile>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Committed(GenId),
    Growing(GenId),
    Private,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Placeholder {
    pub path: Name,
    pub is_dir: bool,
    pub stat: Pretence,
}

/// What `stat` does with a placeholder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Pretence {
    Missing,
    /// Its caller may be `mkdir -p`.
    Exists,
    /// Its caller will `open` it next.
    Waits,
    /// It is missing, and the `open` that follows is to create it.
    Creating {
        dir: DirId,
        mode: u16,
    },
}

/// What makes two LOOKUPs share a node id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    /// A directory or symbolic link, by its inode number.
    Entry(u64),
    Committed(GenId),
    Growing(GenId),
    /// The writers of a generation that grows here, or those who share it under locks.
    Draft(GenId),
    /// One task's handles that could write to this generation's file, and have not yet.
    Writable(GenId, u64),
    WritableByStep(GenId, Arc<str>),
    Placeholder(Placeholder),
}

/// Which node id a thread's second LOOKUP of `path` is to get.
#[derive(Clone)]
pub(crate) struct Detour {
    pub path: Name,
    pub want: Want,
    /// Keeps the bytes that arrived while the thread waited, and the generation that it chose.
    pub fetched: Option<Reader>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Want {
    /// The shared id of the committed generation that was fetched, and otherwise as `Follow`.
    Read,
    Follow,
    Write,
    /// A new id, with the size that a writer sees.
    Rewrite,
    List,
    /// A placeholder to create the file through, and if it exists by then, as `Rewrite`.
    Create {
        mode: u16,
    },
}

struct Slot {
    inode: Arc<Inode>,
    lookups: u64,
    /// The next id to be made, when it was last looked up.
    looked_up_at: u64,
    key: Option<Key>,
}

pub(crate) struct Inodes {
    slots: DashMap<u64, Slot>,
    keys: DashMap<Key, u64>,
    links: Arc<DashMap<u64, Weak<Link>>>,
    next: AtomicU64,
    sweep_is_due: Notify,
    pub shortcuts: Shortcuts,
}

impl Inodes {
    pub fn new() -> Self {
        let root = Dir {
            id: DirId::ROOT,
            link: None,
            parent_inode: ROOT,
            private: false,
            crowd: Default::default(),
        };
        let inode = Arc::new(Inode::Dir(root));
        let root = Slot { inode, lookups: u64::MAX, looked_up_at: u64::MAX, key: None };
        let slots = DashMap::from_iter([(ROOT, root)]);
        Self {
            slots,
            keys: DashMap::new(),
            links: Arc::default(),
            next: (ROOT + 1).into(),
            sweep_is_due: Notify::new(),
            shortcuts: Shortcuts::default(),
        }
    }

    pub fn get(&self, id: u64) -> Result<Arc<Inode>> {
        self.slots.get(&id).map(|slot| slot.inode.clone()).ok_or(Error::plain(libc::ESTALE))
    }

    /// Counts one more lookup of the id under `key`, or of a new one.
    pub fn look_up(&self, key: Option<Key>, make: impl FnOnce() -> Inode) -> u64 {
        let mut known = key.clone().map(|key| self.keys.entry(key).or_default());
        if let Some(mut slot) = known.as_ref().and_then(|id| self.slots.get_mut(&**id)) {
            slot.lookups += 1;
            slot.looked_up_at = self.next.load(Relaxed);
            return *slot.key();
        }
        let id = self.next.fetch_add(1, Relaxed);
        self.slots.insert(id, Slot { inode: Arc::new(make()), lookups: 1, looked_up_at: id, key });
        if id.is_multiple_of(SWEEP_EVERY_IDS) {
            self.sweep_is_due.notify_one();
        }
        if let Some(known) = &mut known {
            **known = id;
        }
        id
    }

    pub async fn sweep_is_due(&self) {
        self.sweep_is_due.notified().await;
    }

    /// The ids that have not been looked up for long. The newest come first, since a name holds
    /// its directory in the kernel.
    pub fn stale(&self) -> Vec<u64> {
        let fresh_from = self.next.load(Relaxed).saturating_sub(FRESH_IDS);
        let stale = self.slots.iter().filter(|slot| slot.looked_up_at < fresh_from);
        let mut ids: Vec<u64> = stale.map(|slot| *slot.key()).collect();
        ids.sort_unstable_by_key(|&id| std::cmp::Reverse(id));
        ids
    }

    /// Makes `id` the answer to lookups of `key`, in place of its old key.
    pub fn rekey(&self, id: u64, key: Key) {
        let Some(old) = self.slots.get_mut(&id).map(|mut slot| slot.key.replace(key.clone()))
        else {
            return;
        };
        self.drop_key(old, id);
        self.keys.insert(key, id);
    }

    /// Gives an id to the file that has taken its name.
    pub fn replace(&self, id: u64, inode: Inode) {
        let key = self.slots.get_mut(&id).and_then(|mut slot| {
            slot.inode = Arc::new(inode);
            slot.key.take()
        });
        self.drop_key(key, id);
    }

    pub fn forget(&self, id: u64, lookups: u64) {
        let unused = self.slots.remove_if_mut(&id, |_, slot| {
            slot.lookups = slot.lookups.saturating_sub(lookups);
            slot.lookups == 0
        });
        let Some((_, Slot { inode, key, .. })) = unused else { return };
        self.drop_key(key, id);
        if let &Inode::Dir(Dir { id: dir, .. }) = &*inode {
            drop(inode);
            self.shortcuts.forget(dir);
        }
    }

    fn drop_key(&self, key: Option<Key>, id: u64) {
        if let Some(key) = key {
            self.keys.remove_if(&key, |_, known| *known == id);
        }
    }

    /// The link of an entry that has just been seen at `place`.
    pub fn link(&self, place: Place, entry: &Entry) -> Arc<Link> {
        let mut known = self.links.entry(entry.inode).or_default();
        let seen = (place, entry.clone());
        if let Some(link) = known.upgrade() {
            *link.last_seen.lock() = seen;
            return link;
        }
        let link = Arc::new(Link {
            inode: entry.inode,
            last_seen: Mutex::new(seen),
            unlinked: false.into(),
            locks: Locks::default(),
            sharers: Default::default(),
            starting: tokio::sync::Mutex::default(),
            stream: Mutex::default(),
            table: Arc::downgrade(&self.links),
        });
        *known = Arc::downgrade(&link);
        link
    }
}

impl Inode {
    pub fn file(link: Arc<Link>, role: Role, final_size: Option<u64>) -> Self {
        Self::File(FileNode::new(link, role, final_size))
    }

    pub fn link(&self) -> Option<&Arc<Link>> {
        match self {
            Self::Dir(dir) => dir.link.as_ref(),
            Self::Symlink(link) | Self::File(FileNode { link, .. }) => Some(link),
            Self::Placeholder(_) => None,
        }
    }
}

impl Dir {
    pub fn inode(&self) -> u64 {
        self.link.as_ref().map_or(ROOT, |link| link.inode)
    }

    pub fn path(&self) -> Name {
        self.link.as_ref().map(|link| link.path()).unwrap_or_default()
    }
}

impl Detour {
    /// No path starts with a slash.
    pub const ANYWHERE: &str = "/";

    /// With `Want::Read`, a detour to anywhere only records that the kernel's one retry is used up.
    /// One for a file holds for any path, since the file may have been renamed before its OPEN.
    pub fn leads_to(&self, path: &Name) -> bool {
        match self.want {
            Want::Follow | Want::Write | Want::Rewrite => true,
            Want::Read => self.path == *path || self.fetched.is_some(),
            Want::List | Want::Create { .. } => self.path == *path,
        }
    }
}

impl FileNode {
    pub fn new(link: Arc<Link>, role: Role, final_size: Option<u64>) -> Self {
        Self { link, role, final_size, opens: 0.into(), open: Mutex::default() }
    }

    /// Which generation it stands for while nothing is open through it.
    pub fn generation(&self) -> Option<GenId> {
        match self.role {
            Role::Committed(id) | Role::Growing(id) => Some(id),
            Role::Private => self.link.last_entry().file().map(|file| file.current.id),
        }
    }

    pub fn open_file(&self) -> Option<Arc<OpenFile>> {
        self.open.lock().upgrade()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ids_that_were_not_looked_up_lately_are_stale() {
        let inodes = Inodes::new();
        let look_up = |number| {
            let stat = Pretence::Missing;
            let make = || Inode::Placeholder(Placeholder { path: "a".into(), is_dir: false, stat });
            inodes.look_up(Some(Key::Entry(number)), make)
        };
        let [first, busy, third] = [0, 1, 2].map(look_up);
        for number in 3..FRESH_IDS + 3 {
            look_up(number);
            assert_eq!(look_up(1), busy);
        }
        assert_eq!(inodes.stale(), [third, first]);
        inodes.forget(first, 1);
        assert_eq!(inodes.stale(), [third]);
    }
}
