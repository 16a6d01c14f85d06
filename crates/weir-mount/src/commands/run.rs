//! A `weir run`, from its start to the logging of its end.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use weir_core::{Ending, Launch, Outcome, Refusal, Request, RootOp, Started, TaskId};
use weir_node::awaiting::WANTED_FOR;
use weir_node::coverage::mark;
use weir_tasks::by_folder;

use crate::calls::names::saving;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::tasks::identity::Identity;
use crate::tasks::task::{ENDED_AT_ONCE, PATHS_REPORTED, TaskReport, TaskState};

/// Each step of a chain of failures quotes the one before.
const CAUSE_BYTES: usize = 400;

/// How a task's command ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskEnd {
    Exited(i32),
    /// It was killed by this signal, or `weir run` passed it on.
    Signalled(i32),
    /// `weir run` itself was killed.
    Vanished,
}

impl TaskEnd {
    /// Completes "it …", if it ended badly.
    pub fn mishap(self) -> Option<String> {
        match self {
            Self::Exited(0) => None,
            Self::Exited(code) => Some(format!("exited with status {code}")),
            Self::Signalled(signal) => Some(format!("was ended by signal {signal}")),
            Self::Vanished => Some("lost its `weir run`".into()),
        }
    }
}

/// A running `weir run`.
pub struct Task {
    fs: Arc<Fs>,
    id: TaskId,
    pid: u32,
    tag: u64,
    step: Arc<str>,
    state: Arc<TaskState>,
    pub started: Started,
}

impl Task {
    pub(crate) async fn begin(
        fs: Arc<Fs>,
        step: &str,
        launch: Launch,
        pid: u32,
    ) -> Result<Self, Refusal> {
        let id = fs.node.new_task().await;
        let step = Arc::<str>::from(step);
        let start =
            RootOp::StartTask { task: id, step: step.clone(), launch: Some(launch.clone()) };
        let Outcome::Started(started) = fs.node.call(Request::Root(start)).await? else {
            return Err(Refusal::Invalid("the catalog did not say which task it is".into()));
        };
        let rank = weir_node::rank(&fs.node.pipeline(), &step);
        let state = TaskState::new(
            Some(step.clone()),
            rank,
            Identity::of(started, &launch),
            fs.callers.totals(&step),
            true,
        );
        state.gatherer.get_or_init(|| fs.node.gatherer(step.clone()));
        fs.callers.tasks.insert(pid, state.clone());
        let tag = fs.callers.remnants.tag(pid);
        Ok(Self { fs, id, pid, tag, step, state, started })
    }

    /// Tells it from the mount's other tasks.
    pub fn key(&self) -> u64 {
        self.state.key
    }

    /// Settles the task's files, waits until that is logged, and then logs the task's end.
    pub async fn end(self, end: TaskEnd) -> TaskReport {
        if end == TaskEnd::Exited(0) {
            self.state.stale.take_any().inspect(|stale| self.state.fail(&stale.mishap()));
        }
        let is_no_retry = end == TaskEnd::Exited(0) && self.fail_if_no_retry();
        if end == TaskEnd::Exited(0)
            && self.state.failure().is_none()
            && let Err(refusal) =
                self.while_member(saving::save_folders(&self.fs, &self.state)).await
        {
            self.state.fail(&format!("could not have its folders saved: {refusal}"));
        }
        let misled = self.state.failure();
        self.state.conclude(|| end.mishap().or(misled.as_deref().map(Into::into)));
        self.fs.growing_files.clone().end_resting(self.state.clone()).await;
        let growing_files = self
            .state
            .growing_files(usize::MAX)
            .into_iter()
            .filter_map(|id| self.fs.growing_files.get(id));
        let unfinished = self.settle(growing_files.collect()).await;
        if end == TaskEnd::Exited(0) && misled.is_none() {
            join_all(unfinished.iter().filter(|it| it.is_shared()).map(|it| self.share(it))).await;
        }
        let mut report = self.report().await;
        let exited_well = end == TaskEnd::Exited(0);
        report.ok = exited_well && report.failed_count == 0 && misled.is_none();
        if exited_well && !report.ok {
            let cause = misled.map(|cause| format!("it {cause}"));
            report.cause = Some(cause.unwrap_or_else(|| "a file that it wrote has failed".into()));
        }
        let mut read = Vec::new();
        if report.ok {
            read = self.state.reads.take_read_through(&self.fs.node).await;
        }
        let ending =
            Ending { read: read.clone(), has_peers: is_no_retry, ..self.ending(end, &report) };
        let ended = RootOp::EndTask { task: self.id, succeeded: report.ok, ending };
        if let Err(refusal) = self.fs.node.call(Request::Root(ended)).await {
            report.ok = false;
            report.cause = Some(format!("it was counted as lost: {refusal}"));
        }
        if report.ok {
            self.fs.callers.remnants.succeeded(self.tag);
            mark(&self.fs.node, self.id, &self.step, read).await;
        }
        report
    }

