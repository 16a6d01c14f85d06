//! Keeping `mremap` from growing a piece of the server's memory, after which lie other files' bytes.

use core::ffi::c_int;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use super::kernel::{self, AT_FDCWD};
use super::originals::original;
use crate::sys::{self, call};
use crate::window::MEMORY_NAME;

static HAS_HAD_WINDOW: AtomicBool = AtomicBool::new(false);

pub fn begin_checks() {
    HAS_HAD_WINDOW.store(true, Relaxed);
}

/// It refuses as the kernel does for a range of several pieces.
#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn mremap(
    at: usize,
    len: usize,
    new_len: usize,
    flags: c_int,
    to: usize,
) -> isize {
    if new_len > len && HAS_HAD_WINDOW.load(Relaxed) && is_in_window(at) != Some(false) {
        sys::set_errno(sys::EFAULT);
        return -1;
    }
    // SAFETY: passed on to the caller.
    unsafe {
        // An allocator may call this before the start, and `dlsym` may allocate.
        match original::mremap::AT.1.load(Relaxed).is_null() {
            true => sys::syscall(sys::MREMAP, at, len, new_len, flags as isize, to) as isize,
            false => original::mremap(at, len, new_len, flags, to),
        }
    }
}

/// Only the kernel knows, since pieces can be moved and unmapped unseen. `None` if it does not say.
#[inline(never)]
fn is_in_window(at: usize) -> Option<bool> {
    const CLOEXEC: usize = 0o2_000_000;
    let path = c"/proc/thread-self/maps".as_ptr() as usize;
    // SAFETY: the call only reads `path`.
    let fd = unsafe { call(sys::OPENAT, [AT_FDCWD as usize, path, CLOEXEC]) }.ok()?;
    let chunks = core::iter::from_fn(|| {
        let mut chunk = [0u8; 512];
        // SAFETY: the call fills in at most `chunk`.
        let len = unsafe { call(sys::READ, [fd, &raw mut chunk as usize, chunk.len()]) }.ok()?;
        (len > 0).then(|| chunk.into_iter().take(len))
    });
    let found = names_memory(&mut chunks.flatten(), at);
    kernel::close(fd as c_int);
    found
}

/// Each line of `maps` starts with `START-END `, in hexadecimal, and may end with a path.
fn names_memory(maps: &mut impl Iterator<Item = u8>, at: usize) -> Option<bool> {
    loop {
        let [start, end] = [(); 2].map(|()| {
            let digits = maps.map_while(|byte| char::from(byte).to_digit(16));
            digits.fold(0, |number, digit| number << 4 | digit as usize)
        });
        if (start..end).contains(&at) {
            let path = maps.take_while(|&byte| byte != b'\n').skip_while(|&byte| byte != b'/');
            let wanted = "/memfd:".bytes().chain(MEMORY_NAME.bytes());
            return Some(path.take(wanted.clone().count()).eq(wanted));
        }
        maps.find(|&byte| byte == b'\n')?;
    }
}
