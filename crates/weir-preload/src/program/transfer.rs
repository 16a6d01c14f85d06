//! One read or write, through a ring if it can be.
//!
//! The kernel owns a file's offset, and calls that the library never sees depend on it: raw ones,
//! and those of other processes. So each call moves it with `lseek`, which never leaves the
//! kernel. That both claims the call's range and tells whether anyone else has moved it.

use core::ffi::c_int;
use core::ops::Range;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::claims::Claim;
use super::kernel::{self, Part};
use super::originals::original::pread;
use super::padding::Start;
use super::slots::{self, Cursor, Stream};
use super::turns::Turn;
use crate::ring::Ring;
use crate::sys;

/// For room, or for bytes that exist. A longer wait is handed to the mount.
const WAIT_NS: u64 = 20_000_000;

#[derive(Clone, Copy)]
pub struct Transfer {
    pub stream: Stream,
    /// Not looked at unless the stream has a ring.
    pub parts: *const [Part],
    /// Given by `pread` and `pwrite`.
    pub offset: Option<i64>,
}

pub enum Outcome {
    Done(usize),
    /// The call is for the kernel, and leaves the ring as it is.
    Passed,
    /// The read needs the file to reach this far, and it may not yet.
    Early(u64),
    /// Against its step's declaration, a raw system call has replaced the descriptor as its offset was moved.
    Replaced,
}

impl Transfer {
    /// `ask_kernel` makes the program's own call.
    ///
    /// # Safety
    /// The parts must be valid for that call.
    pub unsafe fn run(self, ask_kernel: impl FnOnce() -> isize) -> isize {
        let (mut claimed, mut finished, mut reach) = (Claim::default(), None, 0);
        let fd = self.stream.fd;
        let needs_turn = self.offset.is_none() && !super::has_one_thread();
        super::originals::test_cancel();
        // A call that passed a thread which is asking for a ring would close that at once.
        while slots::has_ring(fd) || needs_turn && Turn::is_taken(fd) {
            let has_turn = needs_turn && claimed.take_turn(fd).is_some();
            // A raw `dup2` could come between any look at the descriptor and the claim.
            let is_fit = |cursor: &Cursor| {
                !needs_turn || has_turn && cursor.hears_closes(fd) && cursor.fits(fd)
            };
            let windowed = slots::with_window(fd, |ring, copy, cursor| {
                is_fit(cursor).then_some(())?;
                // SAFETY: passed on to the caller, and the copy is mapped meanwhile.
                let outcome = unsafe { self.read_window(ring, copy, cursor, &mut claimed) };
                let is_lost = outcome.is_none() && !self.is_still_its_file(cursor, &claimed);
                if is_lost { Some(Outcome::Replaced) } else { outcome }
            });
            let outcome = windowed.or_else(|| {
                slots::with_ring(fd, |ring, cursor| {
                    (claimed.range.is_none() && is_fit(cursor)).then_some(())?;
                    // SAFETY: passed on to the caller.
                    unsafe { self.use_ring(ring, cursor, reach, (&mut claimed, &mut finished)) }
                })
            });
            if outcome.is_some() {
                claimed.end();
            }
            match outcome {
                Some(Outcome::Done(len)) => return len as isize,
                // SAFETY: passed on to the caller.
                Some(Outcome::Passed) => return unsafe { self.pass_on(ask_kernel) },
                Some(Outcome::Replaced) => {
                    slots::close_ring(fd);
                    sys::set_errno(sys::EBADF);
                    return -1;
                }
                Some(Outcome::Early(end)) => match self.await_writer(end) {
                    ..0 if sys::errno() != sys::ESPIPE => return -1,
                    ..=0 => {
                        slots::close_ring(fd);
                        break;
                    }
                    _ => reach = end,
                },
                None => break,
            }
        }
        // SAFETY: passed on to the caller.
        let finish = |(offset, len)| unsafe { self.finish_claimed(offset, len) };
        let finished = finished.or_else(|| claimed.take().map(finish));
        drop(claimed);
        // SAFETY: passed on to the caller.
        let result = finished.unwrap_or_else(|| unsafe { self.pass_on(ask_kernel) });
        if result > 0 {
            let end = self.offset.map(|offset| offset as u64 + result as u64);
            self.stream.count(result as usize, end);
        }
        result
    }

