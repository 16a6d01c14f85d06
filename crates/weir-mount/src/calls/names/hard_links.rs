//! `link`.
//!
//! A generation has one name, by whose rule it commits and is kept. So the new name gets a copy, its
//! *twin*. While both exist neither can be changed in place, since the other would not show it.
//! Attributes are set on both.

use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{join_all, try_join};
use weir_core::{Entry, File, GenId, Generation, Kind, Name, Refusal, Request, ShardOp, State};
use weir_fs::Host as _;
use weir_fs::inputs::store::{Door, Need, knock};
use weir_fs::stat::committed_bytes;

use crate::calls::call::Call;
use crate::calls::caller::{name_locks, places, stores};
use crate::calls::lookup::found::{self, Found};
use crate::calls::names::{make, remove, restored, twin_locks};
use crate::calls::stat::other_names::twins;
use crate::calls::write::copy::while_locked;
use crate::calls::write::current_entry;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::growing::file::GrowingFile;
use crate::ids::inode::ROOT;
use crate::waits::waiters::Awaited;

const COPY_PIECE_BYTES: usize = 1 << 20;
/// The most other names that a file can have.
const MAX_TWINS: usize = 63;

pub(crate) async fn link(call: &Call, fuse_ino: u64, parent: u64, name: Name) -> Result<Found> {
    let source = call.fs.inodes.get(fuse_ino)?.named().cloned();
    let source = source.ok_or_else(|| Error::plain(libc::ENOENT))?;
    let from = source.place();
    // The new name would show a part of a store with no wait, and this call holds locks that its writer needs.
    if let Door::Shut(_) = knock(call, from.dir, &from.path, Need::Bytes).await? {
        return Err(Why::Failed("its store has not committed".into()).at(&from.path));
    }
    stores::enter(call, from.dir, &from.path, Need::Bytes).await?;
    // A write before the two are noted as twins would change only one.
    let starting = call.wait(&from.path, Awaited::Room, source.starting.lock()).await?;
    let (entry, held) = current_entry::held_entry(call, &from, true).await?;
    let entry = entry.filter(|entry| entry.inode == source.inode);
    let entry = entry.ok_or_else(|| Error::plain(libc::ENOENT))?;
    let original = match &entry.kind {
        Kind::File(file) => &file.current,
        Kind::Symlink(link) => return make::symlink(call, parent, name, link.target.clone()).await,
        _ => return Err(Error::plain(libc::EPERM)),
    };
    Box::pin(restored::refuse(call, &from.path, &entry)).await?;
    let twins = current_entry::named_twins(call, &from.path, &original.rare.twins).await?;
    if twins.len() >= MAX_TWINS {
        return Err(Error::plain(libc::EMLINK));
    }
    let _unlocked = Box::pin(twin_locks::keep_unlocked(call, &source)).await?;
    let to = places::new_place(call, parent, name).await?;
    let (mode, growing) = (entry.meta.mode, held.as_ref().map(|held| held.growing()));
    let origin = match growing {
        Some(growing) if growing.is_open() || !growing.is_written_by(call.process()) => {
            let what = "hard link to a file that is open for writing, or that another task writes";
            return Err(Why::Unsupported(what).at(&from.path));
        }
        Some(growing)
            if growing.has_hole() && call.terms(&to.path).shape.declared_bytes.is_some() =>
        {
            let what = "hard link under a `bytes` rule to a file with an unwritten range";
            return Err(Why::Unsupported(what).at(&from.path));
        }
        Some(_) => Origin::New { mode },
        None => {
            let bytes = committed_bytes(original).map_err(|why| why.at(&from.path))?;
            Origin::Linked { of: original, bytes, mode }
        }
    };
    let hold = new_generation::start(call, &to, &from, origin).await?;
    let (twin, write_handle) = (hold.growing(), hold.write_handle(call.process()));
    let filled = async {
        if let Some(growing) = growing {
            // As for a link to its task's committed file.
            twin.writer.raise_rank(call.process().task.rank.saturating_add(1));
            let copy = async {
                for offset in (0..growing.len()).step_by(COPY_PIECE_BYTES) {
                    let piece = growing.writer.read(offset, COPY_PIECE_BYTES).await?;
                    twin.writer.write(offset, &piece).await?;
                }
                Ok(())
            };
            while_locked(&call.fs.node, &twin.writer, copy).await?;
            twin.log_mark_of(&call.fs.node, growing.id).await?;
            twin.writer.stand_in_for_growing(&growing.writer).await?;
        } else {
            note_copier(call, original, twin).await;
            // The committed name may be removed next, as the second half of a rename.
            twin.writer.stand_in_for(original);
            twin.writer.sync().await?;
        }
        let link = ShardOp::Link { original: original.id, twin: twin.id };
        let linked = call.fs.node.call(Request::Shard(original.id.shard(), link));
        try_join(async { Ok(linked.await?) }, set_twin(call, twin.id, original.id)).await?;
        // Of two links that are made at once, the later in the log finds the earlier here.
        let logged =
            call.fs.node.locate(original.id).await.map(|found| found.generation.rare.twins.clone());
        let is_new = |id: &&GenId| **id != twin.id && !original.rare.twins.contains(id);
        twin_with(call, twin.id, twins.iter().chain(logged.iter().flatten().filter(is_new))).await
    };
    let filled = call.wait(&to.path, Awaited::Copy, filled).await;
    let mut filled = filled.and_then(|filled| filled.map_err(|why| why.at(&to.path)));
    // Its generation was started as any new file's is, which is no lock.
    if filled.is_ok() && growing.is_some() {
        filled = Box::pin(name_locks::taken(call, &to)).await;
    }
    if let Err(Error { why: Why::Refused(Refusal::Changed), .. }) = &filled {
        // Another node has changed or removed the original, so there is to be no link.
        drop(remove::unlink(call, parent, to.name.clone()).await);
    }
    if let Err(error) = &filled {
        twin.fail(&format!("it could not be linked: {}", error.why));
    }
    let mtime_ns = growing
        .map_or(twin.named.last_entry().meta.mtime_ns, |growing| growing.mtime_ns.load(Relaxed));
    twin.mtime_ns.store(mtime_ns, Relaxed);
    call.process().task.sources.copied(source.inode, twin.named.inode);
    twin.release(&write_handle);
    drop(starting);
    filled?;
    let entry = call.entry_at(&to).await?.ok_or_else(|| Error::plain(libc::ENOENT))?;
    Ok(found::found(call, to, &entry, ROOT))
}

