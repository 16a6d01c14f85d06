//! `fcntl`, `flock` and `ioctl`. casacore takes a lock that it already holds before every row that it reads.

use core::ffi::c_int;

use super::{is_mounts, kernel, private, slots};
use crate::sys;

const FIONREAD: u32 = 0x541b;
const LOCK_UN: c_int = 8;
const F_UNLCK: i16 = 2;
const F_SETFL: c_int = 4;
const F_SETLK: c_int = 6;
const F_SETLKW: c_int = 7;
const F_OFD_SETLK: c_int = 37;
const F_OFD_SETLKW: c_int = 38;

/// A `struct flock`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Request {
    kind: i16,
    whence: i16,
    start: i64,
    len: i64,
}

impl Request {
    /// As in [`crate::log::HeldLock`].
    fn terms(self) -> Option<[u64; 3]> {
        let (first, len) = (u64::try_from(self.start).ok()?, u64::try_from(self.len).ok()?);
        let last = if len == 0 { i64::MAX as u64 } else { first + (len - 1) };
        (self.whence == 0).then_some([first, last, self.kind as u64])
    }
}

/// # Safety
/// The argument must be valid for the call, which `ask_kernel` makes.
pub unsafe fn run(
    fd: c_int,
    command: c_int,
    argument: usize,
    ask_kernel: impl FnOnce() -> c_int,
) -> c_int {
    let is_held = || {
        private::note_use(fd);
        slots::with_ring(fd, |ring, cursor| {
            // SAFETY: passed on to the caller.
            let terms = unsafe { (argument as *const Request).as_ref() }.and_then(|it| it.terms());
            let is_held = |terms| ring.is_log() && ring.header.log.lock.is(terms, sys::coarse_ns());
            Some(terms.is_some_and(is_held) && cursor.fits(fd))
        })
    };
    if matches!(command, F_SETLK | F_SETLKW) && is_held() == Some(true) {
        return 0;
    }
    let result = ask_kernel();
    // A ring knows nothing of `O_APPEND`, and the server cannot tell the two kinds of record lock apart.
    if matches!(command, F_SETFL | F_OFD_SETLK | F_OFD_SETLKW) {
        slots::close_ring(fd);
    }
    // An append's position follows from the kernel's size, which any ring on the file makes false.
    if command == F_SETFL
        && argument & kernel::O_APPEND != 0
        && is_mounts(fd)
        && (kernel::is_marked(fd) || kernel::is_write_only(fd))
    {
        kernel::refresh_size(fd);
    }
    if result == 0
        && matches!(command, F_SETLK | F_SETLKW | F_OFD_SETLK | F_OFD_SETLKW)
        // SAFETY: the kernel has just read it.
        && unsafe { (argument as *const Request).as_ref() }.is_some_and(|it| it.kind != F_UNLCK)
    {
        locked(fd);
    }
    result
}

/// The lock's last holder may have cut the file, and a server can only raise the kernel's size.
fn locked(fd: c_int) {
    if kernel::appends(fd) && kernel::is_write_only(fd) && is_mounts(fd) {
        kernel::refresh_size(fd);
    }
}

/// The kernel orders one node's locks on a directory, and then the server is told. The server refuses a lock that it
/// sees unannounced.
pub fn flock(fd: c_int, operation: c_int, ask_kernel: impl Fn(c_int) -> c_int) -> c_int {
    let is_ours = |file: kernel::Statx| file.is_dir() && Some(file.device()) == super::device();
    let is_our_directory = kernel::identify(fd, c"").is_some_and(is_ours);
    if is_our_directory && operation & LOCK_UN == 0 {
        // What keeps it from the server keeps the lock from there too.
        let _ = kernel::tell(fd, crate::LOCK_DIRECTORY, crate::WILL_LOCK);
    }
    let result = ask_kernel(operation);
    if result == 0
        && is_our_directory
        && let Err(errno) = kernel::tell(fd, crate::LOCK_DIRECTORY, operation)
    {
        ask_kernel(LOCK_UN);
        sys::set_errno(errno);
        return -1;
    }
    if result == 0 && operation & LOCK_UN == 0 {
        locked(fd);
    }
    result
}

/// The kernel answers `FIONREAD` from the size that it holds, which may be a stand-in.
pub fn ioctl(fd: c_int, request: usize, ask_kernel: impl FnOnce() -> c_int) -> c_int {
    // Only a handle's first question can be answered with a stand-in.
    if request as u32 == FIONREAD
        && is_mounts(fd)
        && let Err(errno) = kernel::ask_size(fd).and_then(|()| kernel::ask_size(fd))
    {
        sys::set_errno(errno);
        return -1;
    }
    ask_kernel()
}
