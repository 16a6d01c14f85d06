//! Tasks that free their inputs, each led through its [`Life`] as the server's are.
//!
//! Each input has two outputs, and a command that begins by removing them. Even rounds run the commands by name,
//! again and again, and odd ones under workers whose attempts are moved at random. Half of all runs have
//! a rank write the second output. In two rounds another step reads the inputs too, after the first runs.
//! One fault strikes in each round.
//! The promise is that an input is freed only while both outputs of one run are committed, and that it is freed in the end.

mod branch;
mod files;
mod run;
mod worker;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use weir_core::{
    DirId, Entry, GenId, Meta, Name, Over, Request, RootOp, Shape, ShardOp, State, TaskId,
};
use weir_fs::Host as _;

use super::round::{Round, strike};
use crate::host::Fs;
use crate::night::{Night, Report};
use crate::world::{Server, Setup, Sim};
use crate::{Violation, ms};

const ROUNDS: u32 = 6;
/// From this round on, each input's outputs are in a store of their own.
const FIRST_WITH_STORES: u32 = 4;
const INPUTS: usize = 3;
const OUTPUTS: [&str; 2] = ["a", "b"];

/// The cluster that a seed stands for.
pub fn plan(seed: u64) -> Setup {
    let rules = (0..ROUNDS).map(|n| {
        let checker = if has_checker(n) { ", 'check'" } else { "" };
        format!(
            "[steps.s{n}]\nattempts = 100
            [[files]]\npath = 'in{n}/*'\nreaders = ['s{n}'{checker}]\nkeep = 'until-read'
            {}\npath = 'out{n}/*'\nwriter = 's{n}'\n",
            if n < FIRST_WITH_STORES {
                "[[files]]"
            } else {
                "[[directories]]\nstore = true\ncommit = 'maker'"
            }
        )
    });
    let rules = String::from_iter(rules) + "[steps.check]\nsink = true";
    Setup { rules: rules.into(), ..super::plan(seed) }
}

fn has_checker(round: u32) -> bool {
    (2..FIRST_WITH_STORES).contains(&round)
}

/// Its report counts as commits the runs that had a success logged.
pub fn run(seed: u64) -> Result<Report, Violation> {
    Sim::run(plan(seed), async |sim| {
        let (night, mut commits) = (Night::new(sim.clone(), 0), 0);
        night.start_all().await;
        night.recover().await;
        for number in 0..ROUNDS {
            let job = Rc::new(Job::prepare(&night, Round::new(number, &sim)).await);
            job.play(&night).await;
            commits += job.successes.get();
        }
        sim.with(|it| Report { length: it.now, events: it.events, commits, digest: it.digest() })
    })
}

struct Job {
    round: Rc<Round>,
    step: Arc<str>,
    inputs: Vec<(Name, GenId)>,
    out: DirId,
    /// Every run that has started.
    runs: RefCell<Vec<TaskId>>,
    successes: Cell<usize>,
    is_over: Cell<bool>,
}

async fn entry_at(fs: &Fs, path: &Name) -> Option<Entry> {
    fs.resolve(path, true).await.ok().map(|(_, entry)| entry)
}

async fn is_freed(fs: &Fs, path: &Name) -> bool {
    let entry = entry_at(fs, path).await;
    entry
        .as_ref()
        .and_then(Entry::file)
        .is_some_and(|it| matches!(it.current.state, State::Freed(_)))
}

impl Job {
    async fn prepare(night: &Night, round: Rc<Round>) -> Self {
        let n = round.number;
        let dir = async |name: String| loop {
            if let Ok(dir) = night.operator().make_dirs(&name).await {
                break dir;
            }
        };
        let (from, out, mut inputs) =
            (dir(format!("in{n}")).await, dir(format!("out{n}")).await, Vec::new());
        while inputs.len() < INPUTS {
            let (server, name) = (night.operator(), Name::from(&*inputs.len().to_string()));
            let (shape, meta, fs) = (Shape::default(), Meta::default(), server.fs());
            let create = fs.create(from, name.clone(), shape, meta, Over::Anything, None, 0, None);
            if let Ok(id) = create.await.map(|(writer, _)| server.keep(writer))
                && server.commit(id).await.is_ok()
            {
                inputs.push((Name::from(&*format!("in{n}")).join(&name), id));
            }
        }
        let (runs, successes, is_over) = Default::default();
        Self { round, step: format!("s{n}").into(), inputs, out, runs, successes, is_over }
    }

