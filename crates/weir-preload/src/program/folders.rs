//! `mkdir`, for programs that make folders in one parent at once.
//!
//! The kernel lets one call at a time into a folder. So a thread first tells the server what it is about
//! to make. If others are doing the same there, the server turns its call away, and answers it in a
//! request that holds no lock.

use core::ffi::{c_char, c_int};

use super::announcing::{ENODATA, ENOENT, Path, ask};
use super::originals::original;
use crate::{FINISH_MKDIR, POSTPONED, WILL_MKDIR, sys};

const EEXIST: c_int = 17;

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
    // SAFETY: passed on to the caller.
    let Some(path) = (unsafe { Path::in_mount(path) }) else { return ask_kernel() };
    let mount = match path.announce(&[WILL_MKDIR]) {
        Ok(0) => path.mount,
        Ok(below) if path.crosses_no_mount(below) => return fail(ENOENT),
        Err(sys::EINTR) => return fail(sys::EINTR),
        Err(EEXIST) if path.crosses_no_mount(0) => return fail(EEXIST),
        _ => return ask_kernel(),
    };
    let errno_before = sys::errno();
    if ask_kernel() == 0 {
        return 0;
    }
    match ask(mount, FINISH_MKDIR) {
        Ok(_) => {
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
