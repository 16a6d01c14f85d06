//! A `weir run`, from its start to the logging of its end.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join_all};
use weir_core::{Ending, Launch, Name, QueueOp, Refusal, Request, RootOp, ShardOp, Started};
use weir_fs::Identity;
use weir_node::awaiting::WANTED_FOR;
use weir_node::coverage::mark;
use weir_node::scout::{look_at_id, look_at_match};

use crate::calls::caller::handed_marks;
use crate::calls::names::saving;
use crate::commands::attempt::Outputs;
use crate::commands::fence::{self, Fence};
use crate::commands::outcome::{
    check_commits, has_failed_file, outlast_inputs, report, settle_success, shortened,
};
use crate::commands::redirected::{Redirected, count_input, date_dirs, printed_in_mount};
use crate::commands::retry;
use crate::fs::Fs;
use crate::growing::after_close::LINGER_LIMIT;
use crate::growing::file::GrowingFile;
use crate::tasks::run::{First, Run};
use crate::tasks::task::{ENDED_AT_ONCE, TaskReport, TaskState};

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
    pid: u32,
    tag: u64,
    state: Arc<TaskState>,
    run: Arc<Run>,
    fence: Fence,
    /// Where its standard output goes, if that is in a mount.
    printed: Option<Name>,
    /// Held while the log is told that its standard input has been written to.
    feeding: Arc<tokio::sync::Mutex<()>>,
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
        let run = Arc::new(Run::new(&fs.node, id, step.clone(), &launch, &started));
        let state = TaskState::new(
            Some(run.clone()),
            weir_node::rank(&fs.node.pipeline(), &step),
            Identity::of(id, started.clone(), &launch),
            fs.callers.totals(&step),
            true,
        );
        handed_marks::follow_pipe(&fs, &state, pid);
        Box::pin(handed_marks::inherit(&fs, &state, pid)).await;
        count_input(&fs, &state, pid).await;
        fs.callers.tasks.insert(pid, state.clone());
        handed_marks::take_over(&fs, &state, pid);
        let tag = fs.callers.remnants.tag(pid);
        let fence = Fence::watch(&fs, &state, id);
        let printed = printed_in_mount(&fs, &launch);
        let task =
            Self { printed, fs, pid, tag, state, run, fence, feeding: Arc::default(), started };
        task.while_member(Box::pin(task.fs.node.await_earlier(&task.started))).await?;
        if let Some(freed) = task.while_member(Box::pin(task.keep_inputs())).await? {
            let cause = format!("was not started, since its input {freed} has been freed");
            // The repeat has changed nothing, so the success whose place it took stands.
            let stands = task.started.is_repeat && launch.claim.is_none() && task.printed.is_none();
            if !stands {
                task.state.fail(&cause);
            }
            Box::pin(
                task.log_end(if stands { TaskEnd::Exited(0) } else { TaskEnd::Vanished }, true),
            )
            .await;
            return Err(Refusal::Invalid(format!("its input {freed} has been freed")));
        }
        if let Err(refusal) =
            task.while_member(Box::pin(retry::restore(&task.fs, &task.state, &step))).await
        {
            task.state
                .fail(&format!("could not have its earlier attempts' files restored: {refusal}"));
            Box::pin(task.log_end(TaskEnd::Vanished, true)).await;
            return Err(refusal);
        }
        task.run.has_programs.store(true, Relaxed);
        Ok(task)
    }

    /// Keeps an earlier success of this task from freeing its inputs under it. For an attempt, gives one
    /// for which that is too late.
    async fn keep_inputs(&self) -> Result<Option<Name>, Refusal> {
        let (node, step) = (&self.fs.node, &*self.run.step);
        if self.started.has_run_before() {
            drop(self.run.unread_in.set(node.take_back_reads(step, &self.run.reader).await?));
        }
        let Some(work) = self.state.work() else {
            // Inputs that wait for another reader say nothing of those that had only this one.
            if self.run.unread_in.get().is_some_and(|shards| !shards.is_empty())
                && !node.pipeline().frees_on_read(step)
            {
                self.state.spared().inspect(|spared| spared.note_inputs_kept());
            }
            let look =
                OptionFuture::from(self.run.id.as_ref().map(|id| look_at_id(node, step, id)))
                    .await
                    .unwrap_or_default();
            look.version.inspect(|&version| _ = self.run.version_at_id.set(version));
            return Ok(look.freed.map(|(_, path)| path));
        };
        let mut look = look_at_match(node, step, &work.path).await;
        // The success of an attempt that ran across a reset is in no record of its step.
        if look.is_read && self.run.unread_in.get().is_none() {
            drop(self.run.unread_in.set(node.take_back_reads(step, &self.run.reader).await?));
            look = look_at_match(node, step, &work.path).await;
        }
        Ok(work.look.get_or_init(|| look).freed.clone().map(|(_, path)| path))
    }

    /// Returns once it has been fenced and its programs are to be ended. The cause completes "it …".
    pub async fn stopped(&self) -> Arc<str> {
        self.run.stopped.wait().await.clone()
    }

    /// Logs that its standard input has been written to.
    pub fn log_fed(&self) {
        let Ok(held) = self.feeding.clone().try_lock_owned() else { return };
        let (node, op) = (self.fs.node.clone(), weir_core::RootOp::Fed(self.run.task));
        self.fs.runtime.spawn(async move {
            // Only a retired node is refused.
            if node.call(weir_core::Request::Root(op)).await.is_ok() {
                tracing::debug!("a task has been fed through its standard input");
            }
            drop(held);
        });
    }

    /// Tells it from the mount's other tasks.
    pub fn key(&self) -> u64 {
        self.state.key
    }

    /// Settles the task's files, waits until that is logged, and then logs the task's end. It has
    /// failed if `given_up` comes before that, since whoever ran it will then run it again.
    pub async fn end(
        self,
        end: TaskEnd,
        has_left_input: bool,
        given_up: impl Future,
    ) -> TaskReport {
        let state = self.state.clone();
        self.run.has_programs.store(false, Relaxed);
        let mut ended = std::pin::pin!(self.log_end(end, has_left_input));
        tokio::select! {
            biased;
            _ = given_up, if end == TaskEnd::Exited(0) => state.fail("was told to stop before its end was logged"),
            report = &mut ended => return report,
        }
        ended.await
    }

    async fn log_end(self, end: TaskEnd, has_left_input: bool) -> TaskReport {
        let is_logged = self.fence.is_logged.clone().lock_owned().await;
        self.state.gate.outlast_abandoned().await;
        if end == TaskEnd::Exited(0) {
            self.await_closes().await;
            self.state.stale.take_any().inspect(|stale| self.state.fail(&stale.mishap()));
            if let Some(path) = self.state.missing.any_append() {
                self.state
                    .fail(&format!("could not append to {path}, which another task was writing"));
            }
        }
        if end == TaskEnd::Exited(0) && self.state.failure().is_none() {
            drop(self.while_member(Box::pin(check_commits(&self.fs, &self.state).map(Ok))).await);
            let checked = retry::check_mended(&self.fs, &self.state, &self.run.step).map(Ok);
            // A retired node's task fails as its end is logged.
            drop(self.while_member(Box::pin(checked)).await);
            self.outrun_stop();
        }
        if end == TaskEnd::Exited(0)
            && self.state.failure().is_none()
            && let Err(refusal) = self.while_member(saving::save_dirs(&self.fs, &self.state)).await
        {
            self.state.fail(&format!("could not have its folders saved: {refusal}"));
        }
        let dated = date_dirs(&self.fs, &self.state, self.printed.as_ref());
        drop(self.while_member(dated.map(Ok)).await);
        let marked = handed_marks::pass_on(&self.fs, &self.state, self.pid, self.printed.as_ref());
        if let Err(refusal) = self.while_member(Box::pin(marked)).await {
            self.state.fail(&format!("could not have its output marked as incomplete: {refusal}"));
        }
        let mut redirected = Redirected::of(&self.fs, &self.state, self.pid);
        let own = redirected.own.clone();
        let fail_own =
            |mishap: &str| own.iter().for_each(|it| it.fail(&format!("its task {mishap}")));
        if end == TaskEnd::Exited(0) {
            redirected.await_filled(&self.state).await;
            redirected.fail_if_lost(&self.state, self.pid);
        }
        let misled = self.state.failure();
        let mut mishap = end.mishap().or(misled.as_deref().map(Into::into));
        // Its other files must not commit first, since it will be run again. An attempt's never do.
        if mishap.is_none()
            && self.state.work().is_none()
            && Box::pin(has_failed_file(&self.fs, &self.state, self.growing_files())).await
        {
            mishap = Some("wrote another file that failed".into());
        }
        mishap.as_deref().inspect(|mishap| fail_own(mishap));
        match mishap.clone() {
            Some(mishap) => Box::pin(self.fs.growing_files.end_badly(&self.state, mishap)).await,
            None => Box::pin(self.fs.growing_files.end_well(&self.state)).await,
        }
        self.fs.growing_files.clone().end_resting(self.state.clone()).await;
        let (files, work) = (self.growing_files(), self.state.work());
        let written = Vec::from_iter(files.iter().map(|it| it.named.path()));
        let mut left = Vec::from_iter(files.iter().chain(redirected.results()).cloned());
        // An attempt's outputs commit only after its success.
        let has_sealed = work.is_some() && files.iter().any(|it| !it.is_deleted());
        let sealed =
            work.map(|it| Outputs::seal(&self.fs, &self.state, it, files.clone(), end.mishap()));
        let outputs = OptionFuture::from(sealed.map(Box::pin)).await;
        let mut unfinished = if outputs.is_some() { Vec::new() } else { self.settle(files).await };
        if mishap.is_none() {
            join_all(unfinished.iter().map(|it| self.leave(it))).await;
        }
        unfinished.retain(|growing| !growing.is_deleted());
        self.fs.node.end_removals(|it| it.key == self.state.key).await;
        let mut report = report(&self.fs, &self.state).await;
        let (exited_well, mut read, mut read_bytes) = (end == TaskEnd::Exited(0), Vec::new(), 0);
        let has_lost_output = report.failed_count > 0 || !self.state.failed_borrowed().is_empty();
        left.retain(|growing| !growing.is_deleted());
        let left = Vec::from_iter(left.into_iter().map(|it| it.named.path()));
        let has_results = self.state.missing.allow_freeing(report.committed.iter().chain(&left));
        if exited_well && !has_lost_output && misled.is_none() && has_results {
            (read, read_bytes) = self.state.reads.take_read_through(&self.fs.node).await;
        }
        let outlasted = outlast_inputs(&self.fs, &self.state, &read, &[]).map(Ok);
        // A retired node's task fails as its end is logged.
        drop(self.while_member(Box::pin(outlasted)).await);
        let side_inputs = self.run.side_inputs.choose(&self.fs.node.pipeline(), &read, &written);
        if let Some((id, &version)) = self.run.id.clone().zip(self.run.version_at_id.get())
            && exited_well
            && !side_inputs.is_empty()
        {
            let remember = QueueOp::Remember(id, version, side_inputs.clone());
            // Only a retired node is refused, and then the task's end is too.
            drop(self.fs.node.tell_queue(&self.run.step, remember).await);
        }
        let misled = self.state.failure();
        report.ok = exited_well && report.failed_count == 0 && misled.is_none();
        if exited_well && !report.ok {
            let cause = misled.map(|cause| format!("it {cause}"));
            report.cause = Some(cause.unwrap_or_else(|| "a file that it wrote has failed".into()));
        }
        let has_no_others = report.committed_count == 0 && !has_sealed && !read.is_empty();
        if report.ok {
            redirected.log_sharing(&self.fs, &self.state).await;
        }
        let own_count = unfinished.len();
        unfinished.extend(redirected.take_outputs(&self.state, has_no_others));
        if !read.is_empty() {
            redirected.sync(&self.fs).await;
        }
        let results = (has_no_others && report.ok)
            .then(|| redirected.take_results(&self.fs, &self.state, read.len(), read_bytes));
        let (results, share) = OptionFuture::from(results).await.flatten().unzip();
        unfinished.extend(results.into_iter().flatten());
        let held = redirected.hold();
        // The root group is not told of these, so they stay if this node is lost.
        let held = held.map(|held| (held, std::mem::take(&mut read)));
        let is_provisional = report.ok && !unfinished.is_empty();
        let mut ending = Ending {
            read: if report.ok && !is_provisional { read.clone() } else { Vec::new() },
            is_provisional,
            has_left_input,
            ..self.ending(end, &report)
        };
        ending.caveats.holds_directories = is_provisional && own_count > 0;
        if let Some(outputs) = &outputs {
            ending.attempt =
                Some(outputs.ending(report.ok, &ending.cause, side_inputs).await.into());
        }
        // A repeat fences only what is running, so a task with an id leaves nothing that could overwrite it.
        let bars_leftovers = !report.ok || self.state.earlier().is_some();
        if bars_leftovers {
            self.state.gate.shut().await;
        }
        let end_brought = |is_well| {
            let ended = self.state.brought.end(&self.fs.node, self.state.identity.attempt, is_well);
            self.while_member(Box::pin(ended.map(Ok)))
        };
        if !report.ok {
            drop(end_brought(false).await);
        }
        if let Some(spared) = self.state.spared().filter(|_| !report.ok) {
            drop(self.while_member(Box::pin(spared.failed(&self.fs.node))).await);
        }
        if *is_logged {
            report.cause = self.state.failure().map(|cause| format!("it {cause}"));
        } else if let Err(refusal) = self.send_end(&mut report, ending).await {
            report.ok = false;
            OptionFuture::from(outputs.as_ref().map(|it| it.refused(&refusal))).await;
            report.cause = Some(match refusal {
                Refusal::Invalid(cause) => {
                    fence::stop(&self.fs, &self.state, self.run.task, &cause).await;
                    format!("it {cause}")
                }
                refusal => format!("it was counted as lost: {refusal}"),
            });
        }
        if let Some(outputs) = outputs.filter(|_| report.ok)
            && let Err(cause) = outputs.commit().await
        {
            (report.ok, report.cause) = (false, Some(cause));
        }
        drop(end_brought(report.ok).await);
        if let Some(spared) = self.state.spared().filter(|_| report.ok) {
            drop(self.while_member(Box::pin(spared.succeeded(&self.fs.node))).await);
        }
        // No scout sees to what a lost run of this task has spared.
        if work.is_none() && self.run.spared.is_some() && !self.started.is_repeat {
            let (node, step, key) =
                (self.fs.node.clone(), self.run.step.clone(), self.started.attempt.key);
            self.fs.runtime.spawn(async move { node.sweep_spared(&step, Some(key)).await });
        }
        if report.ok {
            self.run.has_succeeded.store(true, Relaxed);
            if !bars_leftovers {
                self.fs.callers.remnants.succeeded(self.tag);
            }
            let (node, state) = (self.fs.node.clone(), self.state.clone());
            self.fs.runtime.spawn(async move { state.remade.end_holds(&node).await });
            let (fs, state, id) = (self.fs.clone(), self.state.clone(), self.run.task);
            let settled = match is_provisional {
                true => Some(self.fs.runtime.spawn(async move {
                    let _share = share;
                    settle_success(fs, state, id, unfinished, own_count, read).await
                })),
                false => {
                    mark(&self.fs.node, id, &self.run.reader, read).await;
                    retry::succeeded(&fs, &state).await;
                    None
                }
            };
            if let Some((held, read)) = held {
                let (node, reader) = (self.fs.node.clone(), self.run.reader.clone());
                self.fs.runtime.spawn(async move {
                    let has_succeeded =
                        OptionFuture::from(settled).await.is_none_or(|it| it.unwrap_or(false));
                    if has_succeeded && held.released().await {
                        mark(&node, id, &reader, read).await;
                    }
                });
            }
        } else {
            fail_own("was not counted as a success");
            let advice = retry::advice(&self.fs, &self.state, &self.run.step).map(Ok);
            report.advice = self.while_member(Box::pin(advice)).await.ok().flatten();
        }
        report
    }

    /// See [`weir_core::Caveats::may_be_overtaken`]. The task has failed if it was given up meanwhile.
    async fn send_end(&self, report: &mut TaskReport, mut ending: Ending) -> weir_core::Answer {
        // The log forgets a task's launch at its end.
        drop(self.feeding.lock().await);
        let (node, task) = (&self.fs.node, self.run.task);
        let send = |succeeded, ending| {
            node.call(Request::Root(RootOp::EndTask { task, succeeded, ending }))
        };
        if report.ok {
            let mut first = ending.clone();
            first.caveats.may_be_overtaken = true;
            let answer = send(true, first).await;
            if answer != Err(Refusal::Changed) {
                return answer;
            }
            if self.state.failure().is_some() {
                ending = self.ending(TaskEnd::Vanished, report);
                (report.ok, report.cause) = (false, Some(ending.cause.clone()));
            }
        }
        send(report.ok, ending).await
    }

    /// Either fails the task, or makes it too late to stop it. An attempt of `weir work` commits nothing
    /// before its success is logged, so for that the log decides.
    fn outrun_stop(&self) {
        let first = match self.state.work().is_some() || self.state.failure().is_some() {
            true => self.run.first.get(),
            false => Some(self.run.first.get_or_init(|| First::Exit)),
        };
        if let Some(First::Stop(cause)) = first {
            self.state.fail(cause);
        }
    }

    fn growing_files(&self) -> Vec<Arc<GrowingFile>> {
        let ids = self.state.growing_files(usize::MAX).into_iter();
        ids.filter_map(|id| self.fs.growing_files.get(id)).collect()
    }

    /// Status 0 is the proof of a commit, so it waits for a process such as that of `>(gzip > out)`.
    async fn await_closes(&self) {
        let open = self.growing_files().into_iter().filter(|growing| growing.is_open());
        let closed = open.map(async |growing| {
            if !growing.await_last_close(&self.state).await {
                self.state.fail(&format!(
                    "left {} open, and it was not closed within {LINGER_LIMIT:?} of its last write",
                    growing.named.path()
                ));
            }
        });
        join_all(closed).await;
    }

    async fn while_member<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            () = self.fs.node.retired(self.run.task.node) => Err(Refusal::Retired),
        }
    }

    fn ending(&self, end: TaskEnd, report: &TaskReport) -> Ending {
        let mishap = self.state.failure().as_deref().map(Into::into).or(end.mishap());
        let cause = mishap.map(|mishap| format!("it {mishap}")).or(report.cause.clone());
        let cause = shortened(cause.unwrap_or_default());
        Ending {
            cause,
            input: self.state.failed_input.get().cloned(),
            mended: self.state.others.mended().iter().map(|it| it.number).collect(),
            at_ns: weir_node::wall_ns(),
            ..Ending::default()
        }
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

    /// Leaves a file that grows on, since to wait for its other writers could deadlock. Tells the log
    /// that no restore may drop this task's bytes. A closed one with no rule commits, as for a reader.
    async fn leave(&self, growing: &GrowingFile) {
        if !growing.leave() {
            return;
        }
        let has_rule = self.fs.node.pipeline().file_rule(&growing.named.path()).is_some();
        if !has_rule && !growing.is_open() {
            growing.want(tokio::time::Instant::now() + WANTED_FOR);
        }
        let share = Request::Shard(growing.id.shard(), ShardOp::Share(growing.id));
        // Only a retired node is refused, and then the task's end is too.
        drop(self.fs.node.call(share).await);
        // Should it fail with another writer, this task's bytes can then be salvaged.
        if !growing.is_decided() {
            let _ = growing.writer.sync().await;
        }
        growing.conclude(&self.fs.node).await;
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.fs.callers.tasks.remove_if(&self.pid, |_, state| Arc::ptr_eq(state, &self.state));
        self.state.gatherer().inspect(|gatherer| gatherer.stop());
        self.state.conclude(|| Some("lost its `weir run`".into()));
        self.fs.runtime.spawn(self.fs.growing_files.clone().end_resting(self.state.clone()));
    }
}
