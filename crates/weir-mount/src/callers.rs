//! Who is calling: from a request's thread to its process, and from there to its task.

use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::process::ExitStatus;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use dashmap::DashMap;
use parking_lot::Mutex;

use tokio::io::unix::AsyncFd;

use crate::inodes::Detour;
use crate::os;
use crate::os::exit::Memory;
use crate::remnants::Remnants;
use crate::task::{Totals, Work};

const THREADS_REMEMBERED: usize = 1024;
/// Less than an `exec` takes to start another program.
const PROGRAM_KEPT: Duration = Duration::from_micros(300);
const ANCESTORS_SEARCHED: usize = 256;

pub(crate) struct Process {
    /// 0 if the server cannot see it.
    pub pid: u32,
    pub task: Arc<Work>,
    pub is_remnant: bool,
    pidfd: Option<AsyncFd<OwnedFd>>,
    /// Seen while it closed files on its way out. Kernels before 6.15 keep no record of it.
    status: OnceLock<ExitStatus>,
    /// Its first thread's, once it has closed a file that it wrote.
    memory: OnceLock<Option<Memory>>,
    threads: Mutex<Vec<u32>>,
    program: Mutex<Option<(Instant, Arc<str>)>>,
    /// Whether the program that had this name is a `tar`.
    is_tar: Mutex<Option<(Arc<str>, bool)>>,
    pub following: crate::calls::Following,
    /// The threads that have been sent to look a path up again.
    pub detours: Mutex<Vec<(u32, Detour)>>,
}

impl Process {
    /// How thread `tid` is ending, if badly.
    pub fn mishap(&self, tid: u32) -> Option<String> {
        let memory = (tid == self.pid).then(|| self.memory.get_or_init(|| Memory::of(tid)));
        if memory.into_iter().flatten().any(|memory| matches!(memory.is_there(), Ok(true))) {
            return None;
        }
        let Ok(status) = os::exit::exiting(tid) else {
            return Some("is hidden from weir's server, so it may have died".into());
        };
        let status = status?;
        os::exit::mishap(*self.status.get_or_init(|| status))
    }

    /// The status of a process that is exiting or has exited.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        let reaped = || os::exit::reaped(self.pidfd.as_ref()?.as_fd());
        (self.status.get().copied())
            .or_else(reaped)
            .or_else(|| os::exit::exiting(self.pid).ok()?)
            .or_else(reaped)
    }

    /// The name of the program that it runs.
    pub fn program(&self) -> Arc<str> {
        match &mut *self.program.lock() {
            Some((at, name)) if at.elapsed() < PROGRAM_KEPT => name.clone(),
            known => known.insert((Instant::now(), os::program(self.pid).into())).1.clone(),
        }
    }

    /// Whatever it is called.
    pub async fn is_tar(&self) -> bool {
        let program = self.program();
        if let Some((_, is_tar)) = self.is_tar.lock().as_ref().filter(|known| known.0 == program) {
            return *is_tar;
        }
        let is_tar = os::executable::is_tar(self.pid).await;
        *self.is_tar.lock() = Some((program, is_tar));
        is_tar
    }

    pub fn is_running(&self) -> bool {
        matches!(os::exit::exiting(self.pid), Ok(None))
    }
}

pub(crate) struct Callers {
    /// By thread id. A process's own id is among its threads'.
    threads: DashMap<u32, Arc<Process>>,
    /// Stands for all callers in process namespaces that the server cannot see into.
    stranger: OnceLock<Arc<Process>>,
    /// By the process id of their `weir run`.
    pub tasks: DashMap<u32, Arc<Work>>,
    /// By step. Processes outside `weir run` count under the empty name.
    pub totals: DashMap<Arc<str>, Arc<Totals>>,
    pub remnants: Remnants,
}

impl Callers {
    pub fn new(mountpoint: &Path) -> Self {
        let (threads, stranger, tasks, totals) = Default::default();
        Self { threads, stranger, tasks, totals, remnants: Remnants::new(mountpoint) }
    }

