//! Guards against two ways in which io_uring would get wrong bytes.
//!
//! Since Linux 6.14, FUSE does not move the offset of a direct call that comes through io_uring.
//!
//! - After a short count, io_uring asks for the remainder, and so gets the same bytes again. If that
//!   request gets an error, the program gets the short count.
//! - Calls at the descriptor's own position all go to one offset. They are refused once a handle's
//!   second call repeats its first.
//!
//! io_uring is known by the poll that it makes before each call. That also marks the call's first
//! piece. It makes none under `O_NONBLOCK`, so there only a remainder's exact length gives it away.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::error::Why;

/// The most threads and remainders that one handle remembers.
const REMEMBERED: usize = 1024;

const NO_POSITION: &str =
    "file position for io_uring, since the kernel does not move it; give each call an offset";

/// One handle's.
#[derive(Default)]
pub(crate) struct Uring {
    /// Spares the lock to all other handles.
    is_used: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each thread's call, and where it starts, once its first piece has come.
    calls: VecDeque<(u32, Option<u64>)>,
    owed: VecDeque<Owed>,
    /// The first call's offset, and its length if it was a read.
    first: Option<(u64, Option<usize>)>,
    has_moved: bool,
}

struct Owed {
    tid: u32,
    start: u64,
    /// Where the remainder belongs.
    end: u64,
    len: Option<usize>,
}

/// One request.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub tid: u32,
    pub offset: u64,
    pub len: usize,
    pub is_read: bool,
    pub is_nonblocking: bool,
}

fn push<T>(queue: &mut VecDeque<T>, item: T) {
    queue.truncate(REMEMBERED);
    queue.push_front(item);
}

impl Uring {
    /// Thread `tid` is about to make a call through io_uring.
    pub fn expect_call(&self, tid: u32) {
        self.is_used.store(true, Relaxed);
        let calls = &mut self.state.lock().calls;
        calls.retain(|call| call.0 != tid);
        push(calls, (tid, None));
    }

    /// Refuses a request whose offset is not the one that its program meant.
    pub fn check(&self, part: Part) -> Result<(), Why> {
        if !self.is_used.load(Relaxed) {
            return Ok(());
        }
        let State { calls, owed, first, has_moved } = &mut *self.state.lock();
        let call = calls.iter_mut().find(|call| **call == (part.tid, None));
        let is_first = call.map(|call| call.1 = Some(part.offset)).is_some();
        let is_it = |owed: &Owed| {
            owed.tid == part.tid
                && [owed.start, owed.end].contains(&part.offset)
                && owed.len.map_or(is_first, |len| len == part.len)
        };
        let found = owed.iter().rposition(is_it).and_then(|position| owed.remove(position));
        if found.is_some_and(|owed| owed.start == part.offset) {
            return Err(Why::Plain(libc::EINTR));
        }
        if is_first && !*has_moved {
            let this = (part.offset, part.is_read.then_some(part.len));
            match first.replace(this) {
                Some(first) if first == this => return Err(Why::Unsupported(NO_POSITION)),
                first => *has_moved = first.is_some(),
            }
        }
        Ok(())
    }

    /// Must be called before the answer is sent. An error counts as no bytes.
    pub fn answering(&self, part: Part, got: usize) {
        if got == part.len || !part.is_nonblocking && !self.is_used.load(Relaxed) {
            return;
        }
        self.is_used.store(true, Relaxed);
        let State { calls, owed, first, .. } = &mut *self.state.lock();
        let (Part { tid, offset, .. }, end) = (part, part.offset + got as u64);
        let call = calls.iter().position(|call| call.0 == tid).and_then(|at| calls.remove(at)?.1);
        let (start, len) = match call {
            Some(start) => (start, None),
            None if part.is_nonblocking => (offset, Some(part.len - got)),
            None => return,
        };
        if start < end {
            push(owed, Owed { tid, start, end, len });
        } else {
            // A call that moved nothing may be repeated.
            *first = None;
        }
    }
}
