//! The C library's own functions, to which calls are passed on.

#![allow(clippy::missing_safety_doc)]

use core::ffi::{CStr, c_char, c_int, c_void};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicPtr};

use super::kernel::Part;
use super::sending::Message;
use crate::sys;

/// The next definition of a function: the C library's, or another preloaded library's.
pub struct Original(&'static CStr, pub AtomicPtr<c_void>);

impl Original {
    /// Libraries that start before this one may already call it, hence the late look-up.
    pub fn address(&self) -> *mut c_void {
        if self.1.load(Relaxed).is_null() {
            // SAFETY: the name is a C string.
            self.1.store(unsafe { sys::dlsym(sys::NEXT, self.0.as_ptr()) }, Relaxed);
        }
        self.1.load(Relaxed)
    }

    /// Where the library that defines it is loaded. `dladdr` would search all its symbols as well.
    fn library(&self) -> Option<usize> {
        extern "C" fn look(object: &sys::Object, _: usize, address: &mut usize) -> c_int {
            const LOAD: u32 = 1;
            let within = address.wrapping_sub(object.base);
            // SAFETY: that is where the object's headers are, and how many.
            let segments =
                unsafe { core::slice::from_raw_parts(object.segments, object.count.into()) };
            let has_it =
                |it: &sys::Segment| it.kind == LOAD && within.wrapping_sub(it.start) < it.bytes;
            segments.iter().any(has_it).then(|| *address = object.base).is_some().into()
        }
        let mut address = self.address() as usize;
        // SAFETY: the call only passes `address` on.
        (unsafe { sys::dl_iterate_phdr(look, &mut address) } != 0).then_some(address)
    }
}

/// Before glibc 2.34, only a program that can have threads has the function.
pub fn test_cancel() {
    if !original::test_cancel::AT.1.load(Relaxed).is_null() {
        // SAFETY: the call takes nothing.
        unsafe { original::test_cancel() };
    }
}

/// Whether glibc comes next for every call. A profiler or a sanitizer in between must see them all.
pub fn is_last() -> bool {
    IS_LAST.load(Relaxed)
}

static IS_LAST: AtomicBool = AtomicBool::new(false);

fn find_whether_last() -> bool {
    // Before glibc 2.34, libpthread defines some of them again.
    let glibc = [original::version::AT.library(), original::test_cancel::AT.library()];
    let is_glibcs = |it: &&Original| it.address().is_null() || glibc.contains(&it.library());
    glibc[0].is_some() && SHORTENED.iter().all(is_glibcs)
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
                    match unsafe { core::mem::transmute::<*mut c_void, Option<Function>>($function::AT.address()) } {
                        // SAFETY: passed on to the caller.
                        Some(function) => unsafe { function($($argument),*) },
                        None => {
                            sys::set_errno(sys::ENOSYS);
                            -1
                        }
                    }
                }
            )*
        }

        /// `dlsym` must not be left to a signal handler.
        pub fn find_originals() {
            $(original::$function::AT.address();)*
            IS_LAST.store(find_whether_last(), Relaxed);
        }
    };
}

