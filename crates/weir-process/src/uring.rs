//! Guards against two ways in which io_uring would get wrong bytes.
//!
//! Since Linux 6.14, FUSE does not move the offset of a direct call that comes through io_uring.
//!
//! - After a short count, io_uring asks for the remainder, and so reads the same bytes again. If that
//!   request gets an error, the program gets the short count. Some kernels ask at the right offset,
//!   and may answer that themselves. The next request is then a new call, which must be served.
//!   That has been seen only on Linux 7.3, and no version proves it. So this guard is never eased
//!   before 7.3, and stays on there until one such request is seen.
//! - A call with no offset leaves its descriptor's position behind. So, in a process that has a ring,
//!   each request that starts at that position must be accounted for. It is refused if its entry has
//!   no offset. If its entry cannot be seen, the next such request on the handle is refused.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use procfs::KernelVersion;

use crate::submissions::{self, Entry, Rings};
use crate::syscall;

/// The kernel splits a call into pieces of no less than this.
const PIECE_BYTES: usize = 252 << 10;
const LEAST_PAGE_BYTES: usize = 4 << 10;
const REMAINDERS_REMEMBERED: usize = 64;

static MAY_PLACE_REMAINDERS: LazyLock<bool> =
    LazyLock::new(|| KernelVersion::current().is_ok_and(|it| it >= KernelVersion::new(7, 3, 0)));
/// Whether this kernel has been seen to ask for a remainder at the right offset.
static PLACES_REMAINDERS: AtomicBool = AtomicBool::new(false);

/// One handle's.
#[derive(Default)]
pub struct Uring(Mutex<State>);

#[derive(Default)]
struct State {
    /// The short reads whose remainders have not been asked for, with their counts.
    short: VecDeque<(Part, usize)>,
    /// The end of the last read, if it may not have been its call's last piece.
    piece_end: Option<u64>,
    /// The thread and the bytes of a short read after which nothing has been asked yet.
    just_short: Option<(u32, Range<u64>)>,
    last_start: Option<u64>,
    has_repeated: bool,
    /// The bytes of a call that may have left the position behind.
    doubted: Option<Range<u64>>,
}

/// One request.
#[derive(Clone, Copy)]
pub struct Part {
    pub tid: u32,
    pub offset: u64,
    pub len: usize,
    pub is_read: bool,
}

#[derive(Clone, Copy)]
pub enum Suspicion {
    Remainder {
        /// The short read's count, if this request is the same as that one.
        repeats: Option<usize>,
    },
    NoOffset {
        /// The start of its thread's short read, if it goes on from that with no request in between.
        follows: Option<u64>,
    },
}

impl Uring {
    /// `rings` are the caller's, if its process is known yet.
    pub fn suspect(&self, part: Part, rings: Option<&Rings>) -> Option<Suspicion> {
        let state = &mut *self.0.lock();
        let follows = (state.just_short.take())
            .filter(|(tid, got)| part.is_read && (*tid, got.end) == (part.tid, part.offset))
            .map(|(_, got)| got.start);
        let end = |&(short, got): &(Part, usize)| short.offset + got as u64;
        let is_remainder = |it @ &(short, got): &(Part, usize)| {
            let rest = short.len - got;
            let fits = part.len == rest || part.len > rest && short.len >= PIECE_BYTES;
            part.is_read
                && short.tid == part.tid
                && (part.offset == end(it) || fits && part.offset <= short.offset)
        };
        let found = state.short.iter().rposition(is_remainder);
        if let Some(it @ (short, got)) = found.and_then(|at| state.short.remove(at))
            && part.offset != end(&it)
            && !PLACES_REMAINDERS.load(Relaxed)
        {
            let is_same = (part.offset, part.len) == (short.offset, short.len);
            return Some(Suspicion::Remainder { repeats: is_same.then_some(got) });
        }
        let is_repeat = state.last_start.replace(part.offset) == Some(part.offset);
        let is_clear = rings.is_some_and(|rings| {
            if is_repeat && !std::mem::replace(&mut state.has_repeated, true) {
                rings.look_again(part.tid);
            }
            rings.are_none(part.tid)
        });
        (!is_clear || state.doubted.is_some()).then_some(Suspicion::NoOffset { follows })
    }

    /// Whether its descriptors' position may be wrong.
    pub fn is_doubted(&self) -> bool {
        self.0.lock().doubted.is_some()
    }

