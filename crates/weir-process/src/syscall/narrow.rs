//! The calls of 32-bit programs, which have numbers of their own.

use libc::c_long;
use procfs::process::Stat;

use super::Raw;

const ADDRESSES: std::ops::Range<u64> = 1..1 << 32;
/// From here on, all of Linux's tables agree.
const FIRST_COMMON: c_long = 424;

/// The same call as a 64-bit program would make it.
pub(super) fn as_native(tid: u32, call: Raw) -> Raw {
    // Any program may put a thread's stack that low, but the kernel chooses its first.
    let is_narrow = || {
        let stat = crate::parsed::<Stat>(&format!("/proc/{tid}/task/{tid}/stat"));
        stat.is_ok_and(|stat| ADDRESSES.contains(&stat.startstack))
    };
    match (0..FIRST_COMMON).contains(&call.number) && ADDRESSES.contains(&call.stack) && is_narrow()
    {
        true => Raw { number: native_number(call), ..call },
        false => call,
    }
}

#[cfg(target_arch = "x86_64")]
fn native_number(call: Raw) -> c_long {
    const SOCKETCALL_BIND: u64 = 2;
    /// A call that nothing here needs to tell from others.
    const OTHER: c_long = c_long::MAX;
    match call.number {
        3 => libc::SYS_read,
        4 => libc::SYS_write,
        5 => libc::SYS_open,
        8 => libc::SYS_creat,
        9 => libc::SYS_link,
        10 => libc::SYS_unlink,
        14 => libc::SYS_mknod,
        38 => libc::SYS_rename,
        39 => libc::SYS_mkdir,
        40 => libc::SYS_rmdir,
        83 => libc::SYS_symlink,
        85 => libc::SYS_readlink,
        102 if call.arguments[0] == SOCKETCALL_BIND => libc::SYS_bind,
        106 | 195 => libc::SYS_stat,
        146 => libc::SYS_writev,
        180 => libc::SYS_pread64,
        181 => libc::SYS_pwrite64,
        230 => libc::SYS_lgetxattr,
        248 => libc::SYS_io_submit,
        295 => libc::SYS_openat,
        296 => libc::SYS_mkdirat,
        297 => libc::SYS_mknodat,
        300 => libc::SYS_newfstatat,
        301 => libc::SYS_unlinkat,
        302 => libc::SYS_renameat,
        303 => libc::SYS_linkat,
        304 => libc::SYS_symlinkat,
        305 => libc::SYS_readlinkat,
        334 => libc::SYS_pwritev,
        353 => libc::SYS_renameat2,
        361 => libc::SYS_bind,
        379 => libc::SYS_pwritev2,
        383 => libc::SYS_statx,
        _ => OTHER,
    }
}

/// The call counts as unknown.
#[cfg(not(target_arch = "x86_64"))]
fn native_number(_: Raw) -> c_long {
    -1
}
