//! A server's side of a sealed copy: shared memory that holds one committed file, and is never used again.
//!
//! So whatever a program does with a mapping of it, as with `mremap` or `vmsplice`, it finds that file's
//! bytes or that file's end. A program locks one byte on the open file that it maps. The kernel drops
//! that lock with the last mapping, in whatever process.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::fs::SealFlags;

use crate::sys::{self, HUGE_BYTES, Lock};
use crate::{Address, memory};

pub struct Sealed {
    file: File,
    address: Address,
}

/// A part of one that is being filled.
pub struct Span(&'static mut [u8]);

impl Sealed {
    pub fn new(bytes: u64) -> io::Result<Self> {
        memory::create("weir-file", bytes).map(|(file, address)| Self { file, address })
    }

    pub fn address(&self) -> Address {
        self.address
    }

    /// Takes the pages for `len` bytes, in huge pages where the kernel has them.
    ///
    /// # Safety
    /// No two spans may overlap.
    pub unsafe fn span(&self, offset: u64, len: usize) -> io::Result<Span> {
        const READ_WRITE: i32 = 3;
        const SHARED: i32 = 1;
        const POPULATE_WRITE: usize = 23;
        const COLLAPSE: usize = 25;
        let start = sys::map_huge(len, READ_WRITE, SHARED, self.file.as_raw_fd(), offset);
        let start = start.map_err(io::Error::from_raw_os_error)?;
        // SAFETY: the mapping is new, and the span unmaps it. No program knows of the memory yet.
        let span = Span(unsafe { std::slice::from_raw_parts_mut(start as *mut u8, len) });
        // SAFETY: neither advice changes a byte.
        let advise =
            |at, len, advice| unsafe { sys::call(sys::MADVISE, [start + at, len, advice]) };
        // Shared memory has small pages by default, and only a range that has one can be collapsed.
        let whole = len / HUGE_BYTES * HUGE_BYTES;
        (0..whole).step_by(HUGE_BYTES).for_each(|at| _ = advise(at, 1, POPULATE_WRITE));
        let _ = advise(0, whole, COLLAPSE);
        // A store would meet a lack of memory as a signal.
        advise(0, len, POPULATE_WRITE).map_err(io::Error::from_raw_os_error)?;
        Ok(span)
    }

    /// Once it is filled. No program can then change it.
    pub fn seal(&self) -> io::Result<()> {
        let seals = SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        Ok(rustix::fs::fcntl_add_seals(&self.file, seals)?)
    }

    /// Whether a program that was told to lock this byte still has a mapping.
    pub fn is_mapped_with(&self, byte: u64) -> bool {
        Lock::exclusive(byte, 1).meets_another(self.file.as_raw_fd())
    }

    /// True if nobody has a mapping. Nobody can then get one.
    pub fn retire(&self) -> bool {
        Lock::exclusive(0, 0).take(self.file.as_raw_fd()).is_some()
    }
}

impl Span {
    pub fn bytes(&mut self) -> &mut [u8] {
        self.0
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        // SAFETY: only this span knows of the mapping.
        let _ = unsafe { sys::call(sys::MUNMAP, [self.0.as_ptr() as usize, self.0.len()]) };
    }
}
