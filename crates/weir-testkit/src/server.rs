//! A server's process, which is never mistaken for a later one with the same id.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// The default stands for none, and has the id 0.
#[derive(Clone, Default)]
pub(crate) struct Server {
    pub pid: u32,
    pidfd: Option<Arc<OwnedFd>>,
}

impl Server {
    pub fn new(pid: u32) -> Self {
        let open = |pid| pidfd_open(pid, PidfdFlags::empty()).ok();
        Self { pid, pidfd: Pid::from_raw(pid.cast_signed()).and_then(open).map(Arc::new) }
    }

    /// Returns whether it was there to get the signal.
    pub fn signal(&self, signal: Signal) -> bool {
        self.pidfd.as_ref().is_some_and(|pidfd| pidfd_send_signal(pidfd, signal).is_ok())
    }

    /// Whether it has no thread left.
    pub fn has_ended(&self) -> bool {
        self.pidfd.as_ref().is_none_or(|pidfd| {
            poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
        })
    }
}