    fn fail_if_no_retry(&self) -> bool {
        let has_committed = self.state.ledger.lock().report.committed_count > 0;
        let has_written = has_committed
            || !self.state.growing_files(1).is_empty()
            || !self.state.resting_files().is_empty();
        let Some(path) = self.state.identity.false_sight(has_written) else { return false };
        self.state.fail(&format!(
            "passed for the retry of a failed task with the same command line, so it was not told \
             that {path} has failed, and it wrote none of that task's files again; give each task \
             its own --task"
        ));
        true
    }

    async fn while_member(
        &self,
        work: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<(), Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            () = self.fs.node.retired(self.id.node) => Err(Refusal::Retired),
        }
    }

    fn ending(&self, end: TaskEnd, report: &TaskReport) -> Ending {
        let TaskState { identity, ledger, failed_input, .. } = &*self.state;
        ledger.lock().growing_files.values().for_each(|growing| identity.wrote(growing.named()));
        let mishap = self.state.failure().as_deref().map(Into::into).or(end.mishap());
        let cause = mishap.map(|mishap| format!("it {mishap}")).or(report.cause.clone());
        let mut cause = cause.unwrap_or_default();
        cause.truncate(cause.floor_char_boundary(CAUSE_BYTES));
        Ending { cause, input: failed_input.get().cloned(), ..identity.ending() }
    }

    /// One commit may be what another file's `after` rule was waiting for, hence the rounds.
    /// Returns those that grow on.
    async fn settle(&self, mut growing_files: Vec<Arc<GrowingFile>>) -> Vec<Arc<GrowingFile>> {
        join_all(
            growing_files
                .iter()
                .filter(|growing| growing.is_open())
                .map(|growing| growing.released()),
        )
        .await;
        loop {
            let before = growing_files.len();
            let mut ended = Vec::new();
            for some in growing_files.chunks(ENDED_AT_ONCE) {
                ended.extend(
                    join_all(some.iter().map(|growing| growing.conclude(&self.fs.node))).await,
                );
            }
            let mut ended = ended.into_iter();
            growing_files.retain(|_| ended.next() == Some(false));
            if growing_files.is_empty() || growing_files.len() == before {
                return growing_files;
            }
        }
    }

    /// Leaves a file to its other writers. To wait for them could deadlock, so the log is told that
    /// their retries must not silently drop this task's bytes. A closed file with no rule commits
    /// instead, as it would for a reader, and those retries start from that.
    async fn share(&self, growing: &GrowingFile) {
        if self.fs.node.pipeline().file_rule(&growing.named.path()).is_none() && !growing.is_open()
        {
            growing.want(tokio::time::Instant::now() + WANTED_FOR);
        }
        let share = Request::Shard(growing.id.shard(), weir_core::ShardOp::Share(growing.id));
        // Only a retired node is refused, and then the task's end is too.
        drop(self.fs.node.call(share).await);
        growing.conclude(&self.fs.node).await;
    }

    async fn report(&self) -> TaskReport {
        let (mut report, failures) = {
            let mut ledger = self.state.ledger.lock();
            (std::mem::take(&mut ledger.report), std::mem::take(&mut ledger.failures))
        };
        let mut failed = Vec::new();
        for (named, generation, cause, is_shared) in failures {
            let place = named.place();
            let is_made_good = self.fs.node.look(place.dir, |view| {
                let entry = view.get(&place.name);
                let current = entry.as_ref().and_then(|entry| Some((entry, entry.file()?)));
                current.map_or(named.unlinked.load(Relaxed), |(entry, file)| {
                    // Another writer's retry knows nothing of this task's part.
                    file.current.id != generation
                        && (!is_shared || self.state.identity.made.has(entry))
                })
            });
            if !self.fs.node.is_serving() || !is_made_good.await {
                report.failed_count += 1;
                failed.push((place.path, cause.to_string()));
            }
        }
        report.failed = by_folder(failed);
        report.failed.truncate(PATHS_REPORTED);
        report
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.fs.callers.tasks.remove_if(&self.pid, |_, state| Arc::ptr_eq(state, &self.state));
        self.state.gatherer.get().inspect(|gatherer| gatherer.stop());
        self.state.conclude(|| Some("lost its `weir run`".into()));
        self.fs.runtime.spawn(self.fs.growing_files.clone().end_resting(self.state.clone()));
    }
}
