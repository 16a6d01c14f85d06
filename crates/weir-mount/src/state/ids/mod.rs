//! The kernel's node ids.
//!
//! The kernel keeps one size, one page cache and one lock for each node id, whoever the caller is.
//! So a name has a different id for each generation, and more for callers that must not share.
//!
//! | State of a file's id | Who has it | Its size in the kernel | Becomes |
//! |---|---|---|---|
//! | [`Placeholder`] | A listed reader of a missing name, or a create that is left to its OPEN | 0, or a stand-in | `Private`, if it is not shared and its file comes |
//! | [`Role::Growing`] | `stat`, those who wait, and readers of a declared size | Declared, or a stand-in | Forgotten: a commit has another id |
//! | [`Role::Committed`] | Every reader of one committed generation | Final, and its pages never change | Forgotten |
//! | [`Role::Private`], unused | One caller, between its LOOKUP and its OPEN | A stand-in, or what a writer sees | Open, on whichever file has the name by then |
//! | [`Role::Private`], open | A file's writers, or one reader of an unknown size | The same, until `fstat` has the real one | Unused, at its last close |
//!
//! A private id lets `fstat` be told from `stat`, and keeps `O_TRUNC` away from readers. LOOKUP
//! cannot tell what the caller will do, so it gives a shared id, and an OPEN that needs another asks
//! for a [`SecondWalk`]. An id ends when the kernel has forgotten each of its lookups.

mod crowd;
mod second_walk;
pub mod shortcuts;
mod table;

pub(crate) use self::crowd::Crowd;
pub(crate) use self::second_walk::{Following, SecondWalk, Want};
pub(crate) use self::table::Inodes;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use weir_core::{DirId, GenId, Name};

use crate::state::Fs;
use crate::state::handles::{Content, OpenFile};
use crate::state::link::NamedFile;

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
    pub link: Option<Arc<NamedFile>>,
    pub parent_inode: u64,
    /// One streamed listing's own, so that it may wait while it holds the kernel's lock.
    pub private: bool,
    pub crowd: crate::state::ids::Crowd,
}

pub(crate) struct FileNode {
    pub link: Arc<NamedFile>,
    pub role: Role,
    /// Of a shared id, if it was committed or declared when the id was made.
    pub final_size: Option<u64>,
    pub opens: AtomicU64,
    /// Set once its bytes have been offered to the page cache.
    pub filled: tokio::sync::OnceCell<()>,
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
    pub stat: OnStat,
}

/// What `stat` does with a placeholder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OnStat {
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
    /// A directory as it is seen below this node id. The kernel lets a directory have one parent.
    /// Shown the same id below another, it moves it there, or gives `ESTALE` if it cannot at once.
    Below(u64, Box<Key>),
    Placeholder(Placeholder),
}

impl Inode {
    pub fn file(link: Arc<NamedFile>, role: Role, final_size: Option<u64>) -> Self {
        Self::File(FileNode::new(link, role, final_size))
    }

    /// Its file, if it stands for a committed generation.
    pub fn committed(&self) -> Option<&Arc<NamedFile>> {
        match self {
            Self::File(FileNode { link, role: Role::Committed(_), .. }) => Some(link),
            _ => None,
        }
    }

    pub fn link(&self) -> Option<&Arc<NamedFile>> {
        match self {
            Self::Dir(dir) => dir.link.as_ref(),
            Self::Special(link) | Self::File(FileNode { link, .. }) => Some(link),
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

impl FileNode {
    pub fn new(link: Arc<NamedFile>, role: Role, final_size: Option<u64>) -> Self {
        let (opens, filled, open) = Default::default();
        Self { link, role, final_size, opens, filled, open }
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

impl FileNode {
    /// What a new handle on node id `id` is to see. The handles on a private id all see the same.
    pub fn attach(
        &self,
        fs: &Fs,
        id: u64,
        link: &Arc<NamedFile>,
        content: Content,
    ) -> Arc<OpenFile> {
        let mut open = self.open.lock();
        if let Some(file) = open.upgrade().filter(|_| self.role == Role::Private) {
            let mut shared = file.content.write();
            // Only a write from here takes open handles to another generation.
            let is_newer = matches!(content, Content::Draft(_)) && Arc::ptr_eq(&file.link, link);
            if is_newer && shared.generation() != content.generation() {
                *shared = content;
            }
            drop(shared);
            return file;
        }
        let file = OpenFile::new(link.clone(), id, content);
        *open = Arc::downgrade(&file);
        let stands_for = |inode: Arc<Inode>| inode.link().is_some_and(|it| Arc::ptr_eq(it, link));
        if !fs.inodes.get(id).is_ok_and(stands_for) {
            let node = Self::new(link.clone(), Role::Private, None);
            *node.open.lock() = open.clone();
            fs.inodes.replace(id, Inode::File(node));
        }
        file
    }
}
