//! The C library's functions that this one stands in for. Each has that function's contract.

#![allow(clippy::missing_safety_doc)]

use core::ffi::{CStr, c_char, c_int, c_void};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicPtr};

use super::kernel::{self, AT_FDCWD};
use super::polls::{Question, STAT, STATX};
use super::slots::{self, Stream};
use super::stdio::File;
use super::transfer::{Part, Transfer};
use crate::sys;

/// The next definition of a function: the C library's, or another preloaded library's.
pub struct Original(&'static CStr, AtomicPtr<c_void>);

impl Original {
    /// Libraries that start before this one may already call it, hence the late look-up.
    pub fn address(&self) -> *mut c_void {
        if self.1.load(Relaxed).is_null() {
            // SAFETY: the name is a C string.
            self.1.store(unsafe { sys::dlsym(sys::NEXT, self.0.as_ptr()) }, Relaxed);
        }
        self.1.load(Relaxed)
    }
}

macro_rules! originals {
    ($($function:ident = $name:literal ($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        pub mod original {
            use super::*;

            $(
                pub mod $function {
                    pub static AT: super::Original = super::Original($name, super::AtomicPtr::new(super::null_mut()));
                }

                pub unsafe fn $function($($argument: $type),*) -> $result {
                    type Function = unsafe extern "C" fn($($type),*) -> $result;
                    // SAFETY: that is the type which the C library declares for this name.
                    unsafe {
                        core::mem::transmute::<*mut c_void, Function>($function::AT.address())($($argument),*)
                    }
                }
            )*
        }

        /// `dlsym` must not be left to a signal handler.
        pub fn find_originals() {
            $(original::$function::AT.address();)*
        }
    };
}

originals! {
    read = c"read"(fd: c_int, buffer: *mut u8, len: usize) -> isize;
    write = c"write"(fd: c_int, buffer: *mut u8, len: usize) -> isize;
    pread = c"pread64"(fd: c_int, buffer: *mut u8, len: usize, offset: i64) -> isize;
    pwrite = c"pwrite64"(fd: c_int, buffer: *mut u8, len: usize, offset: i64) -> isize;
    pwritev2 = c"pwritev64v2"(fd: c_int, parts: *const Part, count: c_int, offset: i64, flags: c_int) -> isize;
    readv = c"readv"(fd: c_int, parts: *const Part, count: c_int) -> isize;
    writev = c"writev"(fd: c_int, parts: *const Part, count: c_int) -> isize;
    file_read = c"_IO_file_read"(file: *mut File, buffer: *mut u8, len: isize) -> isize;
    file_write = c"_IO_file_write"(file: *mut File, buffer: *mut u8, len: isize) -> isize;
    file_seek = c"_IO_file_seek"(file: *mut File, offset: i64, whence: c_int) -> i64;
    lseek = c"lseek64"(fd: c_int, offset: i64, whence: c_int) -> i64;
    stat = c"stat64"(path: *const c_char, answer: *mut u64) -> c_int;
    lstat = c"lstat64"(path: *const c_char, answer: *mut u64) -> c_int;
    fstatat = c"fstatat64"(fd: c_int, path: *const c_char, answer: *mut u64, flags: u32) -> c_int;
    statx = c"statx"(fd: c_int, path: *const c_char, flags: u32, mask: u32, answer: *mut u64) -> c_int;
    close = c"close"(fd: c_int) -> c_int;
    exit = c"exit"(status: c_int) -> !;
    prctl = c"prctl"(option: c_int, a: usize, b: usize, c: usize, d: usize) -> c_int;
}

macro_rules! transfers {
    ($($name:ident $original:ident $writes:literal $($offset:ident)?;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            fd: c_int, start: *mut u8, len: usize, $($offset: i64)?
        ) -> isize {
            let (stream, offset) = (Stream { fd, writes: $writes }, None $(.or(Some($offset)))?);
            let parts = &[Part { start, len }];
            // SAFETY: passed on to the caller.
            unsafe {
                Transfer { stream, parts, offset }
                    .run(|| original::$original(fd, start, len $(, $offset)?))
            }
        }
    )*};
}

transfers! {
    read read false; pread pread false at; pread64 pread false at;
    write write true; pwrite pwrite true at; pwrite64 pwrite true at;
}

macro_rules! vectors {
    ($($name:ident $writes:literal;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(fd: c_int, first: *const Part, count: c_int) -> isize {
            let stream = Stream { fd, writes: $writes };
            let parts = core::ptr::slice_from_raw_parts(first, count as usize);
            // SAFETY: passed on to the caller.
            unsafe {
                Transfer { stream, parts, offset: None }.run(|| original::$name(fd, first, count))
            }
        }
    )*};
}

// C++'s streams call `writev` for anything of 1 KiB or more.
vectors! { readv false; writev true; }

macro_rules! flagged_writes {
    ($($name:ident)*) => {$(
        /// The kernel turns `RWF_APPEND` into a write at the size that it knows, which leaves out
        /// what went through a ring.
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            fd: c_int, parts: *const Part, count: c_int, offset: i64, flags: c_int
        ) -> isize {
            const APPEND: c_int = 0x10;
            if flags & APPEND != 0 && super::device().is_some() && kernel::is_marked(fd) {
                kernel::refresh_size(fd);
            }
            // SAFETY: passed on to the caller.
            unsafe { original::pwritev2(fd, parts, count, offset, flags) }
        }
    )*};
}

flagged_writes!(pwritev2 pwritev64v2);

/// What `_FORTIFY_SOURCE` turns a `read` into.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn __read_chk(fd: c_int, buffer: *mut u8, len: usize, room: usize) -> isize {
    unsafe extern "C" {
        safe fn __chk_fail() -> !;
    }
    // SAFETY: passed on to the caller.
    if len > room { __chk_fail() } else { unsafe { read(fd, buffer, len) } }
}

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn lseek(fd: c_int, offset: i64, whence: c_int) -> i64 {
    // SAFETY: the call takes no pointer.
    let moved = unsafe { original::lseek(fd, offset, whence) };
    slots::close_rings_unless_at(fd, moved as u64);
    moved
}

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn lseek64(fd: c_int, offset: i64, whence: c_int) -> i64 {
    // SAFETY: the call takes no pointer.
    unsafe { lseek(fd, offset, whence) }
}

