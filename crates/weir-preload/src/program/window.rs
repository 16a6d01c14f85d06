//! A window on the node's memory: one huge page, which moves.

use core::sync::atomic::Ordering::SeqCst;

use super::kernel;
use super::transfer::Part;
use crate::ring::{Ring, WINDOW_BYTES};
use crate::{Address, sys};

const COPY_BYTES: u64 = 256 << 10;

/// All zeros if it is not mapped.
pub struct Window {
    base: *mut u8,
    page: u64,
}

impl Window {
    pub fn open(&mut self, arena: Address, writable: bool) -> Option<()> {
        if self.base.is_null() {
            self.base = kernel::map_part(arena, writable, WINDOW_BYTES as usize)?;
            self.page = u64::MAX;
        }
        Some(())
    }

    /// Where `place` is, and how much of `len` follows it.
    fn at(&mut self, place: u64, len: u64) -> Option<(*mut u8, usize)> {
        let (page, skip) = (place / WINDOW_BYTES * WINDOW_BYTES, place % WINDOW_BYTES);
        if page != self.page {
            let arguments =
                [self.base as usize, WINDOW_BYTES as usize, 0, (page / 4096) as usize, 0];
            // SAFETY: the mapping is this window's own.
            unsafe { sys::call(sys::REMAP_FILE_PAGES, arguments) }.ok()?;
            self.page = page;
        }
        Some((
            self.base.wrapping_add(skip as usize),
            len.min(WINDOW_BYTES - skip).min(COPY_BYTES) as usize,
        ))
    }

    /// # Safety
    /// `from` must be valid.
    pub unsafe fn put(&mut self, ring: Ring<'_>, position: u64, from: Part) -> Option<()> {
        let mut done = 0;
        while done < from.len {
            let at = position + done as u64;
            let page = ring.header.pages[(at / WINDOW_BYTES % 8) as usize].load(SeqCst);
            let (to, len) = self.at(page + at % WINDOW_BYTES, (from.len - done) as u64)?;
            // SAFETY: both have `len` bytes.
            unsafe { core::ptr::copy(from.start.add(done), to, len) };
            done += len;
        }
        Some(())
    }

    /// `run` is the number of a run that is not after `position`.
    ///
    /// # Safety
    /// `to` must be valid.
    pub unsafe fn get(
        &mut self,
        ring: Ring<'_>,
        run: &mut u64,
        position: u64,
        to: Part,
    ) -> Option<()> {
        let (log, mut done) = (&ring.header.log, 0);
        let count = log.count.load(SeqCst);
        while done < to.len {
            let at = position + done as u64;
            let next = (*run + 1 < count).then(|| log.run(*run + 1).position);
            if next.is_some_and(|next| next <= at) {
                *run += 1;
                log.taken.store(*run, SeqCst);
                continue;
            }
            let (found, rest) = (log.run(*run), (to.len - done) as u64);
            let len = next.map_or(rest, |next| rest.min(next - at));
            // SAFETY: both have `len` bytes.
            done += unsafe {
                if found.was_read {
                    to.start.add(done).write_bytes(0, len as usize);
                    len as usize
                } else {
                    let (from, len) = self.at(found.offset + (at - found.position), len)?;
                    core::ptr::copy(from, to.start.add(done), len);
                    len
                }
            };
        }
        Some(())
    }
}
