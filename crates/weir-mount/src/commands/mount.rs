//! The mount, as its server sees it.

mod standstill;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::BoxFuture;
use weir_core::{Incarnation, Launch, Name, Refusal};
use weir_node::{Gatherer, Node};

use crate::commands::run::Task;
use crate::commands::stopping;
use crate::error::Logged;
use crate::fs::Fs;
use crate::fuse::pruning::Pruning;
use crate::fuse::session::{self, Options};
use crate::growing::night_record::FileEvent;
use crate::growing::room::{self, Refusals};
use crate::kept::Kept;
use crate::waits::waiters::{Awaited, Wait};

/// What one step's programs have moved through this mount.
#[derive(Clone, Debug)]
pub struct StepTotals {
    /// Empty for programs outside `weir run`.
    pub step: Arc<str>,
    pub bytes_written: u64,
    /// Reads that the kernel answers from its page cache are not seen.
    pub bytes_read: u64,
}

/// A node's mount. Dropping it unmounts the path that it was started on.
pub struct Mount {
    pub(crate) fs: Arc<Fs>,
    refusals: Arc<Refusals>,
    pub(super) rings: Arc<crate::library::rings::Rings>,
    _pruning: Pruning,
    _session: fuser::BackgroundSession,
}

impl Mount {
    /// Must be called inside the node's runtime. Calls wait until the node is serving. It is
    /// mounted `at` one path, from which the caller may move it to `mountpoint`, unless one has been `kept`.
    pub fn start(
        node: Node,
        at: &Path,
        mountpoint: &Path,
        kept: Arc<Kept>,
        options: Options,
    ) -> io::Result<Mount> {
        let fs = Fs::new(node, mountpoint, kept)?;
        super::comeback::expect_all(&fs);
        fs.node.observe(fs.polled.clone());
        fs.node.observe(fs.shelves.clone());
        let rings = Arc::default();
        let session = session::mount(fs.clone(), Arc::clone(&rings), at, &options)?;
        fs.runtime.spawn(stopping::keep_time(Arc::downgrade(&fs), Arc::clone(&rings)));
        fs.runtime.spawn(crate::library::handing::serve(Arc::downgrade(&fs)));
        let pruning = Pruning::start(fs.clone(), session.notifier());
        let refusals = Arc::<Refusals>::default();
        fs.runtime.spawn(room::watch(Arc::downgrade(&fs.growing_files), refusals.clone()));
        Ok(Mount { fs, refusals, rings, _pruning: pruning, _session: session })
    }

    pub fn kept(&self) -> &Arc<Kept> {
        &self.fs.kept
    }

    /// Returns once the mount has been unmounted or aborted, by anyone.
    pub async fn disconnected(&self) {
        self.fs.disconnected.wait().await;
    }

    /// Starts a task of `step`, made of the descendants of `pid`, which must be a subreaper.
    pub async fn begin_task(&self, step: &str, launch: Launch, pid: u32) -> Result<Task, Refusal> {
        // What a script started before it became `weir run` is no part of the task, so it is known first.
        for child in weir_process::unwinding::children(pid) {
            self.fs.callers.process(child);
        }
        Task::begin(self.fs.clone(), step, launch, pid).await
    }

    /// Begins the task of `pid` again, around its programs. It had [`Launch::may_come_back`].
    pub async fn resume_task(&self, step: &str, launch: Launch, pid: u32) -> Result<Task, Refusal> {
        let callers = &self.fs.callers;
        let unfit = "it had failed, held a lock, or read a store or what may be incomplete";
        let attempt = callers.comebacks.expected(pid).ok_or(Refusal::Invalid(unfit.into()))?;
        for child in weir_process::unwinding::children(pid) {
            // Those that are no part of the task must be known first. Its own are known again later.
            callers.process(child);
        }
        let launch = Launch { resumes: Some(attempt), ..launch };
        let task = Task::begin(self.fs.clone(), step, launch, pid).await;
        callers.comebacks.give_up(pid, attempt);
        task
    }

    /// Has `hook`, which must not block, told what becomes of files from now on. There can be one.
    pub fn on_file_event(&self, hook: impl Fn(FileEvent) + Send + Sync + 'static) {
        drop(self.fs.events.0.set(Box::new(hook)));
    }

    /// That of the task that process `pid` runs or belongs to, if any.
    pub fn gatherer_of(&self, pid: u32) -> Option<Gatherer> {
        let _runtime = self.fs.runtime.enter();
        let own = self.fs.callers.tasks.get(&pid).map(|task| task.clone());
        own.unwrap_or_else(|| self.fs.callers.process(pid).task.clone()).gatherer().cloned()
    }

