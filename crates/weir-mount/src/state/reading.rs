//! A read that needs nothing but its bytes is answered by the thread that has them.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

use crate::error::{Result, Why};
use crate::state::Fs;
use crate::state::handles::{Content, Handle, Pace, Reader};
use crate::state::ids::Inode;
use crate::state::sizes::UNKNOWN_SIZE;
use crate::state::uring::Part;
use crate::state::waits::{Awaited, Patience, Waiter};

/// From this size, what it costs to start a ring is lost in the reading.
const LARGE_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadRequest {
    pub offset: u64,
    pub len: usize,
    /// The kernel is filling its page cache, and takes a short answer for the end of the file.
    pub for_cache: bool,
}

impl ReadRequest {
    /// The bytes of a committed file are only on their way, as from a disk.
    pub fn patience(self, reader: Option<&Reader>) -> Patience {
        match reader.and_then(Reader::try_size) {
            _ if self.for_cache => Patience::Full,
            Some(_) => Patience::Brief,
            None => Patience::None,
        }
    }

    pub fn part(self, tid: u32) -> Option<Part> {
        let Self { offset, len, for_cache } = self;
        (!for_cache).then_some(Part { tid, offset, len, is_read: true })
    }

    pub fn may_be_short(self, reader: &Reader) -> bool {
        reader.pace == Pace::Short && !self.for_cache
    }

    /// The program has taken [`UNKNOWN_SIZE`] for real, and has moved to near that end.
    pub fn is_misled(self, reader: &Reader) -> bool {
        self.offset >= UNKNOWN_SIZE / 2 && reader.sizes_asked.load(Relaxed) > 0
    }

    /// Read-ahead to the end would pass for reading the file through. If it is refused, the kernel
    /// asks for those pages one by one, as the program comes to them.
    pub fn would_count_wrongly(self, reader: &Reader) -> bool {
        let reach = self.offset + self.len as u64 + rustix::param::page_size() as u64;
        !reader.is_direct
            && reader.coverage.is_some()
            && self.len > rustix::param::page_size()
            && matches!(reader.try_size(), Some(Ok(size)) if reach >= size)
    }
}

impl Handle {
    /// What [`Fs::read_direct`] can serve, if this read needs nothing but its bytes.
    pub fn direct_reader(&self, fs: &Fs, read: ReadRequest) -> Option<Arc<Reader>> {
        let Content::Reader(reader) = self.file.content() else { return None };
        let is_simple = reader.pace != Pace::AfterCommit && reader.wait_limit.is_none()
            || reader.try_size().is_some();
        let is_safe = !(read.is_misled(&reader)
            || read.would_count_wrongly(&reader)
            || read.for_cache && reader.is_oversized);
        (is_simple && is_safe && fs.node.is_serving()).then_some(reader)
    }

    /// The answer to a read of a file that grows here, if its bytes are at hand.
    pub fn read_draft(&self, fs: &Fs, read: ReadRequest) -> Option<Vec<impl AsRef<[u8]> + use<>>> {
        let Content::Draft(draft) = self.file.content() else { return None };
        let is_current = match read.for_cache {
            true => !draft.ring_slot.is_attached() && read.offset <= draft.len(),
            false => draft.ring_slot.catch_up(),
        };
        let slices = is_current.then(|| draft.writer.try_read(read.offset, read.len))??;
        if let Some(write_handle) = self.write_handle.get().filter(|_| read.for_cache) {
            write_handle.mapped.store(true, Relaxed);
        }
        (draft.failure().is_none() && fs.node.is_serving()).then(|| slices.into_vec())
    }

    pub fn note_read(
        &self,
        reader: &Reader,
        read: ReadRequest,
        got: std::result::Result<usize, &Why>,
    ) {
        match got {
            Ok(len) => {
                let (totals, end) = (&self.opener.task.totals, read.offset + len as u64);
                totals.bytes_read.fetch_add(len as u64, Relaxed);
                if !read.for_cache {
                    totals.note_read_call(read.len as u64);
                }
                if let Some(coverage) = &reader.coverage {
                    coverage.read(read.offset, end);
                }
            }
            Err(Why::Interrupted | Why::Plain(_)) => {}
            Err(why) => drop(reader.broke.set(why.clone())),
        }
    }

    pub fn answering(&self, tid: u32, read: ReadRequest, got: usize) {
        read.part(tid).inspect(|&part| self.uring.answering(part, got));
    }
}

impl Fs {
    /// Notes that a handle has a ring. A large file is read faster so than from the page cache, and
    /// without a second copy in memory, so its next opens count as its first again.
    pub fn keep_direct(&self, handle: &Handle) {
        if let Ok(Inode::File(node)) = self.inodes.get(handle.file.node_id).as_deref()
            && node.final_size.is_some_and(|size| size >= LARGE_BYTES)
        {
            node.opens.store(0, Relaxed);
        }
    }

    /// Passes the bytes to `answer` where they lie: now, or from the thread that receives them.
    pub fn read_direct(
        &self,
        (request, tid): (u64, u32),
        handle: &Arc<Handle>,
        reader: &Arc<Reader>,
        read: ReadRequest,
        answer: impl FnOnce(Result<&[IoSlice<'_>]>) + Send + 'static,
    ) {
        reader.ring_slot.close_unless_log();
        // Whichever takes the answer first, the bytes or a signal, gives it.
        let pending =
            Arc::new(Mutex::new((Some(answer), None::<Arc<crate::state::waits::Waiters>>)));
        let (for_bytes, on, by) = (pending.clone(), handle.clone(), reader.clone());
        let done = move |bytes: std::result::Result<&[IoSlice<'_>], weir_node::ReadError>| {
            let (answer, waiters) = std::mem::take(&mut *for_bytes.lock());
            let bytes = bytes.map_err(Why::from);
            let len = bytes.as_ref().map(|bytes| bytes.iter().map(|slice| slice.len()).sum());
            on.note_read(&by, read, len);
            on.answering(tid, read, len.unwrap_or(0));
            if let Some(answer) = answer {
                answer(bytes.map_err(|why| why.at(&on.file.link.path())));
            }
            drop(waiters.map(|waiters| waiters.waiting.remove(&request)));
        };
        let short = read.may_be_short(reader);
        let Some(parked) = reader.reading.read(read.offset, read.len, short, done) else { return };
        let (for_signal, on) = (pending.clone(), handle.clone());
        let interrupt = Box::new(move |why: Why| {
            if parked.cancel()
                && let Some(answer) = for_signal.lock().0.take()
            {
                on.answering(tid, read, 0);
                answer(Err(why.at(&on.file.link.path())));
            }
        });
        let (path, awaited, since) = (handle.file.link.path(), Awaited::Bytes, Instant::now());
        let patience = read.patience(Some(reader));
        let waiter = Waiter { path, tid, awaited, since, patience, interrupt };
        if let (Some(_), waiters) = &mut *pending.lock() {
            *waiters = Some(self.waiters.clone());
            self.waiters.waiting.insert(request, waiter);
        }
    }
}
