//! How a process is ending. The kernel closes a killed process's files just as `close` would.

use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use procfs::process::{Stat, StatFlags};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{descriptors, parsed};

/// What can be seen of a thread's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Running,
    /// It is on its way out, or a zombie. This is its whole process's status.
    With(ExitStatus),
    /// The same, for a program that the server may not inspect. Its flags still show a signal.
    Hidden {
        is_killed: bool,
    },
    /// It is gone, or `/proc` does not show it.
    Unseen,
}

/// A thread's `statm`. It takes several times longer to open than to read.
pub struct Memory(File);

impl Memory {
    fn of(tid: u32) -> Option<Self> {
        File::open(format!("/proc/{tid}/task/{tid}/statm")).ok().map(Self)
    }

    pub fn to_keep(tid: u32) -> Option<Self> {
        Self::of(tid).filter(|memory| descriptors::is_spare(&memory.0))
    }

    /// False once the thread is on its way out.
    pub fn is_there(&self) -> Option<bool> {
        let mut start = [0; 2];
        self.0.read_exact_at(&mut start, 0).ok()?;
        Some(start != *b"0 ")
    }
}

pub fn of(tid: u32) -> Exit {
    // A thread gives up its memory before its files. One without memory cannot be in `exec`,
    // which makes `stat` safe to read.
    match Memory::of(tid).and_then(|memory| memory.is_there()) {
        Some(true) => return Exit::Running,
        Some(false) => {}
        None => return Exit::Unseen,
    }
    // This comes first, as it cannot be told of a process that has been reaped meanwhile.
    let is_private = is_private(tid);
    // The last thread closes the files, and it may have been leaving with a status of its own when
    // the process was killed. This path, unlike the one under `task`, has the process's.
    let Ok(stat) = parsed::<Stat>(&format!("/proc/{tid}/stat")) else { return Exit::Unseen };
    let flags = StatFlags::from_bits_truncate(stat.flags);
    match stat.exit_code {
        _ if !flags.contains(StatFlags::PF_EXITING) => Exit::Running,
        Some(0) if is_private => Exit::Hidden { is_killed: flags.contains(StatFlags::PF_SIGNALED) },
        status => status.map_or(Exit::Unseen, |status| Exit::With(ExitStatus::from_raw(status))),
    }
}

/// Whether `stat` shows this server a status of 0 whatever the real one is, as it does for another
/// user's process. This link is guarded by the same check, and refuses instead.
fn is_private(tid: u32) -> bool {
    std::fs::read_link(format!("/proc/{tid}/root"))
        .is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied)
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
