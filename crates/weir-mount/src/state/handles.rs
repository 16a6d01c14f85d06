//! Open files.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use dashmap::DashMap;
use parking_lot::{Mutex, RwLock};
use weir_core::{Fate, GenId, Shape};

use crate::error::{Error, Result, Why};
use crate::state::link::NamedFile;
use crate::state::tasks::callers::Process;
use crate::state::write::Draft;

/// Hands out the numbers by which the kernel refers to open things.
pub(crate) struct Table<T> {
    open: DashMap<u64, Arc<T>>,
    next: AtomicU64,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { open: DashMap::new(), next: 1.into() }
    }
}

impl<T> Table<T> {
    pub fn insert(&self, value: Arc<T>) -> u64 {
        let number = self.next.fetch_add(1, Relaxed);
        self.open.insert(number, value);
        number
    }

    pub fn get(&self, number: u64) -> Result<Arc<T>> {
        self.open.get(&number).map(|value| value.clone()).ok_or_else(|| Error::plain(libc::EBADF))
    }

    pub fn remove(&self, number: u64) -> Option<Arc<T>> {
        self.open.remove(&number).map(|(_, value)| value)
    }
}

/// One `open`, shared by every descriptor that is copied or inherited from it.
pub(crate) struct Handle {
    pub file: Arc<OpenFile>,
    pub opener: Arc<Process>,
    pub may_read: bool,
    pub may_write: bool,
    pub uring: crate::state::uring::Uring,
    /// Set once it is one of a growing file's writing descriptors.
    pub write_handle: OnceLock<WriteHandle>,
}

/// What the handles on one private node id see. A first write moves them all to the new generation.
pub(crate) struct OpenFile {
    pub link: Arc<NamedFile>,
    pub node_id: u64,
    pub content: RwLock<Content>,
    pub seen: crate::state::locks::Seen,
}

#[derive(Clone)]
pub(crate) enum Content {
    Reader(Arc<Reader>),
    Draft(Arc<Draft>),
    /// Failed, freed or lost, and opened by a program that may write it again.
    Unreadable(Why),
}

/// A generation that another task writes, or has written.
pub(crate) struct Reader {
    pub reading: weir_node::Reader,
    pub shape: Shape,
    pub pace: Pace,
    pub wait_limit: Option<Duration>,
    /// Only the first question may be answered without the real size.
    pub sizes_asked: AtomicU64,
    /// The kernel may believe the file to be longer than it is.
    pub is_oversized: bool,
    /// The thread that was last told a stand-in for the size, and when.
    pub misstated: Mutex<Option<(u32, Instant)>>,
    /// Under `keep = "until-read"`.
    pub coverage: Option<Arc<crate::state::coverage::Coverage>>,
    /// A read has failed, so `close` must as well: `numpy.fromfile` ignores a failed read.
    pub broke: OnceLock<Why>,
    /// Its reads bypass the page cache.
    pub is_direct: bool,
    pub ring_slot: crate::state::library::RingSlot,
}

/// When a read of a growing file returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    FullCount,
    Short,
    AfterCommit,
}

/// A handle's part in writing a draft.
pub(crate) struct WriteHandle {
    pub draft: Arc<Draft>,
    /// The last thread that wrote, which is already among the draft's authors.
    pub last_tid: AtomicU32,
    /// Nothing has been written since a descriptor was closed, so that may have been the last.
    pub flushed: AtomicBool,
    /// It has been mapped, so it can outlive its last descriptor.
    pub mapped: AtomicBool,
    pub last_close: Mutex<Option<crate::state::write::Close>>,
}

impl Handle {
    pub fn new(file: Arc<OpenFile>, opener: Arc<Process>, may_write: bool) -> Self {
        Self {
            file,
            opener,
            may_read: false,
            may_write,
            uring: Default::default(),
            write_handle: OnceLock::new(),
        }
    }
}

impl WriteHandle {
    pub fn sign(&self, process: &Arc<Process>, tid: u32) {
        self.draft.add_author(process);
        self.last_tid.store(tid, Relaxed);
        if self.flushed.load(Relaxed) {
            self.draft.set_flushed(self, false);
        }
    }
}

impl OpenFile {
    pub fn new(link: Arc<NamedFile>, node_id: u64, content: Content) -> Arc<Self> {
        Arc::new(Self { link, node_id, content: content.into(), seen: Default::default() })
    }

    pub fn reader(&self) -> Option<Arc<Reader>> {
        if let Content::Reader(reader) = self.content() { Some(reader) } else { None }
    }

    pub fn content(&self) -> Content {
        self.content.read().clone()
    }
}

impl Content {
    pub fn generation(&self) -> Option<GenId> {
        match self {
            Self::Reader(reader) => Some(reader.reading.id()),
            Self::Draft(draft) => Some(draft.id),
            Self::Unreadable(_) => None,
        }
    }
}

impl Reader {
    pub fn misstate(&self, tid: u32) {
        *self.misstated.lock() = Some((tid, Instant::now()));
    }

    /// The committed size or the reason that there will be none, once either is known.
    pub fn try_size(&self) -> Option<std::result::Result<u64, Why>> {
        self.reading.try_fate().map(size_of_fate)
    }

    pub async fn size(&self) -> std::result::Result<u64, Why> {
        size_of_fate(self.reading.fate().await)
    }
}

fn size_of_fate(fate: Fate) -> std::result::Result<u64, Why> {
    match fate {
        Fate::Committed { sum, .. } => Ok(sum.bytes),
        Fate::Failed(failure) => Err(Why::Failed(failure.cause.as_str().into())),
        Fate::Gone => Err(Why::Gone),
    }
}
