//! A handle's first write makes it one of the file's writers.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, Generation, State, Topic};
use weir_fs::inputs::unfinished;
use weir_fs::stat::committed_bytes;
use weir_node::awaiting::{Source, await_settled};
use weir_process::code::Library;
use weir_process::{mappings, syscall};

use crate::calls::call::Call;
use crate::calls::caller::{guests, inputs, read_only, sharing};
use crate::calls::older_handles;
use crate::calls::write::current_entry;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::growing::file::Hold;
use crate::growing::write_handle::WriteHandle;
use crate::handles::handle::{Content, Handle, OpenFile};
use crate::ids::inode::Key;
use crate::shared_memory::flow::MAX_OFFSET;
use crate::waits::waiters::Awaited;

/// What a first write is about to do, which decides what it needs of the old bytes.
#[derive(Clone, Copy)]
pub(crate) enum Edit {
    Write {
        offset: Option<u64>,
        len: u64,
        /// Where the kernel takes it to end, and so leaves the handle's position.
        kernels_end: u64,
    },
    Resize(u64),
    /// To at least this size.
    Extend(u64),
}

impl Edit {
    /// Whether it overwrites or cuts off some of these bytes, short of emptying the file.
    fn spoils(self, bytes: std::ops::Range<u64>) -> bool {
        let spoilt = match self {
            Self::Write { offset: Some(offset), len, .. } => offset..offset.saturating_add(len),
            Self::Resize(size @ 1..) => size..u64::MAX,
            Self::Write { offset: None, .. } | Self::Resize(0) | Self::Extend(_) => return false,
        };
        spoilt.start.max(bytes.start) < spoilt.end.min(bytes.end)
    }
}

pub(crate) async fn write_handle<'a>(
    call: &Call,
    handle: &'a Handle,
    edit: Edit,
) -> Result<&'a WriteHandle> {
    call.serving(&handle.file.named.path()).await?;
    if !call.fs.sealed.is_empty() {
        Box::pin(read_only::refuse_change_through_handle(call, &handle.file.named)).await?;
    }
    match handle.write_handle.get() {
        Some(write_handle) => Ok(write_handle),
        // Boxed, or each of thousands of stalled writes would have room for it.
        None => Box::pin(first_write(call, handle, edit)).await,
    }
}

/// Waits while another step is still writing a file of which the caller is a listed reader.
async fn await_input(call: &Call, named: &NamedFile) -> Result<()> {
    let (node, path) = (&call.fs.node, named.path());
    while let Some(entry) = call.entry_of(named).await?
        && let Some(growing) =
            entry.file().filter(|_| unfinished::is_unfinished_input(call, &path, &entry))
    {
        let place = named.place();
        let settled = async { Ok(await_settled(node, &place, growing.current.id).await) };
        call.wait_within(&path, Awaited::Commit, Source::of(node, &path).limit, settled).await?;
    }
    Ok(())
}

async fn first_write<'a>(call: &Call, handle: &'a Handle, edit: Edit) -> Result<&'a WriteHandle> {
    let (file, path) = (&handle.file, handle.file.named.path());
    guests::refuse(call, &path).await?;
    // Not under the lock below, which the file's writer needs to open it again.
    if sharing::is_listed_for(call, &file.named) {
        Box::pin(await_input(call, &file.named)).await?;
    }
    // Its `close` would no longer ask.
    if let Some(reader) = file.reader() {
        Box::pin(inputs::check_followed(call, &reader)).await?;
    }
    current_entry::hand_over(call, &handle.opener, &file.named.place()).await?;
    let _starting = call.wait(&path, Awaited::Room, file.named.starting.lock()).await?;
    if let Some(write_handle) = handle.write_handle.get() {
        return Ok(write_handle);
    }
    // It would write what it has worked out from a mapping of older bytes.
    let appends = matches!(edit, Edit::Write { offset: None, .. });
    if !appends && handle.any_in_task(OpenFile::has_outdated_pages) {
        return Err(refuse_update(call, handle, Why::Outdated.at(&path)));
    }
    // Its other name has a copy, which would not show the write. A copy that has since been rewritten cannot
    // be told from one that has been removed.
    let has_twins = |entry: Entry| entry.file().is_some_and(|it| !it.current.rare.twins.is_empty());
    if file.named.unlinked.load(Relaxed) && has_twins(file.named.last_entry()) {
        return Err(fail_writer(call, handle, Why::Linked.at(&path)));
    }
    let joined = match file.content() {
        Content::Growing(growing) if growing.failure().is_some() => {
            return Err(growing.refuse(Why::Gone));
        }
        Content::Growing(growing) => growing.hold(),
        _ => None,
    };
    let hold = match joined {
        Some(hold) => {
            if let Some(entry) = call.entry_of(&file.named).await? {
                current_entry::check_single(call, &file.named.place(), &entry).await?;
            }
            hold
        }
        None if file.named.unlinked.load(Relaxed) => {
            new_generation::start_unlinked(call, file, matches!(edit, Edit::Resize(0))).await?
        }
        None => {
            growing_for(call, handle, edit).await.map_err(|it| refuse_update(call, handle, it))?
        }
    };
    file.move_to(Content::Growing(hold.growing().clone()));
    handle.joined(hold.growing());
    older_handles::began_to_write(call, handle, hold.growing()).await;
    Ok(handle.write_handle.get_or_init(|| hold.write_handle(&handle.opener)))
}

/// Fails a task whose write is refused because of another's, as its own file would have failed:
/// stdio and mappings hide the error.
pub(crate) fn refuse_update(call: &Call, handle: &Handle, error: Error) -> Error {
    match error.why {
        Why::Busy | Why::Outdated => fail_writer(call, handle, error),
        _ => error,
    }
}

