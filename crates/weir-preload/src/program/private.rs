//! Descriptors that `fopen` has made, and whose numbers the program has not been told.
//!
//! No thread can replace one by a raw system call, so a [claim](super::claims) on it is exact beside threads.
//! C++'s file streams ask for the number before each call, and keep it to themselves. Any other call that names it
//! shows that the program has it after all: a raw `close` of every number may have freed it for another file.

#![allow(clippy::missing_safety_doc)]

use core::ffi::{CStr, c_int};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicU64, AtomicUsize};

use super::originals::original;
use super::turns;
use crate::sys;

/// Which stream has each descriptor, counting from 1, or 0. A descriptor with a higher number is never private.
static STREAMS: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; 1024];
static LAST_STREAM: AtomicU64 = AtomicU64::new(0);

/// Who may use a private descriptor.
#[repr(align(64))]
struct Users {
    /// The address of its `FILE`.
    file: AtomicUsize,
    /// The thread in which libstdc++ has just asked for its number, or 0.
    asker: AtomicUsize,
}

// SAFETY: zeros are valid for atomics.
static USERS: [Users; STREAMS.len()] = unsafe { core::mem::zeroed() };

/// The functions by which libstdc++ reads, writes and seeks. Each asks within [`ASKS_WITHIN`] bytes of its start.
const KEEPERS: [&CStr; 4] = [
    c"_ZNSt12__basic_fileIcE6xsgetnEPcl",
    c"_ZNSt12__basic_fileIcE6xsputnEPKcl",
    c"_ZNSt12__basic_fileIcE8xsputn_2EPKclS2_l",
    c"_ZNSt12__basic_fileIcE7seekoffElSt12_Ios_Seekdir",
];
const ASKS_WITHIN: usize = 96;
static KEEPERS_AT: [AtomicUsize; KEEPERS.len()] = [const { AtomicUsize::new(0) }; KEEPERS.len()];

pub fn find_keepers() {
    // SAFETY: each name is a C string.
    let found = KEEPERS.iter().map(|name| unsafe { sys::dlsym(null_mut(), name.as_ptr()) });
    let found = found.take_while(|at| !at.is_null());
    found.zip(&KEEPERS_AT).for_each(|(at, place)| place.store(at as usize, Relaxed));
}

/// `None` unless the descriptor is private. For as long as this stays the same, so does its file.
pub fn stream(fd: c_int) -> Option<u64> {
    STREAMS.get(fd as usize).map(|it| it.load(SeqCst)).filter(|&stream| stream > 0)
}

/// For a stream that `fopen` is about to return. Every program knows the standard numbers.
pub fn adopt(fd: c_int, file: usize) {
    USERS.get(fd as usize).inspect(|it| it.file.store(file, Relaxed));
    let stream = LAST_STREAM.fetch_add(1, Relaxed) + 1;
    STREAMS.get(fd as usize).filter(|_| fd > 2).inspect(|it| it.store(stream, SeqCst));
}

/// Makes a call that closes a descriptor, or puts another file under its number.
pub fn replace<R>(fd: c_int, call: impl FnOnce() -> R) -> R {
    forget(fd);
    turns::apart(fd, call)
}

/// The same for a call that may do so to any.
pub fn replace_any<R>(call: impl FnOnce() -> R) -> R {
    (0..STREAMS.len() as c_int).for_each(forget);
    turns::apart_from_all(call)
}

/// Returns once no call relies on the descriptor's being private.
pub fn forget(fd: c_int) {
    if stream(fd).is_some() {
        turns::apart(fd, || STREAMS.get(fd as usize).inspect(|it| it.store(0, SeqCst)));
    }
}

/// Comes first in a call that is given the number, and uses its ring or moves its offset.
pub fn note_use(fd: c_int) {
    if users(fd).is_some_and(|it| it.asker.swap(0, Relaxed) != sys::this_thread()) {
        forget(fd);
    }
}

/// The same for a call by a stream, which `fdopen` may have made.
pub fn note_use_by(fd: c_int, file: usize) {
    if users(fd).is_some_and(|it| it.file.load(Relaxed) != file) {
        forget(fd);
    }
}

fn users(fd: c_int) -> Option<&'static Users> {
    stream(fd).and(USERS.get(fd as usize))
}

unsafe extern "C" fn tell(stream: isize, caller: usize) -> c_int {
    // SAFETY: passed on to the caller.
    let fd = unsafe { original::fileno(stream) };
    if KEEPERS_AT.iter().any(|at| caller.wrapping_sub(at.load(Relaxed)) < ASKS_WITHIN) {
        users(fd).inspect(|it| it.asker.store(sys::this_thread(), Relaxed));
    } else {
        forget(fd);
    }
    fd
}

macro_rules! numbers {
    ($($name:ident)*) => {$(
        #[cfg(preloaded)]
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name(_stream: isize) -> c_int {
            #[cfg(target_arch = "x86_64")]
            core::arch::naked_asm!("mov rsi, [rsp]", "jmp {}", sym tell);
            #[cfg(target_arch = "aarch64")]
            core::arch::naked_asm!("mov x1, x30", "b {}", sym tell);
        }
    )*};
}

numbers!(fileno fileno_unlocked);
