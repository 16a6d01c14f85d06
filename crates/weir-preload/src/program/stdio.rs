//! C's stdio, which fills and empties its buffers without calling the `read` and `write` that a
//! preloaded library stands in for.
//!
//! glibc reaches the kernel through a table of functions that it exports, so four of them are
//! replaced. Buffering stays as it was, and a call that no ring serves runs glibc's own code.

use core::ffi::{c_int, c_void};
use core::sync::atomic::AtomicPtr;

use super::kernel::{self, Part};
use super::originals::original::{file_close, file_read, file_seek, file_write};
use super::slots::{self, Stream};
use super::transfer::Transfer;
use super::{private, sizes};
use crate::sys;

/// The entries of `_IO_file_jumps`.
type Table = [AtomicPtr<c_void>; 21];

/// The start of `FILE`, as `<stdio.h>` has it.
#[repr(C)]
pub struct File {
    flags: c_int,
    _pointers: [usize; 13],
    fd: c_int,
    more_flags: c_int,
    _between: [u64; 3],
    /// The descriptor's offset, or negative if stdio does not know it.
    offset: i64,
}

const ERROR_SEEN: c_int = 0x20;
const NO_CANCELLING: c_int = 2;

/// Unlike `fileno`, it leaves `errno` alone for a stream that has none.
///
/// # Safety
/// It must be a stream.
pub unsafe fn descriptor(file: *const File) -> c_int {
    // SAFETY: passed on to the caller.
    unsafe { (*file).fd }
}

/// Entries are found by their contents, so one that another library has replaced is left alone.
pub fn divert() {
    // SAFETY: the name is a C string, and the table lasts as long as the process.
    let table =
        unsafe { sys::dlsym(sys::NEXT, c"_IO_file_jumps".as_ptr()).cast::<Table>().as_ref() };
    let changes = [
        (file_read::AT.address(), fill as *mut c_void),
        (file_write::AT.address(), empty as *mut c_void),
        (file_seek::AT.address(), seek as *mut c_void),
        (file_close::AT.address(), close as *mut c_void),
    ];
    table.inspect(|table| kernel::overwrite(*table, &changes));
}

unsafe fn transfer(
    file: *mut File,
    writes: bool,
    part: Part,
    theirs: impl FnOnce() -> isize,
) -> isize {
    // SAFETY: passed on to the caller.
    unsafe {
        let stream = Stream { fd: (*file).fd, writes };
        private::note_use_by(stream.fd, file as usize);
        match (*file).more_flags & NO_CANCELLING {
            0 => Transfer { stream, parts: &[part], offset: None }.run(theirs),
            _ => theirs(),
        }
    }
}

unsafe extern "C" fn fill(file: *mut File, start: *mut u8, len: isize) -> isize {
    // SAFETY: stdio passes a stream that this thread may use, and a buffer of `len` bytes.
    unsafe {
        transfer(file, false, Part { start, len: len as usize }, || {
            file_read(file.cast(), start, len)
        })
    }
}

/// Like glibc's own, it returns less than `len` only after an error, which it notes in the stream.
unsafe extern "C" fn empty(file: *mut File, start: *mut u8, len: isize) -> isize {
    let mut was_theirs = false;
    // SAFETY: as above.
    unsafe {
        let moved = transfer(file, true, Part { start, len: len as usize }, || {
            was_theirs = true;
            file_write(file.cast(), start, len)
        });
        if was_theirs {
            return moved;
        } else if moved < 0 {
            (*file).flags |= ERROR_SEEN;
            return 0;
        } else if (*file).offset >= 0 {
            (*file).offset += moved as i64;
        }
        moved + file_write(file.cast(), start.offset(moved), len - moved)
    }
}

unsafe extern "C" fn seek(file: *mut File, offset: i64, whence: c_int) -> i64 {
    // SAFETY: stdio passes a stream that this thread may use.
    let fd = unsafe { (*file).fd };
    // SAFETY: as above.
    sizes::seek(fd, || unsafe { file_seek(file.cast(), offset, whence) })
}

unsafe extern "C" fn close(file: *mut File) -> c_int {
    // SAFETY: stdio passes a stream that this thread may use.
    unsafe { slots::close((*file).fd, || file_close(file.cast())) }
}
