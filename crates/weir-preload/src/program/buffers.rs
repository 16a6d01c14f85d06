//! Large buffers that are lent to C's streams while they are in a long [run](super::runs).
//!
//! They are not from `malloc`, since a stream may be used by an allocator or a signal's handler. A stream's
//! own buffer is kept for it meanwhile. Only the thread that may use a stream touches what is lent to it.

use core::ffi::c_int;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicPtr, AtomicU64};

use super::kernel;
use super::runs::{LARGE_BYTES, SMALL_BYTES};
use crate::sys;

/// Any more streams keep their small buffers.
const BUFFERS: usize = 32;
/// A writer that has slowed down is flushed at its first call after this.
const HELD_NS: u64 = 50_000_000;

/// The start of `FILE`, as `<stdio.h>` has it.
#[repr(C)]
pub struct File {
    pub flags: c_int,
    /// The three pointers of the part that is being read, and two of the part that is being written.
    marks: [*mut u8; 5],
    write_end: *mut u8,
    pub buffer: *mut u8,
    buffer_end: *mut u8,
    _pointers: [usize; 5],
    pub fd: c_int,
    pub more_flags: c_int,
    _old_offset: u64,
    /// Unless it is 0, stdio looks at a buffer again after writing it.
    column: u16,
    _lock: usize,
    /// The descriptor's offset, or negative if stdio does not know it.
    pub offset: i64,
}

/// stdio does not free the buffer.
const NOT_ITS_OWN: c_int = 0x1;
const UNBUFFERED: c_int = 0x2;
const NO_READS: c_int = 0x4;
const NO_WRITES: c_int = 0x8;
const LINE_BUFFERED: c_int = 0x200;

pub struct Loan {
    borrower: AtomicPtr<File>,
    /// Mapped at its first use.
    large: AtomicPtr<u8>,
    small: AtomicPtr<u8>,
    emptied_ns: AtomicU64,
}

// SAFETY: zeros are valid for atomics.
static LOANS: [Loan; BUFFERS] = unsafe { core::mem::zeroed() };

impl Loan {
    pub fn has_been_made() -> bool {
        !LOANS[0].large.load(Relaxed).is_null()
    }

    pub fn is_overdue(&self) -> bool {
        sys::coarse_ns() > self.emptied_ns.load(Relaxed) + HELD_NS
    }
}

impl File {
    pub fn buffer_bytes(&self) -> usize {
        self.buffer_end as usize - self.buffer as usize
    }

    pub fn loan(&self) -> Option<&'static Loan> {
        (self.buffer_bytes() == LARGE_BYTES).then_some(())?;
        LOANS.iter().find(|loan| loan.large.load(Relaxed) == self.buffer)
    }

    /// Whether it goes only one way, and its program has left its buffering to stdio.
    pub fn may_borrow(&self, writes: bool) -> bool {
        let habits = self.flags & (UNBUFFERED | LINE_BUFFERED | NO_READS | NO_WRITES);
        let is_default = self.flags & NOT_ITS_OWN == 0 && self.buffer_bytes() == SMALL_BYTES;
        habits == if writes { NO_READS } else { NO_WRITES }
            && self.column == 0
            && (is_default || self.loan().is_some())
    }

    /// Only while its buffer holds nothing. It keeps the small one if none is free.
    pub fn borrow(&mut self) {
        let loan = self.loan().or_else(|| {
            self.give_back();
            let take = |it: &&Loan| {
                it.borrower.compare_exchange(null_mut(), self, Acquire, Relaxed).is_ok()
            };
            let loan = LOANS.iter().find(take)?;
            let mapped = Some(loan.large.load(Relaxed)).filter(|it| !it.is_null());
            let Some(large) = mapped.or_else(|| kernel::map_inherited(LARGE_BYTES)) else {
                loan.borrower.store(null_mut(), Release);
                return None;
            };
            loan.large.store(large, Relaxed);
            loan.small.store(self.buffer, Relaxed);
            self.flags |= NOT_ITS_OWN;
            self.set_buffer(large, LARGE_BYTES);
            Some(loan)
        });
        loan.inspect(|loan| loan.emptied_ns.store(sys::coarse_ns(), Relaxed));
    }

    /// Only while its buffer holds nothing. It also ends a loan that `setvbuf` or `freopen` has dropped.
    pub fn give_back(&mut self) {
        if let Some(loan) = self.loan() {
            self.set_buffer(loan.small.load(Relaxed), SMALL_BYTES);
            self.flags &= !NOT_ITS_OWN;
        }
        let own = LOANS.iter().filter(|loan| core::ptr::eq(loan.borrower.load(Relaxed), self));
        own.for_each(|loan| loan.borrower.store(null_mut(), Release));
    }

    fn set_buffer(&mut self, start: *mut u8, bytes: usize) {
        (self.marks, self.write_end) = ([start; 5], start);
        (self.buffer, self.buffer_end) = (start, start.wrapping_add(bytes));
    }
}
