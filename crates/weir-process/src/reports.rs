//! Processes' statuses as others report them, for kernels before 6.15, which keep none.
//!
//! `weir run` reports those that it reaps. The kernel reports every exit on the host: to root, and
//! since 6.6 to any user, but not into a container.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};

use dashmap::DashMap;
use procfs::KernelVersion;
use rustix::io::Errno;
use rustix::net::netlink::{CONNECTOR, SocketAddrNetlink};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

/// A message starts with the headers of netlink and of its connector, in this many 32-bit words.
const HEADER_WORDS: usize = 9;

/// By process id.
static AWAITED: LazyLock<DashMap<u32, Arc<Told>>> = LazyLock::new(DashMap::new);

#[derive(Default)]
struct Told {
    status: OnceLock<ExitStatus>,
    /// Its first thread has ended with 0, which others may outlive.
    first_ended_well: AtomicBool,
}

/// What has been learnt of one process's status.
pub(super) struct Report(u32, Arc<Told>);

impl Report {
    pub fn on(pid: u32) -> Self {
        Self(pid, AWAITED.entry(pid).insert(Arc::default()).clone())
    }

    pub fn settle(&self, status: ExitStatus) {
        let _ = self.1.status.set(status);
    }

    pub fn status(&self, has_ended: bool) -> Option<ExitStatus> {
        let ended_well = has_ended && self.1.first_ended_well.load(SeqCst);
        self.1.status.get().copied().or(ended_well.then(ExitStatus::default))
    }
}

impl Drop for Report {
    fn drop(&mut self) {
        AWAITED.remove_if(&self.0, |_, told| Arc::ptr_eq(told, &self.1));
    }
}

/// Takes the wait status that a process's parent got.
pub fn reaped(pid: u32, status: i32) {
    AWAITED.get(&pid).map(|told| told.status.set(ExitStatus::from_raw(status)));
}

/// Has the kernel report exits from now on, if it keeps no statuses.
pub fn listen() -> io::Result<()> {
    if KernelVersion::current().map_err(io::Error::other)? >= KernelVersion::new(6, 15, 0) {
        return Ok(());
    }
    let socket = subscribe()?;
    let hear = move || while matches!(hear(&socket), Ok(()) | Err(Errno::INTR | Errno::NOBUFS)) {};
    std::thread::Builder::new().name("weir-exits".into()).spawn(hear).map(drop)
}

fn subscribe() -> rustix::io::Result<OwnedFd> {
    let (family, flags) = (AddressFamily::NETLINK, SocketFlags::CLOEXEC);
    let socket = rustix::net::socket_with(family, SocketType::DGRAM, flags, Some(CONNECTOR))?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 1 << 20)?;
    rustix::net::bind(&socket, &SocketAddrNetlink::new(0, libc::CN_IDX_PROC))?;
    let netlink = [4 * (HEADER_WORDS as u32 + 1), libc::NLMSG_DONE as u32, 0, 0];
    let connector = [libc::CN_IDX_PROC, libc::CN_VAL_PROC, 0, 0, 4];
    let words = netlink.into_iter().chain(connector).chain([libc::PROC_CN_MCAST_LISTEN]);
    let request = Vec::from_iter(words.flat_map(u32::to_ne_bytes));
    rustix::net::send(&socket, &request, SendFlags::empty())?;
    Ok(socket)
}

fn hear(socket: &OwnedFd) -> rustix::io::Result<()> {
    let mut message = [[0; 4]; HEADER_WORDS + 7];
    let (.., from) = rustix::net::recvfrom(socket, message.as_flattened_mut(), RecvFlags::empty())?;
    let from = from.and_then(|from| SocketAddrNetlink::try_from(from).ok());
    let [.., kind, _cpu, _time, _, thread, process, status] = message.map(u32::from_ne_bytes);
    if from.is_some_and(|from| from.pid() == 0) && kind == libc::PROC_EVENT_EXIT {
        thread_ended(thread, process, status.cast_signed());
    }
    Ok(())
}

fn thread_ended(thread: u32, process: u32, status: i32) {
    if status != 0 {
        reaped(process, status);
    } else if let Some(told) = AWAITED.get(&process).filter(|_| thread == process) {
        told.first_ended_well.store(true, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_thread_that_leaves_early_does_not_speak_for_its_process() {
        let report = Report::on(7);
        thread_ended(8, 7, 0);
        assert_eq!(report.status(true), None);
        thread_ended(7, 7, 0);
        assert_eq!(report.status(false), None);
        assert!(report.status(true).unwrap().success());
        thread_ended(9, 7, libc::SIGKILL);
        assert_eq!(report.status(true).unwrap().signal(), Some(libc::SIGKILL));
    }
}
