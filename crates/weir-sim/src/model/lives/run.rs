//! One run of a command. What the mount does for each duty is not in `weir-fs`, so this stands in for it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::FutureExt;
use weir_core::{
    Attempt, AttemptEnd, Claim, Ending, GenId, Launch, Level, Milestone, Name, QueueOp, Refusal,
    Request, RootOp, Sealed, Started, TaskId,
};
use weir_fs::stores::Stores;
use weir_tasks::{Breed, Duty, Evidence, Life, Upshot};

use super::{Job, OUTPUTS, branch, files, is_freed};
use crate::host::Fs;
use crate::ms;
use crate::world::Server;

struct Run<'a> {
    server: &'a Server,
    fs: Fs,
    job: &'a Rc<Job>,
    /// Which of the job's inputs it has.
    nth: usize,
    task: TaskId,
    started: Started,
    reader: Arc<str>,
    life: Life,
    has_read: bool,
    has_ranks: bool,
    growing: Vec<GenId>,
    sealed: Vec<Sealed>,
    stores: Stores,
}

pub async fn run(server: &Server, job: &Rc<Job>, nth: usize, claim: Option<Claim>) {
    let (fs, id) = (server.fs(), Some(job.inputs[nth].0.clone()));
    let life = Life::new(if claim.is_some() { Breed::Attempt } else { Breed::Named });
    let launch =
        Launch { claim, ..Launch::new(&job.step, id, Vec::new(), Vec::new(), Name::default()) };
    let Ok((task, started)) = fs.start_task(&job.step, &launch).await else { return };
    job.runs.borrow_mut().push(task);
    let (reader, (has_read, growing, sealed)) =
        (launch.reader(&job.step, Level::DIRECT), Default::default());
    let mut run = Run {
        server,
        fs: fs.clone(),
        job,
        nth,
        task,
        started,
        reader,
        life,
        has_read,
        has_ranks: false,
        growing,
        sealed,
        stores: Stores::default(),
    };
    let live = async {
        while let Some(duty) = run.life.duty() {
            server.sim.sleep_up_to(job.round.pace / 4).await;
            let upshot = run.carry_out(duty).await.unwrap_or(Upshot::Failed);
            run.life.advance(upshot);
        }
    };
    tokio::select! {
        biased;
        () = fs.retired(task.node) => {}
        () = live => {}
    }
}

