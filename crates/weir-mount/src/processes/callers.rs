//! Who is calling: from a request's thread to its process, and from there to its task.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use dashmap::DashMap;
use weir_process::life::Life;
use weir_process::remnants::Remnants;

use crate::processes::comebacks::Comebacks;
use crate::processes::mkdirs::Rivals;
use crate::processes::process::{Bar, ENDED_UNSEEN, Process};
use crate::tasks::task::TaskState;
use crate::tasks::totals::Totals;
use crate::weak_collections::WeakMap;

const THREADS_REMEMBERED: usize = 1024;
const ANCESTORS_SEARCHED: usize = 256;

pub(crate) struct Callers {
    /// By thread id. A process's own id is among its threads'.
    threads: DashMap<u32, Arc<Process>>,
    /// Stands for all callers in process namespaces that the server cannot see into.
    stranger: OnceLock<Arc<Process>>,
    /// By the process id of their `weir run`.
    pub tasks: DashMap<u32, Arc<TaskState>>,
    /// By step. Processes outside `weir run` count under the empty name.
    pub totals: DashMap<Arc<str>, Arc<Totals>>,
    pub remnants: Remnants,
    pub comebacks: Arc<Comebacks>,
    /// By a hash of the place where they are about to make a directory.
    pub rivals: WeakMap<Rivals>,
}

impl Callers {
    pub fn new(mountpoint: &Path) -> Self {
        let (threads, stranger, tasks, totals, rivals, comebacks) = Default::default();
        Self {
            threads,
            stranger,
            tasks,
            totals,
            rivals,
            comebacks,
            remnants: Remnants::new(mountpoint),
        }
    }

    pub fn process(self: &Arc<Self>, tid: u32) -> Arc<Process> {
        if let Some(process) = self.known(tid) {
            return process;
        }
        let found = weir_process::family(tid).and_then(|(pid, parent)| match self.known(pid) {
            Some(process) => Ok(process),
            None => {
                let elsewhere = || self.guest(self.remnants.run_elsewhere(pid)?);
                Ok(self.admit(pid, self.task_above(pid, parent)?.or_else(elsewhere)))
            }
        });
        let process = match found {
            Ok(process) => process,
            Err(_) if weir_process::exists(tid) => return self.unidentified(tid),
            Err(_) => return self.stranger.get_or_init(|| self.new_process(0, None, None)).clone(),
        };
        if tid != process.pid {
            let mut threads = process.threads.lock();
            if threads.len() == THREADS_REMEMBERED {
                threads.drain(..).for_each(|tid| self.forget(tid, &process));
            }
            threads.push(tid);
            self.threads.insert(tid, process.clone());
        }
        process
    }

    /// The task of a `weir run` that has another node.
    fn guest(self: &Arc<Self>, run: u32) -> Option<Arc<TaskState>> {
        let task = self.process(run).task.clone();
        if task.step.is_none() {
            task.guest.get_or_init(|| run);
        }
        Some(task)
    }

    pub fn totals(&self, step: &str) -> Arc<Totals> {
        // A script may give each task a step of its own.
        if self.totals.len() > weir_core::MAX_IDLE_STEPS {
            self.totals.retain(|_, totals| Arc::strong_count(totals) > 1);
        }
        self.totals.entry(step.into()).or_default().clone()
    }

    /// Those that have made calls, and may still be running.
    pub fn all(&self) -> Vec<Arc<Process>> {
        self.threads.iter().filter(|it| *it.key() == it.pid).map(|it| it.clone()).collect()
    }

    pub fn known(&self, tid: u32) -> Option<Arc<Process>> {
        let process = self.threads.get(&tid)?.clone();
        (process.pid == tid || weir_process::is_thread_of(tid, process.pid)).then_some(process)
    }

    /// The processes outside `weir run` that have used the mount, and are still there.
    pub fn outsiders(&self) -> Vec<Arc<Process>> {
        let outsiders = self.threads.iter().filter(|process| process.task.step.is_none());
        outsiders.map(|process| process.clone()).collect()
    }

    /// Has those that are left of lost tasks looked at afresh, since one of those has come back.
    pub fn forget_lost(&self) {
        let is_lost = |it: &Process| it.task.ticket().is_some() && it.task.is_over();
        let all = Vec::from_iter(self.threads.iter().map(|it| (*it.key(), it.clone())));
        let lost = all.iter().filter(|(_, it)| matches!(it.bar, Some(Bar::Remnant)) || is_lost(it));
        lost.for_each(|(tid, process)| self.forget(*tid, process));
    }

