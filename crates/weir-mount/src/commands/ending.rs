//! The duties of a task's end. [`Life`] says which comes next.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{OptionFuture, join_all};
use futures_util::{FutureExt, StreamExt, stream};
use tokio::sync::OwnedMutexGuard;
use weir_core::{
    Ending, GenId, Harvest, Milestone, Name, QueueOp, Refusal, Request, RootOp, ShardOp,
};
use weir_fs::Host as _;
use weir_fs::stores::Sealing;
use weir_node::awaiting::WANTED_FOR;
use weir_process::descriptors::is_standard_error;
use weir_rules::{FileCommit, FileRule, Keep};
use weir_tasks::{Duty, Evidence, Life, Upshot};

use crate::calls::caller::handed_marks;
use crate::calls::names::saving;
use crate::commands::attempt::Outputs;
use crate::commands::outcome::{
    await_unfinished, check_commits, has_failed_file, outlast_inputs, report, settle, shortened,
};
use crate::commands::parts::{LOCATED_AT_ONCE, Parts, TaskEnd};
use crate::commands::redirected::{Held, Redirected, date_dirs, piped_results};
use crate::commands::{fence, harvest, retry, share};
use crate::growing::after_close::LINGER_LIMIT;
use crate::growing::file::GrowingFile;
use crate::growing::wakings::Waking;
use crate::tasks::run::First;
use crate::tasks::task::{ENDED_AT_ONCE, TaskReport, TaskState};
use crate::tasks::work::Work;

type Files = Vec<Arc<GrowingFile>>;

/// Sealing wakes every file that rests, and logs them all in one entry. A clean task with more commits them one by one,
/// and so does one whose node has no room to wake them.
const MOST_SEALED: usize = 8192;

pub(super) struct End {
    task: Arc<Parts>,
    life: Life,
    end: TaskEnd,
    has_left_input: bool,
    /// Whether a fence has had its end logged already. No fence does so while this is held.
    is_logged: Option<OwnedMutexGuard<bool>>,
    found: Found,
}

/// What the duties so far have found.
#[derive(Default)]
struct Found {
    redirected: Redirected,
    /// The files that a shell has opened for it, under its own step's rules.
    lent: Files,
    /// Its own that had yet to end when it did.
    files: Files,
    /// Those on which a provisional success depends. The first `own_count` are of `files`.
    unfinished: Files,
    own_count: usize,
    /// What it has read through, of the files that are kept until then.
    read: Vec<GenId>,
    side_inputs: Vec<Name>,
    /// Of all its ranks, if it is a head. A branch has its own here.
    harvest: Option<Harvest>,
    /// The room for its files, if it seals them for being clean.
    waking: Option<Waking>,
    held: Option<Held>,
    refusal: Option<Refusal>,
    /// Why a provisional success does not stand.
    taken_back: Option<String>,
    report: TaskReport,
}

fn upshot(is_well: bool) -> Upshot {
    if is_well { Upshot::Done } else { Upshot::Failed }
}

impl End {
    /// Does all that comes before the answer, and starts the rest.
    pub async fn carry_out(
        task: Arc<Parts>,
        life: Life,
        end: TaskEnd,
        has_left_input: bool,
    ) -> TaskReport {
        let is_logged = Some(task.is_logged.clone().lock_owned().await);
        let found = Found::default();
        let mut own = Box::new(Self { task, life, end, has_left_input, is_logged, found });
        own.work().await;
        let report = std::mem::take(&mut own.found.report);
        own.is_logged = None;
        own.life.advance(Upshot::Done);
        if own.life.duty().is_some() {
            own.task.fs.runtime.clone().spawn(async move { own.work().await });
        }
        report
    }

