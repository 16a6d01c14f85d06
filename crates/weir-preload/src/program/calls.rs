//! The C library's functions that this one stands in for. Each has that function's contract.

#![allow(clippy::missing_safety_doc)]

use core::ffi::{CStr, c_char, c_int, c_void};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicPtr};

use super::controls;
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

    /// Where the library that defines it is loaded.
    fn library(&self) -> Option<usize> {
        let mut found = [0; 4];
        // SAFETY: the call only fills in `found`.
        (unsafe { sys::dladdr(self.address(), &mut found) } != 0).then_some(found[1])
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
    file_read = c"_IO_file_read"(file: *mut File, buffer: *mut u8, len: isize) -> isize;
    file_write = c"_IO_file_write"(file: *mut File, buffer: *mut u8, len: isize) -> isize;
    file_seek = c"_IO_file_seek"(file: *mut File, offset: i64, whence: c_int) -> i64;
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
    flock = c"flock"(fd: c_int, operation: c_int) -> c_int;
    isatty = c"isatty"(fd: c_int) -> c_int;
    close = c"close"(fd: c_int) -> c_int;
    exit = c"exit"(status: c_int) -> c_int;
    version = c"gnu_get_libc_version"() -> isize;
    test_cancel = c"pthread_testcancel"() -> c_int;
    prctl = c"prctl"(option: c_int, a: usize, b: usize, c: usize, d: usize) -> c_int;
}

/// The calls that a short cut keeps from the next library.
static SHORTENED: [&Original; 16] = {
    macro_rules! of {
        ($($name:ident)*) => { [$(&original::$name::AT),*] };
    }
    of!(read pread pread64 readv read_checked write pwrite pwrite64 writev
        stat stat64 lstat lstat64 fstatat fstatat64 statx)
};

macro_rules! transfers {
    ($($name:ident $writes:literal $($offset:ident)?;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            fd: c_int, start: *mut u8, len: usize, $($offset: i64)?
        ) -> isize {
            let (stream, offset) = (Stream { fd, writes: $writes }, None $(.or(Some($offset)))?);
            let parts = &[Part { start, len }];
            // SAFETY: passed on to the caller.
            unsafe {
                Transfer { stream, parts, offset }
                    .run(|| original::$name(fd, start, len $(, $offset)?))
            }
        }
    )*};
}

transfers! {
    read false; pread false at; pread64 false at; write true; pwrite true at; pwrite64 true at;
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
            unsafe { original::$name(fd, parts, count, offset, flags) }
        }
    )*};
}

flagged_writes!(pwritev2 pwritev64v2);

/// What `_FORTIFY_SOURCE` turns a `read` into.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn __read_chk(fd: c_int, buffer: *mut u8, len: usize, room: usize) -> isize {
    let (stream, parts) = (Stream { fd, writes: false }, &[Part { start: buffer, len }]);
    // SAFETY: passed on to the caller.
    unsafe {
        let theirs = || original::read_checked(fd, buffer, len, room);
        if len > room { theirs() } else { Transfer { stream, parts, offset: None }.run(theirs) }
    }
}

macro_rules! seeks {
    ($($name:ident)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(fd: c_int, offset: i64, whence: c_int) -> i64 {
            // SAFETY: the call takes no pointer.
            let moved = unsafe { original::$name(fd, offset, whence) };
            slots::has_moved(fd, moved as u64);
            moved
        }
    )*};
}

seeks!(lseek lseek64);

macro_rules! maps {
    ($($name:ident)*) => {$(
        /// Before Linux 6.6, a file that was growing when it was opened cannot be mapped shared.
        /// Its bytes never change, so a reader sees the same in a private mapping.
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            at: usize, len: usize, access: c_int, flags: c_int, fd: c_int, offset: i64
        ) -> isize {
            const SHARED: c_int = 1;
            const PRIVATE: c_int = 2;
            // SAFETY: passed on to the caller.
            let map = |flags: c_int| unsafe {
                // An allocator may call this before the start, and `dlsym` may allocate.
                if !original::$name::AT.1.load(Relaxed).is_null() {
                    return original::$name(at, len, access, flags, fd, offset);
                }
                sys::syscall(sys::MMAP, at, len, access as isize, flags as isize, fd as isize, offset) as isize
            };
            // The kernel cuts a mapping at the size that it knows, which a ring makes false.
            if fd >= 0 && super::device().is_some() && kernel::is_marked(fd) {
                kernel::refresh_size(fd);
            }
            match map(flags) {
                -1 if sys::errno() == sys::ENODEV && flags & (SHARED | PRIVATE) == SHARED
                    && is_mounts(fd) && kernel::is_read_only(fd) => map(flags ^ (SHARED | PRIVATE)),
                result => result,
            }
        }
    )*};
}

maps!(mmap mmap64);

fn is_mounts(fd: c_int) -> bool {
    super::device()
        .is_some_and(|ours| kernel::identify(fd, c"").is_some_and(|it| it.device() == ours))
}

/// Python asks this of every file that it opens, and the kernel would ask the server.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn isatty(fd: c_int) -> c_int {
    if fd > 2 && is_last() && is_mounts(fd) {
        sys::set_errno(sys::ENOTTY);
        return 0;
    }
    // SAFETY: the call takes no pointer.
    unsafe { original::isatty(fd) }
}

macro_rules! controls {
    ($($name:ident)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(fd: c_int, command: c_int, argument: usize) -> c_int {
            // SAFETY: passed on to the caller.
            unsafe { controls::run(fd, command, argument, || original::$name(fd, command, argument)) }
        }
    )*};
}

controls!(fcntl fcntl64);

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn flock(fd: c_int, operation: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    controls::flock(fd, operation, |operation| unsafe { original::flock(fd, operation) })
}

/// Flags with which `stat` and `lstat` of a file's own path give the same answer.
const NO_FOLLOW_OR_AUTOMOUNT: u32 = 0x900;

macro_rules! stats {
    ($($name:ident $(at $fd:ident $flags:ident)?;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            $($fd: c_int,)? path: *const c_char, answer: *mut u64, $($flags: u32)?
        ) -> c_int {
            let (dir_fd, flags) = None $(.or(Some(($fd, $flags))))? .unwrap_or((AT_FDCWD, 0));
            let options = [flags & !NO_FOLLOW_OR_AUTOMOUNT, 0];
            let question = Question { dir_fd, path, options, layout: &STAT, answer };
            // SAFETY: passed on to the caller.
            unsafe { question.run(|| original::$name($($fd,)? path, answer $(, $flags)?)) }
        }
    )*};
}

stats! {
    stat; stat64; lstat; lstat64; fstatat at fd flags; fstatat64 at fd flags;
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
    // SAFETY: the call takes no pointer, and every C library has it. It does not return.
    unsafe {
        original::exit(status);
        core::hint::unreachable_unchecked()
    }
}

/// gfortran closes its files after `error stop`, which would commit them. Left open, they are
/// closed by the kernel a moment later, when the server can see the status.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn close(fd: c_int) -> c_int {
    if IS_FAILING.load(Relaxed) && is_mounts(fd) {
        kernel::keep_open(fd);
    }
    // SAFETY: passed on to the caller.
    unsafe { original::close(fd) }
}

/// AddressSanitizer would refuse to start behind any preloaded library. `weir run` also says so in
/// `ASAN_OPTIONS`, as a program may define this function, and a script may set that variable.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}
