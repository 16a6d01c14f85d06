//! A task's read-only handles on a file that it changes. Each gives the new bytes, or else `ESTALE`.
//!
//! The kernel says nothing when a mapped page changes. So a page is cached under the FUSE inode that can
//! change it or under the reader's, never both, and whichever asks for it takes it from the other.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use weir_core::Entry;
use weir_process::mappings;

use crate::calls::call::Call;
use crate::calls::caller::whereabouts;
use crate::calls::pages;
use crate::error::Why;
use crate::growing::file::GrowingFile;
use crate::handles::handle::{Content, Handle, OpenFile};

/// How long a reader's page waits for a write-back, which a truncation may hold up until it has that page.
const WRITE_BACK_PATIENCE: Duration = Duration::from_secs(10);

/// After an `open`.
pub(crate) async fn opened(call: &Call, handle: &Arc<Handle>) {
    if let Some(write_handle) = handle.write_handle.get() {
        began_to_write(call, handle, &write_handle.growing).await;
    } else if !handle.may_write && !handle.file.openers.mapped_by(handle.opener.task.key).is_empty()
    {
        may_follow(call, handle).await;
    }
}

/// As [`bring_along`], once for each handle that writes.
pub(crate) async fn began_to_write(call: &Call, writer: &Handle, growing: &Arc<GrowingFile>) {
    bring_along(call, writer, growing).await;
    let entry = growing.named.last_entry();
    let Some(before) = entry.file().and_then(|file| file.previous.as_ref()) else { return };
    let Some((sum, former)) = before.state.sum().zip(before.rare.former.as_ref()) else { return };
    // The log forgets a twin that has lost its name. All that shows one is its bytes and its time.
    let is_alike = |other: Entry| {
        other.inode != entry.inode
            && other.meta.mtime_ns == former.meta.mtime_ns
            && other.file().is_some_and(|it| it.current.state.sum() == Some(sum))
    };
    for reader in writer.task_handles() {
        let size = reader.file.reader().and_then(|it| it.try_size()?.ok());
        if size == Some(sum.bytes)
            && is_alike(reader.file.named.last_entry())
            && Box::pin(whereabouts::may_live_on_as_twin(call, &reader.file.named))
                .await
                .unwrap_or(true)
        {
            leave_behind(call, &reader).await;
        }
    }
}

/// Once the task of `writer` has begun to write `growing`, and before the kernel hears of the change.
pub(crate) async fn bring_along(call: &Call, writer: &Handle, growing: &Arc<GrowingFile>) {
    // The kernel keeps a committed generation's attributes, under the file's own number. This waits for no page.
    let own_number = fuser::INodeNo(writer.file.named.inode);
    drop(call.fs.kernel.get().map(|kernel| kernel.inval_inode(own_number, -1, 0)));
    bring(call, writer.own_readers(), growing).await;
    let entry = growing.named.last_entry();
    let before = entry.file().and_then(|file| Some(file.previous.as_ref()?.id));
    let is_changed = |twin| twin == growing.id || Some(twin) == before;
    let of_twins = call.fs.sharing.readers_of_removed_twins(is_changed);
    for reader in of_twins.iter().filter(|it| it.opener.task.key == writer.opener.task.key) {
        leave_behind(call, reader).await;
    }
}

/// The same for a task that writes through a descriptor which another task has opened, such as its shell.
pub(crate) async fn bring_along_borrower(call: &Call, writer: &Handle, growing: &Arc<GrowingFile>) {
    bring(call, writer.readers_of(call.process().task.key), growing).await
}

async fn bring(call: &Call, readers: Vec<Arc<Handle>>, growing: &Arc<GrowingFile>) {
    for reader in readers {
        if reader.file.content().generation() != Some(growing.id) && may_follow(call, &reader).await
        {
            reader.file.move_to(Content::Growing(growing.clone()));
        }
    }
}

/// The handles that could miss a change to a page for which `mapper` has asked. Whoever can map its FUSE inode
/// may change that page without asking again.
pub(crate) fn beside_mapping(mapper: &Handle) -> Vec<Arc<Handle>> {
    let mut readers = Vec::new();
    if mapper.may_write {
        readers.extend(mapper.file.mappable_handles().iter().flat_map(|it| it.own_readers()));
        readers.retain(|it| it.file.fuse_ino != mapper.file.fuse_ino);
    }
    readers
}

/// Before `mapper` is given the pages `at` some bytes.
pub(crate) async fn will_map(call: &Call, mapper: &Handle, at: Range<u64>) {
    let _waiting = mapper.file.seen.handovers.wait();
    let inodes = [mapper.file.fuse_ino, mapper.file.named.inode];
    for reader in beside_mapping(mapper) {
        let (file, task) = (&reader.file, reader.opener.task.key);
        let only_reads = |it: &Arc<Handle>| it.opener.task.key == task && !it.may_write;
        // One instruction that copies from one mapping to the other would fault for ever.
        if file.seen.handovers.take_back()
            && file.handles().iter().all(only_reads)
            && mappings::may_store(call.tid, inodes).await
        {
            leave_behind(call, &reader).await;
        } else if may_follow(call, &reader).await {
            reader.close_ring();
            if file.has_pages() {
                pages::take_from(&call.fs, file, at.clone()).await;
            }
        }
    }
}

/// Before a handle that only reads is given the pages `at` some bytes.
pub(crate) async fn will_cache(
    call: &Call,
    file: &OpenFile,
    mappings: Vec<Arc<OpenFile>>,
    at: Range<u64>,
) -> Result<(), Why> {
    let (handovers, changes) = (&file.seen.handovers, || *file.named.sharers.changes.lock());
    let (_waiting, before) = (handovers.wait(), changes());
    let taken = pages::will_read(&call.fs, mappings, at.start, at.end - at.start);
    tokio::time::timeout(WRITE_BACK_PATIENCE, taken).await.map_err(|_| Why::Outdated)?;
    handovers.took(at.end, before..changes());
    Ok(())
}

/// Whether its FUSE inode is, or could be made, one that no reader of the old generation has. If not,
/// it is left behind.
async fn may_follow(call: &Call, reader: &Arc<Handle>) -> bool {
    let file = &reader.file;
    // Another of the task's calls may have taken the id meanwhile.
    let is_own = pages::is_private(call, file)
        || pages::take_id(call, file).await
        || pages::is_private(call, file);
    match is_own {
        true => reader.note_sharer(),
        // Its `close` had only just been heard of.
        false if file.handles().is_empty() => {}
        false => leave_behind(call, reader).await,
    }
    is_own
}

async fn leave_behind(call: &Call, reader: &Arc<Handle>) {
    if pages::is_private(call, &reader.file) {
        call.fs.inodes.unkey(reader.file.fuse_ino);
    }
    reader.leave_behind();
    pages::take_from(&call.fs, &reader.file, pages::ALL).await;
}