    async fn work(&mut self) {
        while let Some(duty) = self.life.duty() {
            let upshot = match duty {
                Duty::OutlastEarlier | Duty::KeepInputs | Duty::Restore | Duty::Run => {
                    Upshot::Failed
                }
                Duty::Check => Box::pin(self.check()).await,
                Duty::SealStores => Box::pin(self.seal_stores()).await,
                Duty::EndFiles => Box::pin(self.end_files()).await,
                Duty::Weigh => Box::pin(self.weigh()).await,
                Duty::Protect => Box::pin(self.protect()).await,
                Duty::Shut => self.task.state.gate.shut().map(|()| Upshot::Done).await,
                Duty::Undo => Box::pin(self.undo()).await,
                Duty::Log => Box::pin(self.log()).await,
                Duty::Retract => Box::pin(self.retract()).await,
                Duty::Commit => Box::pin(self.commit()).await,
                Duty::Tidy => Box::pin(self.tidy()).await,
                Duty::Answer => return,
                Duty::AwaitFiles => Box::pin(self.await_files()).await,
                Duty::Settle => Box::pin(self.settle()).await,
                Duty::Free => Box::pin(self.free()).await,
            };
            self.life.advance(upshot);
        }
    }

    /// A retired node's task fails as its end is logged, so no check needs to say so.
    async fn check(&mut self) -> Upshot {
        let task = &self.task.clone();
        let Parts { fs, state, run, pid, printed, .. } = &**task;
        let exited_well = self.end == TaskEnd::Exited(0);
        let is_well = || exited_well && state.failure().is_none();
        state.gate.outlast_abandoned().await;
        if run.kin.head.is_none() && run.kin.shut() && is_well() {
            self.found.harvest = harvest::gather(fs, state, run.task).await;
        }
        if exited_well {
            self.await_closes().await;
            state.stale.take_any().inspect(|stale| state.fail(&stale.mishap()));
            if let Some(path) = state.missing.any_append() {
                state.fail(&format!("could not append to {path}, which another task was writing"));
            }
        }
        if is_well() {
            drop(task.while_member(check_commits(fs, state).map(Ok)).await);
            if run.kin.head.is_none() {
                drop(task.while_member(retry::check_mended(fs, state, &run.step).map(Ok)).await);
            }
            self.outrun_stop();
        }
        if is_well()
            && let Err(refusal) = task.while_member(saving::save_dirs(fs, state)).await
        {
            state.fail(&format!("could not have its folders saved: {refusal}"));
        }
        drop(task.while_member(date_dirs(fs, state, printed.as_ref()).map(Ok)).await);
        let marked = handed_marks::pass_on(fs, state, *pid, printed.as_ref());
        if run.kin.head.is_none()
            && let Err(refusal) = task.while_member(marked).await
        {
            state.fail(&format!("could not have its output marked as incomplete: {refusal}"));
        }
        let redirected = Redirected::of(fs, state);
        if exited_well {
            redirected.await_filled(state).await;
            redirected.fail_if_lost(state, *pid);
        }
        // Its other files must not commit first, since it will be run again. An attempt's never do.
        let is_well = is_well()
            && (state.work().is_some() || !has_failed_file(fs, state, self.growing_files()).await);
        (self.found.lent, self.found.redirected) = (redirected.own.clone(), redirected);
        upshot(is_well && self.choose_sealing().await)
    }

    /// Has a task end as an attempt does, if it has ranks, or if a clean retry must not find a part of its outputs
    /// committed. False if that has failed it.
    async fn choose_sealing(&mut self) -> bool {
        let Parts { fs, state, run, .. } = &*self.task;
        let outputs = || state.growing_files(MOST_SEALED + 1).len() + state.resting_files().len();
        let is_clean = || {
            fs.node.pipeline().retries_clean(&run.step) && (1..=MOST_SEALED).contains(&outputs())
        };
        if run.work.is_some() {
            return true;
        }
        // The root group hands a lost node's sealed outputs on only for a match, or for a task that has closed its ranks.
        if self.found.harvest.is_none() && is_clean() && self.unsealable().is_none() {
            self.found.waking = fs.growing_files.room_to_wake(state.resting_files().len());
            if self.found.waking.is_some() {
                self.found.harvest = harvest::gather(fs, state, run.task).await;
            }
        }
        let Some(harvest) = &self.found.harvest else { return state.failure().is_none() };
        match self.unsealable() {
            None => _ = run.late_work.set(Work::of_nothing(run.task, run.step.clone())),
            Some(_) if harvest.sealed.is_empty() => {}
            Some(why) => state
                .fail(&format!("wrote {why}, so it cannot commit together with its ranks' files")),
        }
        state.failure().is_none()
    }

