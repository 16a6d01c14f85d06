//! `weir bench`: each benchmark compares weir with something else, measured in the same run.

mod commands;
mod latency;
mod memory;
mod metadata;
mod pairs;
mod staged;
mod systems;

use std::io::Write;
use std::path::Path;

use anyhow::{Result, ensure};
use clap::{FromArgMatches, Subcommand};

use crate::night;
use crate::report::Table;
use crate::rig::{Lab, LabArgs};

#[derive(clap::Args)]
pub struct BenchArgs {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Print one JSON object, with each figure at TABLE.ROW.COLUMN
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    lab: LabArgs,
}

#[derive(Subcommand)]
enum Benchmark {
    /// An observatory's night on many hosts, beside the same bytes over plain TCP. Needs root
    Night(night::Args),
    /// One machine's part in a night that `weir bench night --hosts-named` has prepared
    Host(night::HostArgs),
    /// Where the time of such a night went
    Tables(night::TablesArgs),
    #[command(hide = true)]
    Switch(night::SwitchArgs),
    /// Small nights, paced and flat out, beside the same programs staged on disk
    Staged(staged::Args),
    /// Writers followed by readers on other nodes, flat out, beside plain TCP and the peers
    Pairs(pairs::Args),
    /// The delay of a small record, and from a close to a remote end-of-file
    Latency(latency::Args),
    /// Reading a committed file again, beside tmpfs
    Reread(pairs::RereadArgs),
    /// Files of 4 KiB, each created, committed and read on another node
    SmallFiles(metadata::SmallFilesArgs),
    /// Creates on one node and into one directory, and the listing of that directory
    Directory(metadata::DirectoryArgs),
    /// stat on growing files beside a bare FUSE server, and how far their sizes trail
    Stat(metadata::StatArgs),
    /// The writers' speed in a night far larger than memory, with lagging readers
    Spill(memory::SpillArgs),
    /// Memory and disk use in a long night whose files are freed as it goes
    Retention(memory::RetentionArgs),
    /// weir's own commands with few files and with many, and cp, ls and rm on small files
    Commands(commands::Args),
    /// Every benchmark, with its defaults
    All,
}

/// Runs a benchmark with the `weir` program at `weir_exe`, and the telescope beside it.
pub fn bench(args: BenchArgs, weir_exe: &Path) -> Result<()> {
    if let Benchmark::Switch(args) = &args.benchmark {
        return night::switch(args);
    }
    let lab = Lab::new(&args.lab, weir_exe)?;
    let benchmarks = match args.benchmark {
        Benchmark::All => all_with_defaults()?,
        one => vec![("benchmark".to_owned(), one)],
    };
    let mut tables = Vec::new();
    for (name, benchmark) in &benchmarks {
        let new = match run(benchmark, &lab) {
            Ok(new) => new,
            Err(error) if benchmarks.len() == 1 => return Err(error),
            Err(error) => {
                lab.check_interrupt()?;
                let mut table = Table::new(name, "not measured");
                table.failures.push(format!("{error:#}"));
                vec![table]
            }
        };
        for table in new.iter().filter(|_| !args.json) {
            writeln!(std::io::stdout(), "{table}\n")?;
        }
        tables.extend(new);
    }
    if args.json {
        writeln!(std::io::stdout(), "{:#}", Table::to_json(&tables))?;
    }
    ensure!(tables.iter().all(|table| table.failures.is_empty()), "some measurements failed");
    Ok(())
}

fn run(benchmark: &Benchmark, lab: &Lab) -> Result<Vec<Table>> {
    Ok(match benchmark {
        Benchmark::Night(args) => night::run(args, lab)?,
        Benchmark::Host(args) => night::host(args, lab).map(|()| Vec::new())?,
        Benchmark::Tables(args) => night::tables(args)?,
        Benchmark::Staged(args) => staged::run(args, lab)?,
        Benchmark::Pairs(args) => pairs::run(args, lab)?,
        Benchmark::Latency(args) => vec![latency::run(args, lab)?],
        Benchmark::Reread(args) => vec![pairs::reread(args, lab)?],
        Benchmark::SmallFiles(args) => vec![metadata::small_files(args, lab)?],
        Benchmark::Directory(args) => vec![metadata::directory(args, lab)?],
        Benchmark::Stat(args) => vec![metadata::stat(args, lab)?],
        Benchmark::Spill(args) => vec![memory::spill(args, lab)?],
        Benchmark::Retention(args) => vec![memory::retention(args, lab)?],
        Benchmark::Commands(args) => commands::run(args, lab)?,
        Benchmark::All | Benchmark::Switch(_) => Vec::new(),
    })
}

fn all_with_defaults() -> Result<Vec<(String, Benchmark)>> {
    let command = Benchmark::augment_subcommands(clap::Command::new("bench"));
    let with_defaults = |name: &str| {
        let matches = command.clone().try_get_matches_from(["bench", name])?;
        Ok((name.to_owned(), Benchmark::from_arg_matches(&matches)?))
    };
    let names = command.get_subcommands().map(clap::Command::get_name);
    names.filter(|name| !["host", "tables", "switch"].contains(name)).map(with_defaults).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_benchmark_has_defaults() {
        assert_eq!(super::all_with_defaults().unwrap().len(), 12);
    }
}
