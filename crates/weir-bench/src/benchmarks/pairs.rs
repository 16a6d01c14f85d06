//! Bulk speed: pairs of a writer and a remote reader, and a reader on its own.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::{ValueEnum, value_parser};
use weir_telescope::log::Role;
use weir_telescope::{parse_bytes, parse_call};

use super::systems::{Pairs, PairsRun, System, fresh_run};
use crate::report::Table;
use crate::rig::{Job, Lab, Program, Side, Site};

const SPEED: &str = "GB/s";
/// The most that a run leaves on a disk, where nothing is freed until its readers start.
const STAGED_LIMIT_BYTES: u64 = 2_500_000_000;
/// CAPIO has no package. These are its GB/s for four pairs at each call size, on a machine where
/// plain TCP at 1 MiB made [`CAPIO_MACHINE_TCP_GB_PER_S`].
const CAPIO_GB_PER_S: [(usize, f64); 3] = [(4 << 10, 1.41), (64 << 10, 1.24), (1 << 20, 1.55)];
const CAPIO_MACHINE_TCP_GB_PER_S: f64 = 12.1;

#[derive(clap::Args)]
pub struct Args {
    /// Pairs of a writer and a reader
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pairs: u32,
    /// weir's servers. Writers run on the first half, and readers on the rest
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(3..))]
    nodes: u32,
    /// The sizes of call to try
    #[arg(long, value_delimiter = ',', default_value = "4KiB,64KiB,1MiB", value_parser = parse_call)]
    calls: Vec<usize>,
    /// The systems to measure [default: all]
    #[arg(long, value_delimiter = ',')]
    systems: Vec<System>,
    /// The mean size of a file
    #[arg(long, default_value = "150MB", value_parser = parse_bytes)]
    size: u64,
    /// About how long each run lasts
    #[arg(long, default_value_t = 600, value_name = "MS")]
    run_ms: u32,
    /// How many runs to take the median of
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    repeats: u32,
    /// Give each program a second thread, as most real ones have
    #[arg(long)]
    threaded: bool,
    /// Write and read files with Python's own `open`. TCP and SST keep their compiled programs
    #[arg(long)]
    python: bool,
}

pub fn run(args: &Args, lab: &Lab) -> Result<Vec<Table>> {
    let Args { pairs, nodes, size, repeats, .. } = *args;
    let caption = format!("{pairs} pairs, {} cores, median of {repeats}", lab.cores);
    let name = |call: usize| format!("Pairs at {} KiB", call as f64 / 1024.0);
    let mut tables: Vec<_> =
        args.calls.iter().map(|&call| Table::new(name(call), &caption)).collect();
    let systems = if args.systems.is_empty() { System::value_variants() } else { &args.systems };
    // With one thread, a declaration changes nothing.
    let differs = |it: &&System| args.threaded || !it.is_declared() || !args.systems.is_empty();
    for &system in systems.iter().filter(differs) {
        let files = match system {
            System::Staged => {
                (STAGED_LIMIT_BYTES / u64::from(pairs) / size.max(1)).clamp(1, 1000) as u32
            }
            _ => u32::MAX,
        };
        let mut site = None;
        for (table, &call_bytes) in tables.iter_mut().zip(&args.calls) {
            let work = Pairs {
                pairs,
                files,
                size_bytes: size,
                call_bytes,
                pace_bytes_per_s: 0,
                bulk: true,
                threaded: args.threaded,
                python: args.python,
            };
            // A site is used again for the next size of call, unless this one fails on it.
            site = system.attempt(lab, table, |table| {
                let site = site.take().map_or_else(|| system.start(lab, nodes, pairs), Ok)?;
                let length = Duration::from_millis(args.run_ms.into());
                let run = work.run_for(length, repeats, system, &site)?;
                table.put(system.label(), SPEED, run.gb_per_s());
                table.put(system.label(), "CPU-s/GB", run.cpu_s_per_gb());
                Ok(site)
            })?;
        }
    }
    if pairs == 4 {
        estimate_capio(&args.calls, &mut tables);
    }
    for table in &mut tables {
        for base in [System::Tcp, System::Chain, System::Sst, System::Moosefs] {
            table.put_ratios(&format!("x {}", base.label()), SPEED, base.label());
        }
    }
    Ok(tables)
}

fn estimate_capio(calls: &[usize], tables: &mut [Table]) {
    let index = |call| calls.iter().position(|&other| other == call);
    let Some(tcp) = index(1 << 20).and_then(|at| tables[at].get(System::Tcp.label(), SPEED)) else {
        return;
    };
    for (call, gb_per_s) in CAPIO_GB_PER_S {
        if let Some(at) = index(call) {
            tables[at].put("CAPIO, estimated", SPEED, gb_per_s * tcp / CAPIO_MACHINE_TCP_GB_PER_S);
        }
    }
}

#[derive(clap::Args)]
pub struct RereadArgs {
    /// The size of the file
    #[arg(long, default_value = "512MB", value_parser = parse_bytes)]
    size: u64,
    /// The size of each read
    #[arg(long, default_value = "1MiB", value_parser = parse_call, value_name = "SIZE")]
    call: usize,
    /// How many times it is read, after a first time that is not counted
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    passes: u32,
    /// How it is read
    #[arg(long, default_value = "read", value_parser = ["read", "pread", "mmap"])]
    by: String,
    /// Give the reader a second thread
    #[arg(long)]
    threaded: bool,
}

pub fn reread(args: &RereadArgs, lab: &Lab) -> Result<Table> {
    let caption =
        format!("one file of {} MB, {} times by {}", args.size / 1_000_000, args.passes, args.by);
    let mut table = Table::new("Reread", caption);
    let tmpfs = reread_on(args, &Site::folder_in(lab, Path::new("/dev/shm"))?)?;
    table.put("tmpfs", SPEED, tmpfs);
    let declared = args.threaded.then_some(System::WeirDeclared);
    for system in [System::Weir].into_iter().chain(declared).chain([System::WeirMount]) {
        system.attempt(lab, &mut table, |table| {
            table.put(system.label(), SPEED, reread_on(args, &system.start(lab, 3, 1)?)?);
            Ok(())
        })?;
    }
    table.put_ratios("x tmpfs", SPEED, "tmpfs");
    Ok(table)
}

fn reread_on(args: &RereadArgs, site: &Site) -> Result<f64> {
    let (size_bytes, call_bytes) = (args.size, args.call);
    let work = Pairs {
        pairs: 1,
        files: 1,
        size_bytes,
        call_bytes,
        pace_bytes_per_s: 0,
        bulk: false,
        threaded: args.threaded,
        python: false,
    };
    let (root, seed) = fresh_run();
    let run = |program: Program| Job::new(site, &root, seed)?.run([program.with(work.options())]);
    let reader = |passes| {
        Program::reader("read", 1)
            .on(Side::OneNode)
            .with([format!("--passes={passes}"), format!("--by={}", args.by)])
    };
    run(Program::writer("write", 1))?;
    run(reader(1))?;
    let again = run(reader(args.passes))?;
    Ok(PairsRun::of(again.logs.files, Role::Read, Role::Read, again.cpu_s)?.gb_per_s())
}