    /// One of its files that waits for another task, and why.
    fn unsealable(&self) -> Option<String> {
        let pipeline = self.task.fs.node.pipeline();
        self.growing_files().iter().filter(|it| !it.is_deleted()).find_map(|growing| {
            let path = growing.named.path();
            let why = match pipeline.file_rule(&path).map(|rule| &rule.commit) {
                _ if growing.is_shared() => "which another task writes too",
                Some(FileCommit::After(_)) => "whose rule says `after`",
                Some(FileCommit::Closes(2..)) => "whose rule says `closes`",
                _ => return None,
            };
            Some(format!("{path}, {why}"))
        })
    }

    async fn seal_stores(&self) -> Upshot {
        let Parts { fs, state, .. } = &*self.task;
        let Some(by) = state.identity.attempt else { return Upshot::Done };
        drop(self.task.while_member(fs.growing_files.protect_stores(state).map(Ok)).await);
        let (is_attempt, mark) = (state.work().is_some(), state.gaps.mark.lock().clone());
        let made_from = &|path: &Name| state.sources.inputs_of(path, None).0;
        let sealed = state.stores.seal(&fs.node, by, Sealing { is_attempt, mark, made_from });
        if let Ok(Err(mishap)) = self.task.while_member(state.signed(sealed).map(Ok)).await {
            state.fail(&mishap);
        }
        upshot(state.failure().is_none())
    }

    async fn end_stores(&self) {
        let Parts { fs, state, .. } = &*self.task;
        let mishap = self.end.mishap().or(state.failure().as_deref().map(Into::into));
        let mishap = (!self.life.is_well()).then(|| mishap.unwrap_or_else(|| "has failed".into()));
        drop(self.task.while_member(state.end_stores(&fs.node, mishap.as_deref()).map(Ok)).await);
    }

    async fn end_files(&mut self) -> Upshot {
        let Parts { fs, state, .. } = &*self.task;
        if self.life.is_well() {
            fs.growing_files.end_well(state).await;
        } else {
            let mishap = self.end.mishap().or(state.failure().as_deref().map(Into::into));
            let mishap = mishap.unwrap_or_else(|| "wrote another file that failed".into());
            self.fail_lent(&mishap);
            fs.growing_files.end_badly(state, mishap).await;
        }
        if state.work().is_some() {
            // They cannot end before its success, so all are woken to be sealed.
            state.resting_files().into_iter().for_each(|id| drop(fs.growing_files.get(id)));
        } else {
            fs.growing_files.clone().end_resting(state.clone()).await;
        }
        self.found.files = self.growing_files();
        if state.work().is_some() && !state.writes_alone() {
            // From then on, no other task joins one that has had none.
            join_all(self.found.files.iter().map(|it| it.judged())).await;
        }
        if let Some(outputs) = self.outputs() {
            outputs.seal(state, self.end.mishap()).await;
        }
        let unsealed = self.found.files.iter().filter(|it| !it.is_sealed_by(state));
        let mut unfinished = self.conclude(unsealed.cloned().collect()).await;
        if self.life.is_well() {
            join_all(unfinished.iter().map(|it| self.leave(it))).await;
        }
        unfinished.retain(|growing| !growing.is_deleted());
        (self.found.own_count, self.found.unfinished) = (unfinished.len(), unfinished);
        Upshot::Done
    }

