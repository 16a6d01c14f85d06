//! Reads through the page cache of a file that is being made longer.
//!
//! The kernel takes the last page, padded with zeros, and only then looks at the size. A server drops that
//! page before the size rises. So the bytes below the size from before a call are right, and any zeros
//! beyond it are read again.

use core::ffi::c_int;

use super::kernel::{self, Part};
use super::originals::original::pread;

/// Where a read of one of the mount's files begins.
pub struct Start {
    fd: c_int,
    offset: u64,
    moves_offset: bool,
    size: u64,
}

impl Start {
    /// Comes before a read at `offset`, or else at the descriptor's own.
    pub fn of(device: u64, fd: c_int, offset: Option<i64>) -> Option<Self> {
        let file = kernel::identify(fd, c"").filter(|it| it.device() == device && it.is_file())?;
        let at = offset.map(|at| at as u64).or_else(|| kernel::move_offset(fd, 0))?;
        Some(Self { fd, offset: at, moves_offset: offset.is_none(), size: file.size })
    }

    /// How many of the read's first bytes cannot be padding.
    pub fn sure_bytes(&self) -> usize {
        self.size.saturating_sub(self.offset) as usize
    }

    /// Comes after it has given `len` bytes, and returns the call's result: fewer if the file has been cut since.
    ///
    /// # Safety
    /// `unsure` must be the memory of those past [`Start::sure_bytes`], with each piece's place in the read.
    pub unsafe fn mend(&self, len: usize, unsure: impl Iterator<Item = (u64, Part)>) -> isize {
        for (at, piece) in unsure {
            // SAFETY: passed on to the caller.
            let bytes = || unsafe { core::slice::from_raw_parts(piece.start, piece.len) };
            if !self.has_raced(len) || !bytes().contains(&0) {
                continue;
            }
            // SAFETY: as above.
            let again =
                unsafe { pread(self.fd, piece.start, piece.len, (self.offset + at) as i64) };
            let again = usize::try_from(again).ok();
            if again != Some(piece.len) {
                let kept = at as usize + again.unwrap_or(0);
                if self.moves_offset {
                    kernel::move_offset(self.fd, kept as isize - len as isize);
                }
                return if kept == 0 && again.is_none() { -1 } else { kept as isize };
            }
        }
        len as isize
    }

    /// Only a read-only handle passes through the cache. If others have moved its offset too, nothing
    /// says which bytes this call got.
    fn has_raced(&self, len: usize) -> bool {
        let end = self.offset + len as u64;
        kernel::is_read_only(self.fd)
            && kernel::identify(self.fd, c"").is_some_and(|it| it.size != self.size)
            && (!self.moves_offset || kernel::move_offset(self.fd, 0) == Some(end))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::{Read, Seek};
    use std::os::fd::AsRawFd;
    use std::sync::atomic::Ordering::Relaxed;

    use super::super::slots::Stream;
    use super::super::transfer::Transfer;
    use super::*;

    /// A read of "old" during which the file grows, on a kernel that hands out the padding. The file
    /// holds `after` when that call returns. Gives the bytes and the offset.
    fn read_beside_a_write(after: &[u8]) -> (Vec<u8>, u64) {
        let memory = rustix::fs::memfd_create("file", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let path = format!("/proc/self/fd/{}", memory.as_raw_fd());
        std::fs::write(&path, "old").unwrap();
        let (mut file, mut bytes) = (File::open(&path).unwrap(), *b"old\0\0\0\0\0");
        let stream = Stream { fd: file.as_raw_fd(), writes: false };
        super::super::DEVICE.store(kernel::identify(stream.fd, c"").unwrap().device(), Relaxed);
        let parts = &[Part { start: bytes.as_mut_ptr(), len: bytes.len() }];
        let padded = || {
            std::fs::write(&path, "oldnew").unwrap();
            let len = file.read(&mut [0; 8]).unwrap();
            std::fs::write(&path, after).unwrap();
            len as isize
        };
        // SAFETY: the part is `bytes`.
        let len = unsafe { Transfer { stream, parts, offset: None }.run(padded) };
        (bytes[..len as usize].to_vec(), file.stream_position().unwrap())
    }

    #[test]
    fn padding_is_replaced_by_what_was_written() {
        assert_eq!(read_beside_a_write(b"oldnew"), (b"oldnew".to_vec(), 6));
        assert_eq!(read_beside_a_write(b"oldn\0wer"), (b"oldn\0w".to_vec(), 6));
    }

    #[test]
    fn padding_that_has_been_cut_off_since_is_left_out() {
        assert_eq!(read_beside_a_write(b"oldn"), (b"oldn".to_vec(), 4));
    }
}
