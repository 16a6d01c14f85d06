//! How fast a cluster gets over a death. Each figure comes from a record that the checker passed.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use weir_testkit::{NodeStatus, PATIENCE};

use crate::Trial;
use crate::check::{Handle, History, Limits};
use crate::record::{Fault, Op, Outcome};
use crate::rules::Step;
use crate::workload::{Job, Task, Writing};

const MIB: u64 = 1 << 20;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The weir program
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
    /// Which figures to measure
    #[arg(default_values = ["crash", "silence", "repair", "stall", "trail"])]
    parts: Vec<Part>,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(4..250))]
    nodes: u8,
    /// Each node's memory
    #[arg(long, default_value = "2GiB")]
    memory: String,
    /// How many files the dying node has open
    #[arg(long, default_value_t = 10_000)]
    files: usize,
    /// How many MiB the dying node has written before a repair
    #[arg(long, default_value_t = 1024)]
    repair_mib: u64,
    /// How many MiB a second each node writes while one dies
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    pace_mib: u64,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Part {
    /// From a crash to the last blocked reader's error
    Crash,
    /// The same, for a node that goes silent
    Silence,
    /// From a crash to two copies of everything
    Repair,
    /// What the other nodes' writers and readers feel of a crash
    Stall,
    /// How far a polled size trails its writer, with no fault
    Trail,
}

pub fn run(options: &Options, actor: &[OsString]) {
    for &part in &options.parts {
        let settings = Trial::cluster(&options.weir, options.nodes.into()).memory(&options.memory);
        let mut trial = Trial::new(settings.start(), actor.to_vec());
        let witness = Writing::new(vec![("bench/first/file.close".to_owned(), MIB)]);
        assert!(trial.run(0, Step::Ingest, Job::Write(witness)));
        let figures = match part {
            Part::Crash => last_error(&trial, options.files, Fault::Crash),
            Part::Silence => last_error(&trial, options.files, Fault::Silence),
            Part::Repair => repair(&trial, options.repair_mib),
            Part::Trail => trail(&trial),
            Part::Stall => stall(&trial, options.pace_mib),
        };
        trial.run(2, Step::Image, read(vec!["bench/first/file.close".to_owned()]));
        trial.conclude(Limits::default());
        println!("{figures}");
    }
}

fn read(paths: Vec<String>) -> Job {
    Job::Read { paths, call_bytes: MIB as usize }
}

fn last_error(trial: &Trial, files: usize, fault: Fault) -> String {
    let open = trial.open_files("bench", 0, files);
    let death_ns = trial.inflict(fault, &[0], |cluster| match fault {
        Fault::Crash => cluster.kill(0),
        _ => cluster.pause(0),
    });
    Task::successes(open.readers);
    trial.cluster.kill(0);
    Task::successes(open.writers);

    let history = trial.history();
    let calls = history.handles.values().flat_map(|handle| &handle.calls);
    let errors = calls.filter(|call| matches!(call.op, Op::Read { .. }) && call.errno().is_some());
    let delays = Spread::of(errors.map(|call| call.ended_ns - death_ns));
    assert_eq!(delays.0.len(), files, "every reader gets an error");
    format!("{fault:?} with {files} files open, to its readers' errors: {delays}")
}

fn repair(trial: &Trial, mib: u64) -> String {
    const FILE_MIB: u64 = 8;
    let paths: Vec<_> = (0..mib / FILE_MIB).map(|n| format!("bench/repair/{n}.plain")).collect();
    for paths in paths.chunks(4) {
        let files = paths.iter().map(|path| (path.clone(), FILE_MIB * MIB)).collect();
        let writing = Writing { call_bytes: MIB, ..Writing::new(files) };
        assert!(trial.run(0, Step::Ingest, Job::Write(writing)));
    }
    trial.cluster.wait_healthy();
    let start = Instant::now();
    trial.crash(0);
    // Until the death is noticed, status has nothing to repair. The bytes held do not lag like that.
    let (mut answers, mut early_s) = (0, 0.0);
    loop {
        let asked_s = start.elapsed().as_secs_f64();
        let status = trial.cluster.status();
        let held: u64 = status.nodes.iter().filter_map(held_bytes).sum();
        answers += 1;
        if held >= 2 * mib * MIB && !status.healthy && status.files.under_replicated == 0 {
            break;
        }
        early_s = asked_s;
        assert!(start.elapsed() < PATIENCE, "the copies were not made again: {status:?}");
    }
    let seconds = start.elapsed().as_secs_f64();
    // Only files with two copies can all be read after a second death.
    trial.crash(1);
    assert!(trial.run(2, Step::Image, read(paths)), "a file was lost after its repair");
    let rate = (mib * MIB) as f64 / 1e9 / seconds;
    format!(
        "Crash to two copies of its {mib} MiB again: after {early_s:.3} s and by {seconds:.3} s \
         ({answers} looks), {rate:.2} GB/s or more"
    )
}

fn held_bytes(node: &NodeStatus) -> Option<u64> {
    Some(node.more["kept_memory_bytes"].as_u64()? + node.more["spill_bytes"].as_u64()?)
}

