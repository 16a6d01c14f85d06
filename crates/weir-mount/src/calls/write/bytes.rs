//! WRITE, `truncate` and `fallocate`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_fs::stat::committed_bytes;
use weir_node::{Held, WriteError};
use weir_process::exit::Exit;
use weir_process::syscall;

use crate::calls::call::Call;
use crate::calls::caller::ancestors;
use crate::calls::caller::handed_marks;
use crate::calls::write::first_write::{self, Edit};
use crate::calls::write::resize::Resize;
use crate::calls::{older_handles, pages};
use crate::error::{Error, Result, Why};
use crate::fs::Fs;
use crate::growing::append_turns::{Append, PIECE_BYTES};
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
    /// Where the kernel takes it to end.
    pub kernels_end: u64,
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
        || write.offset.is_none() && handle.must_know_call(growing, bytes.len() as u64)
        || growing.check_offset(write.offset).is_err()
        || growing.is_decided()
        || !fs.node.is_serving()
    {
        return false;
    }
    let Some(_alone) = handle.file.if_alone(growing.id) else { return false };
    let appending =
        write.offset.is_none().then(|| growing.append_turns.try_take(handle.append(tid, None)));
    if matches!(appending, Some(None)) {
        return false;
    }
    if write_handle.flushed.load(Relaxed) {
        growing.set_flushed(write_handle, false);
    }
    let offset = write.offset.unwrap_or_else(|| growing.len());
    let is_written = growing.writer.try_write(offset, bytes).is_ok();
    if is_written {
        appending
            .inspect(|_| handle.position.appended(write.kernels_end, offset + bytes.len() as u64));
        handle.wrote(growing, bytes.len());
    }
    is_written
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

    /// Whether an append is worth a look at its caller, so that others can soon tell when its call is over.
    fn must_know_call(&self, growing: &GrowingFile, len: u64) -> bool {
        len >= PIECE_BYTES || growing.append_turns.has_overtaken() || self.has_rival_appender()
    }

    fn append(&self, tid: u32, writes_before: Option<u64>) -> Append {
        let requests = Arc::downgrade(&self.file.appends);
        Append {
            fuse_ino: self.file.fuse_ino,
            inode: self.file.named.inode,
            tid,
            writes_before,
            requests,
        }
    }

    async fn turn_to_append<'a>(
        &self,
        growing: &'a GrowingFile,
        tid: u32,
        len: u64,
    ) -> Result<impl Sized + use<'a>> {
        let writes_before = match self.must_know_call(growing, len) {
            true => syscall::writes_made(tid).await,
            false => None,
        };
        let turn = growing.append_turns.take(self.append(tid, writes_before)).await;
        turn.ok_or_else(|| growing.refuse(Why::Outdated))
    }

    pub fn note_write(&self, growing: &GrowingFile, len: usize) {
        self.note_passing_write(growing, len, &[]);
    }

    /// See [`Handle::note_passing_change`].
    fn note_passing_write(&self, growing: &GrowingFile, len: usize, passed: &[Arc<OpenFile>]) {
        self.opener.task.totals.bytes_written.fetch_add(len as u64, Relaxed);
        self.note_passing_change(growing, passed);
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
    if !write.from_cache {
        Box::pin(pages::will_write(&call.fs, handle, write.offset, len)).await;
    }
    let write_handle = match write.from_cache && handle.file.has_outdated_pages() {
        true => Err(Why::Outdated.at(&handle.file.named.path())),
        false => {
            let edit = Edit::Write { offset: write.offset, len, kernels_end: write.kernels_end };
            first_write::write_handle(call, handle, edit).await
        }
    };
    let refuse_mappers = |error: &Error| {
        // The page may have any of their changes.
        for mapper in handle.file.mappable_handles().iter().filter(|_| write.from_cache) {
            first_write::fail_writer(call, mapper, error.clone());
        }
    };
    let write_handle = write_handle.inspect_err(refuse_mappers)?;
    let (growing, path) = (&write_handle.growing, handle.file.named.path());
    call.drain(growing).await?;
    growing.check_offset(write.offset).map_err(|why| growing.refuse(why))?;
    if write.from_cache {
        write_handle.mapped.store(true, Relaxed);
        handle.file.enlist_mappers(growing);
        for mapper in handle.file.mappable_handles() {
            Box::pin(older_handles::bring_along(call, &mapper, growing)).await;
        }
        let offset = write.offset.unwrap_or_default();
        let written = call.wait(&path, Awaited::Room, write_back(handle, growing, offset, bytes));
        written.await.flatten().inspect_err(refuse_mappers)?;
        // A dying process gives up its mappings after its last `close`, so this is the only sign.
        if let exit @ Exit::With(_) = handle.opener.life.now() {
            growing.judge(&handle.opener, exit);
        }
        Box::pin(handle.file.judge_forks(growing)).await;
        pages::written_back(&call.fs, &handle.file, growing, offset..offset + len).await;
        return Ok(());
    }
    growing.add_author(call.process());
    if call.process().task.key != handle.opener.task.key {
        Box::pin(older_handles::bring_along_borrower(call, handle, growing)).await;
    }
    handed_marks::will_write(call, &path).await?;
    if let mark @ Some(_) = growing.unlogged_mark(&call.process().task) {
        // What is refused here is refused at its commit too.
        drop(Box::pin(call.logged(&path, growing.log_mark(&call.fs.node, mark))).await?);
    }
    write_handle.sign(call.process(), call.tid);
    // Other tasks' pages will be out of date, but do not count as that until it has been made.
    let (mappable, mut passed_at) = (handle.mappable_peers(growing.id), None);
    let (peers, mut extension) = (handle.file.peers(growing.id), None);
    let passed = || peers.iter().chain([&handle.file]).map(|file| &file.seen.passing);
    let written = async {
        let turn = match write.offset {
            None => Some(Box::pin(handle.turn_to_append(growing, call.tid, len)).await?),
            Some(_) => None,
        };
        let _placing = match !peers.is_empty() && write.offset.is_none_or(|at| at == growing.len())
        {
            true => Some(handle.file.openers.placing.lock().await),
            false => None,
        };
        let offset = write.offset.unwrap_or_else(|| growing.len());
        let at = offset..offset.saturating_add(len);
        growing.check_open(at.end)?;
        let has_heard = growing.extensions.below(u64::MAX).is_empty();
        if handle.file.overtaken.is_hit(&at, has_heard) && write.offset.is_some() {
            Box::pin(refuse_unseen_append(call, handle)).await?;
        }
        if at.end > growing.len() {
            let is_rival =
                |it: &Arc<Handle>| it.may_write && it.opener.task.key != handle.opener.task.key;
            let rivals = peers.iter().filter(|peer| peer.handles().iter().any(is_rival));
            rivals.for_each(|rival| rival.overtaken.note(at.clone()));
        }
        passed_at = Some(at.clone());
        for passing in passed() {
            passing.begin(at.clone()).await;
        }
        extension = (at.end > growing.len()).then(|| growing.extensions.begin(at.clone()));
        let written = growing.writer.write_held(offset, bytes).await;
        written.map_err(|error| growing.refuse(error.into()))?;
        if turn.is_some() {
            handle.position.appended(write.kernels_end, at.end);
        }
        Ok(at)
    };
    let written = call.wait(&path, Awaited::Room, written).await.flatten();
    if let Ok(at) = &written {
        growing.ring_slot.close();
        handle.note_passing_write(growing, bytes.len(), &mappable);
        Box::pin(pages::written(&call.fs, handle, growing, at.clone(), write.kernels_end)).await;
    }
    drop(extension);
    if let Some(at) = passed_at {
        for passing in passed() {
            passing.end(&at).await;
        }
    }
    written.map(drop)
}

