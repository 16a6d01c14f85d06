//! The signals that stop a server, and who sent them.

use std::sync::atomic::{AtomicI32, Ordering};

use futures_util::future::select_all;
use nix::sys::signal::Signal::{self, SIGHUP, SIGINT, SIGTERM};
use tokio::signal::unix;

use crate::task::supervise::is_ignored;
use crate::text;

/// The process that sent the latest one. It is 0 for the kernel, and for a process outside this pid namespace.
static SENDER: AtomicI32 = AtomicI32::new(0);

pub(super) struct StopSignals(Vec<(Signal, unix::Signal)>);

impl StopSignals {
    /// Under `nohup`, SIGHUP stays ignored.
    pub fn listen() -> std::io::Result<Self> {
        let listen = |signal: Signal| {
            // SAFETY: the handler only stores a number. The kernel fills the sender in, or zeroes it.
            unsafe {
                signal_hook_registry::register_sigaction(signal as i32, |info| {
                    SENDER.store(info.si_pid(), Ordering::SeqCst)
                })?
            };
            // Handlers run in the order of their registration, so the sender is stored before tokio wakes.
            Ok((signal, unix::signal((signal as i32).into())?))
        };
        let hangup = (!is_ignored(libc::SIGHUP)).then_some(SIGHUP);
        [SIGTERM, SIGINT].into_iter().chain(hangup).map(listen).collect::<Result<_, _>>().map(Self)
    }

    /// Waits for one, and logs it with its sender.
    pub async fn next(&mut self) {
        let arrivals = self.0.iter_mut().map(|(_, stream)| Box::pin(stream.recv()));
        let nth = select_all(arrivals).await.1;
        tracing::info!("this server was sent {} by {}", self.0[nth].0, sender());
    }
}

/// This gives a name and no command line, since reading that could wait for a process that hangs in the mount.
fn sender() -> String {
    let pid = SENDER.load(Ordering::SeqCst);
    match procfs::process::Process::new(pid).and_then(|process| process.stat()) {
        _ if pid == 0 => "the kernel, or a process outside its pid namespace".into(),
        Ok(stat) => {
            format!("process {pid} ({}), a child of {}", text::printable(&stat.comm), stat.ppid)
        }
        Err(_) => format!("process {pid}"),
    }
}