    pub fn process(self: &Arc<Self>, tid: u32) -> Arc<Process> {
        if let Some(process) = self.known(tid) {
            return process;
        }
        let Some((pid, parent)) = os::family(tid) else {
            return self.stranger.get_or_init(|| self.new_process(0, None)).clone();
        };
        let process = self.known(pid).unwrap_or_else(|| self.admit(pid, parent));
        if tid != pid {
            let mut threads = process.threads.lock();
            if threads.len() == THREADS_REMEMBERED {
                threads.drain(..).for_each(|tid| self.forget(tid, &process));
            }
            threads.push(tid);
            self.threads.insert(tid, process.clone());
        }
        process
    }

    pub fn totals(&self, step: &str) -> Arc<Totals> {
        // A script may give each task a step of its own.
        if self.totals.len() > weir_core::MAX_IDLE_STEPS {
            self.totals.retain(|_, totals| Arc::strong_count(totals) > 1);
        }
        self.totals.entry(step.into()).or_default().clone()
    }

    fn known(&self, tid: u32) -> Option<Arc<Process>> {
        let process = self.threads.get(&tid)?.clone();
        (process.pid == tid || os::is_thread_of(tid, process.pid)).then_some(process)
    }

    fn forget(&self, tid: u32, process: &Arc<Process>) {
        self.threads.remove_if(&tid, |_, known| Arc::ptr_eq(known, process));
    }

    fn new_process(&self, pid: u32, task: Option<Arc<Work>>) -> Arc<Process> {
        let pidfd = os::exit::watch(pid);
        let is_watched = pidfd.is_some();
        let is_remnant =
            task.is_none() && !self.tasks.contains_key(&pid) && self.remnants.contains(pid);
        let task = task.unwrap_or_else(|| Work::lone(self.totals(""), is_watched));
        let (status, memory, threads, program, is_tar, following, detours) = Default::default();
        #[rustfmt::skip]
        let process = Process { pid, task, is_remnant, pidfd, status, memory, threads, program, is_tar, following, detours };
        Arc::new(process)
    }

    fn admit(self: &Arc<Self>, pid: u32, parent: u32) -> Arc<Process> {
        let process = self.new_process(pid, self.task_above(pid, parent));
        if process.pidfd.is_none() {
            return process;
        }
        match self.threads.entry(pid) {
            dashmap::Entry::Occupied(first) if first.get().pid == pid => {
                return first.get().clone();
            }
            entry => drop(entry.insert(process.clone())),
        }
        tokio::spawn(self.clone().see_out(process.clone()));
        process
    }

    /// The nearest `weir run` among a process's ancestors. Each is a subreaper, so orphans stay
    /// below it.
    fn task_above(&self, pid: u32, mut ancestor: u32) -> Option<Arc<Work>> {
        for _ in 0..ANCESTORS_SEARCHED {
            if let Some(task) = self.tasks.get(&ancestor) {
                return Some(task.clone());
            }
            if let Some(known) = self.known(ancestor) {
                return known.task.step.is_some().then(|| known.task.clone());
            }
            if ancestor <= 1 || self.tasks.is_empty() {
                break;
            }
            // An ancestor that has just exited has handed its children on: start again.
            ancestor = os::family(ancestor).or_else(|| os::family(pid))?.1;
        }
        None
    }

    async fn see_out(self: Arc<Self>, process: Arc<Process>) {
        if let Some(pidfd) = &process.pidfd {
            drop(pidfd.readable().await);
        }
        process.threads.lock().iter().for_each(|&tid| self.forget(tid, &process));
        self.forget(process.pid, &process);
        process.detours.lock().clear();
        if process.task.step.is_none() {
            process.task.conclude(|| match process.exit_status() {
                Some(status) => os::exit::mishap(status),
                None => Some("ended, and only `weir run` can tell how on this kernel".into()),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_totals_of_steps_without_a_task_do_not_pile_up() {
        let callers = Callers::new(Path::new("/"));
        let running = callers.totals("running");
        (0..25_000).for_each(|step| drop(callers.totals(&step.to_string())));
        assert!(callers.totals.len() <= weir_core::MAX_IDLE_STEPS + 1);
        assert!(Arc::ptr_eq(&running, &callers.totals("running")));
    }
}
