//! A steady load: scans that are written, followed, gathered and watched, with retries.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::churn::{self, Churn};
use super::launcher::{Flags, TASK_LIMIT};
use super::{Ending, Job, Launcher, Task, Writing, batch, chain, keeping, ledger};
use crate::record::Event;
use crate::rules::{DECLARED_BYTES, Rule, Step, scan_files, scan_folder};

/// Scans younger than this hold back new ones. Older ones are stuck behind a fault, and do not.
const YOUNG: Duration = Duration::from_secs(3);
const MOST_YOUNG_SCANS: usize = 6;
const MOST_SCANS: usize = 24;
const BURST_FILES: u32 = 300;
const READER_TRIES: u32 = 6;
const CALL_BYTES: [u64; 5] = [1021, 4096, 65_536, 100_003, 1 << 20];
/// Exit statuses 1 and 3, and SIGHUP, SIGABRT, SIGKILL and SIGTERM.
const DEATHS: [i32; 6] = [1, 3, 128 + 1, 128 + 6, 128 + 9, 128 + 15];

#[derive(Debug, Clone, clap::Args)]
pub struct Plan {
    /// The folder of the mount to work in; use a new one for each run
    #[arg(long, default_value = "night")]
    pub night: String,
    /// Decides sizes, call sizes, nodes and which writers die
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many scans of six files to write
    #[arg(long, default_value_t = 200)]
    pub scans: u32,
    /// The time between scans
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    pub every: Duration,
    /// The largest file, in bytes; most are far smaller
    #[arg(long, default_value_t = 4 << 20)]
    pub largest: u64,
    /// How many writers in a hundred kill themselves or exit non-zero
    #[arg(long, default_value_t = 15)]
    pub deaths: u32,
    /// How many scans in a hundred come with files that are rewritten, renamed and deleted
    #[arg(long, default_value_t = 25)]
    pub churn: u32,
    /// How many come with files under `keep` and `save_to` rules
    #[arg(long, default_value_t = 25)]
    pub kept: u32,
    /// How many come with a stream of up to 48 MiB
    #[arg(long, default_value_t = 10)]
    pub streams: u32,
    /// How many come with a chain of three steps that have default settings and careless programs
    #[arg(long, default_value_t = 25)]
    pub chains: u32,
    /// How many come with a ledger that tasks update under a lock
    #[arg(long, default_value_t = 15)]
    pub ledgers: u32,
    /// Give one scan in so many a chain of 2,000 tasks
    #[arg(long)]
    pub wide_every: Option<u32>,
    /// Leave out the step that ends and is reset, again and again
    #[arg(long = "no-batches", action = clap::ArgAction::SetFalse)]
    pub batches: bool,
    /// How many machines run this night, each with the same options but --share
    #[arg(long, default_value_t = 1)]
    pub shares: u64,
    /// Which of those machines this is, from 0
    #[arg(long, default_value_t = 0)]
    pub share: u64,
    /// Stand in for a machine that was lost: write only what its share has not committed
    #[arg(long)]
    pub take_over: bool,
}

impl Plan {
    /// A night on one machine that goes on until it is stopped.
    pub fn endless(night: &str, seed: u64) -> Plan {
        Plan {
            night: night.to_owned(),
            seed,
            scans: u32::MAX,
            every: Duration::from_millis(200),
            largest: 4 << 20,
            deaths: 15,
            churn: 0,
            kept: 0,
            streams: 0,
            chains: 0,
            ledgers: 0,
            wide_every: None,
            batches: false,
            shares: 1,
            share: 0,
            take_over: false,
        }
    }

    /// The same with every kind of load but wide chains.
    pub fn everything(night: &str, seed: u64) -> Plan {
        let plan = Plan { chains: 25, ledgers: 15, batches: true, ..Plan::endless(night, seed) };
        Plan { churn: 25, kept: 25, streams: 10, ..plan }
    }
}

/// A night in progress.
pub struct Night {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Vec<String>>,
}

impl Night {
    pub fn start(launcher: Arc<Launcher>, plan: Plan) -> Night {
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        Night { stop, thread: thread::spawn(move || run(&launcher, &plan, &stopped)) }
    }

