//! Seeded nights of a root group and two shards, with workers that fail, leave and lose their nodes.
//! The checks go only by what the workers were told, and by the shards' files.

use std::collections::{BTreeSet, VecDeque};

use super::tests::{Bench, sighting, version_of};
use super::*;
use crate::shard::Shard;
use crate::{
    Condition, Create, DirId, Failure, Following, GenId, Incarnation, Name, NodeId, Over, Sealed,
    ShardId, ShardOp, State, Sum, Upkeep,
};
use weir_proto::encoding::{load, store};

const SLOTS: u32 = 2;
const ATTEMPTS: usize = 3;
/// It holds every second copy, and is never lost, unless the night [frees](Night::frees).
const SECOND: Incarnation = Incarnation::new(NodeId(9), 1);
const DIRS: [DirId; 2] = [DirId::ROOT, DirId { maker: SECOND, serial: 1 << 16 | 1 }];

/// A night's number, a path and its version.
type Matched = (u64, Name, u64);

struct Run {
    task: TaskId,
    of: Matched,
    /// Once it has succeeded, how many of its outputs it has committed.
    committed: Option<usize>,
}

struct Night {
    rng: fastrand::Rng,
    /// Whether inputs are kept `"until-read"`, and the workers' own nodes hold the second copies.
    frees: bool,
    /// The attempts whose inputs have yet to be freed for them, with their readers and what they read.
    readers: Vec<(TaskId, Arc<str>, (Name, u64))>,
    freed: BTreeSet<(Name, u64)>,
    bench: Bench,
    shards: [Shard; 2],
    clock: u64,
    night: u64,
    inputs: BTreeMap<String, u64>,
    workers: [WorkerId; 3],
    /// What the workers have been told, and may yet act on however stale it is.
    told: Vec<(WorkerId, (u64, Name))>,
    /// The scout's round, and its reports that are on their way.
    scout: (u64, VecDeque<Report>),
    runs: Vec<Run>,
    started: Vec<TaskId>,
    succeeded: BTreeSet<TaskId>,
    successes: BTreeSet<Matched>,
    /// How often each has been started. A stale claim may be charged to the version before.
    tries: BTreeMap<(u64, Name), usize>,
}

fn outputs(task: TaskId) -> [Sealed; 2] {
    [0, 1].map(|shard| Sealed {
        made_from: Vec::new(),
        generation: GenId { home: task.node, serial: task.serial << 16 | shard },
        sum: Sum { bytes: 1, crc: 1 },
        second: SECOND,
        third: None,
        mtime_ns: None,
    })
}

impl Night {
    fn new(seed: u64, frees: bool) -> Self {
        let mut bench = Bench::new();
        let workers = [0, 1, 2].map(|node| bench.worker(node, SLOTS));
        let (inputs, told, scout, runs, started, succeeded, successes, tries) = Default::default();
        let (rng, shards) =
            (fastrand::Rng::with_seed(seed), [0, 1].map(|id| Shard::new(ShardId(id))));
        #[rustfmt::skip]
        let mut night = Self {
            rng, bench, shards, clock: 1, night: 0, inputs, workers, told, scout, runs, started, succeeded, successes, tries,
            frees, readers: Vec::new(), freed: BTreeSet::new(),
        };
        let make = ShardOp::MakeDir {
            dir: DIRS[1],
            path: "d".into(),
            made_at: 0,
            maker: None,
            is_held: false,
        };
        night.log(1, SECOND, make).unwrap();
        night
    }

    fn log(&mut self, shard: usize, sender: Incarnation, op: ShardOp) -> Answer {
        self.clock += 1;
        self.shards[shard].apply(
            Some(sender),
            op,
            &mut Output { version: self.clock, ..Output::default() },
        )
    }

    fn state(&self, id: GenId) -> State {
        self.shards[usize::from(id.shard().0)].locate(id).unwrap().generation.state
    }

    /// With the second holder that its home would choose now.
    fn sealed(&self, task: TaskId) -> [Sealed; 2] {
        let next = self.workers[(usize::from(task.node.node().0) + 1) % 3].0.node;
        outputs(task).map(|it| Sealed { second: if self.frees { next } else { SECOND }, ..it })
    }