    async fn weigh(&mut self) -> Upshot {
        let (Parts { fs, state, run, .. }, found) = (&*self.task, &mut self.found);
        found.report = report(fs, state).await;
        let is_well =
            self.life.is_well() && found.report.failed_count == 0 && state.failure().is_none();
        if is_well {
            found.read = state.reads.take_read_through(&fs.node).await;
            let (pipeline, stores) = (fs.node.pipeline(), state.stores.read().into_iter());
            let is_freed = |it: &FileRule| it.keep == Keep::UntilRead && it.is_reader(&run.step);
            let stores = stores.filter(|(path, _)| pipeline.file_rule(path).is_some_and(is_freed));
            found.read.extend(stores.map(|(_, id)| id));
        }
        let written = Vec::from_iter(found.files.iter().map(|it| it.named.path()));
        found.side_inputs = run.side_inputs.choose(&fs.node.pipeline(), &found.read, &written);
        if let Some(harvest) = found.harvest.as_ref().filter(|_| is_well) {
            found.read = harvest::merged(&found.read, &harvest.read);
            found.side_inputs = harvest::merged(&found.side_inputs, &harvest.side_inputs);
            if let Err(refusal) =
                self.task.while_member(harvest::share_out(fs, state, harvest)).await
            {
                state.fail(&format!("could not have its ranks' outputs noted: {refusal}"));
            }
        }
        let own = share::own_inputs(&self.task, std::mem::take(&mut found.read));
        found.read = self.task.while_member(own.map(Ok)).await.unwrap_or_default();
        if let Some((id, &version)) = run.id.clone().zip(run.version_at_id.get())
            && self.end == TaskEnd::Exited(0)
            && !found.side_inputs.is_empty()
        {
            let remember = QueueOp::Remember(id, version, found.side_inputs.clone());
            // Only a retired node is refused, and then the task's end is too.
            drop(fs.node.tell_queue(&run.step, remember).await);
        }
        if !is_well || state.failure().is_some() {
            return Upshot::Failed;
        }
        found.redirected.log_sharing(fs, state).await;
        // What a rank has printed into its head's file stands or falls with the head.
        let is_heads =
            |it: &TaskState| it.identity.task.is_some() && it.identity.task == run.kin.head;
        found.unfinished.extend(found.redirected.own.drain(..).filter(|it| !it.has_task(is_heads)));
        let has_inputs = !found.read.is_empty();
        let (is_branch, has_ranks) = (run.kin.head.is_some(), found.harvest.is_some());
        let mut lacks_an_output = !state.failed_borrowed().is_empty()
            || state.missing.has_any()
            || found.harvest.as_ref().is_some_and(|it| it.lacks_an_output);
        let has_result = found.harvest.as_ref().is_some_and(|it| it.has_result)
            || (has_inputs || is_branch) && self.has_result().await;
        let Parts { fs, run, pid, .. } = &*self.task;
        // What it has shown may be a mere stamp, beside the result that it has printed.
        if has_result && run.work.is_none() {
            match piped_results(fs, &run.step, *pid).await {
                Some(piped) => self.found.unfinished.extend(piped),
                None => lacks_an_output = true,
            }
        }
        let redirected = std::mem::take(&mut self.found.redirected);
        if has_result {
            self.found.held = redirected.sync(&self.task.fs).await;
        }
        let is_provisional = !self.found.unfinished.is_empty();
        if is_branch {
            // Only its head frees anything. That cannot wait for files which the branch has only borrowed.
            let lacks_an_output = lacks_an_output || is_provisional || self.found.held.is_some();
            let Found { read, side_inputs, .. } = &mut self.found;
            let (read, side_inputs) = (std::mem::take(read), std::mem::take(side_inputs));
            let harvest =
                Harvest { read, side_inputs, has_result, lacks_an_output, ..Harvest::default() };
            self.found.harvest = Some(harvest);
            return Upshot::Done;
        }
        Upshot::Weighed(Evidence {
            has_inputs,
            has_result,
            lacks_an_output,
            is_provisional,
            has_ranks,
        })
    }

