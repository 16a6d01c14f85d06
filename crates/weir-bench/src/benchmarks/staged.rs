//! Small nights on one host, beside the same programs run one step after another on disk.

use anyhow::Result;
use weir_telescope::log::{FileTiming, Role};
use weir_telescope::night::Night;
use weir_telescope::parse_bytes;

use crate::report::Table;
use crate::rig::{ClusterSpec, Lab, NightRun, Order, Site, say};

#[derive(clap::Args)]
pub struct Args {
    /// Servers. Ingest runs on the first half, and calibration and imaging on the rest
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(3..))]
    nodes: u32,
    /// Memory for each node
    #[arg(long, default_value = "1GiB", value_parser = parse_bytes, value_name = "SIZE")]
    memory: u64,
    /// Disk for each node to spill to
    #[arg(long, default_value = "4GiB", value_parser = parse_bytes, value_name = "SIZE")]
    spill: u64,
    /// Leave the traffic between nodes unencrypted
    #[arg(long)]
    no_encryption: bool,
    /// Send every call through the mount
    #[arg(long)]
    no_preload: bool,
    /// Keep every file, instead of freeing it once its product is committed
    #[arg(long)]
    keep_all: bool,
    /// Use the servers' memory once before the night, as if they had been running for a while
    #[arg(long)]
    warm: bool,
    /// Have imaging tasks say which scans they will read, which releases before 0.4 cannot
    #[arg(long)]
    will_read: bool,
    /// Run only one of the nights
    #[arg(long, value_name = "NIGHT", value_delimiter = ',')]
    only: Vec<Kind>,
    #[command(flatten)]
    night: Night,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Kind {
    /// As the night's options describe it
    Paced,
    /// The same with no pace, chunks twice the size, and the least work
    FlatOut,
}

impl Args {
    fn cluster(&self) -> ClusterSpec {
        ClusterSpec {
            nodes: self.nodes,
            memory_bytes: self.memory,
            spill_bytes: self.spill,
            encrypted: !self.no_encryption,
            preload: !self.no_preload,
        }
    }
}

pub fn run(args: &Args, lab: &Lab) -> Result<Vec<Table>> {
    let mut tables = Vec::new();
    let is_wanted = |kind| args.only.is_empty() || args.only.contains(&kind);
    let spec = args.cluster();
    if is_wanted(Kind::Paced) {
        let (mut table, [weir, staged]) = compare("Paced night", &args.night, spec, args, lab)?;
        let tail_s = weir.summary.last_close_to_last_image_s;
        table.put(
            "times sooner than staged",
            "weir",
            staged.summary.last_close_to_last_image_s / tail_s,
        );
        table.put("work on the last scan, s", "staged", staged.summary.last_scan_work_s);
        table.put("times that work", "weir", tail_s / staged.summary.last_scan_work_s);
        let least_s = least_tail_s(&args.night, &weir.files);
        table.put("work left at the last close, s", "weir", least_s);
        table.put("times the work left", "weir", tail_s / least_s);
        tables.push(table);
    }
    if is_wanted(Kind::FlatOut) {
        let chunk = args.night.chunk * 2;
        let night = Night { pace: 0, chunk, calibrate_work: 1, image_work: 1, ..args.night };
        tables.push(compare("Flat-out night", &night, spec, args, lab)?.0);
    }
    Ok(tables)
}

/// How long after the last close the last image would come if no call waited: each imaging task
/// starts a scan when it is free and ingest has closed it, and takes the CPU time that it did.
fn least_tail_s(night: &Night, files: &[FileTiming]) -> f64 {
    let most = |role, scan, figure: fn(&FileTiming) -> u64| {
        let files = files.iter().filter(|file| file.role == role && file.series == scan);
        files.map(figure).max().unwrap_or(0)
    };
    let (mut free_at_ns, mut last_close_ns) = (vec![0; night.imagers as usize], 0);
    for scan in 0..night.scans {
        let closed_ns = most(Role::Ingest, scan, |file| file.ended_ns);
        let free_ns = &mut free_at_ns[(scan % night.imagers) as usize];
        *free_ns = closed_ns.max(*free_ns) + most(Role::Image, scan, |image| image.cpu_ns);
        last_close_ns = closed_ns.max(last_close_ns);
    }
    (free_at_ns.into_iter().max().unwrap_or(0) - last_close_ns) as f64 / 1e9
}

fn compare(
    name: &str,
    night: &Night,
    spec: ClusterSpec,
    args: &Args,
    lab: &Lab,
) -> Result<(Table, [NightRun; 2])> {
    let (seed, pipeline) = (fastrand::u64(..), night.pipeline(args.keep_all));
    say(format_args!("{name} on weir"));
    let site = Site::weir(lab, spec, &pipeline)?;
    if args.warm {
        site.warm_up(args.memory)?;
    }
    let sent_before_bytes = site.sent_bytes()?;
    let order = if args.will_read { Order::Announced } else { Order::Together };
    let weir = NightRun::of(&site, night, seed, order)?;
    let sent_bytes = site.sent_bytes()? - sent_before_bytes;
    let resident_bytes = site.resident_bytes()?;
    drop(site);
    say(format_args!("{name} on disk"));
    let staged = NightRun::of(&Site::disk(lab)?, night, seed, Order::Staged)?;
    weir.check_same_images(&staged)?;

    let (gb, files) = (weir.summary.raw_bytes as f64 / 1e9, weir.summary.raw_files);
    let privacy = if spec.encrypted { "encrypted" } else { "not encrypted" };
    let start = if args.warm { "warm" } else { "cold" };
    let (nodes, cores) = (spec.nodes, lab.cores);
    let caption = format!(
        "{gb:.2} GB in {files} raw files, {nodes} nodes, {cores} cores, {privacy}, {start}"
    );
    let mut table = Table::new(name, caption);
    for (column, run) in [("weir", &weir), ("staged", &staged)] {
        let summary = &run.summary;
        table.put("last close to last image, s", column, summary.last_close_to_last_image_s);
        table.put("whole night, s", column, summary.night_s);
        table.put("GB/s", column, summary.gb_per_s);
        table.put("CPU-s/GB", column, run.cpu_s / gb);
        table.put("longest writer stall, ms", column, summary.longest_writer_stall_ms);
        table.put("close to EOF p50, ms", column, summary.close_to_eof.p50_ms);
        table.put("close to EOF p99, ms", column, summary.close_to_eof.p99_ms);
    }
    // Each raw byte is written twice: as it came, and calibrated.
    table.put("bytes sent for each written", "weir", sent_bytes as f64 / (2e9 * gb));
    table.put("resident at the end, MiB", "weir", (resident_bytes >> 20) as f64);
    Ok((table, [weir, staged]))
}
