//! Asking the kernel, from any thread, whether a link's socket is waiting for this end.

use std::os::fd::{BorrowedFd, RawFd};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

#[derive(Default)]
pub struct Probe(Mutex<Option<RawFd>>);

/// It must be dropped before the socket is.
pub struct Attached<'a>(&'a Probe);

impl Probe {
    pub fn attach(&self, socket: RawFd) -> Attached<'_> {
        *self.0.lock() = Some(socket);
        Attached(self)
    }

    /// Whether it has bytes to be read, or room for those that this end `has_to_send`.
    pub fn is_ready(&self, has_to_send: bool) -> bool {
        let wanted = if has_to_send { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
        self.0.lock().is_some_and(|socket| {
            // SAFETY: it is open while it is attached, and the lock keeps it attached.
            let socket = unsafe { BorrowedFd::borrow_raw(socket) };
            poll(&mut [PollFd::new(&socket, wanted)], Some(&Timespec::default())) == Ok(1)
        })
    }
}

impl Drop for Attached<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_socket_waits_for_this_end_unless_it_is_full_and_has_nothing_to_read() {
        let ((mut ours, mut theirs), probe) = (UnixStream::pair().unwrap(), Probe::default());
        let _attached = probe.attach(ours.as_raw_fd());
        assert_eq!([false, true].map(|it| probe.is_ready(it)), [false, true]);
        ours.set_nonblocking(true).unwrap();
        while ours.write(&[0; 4096]).is_ok() {}
        assert!(!probe.is_ready(true));
        theirs.write_all(b"x").unwrap();
        assert!(probe.is_ready(false));
    }
}
