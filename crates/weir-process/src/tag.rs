//! A number that a process passes on to its children: its soft `RLIMIT_LOCKS`.

use std::io;
use std::ptr::{null, null_mut};

fn limits(pid: u32) -> io::Result<libc::rlimit> {
    // To the kernel, 0 is this process.
    if pid == 0 {
        return Err(io::Error::from_raw_os_error(libc::ESRCH));
    }
    let mut limits = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call only fills in `limits`.
    let result = unsafe { libc::prlimit(pid as i32, libc::RLIMIT_LOCKS, null(), &mut limits) };
    if result == 0 { Ok(limits) } else { Err(io::Error::last_os_error()) }
}

pub fn get(pid: u32) -> io::Result<u64> {
    Ok(limits(pid)?.rlim_cur)
}

pub fn set(pid: u32, tag: u64) -> io::Result<()> {
    let limits = libc::rlimit { rlim_cur: tag, ..limits(pid)? };
    // SAFETY: the call only reads `limits`.
    let result = unsafe { libc::prlimit(pid as i32, libc::RLIMIT_LOCKS, &limits, null_mut()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
