//! Guards against two ways in which io_uring would get wrong bytes.
//!
//! Since Linux 6.14, FUSE does not move the offset of a direct call that comes through io_uring.
//!
//! - After a short count, io_uring asks for the remainder, and so reads the same bytes again. If that
//!   request gets an error, the program gets the short count.
//! - A call with no offset leaves its descriptor's position behind. So, in a process that has a ring,
//!   each request that starts at that position must be accounted for. It is refused if its entry has
//!   no offset. If its entry cannot be seen, the next such request on the handle is refused.

use std::collections::VecDeque;
use std::ops::Range;

use parking_lot::Mutex;

use crate::submissions::{self, Rings};
use crate::syscall;

/// The kernel splits a call into pieces of no less than this.
const PIECE_BYTES: usize = 252 << 10;
const REMAINDERS_REMEMBERED: usize = 64;

/// One handle's.
#[derive(Default)]
pub struct Uring(Mutex<State>);

#[derive(Default)]
struct State {
    /// The short reads whose remainders have not been asked for, with their counts.
    short: VecDeque<(Part, usize)>,
    /// The end of the last read, if it may not have been its call's last piece.
    piece_end: Option<u64>,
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
    Remainder,
    NoOffset,
}

impl Uring {
    /// `rings` are the caller's, if its process is known yet.
    pub fn suspect(&self, part: Part, rings: Option<&Rings>) -> Option<Suspicion> {
        let state = &mut *self.0.lock();
        let end = |&(short, got): &(Part, usize)| short.offset + got as u64;
        let is_remainder = |it @ &(short, got): &(Part, usize)| {
            let rest = short.len - got;
            let fits = part.len == rest || part.len > rest && short.len >= PIECE_BYTES;
            part.is_read
                && short.tid == part.tid
                && (part.offset == end(it) || fits && part.offset <= short.offset)
        };
        let found = state.short.iter().rposition(is_remainder);
        if found.and_then(|at| state.short.remove(at)).is_some_and(|it| part.offset != end(&it)) {
            return Some(Suspicion::Remainder);
        }
        let is_repeat = state.last_start.replace(part.offset) == Some(part.offset);
        let is_clear = rings.is_some_and(|rings| {
            if is_repeat && !std::mem::replace(&mut state.has_repeated, true) {
                rings.look_again(part.tid);
            }
            rings.are_none(part.tid)
        });
        (!is_clear || state.doubted.is_some()).then_some(Suspicion::NoOffset)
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
        if matches!(suspicion, Suspicion::Remainder) && is_submitting(part.tid, rings).await {
            return Err(Suspicion::Remainder);
        }
        let queues = rings.find(part.tid).await;
        if queues.is_none() && !self.is_doubted() {
            return Ok(());
        }
        let mut entries = submissions::entries(part.tid, &queues.clone().unwrap_or_default()).await;
        entries.retain(|entry| entry.is_read == part.is_read);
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
        is_sound.then_some(()).ok_or(Suspicion::NoOffset)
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
