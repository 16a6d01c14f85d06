//! WRITE, `truncate` and `fallocate`.

use std::sync::atomic::Ordering::Relaxed;

use weir_node::{Held, WriteError};
use weir_process::exit::Exit;

use crate::calls::call::Call;
use crate::calls::write::first_write::{self, Edit};
use crate::error::{Error, Result, Why};
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::growing::write_handle::WriteHandle;
use crate::handles::handle::{Content, Handle, OpenFile};
use crate::ids::inode::{Inode, Role};
use crate::processes::second_walk::{SecondWalk, Want};
use crate::waits::waiters::Awaited;

#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteRequest {
    /// `None` appends.
    pub offset: Option<u64>,
    /// The kernel is writing back a mapped page, on nobody's behalf.
    pub from_cache: bool,
}

/// Makes a write that needs no waiting and no bookkeeping. Otherwise it does nothing, and
/// [`write`] must.
pub(crate) fn try_write(
    fs: &Fs,
    tid: u32,
    handle: &Handle,
    write: WriteRequest,
    bytes: &[u8],
) -> bool {
    let Some(write_handle @ WriteHandle { growing, .. }) = handle.write_handle.get() else {
        return false;
    };
    let is_routine = !write.from_cache
        && write_handle.last_tid.load(Relaxed) == tid
        && !growing.ring_slot.is_attached();
    if !is_routine
        || growing.check_offset(write.offset).is_err()
        || growing.is_decided()
        || !fs.node.is_serving()
    {
        return false;
    }
    let appending = write.offset.is_none().then(|| growing.appending.try_lock());
    if matches!(appending, Some(Err(_))) {
        return false;
    }
    if write_handle.flushed.load(Relaxed) {
        growing.set_flushed(write_handle, false);
    }
    let is_written = growing.writer.try_write(write.offset.unwrap_or_else(|| growing.len()), bytes);
    is_written.map(|()| handle.wrote(growing, bytes.len())).is_ok()
}

impl Handle {
    /// The size of its file, as far as that is known without waiting.
    pub fn size(&self) -> u64 {
        match self.file.content() {
            Content::Growing(growing) => growing.len(),
            Content::Reader(reader) => reader.try_size().and_then(|size| size.ok()).unwrap_or(0),
            Content::Unreadable(_) => 0,
        }
    }

    pub fn refuse_write(&self, why: Why) -> Error {
        match self.write_handle.get() {
            Some(write_handle) => write_handle.growing.refuse(why),
            None => why.at_output(&self.file.named.path()),
        }
    }

    /// A ring that was lent while this write was under way may hold the old bytes.
    fn wrote(&self, growing: &GrowingFile, len: usize) {
        growing.ring_slot.close();
        self.note_write(growing, len);
    }

    pub fn note_write(&self, growing: &GrowingFile, len: usize) {
        self.opener.task.totals.bytes_written.fetch_add(len as u64, Relaxed);
        self.note_change(growing);
        growing.wrote();
    }
}

pub(crate) async fn write(
    call: &Call,
    handle: &Handle,
    write: WriteRequest,
    bytes: &Held,
) -> Result<()> {
    let len = bytes.len() as u64;
    if write.from_cache && handle.file.has_outdated_pages() {
        return Err(first_write::refuse_update(
            call,
            handle,
            Why::Outdated.at(&handle.file.named.path()),
        ));
    }
    let write_handle =
        first_write::write_handle(call, handle, Edit::Write { offset: write.offset, len }).await?;
    let (growing, path) = (&write_handle.growing, handle.file.named.path());
    call.drain(growing).await?;
    growing.check_offset(write.offset).map_err(|why| growing.refuse(why))?;
    if write.from_cache {
        write_handle.mapped.store(true, Relaxed);
    } else {
        write_handle.sign(call.process(), call.tid);
    }
    let written = async {
        let _appending = match write.offset {
            None => Some(growing.appending.lock().await),
            Some(_) => None,
        };
        let offset = write.offset.unwrap_or_else(|| growing.len());
        growing.check_open(offset.saturating_add(len))?;
        growing.writer.write_held(offset, bytes).await.map_err(|error| growing.refuse(error.into()))
    };
    call.wait(&path, Awaited::Room, written).await??;
    // A dying process gives up its mappings after its last `close`, so this is the only sign.
    if write.from_cache
        && let exit @ Exit::With(_) = handle.opener.life.now()
    {
        growing.judge(&handle.opener, exit);
    }
    handle.wrote(growing, bytes.len());
    Ok(())
}

/// Returns the new size.
pub(crate) async fn truncate(
    call: &Call,
    node_id: u64,
    handle: Option<u64>,
    size: u64,
) -> Result<u64> {
    if let Some(handle) = handle {
        return resize(call, &*call.fs.handles.get(handle)?, size).await.map(|()| size);
    }
    let Inode::File(node) = &*call.fs.inodes.get(node_id)? else {
        return Err(Error::plain(libc::ENOENT));
    };
    let path = node.named.path();
    let is_second_walk =
        call.take_second_walk().is_some_and(|second_walk| second_walk.path == path);
    // The kernel is about to cut this node id's pages and size, which readers may be using.
    let is_readers =
        matches!(node.open_file().map(|file| file.content()), Some(Content::Reader(_)));
    if node.role != Role::Private || is_readers && !is_second_walk {
        return Err(call.second_walk(SecondWalk { path, want: Want::Rewrite, fetched: None }));
    }
    call.permit(node.named.last_entry().meta.mode, 0o2)?;
    let file = OpenFile::new(
        &call.fs.sharing,
        node.named.clone(),
        node_id,
        Content::Unreadable(Why::Gone),
    );
    let handle = Handle::new(&call.fs.sharing, file, call.process().clone(), true);
    let resized = resize(call, &handle, size).await;
    if let Some(write_handle) = handle.write_handle.get() {
        write_handle.growing.release(write_handle);
    }
    resized.map(|()| size)
}

async fn resize(call: &Call, handle: &Handle, size: u64) -> Result<()> {
    let write_handle = first_write::write_handle(call, handle, Edit::Resize(size)).await?;
    let growing = &write_handle.growing;
    call.drain(growing).await?;
    // Many programs finish by cutting a file to the size that it has.
    if size == growing.len() && growing.failure().is_none() {
        return Ok(());
    }
    write_handle.sign(call.process(), call.tid);
    growing.check_open(size)?;
    let resized =
        call.wait(&growing.named.path(), Awaited::Room, growing.writer.truncate(size)).await?;
    resized.map_err(|error: WriteError| growing.refuse(error.into()))?;
    handle.wrote(growing, 0);
    Ok(())
}

/// No room is set aside: writes stall instead of failing when there is none.
pub(crate) async fn fallocate(call: &Call, handle: &Handle, end: u64) -> Result<()> {
    if end > handle.size() { resize(call, handle, end).await } else { Ok(()) }
}
