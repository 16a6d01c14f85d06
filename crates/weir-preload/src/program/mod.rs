//! What runs inside programs.
//!
//! It may be entered from any thread, from a signal handler, or between `fork` and `exec`. So it
//! never allocates, keeps no descriptor, and waits for no lock but another thread's [turn](turns).
//! Whenever it is in doubt, it passes the call on.

mod announcing;
mod asking;
mod calls;
mod claims;
mod controls;
mod creates;
mod edits;
mod folders;
mod guarded;
mod kernel;
mod maps;
mod opens;
mod originals;
mod padding;
mod polls;
mod private;
mod sending;
mod sizes;
mod slots;
mod stdio;
mod taking;
mod transfer;
mod turns;
mod windows;

use core::ffi::{CStr, c_int};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicPtr, AtomicU8, AtomicU64};

use self::announcing::mount;
use crate::{DEVICE_VARIABLE, sys};

/// The mount's device, or 0 while the library is off.
static DEVICE: AtomicU64 = AtomicU64::new(0);

/// glibc's flag, which it has had since 2.32.
static SINGLE_THREADED: AtomicPtr<AtomicU8> = AtomicPtr::new(null_mut());

#[cfg(preloaded)]
#[used]
#[unsafe(link_section = ".init_array")]
static START: extern "C" fn() = start;

/// Runs when the library is loaded.
extern "C" fn start() {
    // This comes first, so that a name which it does not find leaves nothing for `dlerror`.
    private::find_keepers();
    originals::find_originals();
    // SAFETY: the name is a C string.
    let flag = unsafe { sys::dlsym(null_mut(), c"__libc_single_threaded".as_ptr()) };
    SINGLE_THREADED.store(flag.cast(), Relaxed);
    let parse = |text: &[u8]| {
        let mut numbers = text.split(|&byte| byte == b':').map(|digits| {
            digits.iter().fold(0u32, |sum, digit| sum.wrapping_mul(10) + u32::from(digit & 0xf))
        });
        Some(kernel::device(numbers.next()?, numbers.next()?))
    };
    let mount = variable(c"WEIR_MOUNT");
    polls::set_mount(mount.unwrap_or_default());
    mount.into_iter().for_each(announcing::set_mount);
    DEVICE.store(variable(DEVICE_VARIABLE).and_then(parse).unwrap_or(0), Relaxed);
    if device().is_some() && originals::is_last() {
        stdio::divert();
    }
}

fn variable(name: &CStr) -> Option<&'static [u8]> {
    // SAFETY: only `start` calls this, before the program can change its environment.
    unsafe { sys::getenv(name.as_ptr()).as_ref().map(|value| CStr::from_ptr(value).to_bytes()) }
}

fn device() -> Option<u64> {
    Some(DEVICE.load(Relaxed)).filter(|&device| device != 0)
}

fn is_mounts(fd: c_int) -> bool {
    device().is_some_and(|ours| kernel::identify(fd, c"").is_some_and(|it| it.device() == ours))
}

fn has_one_thread() -> bool {
    // SAFETY: if there is a flag, it is a byte that lasts as long as the process.
    unsafe { SINGLE_THREADED.load(Relaxed).as_ref() }.is_some_and(|flag| flag.load(Relaxed) != 0)
}

fn turn_off() {
    DEVICE.store(0, Relaxed);
}
