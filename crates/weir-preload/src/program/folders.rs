//! `mkdir`, for programs that make folders in one parent at once.
//!
//! The kernel lets one call at a time into a folder. So a thread first tells the server what it is about
//! to make. If others are doing the same there, the server turns its call away, and answers it in a
//! request that holds no lock.

use core::ffi::{CStr, c_char, c_int};
use core::ptr::null_mut;
use core::sync::atomic::AtomicPtr;
use core::sync::atomic::Ordering::Relaxed;

use super::kernel::{self, AT_FDCWD};
use super::originals::original;
use crate::sys::{self, call};
use crate::{FINISH_MKDIR, POSTPONED, WILL_MKDIR};

const EFAULT: c_int = 14;
const ERANGE: c_int = 34;
const ENODATA: c_int = 61;
/// The longest name of an extended attribute.
const MAX_QUESTION_BYTES: usize = 255;

static MOUNT: AtomicPtr<c_char> = AtomicPtr::new(null_mut());

/// `path` must be followed by a zero, as the values in the environment are.
pub fn set_mount(path: &'static [u8]) {
    MOUNT.store(path.as_ptr().cast_mut().cast(), Relaxed);
}

pub fn mount() -> Option<&'static CStr> {
    // SAFETY: see `set_mount`.
    unsafe { MOUNT.load(Relaxed).as_ref().map(|mount| CStr::from_ptr(mount)) }
}

/// # Safety
/// As for the C library's function.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn mkdir(path: *const c_char, mode: u32) -> c_int {
    // SAFETY: passed on to the caller.
    let ask_kernel = || unsafe { original::mkdir(path, mode) };
    let fail = |errno| {
        sys::set_errno(errno);
        -1
    };
    // SAFETY: the kernel has just read a string there.
    let mount = match is_string(path).then(|| announce(unsafe { CStr::from_ptr(path) })) {
        Some(Ok(mount)) => mount,
        Some(Err(sys::EINTR)) => return fail(sys::EINTR),
        _ => return ask_kernel(),
    };
    let errno_before = sys::errno();
    if ask_kernel() == 0 {
        return 0;
    }
    match ask(mount, FINISH_MKDIR) {
        Ok(()) => {
            // The server answers this with the folder that it has made, and the kernel tells any watchers.
            if ask_kernel() != 0 {
                let _ = ask(mount, FINISH_MKDIR);
            }
            sys::set_errno(errno_before);
            0
        }
        // A signal's handler has made a folder of its own in between, and nothing was done about this one.
        Err(ENODATA) if sys::errno() == POSTPONED => ask_kernel(),
        Err(ENODATA) => -1,
        Err(errno) => fail(errno),
    }
}

/// A bad address must give `EFAULT`, and not a crash. The kernel tries it as an attribute's name.
fn is_string(path: *const c_char) -> bool {
    // SAFETY: the kernel checks both addresses, and is given no buffer.
    let asked = unsafe { call(sys::LGETXATTR, [c"/".as_ptr() as usize, path as usize]) };
    !matches!(asked, Err(EFAULT | ERANGE))
}

/// Returns the top of the mount, if the server may now turn the call away.
fn announce(path: &CStr) -> Result<&'static CStr, c_int> {
    let device = super::device().ok_or(ENODATA)?;
    let is_ours = |path| kernel::identify(AT_FDCWD, path).is_some_and(|it| it.device() == device);
    let (mount, path) = (mount().ok_or(ENODATA)?, path.to_bytes());
    let (start, rest) = match path.strip_prefix(mount.to_bytes()) {
        Some([b'/', rest @ ..]) => (mount, rest),
        _ if !path.starts_with(b"/") && is_ours(c"") => (c".", path),
        _ => return Err(ENODATA),
    };
    let mut question = [0; MAX_QUESTION_BYTES + 1];
    question.iter_mut().zip(WILL_MKDIR.iter().chain(rest)).for_each(|(to, byte)| *to = *byte);
    let question = CStr::from_bytes_until_nul(&question).ok().filter(|_| is_ours(mount));
    ask(start, question.ok_or(ENODATA)?).map(|()| mount)
}

/// The kernel takes no lock to ask for an extended attribute.
fn ask(dir: &CStr, question: &CStr) -> Result<(), c_int> {
    // SAFETY: the call reads two C strings, and is given no buffer.
    unsafe { call(sys::LGETXATTR, [dir.as_ptr() as usize, question.as_ptr() as usize]) }.map(drop)
}
