//! A ring as a window: the program reads a committed file at any offset, straight from a sealed copy.
//!
//! The ring carries no bytes. It says for how long the copy may be read, and its position counts what has been.
//! If the server must know which bytes those were, each call notes its range in the ring before it counts.

use core::ops::Range;
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::Address;
use crate::ring::Ring;

/// What a window's program locks of the copy. It is no task's byte, so it stands in the way of no change.
pub const LOCK_BYTE: u64 = 1 << 62;

impl<'a> Ring<'a> {
    pub fn open_window(&self, copy: Address, notes_ranges: bool) {
        let (window, Address { pid, fd, inode, bytes }) = (&self.header.window, copy);
        window.copy.iter().zip([pid, fd, inode, bytes]).for_each(|(to, it)| to.store(it, Relaxed));
        let room = if notes_ranges { self.pairs() } else { &[] };
        room.iter().for_each(|[_, end]| end.store(0, Relaxed));
        window.noted.store(0, Relaxed);
        window.room.store(room.len() as u64, SeqCst);
    }

    pub fn copy(&self) -> Address {
        let [pid, fd, inode, bytes] = self.header.window.copy.each_ref().map(|it| it.load(SeqCst));
        Address { pid, fd, inode, bytes }
    }

    /// Makes a read count, on any thread. `None` if the ring is closed or full.
    pub fn count(&self, read: Range<u64>) -> Option<()> {
        let window = &self.header.window;
        if window.room.load(Relaxed) > 0 {
            let [start, end] = self.pairs().get(window.noted.fetch_add(1, SeqCst) as usize)?;
            start.store(read.start, Relaxed);
            end.store(read.end, SeqCst);
        }
        loop {
            let (position, false) = self.header.position() else { return None };
            if self.header.advance(position, position + (read.end - read.start)) {
                return Some(());
            }
        }
    }

    /// Once it is closed. A range that is only half noted is empty.
    pub fn noted_ranges(&self) -> impl Iterator<Item = Range<u64>> + use<'a> {
        let noted = self.pairs().iter().take(self.header.window.noted.load(SeqCst) as usize);
        noted
            .map(|[start, end]| (end.load(SeqCst), start.load(Relaxed)))
            .map(|(end, start)| start..end)
    }

    fn pairs(&self) -> &'a [[AtomicU64; 2]] {
        let bytes = self.peek(0, self.capacity() as usize);
        // SAFETY: the bytes start on a page, and are only ever used as atomics.
        unsafe { core::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len() / 16) }
    }
}
