//! Delays that a reader on another node sees.

use std::time::Duration;

use anyhow::Result;
use weir_telescope::log::Delays;
use weir_telescope::parse_bytes;

use super::systems::{Pairs, System, fresh_run};
use crate::report::Table;
use crate::rig::{Job, Lab, Program, Site};

const PAIRS: u32 = 4;
const RECORDS_PER_S: u32 = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// How long each measurement lasts
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// The mean size of the files whose close is timed
    #[arg(long, default_value = "16MB", value_parser = parse_bytes)]
    size: u64,
}

pub fn run(args: &Args, lab: &Lab) -> Result<Table> {
    let caption = format!("64-byte records, and closes by {PAIRS} pairs at half of their capacity");
    let mut table = Table::new("Latency", caption);
    for system in [System::Weir, System::WeirMount] {
        system.attempt(lab, &mut table, |table| {
            let (site, label) = (system.start(lab, 3, PAIRS)?, system.label());
            put(table, &format!("record, {label}"), records(args, &site)?);
            let (delays, gb_per_s) = closes(args, system, &site)?;
            let row = format!("close to EOF, {label}");
            put(table, &row, delays);
            table.put(&row, "at GB/s", gb_per_s);
            Ok(())
        })?;
    }
    Ok(table)
}

fn put(table: &mut Table, row: &str, delays: Delays) {
    table.put(row, "p50, ms", delays.p50_ms);
    table.put(row, "p99, ms", delays.p99_ms);
    table.put(row, "max, ms", delays.max_ms);
    table.put(row, "samples", delays.count as f64);
}

fn records(args: &Args, site: &Site) -> Result<Delays> {
    let options =
        [format!("--records={}", args.seconds * RECORDS_PER_S), format!("--rate={RECORDS_PER_S}")];
    let programs = [Program::reader("receive", 1), Program::writer("send", 1)];
    let (root, seed) = fresh_run();
    let outcome =
        Job::new(site, root, seed)?.run(programs.map(|program| program.with(&options)))?;
    Delays::of(outcome.logs.delays_ns)
}

fn closes(args: &Args, system: System, site: &Site) -> Result<(Delays, f64)> {
    let flat_out = Pairs {
        pairs: PAIRS,
        files: u32::MAX,
        size_bytes: args.size,
        call_bytes: 1 << 20,
        pace_bytes_per_s: 0,
        bulk: true,
        threaded: false,
        python: false,
    };
    let capacity = flat_out.run_for(Duration::from_millis(500), 1, system, site)?.gb_per_s();
    let pace_bytes_per_s = (capacity * 1e9 / 2.0) as u64 / u64::from(PAIRS);
    let files = (pace_bytes_per_s * u64::from(args.seconds) / args.size.max(1)) as u32 + 1;
    let run = Pairs { files, pace_bytes_per_s, ..flat_out }.run(system, site)?;
    Ok((run.close_to_eof()?, run.gb_per_s()))
}