/// Every node but the first runs writers. The first runs readers, so it holds second copies.
fn stall(trial: &Trial, pace_mib: u64) -> String {
    const WRITERS_A_NODE: u64 = 4;
    const HALF: Duration = Duration::from_secs(3);
    let nodes = trial.cluster.node_count();
    let file_mib = (pace_mib / WRITERS_A_NODE).max(1);
    let mut death_ns = 0;
    std::thread::scope(|scope| {
        for (node, writer) in
            (1..nodes).flat_map(|node| (0..WRITERS_A_NODE).map(move |w| (node, w)))
        {
            scope.spawn(move || {
                sleep(Duration::from_secs(1) * writer as u32 / WRITERS_A_NODE as u32);
                for second in 0..2 * HALF.as_secs() {
                    let path = format!("bench/stall-{node}/{writer}-{second}.close");
                    let usable = trial.launcher.usable_nodes();
                    let others: Vec<_> =
                        usable.into_iter().filter(|&other| other != node).collect();
                    let there = others[writer as usize % others.len()];
                    let reader =
                        trial.launcher.start(there, Step::Calibrate, read(vec![path.clone()]));
                    let files = vec![(path, file_mib * MIB)];
                    let pause_us = 1_000_000 / file_mib;
                    let writing = Writing { call_bytes: MIB, pause_us, ..Writing::new(files) };
                    trial.run(node, Step::Ingest, Job::Write(writing));
                    reader.succeeded();
                }
            });
        }
        sleep(HALF);
        death_ns = trial.crash(0);
    });

    let history = trial.history();
    let mut text = format!("Crash of a second holder, at {pace_mib} MiB/s on each other node:");
    for (name, samples) in latencies(&history, trial.cluster.name(0)) {
        let side = |after| {
            Spread::of(samples.iter().filter(|s| (s.1 > death_ns) == after).map(|s| s.1 - s.0))
        };
        text += &format!("\n  {name}\n    before: {}\n    after:  {}", side(false), side(true));
    }
    text
}

/// When each wait began and ended: in a writer's calls, and from those to a reader's result.
fn latencies(history: &History, dead: &str) -> [(&'static str, Vec<(i64, i64)>); 4] {
    let is_alive = |handle: &&Handle| history.task_of(handle).node != dead;
    let calls_of = |step| {
        let handles = history.handles.values().filter(is_alive);
        let handles = handles.filter(move |handle| history.task_of(handle).step == step);
        handles.flat_map(|handle| handle.calls.iter().map(|call| (&handle.path, call)))
    };
    let (mut writes, mut others, mut bytes, mut ends) =
        <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
    let mut sent = HashMap::new();
    for (path, call) in calls_of(Step::Ingest) {
        match call.op {
            Op::Write { .. } => writes.push((call.began_ns, call.ended_ns)),
            Op::Create | Op::Close => others.push((call.began_ns, call.ended_ns)),
            _ => continue,
        }
        match call.op {
            Op::Write { offset, .. } => sent.insert((path, Some(offset)), call.began_ns),
            Op::Close => sent.insert((path, None), call.began_ns),
            _ => None,
        };
    }
    for (path, call) in calls_of(Step::Calibrate) {
        let Op::Read { offset, .. } = call.op else { continue };
        let since =
            |key| sent.get(&(path, key)).map(|&at: &i64| (at.max(call.began_ns), call.ended_ns));
        match since(Some(offset)) {
            Some(wait) => bytes.push(wait),
            None => ends.extend(since(None)),
        }
    }
    [
        ("write", writes),
        ("create and close", others),
        ("from a write to its remote read", bytes),
        ("from a close to its remote end-of-file", ends),
    ]
}

fn trail(trial: &Trial) -> String {
    const CALL_BYTES: u64 = 4096;
    let paths = vec!["bench/trail/file.close".to_owned()];
    let watch = Job::Watch { paths: paths.clone(), for_ms: 4000, eager: false };
    let start = |node| trial.launcher.start(node, Step::Watch, watch.clone());
    let watchers = trial.others(&[0]).into_iter().map(start).collect();
    let files = vec![(paths[0].clone(), 300 * CALL_BYTES)];
    let writing = Writing { call_bytes: CALL_BYTES, pause_us: 10_000, ..Writing::new(files) };
    assert!(trial.run(0, Step::Ingest, Job::Write(writing)));
    Task::successes(watchers);

    let history = trial.history();
    let handles = history.handles.values().filter(|handle| handle.path == paths[0]);
    let calls: Vec<_> = handles.flat_map(|handle| &handle.calls).collect();
    // A size trails from when the write that it leaves out returned.
    let lags = calls.iter().filter_map(|stat| {
        let Some(Outcome::Size(offset)) = stat.outcome else { return None };
        let next = calls.iter().find(|call| call.op == Op::Write { offset, length: CALL_BYTES })?;
        Some((stat.began_ns - next.ended_ns).max(0))
    });
    format!("How far a size on another node trails: {}", Spread::of(lags))
}

/// Durations in nanoseconds, sorted.
struct Spread(Vec<i64>);

impl Spread {
    fn of(durations_ns: impl Iterator<Item = i64>) -> Spread {
        let mut sorted: Vec<_> = durations_ns.collect();
        sorted.sort_unstable();
        Spread(sorted)
    }
}

impl std::fmt::Display for Spread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let count = self.0.len();
        let ms = |percent: usize| {
            let rank = (count * percent).div_ceil(100).saturating_sub(1);
            self.0.get(rank).map_or(f64::NAN, |&ns| ns as f64 / 1e6)
        };
        write!(
            f,
            "p50 {:.1} ms, p99 {:.1} ms, longest {:.1} ms, of {count}",
            ms(50),
            ms(99),
            ms(100)
        )
    }
}
