//! C's stdio, which fills and empties its buffers without calling the `read` and `write` that a
//! preloaded library stands in for.
//!
//! glibc reaches the kernel through a table of functions that it exports, so five of them are
//! replaced. A call that no ring serves runs glibc's own code, and may earn a [large buffer](super::buffers).

use core::ffi::{c_int, c_void};
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicPtr};

use super::buffers::{File, Loan};
use super::kernel::{self, Part};
use super::originals::original::{
    file_close, file_overflow, file_put, file_read, file_seek, file_write,
};
use super::runs::{LARGE_BYTES, Run, SMALL_BYTES};
use super::slots::{self, Stream};
use super::transfer::Transfer;
use crate::sys;

/// The entries of `_IO_file_jumps`.
type Table = [AtomicPtr<c_void>; 21];

const ERROR_SEEN: c_int = 0x20;
const NO_CANCELLING: c_int = 2;
const EOF: c_int = -1;
/// A call of this size gains nothing from a copy into a buffer.
const DIRECT_BYTES: usize = LARGE_BYTES / 4;

/// No buffer is lent unless every entry is this library's.
static HAS_ALL: AtomicBool = AtomicBool::new(false);

/// Entries are found by their contents, so one that another library has replaced is left alone.
pub fn divert() {
    // SAFETY: the name is a C string, and the table lasts as long as the process.
    let table =
        unsafe { sys::dlsym(sys::NEXT, c"_IO_file_jumps".as_ptr()).cast::<Table>().as_ref() };
    let Some(table) = table else { return };
    let changes = [
        (file_read::AT.address(), fill as *mut c_void),
        (file_write::AT.address(), empty as *mut c_void),
        (file_seek::AT.address(), seek as *mut c_void),
        (file_put::AT.address(), put as *mut c_void),
        (file_close::AT.address(), close as *mut c_void),
    ];
    kernel::overwrite(table, &changes);
    let is_made = |&(_, ours): &(_, _)| table.iter().any(|entry| entry.load(Relaxed) == ours);
    HAS_ALL.store(changes.iter().all(is_made), Relaxed);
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
        match (*file).more_flags & NO_CANCELLING {
            0 => Transfer { stream, parts: &[part], offset: None }.run(theirs),
            _ => theirs(),
        }
    }
}

/// stdio looks at the stream afresh after filling its buffer, and takes any count.
unsafe extern "C" fn fill(file: *mut File, start: *mut u8, len: isize) -> isize {
    // SAFETY: stdio passes a stream that this thread may use, and a buffer of `len` bytes. If that is the
    // stream's, it holds nothing.
    unsafe {
        let read = |start, len| {
            transfer(file, false, Part { start, len }, || {
                file_read(file.cast(), start, len as isize)
            })
        };
        if start != (*file).buffer || !HAS_ALL.load(Relaxed) || !(*file).may_borrow(false) {
            let is_lent = start == (*file).buffer && (*file).loan().is_some();
            return read(start, if is_lent { SMALL_BYTES.min(len as usize) } else { len as usize });
        }
        let (fd, is_whole) = ((*file).fd, len as usize == (*file).buffer_bytes());
        Run::call(fd, false, |allowed| {
            if allowed > SMALL_BYTES && is_whole {
                (*file).borrow();
            } else if (*file).loan().is_some() && !Run::of(fd).is_long() {
                (*file).give_back();
            }
            let most = if is_whole { allowed } else { allowed.min(len as usize) };
            read((*file).buffer, most.min((*file).buffer_bytes()))
        })
    }
}

/// stdio takes the stream's buffer to be empty after any write, and looks at it afresh.
unsafe extern "C" fn empty(file: *mut File, start: *mut u8, len: isize) -> isize {
    // SAFETY: as above, and the buffer holds nothing once it is written.
    unsafe {
        let (fd, is_buffer) = ((*file).fd, start == (*file).buffer);
        let is_full = is_buffer && len as usize == (*file).buffer_bytes();
        let mut allowed = SMALL_BYTES;
        let moved = if is_full && HAS_ALL.load(Relaxed) && (*file).may_borrow(true) {
            Run::call(fd, true, |bytes| {
                allowed = bytes;
                write_all(file, start, len)
            })
        } else {
            // A program that flushes often would ask for a buffer each time, and never fill it.
            if is_buffer && (len as usize) < DIRECT_BYTES {
                Run::of(fd).end();
            }
            write_all(file, start, len)
        };
        if allowed == LARGE_BYTES {
            (*file).borrow();
        } else if (*file).loan().is_some() {
            (*file).give_back();
        }
        moved
    }
}

/// Like glibc's own, it returns less than `len` only after an error, which it notes in the stream.
unsafe fn write_all(file: *mut File, start: *mut u8, len: isize) -> isize {
    let mut was_theirs = false;
    // SAFETY: passed on to the caller.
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

/// A call as long as a small buffer can leave nothing in it, so a program that makes them may never flush. Nothing
/// is held back after one.
unsafe extern "C" fn put(file: *mut File, start: *const u8, len: usize) -> isize {
    // SAFETY: stdio passes a stream that this thread may use, and `len` bytes.
    unsafe {
        let is_whole = len >= SMALL_BYTES;
        // A loan that has ended may have shifted where the small buffer fills.
        let flushes = is_whole && Loan::has_been_made() && (*file).may_borrow(true)
            || (*file).loan().is_some_and(|loan| is_whole || loan.is_overdue());
        if is_whole || flushes {
            Run::of((*file).fd).end();
        }
        match file_put(file.cast(), start, len) {
            _ if flushes && file_overflow(file.cast(), EOF) == EOF => 0,
            taken => taken,
        }
    }
}

unsafe extern "C" fn seek(file: *mut File, offset: i64, whence: c_int) -> i64 {
    const FROM_HERE: c_int = 1;
    // SAFETY: stdio passes a stream that this thread may use.
    let fd = unsafe { (*file).fd };
    if (offset, whence) != (0, FROM_HERE) {
        Run::of(fd).end();
    }
    super::sizes::correct_offset(fd);
    // SAFETY: as above.
    let moved = unsafe { file_seek(file.cast(), offset, whence) };
    slots::has_moved(fd, moved as u64);
    moved
}

unsafe extern "C" fn close(file: *mut File) -> c_int {
    // SAFETY: stdio passes a stream that this thread may use, and has finished with its buffer.
    unsafe {
        (*file).give_back();
        Run::of((*file).fd).end();
        file_close(file.cast())
    }
}
