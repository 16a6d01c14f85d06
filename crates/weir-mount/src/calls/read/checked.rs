//! A read that must wait for more than its bytes, or be checked.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_fs::open::Pace;

use crate::calls::call::Call;
use crate::calls::caller::kin;
use crate::calls::read::bookkeeping::ReadRequest;
use crate::calls::read::diagnostic;
use crate::error::{Result, Why};
use crate::handles::handle::{Content, Handle, Reader};
use crate::waits::waiters::Awaited;

/// How long another thread may take to pass an answer on to the kernel.
const ANSWER_LAG: Duration = Duration::from_secs(1);

/// Any read, at the cost of a copy.
pub(crate) async fn read(call: &Call, handle: &Handle, read: ReadRequest) -> Result<Vec<u8>> {
    let path = handle.file.named.path();
    call.serving(&path).await?;
    let reader = match handle.file.content() {
        Content::Reader(reader) => reader,
        Content::Unreadable(Why::OfKin(id)) => {
            let bytes = kin::read(call, &path, id, read.offset, read.len).await?;
            // The kernel would take the end of a page beyond the file for its size.
            let is_beyond = read.for_cache
                && bytes.is_empty()
                && read.offset > kin::size(call, &path, id).await?;
            return if is_beyond { Err(Why::Plain(libc::EINVAL).at(&path)) } else { Ok(bytes) };
        }
        Content::Unreadable(_) if let Some(remains) = diagnostic::opened(call, &handle.file) => {
            return Box::pin(diagnostic::read(call, (&path, remains), read)).await;
        }
        Content::Unreadable(why) => return Err(why.at(&path)),
        Content::Growing(growing) => {
            if read.for_cache || !growing.ring_slot.catch_up() {
                call.drain(&growing).await?;
            }
            if let Some(write_handle) = handle.write_handle.get().filter(|_| read.for_cache) {
                write_handle.mapped.store(true, Relaxed);
            }
            if read.for_cache && read.offset > growing.len() {
                return Err(Why::Plain(libc::EINVAL).at(&path));
            }
            growing.check_covers_freed();
            let bytes = growing.writer.read(read.offset, read.len).await.map_err(Why::from);
            return growing.failure().map_or(bytes, Err).map_err(|why| why.at(&path));
        }
    };
    if !read.is_probe {
        reader.ring_slot.close_outlet();
    }
    let bytes = async {
        if let Some(why) = read.repeated_error(&reader) {
            return Err(why);
        }
        if read.is_misled(&reader) {
            return Err(Why::SizeUnknown);
        }
        if read.would_count_wrongly(&reader) || read.outruns_writer(&reader) {
            return Err(Why::Plain(libc::EINVAL));
        }
        if reader.pace == Pace::AfterCommit {
            reader.size().await?;
        }
        let len = read.guard(call, &reader).await?;
        let since = Instant::now();
        let bytes = reader.reading.read_vec(read.offset, len, read.may_be_short(&reader)).await?;
        if read.for_cache && reader.is_oversized && bytes.len() < read.len {
            check_last_page(call, &reader, read, since).await?;
        }
        Ok(bytes)
    };
    let bytes = async { bytes.await.map_err(|why: Why| why.at(&path)) };
    let bytes = call
        .wait_within(&reader.awaited_path(&handle.file), Awaited::Bytes, reader.wait_limit, bytes)
        .await;
    // A script's own reads of its task's standard input count for nothing.
    let borrower = reader.coverage.get().and_then(|coverage| coverage.borrower());
    if bytes.is_err() || borrower.is_none_or(|task| task == call.process().task.key) {
        handle.note_read(&reader, read, bytes.as_ref().map(Vec::len).map_err(|error| &error.why));
    }
    bytes
}

/// The kernel pads a short page with zeros, and hides them by cutting its size to where the
/// answer ended, unless anything has set that size since it asked. So every short answer must
/// end at the true size, and no stand-in may have been on its way.
async fn check_last_page(
    call: &Call,
    reader: &Reader,
    read: ReadRequest,
    since: Instant,
) -> std::result::Result<(), Why> {
    if read.offset > reader.size().await? {
        // Read-ahead. Its failure goes no further.
        return Err(Why::Plain(libc::EINVAL));
    }
    match *reader.misstated.lock() {
        Some((tid, at)) if at > since || tid != call.tid && at + ANSWER_LAG > since => {
            Err(Why::SizeUnknown)
        }
        _ => Ok(()),
    }
}
