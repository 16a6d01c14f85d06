//! Guards against two ways in which io_uring would get wrong bytes.
//!
//! Since Linux 6.14, FUSE does not move the offset of a direct call that comes through io_uring.
//!
//! - After a short count, io_uring asks for the remainder, and so reads the same bytes again. If that
//!   request gets an error, the program gets the short count.
//! - Calls at the descriptor's own position all go to one offset. A call that starts where a
//!   recent one did is refused, if its process has submitted any without an offset.
//!
//! Requests are picked out by their shape. Only then is their thread looked at.

use std::collections::VecDeque;
use std::ops::Range;

use parking_lot::Mutex;
use weir_process::{submissions, syscall};

use crate::error::Why;

/// The kernel splits a call into pieces of no less than this.
const PIECE_BYTES: usize = 252 << 10;
const REMAINDERS_REMEMBERED: usize = 64;
const STARTS_REMEMBERED: usize = 16;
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
    /// The offsets at which the latest calls began, oldest first.
    starts: VecDeque<u64>,
    /// Where the last request ended, if its call may go on from there.
    next_piece: Option<u64>,
    /// The last caller's queues, while it is this thread and its address space has this size.
    queues: Vec<Range<u64>>,
    queues_of: (u32, u64),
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
        let is_repeat = state.starts.contains(&part.offset);
        let end = (part.len >= PIECE_BYTES).then_some(part.offset + part.len as u64);
        let is_piece = std::mem::replace(&mut state.next_piece, end) == Some(part.offset);
        // Pieces must not crowd out the start of their call, but each may be a call of its own.
        if is_piece && state.starts.len() == STARTS_REMEMBERED {
            state.starts.remove(STARTS_REMEMBERED / 2);
        } else if state.starts.len() == STARTS_REMEMBERED {
            state.starts.pop_front();
        }
        state.starts.push_back(part.offset);
        is_repeat.then_some(Suspicion::AtPosition)
    }

    /// Must be called before a read is answered. An error counts as no bytes.
    pub fn answering(&self, part: Part, got: usize) {
        let state = &mut *self.0.lock();
        let end = (got == part.len && got >= PIECE_BYTES).then_some(part.offset + got as u64);
        let follows_piece = std::mem::replace(&mut state.piece_end, end) == Some(part.offset);
        if got < part.len && (got > 0 || follows_piece) {
            state.short.truncate(REMAINDERS_REMEMBERED);
            state.short.push_front((part, got));
        }
    }

    /// Refuses a suspected request if it would give wrong bytes.
    pub async fn judge(&self, tid: u32, suspicion: Option<Suspicion>) -> Result<(), Why> {
        match suspicion {
            Some(Suspicion::Remainder) if self.is_submitting(tid).await => {
                Err(Why::Plain(libc::EINTR))
            }
            Some(_) if self.uses_position(tid).await => Err(Why::Unsupported(NO_POSITION)),
            _ => Ok(()),
        }
    }

    /// A worker does not ask for remainders. Where calls are hidden, having a ring must do.
    async fn is_submitting(&self, tid: u32) -> bool {
        match weir_process::program(tid) {
            name if name.starts_with("iou-") => !name.starts_with("iou-wrk"),
            _ => match syscall::Raw::of(tid).await {
                Some(call) => call.number == libc::SYS_io_uring_enter,
                None => submissions::queues(tid).await.is_some_and(|queues| !queues.is_empty()),
            },
        }
    }

    async fn uses_position(&self, tid: u32) -> bool {
        let Some(space) = submissions::address_space(tid) else { return false };
        let known = {
            let state = self.0.lock();
            (state.queues_of == (tid, space)).then(|| state.queues.clone())
        };
        let queues = match known {
            Some(queues) => queues,
            None => {
                let queues = submissions::queues(tid).await.unwrap_or_default();
                // A ring may live in memory of the program's own.
                let is_worker = || weir_process::program(tid).starts_with("iou-");
                if queues.is_empty() && (is_worker() || self.is_submitting(tid).await) {
                    return true;
                }
                let state = &mut *self.0.lock();
                (state.queues_of, state.queues) = ((tid, space), queues.clone());
                queues
            }
        };
        submissions::any_without_offset(tid, &queues).await.unwrap_or(true)
    }
}
