//! How a process is ending. The kernel closes a killed process's files just as `close` would.

use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::proc_file;

const PF_EXITING: u64 = 4;

/// A thread that is gone, or that `/proc` does not show.
pub struct Unseen;

/// A thread's `statm`. It takes several times longer to open than to read.
pub struct Memory(File);

impl Memory {
    pub fn of(tid: u32) -> Option<Self> {
        File::open(format!("/proc/{tid}/task/{tid}/statm")).ok().map(Self)
    }

    /// False once the thread is on its way out.
    pub fn is_there(&self) -> Result<bool, Unseen> {
        let mut start = [0; 2];
        self.0.read_exact_at(&mut start, 0).map_err(|_| Unseen)?;
        Ok(start != *b"0 ")
    }
}

/// The status that this thread is exiting with, or `None` if it is running.
pub fn exiting(tid: u32) -> Result<Option<ExitStatus>, Unseen> {
    // A thread gives up its memory before its files. One without memory cannot be in `exec`,
    // which makes `stat` safe to read.
    if Memory::of(tid).ok_or(Unseen)?.is_there()? {
        return Ok(None);
    }
    let (flags, status) = proc_file(tid, "stat").as_deref().and_then(parse_stat).ok_or(Unseen)?;
    let is_exiting = flags & PF_EXITING != 0;
    if is_exiting && status == 0 && is_private(tid) {
        return Err(Unseen);
    }
    Ok(is_exiting.then(|| ExitStatus::from_raw(status)))
}

/// Whether `stat` shows this server a status of 0 whatever the real one is, as it does for another
/// user's process. This link is guarded by the same check, and refuses instead.
fn is_private(tid: u32) -> bool {
    std::fs::read_link(format!("/proc/{tid}/root"))
        .is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied)
}

/// The flags and the exit code.
fn parse_stat(stat: &str) -> Option<(u64, i32)> {
    // The fields after the program's name are numbered from 3 in proc(5).
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split_whitespace().collect();
    Some((fields.get(9 - 3)?.parse().ok()?, fields.get(52 - 3)?.parse().ok()?))
}

/// A pidfd, which becomes readable when the process has exited.
pub fn watch(pid: u32) -> Option<AsyncFd<OwnedFd>> {
    let pidfd = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok()?;
    // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces it.
    unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE) }.ok()
}

/// The status of a process that its parent has reaped. It needs Linux 6.15.
pub fn reaped(pidfd: BorrowedFd<'_>) -> Option<ExitStatus> {
    #[repr(C)]
    struct Info {
        mask: u64,
        unused: [u32; 13],
        status: i32,
    }
    const EXIT: u64 = 1 << 3;
    const GET_INFO: libc::Ioctl = libc::_IOWR::<Info>(0xFF, 11);
    let mut info = Info { mask: EXIT, unused: [0; 13], status: 0 };
    // SAFETY: the request's number carries the size of `Info`, and the kernel writes no more.
    let done = unsafe { libc::ioctl(pidfd.as_raw_fd(), GET_INFO, &raw mut info) };
    (done == 0 && info.mask & EXIT != 0).then(|| ExitStatus::from_raw(info.status))
}

/// A clause such as "was killed by signal 9", or `None` for success.
pub fn mishap(status: ExitStatus) -> Option<String> {
    match (status.signal(), status.code()) {
        (Some(signal), _) => Some(format!("was killed by signal {signal}")),
        (None, Some(0) | None) => None,
        (None, Some(code)) => Some(format!("exited with status {code}")),
    }
}