    /// `None` closes the ring. If the call had claimed a range by then, the mount has `finished` it.
    unsafe fn use_ring(
        self,
        ring: Ring<'_>,
        cursor: &mut Cursor,
        reach: u64,
        (claimed, finished): (&mut Claim, &mut Option<isize>),
    ) -> Option<Outcome> {
        let (writes, moves_offset) = (self.stream.writes, self.offset.is_none());
        // SAFETY: passed on to the caller.
        let outcome = unsafe {
            match (self.len()?, ring.is_log(), writes) {
                // Any thread can end the process, and whoever else has the descriptor would write on after a gap.
                (_, true, true) if claimed.has_turn() && !cursor.is_opener => None,
                (len, true, true) => self.write_log(ring, cursor, len, claimed),
                (len, true, false) => self.read_log(ring, cursor, len, claimed),
                (len, false, false) => self.read_in_order(ring, cursor, len, reach, claimed),
                (_, false, true) => None,
            }
        };
        if outcome.is_none() && !self.is_still_its_file(cursor, claimed) {
            return Some(Outcome::Replaced);
        }
        let left = claimed.take().filter(|_| outcome.is_none());
        if writes && moves_offset {
            // SAFETY: passed on to the caller.
            *finished = left.map(|(offset, len)| unsafe { self.finish_claimed(offset, len) });
            ring.header.log.end_claim();
        } else {
            claimed.range = left;
        }
        outcome
    }

    /// For after a claim that has found something amiss.
    pub fn is_still_its_file(self, cursor: &Cursor, claimed: &Claim) -> bool {
        let is_it =
            |it: kernel::Statx| (Some(it.device()), it.inode) == (super::device(), cursor.inode);
        !claimed.has_turn()
            || claimed.range.is_none()
            || kernel::identify(self.stream.fd, c"").is_some_and(is_it)
    }

    unsafe fn pass_on(self, ask_kernel: impl FnOnce() -> isize) -> isize {
        let device = super::device().filter(|_| !self.stream.writes);
        let start = device.and_then(|device| Start::of(device, self.stream.fd, self.offset));
        match (ask_kernel(), start) {
            // SAFETY: the kernel has just filled in that much.
            (len @ 1.., Some(start)) => unsafe {
                start.mend(len as usize, self.pieces(start.sure_bytes()..len as usize))
            },
            (result, _) => result,
        }
    }

    /// Reads the byte before `end` through the mount, which leaves the ring open for that. So the whole
    /// wait is one call: a signal that came between two would end neither.
    fn await_writer(self, end: u64) -> isize {
        // SAFETY: there is room for the byte.
        unsafe { pread(self.stream.fd, &mut 0, 1, (end - 1) as i64) }
    }

    /// How many bytes the call asks for. `None` if it asks for none, or the kernel would refuse it.
    pub unsafe fn len(self) -> Option<usize> {
        const MAX_PARTS: usize = 1024;
        (self.parts.len() <= MAX_PARTS).then_some(())?;
        // SAFETY: passed on to the caller.
        let sum = unsafe { self.parts.as_ref() }?.iter().try_fold(0usize, |sum, part| {
            sum.checked_add(part.len).filter(|_| part.len == 0 || !part.start.is_null())
        });
        sum.filter(|&sum| sum > 0)
    }

    /// The memory for the call's bytes in `range`, with each piece's place among them.
    pub unsafe fn pieces(self, range: Range<usize>) -> impl Iterator<Item = (u64, Part)> {
        let mut end = 0;
        // SAFETY: passed on to the caller.
        unsafe { &*self.parts }.iter().filter_map(move |part| {
            let start = end;
            end += part.len;
            let (from, to) = (start.max(range.start), end.min(range.end));
            let piece = || Part { start: part.start.wrapping_add(from - start), len: to - from };
            (from < to).then(|| (from as u64, piece()))
        })
    }

    /// The file is known to `reach` that far.
    unsafe fn read_in_order(
        self,
        ring: Ring<'_>,
        cursor: &Cursor,
        len: usize,
        reach: u64,
        claimed: &mut Claim,
    ) -> Option<Outcome> {
        let (position, _) = ring.header.position();
        if len as u64 > ring.capacity() / 2
            || self.offset.is_some_and(|offset| offset as u64 != position)
        {
            return None;
        }
        let wanted = position + least_bytes(ring, len);
        if wanted > reach.max(ring.header.bound.load(SeqCst))
            && ring.header.is_committed.load(Relaxed) == 0
        {
            let is_here = || {
                self.offset.is_some() || kernel::move_offset(self.stream.fd, 0) == Some(position)
            };
            return (self.may_use(ring, cursor, false, claimed) && is_here())
                .then_some(Outcome::Early(wanted));
        }
        let len = self.await_bound(ring, position, len).ok()?;
        if !self.may_use(ring, cursor, true, claimed)
            || self.offset.is_none() && self.claim(ring, len, claimed)? != position
        {
            claimed.release_signals();
            return None;
        }
        // SAFETY: each piece is memory of the caller's.
        unsafe {
            self.pieces(0..len).for_each(|(at, to)| ring.get(position + at, to.start, to.len));
        }
        ring.header.advance(position, position + len as u64).then_some(Outcome::Done(len))
    }