originals! {
    read = c"read"(fd: c_int, buffer: *mut u8, len: usize) -> isize;
    write = c"write"(fd: c_int, buffer: *mut u8, len: usize) -> isize;
    pread = c"pread"(fd: c_int, buffer: *mut u8, len: usize, offset: i64) -> isize;
    pread64 = c"pread64"(fd: c_int, buffer: *mut u8, len: usize, offset: i64) -> isize;
    pwrite = c"pwrite"(fd: c_int, buffer: *mut u8, len: usize, offset: i64) -> isize;
    pwrite64 = c"pwrite64"(fd: c_int, buffer: *mut u8, len: usize, offset: i64) -> isize;
    read_checked = c"__read_chk"(fd: c_int, buffer: *mut u8, len: usize, room: usize) -> isize;
    pwritev2 = c"pwritev2"(fd: c_int, parts: *const Part, count: c_int, offset: i64, flags: c_int) -> isize;
    pwritev64v2 = c"pwritev64v2"(fd: c_int, parts: *const Part, count: c_int, offset: i64, flags: c_int) -> isize;
    readv = c"readv"(fd: c_int, parts: *const Part, count: c_int) -> isize;
    writev = c"writev"(fd: c_int, parts: *const Part, count: c_int) -> isize;
    sendfile = c"sendfile"(to: c_int, fd: c_int, at: *mut i64, len: usize) -> isize;
    sendfile64 = c"sendfile64"(to: c_int, fd: c_int, at: *mut i64, len: usize) -> isize;
    splice = c"splice"(fd: c_int, at: *mut i64, to: c_int, to_at: *mut i64, len: usize, flags: u32) -> isize;
    file_read = c"_IO_file_read"(file: *mut c_void, buffer: *mut u8, len: isize) -> isize;
    file_write = c"_IO_file_write"(file: *mut c_void, buffer: *mut u8, len: isize) -> isize;
    file_seek = c"_IO_file_seek"(file: *mut c_void, offset: i64, whence: c_int) -> i64;
    file_close = c"_IO_file_close"(file: *mut c_void) -> c_int;
    lseek = c"lseek"(fd: c_int, offset: i64, whence: c_int) -> i64;
    lseek64 = c"lseek64"(fd: c_int, offset: i64, whence: c_int) -> i64;
    stat = c"stat"(path: *const c_char, answer: *mut u64) -> c_int;
    stat64 = c"stat64"(path: *const c_char, answer: *mut u64) -> c_int;
    lstat = c"lstat"(path: *const c_char, answer: *mut u64) -> c_int;
    lstat64 = c"lstat64"(path: *const c_char, answer: *mut u64) -> c_int;
    fstatat = c"fstatat"(fd: c_int, path: *const c_char, answer: *mut u64, flags: u32) -> c_int;
    fstatat64 = c"fstatat64"(fd: c_int, path: *const c_char, answer: *mut u64, flags: u32) -> c_int;
    statx = c"statx"(fd: c_int, path: *const c_char, flags: u32, mask: u32, answer: *mut u64) -> c_int;
    mmap = c"mmap"(at: usize, len: usize, access: c_int, flags: c_int, fd: c_int, offset: i64) -> isize;
    mmap64 = c"mmap64"(at: usize, len: usize, access: c_int, flags: c_int, fd: c_int, offset: i64) -> isize;
    fcntl = c"fcntl"(fd: c_int, command: c_int, argument: usize) -> c_int;
    fcntl64 = c"fcntl64"(fd: c_int, command: c_int, argument: usize) -> c_int;
    ioctl = c"ioctl"(fd: c_int, request: usize, argument: usize) -> c_int;
    flock = c"flock"(fd: c_int, operation: c_int) -> c_int;
    mkdir = c"mkdir"(path: *const c_char, mode: u32) -> c_int;
    open = c"open"(path: *const c_char, flags: c_int, mode: u32) -> c_int;
    open64 = c"open64"(path: *const c_char, flags: c_int, mode: u32) -> c_int;
    openat = c"openat"(fd: c_int, path: *const c_char, flags: c_int, mode: u32) -> c_int;
    openat64 = c"openat64"(fd: c_int, path: *const c_char, flags: c_int, mode: u32) -> c_int;
    open_checked = c"__open_2"(path: *const c_char, flags: c_int) -> c_int;
    open64_checked = c"__open64_2"(path: *const c_char, flags: c_int) -> c_int;
    fopen = c"fopen"(path: *const c_char, mode: *const c_char) -> isize;
    fopen64 = c"fopen64"(path: *const c_char, mode: *const c_char) -> isize;
    fdopen = c"fdopen"(fd: c_int, mode: *const c_char) -> isize;
    fclose = c"fclose"(stream: isize) -> c_int;
    fileno = c"fileno"(stream: isize) -> c_int;
    dirfd = c"dirfd"(listing: isize) -> c_int;
    closedir = c"closedir"(listing: isize) -> c_int;
    isatty = c"isatty"(fd: c_int) -> c_int;
    close = c"close"(fd: c_int) -> c_int;
    close_range = c"close_range"(first: u32, last: u32, flags: c_int) -> c_int;
    closefrom = c"closefrom"(first: c_int) -> c_int;
    dup2 = c"dup2"(fd: c_int, new: c_int) -> c_int;
    dup3 = c"dup3"(fd: c_int, new: c_int, flags: c_int) -> c_int;
    freopen = c"freopen"(path: *const c_char, mode: *const c_char, stream: isize) -> isize;
    freopen64 = c"freopen64"(path: *const c_char, mode: *const c_char, stream: isize) -> isize;
    sendmsg = c"sendmsg"(fd: c_int, message: *const Message, flags: c_int) -> isize;
    exit = c"exit"(status: c_int) -> c_int;
    version = c"gnu_get_libc_version"() -> isize;
    test_cancel = c"pthread_testcancel"() -> c_int;
    prctl = c"prctl"(option: c_int, a: usize, b: usize, c: usize, d: usize) -> c_int;
}

/// The calls that a short cut keeps from the next library.
static SHORTENED: [&Original; 24] = {
    macro_rules! of {
        ($($name:ident)*) => { [$(&original::$name::AT),*] };
    }
    of!(read pread pread64 readv read_checked write pwrite pwrite64 writev
        stat stat64 lstat lstat64 fstatat fstatat64 statx
        open open64 openat openat64 open_checked open64_checked fopen fopen64)
};