    /// Makes `change` for process `pid`, unless that is left of a task that has been lost, stopped or replaced.
    pub async fn change_for<T>(
        &self,
        pid: u32,
        change: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        super::for_task::change(&self.fs, pid, change).await
    }

    /// What process `pid` removes from now on is saved all the same. False if it is in no task.
    pub fn keep_copies_for(&self, pid: u32) -> bool {
        let _runtime = self.fs.runtime.enter();
        let process = self.fs.callers.process(pid);
        let is_in_task = process.task.step.is_some();
        process.keeps_copies.store(is_in_task, std::sync::atomic::Ordering::Relaxed);
        is_in_task
    }

    pub fn waits(&self) -> Vec<Wait> {
        let _runtime = self.fs.runtime.enter();
        let waiting = self.fs.waiters.waiting.iter();
        let waiting = waiting.map(|wait| (wait.tid, wait.path.clone(), wait.awaited, wait.since));
        let describe = |(tid, path, awaited, since): (_, _, _, std::time::Instant)| {
            let process = self.fs.callers.process(tid);
            let (step, pid) = (process.task.step.clone(), process.pid);
            Wait { path, step, task: process.task.key, pid, awaited, waited: since.elapsed() }
        };
        waiting.collect::<Vec<_>>().into_iter().map(describe).collect()
    }

    /// The numbers of `step`'s attempts of `weir work` with a call that has waited this long for others.
    pub fn stalled_attempts(&self, step: &str, waited: std::time::Duration) -> Vec<u64> {
        let waits = self
            .waits()
            .into_iter()
            .filter(|it| it.waited >= waited && it.awaited != Awaited::Cluster);
        let waiting = Vec::from_iter(waits.map(|wait| wait.task));
        let tasks = self.fs.callers.tasks.iter();
        let stalled = tasks.filter(|it| {
            waiting.contains(&it.key) && it.work().is_some_and(|work| *work.step == *step)
        });
        let mut numbers =
            Vec::from_iter(stalled.filter_map(|it| Some(it.identity.attempt?.number)));
        numbers.sort_unstable();
        numbers
    }

    /// `weir run` has passed `signal` on to process `pid`.
    pub fn signal_sent(&self, pid: u32, signal: i32) {
        crate::calls::signals::sent(&self.fs, pid, signal);
    }

    /// Fails the tasks that are running, whatever their status. `cause` completes "it …".
    pub fn fail_tasks(&self, cause: &str) {
        let _runtime = self.fs.runtime.enter();
        let tasks = Vec::from_iter(self.fs.callers.tasks.iter().map(|task| task.clone()));
        tasks.iter().filter(|task| !task.is_over()).for_each(|task| task.fail(cause));
    }

    /// Why a writer was lately refused room that could never come.
    pub fn problem(&self) -> Option<String> {
        self.refusals.problem()
    }

    /// The recent errors that programs on this node got for `path`, oldest first.
    pub fn errors(&self, path: &[u8]) -> Vec<Logged> {
        self.fs.errors.of(path)
    }

    pub fn steps(&self) -> Vec<StepTotals> {
        let steps = self.fs.callers.totals.iter().map(|totals| StepTotals {
            step: totals.key().clone(),
            bytes_written: totals.bytes_written.load(Relaxed),
            bytes_read: totals.bytes_read.load(Relaxed),
        });
        steps.collect()
    }

    /// Waits for the commits that are on their way here. A `close`, or its program's end, does not.
    pub async fn settle(&self, results_at: Option<&Name>) {
        let pipeline = self.fs.node.pipeline();
        let is_it = |path: &Name| {
            results_at.is_none_or(|top| path.is_within(top) && pipeline.save_to(path).is_some())
        };
        self.fs.growing_files.settle(is_it).await;
    }

    /// Gives the mount a way to have another node [settle](Self::settle) the result at a path. There can be one.
    pub fn settle_elsewhere_by(
        &self,
        ask: impl Fn(Incarnation, Name) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        drop(self.fs.settle_elsewhere.set(Box::new(ask)));
    }

    /// Whether a file grows here that a new task of `step` may have to close.
    pub fn awaits_task_of(&self, step: &str) -> bool {
        let pipeline = self.fs.node.pipeline();
        self.fs.growing_files.within(b"").filter(|it| it.awaits_another_task()).any(|growing| {
            let rule = pipeline.file_rule(&growing.named.path());
            rule.and_then(|rule| rule.writer.as_deref()).is_none_or(|writer| writer == step)
        })
    }

    /// What `path` still needs in order to commit, if it is growing on this node.
    pub fn growing(&self, path: &[u8]) -> Option<String> {
        let mut growing_files = self.fs.growing_files.within(path);
        growing_files.find(|growing| *growing.named.path() == *path).map(|growing| growing.needs())
    }
}
