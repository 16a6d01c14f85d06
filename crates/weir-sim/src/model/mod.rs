//! Seeded programs of real file calls, from several tasks and nodes, checked against a reference.
//!
//! A run has a few rounds. In each, tasks and their repeats fight over new folders (`calls`), a job is
//! retried (`job`), and one fault strikes. Some order of the calls must then give every answer (`history`)
//! in a plain tree of names (`tree`). Rules and their readers have runs of their own ([`scans`]),
//! and so has the freeing of inputs ([`lives`]).

mod caller;
mod calls;

mod history;
mod job;
pub mod lives;
mod round;
pub mod scans;
pub mod stores;
mod tree;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::oneshot;
use weir_core::{Attempt, DirId, Kind};

use self::history::Record;
use self::round::{Round, Task, strike};
use self::tree::{Call, Item, Phase, Tree};
use crate::Violation;
use crate::night::{self, Night, Report};
use crate::world::{Setup, Sim};

const PIPELINE: &str = "[steps.job]\nretry = 'clean'";
const ROUNDS: u32 = 4;
const TASKS: u32 = 4;
const CALLS: usize = 10;

/// The cluster that a seed stands for: that of a night with single faults.
pub fn plan(seed: u64) -> Setup {
    // A night's checker knows only a night's workload.
    Setup { rules: PIPELINE.into(), is_checked: false, ..night::plan(seed.wrapping_mul(5)).0 }
}

pub fn run(seed: u64) -> Result<Report, Violation> {
    Sim::run(plan(seed), async |sim| {
        let (night, mut commits) = (Night::new(sim.clone(), 0), 0);
        night.start_all().await;
        night.recover().await;
        for number in 0..ROUNDS {
            let director = Director {
                night: night.clone(),
                round: Round::new(number, &sim),
                success: Rc::default(),
            };
            director.play().await;
            commits += director.judge().await;
        }
        sim.with(|it| Report { length: it.now, events: it.events, commits, digest: it.digest() })
    })
}

struct Director {
    night: Night,
    /// Each running program has a clone.
    round: Rc<Round>,
    /// The job's last attempt that was told of its success.
    success: Rc<Cell<Option<Attempt>>>,
}

impl Director {
    async fn play(&self) {
        let (sim, round) = (&self.night.sim, &self.round);
        while round.dirs.borrow().len() < 2 {
            let ((tag, meta), fs) = (round.new_tag(), self.night.operator().fs());
            let made = fs
                .mkdir(DirId::ROOT, format!("{}-{tag}", round.number)[..].into(), meta, None)
                .await;
            if let Ok(Kind::Dir(dir)) = made.map(|it| it.kind) {
                round.dirs.borrow_mut().push((tag, dir));
            }
        }
        for is_for_link in [false, true] {
            self.round.start(&self.night.sim, async move |server, round| {
                if let Err(detail) = job::wait(&server.fs(), &round, is_for_link).await {
                    server.sim.world().ledger.broken("waits", detail);
                }
            });
        }
        self.start_attempts();
        let span = round.span(sim);
        sim.sleep_up_to(span).await;
        let lifted = strike(&self.night);
        sim.sleep_up_to(span).await;
        self.start_attempts();
        lifted.await;
        self.night.recover().await;
        self.night
            .demand("end of the tasks", async || {
                if self.last_success().is_none() {
                    self.start_job().await.ok();
                }
                let (running, success) = (Rc::strong_count(round) - 1, self.last_success());
                let is_over = running == 0 && success.is_some();
                is_over
                    .then_some(())
                    .ok_or(format!("{running} run, and the job's success is {success:?}"))
            })
            .await;
        self.night.recover().await;
    }

    /// Starts each task, whether or not its earlier attempt has ended.
    fn start_attempts(&self) {
        for name in 0..TASKS {
            self.round.start(&self.night.sim, async move |server, round| {
                let program = async |task: &Task| {
                    task.make_calls(CALLS).await;
                    true
                };
                Task::run(server, round, ("calls", name), program).await;
            });
        }
        drop(self.start_job());
    }

