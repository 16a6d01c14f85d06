//! The ways in which programs move bytes. The preloaded library catches each in a different place.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::num::NonZeroUsize;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::{ptr, slice};

use nix::libc;
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};

pub(super) struct Channel {
    file: File,
    way: Way,
}

enum Way {
    Plain,
    Vectored,
    /// It has no buffer, so that each call happens when the record says so.
    Stdio(*mut libc::FILE),
}

impl Channel {
    pub fn plain(file: File) -> Channel {
        Channel { file, way: Way::Plain }
    }

    /// The way follows from the handle's id, which is in the record. `mode` is as for `fopen`.
    pub fn any(file: File, handle: u64, mode: &CStr) -> Channel {
        let way = match handle % 3 {
            0 => Way::Plain,
            1 => Way::Vectored,
            // SAFETY: the descriptor is open, and only `close` ends it or the stream.
            _ => unsafe {
                let stream = libc::fdopen(file.as_raw_fd(), mode.as_ptr());
                assert!(!stream.is_null(), "fdopen: {}", io::Error::last_os_error());
                libc::setvbuf(stream, ptr::null_mut(), libc::_IONBF, 0);
                Way::Stdio(stream)
            },
        };
        Channel { file, way }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    pub fn close(self) -> io::Result<()> {
        let Way::Stdio(stream) = self.way else { return Ok(nix::unistd::close(self.file)?) };
        let _ = self.file.into_raw_fd();
        // SAFETY: the stream is open, and now owns the descriptor.
        nix::Error::result(unsafe { libc::fclose(stream) })?;
        Ok(())
    }
}

/// Asks for a file's size, maps so many bytes, and copies them.
pub(super) fn copy_mapped(file: &File) -> io::Result<Vec<u8>> {
    let Some(length) = NonZeroUsize::new(file.metadata()?.len() as usize) else {
        return Ok(Vec::new());
    };
    // SAFETY: the mapping has that length, is only read, and is not used once it is unmapped.
    unsafe {
        let pages = mmap(None, length, ProtFlags::PROT_READ, MapFlags::MAP_PRIVATE, file, 0)?;
        let bytes = slice::from_raw_parts(pages.as_ptr().cast::<u8>(), length.get()).to_vec();
        munmap(pages, length.get())?;
        Ok(bytes)
    }
}

/// The count that a call of stdio returned, unless it also met an error.
fn checked(stream: *mut libc::FILE, count: usize) -> io::Result<usize> {
    // SAFETY: the stream is open.
    if unsafe { libc::ferror(stream) } == 0 { Ok(count) } else { Err(io::Error::last_os_error()) }
}

impl Read for Channel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.way {
            Way::Plain => self.file.read(buffer),
            Way::Vectored => {
                let (head, tail) = buffer.split_at_mut(buffer.len() / 3);
                self.file.read_vectored(&mut [IoSliceMut::new(head), IoSliceMut::new(tail)])
            }
            // SAFETY: the stream is open, and the length is the buffer's.
            Way::Stdio(stream) => checked(stream, unsafe {
                libc::fread(buffer.as_mut_ptr().cast(), 1, buffer.len(), stream)
            }),
        }
    }
}

impl Write for Channel {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        match self.way {
            Way::Plain => self.file.write(data),
            Way::Vectored => {
                let (head, tail) = data.split_at(data.len() / 3);
                self.file.write_vectored(&[IoSlice::new(head), IoSlice::new(tail)])
            }
            Way::Stdio(stream) => {
                // SAFETY: the stream is open, and the length is the data's.
                checked(stream, unsafe {
                    libc::fwrite(data.as_ptr().cast(), 1, data.len(), stream)
                })
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