/// For a write over what another task has just added. If its flags cannot be seen, it may be an append that has
/// lost a race. Those who hold a lock do not race.
async fn refuse_unseen_append(call: &Call, handle: &Handle) -> Result<()> {
    if ancestors::is_under_lock(call, call.process()) || !syscall::may_hide_flags(call.tid).await {
        return Ok(());
    }
    Err(first_write::fail_writer(call, handle, Why::Outdated.at(&handle.file.named.path())))
}

/// Writes the kernel's pages, except for any bytes that are passing them by.
async fn write_back(
    handle: &Handle,
    growing: &GrowingFile,
    offset: u64,
    bytes: &Held,
) -> Result<()> {
    let (file, pages) = (&handle.file, offset..offset + bytes.len() as u64);
    let _turn = file.openers.writing_back.lock().await;
    let (parts, _passing) = file.seen.passing.spare(pages.clone()).await;
    if file.has_outdated_pages() {
        return Err(Why::Outdated.at(&file.named.path()));
    }
    growing.check_open(pages.end)?;
    let written = async {
        if parts == [pages] {
            return growing.writer.write_held(offset, bytes).await;
        }
        let bytes = bytes.with(<[u8]>::to_vec).await.map_err(|_| WriteError::Damaged)?;
        for Range { start, end } in parts {
            let part = &bytes[(start - offset) as usize..(end - offset) as usize];
            growing.writer.write(start, part).await?;
        }
        Ok(())
    };
    written.await.map_err(|error| growing.refuse(error.into()))?;
    handle.wrote(growing, bytes.len());
    Ok(())
}

