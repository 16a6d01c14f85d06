//! A number that a process passes on to its children: its soft `RLIMIT_LOCKS`, or where a site has
//! set a hard limit on that, its `RLIMIT_RTTIME` or `RLIMIT_RSS`. A tag is too large to limit anything.

use std::io;
use std::ptr::{null, null_mut};

/// The first limit that has room for a tag, with its values.
fn limits(pid: u32) -> io::Result<(libc::__rlimit_resource_t, libc::rlimit)> {
    // To the kernel, 0 is this process.
    if pid == 0 {
        return Err(io::Error::from_raw_os_error(libc::ESRCH));
    }
    for resource in [libc::RLIMIT_LOCKS, libc::RLIMIT_RTTIME, libc::RLIMIT_RSS] {
        let mut limits = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the call only fills in `limits`.
        if unsafe { libc::prlimit(pid as i32, resource, null(), &mut limits) } != 0 {
            return Err(io::Error::last_os_error());
        } else if limits.rlim_max == libc::RLIM_INFINITY {
            return Ok((resource, limits));
        }
    }
    Err(io::Error::other("there are hard limits on file locks, real time and resident memory"))
}

pub fn get(pid: u32) -> io::Result<u64> {
    Ok(limits(pid)?.1.rlim_cur)
}

pub fn set(pid: u32, tag: u64) -> io::Result<()> {
    let (resource, limits) = limits(pid)?;
    let limits = libc::rlimit { rlim_cur: tag, ..limits };
    // SAFETY: the call only reads `limits`.
    let result = unsafe { libc::prlimit(pid as i32, resource, &limits, null_mut()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
