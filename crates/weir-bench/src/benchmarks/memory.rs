//! Nights that are far larger than the cluster's memory.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::value_parser;
use weir_telescope::files::CallBuffer;
use weir_telescope::log::{FileTiming, Role};
use weir_telescope::night::{Night, ReadOrder};
use weir_telescope::parse_bytes;
use weir_telescope::pattern::Noise;

use super::systems::{PIPELINE, Pairs, fresh_run};
use crate::report::Table;
use crate::rig::{ClusterSpec, Job, Lab, NightRun, Order, Program, Site, say};

const NODES: u32 = 3;
/// Memory that holds the small night of the spill benchmark whole.
const ROOMY_BYTES: u64 = 2 << 30;
const SPILL_CHUNK_BYTES: u64 = 8_000_000;
const MB: f64 = 1e6;
/// One full cycle of the telescope's scan sizes, with as little work as the programs can do.
const CYCLE: Night = Night {
    writers: 4,
    calibrators: 4,
    imagers: 4,
    scans: 16,
    chunk: 2_000_000,
    call: 1 << 20,
    pace: 0,
    calibrate_pace: 0,
    backlog: 0,
    calibrate_work: 1,
    image_work: 1,
    scheduled: false,
    order: ReadOrder::Sorted,
};

/// `cycle` repeated until it holds `bytes`.
fn night_of(cycle: Night, bytes: u64) -> Result<Night> {
    let scans = bytes.div_ceil(cycle.raw_bytes()).saturating_mul(cycle.scans.into());
    Ok(Night { scans: scans.try_into().context("that night has too many scans")?, ..cycle })
}

fn cluster<'a>(
    lab: &'a Lab,
    memory_bytes: u64,
    spill_bytes: u64,
    night: &Night,
) -> Result<Site<'a>> {
    let spec =
        ClusterSpec { nodes: NODES, memory_bytes, spill_bytes, encrypted: true, preload: true };
    Site::weir(lab, spec, &(night.pipeline(false) + PIPELINE))
}

fn caption(run: &NightRun, memory_bytes: u64) -> String {
    let raw_bytes = run.summary.raw_bytes as f64;
    let times = raw_bytes / memory_bytes as f64 / f64::from(NODES);
    format!(
        "{:.1} GB, {times:.0} times {NODES} nodes of {} MiB",
        raw_bytes / 1e9,
        memory_bytes >> 20
    )
}

#[derive(clap::Args)]
pub struct SpillArgs {
    /// Memory for each of the three nodes
    #[arg(long, default_value = "64MiB", value_parser = parse_bytes, value_name = "SIZE")]
    memory: u64,
    /// The size of the night, in multiples of the cluster's memory
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u16).range(1..))]
    times: u16,
}

