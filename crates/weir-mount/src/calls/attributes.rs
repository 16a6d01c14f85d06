//! `stat`, `chmod`, `utimes`, `truncate`, `access`, `statfs` and extended attributes.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, GenId, Generation, Kind, Meta, MetaChange, Outcome, ShardOp, State};

use crate::awaiting::await_settled;
use crate::call::{Call, now_ns};
use crate::error::{Error, Result, Why};
use crate::handles::{Content, OpenFile, Pace, Reader};
use crate::inodes::{Dir, FileNode, Inode, Link, Placeholder, ROOT, Role};
use crate::waits::Awaited;
use crate::write::{Draft, committed_bytes};

/// Stands for a size that is not known yet. No program can read or allocate that much, and a whole
/// number of pages makes `wc -c` read on instead of printing it.
pub(crate) const UNKNOWN_SIZE: u64 = 1 << 62;
/// How long `stat` waits for the commit that follows a `close` on this node.
const COMMIT_LAG: std::time::Duration = std::time::Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileKind {
    Dir,
    File,
    Symlink,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Attributes {
    pub inode: u64,
    pub kind: FileKind,
    pub size: u64,
    pub meta: Meta,
    pub links: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Changes {
    pub size: Option<u64>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub meta: MetaChange,
}

impl FileKind {
    pub fn of(entry: &Entry) -> Self {
        match entry.kind {
            Kind::Dir(_) => Self::Dir,
            Kind::Symlink(_) => Self::Symlink,
            Kind::File(_) => Self::File,
        }
    }
}

impl Attributes {
    /// A growing file's size is left at what it has declared.
    pub fn of(entry: &Entry) -> Self {
        let size = match &entry.kind {
            Kind::Dir(_) => 4096,
            Kind::Symlink(target) => target.len() as u64,
            Kind::File(file) => size_shown(&file.current, 0),
        };
        Self { inode: entry.inode, kind: FileKind::of(entry), size, meta: entry.meta, links: 1 }
    }

    pub fn of_placeholder(placeholder: &Placeholder) -> Self {
        let kind = if placeholder.is_dir { FileKind::Dir } else { FileKind::File };
        let meta = Meta { mode: 0o755, ..Meta::default() };
        Self { inode: u64::MAX, kind, size: 0, meta, links: 1 }
    }

    fn of_draft(self, draft: &Draft) -> Self {
        let meta = Meta { mtime_ns: draft.mtime_ns.load(Relaxed), ..self.meta };
        Self { size: draft.len(), meta, ..self }
    }
}

/// What a program's first `fstat` is told, or `None` if it cannot do without the real size.
fn stand_in_size(program: &str) -> Option<u64> {
    match program {
        "tail" | "wc" => None,
        // From 3.14, `read()` allocates what `open` was told, unless that is this very number.
        _ if program.starts_with("python") => Some(i64::MAX as u64),
        _ => Some(UNKNOWN_SIZE),
    }
}

fn size_shown(generation: &Generation, safe_bytes: u64) -> u64 {
    let safe_bytes = safe_size(generation, safe_bytes);
    match generation.state {
        State::Committed(_) | State::Freed(_) => safe_bytes,
        _ => generation.shape.declared_bytes.unwrap_or(safe_bytes),
    }
}

fn safe_size(generation: &Generation, safe_bytes: u64) -> u64 {
    match &generation.state {
        State::Committed(sum) | State::Freed(sum) => sum.bytes,
        State::Failed(failure) => failure.safe_bytes.max(safe_bytes),
        State::Growing => safe_bytes,
    }
}

impl Call {
    /// `seeks` says that the kernel asks on behalf of a handle, as for `SEEK_END`.
    pub async fn getattr(&self, node_id: u64, seeks: bool) -> Result<Attributes> {
        match &*self.fs.inodes.get(node_id)? {
            Inode::Dir(dir) => self.stat_dir(dir).await,
            Inode::Symlink(link) => self.stat_link(link).await,
            Inode::Placeholder(placeholder) if placeholder.passes_for_real => {
                Ok(Attributes::of_placeholder(placeholder))
            }
            Inode::Placeholder(_) => Err(Error::plain(libc::ENOENT)),
            Inode::File(node) => match (node.role, node.open_file()) {
                (Role::Private, Some(file)) => self.stat_open(&file, seeks).await,
                (Role::Private, None) => self.stat_name(node, None).await,
                (Role::Growing(id) | Role::Committed(id), _) => {
                    self.stat_name(node, Some(id)).await
                }
            },
        }
    }

    async fn stat_link(&self, link: &Link) -> Result<Attributes> {
        let entry = self.entry_of(link).await?.unwrap_or_else(|| link.last_entry());
        Ok(Attributes { links: (!link.unlinked.load(Relaxed)).into(), ..Attributes::of(&entry) })
    }

    async fn stat_dir(&self, dir: &Dir) -> Result<Attributes> {
        let mut attributes = match &dir.link {
            Some(link) => self.stat_link(link).await?,
            None => {
                let meta = *self.fs.root_meta.lock();
                Attributes { inode: ROOT, kind: FileKind::Dir, size: 4096, meta, links: 1 }
            }
        };
        let changed_ns = self.look(dir.id, &dir.path(), |view| view.changed_ns()).await?;
        if changed_ns > attributes.meta.ctime_ns {
            (attributes.meta.mtime_ns, attributes.meta.ctime_ns) = (changed_ns, changed_ns);
        }
        Ok(attributes)
    }

    /// `fstat` on a private node id.
    async fn stat_open(&self, file: &OpenFile, seeks: bool) -> Result<Attributes> {
        let size = match file.content() {
            Content::Draft(draft) => return Ok(self.stat_link(&file.link).await?.of_draft(&draft)),
            Content::Reader(reader) => self.size_for_reader(&file.link, &reader, seeks).await?,
            Content::Unreadable(_) => 0,
        };
        Ok(Attributes { size, ..self.stat_link(&file.link).await? })
    }

    /// Never the size so far. Nearly every library calls `fstat` once as it opens a file, to choose
    /// a buffer, so that one is answered at once. A program that asks again wants the real size.
    async fn size_for_reader(&self, link: &Link, reader: &Reader, seeks: bool) -> Result<u64> {
        let path = link.path();
        if let Some(size) = reader.try_size() {
            return size.map_err(|why| why.at(&path));
        }
        if reader.pace != Pace::AfterCommit {
            match reader.shape.declared_bytes {
                Some(bytes) => return Ok(bytes),
                None if !seeks && !reader.size_asked.swap(true, Relaxed) => {
                    if let Some(size) = stand_in_size(&crate::os::program(self.tid)) {
                        reader.misstate(self.tid);
                        return Ok(size);
                    }
                }
                None => {}
            }
        }
        let size = async { reader.size().await.map_err(|why| why.at(&path)) };
        self.wait_within(&path, Awaited::Commit, reader.wait_limit, size).await
    }

    /// `stat` on a path, or `fstat` where the size is final. `id` is the node id's generation.
    async fn stat_name(&self, node: &FileNode, id: Option<GenId>) -> Result<Attributes> {
        let link = &node.link;
        let mut attributes = self.stat_link(link).await?;
        let (place, mut entry) = (link.place(), link.last_entry());
        let id = id.or(entry.file().map(|file| file.current.id));
        let id = id.ok_or_else(|| Error::plain(libc::ESTALE))?;
        let draft = self.fs.drafts.get(&id).map(|draft| draft.clone());
        if let Some(draft) = draft.as_ref().filter(|draft| draft.is_written_by(self.process())) {
            return match node.role {
                Role::Private => Ok(attributes.of_draft(draft)),
                // Readers go by this node id's size.
                _ => Err(Error::plain(libc::ESTALE)),
            };
        }
        let pipeline = self.fs.node.pipeline();
        let rule = pipeline.file_rule(&place.path).filter(|_| node.role != Role::Committed(id));
        let is_streamed = entry.generation(id).is_some_and(|found| found.shape.streamed);
        let waits = rule.filter(|rule| {
            self.is_step(|step| rule.is_reader(step) && !(is_streamed && rule.streams_to(step)))
        });
        if entry.generation(id).is_some_and(|found| found.state == State::Growing) {
            if let Some(rule) = waits {
                let settled = async { Ok(await_settled(&self.fs.node, &place, id).await) };
                self.wait_within(&place.path, Awaited::Commit, rule.wait_limit, settled).await?;
            } else if let Some(draft) = &draft {
                drop(tokio::time::timeout(COMMIT_LAG, draft.catch_up()).await);
            }
            if waits.is_some() || id.home.node() == self.fs.node.spec().id {
                attributes = self.stat_link(link).await?;
                entry = link.last_entry();
            }
        }
        match entry.generation(id) {
            Some(generation) if waits.is_some() && generation.state.sum().is_none() => {
                attributes.size = match committed_bytes(generation) {
                    Err(Why::Busy) => return Err(Error::plain(libc::ESTALE)),
                    size => size.map_err(|why| why.at(&place.path))?,
                }
            }
            Some(generation) => {
                attributes.size = size_shown(generation, self.safe_bytes(link, generation).await?);
            }
            None => attributes.size = node.size_of_replaced().map_err(|why| why.at(&place.path))?,
        }
        Ok(attributes)
    }

    async fn safe_bytes(&self, link: &Link, generation: &Generation) -> Result<u64> {
        if generation.state.sum().is_some() {
            return Ok(0);
        }
        if let Some(draft) = self.fs.drafts.get(&generation.id) {
            return Ok(draft.writer.progress().safe_bytes);
        }
        let place = link.place();
        self.look(place.dir, &place.path, |view| view.progress(generation.id).safe_bytes).await
    }

    pub async fn setattr(
        &self,
        node_id: u64,
        handle: Option<u64>,
        changes: Changes,
    ) -> Result<Attributes> {
        let inode = self.fs.inodes.get(node_id)?;
        let (uid, gid) = self.fs.owner;
        let is_given_away = changes.uid.unwrap_or(uid) != uid || changes.gid.unwrap_or(gid) != gid;
        // root's `tar x` and `cp -p` would otherwise fail on every file.
        if is_given_away && self.uid != 0 {
            let path = inode.link().map(|link| link.path()).unwrap_or_default();
            return Err(Why::Unsupported("owners other than the mount's").at(&path));
        }
        let mut meta = changes.meta;
        let mut resized = None;
        if let Some(size) = changes.size {
            resized = Some(self.truncate(node_id, handle, size).await?);
            meta.mtime_ns = None;
        }
        if meta.mode.is_some() || meta.atime_ns.is_some() || meta.mtime_ns.is_some() {
            match (&*inode, inode.link()) {
                (_, Some(link)) => self.set_meta(link, meta).await?,
                (Inode::Dir(_), None) => apply(&mut self.fs.root_meta.lock(), meta),
                _ => return Err(Error::plain(libc::ENOENT)),
            }
        }
        // The kernel takes the size in this answer as it does any other, but nobody is to wait.
        match (&*inode, resized) {
            (Inode::File(node), Some(size)) => {
                Ok(Attributes { size, ..self.stat_link(&node.link).await? })
            }
            (Inode::File(node), None) => {
                let attributes = self.stat_link(&node.link).await?;
                Ok(Attributes { size: node.size_without_waiting(self), ..attributes })
            }
            _ => self.getattr(node_id, false).await,
        }
    }

    async fn set_meta(&self, link: &Link, change: MetaChange) -> Result<()> {
        let place = link.place();
        let mut entry = link.last_entry();
        // A commit sets the time of the last write, so it must not overtake this.
        let mut hold = None;
        if let (Some(draft), Some(mtime_ns)) = (self.fs.draft_of(&entry), change.mtime_ns) {
            hold = draft.hold();
            match hold {
                Some(_) => draft.mtime_ns.store(mtime_ns, Relaxed),
                None => drop(self.wait(&place.path, Awaited::Cluster, draft.catch_up()).await?),
            }
        }
        if link.unlinked.load(Relaxed) {
            apply(&mut entry.meta, change);
        } else if self.entry_of(link).await?.is_none() {
            return Err(Error::plain(libc::ESTALE));
        } else {
            let set = ShardOp::SetMeta { dir: place.dir, name: place.name.clone(), change };
            if let Outcome::Entry(changed) = self.change(&place, set).await? {
                entry = changed;
            }
        }
        link.saw(&entry);
        drop(hold);
        Ok(())
    }

    pub async fn access(&self, node_id: u64, wanted: u16) -> Result<()> {
        match self.fs.inodes.get(node_id)?.as_ref() {
            Inode::Placeholder(_) => self.getattr(node_id, false).await.map(drop),
            Inode::File(node) => self.permit(node.link.last_entry().meta.mode, wanted),
            Inode::Dir(_) | Inode::Symlink(_) => Ok(()),
        }
    }

    /// weir's own two attributes. Asking never waits for a commit.
    pub async fn getxattr(&self, node_id: u64, name: &[u8]) -> Result<Vec<u8>> {
        let inode = self.fs.inodes.get(node_id)?;
        let (state, safe_bytes) = match &*inode {
            Inode::Placeholder(_) => return Err(Error::plain(libc::ENOENT)),
            Inode::File(node) if name.starts_with(b"user.weir.") => self.condition(node).await?,
            _ => return Err(Error::plain(libc::ENODATA)),
        };
        match name {
            b"user.weir.state" => Ok(state.into()),
            b"user.weir.safe_bytes" => Ok(safe_bytes.to_string().into()),
            _ => Err(Error::plain(libc::ENODATA)),
        }
    }

    async fn condition(&self, node: &FileNode) -> Result<(&'static str, u64)> {
        let entry = self.entry_of(&node.link).await?.unwrap_or_else(|| node.link.last_entry());
        let content = node.open_file().map(|file| file.content());
        let id = match (node.role, &content) {
            (Role::Committed(id) | Role::Growing(id), _) => Some(id),
            (_, Some(Content::Reader(reader))) => Some(reader.reading.id()),
            _ => entry.file().map(|file| file.current.id),
        };
        let reader = content.and_then(|content| match content {
            Content::Reader(reader) => Some(reader),
            _ => None,
        });
        let arrived = reader.as_ref().map_or(0, |reader| reader.reading.safe_bytes());
        match (reader.and_then(|reader| reader.try_size()), id.and_then(|id| entry.generation(id)))
        {
            (Some(Ok(size)), _) => Ok(("committed", size)),
            (None, Some(generation)) => {
                let safe_bytes = self.safe_bytes(&node.link, generation).await?.max(arrived);
                let state = match generation.state {
                    State::Growing => "growing",
                    State::Committed(_) if !generation.is_lost() => "committed",
                    State::Freed(_) => "committed",
                    _ => "failed",
                };
                Ok((state, safe_size(generation, safe_bytes)))
            }
            (Some(Err(_)), _) => Ok(("failed", arrived)),
            (None, None) => Err(Error::plain(libc::ESTALE)),
        }
    }

    /// The cluster's capacity and free room in bytes, taking this node as typical.
    pub fn statfs(&self) -> (u64, u64) {
        let usage = self.fs.node.usage();
        let nodes = self.fs.node.roster(|roster| roster.staying().count()) as u64;
        let capacity = usage.memory_cap_bytes.saturating_add(usage.spill_limit_bytes);
        let free = capacity.saturating_sub(usage.kept_memory_bytes + usage.spill_bytes);
        let of_cluster = |bytes: u64| (bytes / 2).saturating_mul(nodes);
        (of_cluster(capacity), of_cluster(free))
    }
}

impl FileNode {
    /// The size of a generation that the name has left behind, and a handle may still have open.
    fn size_of_replaced(&self) -> std::result::Result<u64, Why> {
        match self.open_file().map(|file| file.content()) {
            Some(Content::Reader(reader)) => (reader.try_size())
                .or(reader.shape.declared_bytes.map(Ok))
                .unwrap_or(Err(Why::Plain(libc::ESTALE))),
            _ => Err(Why::Plain(libc::ESTALE)),
        }
    }

    /// A size that the kernel may cut reads off at.
    fn size_without_waiting(&self, call: &Call) -> u64 {
        let entry = self.link.last_entry();
        match (self.role, self.open_file().map(|file| file.content())) {
            (_, Some(Content::Draft(draft))) => draft.len(),
            (_, Some(Content::Reader(reader))) => self.size_of_replaced().unwrap_or_else(|_| {
                reader.misstate(call.tid);
                UNKNOWN_SIZE
            }),
            (Role::Committed(id) | Role::Growing(id), _) => {
                entry.generation(id).map_or(UNKNOWN_SIZE, |generation| size_shown(generation, 0))
            }
            _ => call.fs.draft_of(&entry).map_or(Attributes::of(&entry).size, |draft| draft.len()),
        }
    }
}

fn apply(meta: &mut Meta, change: MetaChange) {
    meta.mode = change.mode.unwrap_or(meta.mode);
    meta.atime_ns = change.atime_ns.unwrap_or(meta.atime_ns);
    meta.mtime_ns = change.mtime_ns.unwrap_or(meta.mtime_ns);
    meta.ctime_ns = now_ns();
}