/// Flags with which `stat` and `lstat` of a file's own path give the same answer.
const NO_FOLLOW_OR_AUTOMOUNT: u32 = 0x900;

macro_rules! stats {
    ($($name:ident $original:ident $(at $fd:ident $flags:ident)?;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            $($fd: c_int,)? path: *const c_char, answer: *mut u64, $($flags: u32)?
        ) -> c_int {
            let (dir_fd, flags) = None $(.or(Some(($fd, $flags))))? .unwrap_or((AT_FDCWD, 0));
            let options = [flags & !NO_FOLLOW_OR_AUTOMOUNT, 0];
            let question = Question { dir_fd, path, options, layout: &STAT, answer };
            // SAFETY: passed on to the caller.
            unsafe { question.run(|| original::$original($($fd,)? path, answer $(, $flags)?)) }
        }
    )*};
}

stats! {
    stat stat; stat64 stat; lstat lstat; lstat64 lstat;
    fstatat fstatat at fd flags; fstatat64 fstatat at fd flags;
}

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn statx(
    dir_fd: c_int,
    path: *const c_char,
    flags: u32,
    mask: u32,
    answer: *mut u64,
) -> c_int {
    const SIZE_AND_BLOCKS: u32 = 0x600;
    // SAFETY: passed on to the caller.
    let ask_kernel = || unsafe { original::statx(dir_fd, path, flags, mask, answer) };
    if flags & !NO_FOLLOW_OR_AUTOMOUNT != 0 || mask & SIZE_AND_BLOCKS == 0 {
        // The kernel may answer these from its own cache, which proves nothing.
        return ask_kernel();
    }
    // SAFETY: passed on to the caller.
    unsafe { Question { dir_fd, path, options: [0, mask], layout: &STATX, answer }.run(ask_kernel) }
}

/// A program that is about to filter its own system calls does not expect the library's.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn prctl(option: c_int, a: usize, b: usize, c: usize, d: usize) -> c_int {
    const SET_SECCOMP: c_int = 22;
    const SET_NO_NEW_PRIVS: c_int = 38;
    if matches!(option, SET_SECCOMP | SET_NO_NEW_PRIVS) {
        super::turn_off();
    }
    // SAFETY: passed on to the caller.
    unsafe { original::prctl(option, a, b, c, d) }
}

/// The program has called `exit` with a status other than 0, and its handlers are running.
static IS_FAILING: AtomicBool = AtomicBool::new(false);

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn exit(status: c_int) -> ! {
    IS_FAILING.store(status as u8 != 0, Relaxed);
    // SAFETY: the call takes no pointer.
    unsafe { original::exit(status) }
}

/// gfortran closes its files after `error stop`, which would commit them. Left open, they are
/// closed by the kernel a moment later, when the server can see the status.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn close(fd: c_int) -> c_int {
    let is_mounts = |device| kernel::identify(fd, c"").is_some_and(|file| file.device() == device);
    if IS_FAILING.load(Relaxed) && super::device().is_some_and(is_mounts) {
        kernel::keep_open(fd);
    }
    // SAFETY: passed on to the caller.
    unsafe { original::close(fd) }
}

/// AddressSanitizer would refuse to start behind any preloaded library.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}
