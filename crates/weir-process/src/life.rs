//! Whether one process is running, and how it ended.

use std::os::fd::{AsFd, OwnedFd};
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::unix::AsyncFd;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

use super::exit::{self, Exit, Memory};

/// How often a process is looked for when no descriptor can be spared to watch it.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long a hidden program's parent gets to reap it, after which Linux 6.15 shows its status.
const REAPED_WITHIN: Duration = Duration::from_secs(1);

pub struct Life {
    pid: u32,
    /// Both are closed at its end. The files that it wrote may go on growing for hours.
    pidfd: Mutex<Option<Arc<AsyncFd<OwnedFd>>>>,
    /// Its first thread's, once it has closed a file that it wrote.
    memory: Mutex<Option<Memory>>,
    /// Kernels before 6.15 keep no record of it.
    status: OnceLock<ExitStatus>,
    seems_killed: AtomicBool,
    /// Nothing more will be learnt, and its number may be another process's.
    recorded: SetOnce<()>,
}

impl Life {
    pub fn of(pid: u32) -> Self {
        let (memory, status, seems_killed, recorded) = Default::default();
        let pidfd = exit::watch(pid).map(Arc::new).into();
        Self { pid, pidfd, memory, status, seems_killed, recorded }
    }

    /// For a thread that is waiting for this mount.
    pub fn of_thread(&self, tid: u32) -> Exit {
        if tid == self.pid {
            let memory = &mut *self.memory.lock();
            *memory = memory.take().or_else(|| Memory::to_keep(tid));
            if memory.as_ref().and_then(Memory::is_there) == Some(true) {
                return Exit::Running;
            }
        }
        let exit = exit::of(tid);
        match exit {
            Exit::With(status) => drop(self.status.set(status)),
            // A thread that another's `exit` has ended shows a signal too, and is seldom the first.
            Exit::Hidden { is_killed: true } if tid == self.pid => {
                self.seems_killed.store(true, Relaxed);
            }
            _ => {}
        }
        exit
    }

    pub fn now(&self) -> Exit {
        let known = || {
            let reaped = || exit::reaped(self.pidfd.lock().as_ref()?.as_fd());
            self.status.get().copied().or_else(reaped).map(Exit::With)
        };
        match known() {
            Some(exit) => exit,
            None if self.recorded.initialized() => Exit::Unseen,
            None => match exit::of(self.pid) {
                Exit::Unseen => known().unwrap_or(Exit::Unseen),
                exit => exit,
            },
        }
    }

    pub fn is_running(&self) -> bool {
        self.now() == Exit::Running
    }

    /// If it is exiting or has exited, and that can be seen.
    pub fn status(&self) -> Option<ExitStatus> {
        if let Exit::With(status) = self.now() { Some(status) } else { None }
    }

    /// All that is known of a hidden program, where its status never is.
    pub fn seems_killed(&self) -> bool {
        self.seems_killed.load(Relaxed)
    }

    pub async fn exited(&self) {
        let pidfd = self.pidfd.lock().clone();
        match pidfd {
            Some(pidfd) => drop(pidfd.readable().await),
            None => {
                while super::is_thread_of(self.pid, self.pid) {
                    sleep(LOOK_EVERY).await;
                }
            }
        }
    }

    /// Keeps the status of a process that has exited, and closes its descriptors.
    pub async fn record_end(&self) {
        let deadline = Instant::now() + REAPED_WITHIN;
        while matches!(self.now(), Exit::Hidden { .. }) && Instant::now() < deadline {
            sleep(Duration::from_millis(2)).await;
        }
        self.status().map(|status| self.status.set(status));
        let _ = self.recorded.set(());
        (*self.pidfd.lock(), *self.memory.lock()) = (None, None);
    }

    pub async fn recorded(&self) {
        self.recorded.wait().await;
    }
}
