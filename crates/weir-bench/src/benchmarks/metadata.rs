//! Names and sizes: small files, creates, listings and `stat`.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::value_parser;
use weir_telescope::drills::polling::READY_NAME;
use weir_telescope::log::{Delays, Logs, Role, SizeAt};

use super::systems::{Pairs, PairsRun, System, bare_fuse, fresh_run};
use crate::report::Table;
use crate::rig::{Job, Lab, Program, Side, Site};

#[derive(clap::Args)]
pub struct SmallFilesArgs {
    /// Pairs of a writer and a reader
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pairs: u32,
}

pub fn small_files(args: &SmallFilesArgs, lab: &Lab) -> Result<Table> {
    let pairs = args.pairs;
    let mut table = Table::new("Small files", format!("4 KiB each, {pairs} pairs, two copies"));
    let work = Pairs {
        pairs,
        files: 20_000,
        size_bytes: 4096,
        call_bytes: 4096,
        pace_bytes_per_s: 0,
        bulk: false,
        threaded: false,
        python: false,
    };
    for system in [System::Weir, System::WeirMount, System::Moosefs] {
        system.attempt(lab, &mut table, |table| {
            let site = system.start(lab, 3, pairs)?;
            let run = work.run_for(Duration::from_secs(1), 1, system, &site)?;
            table.put(system.label(), "files/s", run.files_per_s());
            Ok(())
        })?;
    }
    table.put_ratios("x MooseFS", "files/s", System::Moosefs.label());
    Ok(table)
}

#[derive(clap::Args)]
pub struct DirectoryArgs {
    /// Empty files to create, once on one node and once in one directory
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u32).range(1..))]
    files: u32,
    /// Programs that create them at the same time
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..))]
    writers: u32,
    /// Servers. The one directory is filled from the first half, and listed on the last
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(3..))]
    nodes: u32,
}

pub fn directory(args: &DirectoryArgs, lab: &Lab) -> Result<Table> {
    let DirectoryArgs { writers, nodes, .. } = *args;
    let each = args.files.div_ceil(writers);
    let files = u64::from(each) * u64::from(writers);
    let mut table =
        Table::new("Directory", format!("{files} empty files, {writers} writers, {nodes} nodes"));
    let site = System::Weir.start(lab, nodes, writers)?;
    let mut put = |row, seconds: f64| {
        table.put(row, "seconds", seconds);
        table.put(row, "files/s", files as f64 / seconds);
    };
    let writer =
        || Program::writer("write", writers).with([format!("--files={each}"), "--size=0".into()]);
    let create = |(root, seed): &(String, u64), program| -> Result<f64> {
        let outcome = Job::new(&site, root, *seed)?.run([program])?;
        Ok(PairsRun::of(outcome.logs.files, Role::Write, Role::Write, outcome.cpu_s)?.seconds)
    };
    put("create, one node", create(&fresh_run(), writer().on(Side::OneNode))?);
    let crowded = fresh_run();
    put("create, one directory", create(&crowded, writer().with(["--one-directory"]))?);
    for (row, option) in
        [("list, first time", None), ("list again", None), ("list and stat", Some("--long"))]
    {
        let lister =
            Program::reader("list", 1).on(Side::OneNode).with([format!("--files={files}")]);
        let outcome = Job::new(&site, &crowded.0, crowded.1)?.run([lister.with(option)])?;
        put(row, outcome.logs.calls.iter().map(|calls| calls.seconds).sum());
    }
    Ok(table)
}

#[derive(clap::Args)]
pub struct StatArgs {
    /// Growing files, each appended to 5 times a second on another node
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u32).range(1..))]
    files: u32,
    /// Programs that poll them, all on one node
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pollers: u32,
    /// How long they poll the growing files
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=3600))]
    seconds: u32,
}

const STAT_RATE: &str = "stat/s";
const MISSING_RATE: &str = "missing names/s";

pub fn stat(args: &StatArgs, lab: &Lab) -> Result<Table> {
    let StatArgs { files, pollers, seconds } = *args;
    let mut table =
        Table::new("Stat", format!("{files} growing files, {pollers} pollers on one node"));
    for system in [System::Weir, System::WeirMount] {
        system.attempt(lab, &mut table, |table| {
            let (site, (root, seed)) = (system.start(lab, 3, 1)?, fresh_run());
            let mut growing = Job::new(&site, &root, seed)?;
            // Long enough to outlast both kinds of polling, and their starts.
            let options = [format!("--files={files}"), format!("--seconds={}", seconds + 2)];
            growing.start(&Program::writer("grow", 1).with(options))?;
            growing.release();
            growing.wait_for(Path::new(READY_NAME))?;
            let seen = poll(args, &site, &root, system.label(), table)?;
            let lag = size_lag(&growing.finish()?.logs.grown, &seen, seconds)?;
            table.put(system.label(), "size lag p50, ms", lag.p50_ms);
            table.put(system.label(), "size lag p99, ms", lag.p99_ms);
            Ok(())
        })?;
    }
    // The bare FUSE server is part of the same program as the bare chain.
    System::Chain.attempt(lab, &mut table, |table| {
        poll(args, &bare_fuse(lab)?, "run", "bare FUSE", table)
    })?;
    table.put_ratios("x bare FUSE", STAT_RATE, "bare FUSE");
    Ok(table)
}

/// Puts both rates in `row`, and returns the sizes that the pollers saw.
fn poll(
    args: &StatArgs,
    site: &Site,
    root: &str,
    row: &str,
    table: &mut Table,
) -> Result<Vec<SizeAt>> {
    let mut poll = |column, seconds: u32, option: Option<&str>| -> Result<Logs> {
        let options = [format!("--files={}", args.files), format!("--seconds={seconds}")];
        let poller = Program::reader("poll", args.pollers).on(Side::OneNode).gated();
        let logs = Job::new(site, root, 0)?.run([poller.with(options).with(option)])?.logs;
        table.put(
            row,
            column,
            logs.calls.iter().map(|calls| calls.count as f64 / calls.seconds).sum(),
        );
        Ok(logs)
    };
    let seen = poll(STAT_RATE, args.seconds, None)?.seen;
    poll(MISSING_RATE, 1, Some("--missing"))?;
    Ok(seen)
}

/// For each append made during the polling, the time until a poller saw it. One that was never seen
/// counts as lasting until the polling ended, so that a view that has stopped cannot look good.
fn size_lag(grown: &[SizeAt], seen: &[SizeAt], seconds: u32) -> Result<Delays> {
    let began_ns = seen.iter().map(|size| size.at_ns).min().unwrap_or(0);
    let polling = began_ns..began_ns + u64::from(seconds) * 1_000_000_000;
    let lag = |append: &SizeAt| {
        let sightings =
            seen.iter().filter(|size| size.file == append.file && size.bytes >= append.bytes);
        let first_ns = sightings.map(|size| size.at_ns).min().unwrap_or(polling.end);
        first_ns.saturating_sub(append.at_ns)
    };
    Delays::of(grown.iter().filter(|append| polling.contains(&append.at_ns)).map(lag).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_append_that_is_never_seen_lags_to_the_end() {
        let size = |bytes, at_ms: u64| SizeAt { file: 0, bytes, at_ns: at_ms * 1_000_000 };
        let grown = [size(8, 900), size(16, 1100), size(24, 1200), size(32, 1400), size(40, 3500)];
        let lag = size_lag(&grown, &[size(8, 1000), size(24, 1250)], 2).unwrap();
        assert_eq!((lag.count, lag.p50_ms, lag.max_ms), (3, 150.0, 1600.0));
    }
}
