//! Reads and writes at any offset, through a ring that is a [`crate::log`].

use core::sync::atomic::Ordering::Relaxed;

use super::claims::Claim;
use super::kernel::{self, Part};
use super::slots::Cursor;
use super::transfer::{Outcome, Transfer};
use crate::log::{RUNS, Run};
use crate::ring::Ring;

/// A read that is longer than this is not worth a second copy.
const LONGEST_READ: usize = 64 << 10;
/// Reads that run on fetch twice as much each time, up to this.
const MOST_AHEAD: u64 = 128 << 10;

impl Transfer {
    /// # Safety
    /// The parts must be valid, and hold `len` bytes.
    pub unsafe fn write_log(
        self,
        ring: Ring<'_>,
        cursor: &mut Cursor,
        len: usize,
        claimed: &mut Claim,
    ) -> Option<Outcome> {
        let (log, (position, _)) = (&ring.header.log, ring.header.position());
        (cursor.may_write && len as u64 <= ring.capacity() / 2).then_some(())?;
        self.await_bound(ring, position, len).ok()?;
        let offset = self.place(ring, cursor, len, claimed)?;
        // Whoever shares the open file may have turned `O_APPEND` on, out of the library's sight.
        if offset != log.size.load(Relaxed) && kernel::appends(self.stream.fd) {
            claimed.take().map(|(_, len)| kernel::move_offset(self.stream.fd, -(len as isize)));
            kernel::refresh_size(self.stream.fd);
            return None;
        }
        let end = offset + len as u64;
        log.admits(offset..end).then_some(())?;
        // SAFETY: each piece is memory of the caller's.
        unsafe {
            self.pieces(0..len).for_each(|(at, it)| ring.put_from(position + at, it.start, it.len));
        }
        ring.header.date_write();
        publish(ring, Run { position, offset, was_read: false }, len as u64)?;
        log.size.store(end.max(log.size.load(Relaxed)), Relaxed);
        Some(Outcome::Done(len))
    }

    /// # Safety
    /// The parts must be valid, and have room for `len` bytes.
    pub unsafe fn read_log(
        self,
        ring: Ring<'_>,
        cursor: &mut Cursor,
        asked: usize,
        claimed: &mut Claim,
    ) -> Option<Outcome> {
        if !cursor.may_read || asked > LONGEST_READ {
            return Some(Outcome::Passed);
        }
        let (fd, size) = (self.stream.fd, ring.header.log.size.load(Relaxed));
        // A claim that went past the end would have to be given back, and others may share the offset.
        let start = match self.offset {
            Some(offset) => u64::try_from(offset).ok()?,
            None if cursor.offset.saturating_add(asked as u64) <= size => cursor.offset,
            None => kernel::move_offset(fd, 0)?,
        };
        let len = size.saturating_sub(start).min(asked as u64) as usize;
        let offset = self.place(ring, cursor, len, claimed);
        if len < asked && offset != Some(start) {
            claimed.take().map(|(_, len)| kernel::move_offset(fd, -(len as isize)));
            return None;
        }
        let offset = offset.filter(|offset| len == 0 || offset + len as u64 <= size)?;
        let (end, mut done) = (offset + len as u64, 0);
        while done < len {
            let (at, (position, _)) = (offset + done as u64, ring.header.position());
            let kept = position.saturating_sub(ring.capacity())..position;
            let Ok(found) = ring.header.log.find(at..end, kept) else {
                self.load(ring, cursor, at, end - at)?;
                continue;
            };
            let next = done + (found.end - found.start) as usize;
            // SAFETY: each piece is memory of the caller's.
            unsafe {
                for (place, Part { start, len }) in self.pieces(done..next) {
                    ring.get(found.start + place - done as u64, start, len);
                }
            }
            done = next;
        }
        // While it is open, nobody else has changed the file.
        (!ring.header.position().1).then_some(Outcome::Done(len))
    }

    /// Claims the call's range, and returns where it starts if the ring may serve it.
    fn place(
        self,
        ring: Ring<'_>,
        cursor: &mut Cursor,
        len: usize,
        claimed: &mut Claim,
    ) -> Option<u64> {
        let offset = match self.offset {
            Some(offset) => u64::try_from(offset).ok()?,
            None => self.claim(ring, len, claimed)?,
        };
        let runs_on = offset == cursor.end;
        if self.offset.is_none() && offset != cursor.offset {
            self.is_still_its_file(cursor, claimed).then_some(())?;
        }
        cursor.end = offset + len as u64;
        if self.offset.is_none() {
            cursor.offset = cursor.end;
        }
        self.may_use(ring, cursor, runs_on, claimed).then_some(offset)
    }

    /// Adds at least `len` bytes of the file to the log, from the mount.
    fn load(self, ring: Ring<'_>, cursor: &mut Cursor, offset: u64, len: u64) -> Option<()> {
        let (position, _) = ring.header.position();
        let ahead = cursor.loaded.end - cursor.loaded.start;
        let runs_on = (cursor.loaded.start..=cursor.loaded.end + ahead).contains(&offset);
        let len = if runs_on { len.max(MOST_AHEAD.min(2 * ahead)) } else { len };
        let len = len.min(ring.header.log.size.load(Relaxed).checked_sub(offset)?) as usize;
        self.await_bound(ring, position, len).ok()?;
        let parts = ring.parts(position, len).map(|(start, len)| Part { start, len });
        // SAFETY: the parts are in the ring, where the server has finished with them.
        (unsafe { kernel::read_at(self.stream.fd, &parts, offset) } == Some(len)).then_some(())?;
        // A `pread` has no turn, so another thread may have replaced the descriptor.
        (self.offset.is_none() || super::has_one_thread() || cursor.fits(self.stream.fd))
            .then_some(())?;
        cursor.loaded = offset..offset + len as u64;
        publish(ring, Run { position, offset, was_read: true }, len as u64)
    }
}

fn publish(ring: Ring<'_>, run: Run, len: u64) -> Option<()> {
    let waiting = ring.header.log.begin(run)?;
    let is_open = ring.header.advance(run.position, run.position + len);
    if waiting == RUNS / 4 {
        ring.header.server_bell.ring();
    }
    is_open.then_some(())
}
