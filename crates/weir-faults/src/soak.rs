//! Round after round of load and random faults on one cluster, with an eye on its resources.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use weir_testkit::{Cluster, NodeStatus, Running};

use crate::Trial;
use crate::check::{Limits, Verdict};
use crate::record::{Event, Fault};
use crate::rules::{self, RESULTS};
use crate::trial::keep_evidence;
use crate::workload::Plan;

const FAULTS_A_ROUND: usize = 3;
const RACK_NODES: usize = 2;
const MIB: u64 = 1 << 20;
/// What `docs/memory.md` lets a server use beyond its `--memory`.
const OVERHEAD_MIB: u64 = 96;
/// The record for `weir report` is meant to grow, up to the size that `docs/runbook.md` gives.
const RECORD_MIB: u64 = 64;
/// How long a reader waits for a file whose writer failed and is not retried.
const WAIT_LIMIT: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The weir program
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Decides the faults and the load
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..250))]
    nodes: u8,
    /// The time between scans
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    every: Duration,
    /// The largest file, in bytes
    #[arg(long, default_value_t = 4 << 20)]
    largest: u64,
    /// The cluster's timeout, which the faults' lengths follow; a shorter one fits more in
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Give each node its own network, and cut those too; needs root
    #[arg(long)]
    partitions: bool,
    /// Put the nodes in racks of two, and lose whole racks too; needs six nodes
    #[arg(long, requires = "partitions")]
    racks: bool,
    /// Give one scan in so many a chain of 2,000 tasks
    #[arg(long)]
    wide_every: Option<u32>,
    /// Run the tasks without the preloaded library
    #[arg(long)]
    no_preload: bool,
    /// Also take the whole cluster down and up, and kill every server at once, which hides leaks
    #[arg(long)]
    restarts: bool,
    /// Each node's memory, in MiB
    #[arg(long, default_value_t = 64)]
    memory: u64,
    /// Leave the links unencrypted
    #[arg(long)]
    no_encryption: bool,
}

/// What a server uses while the cluster is empty and idle.
#[derive(Debug, Clone, Copy, Default)]
struct Usage {
    resident_bytes: u64,
    /// The most that it has had resident, under load too.
    peak_bytes: u64,
    descriptors: u64,
    threads: u64,
    /// Everything in its `data_dir` but the record for `weir report`.
    disk_bytes: u64,
    record_bytes: u64,
}

pub fn run(options: &Options, actor: Vec<OsString>) -> Result<()> {
    ensure!(!options.racks || options.nodes >= 6, "--racks needs --nodes 6 or more");
    let settings = Trial::cluster(&options.weir, options.nodes.into())
        .memory(&format!("{}MiB", options.memory))
        .spill("1GiB")
        .arg(&format!("--timeout={}ms", options.timeout.as_millis()))
        .lifetime(options.duration + Duration::from_secs(1800));
    let settings = if options.partitions { settings.separate_networks() } else { settings };
    let settings = if options.no_encryption { settings.arg("--no-encryption") } else { settings };
    let settings = if options.racks { settings.racks_of(RACK_NODES) } else { settings };
    let settings = if options.no_preload { settings.env("WEIR_NO_PRELOAD", "1") } else { settings };
    let mut trial = Trial::new(settings.start(), actor);
    trial.cluster.task(0, "doomed", "false").fails();
    let forsaken = trial.cluster.task(0, "patient", "cat never || echo $SECONDS");
    let (start, mut rng) = (Instant::now(), Rng::with_seed(options.seed));
    let (mut total, mut usages) = (Verdict::default(), Vec::new());
    let (mut tasks, mut failed_rounds) = (0, 0);

    while start.elapsed() < options.duration {
        let night = format!("round-{}", usages.len());
        let Options { every, largest, wide_every, .. } = *options;
        let plan = Plan::everything(&night, rng.u64(..));
        trial.start_night(Plan { every, largest, wide_every, ..plan });
        let mut faults = Vec::new();
        for _ in 0..FAULTS_A_ROUND {
            let applying = rng.bool().then(|| apply_other_rules(&trial.cluster, &mut rng));
            faults.push(inflict_one(&trial, &night, &mut rng, options));
            applying.map(Running::wait);
            trial.progress();
        }
        if options.restarts && rng.bool() {
            trial.blackout();
            faults.push("kill all".to_owned());
        }
        let verdict = trial.judge(Limits { timeout: options.timeout, ..Limits::default() });
        tasks += trial.lines().iter().filter(|l| matches!(l.event, Event::Launch { .. })).count();
        if !verdict.passed() {
            keep_evidence(trial.cluster.root())?;
            faults.push("FAILED".to_owned());
            failed_rounds += 1;
        }
        total.add(verdict);
        trial.cluster.task(0, "watch", &format!("rm -r {night}")).succeeds();
        let _ = fs::remove_dir_all(trial.cluster.root().join(RESULTS));
        trial.forget();

        let deleted = Instant::now();
        trial.cluster.wait_status("every copy to be dropped", |status| {
            let is_empty = |node: &NodeStatus| node.more["spill_bytes"] == 0;
            status.nodes.iter().all(is_empty)
        });
        faults.push(format!("emptied in {:.1?}", deleted.elapsed()));
        let usage = Usage::largest(&trial.cluster);
        let resident_mib =
            trial.others(&[]).into_iter().map(|n| trial.cluster.resident_bytes(n) / MIB);
        faults.push(format!("each node's MiB {:?}", Vec::from_iter(resident_mib)));
        println!("{:>5} s  {night}: {usage}; {}", start.elapsed().as_secs(), faults.join(", "));
        usages.push(usage);
    }
    println!("{total}{} faults, {tasks} tasks", usages.len() * FAULTS_A_ROUND);
    let most = usages.iter().copied().fold(Usage::default(), Usage::max);
    let peak_mib = most.peak_bytes / MIB;
    let (flat, limited) = (check_flat(&usages), check_wait_limit(forsaken, start, options));
    flat.and(limited)?;
    ensure!(failed_rounds == 0, "{failed_rounds} rounds broke a promise");
    ensure!(most.record_bytes <= RECORD_MIB * MIB, "the report's record passed its limit");
    ensure!(peak_mib < options.memory + OVERHEAD_MIB, "a server had {peak_mib} MiB resident");
    Ok(())
}

