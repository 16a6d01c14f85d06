//! A whole night's files on a large cluster, and what the catalog costs in memory.

use std::time::Duration;

use weir_core::{DirId, GroupId, Input, NodeId, Outcome, Query, Request, ShardId};

use super::{Crew, Load, Longest, loads, peak, setup};
use crate::night::Night;
use crate::world::{Machine, Setup, Sim, Stop};
use crate::{Violation, ms};

const FILES_PER_SCAN: usize = 1600;
const PEAK_CREATES_PER_SECOND: u32 = 4000;
const RULES: &str = "[[directories]]\npath = \"raw/*\"\ncommit = { files = 1600 }";

#[derive(Debug, Default)]
pub struct LargeNight {
    /// From the first server's start until all serve, and the most bytes that any node moved by then.
    pub start: Duration,
    pub start_bytes: u64,
    pub idle_median: Load,
    pub idle_peak: Load,
    pub night_median: Load,
    pub night_peak: Load,
    /// The longest create and commit.
    pub stall: Duration,
    /// From the crash of the root group's leader until every file has two copies again.
    pub repair: Duration,
    pub repair_peak: Load,
    /// From a stop of all servers until all is healthy again.
    pub restart: Duration,
    pub restart_peak: Load,
}

/// Two nodes in five write the scans one after another, at the peak rate.
pub fn night(seed: u64, nodes: u16, shards: u16, files: usize) -> Result<LargeNight, Violation> {
    Sim::run(Setup { shards, ..setup(seed, nodes, RULES) }, async move |sim| {
        let (night, mut report) = (Night::new(sim.clone(), 0), LargeNight::default());
        night.start_all().await;
        while !sim.with(|world| world.nodes().all(|node| world.serving_as(node).is_some())) {
            sim.sleep(ms(10)).await;
        }
        report.start = sim.now();
        report.start_bytes =
            sim.world().network.traffic.values().map(|it| it.bytes).max().unwrap_or(0);
        night.recover().await;
        sim.sleep(ms(5000)).await;
        let idle = loads(&sim, sim.sleep(ms(5000))).await;
        (report.idle_median, report.idle_peak) = (idle[idle.len() / 2].1, peak(&idle));

        let (dirs, stall) = (scans(&night, files).await, Longest::default());
        let writers: Vec<NodeId> = night.members().into_iter().filter(|it| it.0 % 5 < 2).collect();
        let period = Duration::from_secs(writers.len() as u64) / PEAK_CREATES_PER_SECOND;
        let busy = loads(&sim, write(&night, &writers, &dirs, files, period, &stall)).await;
        (report.night_median, report.night_peak) = (busy[busy.len() / 2].1, peak(&busy));
        report.stall = stall.take();

        let (leader, crashed_at) = (night.replicas(GroupId::Root)[0], sim.now());
        night.destroy(leader, Stop::Crash);
        report.repair_peak = peak(&loads(&sim, night.recover()).await);
        report.repair = sim.now() - crashed_at;
        count(&night, files).await;

        let stopped_at = sim.now();
        night.members().into_iter().for_each(|node| sim.world().stop(node, Stop::Clean));
        night.start_all().await;
        report.restart_peak = peak(&loads(&sim, night.recover()).await);
        report.restart = sim.now() - stopped_at;
        count(&night, files).await;
        report
    })
}

async fn scans(night: &Night, files: usize) -> Vec<DirId> {
    let mut dirs = Vec::new();
    for scan in 0..files.div_ceil(FILES_PER_SCAN) {
        dirs.push(night.dir(&format!("raw/scan-{scan:04}")).await);
    }
    dirs
}

/// Starts one program for each of `writers`, which writes a file in each period.
async fn write(
    night: &Night,
    writers: &[NodeId],
    dirs: &[DirId],
    files: usize,
    period: Duration,
    stall: &Longest,
) {
    let crew = Crew::default();
    for (nth, &node) in writers.iter().enumerate() {
        let (dirs, stall, own) =
            (dirs.to_vec(), stall.clone(), (nth..files).step_by(writers.len()));
        crew.spawn(&night.on(node), async move |server| {
            server.sim.sleep_up_to(period).await;
            for file in own {
                let (started, name) = (server.sim.now(), format!("chunk-{file:07}.vis"));
                server.write_new(dirs[file / FILES_PER_SCAN], name).await;
                let took = server.sim.now() - started;
                stall.note(took);
                server.sim.sleep(period.saturating_sub(took)).await;
            }
        });
    }
    crew.join(night).await;
}

async fn count(night: &Night, files: usize) {
    let mut safe = 0;
    for shard in night.operator().core(|core, _| core.roster().shards()) {
        if let Ok(Outcome::Stats(stats)) = night.ask(Request::Query(Query::Stats(shard))).await {
            safe += stats.files.committed - stats.files.under_replicated;
        }
    }
    if safe != files as u64 {
        night.sim.world().ledger.broken("copies", format!("{safe} of {files} files are safe"));
    }
}

/// Heap bytes for each file.
#[derive(Debug)]
pub struct Footprint {
    /// On each of a shard's voters.
    pub replica_id: usize,
    /// On a node that has the file's directory in view.
    pub view: usize,
    /// On a node that holds a copy.
    pub copy: usize,
}

/// Fills one shard on three nodes, then sees what dropping their cores gives back. `heap_bytes` tells
/// how much is allocated.
pub fn footprint(files: usize, heap_bytes: fn() -> usize) -> Result<Footprint, Violation> {
    Sim::run(Setup { shards: 1, ..setup(0, 3, RULES) }, async move |sim| {
        let night = Night::idle(sim.clone()).await;
        let (replicas, dirs) =
            (night.replicas(GroupId::Shard(ShardId(0))), scans(&night, files).await);
        write(&night, &[replicas[0]; 256], &dirs, files, ms(0), &Longest::default()).await;
        count(&night, files).await;
        for dir in dirs {
            night.on(replicas[1]).core(|core, now| core.pin(now, dir));
        }
        sim.sleep(ms(3000)).await;
        let world = &mut *sim.world();
        let mut freed = |node| {
            let (before, machine) = (heap_bytes(), world.machine_mut(node));
            machine.process = None;
            (before - heap_bytes(), machine.copies.len())
        };
        let (viewer, follower) = (freed(replicas[1]), freed(replicas[2]));

        let (held, mut rng) = (world.machine(replicas[2]).copies.clone(), world.rng.fork());
        *world.machine_mut(replicas[2]) = Machine::new(&mut rng);
        let (pid, now) =
            (world.start(replicas[2]).expect("it was stopped"), world.clock(replicas[2]));
        let (core, before) = (&mut world.process_mut(pid).expect("it runs").core, heap_bytes());
        held.iter()
            .for_each(|(&generation, &sum)| core.handle(now, Input::Holding { generation, sum }));
        let copy = (heap_bytes() - before) / held.len();

        let per_file = |(bytes, copies): (usize, usize)| (bytes - copies * copy) / files;
        Footprint {
            replica_id: per_file(follower),
            view: per_file(viewer) - per_file(follower),
            copy,
        }
    })
}