    /// See [`Evidence::has_result`]. Its success comes to depend on a file of its shell's that is all it has.
    async fn has_result(&mut self) -> bool {
        let (Parts { fs, pid, state, run, printed, .. }, found) = (&*self.task, &mut self.found);
        let pipeline = fs.node.pipeline();
        let is_result = |path: &Name| {
            pipeline.is_result_of(&run.step, path)
                && (printed.as_ref() == Some(path) || !is_standard_error(*pid, path))
        };
        let growing = found.files.iter().chain(&found.unfinished).filter(|it| !it.is_deleted());
        if pipeline.is_sink(&run.step)
            || found.report.committed.iter().chain(&state.committed_borrowed()).any(is_result)
            || growing.into_iter().any(|it| is_result(&it.named.path()))
        {
            return true;
        }
        // It may have printed nothing.
        let mut lent = found.redirected.take_results(is_result);
        if let Some(path) = printed.as_ref().filter(|it| lent.is_empty() && is_result(it)) {
            lent.extend(fs.growing_files.within(path).filter(|it| !it.is_deleted()));
        }
        if !lent.is_empty() {
            found.unfinished.extend(lent);
            return true;
        }
        // It may have moved one into place after its commit.
        let written = Vec::from_iter(state.made.names.lock().files.iter().copied());
        let is_in_place = |id| async move {
            let now = fs.node.locate(id).await;
            now.is_some_and(|it| it.generation.state.sum().is_some() && is_result(&it.path))
        };
        let places = stream::iter(written).map(is_in_place).buffer_unordered(LOCATED_AT_ONCE);
        self.task.while_member(places.any(std::future::ready).map(Ok)).await == Ok(true)
    }

    async fn protect(&self) -> Upshot {
        let (Parts { fs, state, run, .. }, found) = (&*self.task, &self.found);
        let is_late = run.has_succeeded.load(Relaxed);
        let ended = if is_late { &found.unfinished[..] } else { &[] };
        let mut sealed = harvest::sealed_by(state);
        sealed.extend(found.harvest.iter().flat_map(|it| it.sealed.iter().cloned()));
        drop(
            self.task
                .while_member(outlast_inputs(fs, state, &found.read, ended, sealed).map(Ok))
                .await,
        );
        upshot(is_late || state.failure().is_none())
    }

    async fn undo(&self) -> Upshot {
        let Parts { fs, state, .. } = &*self.task;
        self.end_stores().await;
        self.end_brought().await;
        if let Some(spared) = state.spared() {
            drop(self.task.while_member(spared.failed(&fs.node)).await);
        }
        Upshot::Done
    }

    async fn log(&mut self) -> Upshot {
        let (task, is_well) = (self.task.clone(), self.life.is_well());
        let failure = || task.state.failure().map(|cause| format!("it {cause}"));
        self.found.report.ok = is_well;
        if self.end == TaskEnd::Exited(0) && !is_well {
            self.found.report.cause = failure().or(Some("a file that it wrote has failed".into()));
        }
        let (is_provisional, has_left_input) = (self.life.is_provisional(), self.has_left_input);
        let read = if is_provisional { Vec::new() } else { self.read_for_log() };
        let mut ending = Ending { read, is_provisional, has_left_input, ..self.ending(self.end) };
        ending.caveats.holds_directories = is_provisional && self.found.own_count > 0;
        if let Some(outputs) = self.outputs() {
            let side_inputs = self.found.side_inputs.clone();
            ending.attempt = Some(outputs.ending(is_well, &ending.cause, side_inputs).await.into());
        }
        if self.is_logged.as_deref() == Some(&true) {
            self.found.report.cause = failure();
            return Upshot::Done;
        }
        if let Some(head) = task.run.kin.head.filter(|_| is_well) {
            let harvest = self.found.harvest.take().unwrap_or_default();
            self.found.refusal = match harvest::complete(&task.fs, &task.state, harvest).await {
                Ok(harvest) => task.fs.node.seal_branch(head, task.run.task, harvest).await.err(),
                Err(refusal) => Some(refusal),
            };
            return upshot(self.found.refusal.is_none());
        }
        // The log forgets a task's launch at its end.
        drop(task.feeding.lock().await);
        let send = |succeeded, ending| {
            let end = RootOp::EndTask { task: task.run.task, succeeded, ending };
            task.fs.node.call(Request::Root(end))
        };
        let mut first = ending.clone();
        first.caveats.may_be_overtaken = is_well;
        let mut answer = send(is_well, first).await;
        if answer == Err(Refusal::Changed) {
            // Its `weir run` may have been given up meanwhile, and run again.
            if failure().is_some() {
                ending = self.ending(TaskEnd::Vanished);
                (self.found.report.ok, self.found.report.cause) = (false, failure());
            }
            answer = send(self.found.report.ok, ending).await;
        }
        self.found.refusal = answer.err();
        upshot(self.found.refusal.is_none() && self.found.report.ok == is_well)
    }