pub fn spill(args: &SpillArgs, lab: &Lab) -> Result<Table> {
    const SMALL_BYTES: u64 = 1_000_000_000;
    let cycle = || Night { chunk: SPILL_CHUNK_BYTES, ..CYCLE };
    say(format_args!("Spill: the disk alone, and a night that fits in memory"));
    let small = night_of(cycle(), SMALL_BYTES)?;
    let roomy = cluster(lab, ROOMY_BYTES, ROOMY_BYTES, &small)?;
    roomy.warm_up(ROOMY_BYTES)?;
    let in_memory = NightRun::of(&roomy, &small, fastrand::u64(..), Order::Together)?;
    let (night_in_memory, _) = speeds(&in_memory.files, Role::Ingest, Role::Calibrate);
    let (pairs_in_memory, _) = only_read(&roomy, SMALL_BYTES, 0.0)?;
    drop(roomy);
    let disk = disk_gb_per_s(lab)? / 2.0;
    let limit = disk.min(night_in_memory);

    say(format_args!("Spill: a night that does not fit"));
    let calibrate_pace = (limit * 1e9 / 2.0) as u64 / u64::from(CYCLE.calibrators);
    let bytes = args.memory.saturating_mul(u64::from(NODES) * u64::from(args.times));
    let night = night_of(Night { calibrate_pace, ..cycle() }, bytes)?;
    // Room for a raw and a calibrated copy of everything, so that writers never wait for readers.
    let site = cluster(lab, args.memory, 2 * night.raw_bytes(), &night)?;
    let (spilling, resident) = sampled_night(&site, &night)?;
    let spilled_bytes = site.spilled_bytes()?;

    say(format_args!("Spill: as many bytes, with readers that write nothing"));
    let disk_between = disk_gb_per_s(lab)? / 2.0;
    let pairs = only_read(&site, night.raw_bytes(), disk_between.min(pairs_in_memory) / 2.0)?;
    // A shared disk's speed wanders, so each run is set beside the figures from before and after it.
    let disks = [disk, disk_gb_per_s(lab)? / 2.0].map(|other| (disk_between + other) / 2.0);

    let mut table = Table::new("Spill", caption(&spilling, args.memory));
    let (only, also) = ("readers only read", "readers also write");
    let steps = speeds(&spilling.files, Role::Ingest, Role::Calibrate);
    let rows = [(only, pairs, pairs_in_memory, disks[1]), (also, steps, night_in_memory, disks[0])];
    for (row, (writers, readers), in_memory, disk) in rows {
        let all_writers = if row == also { writers + readers } else { writers };
        table.put(row, "in memory, GB/s", in_memory);
        table.put(row, "half the disk", disk);
        table.put(row, "writers", writers);
        table.put(row, "readers", readers);
        table.put(row, "x the lower", writers / disk.min(in_memory));
        table.put(row, "with readers' writes", all_writers / disk.min(in_memory));
    }
    table.put(also, "longest stall, ms", spilling.summary.longest_writer_stall_ms);
    table.put(also, "last image, s", spilling.summary.night_s);
    table.put(also, "spilled, MB", spilled_bytes as f64 / MB);
    table.put(also, "resident, MiB", peak_mib(&resident));
    Ok(table)
}

/// The GB/s of the writers, and of the readers for as long as the writers ran.
fn speeds(files: &[FileTiming], writer: Role, reader: Role) -> (f64, f64) {
    let of = |role| files.iter().filter(move |file| file.role == role);
    let began_ns = of(writer).map(|file| file.began_ns).min().unwrap_or(0);
    let done_ns = of(writer).map(|file| file.done_ns).max().unwrap_or(0);
    let gb_per_s = |role| {
        let bytes = of(role).filter(|file| file.done_ns <= done_ns).map(|file| file.bytes);
        bytes.sum::<u64>() as f64 / (done_ns - began_ns) as f64
    };
    (gb_per_s(writer), gb_per_s(reader))
}

/// The [`speeds`] of pairs whose readers check each file and delete it, at no more than a pace.
fn only_read(site: &Site, bytes: u64, read_gb_per_s: f64) -> Result<(f64, f64)> {
    let pairs = CYCLE.writers;
    let work = Pairs {
        pairs,
        files: bytes.div_ceil(SPILL_CHUNK_BYTES * u64::from(pairs)).try_into()?,
        size_bytes: SPILL_CHUNK_BYTES,
        call_bytes: CYCLE.call,
        pace_bytes_per_s: 0,
        bulk: true,
        threaded: false,
        python: false,
    };
    let pace = format!("--read-pace={}", (read_gb_per_s * 1e9) as u64 / u64::from(pairs));
    let reader = Program::reader("read", pairs).with(["--delete".into(), pace]);
    let programs = [reader, Program::writer("write", pairs)].map(|each| each.with(work.options()));
    let (root, seed) = fresh_run();
    Ok(speeds(&Job::new(site, root, seed)?.run(programs)?.logs.files, Role::Write, Role::Read))
}

