//! A night: its shape, its three programs and its figures.
//!
//! ```text
//! ingest ─▶ raw/SCAN/CHUNK.vis ─▶ calibrate ─▶ cal/SCAN/CHUNK.vis ─▶ image ─▶ images/SCAN.fits
//! ```

mod imaging;
mod schedule;
mod signal;
mod steps;
mod summary;

use clap::value_parser;

use crate::pattern::{mix, uneven_bytes};
use crate::{parse_bytes, parse_call};
pub use imaging::image;
pub use schedule::ReadOrder;
pub use signal::digest;
pub use steps::{calibrate, ingest};
pub use summary::Summary;

/// The shape of a night. All of its tasks must be given the same one.
#[derive(Clone, Debug, clap::Args, serde::Serialize)]
#[command(next_help_heading = "The night")]
pub struct Night {
    /// Ingest tasks. Each writes one chunk file of every scan
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pub writers: u32,
    /// Calibration tasks, which take the chunks in turn
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pub calibrators: u32,
    /// Imaging tasks, which take the scans in turn
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    pub imagers: u32,
    /// Scans in the night
    #[arg(long, default_value_t = 48, value_parser = value_parser!(u32).range(1..))]
    pub scans: u32,
    /// The mean size of a chunk in an ordinary scan. One scan in 16 is 8 times as long
    #[arg(long, default_value = "4MB", value_parser = parse_chunk, value_name = "SIZE")]
    pub chunk: u64,
    /// The size of each read and write
    #[arg(long, default_value = "1MiB", value_parser = parse_call, value_name = "SIZE")]
    pub call: usize,
    /// What the sky gives each writer in a second; 0 is flat out
    #[arg(long, default_value = "50MB", value_parser = parse_bytes, value_name = "SIZE")]
    pub pace: u64,
    /// The most that each calibration task reads in a second; 0 is no limit
    #[arg(long, default_value = "0", value_parser = parse_bytes, value_name = "SIZE")]
    pub calibrate_pace: u64,
    /// Ingest begins no scan that would leave more than this without an image; 0 is no limit
    #[arg(long, default_value = "0", value_parser = parse_bytes, value_name = "SIZE")]
    pub backlog: u64,
    /// Calibration's cost: how many gains it applies to each sample
    #[arg(long, default_value_t = 64, value_name = "PASSES")]
    pub calibrate_work: u32,
    /// Imaging's cost: how many times it grids each sample
    #[arg(long, default_value_t = 48, value_name = "PASSES")]
    pub image_work: u32,
    /// Run as a scheduler does: scans are equally long and their names follow no pattern, every
    /// task makes its directory, and chunks and scans are dealt to tasks afresh each time
    #[arg(long)]
    pub scheduled: bool,
    /// The order in which imaging reads a scan's chunks.
    #[arg(long, default_value = "sorted", value_name = "ORDER")]
    pub order: ReadOrder,
}

fn parse_chunk(text: &str) -> Result<u64, String> {
    match parse_bytes(text)? {
        bytes @ 64..=1_000_000_000_000 => Ok(bytes),
        _ => Err("a chunk is between 64 bytes and 1TB".into()),
    }
}

impl Night {
    /// The options that give a task this night.
    pub fn to_args(&self) -> Vec<String> {
        let mut args = vec![
            format!("--writers={}", self.writers),
            format!("--calibrators={}", self.calibrators),
            format!("--imagers={}", self.imagers),
            format!("--scans={}", self.scans),
            format!("--chunk={}", self.chunk),
            format!("--call={}", self.call),
            format!("--pace={}", self.pace),
            format!("--calibrate-pace={}", self.calibrate_pace),
            format!("--backlog={}", self.backlog),
            format!("--calibrate-work={}", self.calibrate_work),
            format!("--image-work={}", self.image_work),
            format!("--order={}", self.order),
        ];
        args.extend(self.scheduled.then(|| "--scheduled".into()));
        args
    }

    /// The mean size of a scan's chunks, which also sets how long the scan lasts. The seed has no
    /// say in it, so that two runs end on scans of the same size and can be compared.
    pub fn mean_chunk_bytes(&self, scan: u32) -> u64 {
        const SIXTEENTHS: [u64; 16] =
            [16, 9, 22, 12, 19, 128, 8, 14, 24, 11, 18, 13, 21, 10, 23, 16];
        let turn = if self.scheduled { 0 } else { scan as usize % SIXTEENTHS.len() };
        self.chunk * SIXTEENTHS[turn] / 16
    }

    /// About how many bytes ingest writes in all.
    pub fn raw_bytes(&self) -> u64 {
        self.bytes_of(0..self.scans)
    }

    fn bytes_of(&self, scans: std::ops::Range<u32>) -> u64 {
        scans.map(|scan| self.mean_chunk_bytes(scan) * u64::from(self.writers)).sum()
    }

    pub fn chunk_bytes(&self, seed: u64, scan: u32, chunk: u32) -> u64 {
        uneven_bytes(self.mean_chunk_bytes(scan), mix(mix(!seed, chunk.into()), scan.into()))
    }

    /// The weir pipeline file. Unless `keep_all`, a file is freed once its product is committed.
    pub fn pipeline(&self, keep_all: bool) -> String {
        let Self { writers, calibrators, imagers, .. } = self;
        let keep = |product: &str| match keep_all {
            true => "\"until-deleted\"".to_owned(),
            false => format!("{{ until = \"{product}\" }}"),
        };
        let (keep_raw, keep_cal) = (keep("cal/{1}/{2}.vis"), keep("images/{1}.fits"));
        format!(
            r#"[steps.ingest]
tasks = {writers}

[steps.calibrate]
tasks = {calibrators}

[steps.image]
tasks = {imagers}

[[files]]
path    = "raw/*/*.vis"
writer  = "ingest"
readers = ["calibrate"]
commit  = "close"
stream  = true
keep    = {keep_raw}

[[files]]
path    = "cal/*/*.vis"
writer  = "calibrate"
readers = ["image"]
commit  = "close"
keep    = {keep_cal}

[[directories]]
path    = "cal/*"
writer  = "calibrate"
readers = ["image"]
commit  = {{ files = {writers}, matching = "*.vis" }}

[[files]]
path    = "images/*.fits"
writer  = "image"
commit  = "close"
"#
        )
    }
}
