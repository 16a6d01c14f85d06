//! All that the hosts must agree on: the sky, who runs what, and how weir is set up.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use weir_telescope::observatory::Sky;
use weir_telescope::parse_bytes;

const FILE_NAME: &str = "plan.json";
/// How long before its scan's end a host falls silent, unless that is over half of the scan.
const SILENT_BEFORE_US: i64 = 2_000_000;
const SUMMING_WORKERS: u32 = 4;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    /// 30 hosts with slow links, and scans of 12 s
    Uneven,
    /// 50 hosts, and four small scans a second
    Rapid,
    /// 500 separate machines, and scans of 243 GB
    Full,
}

/// The defaults of an option in the presets `rapid` and `full`.
const fn presets(
    rapid: &'static str,
    full: &'static str,
) -> [(&'static str, &'static str, &'static str); 2] {
    [("preset", "rapid", rapid), ("preset", "full", full)]
}

#[derive(clap::Args)]
#[group(id = "plan")]
#[command(next_help_heading = "The night")]
pub struct Args {
    /// Sets the defaults of the other options. Those shown are for uneven
    #[arg(long, default_value = "uneven")]
    preset: Preset,
    /// Two fifths of them ingest, and the rest calibrate and image
    #[arg(long, default_value = "30", default_value_ifs = presets("50", "500"), value_parser = value_parser!(u32).range(3..=4096))]
    hosts: u32,
    /// Ingest or calibration tasks on each host
    #[arg(long, default_value = "8", value_parser = value_parser!(u32).range(1..=1000))]
    tasks: u32,
    /// Imaging ranks; 0 is one on each host that calibrates, or for each band if those are fewer
    #[arg(long, default_value = "0", default_value_ifs = presets("4", "0"))]
    ranks: u32,
    /// Scans on weir
    #[arg(long, default_value = "3", default_value_ifs = presets("80", "5"))]
    scans: u32,
    /// Scans over plain TCP, after those; 0 is none [default: as many]
    #[arg(long, value_name = "SCANS")]
    limit_scans: Option<u32>,
    /// How long a scan lasts
    #[arg(long, default_value = "12", default_value_ifs = presets("0.25", "40"))]
    scan_seconds: f64,
    /// The mean size of a band's chunk of a scan
    #[arg(long, default_value = "12MB", default_value_ifs = presets("128KB", "152MB"), value_parser = parse_bytes, value_name = "SIZE")]
    chunk: u64,
    /// The even pieces in which a chunk is written
    #[arg(long, default_value = "12", default_value_ifs = presets("4", "144"))]
    pieces: u32,
    /// One band in this many is eight times as busy; 0 is none
    #[arg(long, default_value = "32", value_name = "BANDS")]
    busy_one_in: u32,
    /// Decides the sizes, the deals and every byte [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Calibrate under `weir work`, and not in tasks that run all night
    #[arg(long)]
    workers: bool,
    /// Each of those workers' slots. A scan's chunks come while the last one's hold theirs [default: twice --tasks]
    #[arg(long, requires = "workers", value_parser = value_parser!(u32).range(1..=2000))]
    slots: Option<u32>,
    /// Image under `weir work --parts`, with a part for each rank, and add the planes
    #[arg(long, conflicts_with_all = ["unnamed", "steady"])]
    parts: bool,
    /// Ranks do not say what they will read
    #[arg(long)]
    unnamed: bool,
    /// A rank has the same bands in every scan
    #[arg(long)]
    steady: bool,
    /// Stop one calibrating host's server for good, 2 s before the end of this scan, counted from 0
    #[arg(long, value_name = "SCAN", requires = "workers")]
    silent_in: Option<u32>,
    /// The speed of each link on one machine, each way; 0 is no cap
    #[arg(long, default_value = "400", default_value_ifs = presets("0", "0"))]
    mbit: u32,
    /// On one machine, every third host that calibrates sends at this speed instead
    #[arg(long, value_name = "MBIT", value_parser = value_parser!(u32).range(1..))]
    slow_mbit: Option<u32>,
    /// Memory for the server of a host that calibrates
    #[arg(long, default_value = "512MiB", default_value_ifs = presets("128MiB", "5.9GB"), value_parser = parse_bytes, value_name = "SIZE")]
    memory: u64,
    /// Memory for the server of a host that ingests
    #[arg(long, default_value = "512MiB", default_value_ifs = presets("128MiB", "2.8GB"), value_parser = parse_bytes, value_name = "SIZE")]
    ingest_memory: u64,
    /// Disk for each server to spill to
    #[arg(long, default_value = "2GB", default_value_ifs = presets("1GB", "20GB"), value_parser = parse_bytes, value_name = "SIZE")]
    spill: u64,
    /// Whether servers take all their memory before the night
    #[arg(long, default_value = "true", action = clap::ArgAction::Set, value_name = "BOOL")]
    prefault: bool,
    /// How long tasks have to start, before the first scan
    #[arg(long, default_value = "4", default_value_ifs = presets("4", "8"), value_name = "SECONDS")]
    lead: u16,
    /// How long they have to end, after the last
    #[arg(long, default_value = "120", value_name = "SECONDS")]
    patience: u16,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub sky: Sky,
    pub limit_scans: u32,
    pub hosts: u32,
    /// The hosts' names, with `%d` for their numbers. None if they are namespaces of one machine.
    pub names: Option<String>,
    pub tasks: u32,
    pub workers: bool,
    #[serde(default)]
    pub slots: u32,
    pub parts: bool,
    pub unnamed: bool,
    pub silent_in: Option<u32>,
    pub mbit: u32,
    slow_mbit: Option<u32>,
    memory_bytes: u64,
    ingest_memory_bytes: u64,
    pub spill_bytes: u64,
    pub prefault: bool,
    pub lead_s: u16,
    patience_s: u16,
}

impl Plan {
    pub fn new(args: &Args, names: Option<String>) -> Result<Self> {
        let Args { hosts, tasks, scans, workers, unnamed, silent_in, mbit, prefault, .. } = *args;
        let ingesters = hosts * 2 / 5;
        let bands = ingesters * tasks;
        let sky = Sky {
            seed: args.seed.unwrap_or_else(|| fastrand::u32(..).into()),
            bands,
            busy_bands: bands.checked_div(args.busy_one_in).unwrap_or(0),
            calibrators: (hosts - ingesters) * tasks,
            ranks: if args.ranks == 0 { bands.min(hosts - ingesters) } else { args.ranks },
            steady: args.steady,
            scans,
            scan_us: (args.scan_seconds * 1e6) as i64,
            chunk_bytes: args.chunk,
            pieces: args.pieces,
        };
        sky.check()?;
        let limit_scans = args.limit_scans.unwrap_or(scans);
        ensure!(limit_scans <= scans, "--limit-scans is at most the night's {scans} scans");
        ensure!(
            silent_in.is_none_or(|scan| scan < scans),
            "--silent-in names no scan of the night"
        );
        ensure!(silent_in.is_none() || hosts >= 5, "--silent-in needs five hosts");
        ensure!(args.memory.min(args.ingest_memory) >= 32 << 20, "a server needs 32MiB of memory");
        ensure!(names.as_ref().is_none_or(|it| it.contains("%d")), "--hosts-named needs a %d");
        Ok(Self {
            sky,
            limit_scans,
            hosts,
            names,
            tasks,
            workers,
            slots: args.slots.unwrap_or(2 * tasks),
            parts: args.parts,
            unnamed,
            silent_in,
            mbit,
            slow_mbit: args.slow_mbit,
            memory_bytes: args.memory,
            ingest_memory_bytes: args.ingest_memory,
            spill_bytes: args.spill,
            prefault,
            lead_s: args.lead,
            patience_s: args.patience,
        })
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        Ok(fs::write(folder.join(FILE_NAME), serde_json::to_vec_pretty(self)?)?)
    }

    pub fn load(folder: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(folder.join(FILE_NAME))?)?);
        read().with_context(|| format!("{folder:?} is no night that `weir bench night` prepared"))
    }

    /// The same night, with only the scans that run over plain TCP.
    pub fn limit(&self) -> Self {
        Self { sky: Sky { scans: self.limit_scans, ..self.sky }, ..self.clone() }
    }

    /// A host's name, or its address in the range that is set aside for benchmarks.
    pub fn address(&self, host: u32) -> String {
        match &self.names {
            Some(names) => names.replace("%d", &host.to_string()),
            None => format!("198.18.{}.{}", host / 200, host % 200 + 1),
        }
    }

    fn ingesters(&self) -> u32 {
        self.sky.bands / self.tasks
    }

    pub fn ingests(&self, host: u32) -> bool {
        host < self.ingesters()
    }

    pub fn memory_bytes(&self, host: u32) -> u64 {
        if self.ingests(host) { self.ingest_memory_bytes } else { self.memory_bytes }
    }

    /// How fast a host of one machine sends, or 0.
    pub fn sending_mbit(&self, host: u32) -> u32 {
        self.slow_mbit.filter(|_| !self.ingests(host) && host % 3 == 1).unwrap_or(self.mbit)
    }

    /// Whether a host has a worker that may add the parts' planes. The last few that calibrate do.
    pub fn may_sum(&self, host: u32) -> bool {
        self.parts && !self.ingests(host) && host + SUMMING_WORKERS >= self.hosts
    }

    /// The host that adds them over plain TCP.
    pub fn summing_host(&self) -> Option<u32> {
        self.parts.then_some(self.hosts - 1)
    }

    /// The bands that a host ingests, or else its calibrators.
    pub fn tasks_on(&self, host: u32) -> Range<u32> {
        let place = host.checked_sub(self.ingesters()).unwrap_or(host);
        place * self.tasks..(place + 1) * self.tasks
    }

    pub fn host_of_calibrator(&self, task: u32) -> u32 {
        self.ingesters() + task / self.tasks
    }

    /// Ranks are spread evenly over the hosts that calibrate, but for one that will fall silent, unless they
    /// are parts, which can move.
    pub fn host_of_rank(&self, rank: u32) -> u32 {
        let silent = self.silent_host().filter(|_| !self.parts);
        let hosts = self.hosts - self.ingesters() - u32::from(silent.is_some());
        let place = u64::from(rank) * u64::from(hosts) / u64::from(self.sky.ranks);
        let host = self.ingesters() + place as u32;
        host + u32::from(silent.is_some_and(|silent| host >= silent))
    }

    pub fn ranks_on(&self, host: u32) -> Vec<u32> {
        (0..self.sky.ranks).filter(|rank| self.host_of_rank(*rank) == host).collect()
    }

    pub fn silent_host(&self) -> Option<u32> {
        self.silent_in.map(|_| self.ingesters().midpoint(self.hosts))
    }

    /// When this host falls silent, if it does.
    pub fn silence_us(&self, host: u32) -> Option<i64> {
        let scan = self.silent_in.filter(|_| self.silent_host() == Some(host))?;
        Some(self.sky.start_us(scan + 1) - SILENT_BEFORE_US.min(self.sky.scan_us / 2))
    }

    /// When a scan's ranks are started: a little before it begins.
    pub fn launch_us(&self, scan: u32) -> i64 {
        self.sky.start_us(scan) - (self.sky.scan_us / 10).clamp(600_000, 2_000_000)
    }

    /// When tasks that have not ended count as failed.
    pub fn deadline_us(&self) -> i64 {
        self.sky.start_us(self.sky.scans) + i64::from(self.patience_s) * 1_000_000
    }

    pub fn pipeline(&self) -> String {
        let Sky { bands, calibrators, ranks, .. } = self.sky;
        let sums = format!(
            r#"readers = ["sum"]
keep    = "until-read"

[[directories]]
path    = "planes/*"
writer  = "image"
readers = ["sum"]
commit  = {{ files = {ranks}, matching = "*.fits" }}

[[files]]
path    = "images/*/*.fits"
writer  = "sum"

[steps.image]
retry = "clean"
"#
        );
        let sums = if self.parts { &sums } else { "" };
        let calibration = match self.workers {
            true => "retry = \"clean\"".to_owned(),
            false => format!("tasks = {calibrators}"),
        };
        format!(
            r#"[steps.ingest]
tasks = {bands}

[steps.calibrate]
{calibration}

[[files]]
path    = "raw/*/*.vis"
writer  = "ingest"
readers = ["calibrate"]
commit  = "close"
stream  = true
keep    = {{ until = "cal/{{1}}/{{2}}.vis" }}

[[files]]
path    = "cal/*/*.vis"
writer  = "calibrate"
readers = ["image"]
commit  = "close"
keep    = "until-read"

[[directories]]
path    = "cal/*"
writer  = "calibrate"
readers = ["image"]
commit  = {{ files = {bands}, matching = "*.vis" }}

[[files]]
path    = "planes/*/*.fits"
writer  = "image"
commit  = "close"
{sums}"#
        )
    }
}

