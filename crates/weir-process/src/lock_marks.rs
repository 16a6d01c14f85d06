//! A mark on each process that holds a lock in a mount, for the server that follows a crash.
//!
//! It is the soft `RLIMIT_RSS`, which Linux does not enforce. Children inherit that, so a mark is made
//! from its process's id, and is none on any other.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::ptr::{null, null_mut};

/// No real limit is as large.
const LEAST_MARK: u64 = 1 << 62;

/// The marks of one mount.
#[derive(Clone, Copy)]
pub struct LockMarks(u64);

impl LockMarks {
    pub fn new(mountpoint: &Path) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(mountpoint))
    }

    fn mark_for(self, pid: u32) -> u64 {
        LEAST_MARK | BuildHasherDefault::<DefaultHasher>::new().hash_one((self.0, pid)) >> 2
    }

    /// A real limit is left alone, and so is a [tag](crate::tag), where the site leaves it no other place.
    pub fn set(self, pid: u32) {
        let has_room = |resource| soft_limit(pid, resource).is_some();
        if (has_room(libc::RLIMIT_LOCKS) || has_room(libc::RLIMIT_RTTIME))
            && soft_limit(pid, libc::RLIMIT_RSS) >= Some(LEAST_MARK)
        {
            set_soft_limit(pid, self.mark_for(pid));
        }
    }

    pub fn clear(self, pid: u32) {
        if self.is_on(pid) {
            set_soft_limit(pid, libc::RLIM_INFINITY);
        }
    }

    pub fn is_on(self, pid: u32) -> bool {
        soft_limit(pid, libc::RLIMIT_RSS) == Some(self.mark_for(pid))
    }

    pub fn marked(self) -> Vec<u32> {
        let all = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = all.filter_map(|it| it.file_name().to_str()?.parse().ok());
        pids.filter(|&pid| self.is_on(pid)).collect()
    }
}

/// `None` if there is a hard one. To the kernel, 0 is this process.
fn soft_limit(pid: u32, resource: libc::__rlimit_resource_t) -> Option<u64> {
    let mut limits = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call only fills in `limits`.
    let is_read =
        pid != 0 && unsafe { libc::prlimit(pid as i32, resource, null(), &mut limits) } == 0;
    (is_read && limits.rlim_max == libc::RLIM_INFINITY).then_some(limits.rlim_cur)
}

fn set_soft_limit(pid: u32, limit: u64) {
    let limits = libc::rlimit { rlim_cur: limit, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: the call only reads `limits`.
    unsafe { libc::prlimit(pid as i32, libc::RLIMIT_RSS, &limits, null_mut()) };
}
