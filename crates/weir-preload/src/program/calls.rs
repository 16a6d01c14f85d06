//! The C library's functions that this one stands in for. Each has that function's contract.

#![allow(clippy::missing_safety_doc)]

use core::ffi::{c_char, c_int};
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use super::kernel::{self, AT_FDCWD, Part};
use super::maps::{PRIVATE, SHARED, map_sealed};
use super::originals::{is_last, original};
use super::polls::{Question, STAT, STATX};
use super::private::{note_use, replace, replace_any};
use super::sending::{self, Message};
use super::slots::{self, Stream};
use super::transfer::Transfer;
use super::{controls, is_mounts, sizes};
use crate::sys;

macro_rules! transfers {
    ($($name:ident $writes:literal $($offset:ident)?;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            fd: c_int, start: *mut u8, len: usize, $($offset: i64)?
        ) -> isize {
            let (stream, offset) = (Stream { fd, writes: $writes }, None $(.or(Some($offset)))?);
            let parts = &[Part { start, len }];
            note_use(fd);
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
            note_use(fd);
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
    note_use(fd);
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
            note_use(fd);
            // SAFETY: the call takes no pointer.
            sizes::seek(fd, || unsafe { original::$name(fd, offset, whence) })
        }
    )*};
}

seeks!(lseek lseek64);

macro_rules! copies {
    ($($name:ident ($($argument:ident: $type:ty),*) $from:ident $offset:ident $len:ident;)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name($($argument: $type),*) -> isize {
            // SAFETY: passed on to the caller.
            unsafe {
                let $len = sizes::safe_to_copy($from, $offset, $len);
                original::$name($($argument),*)
            }
        }
    )*};
}

copies! {
    sendfile(to: c_int, fd: c_int, at: *mut i64, len: usize) fd at len;
    sendfile64(to: c_int, fd: c_int, at: *mut i64, len: usize) fd at len;
    splice(fd: c_int, at: *mut i64, to: c_int, to_at: *mut i64, len: usize, flags: u32) fd at len;
}

macro_rules! maps {
    ($($name:ident)*) => {$(
        /// Before Linux 6.6, a file that was growing when it was opened cannot be mapped shared.
        /// Its bytes never change, so a reader sees the same in a private mapping.
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            at: usize, len: usize, access: c_int, flags: c_int, fd: c_int, offset: i64
        ) -> isize {
            // SAFETY: passed on to the caller.
            let map = |flags: c_int| unsafe {
                // An allocator may call this before the start, and `dlsym` may allocate.
                if !original::$name::AT.1.load(Relaxed).is_null() {
                    return original::$name(at, len, access, flags, fd, offset);
                }
                sys::syscall(sys::MMAP, at, len, access as isize, flags as isize, fd as isize, offset) as isize
            };
            if at == 0 && fd >= 0 && let Some(mapped) = map_sealed(len, access, flags, fd, offset) {
                return mapped as isize;
            }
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
pub unsafe extern "C" fn ioctl(fd: c_int, request: usize, argument: usize) -> c_int {
    // SAFETY: passed on to the caller.
    controls::ioctl(fd, request, || unsafe { original::ioctl(fd, request, argument) })
}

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
    const DONT_SYNC: u32 = 0x4000;
    const SIZE_AT: usize = 5;
    /// The server gives the kernel such a size while a ring writes to a file.
    const FALSE_SIZES: core::ops::Range<u64> = 1 << 61..1 << 62;
    // SAFETY: passed on to the caller.
    let ask_kernel = || unsafe { original::statx(dir_fd, path, flags, mask, answer) };
    if flags & !NO_FOLLOW_OR_AUTOMOUNT != 0 || mask & SIZE_AND_BLOCKS == 0 {
        // The kernel may answer these from its own cache, which proves nothing.
        // SAFETY: passed on to the caller, and the kernel has filled in the answer.
        return unsafe {
            match ask_kernel() {
                0 if FALSE_SIZES.contains(&answer.add(SIZE_AT).read_unaligned()) => {
                    original::statx(
                        dir_fd,
                        path,
                        flags & !DONT_SYNC,
                        mask | SIZE_AND_BLOCKS,
                        answer,
                    )
                }
                result => result,
            }
        };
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

/// gfortran closes its files after `error stop`, which would commit them. A server that is told so waits
/// for the status. For any other they are left open, until it can see that.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn close(fd: c_int) -> c_int {
    if IS_FAILING.load(Relaxed) && is_mounts(fd) && kernel::tell(fd, crate::IS_LEAVING, 0).is_err()
    {
        kernel::keep_open(fd);
    }
    // SAFETY: passed on to the caller.
    slots::close(fd, || unsafe { original::close(fd) })
}

macro_rules! replacements {
    ($($name:ident ($($argument:ident: $type:ty),*) -> $result:ty = $apart:ident($($fd:expr)?);)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            // SAFETY: passed on to the caller.
            $apart($($fd,)? || unsafe { original::$name($($argument),*) })
        }
    )*};
}

replacements! {
    dup2(fd: c_int, new: c_int) -> c_int = replace(new);
    dup3(fd: c_int, new: c_int, flags: c_int) -> c_int = replace(new);
    close_range(first: u32, last: u32, flags: c_int) -> c_int = replace_any();
    closefrom(first: c_int) -> c_int = replace_any();
    freopen(path: *const c_char, mode: *const c_char, stream: isize) -> isize = replace_any();
    freopen64(path: *const c_char, mode: *const c_char, stream: isize) -> isize = replace_any();
}

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn sendmsg(fd: c_int, message: *const Message, flags: c_int) -> isize {
    // SAFETY: passed on to the caller.
    unsafe { sending::run(message, || original::sendmsg(fd, message, flags)) }
}

/// AddressSanitizer would refuse to start behind any preloaded library. `weir run` also says so in
/// `ASAN_OPTIONS`, as a program may define this function, and a script may set that variable.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}