    /// Moves the file's offset past the call, and returns where it was.
    pub fn claim(self, ring: Ring<'_>, len: usize, claimed: &mut Claim) -> Option<u64> {
        // Without a lease the call would go on to wait in the mount, with its signals held.
        is_valid(ring).then_some(())?;
        claimed.hold_signals()?;
        if self.stream.writes {
            // The server looks for the mark once it has closed the ring.
            ring.header.log.begin_claim();
        }
        // A handler that has just closed the descriptor has closed the ring too.
        (!ring.header.position().1).then_some(())?;
        let offset = kernel::move_offset(self.stream.fd, len as isize)?.wrapping_sub(len as u64);
        claimed.range = Some((offset, len)).filter(|_| len > 0);
        Some(offset)
    }

    /// Whether the ring is valid, and the descriptor still means its file. A live server closes the
    /// ring before any `close` returns, so only another thread could have had the number again sooner.
    /// Even so, the check is left out only where an offset that `runs_on` is a second witness, or a turn has begun with it.
    pub fn may_use(self, ring: Ring<'_>, cursor: &Cursor, runs_on: bool, claimed: &Claim) -> bool {
        let is_alone = super::has_one_thread() && ring.header.is_tended();
        let is_sure = claimed.has_turn() || self.offset.is_none() && runs_on && is_alone;
        is_valid(ring) && (is_sure || cursor.fits(self.stream.fd))
    }

    /// Waits until the ring has the bytes or the room, and returns how many to move.
    pub fn await_bound(self, ring: Ring<'_>, position: u64, len: usize) -> Result<usize, c_int> {
        let header = ring.header;
        let (wanted, mut until_ns) = (position + least_bytes(ring, len), None);
        let is_hopeless = || header.position().1 || wanted > header.end.load(SeqCst);
        loop {
            let (end, bound) = (header.end.load(SeqCst), header.bound.load(SeqCst));
            if is_hopeless() {
                // A reader's ring ends only where a committed file does, so a short read is certain.
                let is_last = !ring.is_log() && !header.position().1 && end == bound;
                let rest = end.checked_sub(position).filter(|&rest| is_last && rest > 0);
                return rest.map(|rest| len.min(rest as usize)).ok_or(sys::EAGAIN);
            } else if bound >= wanted {
                return Ok(len.min((bound - position) as usize));
            }
            let until_ns = *until_ns.get_or_insert_with(|| sys::steady_ns() + WAIT_NS);
            let is_over = || header.bound.load(SeqCst) >= wanted || is_hopeless();
            // They are only on their way, as with a disk, so no signal ends this.
            let waited = header.program_bell.wait(wanted, until_ns, is_over);
            waited.or_else(|errno| if errno == sys::EINTR { Ok(()) } else { Err(errno) })?;
        }
    }

    /// Has the mount serve a range that is already claimed, and gives back what it leaves over.
    unsafe fn finish_claimed(self, offset: u64, len: usize) -> isize {
        let (fd, mut done) = (self.stream.fd, 0);
        // SAFETY: passed on to the caller.
        while let Some((at, piece)) = unsafe { self.pieces(done..len) }.next() {
            // SAFETY: the piece is memory of the caller's.
            let result = unsafe { kernel::move_bytes(fd, self.stream.writes, piece, offset + at) };
            done += result.max(0) as usize;
            if result == piece.len as isize {
                continue;
            }
            // If someone has carried on from the end of the range, it has to be filled.
            let is_last = kernel::move_offset(fd, 0) == Some(offset + len as u64);
            if is_last {
                kernel::move_offset(fd, done as isize - len as isize);
            }
            if is_last || result == 0 || result < 0 && sys::errno() != sys::EINTR {
                return if done > 0 { done as isize } else { result };
            }
        }
        done as isize
    }
}

fn is_valid(ring: Ring<'_>) -> bool {
    sys::coarse_ns() <= ring.header.valid_until_ns.load(Relaxed)
}

/// How much a call of `len` bytes waits for.
fn least_bytes(ring: Ring<'_>, len: usize) -> u64 {
    if ring.header.short_reads.load(Relaxed) != 0 { 1 } else { len as u64 }
}
