//! What the mount remembers from one request to the next.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use weir_core::{Entry, Incarnation, Meta, Name};
use weir_node::{Node, wall_ns};
use weir_tasks::Policy;

use crate::eager::Eager;
use crate::error::ErrorLog;
use crate::files::named::LockedFiles;
use crate::growing::file::{GrowingFile, GrowingFiles};
use crate::growing::night_record::Events;
use crate::handles::handle::{Handle, Sharing};
use crate::handles::listing::Listing;
use crate::handles::table::Table;
use crate::ids::table::Inodes;
use crate::kept::Kept;
use crate::processes::callers::Callers;
use crate::processes::lost_holders::LostHolders;
use crate::shared_memory::board::Polled;
use crate::shared_memory::sealed::SealedCopies;
use crate::shared_memory::shelves::Shelves;
use crate::tasks::task::TaskState;
use crate::waits::resumed::Resumed;
use crate::waits::waiters::Waiters;
use crate::weak_collections::WeakMap;

type SettleElsewhere = dyn Fn(Incarnation, Name) -> BoxFuture<'static, ()> + Send + Sync;

pub(crate) struct Fs {
    pub node: Node,
    pub runtime: tokio::runtime::Handle,
    pub eager: Eager,
    pub callers: Arc<Callers>,
    pub kept: Arc<Kept>,
    pub inodes: Inodes,
    pub handles: Table<Handle>,
    /// How many of them are only for reading.
    pub reading_handles: std::sync::atomic::AtomicU64,
    pub sharing: Sharing,
    pub listings: Table<Listing>,
    pub growing_files: Arc<GrowingFiles>,
    pub settle_elsewhere: OnceLock<Box<SettleElsewhere>>,
    pub waiters: Arc<Waiters>,
    pub resumed: Resumed,
    pub turns: crate::tasks::turns::Turns,
    pub errors: ErrorLog,
    pub lost_holders: LostHolders,
    pub locked_files: LockedFiles,
    /// By a directory's inode: what all who have announced a `mkdir` in it share.
    pub dir_makers: WeakMap<std::time::Instant>,
    /// By a hash of their place.
    pub unshown_dirs: WeakMap<()>,
    pub kernel: OnceLock<fuser::Notifier>,
    /// The FUSE inodes whose pages are to be dropped, and the bytes behind them.
    pub read_once: Mutex<(Vec<u64>, u64)>,
    pub events: Arc<Events>,
    pub scan_news: Arc<crate::tasks::timing::ScanNews>,
    /// Set once the kernel has ended the session.
    pub disconnected: tokio::sync::SetOnce<()>,

    pub polled: Arc<Polled>,
    pub sealed: Arc<SealedCopies>,
    pub shelves: Arc<Shelves>,
    /// Fills the shelves. At the end of a scan, thousands of requests are ahead in `runtime`.
    pub stocker: tokio::runtime::Handle,
    pub mountpoint: PathBuf,
    /// The top of the mount has no entry in the catalog.
    pub root_meta: Mutex<Meta>,
    /// Whether this kernel can `mmap` a file whose reads pass its page cache by.
    pub maps_direct_files: AtomicBool,
    /// Every file belongs to the server's user and group.
    pub owner: (u32, u32),
}

impl Fs {
    pub fn new(node: Node, mountpoint: &Path, kept: Arc<Kept>) -> std::io::Result<Arc<Self>> {
        let runtime = tokio::runtime::Handle::current();
        let (eager, events) = (Eager::new(runtime.clone()), Arc::default());
        let inodes = Inodes::new(kept.clone());
        Ok(Arc::new(Self {
            stocker: node.new_thread("shelves")?,
            settle_elsewhere: OnceLock::new(),
            growing_files: GrowingFiles::new(&node, &eager, &events, &inodes.named),
            lost_holders: LostHolders::new(&node, mountpoint),
            node,
            runtime,
            eager,
            events,
            scan_news: Arc::default(),
            sharing: Sharing::default(),
            callers: Arc::new(Callers::new(mountpoint)),
            inodes,
            handles: Table::after(kept.first_number()),
            reading_handles: 0.into(),
            listings: Table::after(kept.first_number()),

            waiters: Arc::default(),
            resumed: Default::default(),
            turns: Default::default(),
            errors: ErrorLog::default(),
            locked_files: Default::default(),
            dir_makers: Default::default(),
            unshown_dirs: Default::default(),
            kernel: OnceLock::new(),
            sealed: Default::default(),
            read_once: Default::default(),

            disconnected: Default::default(),

            polled: Arc::default(),
            shelves: Arc::default(),
            mountpoint: mountpoint.into(),
            kept,
            root_meta: Mutex::new(new_meta(0o755)),
            maps_direct_files: false.into(),
            owner: (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()),
        }))
    }

    /// The growing file of an entry's current generation, if that grows here.
    pub fn growing_here(&self, entry: &Entry) -> Option<Arc<GrowingFile>> {
        self.growing_files.get(entry.file()?.current.id)
    }

    /// Has the kernel forget what it has cached under a FUSE inode.
    pub async fn drop_pages(self: &Arc<Self>, fuse_ino: u64) {
        let fs = self.clone();
        drop(tokio::task::spawn_blocking(move || fs.drop_pages_here(fuse_ino)).await);
    }

    /// It waits for any page that is being read, so no thread that takes requests may call it.
    pub fn drop_pages_here(&self, fuse_ino: u64) {
        drop(self.kernel.get().map(|kernel| kernel.inval_inode(fuser::INodeNo(fuse_ino), 0, 0)));
    }
}

pub(crate) fn new_meta(mode: u16) -> Meta {
    let now_ns = wall_ns();
    Meta { mode, atime_ns: now_ns, mtime_ns: now_ns, ctime_ns: now_ns }
}

impl Fs {
    pub fn policy(&self, task: &TaskState) -> Policy {
        Policy::of(&self.node.pipeline(), task.step.as_deref())
    }
}
