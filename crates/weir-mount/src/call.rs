//! The mount's state, and one request's view of it.

use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use dashmap::DashMap;
use futures_util::future::poll_immediate;
use parking_lot::Mutex;
use weir_core::{DirId, DirView, Entry, GenId, Meta, Name, Outcome, Request, ShardOp, Topic};
use weir_node::Node;
pub(crate) use weir_node::wall_ns as now_ns;

use crate::callers::{Bar, Callers, Process};
use crate::calls::Listing;
use crate::error::{Error, ErrorLog, Result, Why};
use crate::handles::{Handle, Table};
use crate::inodes::{Detour, Inodes, Link, Place, Want};
use crate::waits::{Awaited, Patience, Waiter, Waiters};
use crate::witness::Witness;
use crate::write::Draft;

pub(crate) struct Fs {
    pub node: Node,
    pub runtime: tokio::runtime::Handle,
    pub errands: crate::eager::Errands,
    pub callers: Arc<Callers>,
    pub inodes: Inodes,
    pub handles: Table<Handle>,
    pub listings: Table<Listing>,
    /// The files that grow here, until their end is logged.
    pub drafts: DashMap<GenId, Arc<Draft>>,
    /// The safe bytes of files that grew here and were failed from outside, until those are logged.
    pub unlogged_sizes: DashMap<GenId, u64>,
    pub waiters: Arc<Waiters>,
    pub repeats: crate::repeats::Repeats,
    pub errors: ErrorLog,
    pub lost_holders: crate::locks::LostHolders,
    pub kernel: OnceLock<fuser::Notifier>,
    pub witness: OnceLock<Witness>,
    /// Set once the kernel has ended the session.
    pub disconnected: tokio::sync::SetOnce<()>,
    pub rings: crate::shared::Rings,
    pub polled: Arc<crate::shared::Polled>,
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
            errands: crate::eager::Errands::new(tokio::runtime::Handle::current()),
            callers: Arc::new(Callers::new(mountpoint)),
            inodes: Inodes::new(),
            handles: Table::default(),
            listings: Table::default(),
            drafts: DashMap::new(),
            unlogged_sizes: DashMap::new(),
            waiters: Arc::default(),
            repeats: Default::default(),
            errors: ErrorLog::default(),
            lost_holders: Default::default(),
            kernel: OnceLock::new(),
            witness: OnceLock::new(),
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
    pub async fn drop_pages(&self, node_id: u64) {
        let Some(kernel) = self.kernel.get().cloned() else { return };
        let drop_all = move || kernel.inval_inode(fuser::INodeNo(node_id), 0, 0);
        drop(tokio::task::spawn_blocking(drop_all).await);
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

/// One request from a program.
pub(crate) struct Call {
    pub fs: Arc<Fs>,
    pub request: u64,
    pub tid: u32,
    pub uid: u32,
    pub patience: Patience,
    process: OnceLock<Arc<Process>>,
}

impl Call {
    pub fn new(fs: Arc<Fs>, request: u64, tid: u32, uid: u32) -> Self {
        Self { fs, request, tid, uid, patience: Patience::None, process: OnceLock::new() }
    }

    pub fn process(&self) -> &Arc<Process> {
        self.process.get_or_init(|| self.fs.callers.process(self.tid))
    }

    /// The caller's step, if `is_listed` holds for it.
    pub fn is_step(&self, is_listed: impl FnOnce(&str) -> bool) -> bool {
        self.process().task.step.as_deref().is_some_and(is_listed)
    }

    /// Awaits `future` where `weir status` can see it and a signal can end it.
    pub async fn wait<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        let patience = match (self.patience, awaited) {
            // Cutting a copy short would fail its file.
            (Patience::Full, _) | (_, Awaited::Copy) => Patience::Full,
            (_, Awaited::Lock(_)) => Patience::Lock,
            (_, Awaited::Cluster | Awaited::Room) => Patience::Brief,
            (patience, _) => patience,
        };
        self.wait_with(patience, path, awaited, future).await
    }

    /// Awaits the catalog's answer to a change, which runs to its end even if its caller is killed.
    pub async fn logged<T>(&self, path: &Name, change: impl Future<Output = T>) -> Result<T> {
        self.wait_with(Patience::Change, path, Awaited::Cluster, change).await
    }

    async fn wait_with<T>(
        &self,
        patience: Patience,
        path: &Name,
        awaited: Awaited,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        struct Leave<'a>(&'a Call);
        impl Drop for Leave<'_> {
            fn drop(&mut self) {
                self.0.fs.waiters.waiting.remove(&self.0.request);
            }
        }
        let mut future = pin!(future);
        if let Some(value) = poll_immediate(&mut future).await {
            return Ok(value);
        }
        let (interrupt, interrupted) = tokio::sync::oneshot::channel();
        let waiter = Waiter {
            path: path.clone(),
            tid: self.tid,
            awaited,
            since: Instant::now(),
            patience,
            interrupt: Box::new(move |why| drop(interrupt.send(why))),
        };
        self.fs.waiters.waiting.insert(self.request, waiter);
        let _leave = Leave(self);
        tokio::select! {
            biased;
            value = future => Ok(value),
            why = interrupted => Err(why.unwrap_or(Why::Interrupted).at(path)),
        }
    }

    pub async fn serving(&self, path: &Name) -> Result<()> {
        if self.fs.node.is_serving() {
            return Ok(());
        }
        self.wait(path, Awaited::Cluster, self.fs.node.serving()).await
    }

    /// Every use of a name passes here.
    async fn admit(&self, path: &Name) -> Result<()> {
        match self.process().bar {
            Some(Bar::Remnant) => return Err(Why::Remnant.at(path)),
            Some(Bar::Unidentified) => return Err(Why::Unidentified.at(path)),
            None => {}
        }
        self.serving(path).await?;
        self.check_locks(path)
    }

    /// Looks at a directory. The task's first look brings this node's view of it up to date.
    pub async fn look<R>(
        &self,
        dir: DirId,
        path: &Name,
        mut look: impl FnMut(&DirView) -> R + Send,
    ) -> Result<R> {
        let (node, task) = (&self.fs.node, &self.process().task);
        self.admit(path).await?;
        if !task.has_synced(dir) {
            self.wait(path, Awaited::Cluster, node.sync(Topic::Dir(dir))).await?;
            task.note_synced(dir);
        }
        match node.try_look(dir, &mut look) {
            Some(seen) => Ok(seen),
            None => self.wait(path, Awaited::Cluster, node.look(dir, look)).await,
        }
    }

    /// What is at a place now, to the caller.
    pub async fn entry_at(&self, place: &Place) -> Result<Option<Entry>> {
        let entry = self.look(place.dir, &place.path, |view| view.get(&place.name)).await?;
        Ok(self.process().task.identity.sees(entry))
    }

    /// A link's entry, unless it has been removed, or renamed through another node.
    pub async fn entry_of(&self, link: &Link) -> Result<Option<Entry>> {
        if link.unlinked.load(Relaxed) {
            return Ok(None);
        }
        let entry = self.entry_at(&link.place()).await?.filter(|entry| entry.inode == link.inode);
        Ok(entry.inspect(|entry| link.saw(entry)))
    }

    /// Logs a change in a place's directory. Once sent, it runs to its end.
    pub async fn change(&self, place: &Place, change: ShardOp) -> Result<Outcome> {
        self.admit(&place.path).await?;
        let request = self.fs.node.call(Request::Shard(place.dir.shard(), change));
        let answer = self.logged(&place.path, request).await?;
        answer.map_err(|refusal| Why::from(refusal).at(&place.path))
    }

    /// The error that makes the kernel look the path up again, once.
    pub fn detour(&self, detour: Detour) -> Error {
        drop(self.take_detour());
        self.process().detours.lock().push((self.tid, detour));
        Error::plain(libc::ESTALE)
    }

    /// As [`Call::detour`], where the path that the kernel is walking is not known.
    pub fn detour_anywhere(&self, want: Want) -> Error {
        self.detour(Detour { path: Detour::ANYWHERE.into(), want, fetched: None })
    }

    pub fn take_detour(&self) -> Option<Detour> {
        let mut detours = self.process().detours.lock();
        let position = detours.iter().position(|(tid, _)| *tid == self.tid)?;
        Some(detours.swap_remove(position).1)
    }

    /// Refuses a caller that lacks these `rwx` bits of `mode`.
    pub fn permit(&self, mode: u16, wanted: u16) -> Result<()> {
        let granted = match self.uid {
            0 => 0o6 | u16::from(mode & 0o111 != 0),
            // With `allow_other`, all users share the one owner's files.
            _ => mode >> 6,
        };
        if wanted & !granted == 0 { Ok(()) } else { Err(Error::plain(libc::EACCES)) }
    }
}

pub(crate) fn new_meta(mode: u16) -> Meta {
    let now_ns = now_ns();
    Meta { mode, atime_ns: now_ns, mtime_ns: now_ns, ctime_ns: now_ns }
}