    fn is_worked(&self) -> bool {
        self.round.number % 2 == 1
    }

    fn start(self: &Rc<Self>, sim: &Sim, program: impl AsyncFnOnce(Server, Rc<Self>) + 'static) {
        let job = self.clone();
        self.round.start(sim, async move |server, _| program(server, job).await);
    }

    fn start_runs(self: &Rc<Self>, sim: &Sim) {
        for nth in 0..INPUTS {
            match self.is_worked() {
                true => self.start(sim, worker::work),
                false => self
                    .start(sim, async move |server, job| run::run(&server, &job, nth, None).await),
            }
        }
    }

    async fn play(self: &Rc<Self>, night: &Night) {
        let (sim, span) = (&night.sim, self.round.span(&night.sim));
        let meddle = async || {
            for _ in 0..3 {
                sim.sleep_up_to(span).await;
                self.start(sim, async |server, job| _ = job.judge(&server).await);
                self.start(sim, async |server, job| {
                    let task = job.runs.borrow().last().copied();
                    if let Some(task) = task {
                        let moved = RootOp::Move { task, cause: "was slow".into() };
                        drop(server.call(Request::Root(moved)).await);
                    }
                });
            }
        };
        self.start_runs(sim);
        meddle().await;
        let lifted = strike(night);
        self.start_runs(sim);
        meddle().await;
        lifted.await;
        night.recover().await;
        let (generations, step) =
            (Vec::from_iter(self.inputs.iter().map(|it| it.1)), "check".into());
        let shard = generations[0].shard();
        let checked = Request::Shard(shard, ShardOp::MarkRead { generations, step });
        while has_checker(self.round.number)
            && night.operator().call(checked.clone()).await.is_err()
        {}
        let is_done = async || match self.judge(&night.operator()).await {
            INPUTS => Ok(()),
            freed => {
                if Rc::strong_count(self) == 1 {
                    self.start_runs(sim);
                }
                Err(format!("{freed} inputs of {} are freed", self.step))
            }
        };
        night.demand("freeing of the inputs", is_done).await;
        self.is_over.set(true);
        let is_quiet =
            async || (Rc::strong_count(self) == 1).then_some(()).ok_or("some run".into());
        night.demand("end of the tasks", is_quiet).await;
        self.judge(&night.operator()).await;
        night.recover().await;
    }

    fn output(nth: usize, part: &str) -> Name {
        Name::from(&*format!("{nth}{part}"))
    }

    fn store(&self, nth: usize) -> Option<Name> {
        let n = self.round.number;
        (n >= FIRST_WITH_STORES).then(|| Name::from(&*format!("out{n}/{nth}")))
    }

    /// Checks the promise, and counts the freed inputs.
    async fn judge(&self, server: &Server) -> usize {
        let (fs, mut freed) = (server.fs(), 0);
        for (branch, sealed) in
            fs.roster(|it| it.sealed.clone()).into_iter().filter(|it| it.0.is_branch())
        {
            files::see_off(&fs, self, branch, sealed.iter().map(|it| it.generation).collect())
                .await;
        }
        for (nth, (input, _)) in self.inputs.iter().enumerate() {
            if !is_freed(&fs, input).await {
                continue;
            }
            let mut signatures = Vec::new();
            for part in OUTPUTS {
                let out =
                    self.store(nth).unwrap_or(Name::from(&*format!("out{}", self.round.number)));
                let entry = entry_at(&fs, &out.join(&Self::output(nth, part))).await;
                signatures.push(entry.and_then(|it| it.file()?.current.signature));
            }
            if let Some(store) = self.store(nth) {
                let whole = entry_at(&fs, &store).await.and_then(|it| it.store?.signature);
                signatures[0].take_if(|own| Some(*own) != whole);
            }
            if signatures[0].is_none() || signatures[0] != signatures[1] {
                let detail = format!("{input} is freed, and its outputs are of {signatures:?}");
                server.sim.world().ledger.broken("freeing", detail);
            }
            freed += 1;
        }
        server.sim.sleep(ms(1)).await;
        freed
    }
}