    /// Frees one input that the root group has let go.
    fn free(&mut self) {
        let is_due = |it: &(_, Arc<str>, _)| self.bench.root.marks.has(&it.1);
        let Some(nth) = self.readers.iter().position(is_due) else { return };
        let (task, _, (path, version)) = self.readers.remove(nth);
        let committed = outputs(task).map(|it| self.state(it.generation).sum().is_some());
        assert_eq!(committed, [true; 2], "{path} is freed without its outputs");
        self.bench.apply(RootOp::Marked { task, shard: None, moved: Vec::new() }).unwrap();
        if self.inputs[&path.to_string()] == version {
            let freed = sighting(&path.to_string(), version, Condition::Freed);
            self.scout.1.push_back(Report::Seen(vec![freed]));
        }
        self.freed.insert((path, version));
    }

    fn write_input(&mut self) {
        let path = format!("{}/{}", self.rng.u8(..4), self.rng.u8(..5));
        let version = self.inputs.entry(path.clone()).or_default();
        *version += 1;
        self.scout.1.push_back(Report::Seen(vec![sighting(&path, *version, Condition::Ready)]));
    }

    fn disturb(&mut self) {
        let node = self.rng.usize(..3);
        let worker = self.workers[node];
        match self.rng.u8(..8) {
            0..4 => {
                self.workers[node] = self.bench.worker(node as u16, SLOTS);
                self.runs.retain(|run| run.task.node != worker.0.node);
            }
            4 | 5 => drop(self.bench.tell(QueueOp::Leave(worker))),
            6 => self.bench.root = load(&store(&self.bench.root)).unwrap(),
            _ => {
                self.bench.apply(RootOp::Reset { steps: vec!["s".into()] }).unwrap();
                self.night += 1;
            }
        }
    }

    fn hear(&mut self) {
        let worker = self.workers[self.rng.usize(..3)];
        let Some(orders) = self.bench.orders(worker) else { return self.bench.join(worker, SLOTS) };
        self.told.extend(orders.claims.into_iter().map(|claim| (worker, claim)));
        let Some(Scouting { round, orphans, .. }) = orders.scouting else { return };
        if round != self.scout.0 {
            let all = self
                .inputs
                .iter()
                .filter(|&(path, &it)| !self.freed.contains(&(path.as_str().into(), it)))
                .map(|(path, &it)| Report::Seen(vec![sighting(path, it, Condition::Ready)]));
            self.scout = (round, all.chain([Report::Surveyed]).collect());
        }
        for (task, outputs) in orphans {
            if outputs.iter().all(|&id| self.state(id) != State::Growing) {
                self.bench.tell(QueueOp::Committed(task, None)).unwrap();
            }
        }
    }

    fn start(&mut self) {
        let Some(nth) = self.rng.choice(0..self.told.len()) else { return };
        let (worker, claim) = self.told.swap_remove(nth);
        let path = claim.1.clone();
        let Some((task, _)) = self.bench.start(worker, claim) else { return };
        assert!(self.runs.iter().all(|run| run.of.1 != path), "{path} runs twice at once");
        let beside = self.runs.iter().filter(|run| run.task.node == task.node).count();
        assert!(beside < SLOTS as usize, "a worker has more attempts than slots");
        let version = self.inputs[&path.to_string()];
        if self.freed.contains(&(path.clone(), version)) {
            let end = AttemptEnd { freed: Some(crate::Freed::Match), ..AttemptEnd::default() };
            return drop(self.bench.end(task, false, end).unwrap());
        }
        let tries = self.tries.entry((self.night, path.clone())).or_default();
        *tries += 1;
        assert!(*tries <= ATTEMPTS * version as usize, "{path} has had too many attempts");
        for (shard, Sealed { generation, .. }) in outputs(task).into_iter().enumerate() {
            let name = task.serial.to_string().as_str().into();
            let create = Create::new(DIRS[shard], name, generation, Over::Nothing);
            self.log(shard, task.node, ShardOp::Create(create)).unwrap();
        }
        self.started.push(task);
        self.runs.push(Run { task, of: (self.night, path, version), committed: None });
    }

