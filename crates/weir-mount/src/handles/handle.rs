//! One `open`, and what it sees.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use weir_core::{Fate, GenId, Name, Shape};
use weir_fs::open::Pace;
use weir_node::awaiting::Place;
use weir_node::coverage::Coverage;
use weir_preload::ring::LEAST_SEALED_BYTES;
use weir_preload::steady_ns;
use weir_process::uring::Uring;

use crate::error::Why;
use crate::files::locks::{Lock, Locks};
use crate::files::named::NamedFile;
use crate::growing::append_turns::Requests;
use crate::growing::file::{GrowingFile, Hold};
use crate::growing::write_handle::WriteHandle;
use crate::handles::appends::{KernelEnd, Overtaken, Position};
use crate::handles::claims::Claims;
use crate::handles::guards::Guards;
use crate::handles::handovers::Handovers;
use crate::handles::passing::Passing;
use crate::handles::redirection::Redirection;
use crate::handles::sent::Sent;
use crate::handles::unlisted::Unlisted;
use crate::processes::process::Process;
use crate::shared_memory::flow::{Flow, Voucher};
use crate::shared_memory::slot::{Kind, RingSlot};
use crate::weak_collections::{Member, WeakMap};

/// Taking a lock also shows a program what other nodes have done, such as asking for that lock.
/// So one that it holds already is taken through the mount again after this long.
const LOCK_VOUCHED_FOR: Duration = Duration::from_millis(10);

/// One `open`, shared by every descriptor that is copied or inherited from it.
pub(crate) struct Handle {
    pub file: Arc<OpenFile>,
    pub opener: Arc<Process>,
    pub may_read: bool,
    pub may_write: bool,
    /// It had `O_APPEND` when it last wrote, or else when it was opened.
    pub appends: AtomicBool,
    /// The kernel has been told to send a FLUSH for each `close`.
    pub flushes: AtomicBool,
    pub position: Position,
    pub claims: Claims,
    pub redirection: Redirection,
    pub sent: Sent,
    pub mapping: Mutex<Mapping>,
    /// All of its task's.
    pub siblings: Arc<Member<Siblings>>,
    pub uring: Uring,
    /// Set once it is one of a growing file's writing descriptors.
    pub write_handle: OnceLock<WriteHandle>,
}

/// A handle's part in the pages that are written back.
#[derive(Default)]
pub(crate) struct Mapping {
    pub(super) is_released: bool,
    pub(super) is_written_back: bool,
    /// A page does not say which of its bytes were written, so it cannot meet a `bytes` rule before
    /// the mapping is closed.
    pub(super) hold: Option<Hold>,
    /// The processes other than its opener that have asked for a page, or synced.
    pub(super) users: Vec<Arc<Process>>,
}

/// Finds the other handles of a task, and of a file, for [`super::sharing`].
#[derive(Default)]
pub(crate) struct Sharing {
    pub(super) by_task: WeakMap<Siblings>,
    pub(super) by_inode: WeakMap<Openers>,
    pub unlisted: Unlisted,
    /// The `flock`s on directories, by inode.
    pub directory_locks: WeakMap<Locks>,
    pub(super) removed_twins: Mutex<Vec<RemovedTwin>>,
}

/// What is open of a removed file, and the hard links that it had.
type RemovedTwin = (Weak<Member<Openers>>, Vec<GenId>);

pub(super) type Siblings = Mutex<Vec<Weak<Handle>>>;

/// What is open of one file.
#[derive(Default)]
pub(crate) struct Openers {
    /// For writing or under locks, each with its task's key.
    pub(super) tasks: Mutex<Vec<(Weak<OpenFile>, u64)>>,
    /// What has been on a generation that grows here.
    pub(super) followers: RwLock<Vec<Weak<OpenFile>>>,
    /// The handles that only read.
    pub(super) readers: Mutex<Vec<Weak<Handle>>>,
    pub(super) left_behind: Mutex<Vec<Weak<Handle>>>,
    /// Held from finding a FUSE inode's pages up to date until their write-back has outdated the others'.
    pub writing_back: tokio::sync::Mutex<()>,
    /// Held from placing a write at the end until it is made, while other FUSE inodes are on its generation.
    pub placing: tokio::sync::Mutex<()>,
}

