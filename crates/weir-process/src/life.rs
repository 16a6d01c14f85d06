//! Whether one process is running, and how it ended.

use std::os::fd::{AsFd, OwnedFd};
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::unix::AsyncFd;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

use super::descriptors;
use super::exit::{self, Exit, Memory};
use super::reports::Report;

/// How often a process is looked for when no descriptor can be spared to watch it.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long after a process's end its status is waited for. A hidden program's needs its parent to reap it.
const KNOWN_WITHIN: Duration = Duration::from_secs(1);

pub struct Life {
    pid: u32,
    /// Both are closed once its end is known. The files that it wrote may go on growing for hours.
    pidfd: Mutex<Option<Arc<AsyncFd<OwnedFd>>>>,
    /// Its first thread's, once it has closed a file that it wrote.
    memory: Mutex<Option<Memory>>,
    report: Report,
    seems_killed: AtomicBool,
    /// It has ended, and its number may be another process's.
    recorded: SetOnce<()>,
}

impl Life {
    pub fn of(pid: u32) -> Self {
        let (memory, seems_killed, recorded) = Default::default();
        let pidfd = exit::watch(pid).filter(|new| descriptors::is_spare(new)).map(Arc::new).into();
        Self { pid, pidfd, memory, report: Report::on(pid), seems_killed, recorded }
    }

    /// A file's fate will depend on its status, so it is watched even if descriptors are getting short.
    pub fn will_need_status(&self) {
        let pidfd = &mut *self.pidfd.lock();
        if pidfd.is_none() && !self.recorded.initialized() {
            let new = exit::watch(self.pid).filter(|new| descriptors::has_room_for_writer(new));
            *pidfd = new.map(Arc::new);
        }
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
            Exit::With(status) => self.report.settle(status),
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
            self.report.status(self.recorded.initialized()).or_else(reaped).map(Exit::With)
        };
        let exit = match known() {
            Some(exit) => exit,
            None if self.recorded.initialized() => Exit::Unseen,
            None => match exit::of(self.pid) {
                Exit::Unseen => known().unwrap_or(Exit::Unseen),
                exit => exit,
            },
        };
        // A first thread that has left by itself shows 0 while the others run.
        if let Exit::With(status) = exit
            && !status.success()
        {
            self.report.settle(status);
        }
        exit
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
        let deadline = Instant::now() + KNOWN_WITHIN;
        let status = loop {
            match self.status().or_else(|| self.report.status(true)) {
                None if Instant::now() < deadline => sleep(Duration::from_millis(2)).await,
                status => break status,
            }
        };
        if let Some(status) = status {
            self.report.settle(status);
            *self.pidfd.lock() = None;
        }
        *self.memory.lock() = None;
        let _ = self.recorded.set(());
    }

    pub async fn recorded(&self) {
        self.recorded.wait().await;
    }
}
