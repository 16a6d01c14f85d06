//! A worker's [runners](crate::task::runner). Each is started when no other is free, and dies with the worker.

use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::ExitStatus;

use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use rustix::process::{
    Resource, Rlimit, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal,
    setrlimit,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::broadcast;

use crate::task::runner::Order;
use crate::task::to_line;

/// More than can come between two turns of the worker's one thread.
const SIGNALS_QUEUED: usize = 256;

pub struct Runners {
    /// `weir` itself.
    program: PathBuf,
    arguments: Vec<OsString>,
    /// The commands get this back. The worker needs two descriptors for each runner.
    file_limit: Rlimit,
    most_idle: usize,
    idle: Vec<Runner>,
    busy: FuturesUnordered<LocalBoxFuture<'static, (Order, io::Result<ExitStatus>, Runner)>>,
    signals: broadcast::Sender<i32>,
}

struct Runner {
    child: Child,
    socket: UnixStream,
}

impl Runners {
    /// `arguments` are those of `weir run`. It keeps as many idle ones as there are `slots`.
    pub fn new(arguments: Vec<OsString>, slots: u32) -> io::Result<Self> {
        let (program, signals) = (std::env::current_exe()?, broadcast::Sender::new(SIGNALS_QUEUED));
        let (idle, busy) = Default::default();
        let file_limit = getrlimit(Resource::Nofile);
        crate::host::raise_file_limit();
        Ok(Self { program, arguments, file_limit, most_idle: slots as usize, idle, busy, signals })
    }

    pub fn are_idle(&self) -> bool {
        self.busy.is_empty()
    }

    pub fn start(&mut self, order: Order) -> io::Result<()> {
        let alive = |mut it: Runner| matches!(it.child.try_wait(), Ok(None)).then_some(it);
        let idle = std::iter::from_fn(|| self.idle.pop()).find_map(alive);
        let mut runner = idle.map_or_else(|| self.spawn(), Ok)?;
        let (line, signals) = (to_line(&order)?, self.signals.subscribe());
        self.busy.push(Box::pin(async move {
            let status = runner.carry_out(&line, signals).await;
            (order, status, runner)
        }));
        Ok(())
    }

    /// Waits for the end of an attempt, if any runs. It can be cancelled.
    pub async fn next_end(&mut self) -> Option<(Order, io::Result<ExitStatus>)> {
        let (order, status, runner) = self.busy.next().await?;
        if runner.child.id().is_some() && self.idle.len() < self.most_idle {
            self.idle.push(runner);
        }
        Some((order, status))
    }

    /// Signals those that run an attempt.
    pub fn signal(&self, signal: i32) {
        _ = self.signals.send(signal);
    }

    /// For when their connections to the server are of no more use.
    pub fn kill(&mut self) {
        self.idle.clear();
        self.signal(libc::SIGKILL);
    }

    fn spawn(&self) -> io::Result<Runner> {
        let (socket, theirs) = std::os::unix::net::UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let (socket, worker, file_limit) =
            (UnixStream::from_std(socket)?, getpid(), self.file_limit);
        let prepare = move || {
            setrlimit(Resource::Nofile, file_limit)?;
            set_parent_process_death_signal(Some(Signal::KILL))?;
            (getppid() == Some(worker)).then_some(()).ok_or(io::ErrorKind::Interrupted.into())
        };
        let mut run = Command::new(&self.program);
        run.arg("run").args(&self.arguments).stdin(OwnedFd::from(theirs));
        // SAFETY: `prepare` makes three system calls, and neither allocates nor locks.
        Ok(Runner { child: unsafe { run.pre_exec(prepare) }.spawn()?, socket })
    }
}

impl Runner {
    async fn carry_out(
        &mut self,
        line: &[u8],
        mut signals: broadcast::Receiver<i32>,
    ) -> io::Result<ExitStatus> {
        let pid = self.child.id();
        let ended = async {
            let _ = self.socket.write_all(line).await;
            match self.socket.read_u8().await {
                Ok(_) => Ok(ExitStatus::default()),
                Err(_) => self.child.wait().await,
            }
        };
        let mut ended = std::pin::pin!(ended);
        loop {
            tokio::select! {
                biased;
                status = &mut ended => return status,
                signal = signals.recv() => if let Some((pid, signal)) = pid.zip(signal.ok()) {
                    // SAFETY: it takes no pointer, and the child has not been collected.
                    unsafe { libc::kill(pid.cast_signed(), signal) };
                },
            }
        }
    }
}
