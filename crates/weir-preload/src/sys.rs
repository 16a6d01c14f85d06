//! The system calls that both sides make. They bypass the C library's wrappers, which other
//! preloaded libraries may replace and at which a thread may be cancelled.

use core::ffi::{c_char, c_int, c_long, c_void};
use core::sync::atomic::AtomicU32;

// The shared object names no release of the C library: see `build.rs`.
unsafe extern "C" {
    pub fn syscall(number: c_long, ...) -> c_long;
    pub fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    pub fn dl_iterate_phdr(
        look: extern "C" fn(&Object, usize, &mut usize) -> c_int,
        argument: &mut usize,
    ) -> c_int;
    pub fn getenv(name: *const c_char) -> *const c_char;
    pub safe fn getpagesize() -> c_int;
    #[cfg(preloaded)]
    pub safe fn abort() -> !;
    safe fn __errno_location() -> *mut c_int;
    fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int;
}

/// The start of a `struct dl_phdr_info`.
#[repr(C)]
pub struct Object {
    pub base: usize,
    _name: usize,
    pub segments: *const Segment,
    pub count: u16,
}

/// An `Elf64_Phdr`.
#[repr(C)]
pub struct Segment {
    pub kind: u32,
    _offset: u64,
    pub start: usize,
    _in_file: [u64; 2],
    pub bytes: usize,
    _alignment: u64,
}

macro_rules! numbers {
    ($($name:ident $x86_64:literal $generic:literal)*) => {$(
        pub const $name: c_long = if cfg!(target_arch = "x86_64") { $x86_64 } else { $generic };
    )*};
}

numbers! {
    CLOSE 3 57  LSEEK 8 62  MMAP 9 222  MUNMAP 11 215  IOCTL 16 29  MADVISE 28 233  FCNTL 72 25
    GETRLIMIT 97 163  FUTEX 202 98  CLOCK_GETTIME 228 113  OPENAT 257 56
    NAME_TO_HANDLE_AT 303 264  GETCWD 79 17  LGETXATTR 192 9  STATX 332 291  FUTEX_WAITV 449 449
    PREADV 295 69  SET_ROBUST_LIST 273 99  MPROTECT 10 226
    GETPID 39 172  PREAD 17 67  PWRITE 18 68  SIGPROCMASK 14 135
    PRCTL 157 167  DUP3 292 24  PIDFD_OPEN 434 434  PIDFD_GETFD 438 438
    SOCKET 41 198  CONNECT 42 203  SENDTO 44 206  RECVMSG 47 212  SETSOCKOPT 54 208  GETSOCKOPT 55 209  GETEUID 107 175
}

/// Has `dlsym` look in the libraries after this one.
pub const NEXT: *mut c_void = usize::MAX as *mut c_void;
pub const EINTR: c_int = 4;
pub const EBADF: c_int = 9;
pub const EAGAIN: c_int = 11;
pub const EFAULT: c_int = 14;
pub const ENODEV: c_int = 19;
pub const ENOTTY: c_int = 25;
pub const ESPIPE: c_int = 29;
pub const ENOSYS: c_int = 38;
const CLOCK_MONOTONIC: usize = 1;
const CLOCK_MONOTONIC_COARSE: c_int = 6;
const NS_PER_S: u64 = 1_000_000_000;

#[repr(C)]
#[derive(Default)]
struct Timespec {
    seconds: u64,
    ns: u64,
}

pub fn errno() -> c_int {
    // SAFETY: the C library gives each thread a valid place for it.
    unsafe { *__errno_location() }
}

/// No other live thread of the process has the same, and it is not 0.
pub fn this_thread() -> usize {
    __errno_location() as usize
}

pub fn set_errno(errno: c_int) {
    // SAFETY: as above.
    unsafe { *__errno_location() = errno }
}

/// Makes a system call, and leaves `errno` as it was.
///
/// # Safety
/// The arguments must be valid for that call.
pub unsafe fn call<const N: usize>(number: c_long, arguments: [usize; N]) -> Result<usize, c_int> {
    let [a, b, c, d, e, f] = core::array::from_fn(|at| arguments.get(at).copied().unwrap_or(0));
    let before = errno();
    // SAFETY: passed on to the caller.
    let result = unsafe { syscall(number, a, b, c, d, e, f) };
    let result = if result == -1 { Err(errno()) } else { Ok(result as usize) };
    set_errno(before);
    result
}

/// The monotonic clock, which all processes on a host share.
pub fn steady_ns() -> u64 {
    let mut time = Timespec::default();
    // SAFETY: the call only fills in `time`.
    let _ = unsafe { call(CLOCK_GETTIME, [CLOCK_MONOTONIC, &raw mut time as usize]) };
    time.seconds * NS_PER_S + time.ns
}