/// What the handles on one private FUSE inode see. A first write moves them all to the new generation.
pub(crate) struct OpenFile {
    pub named: Arc<NamedFile>,
    pub fuse_ino: u64,
    /// That of its entry when it was opened.
    pub entry_version: u64,
    pub content: RwLock<Content>,
    /// Set if that is a failed `diagnostic` file.
    pub remains: OnceLock<Box<Remains>>,
    pub seen: CacheState,
    pub kernel_end: KernelEnd,
    pub overtaken: Overtaken,
    pub appends: Requests,
    pub openers: Arc<Member<Openers>>,
    pub(super) handles: Mutex<Vec<Weak<Handle>>>,
}

/// What survives of a failed generation.
pub(crate) struct Remains {
    pub reading: weir_node::Reading,
    pub bytes: u64,
}

#[derive(Clone)]
pub(crate) enum Content {
    Reader(Arc<Reader>),
    Growing(Arc<GrowingFile>),
    /// Failed, freed or lost, and opened by a program that may write it again.
    Unreadable(Why),
}

/// A generation that another task writes, or has written.
pub(crate) struct Reader {
    /// That of the task which opened it.
    pub timing: Option<Arc<crate::tasks::timing::Timing>>,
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
    pub coverage: OnceLock<Arc<Coverage>>,
    /// A read has failed, so `close` must as well: `numpy.fromfile` ignores a failed read.
    pub broke: OnceLock<Why>,
    /// Its reads bypass the page cache.
    pub is_direct: bool,
    /// A ring would be faster than the mount.
    pub suits_a_ring: bool,
    /// How many of its reads the mount has answered.
    pub requests: AtomicU64,
    /// Where it was opened, if it was growing there until its task should exit.
    pub followed_at: Option<Place>,
    pub guards: Guards,
    pub ring_slot: RingSlot,
}

impl Handle {
    pub fn new(
        sharing: &Sharing,
        file: Arc<OpenFile>,
        opener: Arc<Process>,
        may_write: bool,
    ) -> Self {
        Self {
            siblings: sharing.by_task.get_or(opener.task.key, Mutex::default),
            file,
            opener,
            may_read: false,
            may_write,
            appends: false.into(),
            flushes: false.into(),
            position: Position::default(),
            claims: Claims::default(),
            redirection: Redirection::default(),
            sent: Sent::default(),
            mapping: Mutex::default(),
            uring: Default::default(),
            write_handle: OnceLock::new(),
        }
    }
}

impl OpenFile {
    pub fn new(
        sharing: &Sharing,
        named: Arc<NamedFile>,
        fuse_ino: u64,
        content: Content,
    ) -> Arc<Self> {
        let known_size = match &content {
            Content::Reader(reader) => reader.try_size().and_then(Result::ok),
            _ => None,
        };
        let file = Arc::new(Self {
            openers: sharing.by_inode.get_or(named.inode, Openers::default),
            handles: Mutex::default(),
            entry_version: named.last_entry().version,
            named,
            fuse_ino,
            kernel_end: KernelEnd::new(known_size.unwrap_or(0)),
            overtaken: Overtaken::default(),
            appends: Requests::default(),
            content: content.into(),
            remains: OnceLock::new(),
            seen: Default::default(),
        });
        file.follow();
        file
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
            Self::Growing(growing) => Some(growing.id),
            Self::Unreadable(_) => None,
        }
    }
}

impl Reader {
    /// The path to wait under. A new name with no rule would have the file commit for the wait.
    pub fn awaited_path(&self, file: &OpenFile) -> Name {
        self.followed_at.as_ref().map_or_else(|| file.named.path(), |place| place.path.clone())
    }

    /// How many requests cost as much as a sealed copy of this size.
    pub fn requests_worth_a_copy(bytes: u64) -> u64 {
        bytes / (64 << 10)
    }

