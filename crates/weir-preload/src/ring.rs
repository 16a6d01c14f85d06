//! A ring: memory through which one process reads or writes one file without the kernel.
//!
//! Either the server fills it with the file's bytes in order, and positions are the file's offsets,
//! or the program does, and it is a [`crate::log`], or it is a [`crate::window`].
//!
//! The program may move its *position* up to the server's *bound*.
//! It copies first and moves afterwards, by one compare-and-swap, so a call has happened wholly or
//! not at all. Either side closes the ring by setting a bit in the same word, and that fixes for
//! good which calls went through it.

use core::ffi::c_int;
use core::ops::Range;
use core::ptr;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use crate::log::Log;
use crate::{Address, sys};

pub const HEADER_BYTES: usize = size_of::<Header>().next_multiple_of(4096);
/// The `ioctl` that takes an [`Order`] and fills in its ring. A new layout takes a new number.
pub const LEND: u32 = 3 << 30 | (size_of::<Order>() as u32) << 16 | (b'w' as u32) << 8 | 0xe5;
/// A shorter mapping would not repay a sealed copy.
pub const LEAST_SEALED_BYTES: u64 = 4 << 20;
/// On AMD processors glibc copies at half the speed once a run is as large as a core's cache.
const COPY_BYTES: usize = 256 << 10;
const CLOSED: u64 = 1 << 63;

/// Asks for a ring on an open file.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Order {
    /// One of the constants below.
    pub kind: u64,
    pub offset: u64,
    /// The size of the program's last call. In the answer that gives a ring, the FUSE inode that it is for.
    pub call_bytes: u64,
    /// One that the process has finished with, if any. In the answer, the one to use.
    pub ring: Address,
}

impl Order {
    pub const READS: u64 = 0;
    pub const WRITES: u64 = 1;
    /// Asks for no ring. The answer has where an append has ended that the kernel ended at `offset`.
    pub const POSITION: u64 = 2;
    /// Reads, in no order that the server could foresee.
    pub const SEEKS: u64 = 3;
    /// Asks for no ring. It comes from `weir run`, and says that the file is its task's standard output.
    pub const OUTPUT: u64 = 4;
    /// Asks for a sealed copy of the file, to map `call_bytes` from `offset`. The answer has it in `ring`, and
    /// in `offset` the byte that is to be locked. Once that is locked, it must be asked again with that `ring`.
    pub const MAP: u64 = 7;
    /// Added to a kind if the ring is of no use unless the process has opened the file itself.
    pub const NEEDS_OPENER: u64 = 1 << 32;
    /// Added to the answer's kind if it has.
    pub const IS_OPENER: u64 = 1 << 33;
    /// Added to a kind if a window will do.
    pub const TAKES_WINDOW: u64 = 1 << 34;
    /// Added to the answer's kind if it is one.
    pub const IS_WINDOW: u64 = 1 << 35;
    /// Added to a kind if the ring is of no use unless the task's step says `raw_closes = false`.
    pub const NEEDS_DECLARATION: u64 = 1 << 36;
    /// Added to the answer's kind if it does.
    pub const IS_DECLARED: u64 = 1 << 37;

    /// Its kind, with nothing added.
    pub fn bare_kind(&self) -> u64 {
        self.kind & u64::from(u32::MAX)
    }

    /// Only for a standard output that is in a FUSE mount.
    #[cfg(not(preloaded))]
    pub fn mark_output() {
        let mut order = Self { kind: Self::OUTPUT, ..Self::default() };
        // SAFETY: the call reads and fills in `order`, whose size is part of the command.
        let _ = unsafe { sys::call(sys::IOCTL, [1, LEND as usize, &raw mut order as usize]) };
    }
}

// SAFETY: it is made of whole words.
unsafe impl crate::Words for Order {}

/// Lets one side sleep until the other has reached some offset. It has a cache line to itself.
#[repr(C, align(128))]
pub struct Bell {
    wanted: AtomicU64,
    rung: AtomicU32,
}

impl Bell {
    /// Wakes the sleeper if this is far enough for it.
    pub fn reach(&self, offset: u64) {
        if offset >= self.wanted.load(SeqCst) {
            self.ring();
        }
    }