    /// Must be called before a read is answered. An error counts as no bytes.
    pub fn answering(&self, part: Part, got: usize) {
        let state = &mut *self.0.lock();
        let end = (got == part.len && got >= PIECE_BYTES).then_some(part.offset + got as u64);
        let follows_piece = std::mem::replace(&mut state.piece_end, end) == Some(part.offset);
        if let Some(doubted) = &mut state.doubted
            && doubted.end == part.offset + part.len as u64
        {
            doubted.end = part.offset + got as u64;
        }
        if got < part.len && (got > 0 || follows_piece) {
            state.just_short = Some((part.tid, part.offset..part.offset + got as u64));
            state.short.truncate(REMAINDERS_REMEMBERED);
            state.short.push_front((part, got));
        }
    }

    /// Refuses a suspected request if it would give wrong bytes. The kernel knows the handle's file
    /// by one of `inodes`.
    pub async fn judge(
        &self,
        (part, suspicion): (Part, Suspicion),
        rings: &Rings,
        inodes: [u64; 2],
    ) -> Result<(), Suspicion> {
        let queues = rings.find(part.tid).await;
        let mut entries = submissions::entries(part.tid, &queues.clone().unwrap_or_default()).await;
        entries.retain(|entry| entry.is_read == part.is_read);
        let own = async || {
            Vec::from_iter(submissions::positions(part.tid, inodes).await.iter().map(|it| it.0))
        };
        if let Suspicion::Remainder { repeats } = suspicion
            && is_submitting(part.tid, rings).await
        {
            let got = repeats.filter(|_| *MAY_PLACE_REMAINDERS).ok_or(suspicion)?;
            is_new_call(part, got, &entries, &own().await).then_some(()).ok_or(suspicion)?;
        }
        if let Suspicion::NoOffset { follows: Some(start) } = suspicion
            && *MAY_PLACE_REMAINDERS
            && !PLACES_REMAINDERS.load(Relaxed)
            && !entries.is_empty()
            && is_rest_of_call(part, start, &entries, &own().await)
            && syscall::Raw::of(part.tid)
                .await
                .is_some_and(|it| it.number == libc::SYS_io_uring_enter)
        {
            PLACES_REMAINDERS.store(true, Relaxed);
        }
        if queues.is_none() && !self.is_doubted() {
            return Ok(());
        }
        let mut way = Way::Unseen;
        if entries.iter().any(|entry| entry.offset == Some(part.offset)) {
            way = Way::WithOffset;
        }
        entries.retain(|entry| entry.offset.is_none());
        if way == Way::Unseen || !entries.is_empty() {
            way = Way::of_call(part.tid).await.unwrap_or(way);
        }
        if way == Way::Unseen && queues.is_none() {
            way = Way::Ordinary;
        }
        let is_harmless = way == Way::WithOffset || way == Way::Ordinary && !self.is_doubted();
        if is_harmless && entries.is_empty() {
            return Ok(());
        }
        let positions = submissions::positions(part.tid, inodes).await;
        let lacks_offset = entries.iter().any(|entry| match entry.descriptor {
            Some(named) => positions.iter().any(|&(descriptor, _)| descriptor == named),
            None => way == Way::Unseen,
        });
        let is_at_position =
            (!positions.is_empty()).then(|| positions.iter().any(|it| it.1 == part.offset));
        let is_sound = (!lacks_offset || is_at_position == Some(false))
            && (is_harmless || self.0.lock().doubt(part, way, is_at_position));
        is_sound.then_some(()).ok_or(Suspicion::NoOffset { follows: None })
    }
}

impl State {
    /// Notes a request that nothing accounts for. False if it starts at a position that may be wrong.
    /// A file that only a ring's table keeps open has no position to be seen.
    fn doubt(&mut self, part: Part, way: Way, is_at_position: Option<bool>) -> bool {
        let (start, end) = (part.offset, part.offset + part.len as u64);
        match (&mut self.doubted, is_at_position) {
            (Some(last), Some(true)) if last.end != start => return false,
            (Some(all), None) if all.contains(&start) => return false,
            (Some(all), None) => *all = all.start.min(start)..all.end.max(end),
            // The next piece of the same call.
            (Some(last), Some(false)) if last.end == start => last.end = end,
            (_, Some(false)) => {}
            (doubted, _) => *doubted = (way == Way::Unseen).then_some(start..end),
        }
        true
    }
}

/// How a request was made.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    WithOffset,
    /// By a system call that moves the position.
    Ordinary,
    Unseen,
}

impl Way {
    async fn of_call(tid: u32) -> Option<Self> {
        match syscall::Raw::of(tid).await?.number {
            libc::SYS_pread64 | libc::SYS_pwrite64 | libc::SYS_preadv | libc::SYS_pwritev => {
                Some(Self::WithOffset)
            }
            libc::SYS_read
            | libc::SYS_write
            | libc::SYS_readv
            | libc::SYS_writev
            | libc::SYS_preadv2
            | libc::SYS_pwritev2
            | libc::SYS_splice
            | libc::SYS_sendfile
            | libc::SYS_copy_file_range => Some(Self::Ordinary),
            _ => None,
        }
    }
}

