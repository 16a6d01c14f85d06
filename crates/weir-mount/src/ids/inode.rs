//! What a FUSE inode stands for.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use weir_core::{DirId, Entry, GenId, Name};

use crate::files::named::NamedFile;
use crate::handles::handle::OpenFile;
use crate::ids::crowd::Crowd;

pub(crate) const ROOT: u64 = 1;

pub(crate) enum Inode {
    Dir(Dir),
    /// A symbolic link or a named pipe, whose contents the kernel deals with.
    Special(Arc<NamedFile>),
    File(FileNode),
    /// A name that does not exist yet, shown only to a reader that will wait for it.
    Placeholder(Placeholder),
}

pub(crate) struct Dir {
    pub id: DirId,
    /// `None` for the top of the mount.
    pub named: Option<Arc<NamedFile>>,
    pub parent_inode: u64,
    /// One streamed listing's own, so that it may wait while it holds the kernel's lock.
    pub private: bool,
    /// Those who create files in it.
    pub crowd: Crowd,
    /// Those who have found it, and whose tasks have yet to look inside.
    pub newcomers: Crowd,
}

pub(crate) struct FileNode {
    pub named: Arc<NamedFile>,
    pub role: Role,
    /// Of a shared id, if it was committed or declared when the id was made.
    pub final_size: Option<u64>,
    /// It is private, and was given out under [`Key::LockedReaders`].
    pub is_for_readers: bool,
    pub opens: AtomicU64,
    /// The threads whose second walk has led here, until they open it. They cannot be sent elsewhere.
    pub expected: Mutex<Vec<u32>>,
    /// Set once its bytes have been offered to the page cache, to whether it took them.
    pub filled: tokio::sync::OnceCell<bool>,
    /// What was last opened through it, while that is open.
    pub open: Mutex<Weak<OpenFile>>,
    /// All that was open through it when it was made private. Any of those may be closed first.
    pub taken_with: Vec<Weak<OpenFile>>,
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
    pub stat: OnStat,
}

/// What `stat` does with a placeholder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OnStat {
    Missing,
    /// Its caller may be `mkdir -p`.
    Exists,
    Waits,
    /// It waits, and is shown as a symbolic link to its own name.
    Link,
    /// It is missing, and the `open` that follows is to create it.
    Creating {
        dir: DirId,
        mode: u16,
    },
}

/// What makes two LOOKUPs share a FUSE inode.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    /// What is not a file, by its inode number.
    Entry(u64),
    Committed(GenId),
    /// The same for those whom its rule does not list, if it lists any.
    Unlisted(GenId),
    /// The same for one task, while another has either.
    CommittedFor(GenId, u64),
    Growing(GenId),
    /// The writers of a generation that grows here, or those who share it under locks.
    Writers(GenId),
    /// One task's handles that could write to this generation's file, and have not yet.
    Writable(GenId, u64),
    WritableByStep(GenId, Arc<str>),
    /// All who have opened this generation only to append, and have not yet.
    Appenders(GenId),
    /// One task's read-only handles on this generation, which its locks may move to another.
    LockedReaders(GenId, u64),
    /// What is seen below this FUSE inode. The kernel lets a directory have one parent. Shown the same id
    /// below another, it moves it there, or gives the program `ESTALE` if it cannot at once.
    Below(u64, Box<Key>),
    Placeholder(Placeholder),
}

impl Key {
    pub fn of_dir(parent_id: u64, entry: &Entry) -> Self {
        Self::Below(parent_id, Self::Entry(entry.inode).into())
    }
}

impl Inode {
    pub fn file(named: Arc<NamedFile>, role: Role, final_size: Option<u64>) -> Self {
        Self::File(FileNode::new(named, role, final_size))
    }

    /// Its file, if it stands for a committed generation.
    pub fn committed(&self) -> Option<&Arc<NamedFile>> {
        match self {
            Self::File(FileNode { named, role: Role::Committed(_), .. }) => Some(named),
            _ => None,
        }
    }

    pub fn named(&self) -> Option<&Arc<NamedFile>> {
        match self {
            Self::Dir(dir) => dir.named.as_ref(),
            Self::Special(named) | Self::File(FileNode { named, .. }) => Some(named),
            Self::Placeholder(_) => None,
        }
    }
}

impl Inode {
    /// Comes at the end of a call that has waited for the log while it held this directory's lock.
    pub fn note_slow_call(&self, tid: u32) {
        if let Self::Dir(dir) = self {
            dir.crowd.leave(tid);
        }
    }
}

impl Dir {
    pub fn inode(&self) -> u64 {
        self.named.as_ref().map_or(ROOT, |named| named.inode)
    }

    pub fn path(&self) -> Name {
        self.named.as_ref().map(|named| named.path()).unwrap_or_default()
    }
}

impl FileNode {
    pub fn new(named: Arc<NamedFile>, role: Role, final_size: Option<u64>) -> Self {
        let (is_for_readers, opens, expected, filled, open, taken_with) = Default::default();
        Self { named, role, final_size, is_for_readers, opens, expected, filled, open, taken_with }
    }

    /// Which generation it stands for while nothing is open through it.
    pub fn generation(&self) -> Option<GenId> {
        match self.role {
            Role::Committed(id) | Role::Growing(id) => Some(id),
            Role::Private => self.named.last_entry().file().map(|file| file.current.id),
        }
    }

    pub fn open_file(&self) -> Option<Arc<OpenFile>> {
        let last = self.open.lock().upgrade();
        let is_open = |file: &Arc<OpenFile>| !file.handles().is_empty();
        match self.taken_with.iter().filter_map(Weak::upgrade).find(is_open) {
            Some(earlier) => last.filter(is_open).or(Some(earlier)),
            None => last,
        }
    }
}