#[cfg(test)]
pub(super) mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    pub fn plan(words: &str) -> Result<Plan> {
        let command = Args::augment_args(clap::Command::new("night").no_binary_name(true));
        let matches = command.try_get_matches_from(words.split_whitespace())?;
        Plan::new(&Args::from_arg_matches(&matches)?, None)
    }

    #[test]
    fn presets_have_their_shapes_and_options_override_them() {
        for (words, shape) in [
            ("", (96, 144, 18, 3)),
            ("--preset rapid", (160, 240, 4, 80)),
            ("--preset full", (1600, 2400, 300, 5)),
            ("--preset full --hosts 10 --scans 2", (32, 48, 6, 2)),
        ] {
            let Sky { bands, calibrators, ranks, scans, .. } = plan(words).unwrap().sky;
            assert_eq!((bands, calibrators, ranks, scans), shape, "{words}");
        }
    }

    #[test]
    fn every_rank_is_on_a_host_that_calibrates_and_stays() {
        for hosts in [5, 6, 30, 500] {
            let plan = plan(&format!("--hosts {hosts} --workers --silent-in 1")).unwrap();
            for host in (0..plan.sky.ranks).map(|rank| plan.host_of_rank(rank)) {
                assert!(host < hosts && !plan.ingests(host) && plan.silence_us(host).is_none());
            }
        }
    }

    #[test]
    fn impossible_nights_are_refused() {
        for words in ["--ranks 97", "--scans 0", "--scan-seconds nan", "--workers --silent-in 3"] {
            assert!(plan(words).is_err(), "{words}");
        }
    }
}
