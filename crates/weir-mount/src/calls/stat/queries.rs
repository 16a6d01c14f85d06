//! `access`, `statfs` and extended attributes.

use weir_core::{Outcome, Query, Request, State};
use weir_fs::inputs::missing;
use weir_fs::stat::safe_size;

use crate::calls::call::Call;
use crate::calls::stat::{getattr, polling};
use crate::error::{Error, Result};
use crate::handles::handle::Content;
use crate::ids::inode::{Dir, FileNode, Inode, OnStat, Placeholder};
use crate::waits::waiters::Awaited;

pub(crate) async fn access(call: &Call, fuse_ino: u64, wanted: u16) -> Result<()> {
    match call.fs.inodes.get(fuse_ino)?.as_ref() {
        Inode::Placeholder(_) => exists(call, fuse_ino).await,
        Inode::File(node) => {
            getattr::await_mode(call, node, wanted).await?;
            call.permit(node.named.last_entry().meta.mode, wanted)
        }
        Inode::Dir(_) | Inode::Special(_) => Ok(()),
    }
}

/// Waits for a name that is yet to come, for a call that needs nothing else of it.
pub(crate) async fn exists(call: &Call, fuse_ino: u64) -> Result<()> {
    match &*call.fs.inodes.get(fuse_ino)? {
        Inode::Placeholder(Placeholder { path, stat: OnStat::Waits | OnStat::Link, .. }) => {
            Box::pin(missing::await_name(call, path)).await?;
            Err(Error::plain(libc::ESTALE))
        }
        Inode::Placeholder(_) => getattr::getattr(call, fuse_ino, false).await.map(drop),
        _ => Ok(()),
    }
}

/// weir's own attributes. Asking never waits for a commit.
pub(crate) async fn getxattr(call: &Call, fuse_ino: u64, name: &[u8]) -> Result<Vec<u8>> {
    let inode = call.fs.inodes.get(fuse_ino)?;
    let (state, safe_bytes) = match &*inode {
        Inode::Placeholder(_) => {
            exists(call, fuse_ino).await?;
            return Err(Error::plain(libc::ENODATA));
        }
        Inode::File(node) if name == weir_preload::board::WATCH.to_bytes() => {
            let watch = polling::watch(call, node).await.ok_or(Error::plain(libc::ENODATA))?;
            return Ok(watch.to_bytes().into());
        }
        Inode::Dir(_) if name == weir_preload::shelf::FIND.to_bytes() => {
            let process = Some(call.process()).filter(|it| it.bar.is_none());
            let address = process.and_then(|it| it.task.views.shelf.lock().address());
            return address.map(|it| it.to_bytes()).ok_or(Error::plain(libc::ENODATA));
        }
        Inode::File(node) if name == b"user.weir.cut_short" => {
            let id = node.generation().ok_or(Error::plain(libc::ESTALE))?;
            let (entry, _) = getattr::measure(call, &node.named, id).await?;
            let is_cut_short = entry.generation(id).is_some_and(|it| it.is_cut_short());
            return Ok(is_cut_short.to_string().into());
        }
        Inode::File(node) if name == b"user.weir.incomplete" => return mark(call, node).await,
        Inode::Dir(dir) if name == b"user.weir.incomplete" => {
            let short = call.look(dir.id, &dir.path(), |view| view.info().short.clone()).await?;
            let mark = store_of(call, dir)
                .await?
                .and_then(|it| it.rare.incomplete.clone())
                .or(short.map(|it| it.mark));
            return mark.map(|it| it.to_string().into()).ok_or(Error::plain(libc::ENODATA));
        }
        Inode::Dir(dir) if name == b"user.weir.state" => {
            match store_of(call, dir).await?.map(|it| it.state) {
                Some(State::Growing) => ("growing", 0),
                Some(State::Committed(_)) => ("committed", 0),
                Some(State::Failed(_)) => ("failed", 0),
                Some(State::Freed(_)) => ("freed", 0),
                None => return Err(Error::plain(libc::ENODATA)),
            }
        }
        Inode::File(node) if name.starts_with(b"user.weir.") => condition(call, node).await?,
        // `ls -l` asks each file for its label and its ACL, until it is told that there are none to be had.
        _ if name == b"security.selinux" || name.starts_with(b"system.posix_acl_") => {
            return Err(Error::plain(libc::EOPNOTSUPP));
        }
        _ => return Err(Error::plain(libc::ENODATA)),
    };
    match name {
        b"user.weir.state" => Ok(state.into()),
        b"user.weir.safe_bytes" => Ok(safe_bytes.to_string().into()),
        _ => Err(Error::plain(libc::ENODATA)),
    }
}

async fn store_of(call: &Call, dir: &Dir) -> Result<Option<weir_core::Generation>> {
    let Some(named) = &dir.named else { return Ok(None) };
    Ok(call.entry_of(named).await?.and_then(|entry| entry.store).map(|whole| *whole))
}

/// From the log, since a reader may get its end-of-file before this node's view shows the commit.
async fn mark(call: &Call, node: &FileNode) -> Result<Vec<u8>> {
    let (stale, path) = (|| Error::plain(libc::ESTALE), node.named.path());
    let open = node.open_file().and_then(|file| file.content().generation());
    let id = open.or(node.generation()).ok_or_else(stale)?;
    let mark = match node.named.last_entry().record(id).filter(|it| it.state.sum().is_some()) {
        Some(committed) => committed.mark(&path),
        None => {
            let fate = call.fs.node.call(Request::Query(Query::Fate(id)));
            match call.wait(&path, Awaited::Cluster, fate).await? {
                Ok(Outcome::Located(Some(found))) => found.generation.mark(&path),
                Ok(Outcome::Departed { incomplete, .. }) => incomplete,
                _ => return Err(stale()),
            }
        }
    };
    mark.map(|mark| mark.to_string().into()).ok_or(Error::plain(libc::ENODATA))
}

async fn condition(call: &Call, node: &FileNode) -> Result<(&'static str, u64)> {
    let stale = || Error::plain(libc::ESTALE);
    let (id, arrived) = match node.open_file().map(|file| file.content()) {
        Some(Content::Reader(reader)) => match reader.try_size() {
            Some(Ok(size)) => return Ok(("committed", size)),
            Some(Err(_)) => return Ok(("failed", reader.reading.safe_bytes())),
            None => (reader.reading.id(), reader.reading.safe_bytes()),
        },
        _ => (node.generation().ok_or_else(stale)?, 0),
    };
    let (entry, safe_bytes) = getattr::measure(call, &node.named, id).await?;
    let generation = entry.generation(id).ok_or_else(stale)?;
    let state = match generation.state {
        State::Growing => "growing",
        State::Failed(_) => "failed",
        _ if generation.is_lost() => "failed",
        State::Committed(_) | State::Freed(_) => "committed",
    };
    Ok((state, safe_size(generation, safe_bytes.max(arrived))))
}

/// The cluster's capacity and free room in bytes, taking this node as typical.
pub(crate) fn statfs(call: &Call) -> (u64, u64) {
    let usage = call.fs.node.usage();
    let nodes = call.fs.node.roster(|roster| roster.staying().count()) as u64;
    let capacity = usage.memory_cap_bytes.saturating_add(usage.spill_limit_bytes);
    let free = capacity.saturating_sub(usage.kept_memory_bytes + usage.spill_bytes);
    let of_cluster = |bytes: u64| (bytes / 2).saturating_mul(nodes);
    (of_cluster(capacity), of_cluster(free))
}
