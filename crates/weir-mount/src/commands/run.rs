//! A `weir run`, from its logged start until its command has ended. [`Life`] says what comes next.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use tokio_util::task::AbortOnDropHandle;
use weir_core::{Launch, Name, Refusal, Started};
use weir_fs::Identity;
use weir_node::scout::{Fresh, Look, look_at_id, look_at_match, look_at_share};
use weir_tasks::{Breed, Duty, Life, Upshot};

use crate::calls::caller::handed_marks;
use crate::commands::ending::End;
use crate::commands::parts::{Parts, TaskEnd};
use crate::commands::redirected::{count_input, printed_in_mount};
use crate::commands::{comeback, fence, retry, share};
use crate::fs::Fs;
use crate::tasks::run::Run;
use crate::tasks::task::{TaskReport, TaskState};
use crate::tasks::turns::Turn;

/// A running `weir run`.
pub struct Task {
    parts: Arc<Parts>,
    life: Life,
    _fence: AbortOnDropHandle<()>,
    turn: OnceLock<Turn>,
    pub started: Started,
}

impl Task {
    pub(crate) async fn begin(
        fs: Arc<Fs>,
        step: &str,
        launch: Launch,
        pid: u32,
    ) -> Result<Self, Refusal> {
        let step = Arc::<str>::from(step);
        let (id, started) = fs.node.start_task(&step, &launch).await?;
        let run = Arc::new(Run::new(&fs.node, &fs.scan_news, id, step.clone(), &launch, &started));
        let state = TaskState::new(
            Some(run.clone()),
            weir_node::rank(&fs.node.pipeline(), &step),
            Identity::of(id, started.clone(), &launch),
            fs.callers.totals(&step),
            true,
        );
        comeback::prepare(&fs, &state, &launch, pid);
        handed_marks::follow_pipe(&fs, &state, pid);
        Box::pin(handed_marks::inherit(&fs, &state, pid)).await;
        count_input(&fs, &state, pid).await;
        fs.callers.tasks.insert(pid, state.clone());
        handed_marks::take_over(&fs, &state, pid);
        let tag = state.resumed_tag.get().copied().unwrap_or_else(|| fs.callers.remnants.tag(pid));
        let (printed, (is_logged, feeding)) = (printed_in_mount(&fs, &launch), Default::default());
        let life = Life::new(match (state.work(), &launch.id) {
            (Some(_), _) => Breed::Attempt,
            (None, Some(_)) => Breed::Named,
            (None, None) => Breed::Unnamed,
        });
        let parts = Arc::new(Parts { fs, pid, tag, state, run, is_logged, printed, feeding });
        let _fence = AbortOnDropHandle::new(parts.fs.runtime.spawn(fence::obey(parts.clone())));
        let mut task = Self { parts, life, _fence, turn: OnceLock::new(), started };
        while let Some(duty) = task.life.duty().filter(|&it| it != Duty::Run) {
            let prepared = task.parts.while_member(Box::pin(task.prepare(duty, &launch))).await;
            let Some((upshot, refusal)) = prepared? else {
                task.life.advance(Upshot::Done);
                continue;
            };
            task.life.advance(upshot);
            let end = if task.life.is_well() { TaskEnd::Exited(0) } else { TaskEnd::Vanished };
            End::carry_out(task.parts.clone(), task.life, end, true).await;
            return Err(refusal);
        }
        task.parts.run.has_programs.store(true, Relaxed);
        task.parts.admit_programs();
        Ok(task)
    }

    /// Does a duty that comes before the command, and says why that is not to be run, if so.
    async fn prepare(
        &self,
        duty: Duty,
        launch: &Launch,
    ) -> Result<Option<(Upshot, Refusal)>, Refusal> {
        let Parts { fs, state, run, printed, .. } = &*self.parts;
        match duty {
            Duty::OutlastEarlier => fs.node.await_earlier(&self.started).await.map(|()| None),
            // It is no repeat: nothing is taken back.
            _ if launch.resumes.is_some() => {
                fs.node.await_earlier(&self.started).await.map(|()| None)
            }
            Duty::KeepInputs if let Err(refusal) = share::obtain(&self.parts, &self.turn).await => {
                Ok(Some((Upshot::Failed, refusal)))
            }
            Duty::KeepInputs => Ok(self.keep_inputs().await?.map(|freed| {
                let refusal = Refusal::Invalid(format!("its input {freed} has been freed"));
                // The repeat has changed nothing, so the success whose place it took stands.
                if self.started.is_repeat && launch.claim.is_none() && printed.is_none() {
                    return (Upshot::Needless, refusal);
                }
                state.fail(&format!("was not started, since its input {freed} has been freed"));
                (Upshot::Failed, refusal)
            })),
            _ => Ok(retry::restore(fs, state, &run.step).await.err().map(|refusal| {
                state.fail(&format!(
                    "could not have its earlier attempts' files restored: {refusal}"
                ));
                (Upshot::Failed, refusal)
            })),
        }
    }