    pub fn has_sleeper(&self) -> bool {
        // A new ring has 0 here.
        (1..u64::MAX).contains(&self.wanted.load(SeqCst))
    }

    pub fn ring(&self) {
        self.rung.fetch_add(1, SeqCst);
        if self.wanted.swap(u64::MAX, SeqCst) != u64::MAX {
            sys::futex_wake(&self.rung);
        }
    }

    /// Sleeps until `offset` is reached, the bell is rung or the time is up, unless `is_needless`.
    pub fn wait(
        &self,
        offset: u64,
        until_ns: u64,
        is_needless: impl FnOnce() -> bool,
    ) -> Result<(), c_int> {
        let seen = self.rung.load(SeqCst);
        self.wanted.store(offset.min(CLOSED), SeqCst);
        let waited =
            if is_needless() { Ok(()) } else { sys::futex_wait(&self.rung, seen, until_ns) };
        self.wanted.store(u64::MAX, SeqCst);
        waited
    }
}

/// With the steady clock's time at the program's last write.
#[repr(C, align(128))]
struct Position(AtomicU64, AtomicU64);

#[repr(C, align(128))]
pub struct Window {
    pub(crate) copy: [AtomicU64; 4],
    /// How many ranges there is room for, or 0 if none is to be noted.
    pub(crate) room: AtomicU64,
    pub(crate) noted: AtomicU64,
}

/// A program can write anything here, so its server believes none of it without checking.
#[repr(C)]
pub struct Header {
    position: Position,
    pub server_bell: Bell,
    pub program_bell: Bell,
    pub bound: AtomicU64,
    /// Where the bound will stop. A call that goes further is for the mount.
    pub end: AtomicU64,
    /// Renewed all the time, so that a server which is dead, paused or cut off lends nothing.
    pub valid_until_ns: AtomicU64,
    /// How much of the memory is in use. A small ring stays in the processor's cache.
    pub capacity: AtomicU64,
    /// Not 0 if a read may return fewer bytes than it asked for.
    pub short_reads: AtomicU32,
    /// Not 0 once a reader's file is committed, so that its bytes are only on their way.
    pub is_committed: AtomicU32,
    /// The server's thread. The kernel changes it if that dies, before the mount goes.
    pub(crate) tender: AtomicU32,
    pub log: Log,
    pub window: Window,
    /// Not 0 if the program's mapping holds a lock, which that of an older library does not.
    pub(crate) is_locked: AtomicU32,
}

impl Header {
    /// The program's position, and whether that is final.
    pub fn position(&self) -> (u64, bool) {
        let word = self.position.0.load(SeqCst);
        (word & !CLOSED, word & CLOSED != 0)
    }

    /// Whether the server is alive, so that a `close` of the file would have closed the ring.
    pub fn is_tended(&self) -> bool {
        const OWNER_DIED: u32 = 1 << 30;
        (1..OWNER_DIED).contains(&self.tender.load(SeqCst))
    }

    /// Comes before a write counts. The server takes its bytes later, and must not date the file by that.
    pub fn date_write(&self) {
        self.position.1.store(sys::fine_ns(), Relaxed);
    }

    pub fn written_at_ns(&self) -> u64 {
        self.position.1.load(Relaxed)
    }

    /// Makes a call count. False if the ring has been closed.
    pub fn advance(&self, from: u64, to: u64) -> bool {
        let moved = self.position.0.compare_exchange(from, to, SeqCst, Relaxed).is_ok();
        if moved {
            self.server_bell.reach(to);
        }
        moved
    }

    pub fn raise_bound(&self, bound: u64) {
        self.bound.store(bound, SeqCst);
        self.program_bell.reach(bound);
    }

    /// Returns the program's final position.
    pub fn close(&self) -> u64 {
        let word = self.position.0.fetch_or(CLOSED, SeqCst);
        self.server_bell.ring();
        self.program_bell.ring();
        word & !CLOSED
    }
}

/// A mapped ring.
#[derive(Clone, Copy)]
pub struct Ring<'a> {
    pub header: &'a Header,
    data: *mut u8,
    capacity: usize,
}