/// Starts `weir apply` with some idle rules on top, which move all the others down.
fn apply_other_rules(cluster: &Cluster, rng: &mut Rng) -> Running {
    let idle = |n| {
        format!(
            "[[files]]\npath = 'idle/{n}'\n[[directories]]\npath = 'idle-{n}'\ncommit = {{ files = 1, matching = '*' }}\n"
        )
    };
    let text = (0..rng.u32(..5)).map(idle).collect::<String>() + &rules::pipeline();
    fs::write(cluster.root().join("other.toml"), text).expect("write a pipeline file");
    cluster.spawn_weir(&["apply", "other.toml"])
}

/// Breaks one node, heals it, and says what it did.
fn inflict_one(trial: &Trial, night: &str, rng: &mut Rng, options: &Options) -> String {
    if options.restarts && rng.u32(..4) == 0 {
        trial.down_and_up();
        return "down and up".to_owned();
    }
    let node = rng.usize(..trial.cluster.node_count());
    let (victim, others) = ([node], trial.others(&[node]));
    // Short of the timeout, about at it, or well past it.
    let lasting = options.timeout * rng.u32(3000..16_000) / 10_000;
    if options.racks && rng.u32(..5) == 0 {
        return lose_rack(trial, node / RACK_NODES, lasting, rng);
    }
    // The first server is never killed, so that its leaks have the whole soak to show.
    let first_kind = if node == 0 { 2 } else { 0 };
    let what = match rng.u32(first_kind..if options.partitions { 10 } else { 6 }) {
        kind @ (0 | 1) => {
            let (what, end): (_, fn(&Cluster, usize)) = match kind {
                0 if rng.u32(..3) == 0 => ("stop", Cluster::stop),
                0 => ("kill", Cluster::kill),
                _ => ("wipe", Cluster::wipe),
            };
            trial.inflict(Fault::Crash, &victim, |cluster| end(cluster, node));
            sleep(options.timeout * rng.u32(..3000) / 10_000);
            trial.heal(&victim, |cluster| cluster.spawn_node(node, &[]));
            what
        }
        kind @ (2 | 3) => {
            let fault = if kind == 2 { Fault::Harmless } else { Fault::Silence };
            trial.inflict(fault, &victim, |cluster| cluster.pause(node));
            sleep(if kind == 2 { options.timeout / 5 } else { lasting });
            trial.heal(&victim, |cluster| cluster.resume(node));
            if kind == 2 { "short pause" } else { "long pause" }
        }
        4 => {
            let folder = format!("{night}/ballast-{}", rng.u32(..));
            let lost = rng.choice(others).filter(|&other| other > 0 && rng.bool());
            trial.fill(node, &folder, options.timeout / 5, || _ = lost.map(|n| trial.crash(n)));
            lost.inspect(|&lost| trial.revive(lost)).map_or("fill", |_| "kill another, and fill")
        }
        5 => {
            let lost = rng.choice(others).filter(|&other| other > 0 && rng.bool());
            lost.map(|lost| trial.crash(lost));
            trial.limp(node, lasting);
            lost.inspect(|&lost| trial.revive(lost)).map_or("limp", |_| "kill another, and limp")
        }
        9 => {
            let mut cut = others;
            rng.shuffle(&mut cut);
            cut.truncate(rng.usize(1..=cut.len() / 2));
            trial.inflict(Fault::Harmless, &victim, |cluster| {
                cluster.network().partition(&victim, &cut)
            });
            sleep(lasting);
            trial.heal(&victim, |cluster| cluster.network().heal());
            "cut some links of"
        }
        kind => {
            trial.inflict(Fault::Silence, &victim, |cluster| match kind {
                6 => cluster.network().partition(&victim, &others),
                7 => cluster.network().drop_packets(&victim, &others),
                _ => cluster.network().drop_packets(&others, &victim),
            });
            sleep(lasting);
            trial.heal(&victim, |cluster| cluster.network().heal());
            ["partition", "mute", "deafen"][kind as usize - 6]
        }
    };
    trial.wait_calm();
    format!("{what} {}", trial.cluster.name(node))
}

