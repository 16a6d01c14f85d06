//! Night after night on one cluster, with resets, repeats, stragglers and faults. No directory fires and
//! no file is freed without its cause in the log, and none is left behind that has one.

use std::collections::BTreeMap;
use std::rc::Rc;

use rayon::prelude::*;
use weir_core::{
    DirId, Launch, Name, NodeId, Note, Outcome, Over, Query, Request, RootOp, ShardOp, State,
    TaskId, Topic,
};
use weir_sim::ms;
use weir_sim::night::{Fault, Night};
use weir_sim::world::{Server, Sim};

const RULES: &str = r#"
steps.w.tasks = 3
files = [{ path = "raw*/*", keep = { until = "cal/{2}", any_version = true } }]
directories = [{ path = "out*", writer = "w", commit = "exit" }]"#;

const NODES: u16 = 6;
const NIGHTS: usize = 6;
const IDS: [&str; 3] = ["a", "b", "c"];
const FAULTS: [Fault; 5] = [Fault::Crash, Fault::Pause, Fault::Deafen, Fault::Mute, Fault::Isolate];

/// The programs' own node meets no fault, so each of their requests is known to have been logged.
struct Week {
    night: Night,
    home: Server,
}

impl Week {
    fn roll(&self, sides: usize) -> usize {
        self.night.sim.world().rng.usize(..sides)
    }

    async fn root(&self, op: RootOp) -> Outcome {
        self.home.call(Request::Root(op)).await.unwrap()
    }

    async fn write(&self, dir: DirId, name: &str) {
        let id = self.home.create(dir, name.into(), Over::Anything, None).await.unwrap();
        self.home.commit(id).await.unwrap();
    }

    /// Starts a task, which tells `dir` of its night as a mount would, and commits a file there.
    async fn start(&self, id: &str, dir: DirId) -> TaskId {
        let task = self.home.core(|core, _| core.new_task()).unwrap();
        let launch = Some(Launch::new("w", Some(id.into()), vec![], vec![], Name::default()));
        let started = self.root(RootOp::StartTask { task, step: "w".into(), launch }).await;
        let Outcome::Started(started) = started else { panic!("{started:?}") };
        let note = ShardOp::Note(dir, Note::WrittenAt(started.attempt.number));
        self.home.alter(dir.shard(), note).await.unwrap();
        self.write(dir, id).await;
        task
    }

    async fn end(&self, task: TaskId, succeeded: bool) {
        self.root(RootOp::EndTask { task, succeeded, ending: Default::default() }).await;
    }

    async fn sync(&self, dir: DirId) {
        self.home.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.unwrap();
    }

    async fn has_fired(&self, dir: DirId) -> bool {
        self.sync(dir).await;
        self.home.look(dir, |view| view.info().fired).await
    }

    async fn is_freed(&self, raw: DirId) -> bool {
        self.sync(raw).await;
        let entry = self.home.look(raw, |view| view.get(b"scan")).await.unwrap();
        matches!(entry.file().unwrap().current.state, State::Freed(_))
    }

    /// Returns what is alive for as long as the fault lasts.
    fn strike(&self) -> std::rc::Weak<()> {
        let others = Vec::from_iter((0..NODES).map(NodeId).filter(|&it| it != self.home.pid.node));
        let (victim, fault) = (others[self.roll(others.len())], FAULTS[self.roll(FAULTS.len())]);
        let (night, lasts) = (self.night.clone(), Rc::new(()));
        let watched = Rc::downgrade(&lasts);
        self.night.sim.spawn(async move {
            night.inflict(fault, victim).await;
            drop(lasts);
        });
        watched
    }

    /// Runs tasks until the step has succeeded or the night is over. Returns whether it did.
    async fn work(&self, out: DirId, mut straggler: Option<TaskId>) -> bool {
        let mut latest = BTreeMap::new();
        for _ in 0..3 + self.roll(10) {
            assert!(!self.has_fired(out).await, "it fired with {latest:?}");
            let (id, succeeded) = (IDS[self.roll(IDS.len())], self.roll(5) > 0);
            let task = self.start(id, out).await;
            if let Some(straggler) = straggler.take() {
                self.end(straggler, self.roll(2) == 0).await;
            }
            self.end(task, succeeded).await;
            latest.insert(id, succeeded);
            if latest.values().filter(|&&succeeded| succeeded).count() == IDS.len() {
                return true;
            }
            self.night.sim.sleep_up_to(ms(200)).await;
        }
        false
    }

    /// Returns how many nights were complete.
    async fn run(&self) -> usize {
        let (cal, mut outs) = (self.home.make_dirs("cal").await.unwrap(), Vec::new());
        for night in 0..NIGHTS {
            outs.push(self.home.make_dirs(&format!("out{night}")).await.unwrap());
        }
        let (mut are_complete, mut straggler) = ([false; NIGHTS], None);
        for night in 0..NIGHTS {
            let raw = self.home.make_dirs(&format!("raw{night}")).await.unwrap();
            let fault = self.strike();
            drop(
                self.home
                    .alter(cal.shard(), ShardOp::Unlink { dir: cal, name: "scan".into() })
                    .await,
            );
            self.write(raw, "scan").await;
            are_complete[night] = self.work(outs[night], straggler.take()).await;
            if !are_complete[night] && self.roll(2) == 0 {
                straggler = Some(self.start("late", outs[night]).await);
            }
            self.root(RootOp::Reset { steps: Vec::new() }).await;
            while fault.strong_count() > 0 {
                self.night.sim.sleep(ms(100)).await;
            }
            self.night.recover().await;
            assert!(!self.is_freed(raw).await, "night {night}'s input was freed for no output");
            self.write(cal, "scan").await;
            let is_settled = async || {
                for (&out, is_complete) in outs.iter().zip(are_complete) {
                    match (self.has_fired(out).await, is_complete) {
                        (true, false) => panic!("{out:?} fired in night {night}"),
                        (false, true) => return Err(format!("{out:?} has not fired")),
                        _ => {}
                    }
                }
                self.is_freed(raw).await.then_some(()).ok_or("the input is kept".into())
            };
            self.night.demand("firing", is_settled).await;
        }
        are_complete.iter().filter(|&&is_complete| is_complete).count()
    }
}

#[test]
fn each_night_fires_and_frees_for_its_own_cause() {
    const SEEDS: usize = 48;
    let week = |seed| {
        let ended = Sim::run(weir_sim::measure::setup(seed as u64, NODES, RULES), async |sim| {
            let night = Night::new(sim, 0);
            night.start_all().await;
            night.recover().await;
            Week { home: night.operator(), night }.run().await
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"))
    };
    let complete: usize = (0..SEEDS).into_par_iter().map(week).sum();
    assert!((SEEDS..SEEDS * (NIGHTS - 1)).contains(&complete), "{complete} complete nights");
}