/// The disk's speed for one direct writer a node, each with large calls.
fn disk_gb_per_s(lab: &Lab) -> Result<f64> {
    const EACH_BYTES: u64 = 512 << 20;
    let folder = lab.new_folder("disk")?;
    let write = |node: u32| -> std::io::Result<()> {
        let direct = rustix::fs::OFlags::DIRECT.bits() as i32;
        let path = folder.join(node.to_string());
        let mut file =
            File::options().create_new(true).write(true).custom_flags(direct).open(path)?;
        let (noise, mut buffer) = (Noise::new(fastrand::u64(..)), CallBuffer::new(8 << 20));
        let mut contents = noise.file(0, node, EACH_BYTES);
        while let Some(bytes) = contents.make(buffer.get()) {
            file.write_all(bytes)?;
        }
        Ok(())
    };
    let began = Instant::now();
    std::thread::scope(|scope| {
        let writers: Vec<_> = (0..NODES).map(|node| scope.spawn(move || write(node))).collect();
        writers.into_iter().flat_map(|writer| writer.join()).collect::<std::io::Result<()>>()
    })
    .with_context(|| format!("cannot write to {folder:?} with O_DIRECT"))?;
    let seconds = began.elapsed().as_secs_f64();
    fs::remove_dir_all(folder)?;
    Ok((EACH_BYTES * u64::from(NODES)) as f64 / 1e9 / seconds)
}

#[derive(clap::Args)]
pub struct RetentionArgs {
    /// Memory for each of the three nodes
    #[arg(long, default_value = "64MiB", value_parser = parse_bytes, value_name = "SIZE")]
    memory: u64,
    /// The size of the night, in multiples of the cluster's memory
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(1..))]
    times: u16,
    /// What each of the four writers writes in a second
    #[arg(long, default_value = "125MB", value_parser = parse_bytes, value_name = "SIZE")]
    pace: u64,
    /// Writers pause while this much has yet to be imaged; 0 is no limit
    #[arg(long, default_value = "0", value_parser = parse_bytes, value_name = "SIZE")]
    backlog: u64,
}

pub fn retention(args: &RetentionArgs, lab: &Lab) -> Result<Table> {
    let bytes = args.memory.saturating_mul(u64::from(NODES) * u64::from(args.times));
    let RetentionArgs { pace, backlog, .. } = *args;
    let night = night_of(Night { pace, backlog, chunk: 800_000, ..CYCLE }, bytes)?;
    say(format_args!("Retention: a night of {} scans", night.scans));
    // Enough to show spilling if it happens, and too little to fill the disk if readers fall behind.
    let site = cluster(lab, args.memory, 1 << 30, &night)?;
    let (run, resident) = sampled_night(&site, &night)?;
    let (results_bytes, summary) = (results_on_disk(&site)?, &run.summary);
    let spilled_bytes = site.spilled_bytes()?.saturating_sub(results_bytes) as f64;

    let mut table = Table::new("Retention", caption(&run, args.memory));
    table.put("GB/s", "weir", summary.gb_per_s);
    table.put("last close to last image, s", "weir", summary.last_close_to_last_image_s);
    table.put("longest writer stall, ms", "weir", summary.longest_writer_stall_ms);
    table.put("spilled, MB", "weir", spilled_bytes / MB);
    table.put("spilled, % of the night", "weir", 100.0 * spilled_bytes / summary.raw_bytes as f64);
    table.put("images on disk, MB", "weir", results_bytes as f64 / MB);
    let thirds = resident.chunks(resident.len().div_ceil(3).max(1));
    for (third, samples) in ["first", "middle", "last"].into_iter().zip(thirds) {
        table.put(&format!("resident, {third} third, MiB"), "weir", peak_mib(samples));
    }
    Ok(table)
}

/// What stays on disk once the night's last files have been freed: the images, which no rule frees.
fn results_on_disk(site: &Site) -> Result<u64> {
    std::thread::sleep(Duration::from_secs(1));
    site.bytes_on_disk()
}

/// Runs a night, and samples the resident memory of the largest server all through it.
fn sampled_night(site: &Site, night: &Night) -> Result<(NightRun, Vec<u64>)> {
    let (mut resident_bytes, mut sampled) = (Vec::new(), Instant::now());
    let run = NightRun::watched(site, night, fastrand::u64(..), Order::Together, &mut |_| {
        if sampled.elapsed() > Duration::from_millis(100) {
            sampled = Instant::now();
            resident_bytes.push(site.resident_bytes()?);
        }
        Ok(())
    })?;
    Ok((run, resident_bytes))
}

fn peak_mib(samples_bytes: &[u64]) -> f64 {
    samples_bytes.iter().max().map_or(0.0, |&bytes| bytes as f64 / f64::from(1 << 20))
}