impl Run<'_> {
    async fn carry_out(&mut self, duty: Duty) -> Result<Upshot, Refusal> {
        let (fs, job, task, is_well) = (self.fs.clone(), self.job, self.task, self.life.is_well());
        let (input, read) = &job.inputs[self.nth];
        let read = Vec::from_iter(self.life.frees().then_some(*read));
        match duty {
            Duty::OutlastEarlier => tokio::select! {
                biased;
                _ = fs.fence_of(task) => return Err(Refusal::Fenced),
                outlasted = fs.await_earlier(&self.started) => outlasted?,
            },
            Duty::KeepInputs => {
                if self.started.has_run_before() {
                    fs.take_back_reads(&job.step, &self.reader).await?;
                }
                if is_freed(&fs, input).await {
                    return Ok(Upshot::Needless);
                }
            }
            Duty::Run => {
                weir_fs::in_name_of(Some(task), self.command(self.started.attempt)).await?
            }
            Duty::Check if fs.fence_of(task).now_or_never().is_some() => {
                return Err(Refusal::Fenced);
            }
            Duty::Check if is_well && self.has_ranks => _ = fs.close_ranks(task).await?,
            Duty::SealStores => {
                files::seal_stores(&fs, &self.stores, self.started.attempt, job.is_worked()).await?
            }
            Duty::Undo | Duty::Tidy => {
                self.stores.end(&fs, self.started.attempt, (!is_well).then_some("has failed")).await
            }
            Duty::EndFiles if !is_well => self.fail_files().await,
            Duty::EndFiles => {
                let ended = self.end_files().await;
                if ended.is_err() {
                    self.fail_files().await;
                }
                ended?
            }
            Duty::Weigh if is_well => {
                let is_provisional = !self.growing.is_empty() && self.sealed.is_empty();
                let evidence = Evidence {
                    has_inputs: self.has_read,
                    has_result: self.has_read,
                    has_ranks: self.has_ranks,
                    ..Evidence::default()
                };
                return Ok(Upshot::Weighed(Evidence { is_provisional, ..evidence }));
            }
            Duty::Log => {
                let (is_provisional, sealed) = (self.life.is_provisional(), self.sealed.clone());
                let attempt = (is_well && job.is_worked())
                    .then(|| AttemptEnd { sealed, ..AttemptEnd::default() }.into());
                let read = if is_provisional { Vec::new() } else { read };
                self.log(is_well, Ending { read, is_provisional, attempt, ..Ending::default() })
                    .await?;
                job.successes.update(|count| count + usize::from(is_well));
            }
            Duty::Retract => {
                self.fail_files().await;
                self.log(false, Ending::default()).await?
            }
            Duty::Commit if !self.sealed.is_empty() || self.has_ranks => {
                let left = if self.sealed.is_empty() { self.growing.len() } else { 0 };
                let mut failure = None;
                // As when all the holders of its sealed outputs have gone for good. Had a rank committed, the match would be given up.
                if !self.sealed.is_empty() && !self.has_ranks && self.roll(8) == 0 {
                    self.fail_files().await;
                    failure = Some(Refusal::NotFound);
                }
                failure = failure.or(self.commit_files(left).await.err());
                if self.has_ranks {
                    failure =
                        failure.or(fs.await_ranks(task, task, Milestone::Committed).await.err());
                }
                // Others see to the files of a node that is lost.
                failure.clone().filter(|it| *it == Refusal::Retired).map_or(Ok(()), Err)?;
                let committed = QueueOp::Committed(task, failure.as_ref().map(Refusal::to_string));
                fs.call(Request::Root(RootOp::Queue(job.step.clone(), committed))).await?;
                failure.map_or(Ok(()), Err)?
            }
            Duty::AwaitFiles if self.roll(3) == 0 => {
                self.fail_files().await;
                return Ok(Upshot::Failed);
            }
            Duty::AwaitFiles => self.commit_files(0).await?,
            Duty::Settle => {
                let ending = Ending { read, ..Ending::default() };
                fs.call(Request::Root(RootOp::Settle { task, succeeded: is_well, ending })).await?;
            }
            Duty::Free => fs.mark_read(task, &self.reader, read).await,
            // Its command is over by then, it has no disk, and it keeps nothing aside.
            _ => {}
        }
        Ok(Upshot::Done)
    }

    async fn command(&mut self, attempt: Attempt) -> Result<(), Refusal> {
        self.has_ranks = self.roll(2) == 0;
        for part in &OUTPUTS[..if self.has_ranks { 1 } else { 2 }] {
            files::write(
                self.server,
                self.job,
                (self.nth, part),
                (attempt, &self.stores),
                &mut self.growing,
            )
            .await?;
        }
        self.has_read = true;
        let is_well = (!self.has_ranks || self.launch(attempt).await) && self.roll(4) != 0;
        is_well.then_some(()).ok_or(Refusal::Invalid("it exited 1".into()))
    }

    /// Whether its rank has exited 0. Its launcher may give up on it, and leave it running.
    async fn launch(&self, attempt: Attempt) -> bool {
        let (has_exited, head, nth) = (Rc::<Cell<bool>>::default(), (self.task, attempt), self.nth);
        let told = has_exited.clone();
        self.job.start(&self.server.sim, async move |it, job| {
            branch::run(it, job, nth, head, told).await
        });
        while Rc::strong_count(&has_exited) > 1 && self.roll(40) != 0 {
            self.server.sim.sleep(self.job.round.pace / 4 + ms(2)).await;
        }
        has_exited.get()
    }

    /// A task that is no attempt may leave a file growing.
    async fn end_files(&mut self) -> Result<(), Refusal> {
        if !self.job.is_worked() {
            return self.commit_files(self.roll(2)).await;
        }
        files::seal(self.server, &self.growing).await.map(|sealed| self.sealed = sealed)
    }

    async fn commit_files(&mut self, left: usize) -> Result<(), Refusal> {
        files::commit(self.server, &mut self.growing, left).await
    }

    async fn fail_files(&mut self) {
        files::fail(self.server, &mut self.growing).await
    }

    async fn log(&self, succeeded: bool, ending: Ending) -> Result<(), Refusal> {
        let end = RootOp::EndTask { task: self.task, succeeded, ending };
        self.fs.call(Request::Root(end)).await.map(drop)
    }

    fn roll(&self, sides: usize) -> usize {
        self.server.sim.world().rng.usize(..sides)
    }
}
