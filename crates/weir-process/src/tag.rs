//! A number that a process passes on to its children: its soft `RLIMIT_LOCKS`, or where a site has
//! set a hard limit on that, its `RLIMIT_RTTIME` or `RLIMIT_RSS`. A tag is too large to limit anything.

use std::io;
use std::ptr::{null, null_mut};

pub(crate) type Resource = libc::__rlimit_resource_t;

/// Those of the three that have no hard limit, with their soft ones. The first is for the tag.
pub(crate) fn places(pid: u32) -> impl Iterator<Item = io::Result<(Resource, u64)>> {
    let all = [libc::RLIMIT_LOCKS, libc::RLIMIT_RTTIME, libc::RLIMIT_RSS];
    all.into_iter().filter_map(move |resource| {
        // To the kernel, 0 is this process.
        if pid == 0 {
            return Some(Err(io::Error::from_raw_os_error(libc::ESRCH)));
        }
        let mut limits = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the call only fills in `limits`.
        if unsafe { libc::prlimit(pid as i32, resource, null(), &mut limits) } != 0 {
            return Some(Err(io::Error::last_os_error()));
        }
        (limits.rlim_max == libc::RLIM_INFINITY).then_some(Ok((resource, limits.rlim_cur)))
    })
}

/// For one of a process's [`places`].
pub(crate) fn set_soft_limit(pid: u32, resource: Resource, limit: u64) -> io::Result<()> {
    let limits = libc::rlimit { rlim_cur: limit, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: the call only reads `limits`.
    let result = unsafe { libc::prlimit(pid as i32, resource, &limits, null_mut()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn place(pid: u32) -> io::Result<(Resource, u64)> {
    let no_room = "there are hard limits on file locks, real time and resident memory";
    places(pid).next().unwrap_or_else(|| Err(io::Error::other(no_room)))
}

pub fn get(pid: u32) -> io::Result<u64> {
    Ok(place(pid)?.1)
}

pub fn set(pid: u32, tag: u64) -> io::Result<()> {
    set_soft_limit(pid, place(pid)?.0, tag)
}