    /// Starts no more scans, waits for those under way, and returns the folders of all.
    pub fn stop(self) -> Vec<String> {
        self.stop.store(true, Ordering::Relaxed);
        self.wait()
    }

    pub fn wait(self) -> Vec<String> {
        self.thread.join().expect("the night's threads do not panic")
    }
}

/// On every usable node, lists and reads the folders of `share` and what is left beside them, and
/// looks for the saved files of `all`, since each machine may save to a folder of its own.
pub fn audit(launcher: &Arc<Launcher>, share: &[String], all: &[String]) {
    let everywhere = |step, job: Job| {
        let start = |node| launcher.start(node, step, job.clone());
        Task::successes(launcher.usable_nodes().into_iter().map(start).collect());
    };
    for folders in all.chunks(200) {
        let kept = folders.iter().flat_map(|folder| keeping::kept_names(folder));
        let paths = kept.filter(|path| Rule::of(path) == Rule::Saved).collect();
        everywhere(Step::Watch, Job::ReadSaved { paths });
    }
    for folders in share.chunks(200) {
        let beside = |folder: &String| {
            let names = churn::names(folder).into_iter().chain(keeping::kept_names(folder));
            names.chain(keeping::stream_names(folder))
        };
        let paths: Vec<_> = folders.iter().flat_map(beside).collect();
        let gather = Job::Gather { folders: folders.to_vec() };
        let chains = folders.iter().flat_map(|folder| chain::folders(folder)).collect();
        let ledgers = folders.iter().flat_map(|folder| ledger::names(folder)).collect();
        everywhere(Step::Watch, Job::LookAtChains { folders: chains });
        everywhere(Step::Watch, Job::ReadLedgers { paths: ledgers });
        everywhere(Step::Image, gather);
        everywhere(Step::Watch, Job::Look { paths });
    }
}

fn run(launcher: &Arc<Launcher>, plan: &Plan, stop: &AtomicBool) -> Vec<String> {
    let mut folders = Vec::new();
    let mut seeds = Rng::with_seed(plan.seed);
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        if plan.batches && plan.share == 0 && !plan.take_over {
            scope.spawn(|| batch::run(Scan { launcher, plan }, &is_over));
        }
        let mut scans: Vec<(Instant, thread::ScopedJoinHandle<()>)> = Vec::new();
        let is_stopped = || stop.load(Ordering::Relaxed) || launcher.is_cancelled();
        while folders.len() < plan.scans as usize && !is_stopped() {
            scans.retain(|(_, scan)| !scan.is_finished());
            let young = scans.iter().filter(|(start, _)| start.elapsed() < YOUNG).count();
            if young < MOST_YOUNG_SCANS && scans.len() < MOST_SCANS {
                let number = folders.len() as u32;
                folders.push(scan_folder(&plan.night, number));
                let rng = seeds.fork();
                let scan = scope.spawn(move || Scan { launcher, plan }.run(number, rng));
                scans.push((Instant::now(), scan));
            }
            thread::sleep(plan.every);
        }
        is_over.store(true, Ordering::Relaxed);
    });
    folders
}

/// Draws nothing for what is turned off, so that it leaves the rest of a seed's night as it is.
fn happens(percent: u32, rng: &mut Rng) -> bool {
    percent > 0 && rng.u32(0..100) < percent
}

#[derive(Clone, Copy)]
pub(super) struct Scan<'a> {
    pub launcher: &'a Arc<Launcher>,
    pub plan: &'a Plan,
}

enum Part {
    Write(Vec<String>),
    Read(Step, Job),
    Churn(Vec<String>),
    Burst(Vec<String>),
    Relay(String),
    Chain(chain::Part),
    Ledger(ledger::Part),
}