    async fn retract(&mut self) -> Upshot {
        let Parts { fs, state, run, .. } = &*self.task;
        let Some(refusal) = self.found.refusal.take() else { return Upshot::Done };
        OptionFuture::from(self.outputs().as_ref().map(|it| it.refused(&refusal))).await;
        self.found.report.cause = Some(match refusal {
            Refusal::Invalid(cause) => {
                fence::stop(fs, state, run.task, &cause).await;
                format!("it {cause}")
            }
            refusal => format!("it was counted as lost: {refusal}"),
        });
        Upshot::Done
    }

    async fn commit(&mut self) -> Upshot {
        let Parts { fs, state, run, .. } = &*self.task;
        state.work().inspect(|work| work.decide(Ok(())));
        // The root group forgets how its ranks have fared once the head has spoken.
        let of_ranks = self
            .found
            .harvest
            .as_ref()
            .map(|_| fs.node.await_ranks(run.task, run.task, Milestone::Committed));
        let of_ranks =
            OptionFuture::from(of_ranks).await.and_then(Result::err).map(|it| it.to_string());
        let own = match self.outputs() {
            Some(outputs) => {
                outputs.commit(state.has_kin() || self.found.harvest.is_some()).await.err()
            }
            None => {
                let told = fs.node.tell_queue(&run.step, QueueOp::Committed(run.task, None)).await;
                told.err().map(|it| it.to_string())
            }
        };
        self.found.report.cause = own.or(of_ranks);
        upshot(self.found.report.cause.is_none())
    }

    async fn tidy(&mut self) -> Upshot {
        let Parts { fs, state, run, tag, .. } = &*self.task;
        self.found.report.ok = self.life.is_well();
        self.end_stores().await;
        self.end_brought().await;
        if let Some(spared) = state.spared().filter(|_| self.life.is_well()) {
            drop(self.task.while_member(spared.succeeded(&fs.node)).await);
        }
        // No scout sees to what a lost run of this task has spared.
        if run.work.is_none() && run.spared.is_some() && !state.identity.is_repeat {
            let (node, step) = (fs.node.clone(), run.step.clone());
            let key = state.identity.attempt.map(|it| it.key);
            fs.runtime.spawn(async move { node.sweep_spared(&step, key).await });
        }
        if self.life.is_well() {
            run.has_succeeded.store(true, Relaxed);
            if !self.life.shuts() {
                fs.callers.remnants.succeeded(*tag);
            }
            let (node, state) = (fs.node.clone(), state.clone());
            fs.runtime.spawn(async move { state.remade.end_holds(&node).await });
        } else {
            self.fail_lent("was not counted as a success");
            // Only a repeat with an id waits for the ranks of its earlier run.
            if state.has_kin() && run.kin.head.is_none() && run.id.is_none() {
                drop(fs.node.await_ranks(run.task, run.task, Milestone::Over).await);
            }
            let advice = retry::advice(fs, state, &run.step).map(Ok);
            self.found.report.advice = self.task.while_member(advice).await.ok().flatten();
        }
        let failure = (!self.life.is_well()).then(|| self.ending(self.end).cause);
        run.timing.ended(failure, run.work.as_ref().map(|work| &work.path));
        // A provisional success may wait all night.
        (self.found.files, self.found.lent, self.found.waking) = Default::default();
        Upshot::Done
    }

    async fn await_files(&mut self) -> Upshot {
        let Found { unfinished, own_count, read, taken_back, .. } = &mut self.found;
        *taken_back = await_unfinished(&self.task, unfinished, *own_count, read).await;
        upshot(taken_back.is_none())
    }

    async fn settle(&mut self) -> Upshot {
        let (mut read, taken_back) = (self.read_for_log(), self.found.taken_back.take());
        let stands = settle(&self.task, taken_back, &mut read).await;
        if self.life.frees() && self.found.held.is_none() {
            self.found.read = read;
        }
        upshot(stands)
    }

