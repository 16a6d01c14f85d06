//! What the mount remembers from one request to the next. Nothing here knows of a request.
//!
//! | Module | Holds |
//! |---|---|
//! | [`ids`] | The kernel's node ids |
//! | [`link`] | One file or directory, through all its renames and generations |
//! | [`handles`], [`reading`], [`listing`], [`locks`] | What programs have open, and their locks |
//! | [`write`] | Files that grow here, until they commit or fail |
//! | [`unlogged`] | Names that writers here have made, and that the log does not have yet |
//! | [`tasks`] | Who is calling: threads, processes and tasks |
//! | [`waits`] | The requests that are waiting |
//! | [`library`] | The memory that is shared with the preloaded library |

pub mod coverage;
pub mod events;
pub mod handles;
pub mod ids;
pub mod library;
pub mod link;
pub mod listing;
pub mod locks;
mod read_once;
pub mod reading;
pub mod reporting;
pub mod sizes;
pub mod tasks;
pub mod unlogged;
pub mod uring;
pub mod waits;
pub mod write;

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use dashmap::DashMap;
use parking_lot::Mutex;
use weir_core::{Entry, GenId, Meta, Name};
use weir_node::Node;
pub(crate) use weir_node::wall_ns as now_ns;

use crate::error::ErrorLog;
use crate::state::events::EventHook;
use crate::state::handles::{Handle, Table};
use crate::state::ids::Inodes;
use crate::state::listing::Listing;
use crate::state::tasks::callers::Callers;
use crate::state::waits::Waiters;
use crate::state::write::Draft;

pub(crate) struct Fs {
    pub node: Node,
    pub runtime: tokio::runtime::Handle,
    pub eager: crate::eager::Eager,
    pub callers: Arc<Callers>,
    pub inodes: Inodes,
    pub handles: Table<Handle>,
    pub listings: Table<Listing>,
    /// The files that grow here, until their end is logged.
    pub drafts: DashMap<GenId, Arc<Draft>>,
    /// The safe bytes of files that grew here and were failed from outside, until those are logged.
    pub unlogged_sizes: DashMap<GenId, u64>,
    pub unlogged: unlogged::Unlogged,
    pub waiters: Arc<Waiters>,
    pub resumed: crate::state::waits::resumed::Resumed,
    pub errors: ErrorLog,
    pub lost_holders: crate::state::locks::LostHolders,
    pub locked_files: crate::state::locks::LockedFiles,
    pub kernel: OnceLock<fuser::Notifier>,
    read_once: read_once::ReadOnce,
    pub event_hook: OnceLock<EventHook>,
    /// Set once the kernel has ended the session.
    pub disconnected: tokio::sync::SetOnce<()>,
    pub rings: crate::state::library::Rings,
    pub polled: Arc<crate::state::library::Polled>,
    /// The top of the mount has no entry in the catalog.
    pub root_meta: Mutex<Meta>,
    /// Whether this kernel can `mmap` a file whose reads pass its page cache by.
    pub maps_direct_files: AtomicBool,
    /// Every file belongs to the server's user and group.
    pub owner: (u32, u32),
}

impl Fs {
    pub fn new(node: Node, mountpoint: &Path) -> Arc<Self> {
        let fs = Arc::new(Self {
            node,
            runtime: tokio::runtime::Handle::current(),
            eager: crate::eager::Eager::new(tokio::runtime::Handle::current()),
            callers: Arc::new(Callers::new(mountpoint)),
            inodes: Inodes::new(),
            handles: Table::default(),
            listings: Table::default(),
            drafts: DashMap::new(),
            unlogged_sizes: DashMap::new(),
            unlogged: Default::default(),
            waiters: Arc::default(),
            resumed: Default::default(),
            errors: ErrorLog::default(),
            lost_holders: Default::default(),
            locked_files: Default::default(),
            kernel: OnceLock::new(),
            read_once: Default::default(),
            event_hook: OnceLock::new(),
            disconnected: Default::default(),
            rings: Default::default(),
            polled: Arc::default(),
            root_meta: Mutex::new(new_meta(0o755)),
            maps_direct_files: false.into(),
            owner: (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()),
        });
        fs.follow_catalog();
        fs
    }

    /// The draft of an entry's current generation, if that grows here.
    pub fn draft_of(&self, entry: &Entry) -> Option<Arc<Draft>> {
        self.drafts.get(&entry.file()?.current.id).map(|draft| draft.clone())
    }

    /// Has the kernel forget what it has cached under a node id.
    pub async fn drop_pages(self: &Arc<Self>, node_id: u64) {
        let fs = self.clone();
        drop(tokio::task::spawn_blocking(move || fs.drop_pages_here(node_id)).await);
    }

    /// It waits for any page that is being read, so no thread that takes requests may call it.
    fn drop_pages_here(&self, node_id: u64) {
        drop(self.kernel.get().map(|kernel| kernel.inval_inode(fuser::INodeNo(node_id), 0, 0)));
    }

    pub fn describe_rule(&self, path: &Name) -> String {
        let pipeline = self.node.pipeline();
        let dir_rule = |path| pipeline.dir_rule(path).map(ToString::to_string);
        (pipeline.file_rule(path).map(ToString::to_string))
            .or_else(|| dir_rule(path))
            .or_else(|| dir_rule(path.split().0))
            .unwrap_or_else(|| "no rule".into())
    }
}

pub(crate) fn new_meta(mode: u16) -> Meta {
    let now_ns = now_ns();
    Meta { mode, atime_ns: now_ns, mtime_ns: now_ns, ctime_ns: now_ns }
}