/// Whether `other` is a hard link to `entry` that is as good. One that has failed, or is back for a retry,
/// is there to be replaced.
pub(crate) fn is_same_file(call: &Call, entry: &Entry, other: &Entry) -> bool {
    other.file().is_some_and(|File { current, .. }| {
        let is_sound = match call.fs.growing_here(other) {
            Some(growing) => growing.failure().is_none() && growing.is_written_by(call.process()),
            None => {
                matches!(current.state, State::Committed(_)) && current.rare.restored_for.is_none()
            }
        };
        let is_twin = |it: &File| current.rare.twins.contains(&it.current.id);
        is_sound && twins(entry).contains(&current.id) && entry.file().is_some_and(is_twin)
    })
}

/// The log has "cut short" in place of such a copy's author, so its task is told as a joiner.
async fn note_copier(call: &Call, original: &Generation, copy: &GrowingFile) {
    if original.is_cut_short() {
        copy.log_joiner(&call.fs.node, call.identity().attempt).await;
    }
}

/// A renamed file that grows again has the other names that its committed generation had.
pub(crate) async fn keep_twins(call: &Call, of: &Generation, growing: &GrowingFile) -> Result<()> {
    call.logged(&growing.named.path(), note_copier(call, of, growing)).await?;
    let path = growing.named.path();
    let twins = current_entry::named_twins(call, &path, &of.rare.twins).await?;
    let linked = call.logged(&path, twin_with(call, growing.id, twins.iter())).await?;
    linked.map_err(|why| growing.refuse(why))
}

async fn twin_with(
    call: &Call,
    new: GenId,
    others: impl Iterator<Item = &GenId>,
) -> std::result::Result<(), Why> {
    let links =
        others.map(|&other| try_join(set_twin(call, other, new), set_twin(call, new, other)));
    join_all(links).await.into_iter().try_for_each(|linked| linked.map(drop))
}

async fn set_twin(call: &Call, generation: GenId, twin: GenId) -> std::result::Result<(), Why> {
    let op = ShardOp::Twin { generation, twin, is_linked: true };
    call.fs.node.call(Request::Shard(generation.shard(), op)).await?;
    Ok(())
}
