//! `chmod`, `chown`, `utimes` and the way into `truncate`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Meta, MetaChange, Outcome, ShardOp};
use weir_fs::stat::UNKNOWN_SIZE;
use weir_node::wall_ns;

use crate::calls::call::Call;
use crate::calls::caller::{guests, read_only, taking};
use crate::calls::pages;
use crate::calls::stat::attributes::Attributes;
use crate::calls::stat::{dir_times, getattr, other_names, queries};
use crate::calls::write::{bytes, current_entry};
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::handles::handle::Content;
use crate::ids::inode::{FileNode, Inode};
use crate::waits::waiters::Awaited;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Changes {
    pub size: Option<u64>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub meta: MetaChange,
    pub drops_set_ids: bool,
}

pub(crate) async fn setattr(
    call: &Call,
    fuse_ino: u64,
    handle: Option<u64>,
    changes: Changes,
) -> Result<Attributes> {
    let inode = call.fs.inodes.get(fuse_ino)?;
    queries::exists(call, fuse_ino).await?;
    guests::refuse(call, &inode.named().map(|named| named.path()).unwrap_or_default()).await?;
    let (uid, gid) = call.fs.owner;
    let is_given_away = changes.uid.unwrap_or(uid) != uid || changes.gid.unwrap_or(gid) != gid;
    // root's `tar x` and `cp -p` would otherwise fail on every file.
    if is_given_away && call.uid != 0 {
        let path = inode.named().map(|named| named.path()).unwrap_or_default();
        return Err(Why::Unsupported("owners other than the mount's").at(&path));
    }
    if let Inode::File(node) = &*inode
        && changes.drops_set_ids
    {
        drop_set_ids(call, &node.named).await?;
    }
    let mut meta = changes.meta;
    let mut resized = None;
    if let Some(size) = changes.size {
        if let Some(named) = inode.named().filter(|_| handle.is_none()) {
            read_only::refuse_change(call, named).await?;
        }
        resized = Some(bytes::truncate(call, fuse_ino, handle, size).await?);
        meta.mtime_ns = None;
    }
    if meta.mode.is_some() || meta.atime_ns.is_some() || meta.mtime_ns.is_some() {
        if let (Inode::Dir(dir), Some(mtime_ns)) = (&*inode, meta.mtime_ns) {
            Box::pin(dir_times::set(call, dir, mtime_ns)).await?;
        }
        match (&*inode, inode.named()) {
            (_, Some(named)) => {
                set_meta(call, named, meta).await?;
                // The node has forgotten a removed file that no handle writes, but its readers go by its own time.
                if let (Inode::File(node), Some(mtime_ns)) = (&*inode, meta.mtime_ns)
                    && named.unlinked.load(Relaxed)
                    && let Some(Content::Growing(growing)) = node.open_file().map(|it| it.content())
                {
                    growing.mtime_ns.store(mtime_ns, Relaxed);
                }
                // A new time is all that `touch` wants after a refused `open`.
                if meta.mtime_ns.is_some() {
                    call.process().task.missing.forget(|| named.path());
                }
            }
            (Inode::Dir(_), None) => apply(&mut call.fs.root_meta.lock(), meta),
            _ => return Err(Error::plain(libc::ENOENT)),
        }
    }
    // The kernel takes the size in this answer as it does any other, but nobody is to wait.
    match (&*inode, resized) {
        (Inode::File(node), Some(size)) => {
            Ok(Attributes { size, ..getattr::stat_named(call, &node.named).await? })
        }
        (Inode::File(node), None) => {
            let attributes = getattr::stat_named(call, &node.named).await?;
            Ok(Attributes { size: node.size_without_waiting(call), ..attributes })
        }
        _ => getattr::getattr(call, fuse_ino, false).await,
    }
}

/// A file that an ordinary user changes stops being set-user-ID. The kernel leaves this to a
/// server that spares it a question before every write.
pub(crate) async fn drop_set_ids(call: &Call, named: &NamedFile) -> Result<()> {
    let mode = named.last_entry().meta.mode;
    // Without the group's `x`, its bit does not mean set-group-ID.
    let kept = mode & !if mode & 0o010 == 0 { 0o4000 } else { 0o6000 };
    if kept == mode {
        return Ok(());
    }
    let change =
        MetaChange { mode: Some(kept), atime_ns: None, mtime_ns: None, ctime_ns: wall_ns() };
    set_meta(call, named, change).await
}

async fn set_meta(call: &Call, named: &NamedFile, change: MetaChange) -> Result<()> {
    if change.mtime_ns.is_some() {
        // A page that was written back later would renew the time.
        Box::pin(pages::will_use(&call.fs, &call.process().task, named.inode, None)).await;
    }
    let place = named.place();
    let mut entry = named.last_entry();
    let _turn = other_names::turn_to_set_meta(call, &place, &entry).await?;
    // A commit sets the time of the last write, so it must not overtake this. Another node's must come first.
    if change.mtime_ns.is_some() && call.entry_of(named).await?.is_some() {
        let free = Box::pin(current_entry::free_entry(call, &place)).await?;
        entry = free.filter(|free| free.inode == named.inode).unwrap_or(entry);
    }
    let mut hold = None;
    if let (Some(growing), Some(mtime_ns)) = (call.fs.growing_here(&entry), change.mtime_ns) {
        hold = growing.hold();
        call.drain(&growing).await?;
        match hold {
            Some(_) => growing.mtime_ns.store(mtime_ns, Relaxed),
            None => drop(call.wait(&place.path, Awaited::Cluster, growing.catch_up()).await?),
        }
    }
    if named.unlinked.load(Relaxed) {
        apply(&mut entry.meta, change);
    } else if call.entry_of(named).await?.is_none() {
        return Err(Why::Stale("another node has moved or removed it").at(&place.path));
    } else {
        Box::pin(taking::will_alter(call, &place, &entry, change)).await?;
        let set = ShardOp::SetMeta { dir: place.dir, name: place.name.clone(), change };
        if let Outcome::Entry(changed) = call.change(&place, set).await? {
            entry = changed;
        }
        other_names::set_twins_meta(call, &place, &entry, change).await?;
    }
    named.saw(&entry);
    drop(hold);
    Ok(())
}

impl FileNode {
    /// A size that the kernel may cut reads off at.
    fn size_without_waiting(&self, call: &Call) -> u64 {
        match (self.final_size, self.open_file().map(|file| file.content())) {
            (Some(size), _) => size,
            (_, Some(Content::Growing(growing))) => growing.size_for_kernel(),
            (_, Some(Content::Reader(reader))) => match reader.try_size() {
                Some(Ok(size)) => size,
                _ => {
                    reader.misstate(call.tid);
                    UNKNOWN_SIZE
                }
            },
            _ => {
                let entry = self.named.last_entry();
                call.fs
                    .growing_here(&entry)
                    .map_or(Attributes::of(&entry).size, |growing| growing.size_for_kernel())
            }
        }
    }
}

fn apply(meta: &mut Meta, change: MetaChange) {
    *meta = meta.with_permissions(change.mode);
    meta.atime_ns = change.atime_ns.unwrap_or(meta.atime_ns);
    meta.mtime_ns = change.mtime_ns.unwrap_or(meta.mtime_ns);
    meta.ctime_ns = wall_ns();
}