    /// The channel closes when the attempt is over.
    fn start_job(&self) -> oneshot::Receiver<()> {
        let (success, (is_running, ended)) = (self.success.clone(), oneshot::channel());
        self.round.start(&self.night.sim, async move |server, round| {
            let _is_running = is_running;
            let program = async |task: &Task| {
                let ended = task.fill_folder().await;
                if let Some(refusal) = ended.as_ref().err().filter(|it| !task.may_get(it)) {
                    task.broken(
                        "retries",
                        format!("a job that has its folder to itself was told: {refusal}"),
                    );
                }
                ended == Ok(true)
            };
            let own = Task::run(server, round, ("job", 0), program).await;
            success.update(|other| own.into_iter().chain(other).max_by_key(|it| it.number));
        });
        ended
    }

    /// The job's success, unless a later attempt has begun its work.
    fn last_success(&self) -> Option<Attempt> {
        self.success.get().filter(|&attempt| self.fenced_at(attempt).is_none())
    }

    /// When a repeat was first told that `attempt` changes nothing more.
    fn fenced_at(&self, attempt: Attempt) -> Option<Duration> {
        let admitted = self.round.admitted.borrow();
        admitted.iter().find(|(repeat, _)| attempt.precedes(*repeat)).map(|&(_, at)| at)
    }

    /// Looks at every name once more, and checks the round. Counts its commits.
    async fn judge(&self) -> usize {
        let (fs, round) = (self.night.operator().fs(), &self.round);
        let broken = |promise, detail| self.night.sim.world().ledger.broken(promise, detail);
        let dirs = round.dirs.borrow().clone();
        for (&(tag, dir), name) in dirs.iter().flat_map(|dir| calls::NAMES.map(|name| (dir, name)))
        {
            let entry = calls::look(&fs, round, dir, (tag, name)).await;
            let is_left =
                |it: &weir_core::Generation| it.state == weir_core::State::Growing || it.is_lost();
            if let Some(entry) = entry.filter(|it| it.generations().any(is_left)) {
                broken("files", format!("it still grows, or is lost: {entry:?}"));
            }
        }
        if let Some(last) = self.last_success()
            && let Err(detail) = job::check_result(&fs, round, last).await
        {
            broken("retries", detail);
        }
        let records = self.history();
        if let Err(detail) =
            history::check(Tree::of_empty_dirs(dirs[..2].iter().map(|it| it.0)), &records)
        {
            broken("calls", detail);
        }
        records
            .iter()
            .filter(|it| matches!((&it.call, &it.answer), (Call::Commit(_), Some(Ok(())))))
            .count()
    }

    /// The calls, none of which may outlast its attempt's fence, and the failures of lost and fenced attempts' files.
    fn history(&self) -> Vec<Record> {
        let (mut records, mut failures) = (self.round.records.borrow().clone(), Vec::new());
        for record in &mut records {
            let fenced_at = record.by.and_then(|it| self.fenced_at(it)).unwrap_or(Duration::MAX);
            // A refusal changes nothing, so it may come later. It must still be the right one.
            if !matches!(record.answer, Some(Err(_))) {
                record.ended = record.ended.min(fenced_at);
            }
            if let Call::Rewrite(_, tag, home)
            | Call::Make(_, Item::File(tag, Phase::Growing(home), _)) = record.call
                && let Some(since) = match self.night.sim.world().serving_as(home.node()) {
                    serving if serving != Some(home) => Some(record.began),
                    _ => record.by.and_then(|it| self.round.replaced_at(it)),
                }
            {
                failures.push(Record {
                    call: Call::Fail(tag),
                    began: since.max(record.began),
                    ended: fenced_at,
                    answer: None,
                    ..*record
                });
            }
        }
        records.append(&mut failures);
        // A lost task may still call before it hears of that. Such a call must have done nothing.
        records.retain(|it| it.answer.is_some() || it.began <= it.ended);
        records
    }
}
