//! One read or write, through a ring if it can be.
//!
//! The kernel owns a file's offset, and calls that the library never sees depend on it: stdio's, raw
//! ones, and those of other processes. So each call moves it with `lseek`, which never leaves the
//! kernel. That both claims the call's range and tells whether anyone else has moved it.

use core::ffi::c_int;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::calls::{real_at, real_next};
use super::kernel;
use super::slots::Stream;
use crate::ring::Ring;
use crate::sys;

/// A longer wait is handed to the mount, where `weir status` shows it and `wait_limit` ends it.
const WAIT_NS: u64 = 20_000_000;

#[derive(Clone, Copy)]
pub struct Transfer {
    pub stream: Stream,
    pub buffer: *mut u8,
    pub len: usize,
    /// Given by `pread` and `pwrite`.
    pub offset: Option<i64>,
}

enum Outcome {
    Done(usize),
    Interrupted,
}

impl Transfer {
    /// # Safety
    /// The buffer must be valid for the call.
    pub unsafe fn run(self) -> isize {
        // Set if the file's offset has been moved past a range that the ring then could not serve.
        let mut claimed = None;
        if self.len > 0 && !self.buffer.is_null() {
            sys::pthread_testcancel();
            // SAFETY: passed on to the caller.
            match self.stream.with_ring(|ring| unsafe { self.through(ring, &mut claimed) }) {
                Some(Outcome::Done(len)) => return len as isize,
                Some(Outcome::Interrupted) => {
                    sys::set_errno(sys::EINTR);
                    return -1;
                }
                None => {}
            }
        }
        // SAFETY: passed on to the caller.
        let result = unsafe {
            match (claimed, self.offset) {
                (Some((offset, len)), _) => Self { len, ..self }.finish_claimed(offset),
                (None, Some(offset)) => real_at(self, offset),
                (None, None) => real_next(self),
            }
        };
        if result > 0 {
            let end = self.offset.map(|offset| offset as u64 + result as u64);
            self.stream.count(result as usize, end);
        }
        result
    }

    unsafe fn through(self, ring: Ring<'_>, claimed: &mut Option<(u64, usize)>) -> Option<Outcome> {
        let (fd, (position, _)) = (self.stream.fd, ring.header.position());
        if self.len as u64 > ring.capacity() / 2
            || self.offset.is_some_and(|offset| offset as u64 != position)
        {
            return None;
        }
        let len = match self.await_bound(ring, position) {
            Ok(len) => len,
            Err(errno) => return (errno == sys::EINTR).then_some(Outcome::Interrupted),
        };
        if sys::coarse_ns() > ring.header.valid_until_ns.load(Relaxed) || !self.is_same_file(ring) {
            return None;
        }
        if self.stream.writes {
            // SAFETY: the buffer has at least `len` bytes.
            ring.put(position, unsafe { core::slice::from_raw_parts(self.buffer, len) });
        }
        if self.offset.is_none() {
            let offset = kernel::move_offset(fd, len as isize)?.wrapping_sub(len as u64);
            *claimed = Some((offset, len));
            (offset == position).then_some(())?;
        }
        if !self.stream.writes {
            // SAFETY: the buffer has room for `len` bytes.
            unsafe { ring.get(position, self.buffer, len) };
        }
        ring.header.advance(position, position + len as u64).then_some(Outcome::Done(len))
    }

    /// Whether the descriptor still means the ring's file. A live server closes the ring before any
    /// `close` returns, so only another thread could have had the number again sooner. Even so, the
    /// check is left out only where the offset will be a second witness.
    fn is_same_file(self, ring: Ring<'_>) -> bool {
        self.offset.is_none() && super::has_one_thread() && ring.header.is_tended()
            || kernel::is_marked(self.stream.fd)
    }

    /// Waits until the ring has the bytes or the room, and returns how many to move.
    fn await_bound(self, ring: Ring<'_>, position: u64) -> Result<usize, c_int> {
        let header = ring.header;
        let least = if header.short_reads.load(Relaxed) != 0 { 1 } else { self.len as u64 };
        let (wanted, mut until_ns) = (position + least, None);
        let is_hopeless = || header.position().1 || wanted > header.end.load(SeqCst);
        loop {
            let (end, bound) = (header.end.load(SeqCst), header.bound.load(SeqCst));
            if is_hopeless() {
                // A reader's ring ends only where a committed file does, so a short read is certain.
                let is_last = !self.stream.writes && !header.position().1 && end == bound;
                let rest = end.checked_sub(position).filter(|&rest| is_last && rest > 0);
                return rest.map(|rest| self.len.min(rest as usize)).ok_or(sys::EAGAIN);
            } else if bound >= wanted {
                return Ok(self.len.min((bound - position) as usize));
            }
            let until_ns = *until_ns.get_or_insert_with(|| sys::steady_ns() + WAIT_NS);
            let is_over = || header.bound.load(SeqCst) >= wanted || is_hopeless();
            header.program_bell.wait(wanted, until_ns, is_over)?;
        }
    }

    /// Has the mount serve a range that is already claimed, and gives back what it leaves over.
    unsafe fn finish_claimed(self, offset: u64) -> isize {
        let (fd, mut done) = (self.stream.fd, 0);
        loop {
            let rest =
                Self { buffer: self.buffer.wrapping_add(done), len: self.len - done, ..self };
            // SAFETY: that is the rest of the caller's buffer.
            let result = unsafe { real_at(rest, (offset + done as u64) as i64) };
            done += result.max(0) as usize;
            if done >= self.len {
                return done as isize;
            }
            // If someone has carried on from the end of the range, it has to be filled.
            let is_last = kernel::move_offset(fd, 0) == Some(offset + self.len as u64);
            if is_last {
                kernel::move_offset(fd, done as isize - self.len as isize);
            }
            if is_last || result == 0 || result < 0 && sys::errno() != sys::EINTR {
                return if done > 0 { done as isize } else { result };
            }
        }
    }
}