impl Scan<'_> {
    /// Every machine draws the same parts, and plays those that fall to it.
    fn run(self, number: u32, mut rng: Rng) {
        let folder = scan_folder(&self.plan.night, number);
        let files = scan_files(&folder);
        let mut parts = Vec::new();
        if happens(self.plan.churn, &mut rng) {
            parts.push(Part::Churn(churn::names(&folder)));
            if rng.u32(0..4) == 0 {
                let path = |file| format!("{}/burst-{number}/{file}.close", self.plan.night);
                parts.push(Part::Burst((0..BURST_FILES).map(path).collect()));
            }
            // weir has short cuts for one thread, and for a task that takes scans in order.
            let follow = Job::ReadInTurn { paths: files.clone(), call_bytes: 4096 };
            let recent =
                (number.saturating_sub(4)..=number).map(|n| scan_folder(&self.plan.night, n));
            parts.push(Part::Read(Step::Calibrate, follow));
            parts.push(Part::Read(Step::Image, Job::Gather { folders: recent.collect() }));
        }
        let stream = happens(self.plan.streams, &mut rng)
            .then(|| rng.choice(keeping::stream_names(&folder)))
            .flatten();
        let kept = happens(self.plan.kept, &mut rng).then(|| keeping::kept_names(&folder));
        for path in kept.into_iter().flatten().chain(stream.clone()) {
            for _ in 0..rng.usize(0..=2) {
                parts.push(Part::Read(Step::Calibrate, keeping::draw_follower(&path, &mut rng)));
            }
            parts.push(Part::Relay(path));
        }
        let [narrow, wide] = chain::folders(&folder);
        if happens(self.plan.chains, &mut rng) {
            parts.extend(chain::parts(&narrow).map(Part::Chain));
        }
        if self.plan.wide_every.is_some_and(|every| number % every == every / 2) {
            parts.extend(chain::parts(&wide).map(Part::Chain));
        }
        if happens(self.plan.ledgers, &mut rng) {
            parts.extend(ledger::parts(&folder, &mut rng).into_iter().map(Part::Ledger));
        }
        for pair in files.chunks(2) {
            parts.push(Part::Write(pair.to_vec()));
            // Some files have no follower, so that no reader's node has a copy by chance.
            for _ in 0..rng.usize(0..=2) {
                let call_bytes = CALL_BYTES[rng.usize(1..CALL_BYTES.len())] as usize;
                parts.push(Part::Read(
                    Step::Calibrate,
                    Job::Read { paths: pair.to_vec(), call_bytes },
                ));
            }
        }
        match rng.u32(0..4) {
            0 => parts.push(Part::Read(
                Step::Watch,
                Job::Watch { paths: files, for_ms: 400, eager: rng.bool() },
            )),
            1 => {
                parts.push(Part::Read(Step::Image, Job::Read { paths: files, call_bytes: 65_536 }))
            }
            2 => parts.push(Part::Read(Step::Image, Job::Gather { folders: vec![folder] })),
            _ => {}
        }
        thread::scope(|scope| {
            for part in parts {
                let mut rng = rng.fork();
                if rng.u64(..self.plan.shares) == self.plan.share {
                    scope.spawn(move || {
                        thread::sleep(Duration::from_millis(rng.u64(..100)));
                        match part {
                            Part::Write(paths) => _ = self.write(paths, rng),
                            Part::Relay(path) => keeping::relay(self, path, rng),
                            Part::Chain(part) => part.run(self, rng),
                            _ if self.plan.take_over => {}
                            Part::Ledger(part) => part.run(self, rng),
                            Part::Burst(paths) => self.burst(paths, rng),
                            Part::Churn(names) => Churn::run(self, names, rng),
                            Part::Read(step, job) => self.read(step, &job, rng),
                        }
                    });
                }
            }
        });
        // A follower on another machine may be yet to come, and would wait for a deleted file.
        if let Some(path) = stream.filter(|p| self.plan.shares == 1 && Rule::of(p) != Rule::Once) {
            self.attempt(Step::Ingest, Job::Move { path, to: None }, 0, &mut rng);
        }
    }

    /// Runs a task on any usable node, and sleeps a little if it fails.
    pub(super) fn attempt(self, step: Step, job: Job, tries: u32, rng: &mut Rng) -> bool {
        self.attempt_as(step, job, &Flags::default(), tries, rng)
    }

    pub(super) fn attempt_as(
        self,
        step: Step,
        job: Job,
        flags: &Flags,
        tries: u32,
        rng: &mut Rng,
    ) -> bool {
        let node = rng.choice(self.launcher.usable_nodes());
        let done = self.launcher.is_cancelled()
            || node.is_some_and(|node| self.launcher.start_as(node, step, job, flags).succeeded());
        if !done {
            thread::sleep(Duration::from_millis(20 << tries.min(5)));
        }
        done
    }

    fn read(self, step: Step, job: &Job, mut rng: Rng) {
        (0..READER_TRIES).any(|tries| self.attempt(step, job.clone(), tries, &mut rng));
    }

    /// Small files at full speed, with a follower. What each try leaves is looked at.
    fn burst(self, paths: Vec<String>, mut rng: Rng) {
        let follow = Job::ReadInTurn { paths: paths.clone(), call_bytes: 4096 };
        let (write, look) = (
            Job::WriteInTurn { paths: paths.clone(), bytes: rng.u64(100..6000) },
            Job::Look { paths: paths.clone() },
        );
        let follower_rng = rng.fork();
        thread::scope(|scope| {
            scope.spawn(|| self.read(Step::Calibrate, &follow, follower_rng));
            self.persist(&paths, |tries| {
                let done = self.attempt(Step::Ingest, write.clone(), tries, &mut rng);
                self.attempt(Step::Watch, look.clone(), 0, &mut rng);
                done
            });
        });
    }

    /// Tries until the files are committed, and returns whether they are.
    pub(super) fn write(self, paths: Vec<String>, mut rng: Rng) -> bool {
        if self.was_done_by_another(&paths, &mut rng) {
            return true;
        }
        self.persist(&paths, |tries| {
            let job = Job::Write(self.draw_writing(&paths, &mut rng));
            self.attempt(Step::Ingest, job, tries, &mut rng)
        })
    }

    pub(super) fn was_done_by_another(self, paths: &[String], rng: &mut Rng) -> bool {
        let are_committed = || Job::AreCommitted { paths: paths.to_vec() };
        self.plan.take_over && self.attempt(Step::Watch, are_committed(), 0, rng)
    }

    pub(super) fn persist(self, paths: &[String], write: impl FnMut(u32) -> bool) -> bool {
        let start = Instant::now();
        let done = (0..).take_while(|_| start.elapsed() < TASK_LIMIT).any(write);
        if !done {
            self.launcher.note(Event::GaveUp { paths: paths.to_vec() });
        }
        done
    }

    pub(super) fn draw_writing(self, paths: &[String], rng: &mut Rng) -> Writing {
        if let [path] = paths
            && keeping::is_stream(path)
        {
            let stream = keeping::draw_stream(path, rng);
            let ending = self.draw_ending(stream.files[0].1.div_ceil(stream.call_bytes) + 1, rng);
            return Writing { ending, sync: rng.u32(0..4) == 0, ..stream };
        }
        let mut draw_size = |path: &str| match (Rule::of(path), rng.u32(0..20)) {
            (Rule::Bytes, _) => DECLARED_BYTES,
            (_, 0) => 0,
            (_, 1) => rng.u64(1..2000),
            (_, 2) => rng.u64(..=self.plan.largest),
            (_, 3) => 65_536 * rng.u64(1..5),
            _ => rng.u64(..=self.plan.largest / 8),
        };
        let files: Vec<_> = paths.iter().map(|path| (path.clone(), draw_size(path))).collect();
        let largest = files.iter().map(|&(_, size)| size).max().unwrap_or(0);
        let call_bytes = CALL_BYTES[rng.usize(..CALL_BYTES.len())].max(largest / 300);
        let turns = largest.div_ceil(call_bytes) + 1;
        let ending = self.draw_ending(turns, rng);
        let pause_us = rng.u64(..600_000) / turns;
        Writing { call_bytes, pause_us, sync: rng.u32(0..4) == 0, ending, ..Writing::new(files) }
    }

    fn draw_ending(self, turns: u64, rng: &mut Rng) -> Ending {
        if rng.u32(0..100) < self.plan.deaths {
            let status = DEATHS[rng.usize(..DEATHS.len())];
            Ending::Die { after_turns: rng.u64(..=turns), status }
        } else if rng.u32(0..10) == 0 {
            Ending::LeaveOpen
        } else {
            Ending::Clean
        }
    }
}
