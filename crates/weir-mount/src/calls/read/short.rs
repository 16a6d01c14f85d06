//! Two ways in which a program would end up with a part of a file, and no error.
//!
//! - The kernel splits a large read, and turns a later piece's error into a short count. That fails
//!   most tasks anyway. For the others, the first piece waits until all the call's bytes are written.
//! - An archiver is told the size so far, and later reads just that much. Its `close` is refused.
//!   Python's buffer would hide where it stops, so a refill is cut at that size, to show whether it goes on.
//!   Only a buffer makes up for a short count, so a read that may or may not be a refill is refused.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::GenId;
use weir_fs::open::Pace;
use weir_process::interpreter::Python;
use weir_process::{syscall, unwinding};

use crate::calls::call::Call;
use crate::calls::caller::programs;
use crate::calls::read::bookkeeping::ReadRequest;
use crate::error::{Result, Why};
use crate::handles::guards::Guards;
use crate::handles::handle::{Handle, Reader};

/// The kernel splits a call into pieces of no less than this.
const PIECE_BYTES: usize = 124 << 10;
/// What Python fills its buffer with: either of the mount's block sizes, or its own least since 3.14.
const BUFFER_BYTES: [u64; 3] = [4 << 10, 64 << 10, 128 << 10];

/// Follows a `stat` that gave the size so far. Archivers use `lstat`. A program that only looks
/// whether a file is there does not, and may well read no more than its header.
pub(crate) async fn note_told(call: &Call, id: GenId, bytes: u64) {
    // A shell closes a descriptor that it has copied before it reads, so it would seem to stop at 0.
    if !syscall::follows_links(call.tid).await
        && !programs::looks_for_links(call).await
        && (bytes > 0 || programs::python_of(call).await.is_some())
    {
        call.process().task.told_sizes.note(call.process().pid, id, bytes);
    }
}

/// For a new handle on generation `id`, whose `size` is known if it is committed.
pub(crate) fn guards(call: &Call, id: GenId, size: Option<u64>) -> Guards {
    let process = call.process();
    // Before Linux 6.6, a handle whose reads are all seen cannot be mapped.
    let is_misled = |&told: &u64| Some(told) < size && call.fs.maps_direct_files.load(Relaxed);
    Guards {
        awaited_to: call.fs.policy(&process.task).handles_errors.then(Default::default),
        told_bytes: process.task.told_sizes.get(process.pid, id).filter(is_misled),
        ..Guards::default()
    }
}

impl ReadRequest {
    pub fn needs_guarding(self, reader: &Reader) -> bool {
        reader.guards.told_bytes.is_some() || self.may_start_large_call(reader)
    }

    fn may_start_large_call(self, reader: &Reader) -> bool {
        reader.guards.awaited_to.as_ref().is_some_and(|end| self.offset >= end.load(Relaxed))
            && self.len >= PIECE_BYTES
            && !self.for_cache
            && reader.pace == Pace::FullCount
            && reader.try_size().is_none()
    }

    /// Comes before the read, and returns how many bytes it may give.
    pub async fn guard(self, call: &Call, reader: &Reader) -> std::result::Result<usize, Why> {
        let Guards { awaited_to, told_bytes, reached, .. } = &reader.guards;
        if self.may_start_large_call(reader)
            && let Some(count) =
                syscall::read_count(call.tid).await.filter(|&it| it > self.len as u64)
        {
            let end = self.offset.saturating_add(count);
            reader.reading.read_vec(end - 1, 1, false).await?;
            awaited_to.as_ref().inspect(|awaited_to| awaited_to.store(end, Relaxed));
        }
        let left = told_bytes.and_then(|told| told.checked_sub(self.offset));
        let mut len = self.len;
        if let Some(left) = left.filter(|left| (1..len as u64).contains(left) && !self.for_cache)
            && refills_pythons_buffer(call, len).await?
        {
            len = left as usize;
        }
        reached.fetch_max(self.offset.saturating_add(len as u64), Relaxed);
        Ok(len)
    }
}

/// Whether a read of `len` bytes is seen to be a refill. An error if it may be one.
async fn refills_pythons_buffer(call: &Call, len: usize) -> std::result::Result<bool, Why> {
    let tid = call.tid;
    let Some(python) = programs::python_of(call).await else { return Ok(false) };
    if syscall::is_other_than_read(tid).await
        || !BUFFER_BYTES.contains(&syscall::read_count(tid).await.unwrap_or(len as u64))
    {
        return Ok(false);
    }
    match python {
        Python::Readable => unwinding::refills_buffer(tid).await.ok_or(Why::ReadShort),
        Python::Unreadable => Err(Why::ReadShort),
    }
}

/// Refuses the `close` of a process that has stopped exactly at a size that was not final, or may have.
pub(crate) fn check_close(call: &Call, handle: &Handle) -> Result<()> {
    let Some(reader) = handle.file.reader() else { return Ok(()) };
    let (process, id) = (call.process(), reader.reading.id());
    let (told, reached) = (&process.task.told_sizes, Some(reader.guards.reached.load(Relaxed)));
    let has_stopped = reader.guards.told_bytes == reached && told.get(process.pid, id) == reached
        || told.has_forgotten(process.pid, id);
    if has_stopped { Err(Why::ReadShort.at(&handle.file.named.path())) } else { Ok(()) }
}
