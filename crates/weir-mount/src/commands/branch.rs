//! The ranks of one task on this node. They share one state, as the processes of one task do.
//!
//! It outlasts them: its files grow until the head's command has ended, and then it ends as an attempt does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::SetOnce;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{Claim, Kinship, Launch, Milestone, Refusal, TaskId};
use weir_fs::Identity;
use weir_node::scout::Look;
use weir_tasks::{Breed, Duty, Life, Upshot};

use crate::calls::caller::handed_marks;
use crate::commands::ending::End;
use crate::commands::fence;
use crate::commands::mount::Mount;
use crate::commands::parts::{Parts, TaskEnd};
use crate::tasks::kin::Kin;
use crate::tasks::run::Run;
use crate::tasks::task::{TaskReport, TaskState};
use crate::tasks::work::Work;

pub struct Branch {
    /// With no process of its own.
    parts: Arc<Parts>,
    head: TaskId,
    report: SetOnce<TaskReport>,
}

/// A running `weir run --join`.
pub struct Rank {
    branch: Arc<Branch>,
    parts: Parts,
    has_ended: bool,
}

impl Mount {
    fn head(&self, number: u64) -> Option<Arc<TaskState>> {
        let is_it = |it: &TaskState| {
            it.identity.attempt.is_some_and(|it| it.number == number)
                && it.identity.task.is_some_and(|it| !it.is_branch())
        };
        self.fs.callers.tasks.iter().find(|it| is_it(it)).map(|it| it.clone())
    }

    /// Lets the task with this [`weir_core::Attempt::number`] have a branch, unless its command has ended.
    pub async fn admit_branch(&self, number: u64) -> Option<Kinship> {
        let head = self.head(number)?;
        let (run, work) = (head.run.as_ref().filter(|it| it.kin.let_in())?, head.work());
        // Its ranks would be lost unseen.
        head.ticket().inspect(|ticket| ticket.void());
        head.signed(head.locks.log_all()).await;
        let launch = Launch {
            id: run.id.clone(),
            command: run.command.clone(),
            waits_for_retries: head.identity.waits_for_retries,
            claim: work.map(|it| Claim { number: 0, each: it.each.clone() }),
            ..Launch::default()
        };
        let look = work.and_then(|it| it.look.get());
        let matched = look.map(|it| (it.version, it.is_file, it.target.clone()));
        let (step, started) = (run.step.clone(), run.kin.started.clone());
        Some(Kinship { head: run.task, step, launch, started, matched })
    }

    /// That task's time is not to count for a while, since one of its ranks waits for weir.
    pub fn excuse(&self, number: u64, span: Duration) {
        if let Some(run) = self.head(number).and_then(|it| it.run.clone()) {
            *run.kin.excused_until.lock() = Some(Instant::now() + span);
        }
    }

    /// [`Branch::see_through`] must follow.
    pub async fn begin_branch(&self, kinship: Kinship) -> Result<Arc<Branch>, Refusal> {
        let (fs, Kinship { head, step, launch, started, matched }) = (self.fs.clone(), kinship);
        let id = fs.node.start_branch(head).await?;
        let mut run = Run::new(&fs.node, &fs.scan_news, id, step.clone(), &launch, &started);
        let is_part = run.part().is_some();
        let work = run.work.get_or_insert_with(|| Work::of_nothing(id, step.clone()));
        (work.claimant, work.is_by_hand) = (head, true);
        if let Some((version, is_file, target)) = matched {
            // A part's members are fixed before its command starts.
            version.filter(|_| is_part).inspect(|&version| work.note_version(version));
            work.look.get_or_init(|| Look { version, is_file, target, ..Look::default() });
        }
        (run.kin, run.has_programs) = (Kin::new(Some(head), started.clone()), true.into());
        let (run, identity) = (Arc::new(run), Identity::of(id, started, &launch));
        let (rank, totals) =
            (weir_node::rank(&fs.node.pipeline(), &step), fs.callers.totals(&step));
        let state = TaskState::new(Some(run.clone()), rank, identity, totals, true);
        let (pid, tag, printed, is_logged, feeding) = Default::default();
        let parts = Parts { fs, pid, tag, state, run, is_logged, printed, feeding }.into();
        Ok(Arc::new(Branch { parts, head, report: SetOnce::new() }))
    }

    /// Whether one of the branch's calls waits.
    pub fn is_waiting(&self, branch: &Branch) -> bool {
        self.waits().iter().any(|it| it.task == branch.key())
            || self.rings.waiting_tasks().contains(&branch.key())
    }
}