    async fn free(&mut self) -> Upshot {
        let (task, read) = (self.task.clone(), std::mem::take(&mut self.found.read));
        let reader = match self.life.frees() {
            true => task.run.reader.clone(),
            false => weir_core::without_result(&task.run.step),
        };
        let mark = async move { task.fs.node.mark_read(task.run.task, &reader, read).await };
        match self.found.held.take() {
            Some(held) => drop(self.task.fs.runtime.spawn(async move {
                if held.released().await {
                    mark.await;
                }
            })),
            None => mark.await,
        }
        retry::succeeded(&self.task.fs, &self.task.state).await;
        Upshot::Done
    }

    /// What the root group is to have freed if this node is lost.
    fn read_for_log(&self) -> Vec<GenId> {
        let frees = self.life.frees() && self.found.held.is_none();
        if frees { self.found.read.clone() } else { Vec::new() }
    }

    fn outputs(&self) -> Option<Outputs<'_>> {
        let work = self.task.state.work()?;
        let sealed = self.found.files.iter().filter(|it| it.is_sealed_by(&self.task.state));
        Some(Outputs::of(&self.task.fs, work, sealed.cloned().collect()))
    }

    fn fail_lent(&self, mishap: &str) {
        self.found.lent.iter().for_each(|it| it.fail(&format!("its task {mishap}")));
    }

    async fn end_brought(&self) {
        let Parts { fs, state, .. } = &*self.task;
        let ended = state.brought.end(&fs.node, state.identity.attempt, self.life.is_well());
        drop(self.task.while_member(ended.map(Ok)).await);
    }

    /// Either fails the task, or makes it too late to stop it. An attempt of `weir work` commits nothing
    /// before its success is logged, so for that the log decides.
    fn outrun_stop(&self) {
        let first = match self.task.state.work().is_some() || self.task.state.failure().is_some() {
            true => self.task.run.first.get(),
            false => Some(self.task.run.first.get_or_init(|| First::Exit)),
        };
        if let Some(First::Stop(cause)) = first {
            self.task.state.fail(cause);
        }
    }

    fn growing_files(&self) -> Files {
        let ids = self.task.state.growing_files(usize::MAX).into_iter();
        ids.filter_map(|id| self.task.fs.growing_files.get(id)).collect()
    }

    /// Status 0 is the proof of a commit, so it waits for a process such as that of `>(gzip > out)`.
    async fn await_closes(&self) {
        let open = self.growing_files().into_iter().filter(|growing| growing.is_open());
        let closed = open.map(async |growing| {
            if !growing.await_last_close(&self.task.state).await {
                self.task.state.fail(&format!(
                    "left {} open, and it was not closed within {LINGER_LIMIT:?} of its last write",
                    growing.named.path()
                ));
            }
        });
        join_all(closed).await;
    }

    fn ending(&self, end: TaskEnd) -> Ending {
        let mishap = self.task.state.failure().as_deref().map(Into::into).or(end.mishap());
        let cause = mishap.map(|mishap| format!("it {mishap}")).or(self.found.report.cause.clone());
        let cause = shortened(cause.unwrap_or_default());
        Ending {
            last_words: self.task.run.last_words.get().filter(|_| !cause.is_empty()).cloned(),
            cause,
            input: self.task.state.failed_input.get().cloned(),
            mended: self.task.state.others.mended().iter().map(|it| it.number).collect(),
            at_ns: weir_node::wall_ns(),
            ..Ending::default()
        }
    }

    /// One commit may be what another file's `after` rule was waiting for, hence the rounds.
    /// Returns those that grow on.
    async fn conclude(&self, mut growing_files: Files) -> Files {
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
                    join_all(some.iter().map(|growing| growing.conclude(&self.task.fs.node))).await,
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
        let (pipeline, path) = (self.task.fs.node.pipeline(), growing.named.path());
        if pipeline.commits_for_a_look(&path) && !growing.is_open() {
            growing.want(tokio::time::Instant::now() + WANTED_FOR);
        }
        let share = Request::Shard(growing.id.shard(), ShardOp::Share(growing.id));
        // Only a retired node is refused, and then the task's end is too.
        drop(self.task.fs.node.call(share).await);
        // Should it fail with another writer, this task's bytes can then be salvaged.
        if !growing.is_decided() {
            let _ = growing.writer.sync().await;
        }
        growing.conclude(&self.task.fs.node).await;
    }
}