/// Returns the new size.
pub(crate) async fn truncate(
    call: &Call,
    fuse_ino: u64,
    handle: Option<u64>,
    size: u64,
) -> Result<u64> {
    if let Some(handle) = handle {
        return resize(call, &*call.fs.handles.get(handle)?, size).await.map(|()| size);
    }
    let Inode::File(node) = &*call.fs.inodes.get(fuse_ino)? else {
        return Err(Error::plain(libc::ENOENT));
    };
    let path = node.named.path();
    let is_second_walk =
        call.take_second_walk().is_some_and(|second_walk| second_walk.path == path);
    // The kernel is about to cut this FUSE inode's pages and size, which readers may be using.
    let open = node.open_file();
    let is_readers = open.as_ref().is_some_and(|file| match file.content() {
        Content::Reader(_) => true,
        Content::Growing(growing) => growing.is_decided(),
        Content::Unreadable(_) => false,
    });
    if node.role != Role::Private || is_readers && !is_second_walk {
        return Err(call.second_walk(SecondWalk { path, want: Want::Rewrite, fetched: None }));
    }
    call.permit(node.named.last_entry().meta.mode, 0o2)?;
    // Whatever is open through the id must go with it to a new generation.
    let file = open.unwrap_or_else(|| {
        let nothing = Content::Unreadable(Why::Gone);
        OpenFile::new(&call.fs.sharing, node.named.clone(), fuse_ino, nothing)
    });
    let handle = Handle::new(&call.fs.sharing, file, call.process().clone(), true);
    let resized = resize(call, &handle, size).await;
    if let Some(write_handle) = handle.write_handle.get() {
        write_handle.growing.withdraw(write_handle);
    }
    match resized {
        // Its name has gone since the kernel looked. Another file may have it by now.
        Err(Error { why: Why::Gone, .. }) if handle.write_handle.get().is_none() => {
            Err(match is_second_walk {
                true => Error::plain(libc::ENOENT),
                false => call.second_walk(SecondWalk { path, want: Want::Rewrite, fetched: None }),
            })
        }
        resized => resized.map(|()| size),
    }
}

async fn resize(call: &Call, handle: &Handle, size: u64) -> Result<()> {
    will_resize(call, handle).await;
    let (is_first, old_size) = (handle.write_handle.get().is_none(), handle.size());
    let write_handle = first_write::write_handle(call, handle, Edit::Resize(size)).await?;
    let growing = &write_handle.growing;
    call.drain(growing).await?;
    handle.file.kernel_end.resized(size, true);
    if size > growing.len() {
        growing.check_covers_freed();
    }
    growing.freed_bytes.fetch_min(size, std::sync::atomic::Ordering::Relaxed);
    // Many programs finish by cutting a file to the size that it has.
    if size == growing.len() && growing.failure().is_none() {
        // It may have been cut as it was copied.
        if is_first {
            let resize = Resize::begin(handle, growing, size..old_size).await;
            handle.note_passing_change(growing, &resize.passed);
            resize.end(&call.fs, handle, growing).await;
        }
        return Ok(());
    }
    if size == 0 {
        growing.note_emptying();
        growing.note_cut(&call.process().task);
    }
    set_size(call, handle, write_handle, size, growing.truncate(size)).await
}

async fn will_resize(call: &Call, Handle { file, opener, .. }: &Handle) {
    pages::will_use(&call.fs, &opener.task, file.named.inode, Some(file.clone())).await;
}

async fn set_size(
    call: &Call,
    handle: &Handle,
    write_handle: &WriteHandle,
    size: u64,
    change: impl Future<Output = std::result::Result<(), WriteError>>,
) -> Result<()> {
    let growing = &write_handle.growing;
    write_handle.sign(call.process(), call.tid);
    growing.check_offset(Some(size)).map_err(|why| growing.refuse(why))?;
    growing.check_open(size)?;
    let resize = Resize::begin(handle, growing, size..growing.len()).await;
    let changed = call.wait(&growing.named.path(), Awaited::Room, change).await;
    let changed = changed.and_then(|it| it.map_err(|error| growing.refuse(error.into())));
    if changed.is_err() {
        resize.give_up(growing).await;
        return changed;
    }
    growing.ring_slot.close();
    handle.note_passing_write(growing, 0, &resize.passed);
    resize.end(&call.fs, handle, growing).await;
    Ok(())
}

/// No room is set aside: writes stall instead of failing when there is none.
pub(crate) async fn fallocate(call: &Call, handle: &Handle, end: u64) -> Result<()> {
    will_resize(call, handle).await;
    // The handle may be on an older generation, whose size says nothing.
    if handle.write_handle.get().is_none() {
        let entry = call.entry_of(&handle.file.named).await?;
        let size = match entry.as_ref().and_then(|entry| Some(&entry.file()?.current)) {
            Some(current) if let Some(growing) = call.fs.growing_files.get(current.id) => {
                Some(growing.len())
            }
            Some(current) => committed_bytes(current).ok(),
            None => Some(handle.size()),
        };
        if size >= Some(end) {
            return Ok(());
        }
    }
    let write_handle = first_write::write_handle(call, handle, Edit::Extend(end)).await?;
    let growing = &write_handle.growing;
    call.drain(growing).await?;
    if end > growing.len() {
        set_size(call, handle, write_handle, end, growing.writer.extend(end)).await?;
    }
    handle.file.kernel_end.resized(end, false);
    Ok(())
}
