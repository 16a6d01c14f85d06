//! The night's real shape: every writer starts a chunk of one scan at once, and one task images it.

use std::path::Path;

use anyhow::Result;
use clap::value_parser;
use weir_telescope::night::{self, Night, ReadOrder, ScanFigures};
use weir_telescope::parse_bytes;

use crate::report::Table;
use crate::rig::{Lab, NightRun, Side, Site};

#[derive(clap::Args)]
#[group(id = "real_scans")]
#[command(next_help_heading = "The night of real scans")]
pub struct Args {
    /// Chunks in a scan. Each has an ingest task, and there are half as many again to calibrate
    #[arg(long, default_value_t = 1600, value_parser = value_parser!(u32).range(1..=100_000))]
    scan_chunks: u32,
    /// The mean size of a chunk
    #[arg(long, default_value = "100KB", value_parser = parse_bytes, value_name = "SIZE")]
    scan_chunk: u64,
    /// How long a scan lasts
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..))]
    scan_seconds: u64,
    /// Scans for each order of reading
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=1000))]
    scan_rounds: u32,
}

impl Args {
    pub fn night(&self) -> Night {
        let chunk = self.scan_chunk.max(64);
        Night {
            writers: self.scan_chunks,
            calibrators: self.scan_chunks * 3 / 2,
            imagers: 4,
            scans: self.scan_rounds * ReadOrder::ALL.len() as u32,
            chunk,
            call: (chunk as usize / 8).next_power_of_two().clamp(4096, 1 << 20),
            pace: chunk.div_ceil(self.scan_seconds),
            calibrate_pace: 0,
            backlog: 0,
            calibrate_work: 1,
            image_work: 1,
            scheduled: true,
            order: ReadOrder::Each,
            gap: 0,
            ranks: false,
        }
    }
}

/// Where the time after a scan's last close goes, in each order's slowest scan.
pub fn by_order(night: &Night, run: &NightRun, lab: &Lab) -> Result<Table> {
    let tmpfs = Site::folder_in(lab, Path::new("/dev/shm"))?;
    let mut table = Table::new("After a scan's last close", "the slowest scan of each order, s");
    for (order, floor_s) in night::floor(night, tmpfs.mount(Side::OneNode, 0), fastrand::u64(..))? {
        let scans =
            (0..).zip(&run.summary.scans).filter(|(scan, _)| night.order_of(*scan) == order);
        let slowest =
            scans.map(|(_, scan)| scan).max_by(|a, b| a.to_image_s.total_cmp(&b.to_image_s));
        let Some(&ScanFigures { to_last_eof_s, to_firing_s, to_image_s, longest_create_s }) =
            slowest
        else {
            continue;
        };
        for (row, figure) in [
            ("to the last end-of-file", to_last_eof_s),
            ("to the firing", to_firing_s),
            ("to the image", to_image_s),
            ("imaging on tmpfs", floor_s),
            ("firing to image, times tmpfs", (to_image_s - to_firing_s) / floor_s),
            ("longest create", longest_create_s),
        ] {
            table.put(row, &order.to_string(), figure);
        }
    }
    Ok(table)
}
