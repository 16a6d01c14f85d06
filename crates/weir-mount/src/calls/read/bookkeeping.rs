//! One read, and what it counts towards.

use std::sync::atomic::Ordering::Relaxed;

use weir_fs::open::Pace;
use weir_fs::stat::UNKNOWN_SIZE;
use weir_process::uring::Part;

use crate::error::Why;
use crate::handles::handle::{Handle, Reader};
use crate::waits::waiters::Patience;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadRequest {
    pub offset: u64,
    pub len: usize,
    /// The kernel is filling its page cache, and takes a short answer for the end of the file.
    pub for_cache: bool,
    /// The library waits for a writer so, and will then take the bytes from its ring.
    pub is_probe: bool,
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
        let Self { offset, len, for_cache, .. } = self;
        (!for_cache).then_some(Part { tid, offset, len, is_read: true })
    }

    pub fn may_be_short(self, reader: &Reader) -> bool {
        reader.pace == Pace::Short && !self.for_cache
    }

    /// The program has taken [`UNKNOWN_SIZE`] for real, and has moved to near that end.
    pub fn is_misled(self, reader: &Reader) -> bool {
        self.offset >= UNKNOWN_SIZE / 2 && reader.sizes_asked.load(Relaxed) > 0
    }

    /// The error that a read from here has met. The kernel may have made a short count of that, and
    /// if this one went on, the count would pass for the file's end.
    pub fn repeated_error(self, reader: &Reader) -> Option<Why> {
        let why = reader.broke.get().filter(|_| !self.for_cache)?;
        (*reader.guards.unreadable_at.lock() == Some(self.offset)).then(|| why.clone())
    }

    /// Whether no program can get its error: the kernel then asks for those pages one by one, as the
    /// program comes to them.
    pub fn is_ahead(self) -> bool {
        self.for_cache && self.len > rustix::param::page_size()
    }

    /// Read-ahead would pass for reading, so it is refused.
    pub fn would_count_wrongly(self, reader: &Reader) -> bool {
        self.is_ahead() && reader.coverage.get().is_some()
    }

    /// Read-ahead past what has been written would keep a program from the pages that have. It is
    /// refused too.
    pub fn outruns_writer(self, reader: &Reader) -> bool {
        self.is_ahead()
            && reader.pace != Pace::AfterCommit
            && reader.try_size().is_none()
            && self.offset + self.len as u64 > reader.reading.safe_bytes()
    }
}

impl Handle {
    pub fn note_read(
        &self,
        reader: &Reader,
        read: ReadRequest,
        got: std::result::Result<usize, &Why>,
    ) {
        match got {
            Ok(len) => {
                let (totals, end) = (&self.opener.task.totals, read.offset + len as u64);
                totals.bytes_read.fetch_add(if read.is_probe { 0 } else { len as u64 }, Relaxed);
                if !read.for_cache && !read.is_probe {
                    totals.note_read_call(read.len as u64);
                }
                reader.reach(end);
                if let Some(coverage) = reader.coverage.get() {
                    match read.for_cache {
                        true => coverage.touched(read.offset, end),
                        false => coverage.read(read.offset, end),
                    }
                }
            }
            Err(Why::Interrupted | Why::Plain(_)) => {}
            Err(_) if read.is_ahead() => {}
            Err(why) => {
                if matches!(why, Why::Damaged | Why::Lost) && !read.for_cache {
                    *reader.guards.unreadable_at.lock() = Some(read.offset);
                }
                drop(reader.broke.set(why.clone()));
            }
        }
    }

    pub fn answering(&self, tid: u32, read: ReadRequest, got: usize) {
        read.part(tid).inspect(|&part| self.uring.answering(part, got));
    }
}