    fn forget(&self, tid: u32, process: &Arc<Process>) {
        self.threads.remove_if(&tid, |_, known| Arc::ptr_eq(known, process));
    }

    fn new_process(
        &self,
        pid: u32,
        task: Option<Arc<TaskState>>,
        bar: Option<Bar>,
    ) -> Arc<Process> {
        let task = task.unwrap_or_else(|| TaskState::lone(self.totals(""), pid != 0));
        let (threads, program, is_tar, following, second_walks) = Default::default();
        let life = Life::of(pid);
        Arc::new(Process {
            pid,
            task,
            bar,
            life,
            first_line: Default::default(),
            is_leaving: false.into(),
            cleared_in: u64::MAX.into(),
            marks: Default::default(),
            code: Default::default(),
            rings: Default::default(),
            threads,
            program,
            is_tar,
            following,
            second_walks,
            keeps_copies: Default::default(),
            mkdirs: Default::default(),
            last_lookups: Default::default(),
            outputs_begun: 0.into(),
        })
    }

    /// A thread that `/proc` hides, or that the server has no descriptor to look at. Its tag still
    /// tells which task is to fail for the error that it gets.
    fn unidentified(&self, tid: u32) -> Arc<Process> {
        let tag = weir_process::tag::get(tid).ok();
        let has_tag = |run: u32| tag.is_some() && weir_process::tag::get(run).ok() == tag;
        let task = self.tasks.iter().find(|task| has_tag(*task.key())).map(|task| task.clone());
        self.new_process(0, task, Some(Bar::Unidentified))
    }

    fn admit(self: &Arc<Self>, pid: u32, task: Option<Arc<TaskState>>) -> Arc<Process> {
        // What is left of a task inside one that has come back stays lost.
        let is_inner = |&tag: &u64| {
            weir_process::tag::get(pid).ok() != Some(tag) && self.remnants.contains(pid)
        };
        let task = task.filter(|task| !task.resumed_tag.get().is_some_and(is_inner));
        let is_lone = task.is_none();
        let is_remnant = is_lone && !self.tasks.contains_key(&pid) && self.remnants.contains(pid);
        let process = self.new_process(pid, task, is_remnant.then_some(Bar::Remnant));
        match self.threads.entry(pid) {
            dashmap::Entry::Occupied(first) if first.get().pid == pid => {
                return first.get().clone();
            }
            entry => drop(entry.insert(process.clone())),
        }
        tokio::spawn(self.clone().see_out(process.clone(), is_lone));
        process
    }

    /// The nearest `weir run` among a process's ancestors. Each is a subreaper, so orphans stay
    /// below it.
    fn task_above(&self, pid: u32, mut ancestor: u32) -> io::Result<Option<Arc<TaskState>>> {
        for _ in 0..ANCESTORS_SEARCHED {
            if let Some(task) = self.tasks.get(&ancestor) {
                return Ok(Some(task.clone()));
            }
            if let Some(known) = self.known(ancestor) {
                return Ok(known.task.step.is_some().then(|| known.task.clone()));
            }
            if ancestor <= 1 || self.tasks.is_empty() {
                break;
            }
            ancestor = match weir_process::family(ancestor) {
                Ok((_, parent)) => parent,
                Err(error) if weir_process::descriptors::are_used_up(&error) => return Err(error),
                // It is hidden. If there is a task above it, the process is taken for a remnant.
                Err(_) if weir_process::exists(ancestor) => break,
                // It has just exited, and has handed its children on: start again.
                Err(_) => weir_process::family(pid)?.1,
            };
        }
        Ok(None)
    }

    /// If it `is_lone`, its task ends with it.
    async fn see_out(self: Arc<Self>, process: Arc<Process>, is_lone: bool) {
        process.life.exited().await;
        process.threads.lock().iter().for_each(|&tid| self.forget(tid, &process));
        self.forget(process.pid, &process);
        process.second_walks.lock().clear();
        process.rings.forget();
        // Only the files that it wrote still know of it, and only they need its status.
        if Arc::strong_count(&process) > 1 {
            process.life.record_end().await;
        }
        if is_lone {
            process.task.conclude(|| match process.life.status() {
                Some(status) => weir_process::exit::mishap(status),
                None => Some(ENDED_UNSEEN.into()),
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
