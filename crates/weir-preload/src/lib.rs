//! The library that `weir run` preloads into programs, and the memory that it shares with a server.
//!
//! But for [`LOCK_DIRECTORY`], [`IS_LEAVING`] and [`IS_SENT`], it only takes short cuts.
//! Files are opened and closed through the mount, the kernel keeps
//! their offsets, and every wait, error and end-of-file comes from the mount. A server lends a
//! [`ring`] for a run of reads or writes that it already knows the answers to, and takes it back
//! as soon as anything else happens to the file. Repeated calls of `stat` go to its [`board`],
//! and a file that has been opened ahead of time is taken from a [`shelf`].
//!
//! `build.rs` compiles this crate again with `--cfg preloaded`, without the standard library, and
//! the result is [`LIBRARY`].

#![cfg_attr(preloaded, no_std)]

pub mod board;
pub mod log;
#[cfg(not(preloaded))]
mod memory;
// The ordinary build includes it only to have it checked.
#[cfg_attr(not(preloaded), allow(dead_code))]
mod program;
pub mod ring;
#[cfg(not(preloaded))]
mod sealed;
pub mod shelf;
mod sys;
pub mod window;

use core::ffi::CStr;

#[cfg(not(preloaded))]
pub use memory::Memory;
#[cfg(not(preloaded))]
pub use sealed::Sealed;
pub use sys::steady_ns;

/// The shared object. It is empty on a platform that it has not been written for.
#[cfg(not(preloaded))]
pub static LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libweir.so"));

/// Holds the mount's device number, as `MAJOR:MINOR`. Without it the library does nothing.
pub const DEVICE_VARIABLE: &CStr = c"WEIR_DEVICE";

/// The `ioctl` that has a directory's `flock` hold between nodes, since the kernel keeps that to
/// itself. It takes the call's operation, as an `i32`.
pub const LOCK_DIRECTORY: u32 = 1 << 30 | 4 << 16 | (b'w' as u32) << 8 | 0xf0;
/// What [`LOCK_DIRECTORY`] takes before the kernel is asked for the lock.
pub const WILL_LOCK: i32 = 0;
/// The `ioctl` that comes before a `close` by a process which has called `exit` with a status other than 0.
pub const IS_LEAVING: u32 = (b'w' as u32) << 8 | 0xf1;
/// The `ioctl` that comes before a descriptor is put into a socket. It takes 1 as an `i32`, or -1 to take that back.
pub const IS_SENT: u32 = 1 << 30 | 4 << 16 | (b'w' as u32) << 8 | 0xf2;

/// The extended attribute, of the directory where a walk begins, that announces a `mkdir`. The path
/// follows in its name. `EEXIST` says that the directory exists. Otherwise its one byte counts the names that come
/// after the first missing one. If there are none, that call may fail with [`POSTPONED`].
pub const WILL_MKDIR: &[u8] = b"user.weir.mkdir2:";
/// `EINPROGRESS`. Nothing has been made yet.
pub const POSTPONED: i32 = 115;
/// The attribute, of any directory, that makes the folder which the thread's `mkdir` was kept from making.
/// It gives that call's error, or `ENODATA` if there was no such call. If it gives none, the thread is to repeat
/// its `mkdir`, or else to ask this again: until then the folder is hidden from it.
pub const FINISH_MKDIR: &CStr = c"user.weir.mkdir2";

/// As [`WILL_MKDIR`], for a create. Three octal digits of its mode come before the path. If it exists, the thread's
/// next `open` makes the file even without `O_CREAT`. Unless that opens a file of the mount, it must ask for this name alone.
/// `ENOENT` says that a folder on the way is missing.
pub const WILL_CREATE: &[u8] = b"user.weir.create:";

/// With a server's process id after it, the abstract socket that hands out its memory.
pub const SOCKET_PREFIX: &str = "weir-memory-";

/// Where a program finds some of a server's memory: `/proc/PID/fd/FD`, which only its user can open.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Address {
    pub pid: u64,
    pub fd: u64,
    /// Tells the memory from whatever that path means in another process namespace.
    pub inode: u64,
    pub bytes: u64,
}

/// The argument of an `ioctl`.
///
/// # Safety
/// It must have no padding, and any bytes must make one.
pub unsafe trait Words: Copy {
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        // SAFETY: the length is right.
        (bytes.len() == size_of::<Self>())
            .then(|| unsafe { bytes.as_ptr().cast::<Self>().read_unaligned() })
    }

    fn as_bytes(&self) -> &[u8] {
        // SAFETY: all its bytes are set.
        unsafe { core::slice::from_raw_parts((&raw const *self).cast(), size_of::<Self>()) }
    }
}

#[cfg(not(preloaded))]
impl Address {
    pub fn to_bytes(self) -> Vec<u8> {
        [self.pid, self.fd, self.inode, self.bytes].map(u64::to_ne_bytes).concat()
    }
}

#[cfg(preloaded)]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo<'_>) -> ! {
    sys::abort()
}
