//! A `weir run`, from its start to the logging of its end.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use weir_core::{Ending, Launch, Outcome, Refusal, Request, RootOp, Started, TaskId};

use crate::failures::by_folder;
use crate::state::Fs;
use crate::state::tasks::identity::Identity;
use crate::state::tasks::{ENDED_AT_ONCE, PATHS_REPORTED, TaskReport, TaskState};
use crate::state::write::Draft;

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
    work: Arc<TaskState>,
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
        let waits_for_retries = launch.waits_for_retries;
        let start = RootOp::StartTask { task: id, step: step.clone(), launch: Some(launch) };
        let Outcome::Started(started) = fs.node.call(Request::Root(start)).await? else {
            return Err(Refusal::Invalid("the catalog did not say which task it is".into()));
        };
        let rank = weir_node::rank(&fs.node.pipeline(), &step);
        let work = TaskState::new(
            Some(step.clone()),
            rank,
            Identity::of(started, waits_for_retries),
            fs.callers.totals(&step),
            true,
        );
        work.gatherer.get_or_init(|| fs.node.gatherer(step.clone()));
        fs.callers.tasks.insert(pid, work.clone());
        let tag = fs.callers.remnants.tag(pid);
        Ok(Self { fs, id, pid, tag, step, work, started })
    }

    /// Tells it from the mount's other tasks.
    pub fn key(&self) -> u64 {
        self.work.key
    }

    /// Settles the task's files, waits until that is logged, and then logs the task's end.
    pub async fn end(self, end: TaskEnd) -> TaskReport {
        if end == TaskEnd::Exited(0) {
            self.fs.unlogged.logged_for(self.work.key).await;
        }
        if end == TaskEnd::Exited(0)
            && self.work.failure().is_none()
            && let Err(refusal) = self.while_member(self.fs.save_folders(&self.work)).await
        {
            self.work.fail(&format!("could not have its folders saved: {refusal}"));
        }
        let misled = self.work.failure();
        let drafts = self.work.conclude(|| end.mishap().or(misled.as_deref().map(Into::into)));
        let unfinished = self.settle(drafts).await;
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
            read = self.work.reads.take_read_through(&self.fs.node).await;
        }
        let ending = Ending { read: read.clone(), ..self.ending(end, &report) };
        let ended = RootOp::EndTask { task: self.id, succeeded: report.ok, ending };
        if let Err(refusal) = self.fs.node.call(Request::Root(ended)).await {
            report.ok = false;
            report.cause = Some(format!("it was counted as lost: {refusal}"));
        }
        if report.ok {
            self.fs.callers.remnants.succeeded(self.tag);
            crate::state::coverage::mark(&self.fs.node, self.id, &self.step, read).await;
        }
        report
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
        let TaskState { identity, ledger, failed_input, .. } = &*self.work;
        ledger.lock().drafts.values().for_each(|draft| identity.wrote(&draft.link));
        let mishap = self.work.failure().as_deref().map(Into::into).or(end.mishap());
        let cause = mishap.map(|mishap| format!("it {mishap}")).or(report.cause.clone());
        let mut cause = cause.unwrap_or_default();
        cause.truncate(cause.floor_char_boundary(CAUSE_BYTES));
        Ending { cause, input: failed_input.get().cloned(), ..identity.ending() }
    }

    /// One commit may be what another file's `after` rule was waiting for, hence the rounds.
    /// Returns those that grow on.
    async fn settle(&self, mut drafts: Vec<Arc<Draft>>) -> Vec<Arc<Draft>> {
        join_all(drafts.iter().filter(|draft| draft.is_open()).map(|draft| draft.released())).await;
        loop {
            let before = drafts.len();
            let mut ended = Vec::new();
            for some in drafts.chunks(ENDED_AT_ONCE) {
                ended
                    .extend(join_all(some.iter().map(|draft| draft.conclude(&self.fs.node))).await);
            }
            let mut ended = ended.into_iter();
            drafts.retain(|_| ended.next() == Some(false));
            if drafts.is_empty() || drafts.len() == before {
                return drafts;
            }
        }
    }

    /// Leaves a file to its other writers. To wait for them could deadlock, so the log is told that
    /// their retries must not silently drop this task's bytes.
    async fn share(&self, draft: &Draft) {
        let share = Request::Shard(draft.id.shard(), weir_core::ShardOp::Share(draft.id));
        draft.created().await;
        // Only a retired node is refused, and then the task's end is too.
        drop(self.fs.node.call(share).await);
        draft.conclude(&self.fs.node).await;
    }

    async fn report(&self) -> TaskReport {
        let (mut report, failures) = {
            let mut ledger = self.work.ledger.lock();
            (std::mem::take(&mut ledger.report), std::mem::take(&mut ledger.failures))
        };
        let mut failed = Vec::new();
        for (link, generation, cause, is_shared) in failures {
            let place = link.place();
            let is_made_good = self.fs.node.look(place.dir, |view| {
                let entry = view.get(&place.name);
                let current = entry.as_ref().and_then(|entry| Some((entry, entry.file()?)));
                current.map_or(link.unlinked.load(Relaxed), |(entry, file)| {
                    // Another writer's retry knows nothing of this task's part.
                    file.current.id != generation
                        && (!is_shared || self.work.identity.made.has(entry))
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
        self.fs.callers.tasks.remove_if(&self.pid, |_, work| Arc::ptr_eq(work, &self.work));
        self.work.gatherer.get().inspect(|gatherer| gatherer.stop());
        self.work.conclude(|| Some("lost its `weir run`".into()));
    }
}