impl Branch {
    /// See [`Task::key`](crate::Task::key).
    pub fn key(&self) -> u64 {
        self.parts.state.key
    }

    pub fn step(&self) -> &str {
        &self.parts.run.step
    }

    /// Returns once its files have committed with its task's success, or have failed.
    pub async fn see_through(&self) -> TaskReport {
        let Parts { fs, state, run, .. } = &*self.parts;
        let _fence = AbortOnDropHandle::new(fs.runtime.spawn(fence::obey(self.parts.clone())));
        tokio::select! {
            () = run.kin.mishap.notified() => {}
            closed = fs.node.await_ranks(self.head, run.task, Milestone::Closed) => match closed {
                Ok(_) => {}
                Err(Refusal::Invalid(cause)) => state.fail(&format!("was part of a task that {cause}")),
                Err(refusal) => state.fail(&format!("was counted as lost: {refusal}")),
            },
        }
        if run.kin.shut() {
            state.fail("was still running at its task's end");
        }
        let mut life = Life::new(Breed::Attempt);
        // Its head has done those.
        while life.duty() != Some(Duty::Run) {
            life.advance(Upshot::Done);
        }
        life.advance(if state.failure().is_none() { Upshot::Done } else { Upshot::Failed });
        if let Some(cause) = state.failure() {
            state.gate.shut().await;
            drop(run.stopped.set(cause));
        }
        run.has_programs.store(false, Relaxed);
        let report = End::carry_out(self.parts.clone(), life, TaskEnd::Exited(0), true).await;
        run.gatherer.stop();
        drop(self.report.set(report.clone()));
        report
    }

    /// Makes the descendants of `pid` a part of it, unless it has ended.
    pub async fn begin_rank(self: &Arc<Self>, pid: u32) -> Option<Rank> {
        let Parts { fs, state, run, .. } = &*self.parts;
        if state.failure().is_some() || !run.kin.let_in() {
            return None;
        }
        let (fs, state, run) = (fs.clone(), state.clone(), run.clone());
        let (tag, (printed, is_logged, feeding)) =
            (fs.callers.remnants.tag(pid), Default::default());
        let parts = Parts { fs, pid, tag, state, run, is_logged, printed, feeding };
        parts.state.views.forget();
        parts.fs.callers.tasks.insert(pid, parts.state.clone());
        let rank = Rank { branch: self.clone(), parts, has_ended: false };
        Box::pin(handed_marks::take_on(&rank.parts.fs, &rank.parts.state, pid)).await;
        Some(rank)
    }
}

impl Rank {
    pub fn key(&self) -> u64 {
        self.branch.key()
    }

    /// As [`Task::stopped`](crate::Task::stopped).
    pub async fn stopped(&self) -> Arc<str> {
        self.parts.run.stopped.wait().await.clone()
    }

    /// As [`Task::keep_last_words`](crate::Task::keep_last_words).
    pub fn keep_last_words(&self, words: weir_core::Name) {
        _ = self.parts.run.last_words.set(words);
    }

    /// A success proves no commit. A failure is logged before this returns, and has failed the whole task.
    pub async fn end(mut self, end: TaskEnd) -> TaskReport {
        let Parts { fs, state, pid, .. } = &self.parts;
        state.gate.outlast_abandoned().await;
        end.mishap().inspect(|mishap| state.fail(mishap));
        if let Err(refusal) =
            self.parts.while_member(handed_marks::pass_on(fs, state, *pid, None)).await
        {
            state.fail(&format!("could not have its output marked as incomplete: {refusal}"));
        }
        let (branch, has_failed) = (self.branch.clone(), state.failure().is_some());
        self.has_ended = true;
        drop(self);
        if !has_failed {
            return TaskReport { ok: true, ..TaskReport::default() };
        }
        let report = branch.report.wait().await.clone();
        TaskReport { cause: report.cause.filter(|_| end.mishap().is_none()), ..report }
    }
}

impl Drop for Rank {
    fn drop(&mut self) {
        let Parts { fs, state, run, pid, .. } = &self.parts;
        fs.callers.tasks.remove_if(pid, |_, other| Arc::ptr_eq(other, state));
        if !self.has_ended {
            state.fail("lost its `weir run`");
        }
        run.kin.let_out();
        if state.failure().is_some() {
            run.kin.mishap.notify_one();
        }
    }
}