impl<'a> Ring<'a> {
    /// # Safety
    /// `bytes`, which is more than a header, must stay mapped at `base` for `'a`.
    pub(crate) unsafe fn at(base: *mut u8, bytes: usize) -> Self {
        // SAFETY: a header is all atomics, for which any bytes will do.
        let header = unsafe { &*base.cast() };
        Self { header, data: base.wrapping_add(HEADER_BYTES), capacity: bytes - HEADER_BYTES }
    }

    /// The same ring, in no more than its first `capacity` bytes.
    pub fn narrowed(self, capacity: u64) -> Self {
        Self { capacity: self.capacity.min(capacity.max(1) as usize), ..self }
    }

    /// Starts it at the beginning of `range`, with nothing that the program may do yet.
    pub fn open(&self, range: Range<u64>, short_reads: bool) {
        self.header.capacity.store(self.capacity(), Relaxed);
        self.header.bound.store(range.start, Relaxed);
        self.header.end.store(range.end, Relaxed);
        self.header.short_reads.store(short_reads.into(), Relaxed);
        self.header.is_committed.store(0, Relaxed);
        self.header.log.is_on.store(0, Relaxed);
        self.header.position.0.store(range.start, SeqCst);
    }

    pub fn capacity(&self) -> u64 {
        self.capacity as u64
    }

    pub fn is_log(&self) -> bool {
        self.header.log.is_on.load(Relaxed) != 0
    }

    /// Where `len` bytes at `offset` lie, before the ring wraps and after.
    pub fn parts(&self, offset: u64, len: usize) -> [(*mut u8, usize); 2] {
        let first = self.run(offset, len);
        [first, self.run(offset + first.1 as u64, len - first.1)]
    }

    /// Where the bytes at `offset` lie, and how many of `len` come before the ring wraps.
    fn run(&self, offset: u64, len: usize) -> (*mut u8, usize) {
        let at = offset.checked_rem(self.capacity()).unwrap_or(0) as usize;
        (self.data.wrapping_add(at), len.min(self.capacity - at))
    }

    /// The first part of `len` bytes at `offset`. A program that breaks the rules can change them
    /// meanwhile, so they must be copied, and judged in the copy.
    pub fn peek(&self, offset: u64, len: usize) -> &'a [AtomicU8] {
        let (start, len) = self.run(offset, len);
        // SAFETY: the run is inside the mapping, and atomics may change under a reference.
        unsafe { core::slice::from_raw_parts(start.cast(), len) }
    }

    pub fn put(&self, offset: u64, bytes: &[u8]) {
        // SAFETY: it is a slice.
        unsafe { self.put_from(offset, bytes.as_ptr(), bytes.len()) }
    }

    /// # Safety
    /// `from` must have `len` bytes.
    pub unsafe fn put_from(&self, offset: u64, from: *const u8, len: usize) {
        // SAFETY: each run is inside the mapping, and ends within `len`.
        self.runs(offset, len, |run, done, len| unsafe { copy(from.add(done), run, len) });
    }

    /// # Safety
    /// `to` must have room for `len` bytes.
    pub unsafe fn get(&self, offset: u64, to: *mut u8, len: usize) {
        // SAFETY: each run is inside the mapping, and ends within `len`.
        self.runs(offset, len, |run, done, len| unsafe { copy(run, to.add(done), len) });
    }

    fn runs(&self, offset: u64, len: usize, copy: impl Fn(*mut u8, usize, usize)) {
        let mut done = 0;
        while done < len {
            let (run, run_len) = self.run(offset + done as u64, len - done);
            copy(run, done, run_len);
            done += run_len;
        }
    }
}

/// It uses `memmove`, since a `memcpy` that names no release of glibc gets its oldest.
///
/// # Safety
/// Both must have `len` bytes.
pub(crate) unsafe fn copy(from: *const u8, to: *mut u8, len: usize) {
    for at in (0..len).step_by(COPY_BYTES) {
        // SAFETY: passed on to the caller.
        unsafe { ptr::copy(from.add(at), to.add(at), COPY_BYTES.min(len - at)) };
    }
}
