//! Reads at any offset, through a ring that is a [`crate::window`]. Threads make them side by side.

use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::Relaxed;

use super::claims::Claim;
use super::kernel::{self, Part};
use super::slots::Cursor;
use super::transfer::{Outcome, Transfer};
use crate::ring::{self, Ring};

impl Transfer {
    /// `guess` is at the descriptor's offset. `None` closes the ring.
    ///
    /// # Safety
    /// The parts must be valid, and `copy` must be mapped.
    pub unsafe fn read_window(
        self,
        ring: Ring<'_>,
        (copy, guess): (Part, &AtomicU64),
        cursor: &Cursor,
        claimed: &mut Claim,
    ) -> Option<Outcome> {
        // SAFETY: passed on to the caller.
        let (asked, size) =
            (unsafe { self.len() }.filter(|_| !self.stream.writes)?, copy.len as u64);
        // A claim that went past the end would have to be given back, and others may share the offset.
        let start = match (self.offset, guess.load(Relaxed)) {
            (Some(offset), _) => u64::try_from(offset).ok()?,
            (None, guess) if guess.saturating_add(asked as u64) <= size => guess,
            (None, _) => kernel::move_offset(self.stream.fd, 0)?,
        };
        let len = size.saturating_sub(start).min(asked as u64) as usize;
        if len == 0 || len < asked && self.offset.is_none() {
            return Some(Outcome::Passed);
        }
        let offset = if self.offset.is_some() { start } else { self.claim(ring, len, claimed)? };
        let read = offset..offset.checked_add(len as u64).filter(|&end| end <= size)?;
        if self.offset.is_none() {
            guess.store(read.end, Relaxed);
        }
        let runs_on = offset == start;
        ((runs_on || self.is_still_its_file(cursor, claimed))
            && self.may_use(ring, cursor, runs_on, claimed))
        .then_some(())?;
        // SAFETY: each piece is memory of the caller's, and the range is inside the copy.
        unsafe {
            for (at, to) in self.pieces(0..len) {
                ring::copy(copy.start.add((offset + at) as usize), to.start, to.len);
            }
        }
        ring.count(read).map(|()| Outcome::Done(len))
    }
}