/// Fails the task that opened `handle`, whichever thread has brought the bytes that are refused.
pub(crate) fn fail_writer(call: &Call, handle: &Handle, error: Error) -> Error {
    let task = &handle.opener.task;
    if !call.fs.policy(task).handles_errors {
        task.fail(&format!("could not write {} ({error})", error.path));
    }
    error
}

/// Whether an append that the kernel has put at `offset` would leave its handle at a false position, which
/// only the library can correct. One that another on this node may just have overtaken must go on.
async fn is_misplaced(call: &Call, current: &Generation, offset: u64) -> bool {
    let end = end_of(call, current);
    let is_from_here = call.fs.node.incarnation() == Some(current.id.home);
    // A ring gives the kernel a size that is far beyond the end.
    let is_racing = |end| is_from_here && (offset < end || offset >= MAX_OFFSET);
    end.is_some_and(|end| offset != end && !is_racing(end))
        && !mappings::has_library(call.tid).await
}

/// Whether `edit` would spoil bytes that were added after a size which its caller may have been given.
/// `fstat` gives an older handle its own generation's size, and the kernel puts `RWF_APPEND` there.
async fn goes_by_an_old_size(
    call: &Call,
    handle: &Handle,
    current: &Generation,
    edit: Edit,
) -> bool {
    let misleads = |older: &Handle| {
        older.file.content().generation().is_some_and(|shown| shown != current.id)
            && end_of(call, current).is_some_and(|end| edit.spoils(older.size()..end))
    };
    // The kernel may answer a read-only handle's `fstat` by itself.
    handle.own_readers().iter().any(|reader| misleads(reader))
        || misleads(handle)
            && (handle.any_in_task(|open| open.seen.was_measured.load(Relaxed))
                || syscall::may_hide_flags(call.tid).await)
}

fn end_of(call: &Call, current: &Generation) -> Option<u64> {
    let growing = call.fs.growing_files.get(current.id);
    growing.map(|growing| growing.len()).or_else(|| committed_bytes(current).ok())
}

/// The generation that grows here under the handle's name, started if there is none.
async fn growing_for(call: &Call, handle: &Handle, edit: Edit) -> Result<Hold> {
    let named = &handle.file.named;
    loop {
        let place = named.place();
        let entry = current_entry::writable_entry(call, &place)
            .await?
            .filter(|entry| entry.inode == named.inode);
        let Some((entry, file)) = entry.as_ref().and_then(|entry| Some((entry, entry.file()?)))
        else {
            return Err(Why::Gone.at(&place.path));
        };
        if unfinished::is_unfinished_input(call, &place.path, entry) {
            return Err(Why::Busy.at(&place.path));
        }
        let appends = matches!(edit, Edit::Write { offset: None, .. });
        if !appends && handle.any_in_task(|open| open.has_read_older_than(file.current.id)) {
            return Err(Why::Outdated.at(&place.path));
        }
        if Box::pin(goes_by_an_old_size(call, handle, &file.current, edit)).await {
            return Err(Why::Outdated.at(&place.path));
        }
        if let Edit::Write { offset: None, len, kernels_end } = edit
            && is_misplaced(call, &file.current, kernels_end - len).await
        {
            return Err(Why::Outdated.at(&place.path));
        }
        if let Some(growing) = call.fs.growing_here(entry) {
            match growing.hold() {
                Some(hold) => return Ok(hold),
                None => continue,
            }
        }
        let of = &file.current;
        if of.state == State::Growing && current_entry::has_ended_here(call, &place, of.id).await? {
            continue;
        }
        let (origin, end) = match (edit, committed_bytes(of)) {
            (Edit::Resize(0), _) => (Origin::Emptied { creates: false }, 0),
            // gfortran writes from the start, and cuts off the rest afterwards. Others may go on to ask
            // for the end, or to append.
            (Edit::Write { offset: Some(0), len, .. }, Err(Why::Freed))
                if call
                    .process()
                    .code
                    .of(call.tid)
                    .is_call_from(call.tid, Library::Fortran)
                    .await =>
            {
                (Origin::Emptied { creates: false }, len)
            }
            (_, Err(why)) => return Err(why.at(&place.path)),
            (Edit::Resize(size), Ok(old)) => {
                (Origin::Copy { of, bytes: size.min(old), appends: false }, size)
            }
            (Edit::Extend(size), Ok(bytes)) => {
                (Origin::Copy { of, bytes, appends: false }, size.max(bytes))
            }
            (Edit::Write { offset, len, .. }, Ok(bytes)) => {
                let offset = offset.unwrap_or(bytes);
                (Origin::Copy { of, bytes, appends: offset == bytes }, offset.saturating_add(len))
            }
        };
        if call.terms(&place.path).shape.declared_bytes.is_some_and(|most| end > most) {
            return Err(Why::TooBig.at(&place.path));
        }
        match new_generation::start(call, &place, &place, origin).await {
            Err(Error { why: Why::Busy | Why::Refused(weir_core::Refusal::Changed), .. }) => {
                call.wait(&place.path, Awaited::Cluster, call.fs.node.sync(Topic::Dir(place.dir)))
                    .await?;
            }
            started => {
                let hold = started?;
                if let (State::Freed(sum), Edit::Write { .. }) = (&of.state, edit) {
                    hold.growing().freed_bytes.store(sum.bytes, Relaxed);
                }
                call.fs.inodes.rekey(handle.file.fuse_ino, Key::Writers(hold.growing().id));
                return Ok(hold);
            }
        }
    }
}
