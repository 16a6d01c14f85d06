//! Guards against two ways in which io_uring would get wrong bytes.
//!
//! Since Linux 6.14, FUSE does not move the offset of a direct call that comes through io_uring.
//!
//! - After a short count, io_uring asks for the remainder, and so reads the same bytes again. If that
//!   request gets an error, the program gets the short count.
//! - Calls at the descriptor's own position all go to one offset. They are refused once a handle's
//!   second call repeats its first.
//!
//! Requests are picked out by their shape. Only then is their thread looked at.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::error::Why;
use crate::os::{self, syscall};

/// The kernel splits a call into pieces of no less than this.
const PIECE_BYTES: usize = 252 << 10;
const REMAINDERS_REMEMBERED: usize = 64;
const NO_POSITION: &str =
    "file position for io_uring, since the kernel does not move it; give each call an offset";

/// One handle's.
#[derive(Default)]
pub(crate) struct Uring(Mutex<State>);

#[derive(Default)]
struct State {
    /// The short reads whose remainders have not been asked for, with their counts.
    short: VecDeque<(Part, usize)>,
    /// The end of the last read, if it may not have been its call's last piece.
    piece_end: Option<u64>,
    first: Option<Part>,
    has_moved: bool,
}

/// One request.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub tid: u32,
    pub offset: u64,
    pub len: usize,
    pub is_read: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Suspicion {
    Remainder,
    AtPosition,
}

impl Uring {
    pub fn suspect(&self, part: Part) -> Option<Suspicion> {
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
        let key = |part: Part| (part.offset, part.is_read.then_some(part.len));
        match state.first.replace(part) {
            Some(first) if !state.has_moved && key(first) == key(part) => {
                return Some(Suspicion::AtPosition);
            }
            first => state.has_moved |= first.is_some(),
        }
        None
    }

    /// Must be called before a read is answered. An error counts as no bytes.
    pub fn answering(&self, part: Part, got: usize) {
        let state = &mut *self.0.lock();
        let end = (got == part.len && got >= PIECE_BYTES).then_some(part.offset + got as u64);
        let follows_piece = std::mem::replace(&mut state.piece_end, end) == Some(part.offset);
        if got < part.len {
            // Many programs read a small file over and over.
            state.has_moved = true;
            if got > 0 || follows_piece {
                state.short.truncate(REMAINDERS_REMEMBERED);
                state.short.push_front((part, got));
            }
        }
    }

    /// Refuses a suspected request if it comes from io_uring.
    pub async fn judge(&self, tid: u32, suspicion: Option<Suspicion>) -> Result<(), Why> {
        let Some(suspicion) = suspicion else { return Ok(()) };
        let name = os::program(tid);
        let is_uring = name.starts_with("iou-") || syscall::is_in_uring(tid).await;
        match suspicion {
            // A worker does not ask for remainders.
            Suspicion::Remainder if is_uring && !name.starts_with("iou-wrk") => {
                Err(Why::Plain(libc::EINTR))
            }
            Suspicion::AtPosition if is_uring => Err(Why::Unsupported(NO_POSITION)),
            _ => {
                self.0.lock().has_moved = true;
                Ok(())
            }
        }
    }
}