/// Whether a request that is the same as one which got only `got` bytes cannot be its remainder.
///
/// A piece of a single buffer ends at a page's end or at the buffer's. A remainder starts `got` bytes
/// further in, so it has the same length only if those are whole pages, or if it ends the buffer.
fn is_new_call(part: Part, got: usize, reads: &[Entry], own: &[u32]) -> bool {
    !got.is_multiple_of(LEAST_PAGE_BYTES)
        && reads.iter().any(|it| starts_at(it, part.offset, own))
        && reads.iter().all(|it| it.buffer_bytes.is_some_and(|len| len != got + part.len))
}

/// Whether no entry can have started at this request, and it asks for the rest of one that began at `start`.
fn is_rest_of_call(part: Part, start: u64, reads: &[Entry], own: &[u32]) -> bool {
    let reach = (part.offset - start) as usize + part.len;
    let fits = |len| reach == len || reach < len && part.len >= PIECE_BYTES;
    reads.iter().all(|it| it.offset.is_some_and(|start| start != part.offset))
        && reads.iter().any(|it| starts_at(it, start, own) && it.buffer_bytes.is_some_and(fits))
}

/// `own` are the caller's descriptors of the request's file.
fn starts_at(read: &Entry, offset: u64, own: &[u32]) -> bool {
    read.offset == Some(offset) && read.descriptor.is_some_and(|it| own.contains(&it))
}

/// A worker does not ask for remainders. Where calls are hidden, having a ring must do.
async fn is_submitting(tid: u32, rings: &Rings) -> bool {
    match crate::program(tid) {
        name if name.starts_with("iou-") => !name.starts_with("iou-wrk"),
        _ => match syscall::Raw::of(tid).await {
            Some(call) => call.number == libc::SYS_io_uring_enter,
            None => rings.find(tid).await.is_some(),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_remainder_of_a_single_buffer_passes_for_a_new_call() {
        const MOST: usize = 1 << 20;
        let piece = |address: usize, len: usize| len.min(MOST - address % LEAST_PAGE_BYTES);
        let is_served = |first: usize, got: usize, next: usize, buffer_bytes| {
            let part = |len| Part { tid: 1, offset: 0, len, is_read: true };
            let uring = Uring::default();
            uring.answering(part(first), got);
            let entry = Entry { is_read: true, descriptor: Some(3), offset: Some(0), buffer_bytes };
            match uring.suspect(part(next), None) {
                Some(Suspicion::Remainder { repeats }) => {
                    repeats.is_some_and(|got| is_new_call(part(next), got, &[entry], &[3]))
                }
                _ => true,
            }
        };
        for address in [0, 16, 4095] {
            for got in [1, 100, 4080, 4090, 4096, 8192, 300_000] {
                for len in [400_000, MOST, MOST - address + got, 3_000_000, 4 * MOST] {
                    let (first, rest) = (piece(address, len), piece(address + got, len - got));
                    assert!(!is_served(first, got, rest, Some(len)), "{address} {got} {len}");
                }
            }
        }
        assert!(is_served(MOST - 16, 300_000, MOST - 16, Some(4 * MOST)));
        assert!(!is_served(MOST - 16, 300_000, MOST - 16, None), "it may be vectored");
    }

    #[test]
    fn a_programs_own_next_call_does_not_pass_for_a_remainder_in_its_place() {
        let read = |offset, len| Entry {
            is_read: true,
            descriptor: Some(3),
            offset,
            buffer_bytes: Some(len),
        };
        let rest = Part { tid: 1, offset: 100, len: 3996, is_read: true };
        let passes = |reads: &[Entry]| is_rest_of_call(rest, 0, reads, &[3]);
        assert!(passes(&[read(Some(0), 4096), read(Some(4096), 4096)]));
        assert!(!passes(&[read(Some(0), 4096), read(Some(100), 3996)]));
        assert!(!passes(&[read(Some(0), 4096), read(None, 3996)]));
        assert!(!passes(&[read(Some(0), 4095)]));
        assert!(!passes(&[]));
        // Its own entry has been overwritten by these.
        assert!(!passes(&[read(Some(0), 8192)]));
        assert!(!passes(&[read(Some(50), 4046)]));
        assert!(!passes(&[Entry { descriptor: Some(4), ..read(Some(0), 4096) }]));
    }
}