    fn advance(&mut self, may_fail: bool) {
        let Some(nth) = self.rng.choice(0..self.runs.len()) else { return };
        let mut run = self.runs.swap_remove(nth);
        let (task, sealed) = (run.task, self.sealed(run.task));
        match run.committed {
            None => {
                let end = AttemptEnd {
                    sealed: sealed.to_vec(),
                    opened: Some(version_of(&run.of.1, run.of.2)),
                    ..AttemptEnd::default()
                };
                let reader = self.bench.root.steps.reader(task, Level::SETTLED).unwrap();
                let read = Vec::from_iter(self.frees.then_some(GenId { home: SECOND, serial: 0 }));
                let ending = Ending { read, attempt: Some(end.into()), ..Ending::default() };
                let success = RootOp::EndTask { task, succeeded: true, ending };
                if may_fail && self.rng.bool() || self.bench.apply(success).is_err() {
                    for (shard, Sealed { generation, .. }) in sealed.into_iter().enumerate() {
                        let failure = Failure { cause: String::new(), at_ns: 0, safe_bytes: 0 };
                        self.log(
                            shard,
                            task.node,
                            ShardOp::Fail { generation, failure, second: None, third: None },
                        )
                        .unwrap();
                    }
                    self.bench.end(task, false, AttemptEnd::default()).unwrap();
                    return;
                }
                assert!(self.successes.insert(run.of.clone()), "{:?} has two successes", run.of);
                self.succeeded.insert(task);
                self.readers.push((task, reader, (run.of.1.clone(), run.of.2)));
            }
            Some(shard @ ..2) => {
                let Sealed { generation, sum, second, third, mtime_ns, .. } = sealed[shard].clone();
                self.log(
                    shard,
                    task.node,
                    ShardOp::Commit {
                        generation,
                        sum,
                        second,
                        third,
                        mtime_ns,
                        made_from: Vec::new(),
                        passage: None,
                    },
                )
                .unwrap();
            }
            Some(_) => return drop(self.bench.tell(QueueOp::Committed(task, None)).unwrap()),
        }
        run.committed = Some(run.committed.map_or(0, |count| count + 1));
        self.runs.push(run);
    }

    fn step(&mut self, is_rough: bool) {
        match self.rng.u8(..100) {
            0..4 if is_rough => self.write_input(),
            4..6 if is_rough => self.disturb(),
            6..25 => self.hear(),
            25..45 => self.start(),
            45..75 => self.advance(is_rough),
            75..78 => {
                let following = Following::of(&self.bench.root.roster, self.bench.root.version, 0);
                let shard = self.rng.usize(..2);
                self.log(shard, SECOND, ShardOp::Upkeep(Upkeep::Follow(following.into()))).unwrap();
            }
            78..84 if self.frees => self.free(),
            _ => {
                let report = self.scout.1.pop_front().map(|it| QueueOp::Report(self.scout.0, it));
                report.into_iter().for_each(|report| drop(self.bench.tell(report)));
            }
        }
    }

    fn check_end(&self) {
        for &task in &self.started {
            let committed = outputs(task).map(|it| self.state(it.generation).sum().is_some());
            assert_eq!(committed, [self.succeeded.contains(&task); 2], "the outputs of {task:?}");
        }
        let mut given_up = 0;
        for (path, &version) in &self.inputs {
            let path = Name::from(path.as_str());
            let is_freed = self.freed.contains(&(path.clone(), version));
            if !is_freed && !self.successes.contains(&(self.night, path.clone(), version)) {
                let tries = self.tries.get(&(self.night, path.clone())).copied().unwrap_or(0);
                assert!(
                    tries >= ATTEMPTS,
                    "the step has ended, and {path} has had {tries} attempts"
                );
                given_up += 1;
            }
        }
        let wanted = if given_up == 0 { StepState::Succeeded } else { StepState::Failed };
        assert_eq!(self.bench.root.roster.step("s"), wanted);
        assert!(self.bench.root.roster.sealed.is_empty());
    }
}

#[test]
fn each_match_has_one_success_whose_outputs_all_commit_or_is_given_up() {
    run_nights(0..400, false);
}

#[test]
fn an_input_is_freed_only_once_all_its_outputs_have_committed() {
    run_nights(0..200, true);
}

fn run_nights(seeds: std::ops::Range<u64>, frees: bool) {
    for seed in seeds {
        println!("seed {seed}");
        let mut night = Night::new(seed, frees);
        (0..1000).for_each(|_| night.step(true));
        assert!(!night.bench.root.roster.step("s").has_ended());
        night.bench.end_input(true);
        let has_ended = (0..20_000).any(|_| {
            night.step(false);
            night.bench.root.roster.step("s").has_ended()
        });
        assert!(has_ended, "the step never ends");
        night.check_end();
    }
}
