//! A read that needs nothing but its bytes is answered by the thread that has them.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use weir_fs::open::Pace;

use crate::calls::read::bookkeeping::ReadRequest;
use crate::error::{Result, Why};
use crate::fs::Fs;
use crate::handles::handle::{Content, Handle, Reader};
use crate::waits::waiters::{Awaited, Waiter, Waiters};

impl Handle {
    /// What [`read_direct`] can serve, if this read needs nothing but its bytes.
    pub fn direct_reader(&self, fs: &Fs, read: ReadRequest) -> Option<Arc<Reader>> {
        let Content::Reader(reader) = self.file.content() else { return None };
        let is_simple = reader.pace != Pace::AfterCommit && reader.wait_limit.is_none()
            || reader.try_size().is_some();
        let is_safe = !(read.is_misled(&reader)
            || read.repeated_error(&reader).is_some()
            || read.would_count_wrongly(&reader)
            || reader.coverage.get().is_some_and(|it| it.borrower().is_some())
            || read.needs_guarding(&reader)
            || read.outruns_writer(&reader)
            || read.for_cache && reader.is_oversized);
        (is_simple && is_safe && fs.node.is_serving()).then_some(reader)
    }

    /// The answer to a read of a file that grows here, if its bytes are at hand.
    pub fn read_growing(
        &self,
        fs: &Fs,
        read: ReadRequest,
    ) -> Option<Vec<impl AsRef<[u8]> + use<>>> {
        let Content::Growing(growing) = self.file.content() else { return None };
        let is_current = match read.for_cache {
            true => !growing.ring_slot.is_attached() && read.offset <= growing.len(),
            false => growing.ring_slot.catch_up(),
        };
        let slices = is_current.then(|| growing.writer.try_read(read.offset, read.len))??;
        if let Some(write_handle) = self.write_handle.get().filter(|_| read.for_cache) {
            write_handle.mapped.store(true, Relaxed);
        }
        (growing.failure().is_none() && fs.node.is_serving()).then(|| slices.into_vec())
    }
}

/// Passes the bytes to `answer` where they lie: now, or from the thread that receives them.
pub(crate) fn read_direct(
    fs: &Fs,
    (request, tid): (u64, u32),
    handle: &Arc<Handle>,
    reader: &Arc<Reader>,
    read: ReadRequest,
    answer: impl FnOnce(Result<&[IoSlice<'_>]>) + Send + 'static,
) {
    if !read.is_probe {
        reader.ring_slot.close_outlet();
    }
    // Whichever takes the answer first, the bytes or a signal, gives it.
    let pending = Arc::new(Mutex::new((Some(answer), None::<Arc<Waiters>>)));
    let (for_bytes, on, by) = (pending.clone(), handle.clone(), reader.clone());
    let done = move |bytes: std::result::Result<&[IoSlice<'_>], weir_node::ReadError>| {
        let (answer, waiters) = std::mem::take(&mut *for_bytes.lock());
        let bytes = bytes.map_err(Why::from);
        let len = bytes.as_ref().map(|bytes| bytes.iter().map(|slice| slice.len()).sum());
        on.note_read(&by, read, len);
        on.answering(tid, read, len.unwrap_or(0));
        if let Some(answer) = answer {
            answer(bytes.map_err(|why| why.at(&on.file.named.path())));
        }
        drop(waiters.map(|waiters| waiters.waiting.remove(&request)));
    };
    let short = read.may_be_short(reader);
    let Some(parked) = reader.reading.read(read.offset, read.len, short, done) else { return };
    let (for_signal, on) = (pending.clone(), handle.clone());
    let timer = reader.timing.as_ref().map(|timing| timing.time(Awaited::Bytes));
    let interrupt = Box::new(move |why: Why| {
        // It ends with the waiter, whether or not this is called.
        drop(timer);
        if parked.cancel()
            && let Some(answer) = for_signal.lock().0.take()
        {
            on.answering(tid, read, 0);
            answer(Err(why.at(&on.file.named.path())));
        }
    });
    let (path, awaited, since) = (handle.file.named.path(), Awaited::Bytes, Instant::now());
    let patience = read.patience(Some(reader));
    let waiter = Waiter { path, tid, awaited, since, patience, interrupt };
    if let (Some(_), waiters) = &mut *pending.lock() {
        *waiters = Some(fs.waiters.clone());
        fs.waiters.waiting.insert(request, waiter);
    }
}