/// Cuts a rack off, or kills its servers, unless the first is among them.
fn lose_rack(trial: &Trial, rack: usize, lasting: Duration, rng: &mut Rng) -> String {
    let (nodes, others): (Vec<_>, Vec<_>) =
        trial.others(&[]).into_iter().partition(|node| node / RACK_NODES == rack);
    let is_killed = rack > 0 && rng.bool();
    if is_killed {
        trial.inflict(Fault::Crash, &nodes, |cluster| cluster.kill_together(&nodes));
    } else {
        trial.inflict(Fault::Silence, &nodes, |cluster| {
            cluster.network().partition(&nodes, &others)
        });
    }
    sleep(lasting);
    trial.heal(
        &nodes,
        |cluster| if is_killed { cluster.restart() } else { cluster.network().heal() },
    );
    trial.wait_calm();
    format!("{} rack {rack}", if is_killed { "kill" } else { "partition" })
}

/// Judges the reader that has waited on the first node since the start, if it has had the time.
fn check_wait_limit(reader: Running, start: Instant, options: &Options) -> Result<()> {
    // Its node may be paused or cut off just when the limit comes.
    let latest = WAIT_LIMIT + options.timeout * 2;
    if options.restarts || start.elapsed() < latest {
        return Ok(());
    }
    let ended = reader.wait();
    let waited = Duration::from_secs(ended.stdout.trim().parse().unwrap_or(0));
    println!("A reader of a file that nobody retried waited {waited:?}");
    let is_right = ended.stderr.contains("timed out") && (WAIT_LIMIT..=latest).contains(&waited);
    ensure!(is_right, "that wait did not end at its limit: {ended}");
    Ok(())
}

/// Compares the last third of the rounds with the middle third. The first is for warming up.
fn check_flat(usages: &[Usage]) -> Result<()> {
    let third = usages.len() / 3;
    if third == 0 {
        println!("Too few rounds to tell whether resources are flat.");
        return Ok(());
    }
    let peak = |usages: &[Usage]| usages.iter().copied().fold(Usage::default(), Usage::max);
    let (middle, last) = (peak(&usages[third..2 * third]), peak(&usages[2 * third..]));
    println!("Peak of the middle third: {middle}\nPeak of the last third:   {last}");
    let is_flat = |before: u64, after: u64, slack: u64| after <= before + before / 10 + slack;
    ensure!(is_flat(middle.resident_bytes, last.resident_bytes, 8 * MIB), "memory grows");
    ensure!(is_flat(middle.descriptors, last.descriptors, 8), "descriptors grow");
    ensure!(is_flat(middle.threads, last.threads, 8), "threads grow");
    ensure!(is_flat(middle.disk_bytes, last.disk_bytes, 8 * MIB), "disk use grows");
    Ok(())
}

impl Usage {
    fn largest(cluster: &Cluster) -> Usage {
        let usages = (0..cluster.node_count()).map(|node| Usage::of(cluster, node));
        usages.fold(Usage::default(), Usage::max)
    }

    fn of(cluster: &Cluster, node: usize) -> Usage {
        let entries = |folder| fs::read_dir(format!("/proc/{}/{folder}", cluster.pid(node)));
        let count = |folder| entries(folder).map_or(0, Iterator::count) as u64;
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(node)));
        let peak_kib = status.ok().and_then(|status| {
            status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        });
        let files = cluster.sandbox().files_under(cluster.data_dir(node));
        let (record, files): (Vec<_>, Vec<_>) = files.iter().partition(|path| {
            path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"record"))
        });
        let bytes =
            |files: Vec<_>| files.iter().flat_map(fs::metadata).map(|f| f.blocks() * 512).sum();
        Usage {
            resident_bytes: cluster.resident_bytes(node),
            peak_bytes: peak_kib.expect("a running server") << 10,
            descriptors: count("fd"),
            threads: count("task"),
            disk_bytes: bytes(files),
            record_bytes: bytes(record),
        }
    }

    fn max(self, other: Usage) -> Usage {
        Usage {
            resident_bytes: self.resident_bytes.max(other.resident_bytes),
            peak_bytes: self.peak_bytes.max(other.peak_bytes),
            descriptors: self.descriptors.max(other.descriptors),
            threads: self.threads.max(other.threads),
            disk_bytes: self.disk_bytes.max(other.disk_bytes),
            record_bytes: self.record_bytes.max(other.record_bytes),
        }
    }
}

impl std::fmt::Display for Usage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Usage { descriptors, threads, .. } = self;
        let (resident, disk) = (self.resident_bytes / MIB, self.disk_bytes / MIB);
        let (peak, record) = (self.peak_bytes / MIB, self.record_bytes / MIB);
        write!(
            f,
            "{resident} MiB resident ({peak} at most), {descriptors} descriptors, \
             {threads} threads, {disk} MiB on disk and {record} of record"
        )
    }
}