    /// A log is taken back once a window would be worth more, so that its program asks again.
    pub fn count_request(&self) {
        let requests = self.requests.fetch_add(1, Relaxed) + 1;
        let is_due =
            |bytes| bytes >= LEAST_SEALED_BYTES && requests == Self::requests_worth_a_copy(bytes);
        if self.ring_slot.log().is_some() && self.try_size().is_some_and(|it| it.is_ok_and(is_due))
        {
            self.ring_slot.close();
        }
    }

    pub fn misstate(&self, tid: u32) {
        *self.misstated.lock() = Some((tid, Instant::now()));
    }

    /// The committed size or the reason that there will be none, once either is known.
    pub fn try_size(&self) -> Option<std::result::Result<u64, Why>> {
        self.reading.try_fate().map(size_of_fate)
    }

    /// Keeps [`Guards::followed_to`], for a read that ends at `end`. True once it has seen the commit.
    pub fn reach(&self, end: u64) -> bool {
        let is_whole = self.guards.followed_to.load(Relaxed) == u64::MAX
            || matches!(self.try_size(), Some(Ok(_)));
        self.guards.followed_to.fetch_max(if is_whole { u64::MAX } else { end }, Relaxed);
        is_whole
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

impl Content {
    pub fn ring_slot(&self) -> Option<&RingSlot> {
        match self {
            Self::Reader(reader) => Some(&reader.ring_slot),
            Self::Growing(growing) => Some(&growing.ring_slot),
            Self::Unreadable(_) => None,
        }
    }
}

impl OpenFile {
    /// A `close` finds a ring only there.
    pub fn has_ring_slot(&self, slot: &RingSlot) -> bool {
        self.content().ring_slot().is_some_and(|own| std::ptr::eq(own, slot))
    }
}

impl Handle {
    /// `None` if the slot is taken. The ring is closed at once if the handle has moved on since it was admitted.
    pub fn attach_ring(&self, slot: &RingSlot, flow: &Arc<Flow>, kind: Kind) -> Option<()> {
        let is_attached = slot.attach(flow, kind);
        if !(is_attached && self.file.has_ring_slot(slot) && self.mappings_ahead().is_empty()) {
            flow.close();
        }
        is_attached.then_some(())
    }

    pub fn close_ring(&self) {
        self.file.content().ring_slot().inspect(|slot| slot.close());
    }

    /// Tells a process that has a log on this file that it holds a record lock.
    pub fn vouch(&self, process: &Arc<Process>, lock: &Lock) -> Option<Voucher> {
        let log = self.file.content().ring_slot()?.log()?;
        (Arc::ptr_eq(log.process(), process) && !lock.is_flock).then_some(())?;
        let terms = [lock.first, lock.last, lock.exclusive?.into()];
        let until_ns = steady_ns() + LOCK_VOUCHED_FOR.as_nanos() as u64;
        log.flow().tell(|header| header.log.lock.set(terms, until_ns));
        Some(Voucher(log.flow().clone()))
    }
}

/// What the handles on one FUSE inode have seen of their file.
#[derive(Default)]
pub(crate) struct CacheState {
    pub is_tracking: AtomicBool,
    pub has_read: AtomicBool,
    /// `fstat` has been asked for its size.
    pub was_measured: AtomicBool,
    /// Its task has changed the file, or a lock has found it changed, and it cannot show that.
    pub is_left_behind: AtomicBool,
    /// What its shard has vouched for as the last generation of its removed file. The shard will forget that.
    pub known_last: Mutex<Option<GenId>>,
    pub handovers: Handovers,
    /// Its part of [`Sharers::changes`].
    pub own_changes: AtomicU64,
    /// The other part, when the kernel cached the oldest page that it may have.
    pub cached_at: Mutex<Option<u64>>,
    /// How many locks those who may have changed its pages have given up, since those were collected.
    pub unlocks: AtomicU64,
    /// The inodes of the locks that were held before the last of those.
    pub given_up: Mutex<Vec<u64>>,
    /// The kernel's pages and size may be out of date anywhere.
    pub is_misled: AtomicBool,
    pub passing: Passing,
    /// When the last search for its openers' ending children began. Held during one.
    pub forks_sought_at: tokio::sync::Mutex<Option<Instant>>,
}
