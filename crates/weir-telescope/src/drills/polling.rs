//! A directory of growing files, and the programs that watch their sizes.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::clock::{Pace, now_ns, seconds_between};
use crate::files;
use crate::log::{Calls, Entry, SizeAt};
use crate::task::TaskArgs;

/// One file in this many has its sizes logged, by the writer and by the pollers.
const SAMPLE_EVERY: u32 = 16;
const APPENDS_PER_FILE_PER_S: u64 = 5;
/// The file that appears once all the others exist.
pub const READY_NAME: &str = "ready";

#[derive(clap::Args)]
pub struct Args {
    /// How many files there are
    #[arg(long)]
    files: u32,
    /// How long to go on
    #[arg(long)]
    seconds: u32,
    #[command(flatten)]
    task: TaskArgs,
}

#[derive(clap::Args)]
pub struct PollArgs {
    /// Ask for names that do not exist
    #[arg(long)]
    missing: bool,
    #[command(flatten)]
    common: Args,
}

impl Args {
    fn paths(&self, extension: &str) -> Vec<PathBuf> {
        (0..self.files).map(|file| self.task.root.join(format!("{file}.{extension}"))).collect()
    }
}

/// Creates the files, says so with a file beside its log, and appends to each in turn.
pub fn grow(args: &Args) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut task = args.task.start("grow")?;
    let create =
        |path: &PathBuf| files::create(path).with_context(|| format!("cannot create {path:?}"));
    let paths = args.paths("dat");
    let mut files = paths.iter().map(create).collect::<Result<Vec<_>>>()?;
    fs::write(args.task.logs.join(READY_NAME), "")?;

    let appends_per_s = APPENDS_PER_FILE_PER_S * u64::from(args.files);
    let pace = Pace { start_ns: now_ns(), bytes_per_s: appends_per_s };
    for round in 0..APPENDS_PER_FILE_PER_S * u64::from(args.seconds) {
        for (index, file) in (0..).zip(&mut files) {
            pace.wait_for(round * u64::from(args.files) + u64::from(index));
            file.write_all(&round.to_le_bytes()).context("cannot append")?;
            if index % SAMPLE_EVERY == 0 {
                let size = SizeAt { file: index, bytes: (round + 1) * 8, at_ns: now_ns() };
                task.record(&Entry::Grown(size))?;
            }
        }
    }
    files.into_iter().try_for_each(files::close).context("cannot close")?;
    task.flush()
}

/// Calls `stat` on each file in turn, and checks that no size shrinks.
pub fn poll(args: &PollArgs) -> Result<()> {
    let paths = args.common.paths(if args.missing { "none" } else { "dat" });
    let mut sizes = vec![None; paths.len()];
    let mut task = args.common.task.start("poll")?;
    let mut calls = Calls { count: 0, seconds: 0.0 };
    while calls.seconds < args.common.seconds.into() {
        for ((file, path), known) in (0..).zip(&paths).zip(&mut sizes) {
            let size = match fs::metadata(path) {
                Ok(metadata) => Some(metadata.len()),
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                Err(error) => bail!("cannot stat {path:?}: {error}"),
            };
            ensure!(size >= *known, "the size of {path:?} went from {known:?} to {size:?}");
            if let Some(bytes) = size.filter(|_| size > *known && file % SAMPLE_EVERY == 0) {
                task.record(&Entry::Seen(SizeAt { file, bytes, at_ns: now_ns() }))?;
            }
            *known = size;
        }
        calls.count += paths.len() as u64;
        calls.seconds = seconds_between(task.start_ns, now_ns());
    }
    let wrong = sizes.iter().filter(|size| size.is_some() == args.missing).count();
    ensure!(wrong == 0, "stat was wrong about the existence of {wrong} files to the end");
    task.record(&Entry::Calls(calls))?;
    task.flush()
}
