//! Whether anything is written to a task's standard input, if that is a pipe and was empty at its start.
//!
//! A launcher gives every task such a pipe, and so does a program that feeds it later. The task may take the bytes
//! at once, so no look at the pipe can tell. But the kernel signals each write, and the last writer's close.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use nix::sys::signalfd::siginfo;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};

const F_SETSIG: libc::c_int = 10;
const POLL_IN: i32 = 1;

pub struct Watch {
    /// Opened anew, so that the task's own descriptor keeps its flags.
    _pipe: OwnedFd,
    signals: u32,
}

impl Watch {
    /// `None` if it has bytes already, or cannot be opened anew, as a socket or another user's pipe.
    /// This process must have blocked its signals.
    pub fn begin() -> Option<Self> {
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let pipe = rustix::fs::open("/proc/self/fd/0", flags, Mode::empty()).ok()?;
        // A real-time signal is queued, so a write and a close stay two.
        let settings = [
            (F_SETSIG, libc::SIGRTMAX()),
            (libc::F_SETOWN, std::process::id().cast_signed()),
            (libc::F_SETFL, libc::O_NONBLOCK | libc::O_ASYNC),
        ];
        // SAFETY: these commands take no pointer.
        let set = |(command, value): (_, i32)| unsafe { libc::fcntl(pipe.as_raw_fd(), command, value) } == 0;
        (settings.into_iter().all(set) && !has_bytes()).then_some(Self { _pipe: pipe, signals: 0 })
    }

    /// Takes one of its signals, and says whether there has been a write.
    pub fn hear(&mut self) -> bool {
        self.signals += 1;
        self.signals > 1 || !events().contains(PollFlags::HUP)
    }
}

/// Whether standard input is a pipe or a socket that has bytes, or may get some.
pub fn may_be_fed() -> bool {
    let has_ended = events().intersects(PollFlags::HUP | PollFlags::RDHUP);
    super::output::is_pipe(rustix::stdio::stdin()) && (!has_ended || has_bytes())
}

fn has_bytes() -> bool {
    rustix::io::ioctl_fionread(io::stdin()).is_ok_and(|bytes| bytes > 0)
}

/// Whether a [`Watch`] has caused this signal. `SIGIO` comes in its place once the queue is full.
pub fn is_from_watch(info: &siginfo) -> bool {
    [(libc::SIGRTMAX(), POLL_IN), (libc::SIGIO, libc::SI_KERNEL)]
        .contains(&(info.ssi_signo.cast_signed(), info.ssi_code))
}

fn events() -> PollFlags {
    let input = io::stdin();
    let mut watched = [PollFd::new(&input, PollFlags::IN | PollFlags::RDHUP)];
    poll(&mut watched, Some(&Timespec::default()))
        .map_or(PollFlags::empty(), |_| watched[0].revents())
}
