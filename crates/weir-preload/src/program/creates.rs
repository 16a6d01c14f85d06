//! Creates, for programs that fill one folder at once.
//!
//! The kernel lets one `open` with `O_CREAT` at a time into a folder. So a thread first tells the server what it
//! is about to make. If others are doing the same there, it may leave that flag out.

use core::ffi::{c_char, c_int};
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::Relaxed;

use super::announcing::{ENOENT, Path};
use super::kernel::{self, AT_FDCWD, O_APPEND};
use super::originals::is_last;
use super::taking::O_CLOEXEC;
use crate::{WILL_CREATE, sys};

const O_WRONLY: c_int = 1;
const O_RDWR: c_int = 2;
const O_CREAT: c_int = 0o100;
const O_TRUNC: c_int = 0o1000;
/// `O_NOCTTY`, `O_NONBLOCK` and `O_CLOEXEC`.
const IMMATERIAL: c_int = 0o400 | 0o4000 | O_CLOEXEC;

/// A process that was in no crowd announces nothing for this long, so that a run of small files costs no more requests.
const ALONE_FOR_NS: u64 = 50_000_000;

static ALONE_UNTIL_NS: AtomicU64 = AtomicU64::new(0);

/// Whether its caller surely writes the file. Under other flags, a listed reader may have to wait for it.
fn makes_output(flags: c_int) -> bool {
    let flags = (flags & !IMMATERIAL) ^ O_CREAT;
    flags == O_WRONLY || matches!((flags & !(O_APPEND as c_int)) ^ O_TRUNC, O_WRONLY | O_RDWR)
}

/// The flags for a `mode` of `fopen`, if that is a plain one which makes an output.
pub fn stream_flags(mode: &[u8]) -> Option<c_int> {
    let add = |flags, letter: &u8| match letter {
        b'b' => Some(flags),
        b'+' => Some(flags & !O_WRONLY | O_RDWR),
        b'e' => Some(flags | O_CLOEXEC),
        _ => None,
    };
    mode.strip_prefix(b"w")?.iter().try_fold(O_WRONLY | O_CREAT | O_TRUNC, add)
}

/// `ask_kernel` makes the call with the flags that it is given. None if the call is to be made as usual.
///
/// # Safety
/// As for the C library's `openat`.
pub unsafe fn open(
    (dir_fd, path): (c_int, *const c_char),
    (flags, mode): (c_int, Option<u32>),
    ask_kernel: impl Fn(c_int) -> c_int,
) -> Option<c_int> {
    let is_plain =
        |&mode: &u32| makes_output(flags) && mode <= 0o777 && dir_fd == AT_FDCWD && is_last();
    let mode =
        mode.filter(is_plain).filter(|_| sys::coarse_ns() >= ALONE_UNTIL_NS.load(Relaxed))?;
    // SAFETY: passed on to the caller.
    let path = unsafe { Path::in_mount(path) }?;
    let digits = [6, 3, 0].map(|shift| b'0' + (mode >> shift & 7) as u8);
    match path.announce(&[WILL_CREATE, &digits]) {
        Ok(_) => {}
        Err(sys::EINTR) => {
            sys::set_errno(sys::EINTR);
            return Some(-1);
        }
        // Its folder is missing. A scan's writers all make that, and are then a crowd.
        Err(ENOENT) => return None,
        Err(_) => {
            ALONE_UNTIL_NS.store(sys::coarse_ns().wrapping_add(ALONE_FOR_NS), Relaxed);
            return None;
        }
    }
    let fd = ask_kernel(flags & !O_CREAT);
    // A link or another mount may have led the kernel elsewhere, and the server then still expects the call.
    let is_ours = |it: kernel::Statx| it.is_file() && Some(it.device()) == super::device();
    if fd >= 0 && kernel::identify(fd, c"").is_some_and(is_ours) {
        return Some(fd);
    }
    path.retract(WILL_CREATE);
    (fd >= 0 || sys::errno() != ENOENT).then_some(fd)
}