/// The same through libc, which seldom needs a system call.
pub fn fine_ns() -> u64 {
    let mut time = Timespec::default();
    // SAFETY: the call only fills in `time`.
    unsafe { clock_gettime(CLOCK_MONOTONIC as c_int, &raw mut time) };
    time.seconds * NS_PER_S + time.ns
}

/// The same clock as of its last tick, which takes no system call to read.
pub fn coarse_ns() -> u64 {
    let mut time = Timespec::default();
    // SAFETY: the call only fills in `time`.
    unsafe { clock_gettime(CLOCK_MONOTONIC_COARSE, &raw mut time) };
    time.seconds * NS_PER_S + time.ns
}

/// Sleeps while `word` is `seen`. Unlike the older call with a time limit, this one is restarted
/// after a handler that has `SA_RESTART`, just as a `read` from a pipe is.
pub fn futex_wait(word: &AtomicU32, seen: u32, until_ns: u64) -> Result<(), c_int> {
    #[repr(C)]
    struct Waiter(u64, u64, u32, u32);
    const SIZE_U32: u32 = 2;
    let waiter = Waiter(seen.into(), word.as_ptr() as u64, SIZE_U32, 0);
    let until = Timespec { seconds: until_ns / NS_PER_S, ns: until_ns % NS_PER_S };
    let arguments = [&raw const waiter as usize, 1, 0, &raw const until as usize, CLOCK_MONOTONIC];
    // SAFETY: the call only reads `waiter`, `word` and `until`.
    match unsafe { call(FUTEX_WAITV, arguments) } {
        Ok(_) | Err(EAGAIN) => Ok(()),
        Err(errno) => Err(errno),
    }
}

pub fn futex_wake(word: &AtomicU32) {
    const WAKE: usize = 1;
    // SAFETY: the call touches no memory.
    let _ = unsafe { call(FUTEX, [word.as_ptr() as usize, WAKE, i32::MAX as usize]) };
}

pub const HUGE_BYTES: usize = 2 << 20;

/// Maps a file where its huge pages can be mapped whole. The kernel does not see to that for shared memory.
pub fn map_huge(
    len: usize,
    access: c_int,
    flags: c_int,
    fd: c_int,
    offset: u64,
) -> Result<usize, c_int> {
    const PRIVATE_ANONYMOUS: usize = 0x22;
    const FIXED: c_int = 0x10;
    let len = len.next_multiple_of(getpagesize() as usize);
    let [access, flags, fd] = [access, flags | FIXED, fd].map(|it| it as usize);
    // SAFETY: the kernel chooses the room, and nothing else is mapped over or unmapped.
    unsafe {
        let room = call(MMAP, [0, len + HUGE_BYTES, 0, PRIVATE_ANONYMOUS, usize::MAX, 0])?;
        let before = (offset as usize).wrapping_sub(room) % HUGE_BYTES;
        let mapped = call(MMAP, [room + before, len, access, flags, fd, offset as usize]);
        // A failure may have left a gap, which another thread could have filled by now.
        let _ = call(MUNMAP, [room, before]);
        let _ = call(MUNMAP, [room + before + len, HUGE_BYTES - before]);
        mapped
    }
}

/// A `struct flock`, for a lock that belongs to an open file. A length of 0 has no end.
#[repr(C)]
pub struct Lock {
    kind: i16,
    whence: i16,
    start: u64,
    len: u64,
    pid: c_int,
}

impl Lock {
    pub fn shared(start: u64, len: u64) -> Self {
        Self { kind: 0, whence: 0, start, len, pid: 0 }
    }

    #[cfg(not(preloaded))]
    pub fn exclusive(start: u64, len: u64) -> Self {
        Self { kind: 1, ..Self::shared(start, len) }
    }

    /// It does not wait.
    pub fn take(mut self, fd: c_int) -> Option<()> {
        const F_OFD_SETLK: usize = 37;
        self.call(fd, F_OFD_SETLK)
    }

    #[cfg(not(preloaded))]
    pub fn meets_another(mut self, fd: c_int) -> bool {
        const F_OFD_GETLK: usize = 36;
        const F_UNLCK: i16 = 2;
        self.call(fd, F_OFD_GETLK).is_none() || self.kind != F_UNLCK
    }

    fn call(&mut self, fd: c_int, command: usize) -> Option<()> {
        // SAFETY: both commands read and fill in at most this.
        unsafe { call(FCNTL, [fd as usize, command, &raw mut *self as usize]) }.ok().map(drop)
    }
}

pub fn digits(number: u64) -> impl Iterator<Item = u8> {
    let powers = (0..=number.checked_ilog10().unwrap_or(0)).rev().map(|power| 10u64.pow(power));
    powers.map(move |power| b'0' + (number.checked_div(power).unwrap_or(0) % 10) as u8)
}