    /// Keeps an earlier success of this task from freeing its inputs under it. For an attempt, gives one
    /// for which that is too late.
    async fn keep_inputs(&self) -> Result<Option<Name>, Refusal> {
        let Parts { fs, state, run, .. } = &*self.parts;
        let (node, step) = (&fs.node, &*run.step);
        if self.started.has_run_before() {
            drop(run.unread_in.set(node.take_back_reads(step, &run.reader).await?));
        }
        let Some(work) = state.work() else {
            // Inputs that wait for another reader say nothing of those that had only this one.
            if run.unread_in.get().is_some_and(|shards| !shards.is_empty())
                && !node.pipeline().frees_on_read(step)
            {
                state.spared().inspect(|spared| spared.note_inputs_kept());
            }
            let fresh = Fresh::new(node, self.started.has_side_inputs);
            let look = match (run.share.get(), &run.id) {
                (Some(share), _) => look_at_share(&fresh, step, share).await,
                (None, Some(id)) => look_at_id(&fresh, step, id).await,
                (None, None) => Look::default(),
            };
            look.version.inspect(|&version| _ = run.version_at_id.set(version));
            return Ok(look.freed.map(|(_, path)| path));
        };
        let mut look = self.look_at(&work.path).await;
        run.gatherer.is_for(work.path.clone());
        // The success of an attempt that ran across a reset is in no record of its step.
        if look.is_read && run.unread_in.get().is_none() {
            drop(run.unread_in.set(node.take_back_reads(step, &run.reader).await?));
            look = self.look_at(&work.path).await;
        }
        Ok(work.look.get_or_init(|| look).freed.clone().map(|(_, path)| path))
    }

    /// This counts as the attempt's first look at the directories that it passes.
    async fn look_at(&self, path: &Name) -> Look {
        let Parts { fs, state, run, .. } = &*self.parts;
        let (fresh, round) =
            (Fresh::new(&fs.node, self.started.has_side_inputs), state.views.round());
        let look = match run.share.get() {
            Some(share) => look_at_share(&fresh, &run.step, share).await,
            None => look_at_match(&fresh, &run.step, path).await,
        };
        fresh.into_synced().for_each(|dir| state.views.note_synced(dir, round));
        look
    }

    /// Returns once it has been fenced and its programs are to be ended. The cause completes "it …".
    pub async fn stopped(&self) -> Arc<str> {
        self.parts.run.stopped.wait().await.clone()
    }

    pub fn may_come_back(&self) -> bool {
        self.parts.state.ticket().is_some()
    }

    /// Returns once it has been lost with its node, if it can then be [resumed](crate::Mount::resume_task).
    pub async fn is_to_come_back(&self) {
        self.parts.is_to_come_back().await
    }

    /// Logs that its standard input has been written to.
    pub fn log_fed(&self) {
        let Ok(held) = self.parts.feeding.clone().try_lock_owned() else { return };
        let (node, op) = (self.parts.fs.node.clone(), weir_core::RootOp::Fed(self.parts.run.task));
        self.parts.fs.runtime.spawn(async move {
            // Only a retired node is refused.
            if node.call(weir_core::Request::Root(op)).await.is_ok() {
                tracing::debug!("a task has been fed through its standard input");
            }
            drop(held);
        });
    }

    /// The paths of its members, if it is a part.
    pub fn members(&self) -> Vec<Name> {
        let share = self.parts.run.share.get();
        share
            .into_iter()
            .flat_map(|it| it.names.iter().map(|name| it.part.dir.join(name)))
            .collect()
    }

    /// Tells it from the mount's other tasks.
    pub fn key(&self) -> u64 {
        self.parts.state.key
    }

    /// Has the end of its standard error logged with its failure.
    pub fn keep_last_words(&self, words: weir_core::Name) {
        let Parts { fs, run, .. } = &*self.parts;
        if run.stopped.initialized() {
            let op = weir_core::RootOp::LastWords(self.started.attempt.number, words.clone());
            let node = fs.node.clone();
            // Only a retired node is refused.
            fs.runtime.spawn(async move { drop(node.call(weir_core::Request::Root(op)).await) });
        }
        _ = run.last_words.set(words);
    }

    /// Settles the task's files, waits until that is logged, and then logs the task's end. It has
    /// failed if `given_up` comes before that, since whoever ran it will then run it again.
    pub async fn end(
        mut self,
        end: TaskEnd,
        has_left_input: bool,
        given_up: impl Future,
    ) -> TaskReport {
        let state = self.parts.state.clone();
        self.parts.run.has_programs.store(false, Relaxed);
        self.life.advance(if end == TaskEnd::Exited(0) { Upshot::Done } else { Upshot::Failed });
        let mut ended =
            std::pin::pin!(End::carry_out(self.parts.clone(), self.life, end, has_left_input));
        tokio::select! {
            biased;
            _ = given_up, if end == TaskEnd::Exited(0) => state.fail("was told to stop before its end was logged"),
            report = &mut ended => return report,
        }
        ended.await
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let Parts { fs, state, pid, .. } = &*self.parts;
        fs.callers.tasks.remove_if(pid, |_, other| Arc::ptr_eq(other, state));
        state.gatherer().inspect(|gatherer| gatherer.stop());
        fs.callers.comebacks.forget(*pid, self.parts.run.task);
        state.ticket().inspect(|ticket| ticket.void());
        state.conclude(|| Some("lost its `weir run`".into()));
        fs.runtime.spawn(fs.growing_files.clone().end_resting(state.clone()));
        let (node, state) = (fs.node.clone(), state.clone());
        fs.runtime.spawn(async move { state.end_stores(&node, Some("lost its `weir run`")).await });
    }
}
