//! Starting and stopping what a run needs, so that nothing is left behind however it ends.
//!
//! A [`Lab`] owns the scratch folder, a [`Site`] is a file system under test, and a [`Job`] is a set
//! of tasks on one. Each borrows the one before it and cleans up when dropped. Signals only set a
//! flag, which turns the current wait into an error, so they unwind through the same path.

mod job;
mod night;
mod process;
mod site;

use std::cell::Cell;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

pub use job::{Job, PYTHON, Program, Side, TELESCOPE};
pub use night::{NightRun, Order};
pub use process::Process;
pub use site::{ClusterSpec, Site};

const POLL_PAUSE: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Where it runs")]
pub struct LabArgs {
    /// A folder on a disk, for staged files and spill. What is put there is removed at the end
    #[arg(long, global = true, value_name = "DIR", env = "TMPDIR", default_value = "/var/tmp")]
    scratch: PathBuf,
    /// Confine all programs and servers to this many cores [default: all]
    #[arg(long, global = true, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// Give up on any one stage that takes longer than this
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 600)]
    stage_limit: u32,
    /// Keep the logs of tasks and servers
    #[arg(long, global = true)]
    keep_logs: bool,
    /// Measure another `weir` program, such as an older release, with these same programs
    #[arg(long, global = true, value_name = "PROGRAM")]
    weir: Option<PathBuf>,
}

pub struct Lab {
    weir_exe: PathBuf,
    telescope: PathBuf,
    scratch: PathBuf,
    /// Set when the scratch folder is wanted, or may still have a mount in it.
    keep_scratch: Cell<bool>,
    folders_made: Cell<u32>,
    interrupted: Arc<AtomicBool>,
    stage_limit: Duration,
    pub cores: usize,
}

impl Lab {
    pub fn new(args: &LabArgs, weir_exe: &Path) -> Result<Self> {
        let telescope = weir_exe.with_file_name(job::TELESCOPE);
        ensure!(telescope.is_file(), "{telescope:?} is missing; it is installed with weir");
        let cores = confine(args.cores.map(usize::from))?;
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let scratch = fs::canonicalize(&args.scratch)
            .and_then(|parent| tempfile::Builder::new().prefix("weir-").tempdir_in(parent))
            .with_context(|| format!("cannot make a folder in {:?}", args.scratch))?;
        Ok(Self {
            weir_exe: std::path::absolute(args.weir.as_deref().unwrap_or(weir_exe))?,
            telescope,
            scratch: scratch.keep(),
            keep_scratch: Cell::new(args.keep_logs),
            folders_made: Cell::new(0),
            interrupted,
            stage_limit: Duration::from_secs(args.stage_limit.into()),
            cores,
        })
    }

    /// A path in the folder that holds this `weir` program.
    pub fn beside_weir(&self, name: &str) -> PathBuf {
        self.telescope.with_file_name(name)
    }

    /// Makes an empty folder in the scratch folder.
    pub fn new_folder(&self, purpose: &str) -> Result<PathBuf> {
        self.folders_made.set(self.folders_made.get() + 1);
        let folder = self.scratch.join(format!("{}-{purpose}", self.folders_made.get()));
        fs::create_dir(&folder).with_context(|| format!("cannot create {folder:?}"))?;
        Ok(folder)
    }

    /// `weir VERB` on a cluster, with the program that is being measured.
    pub fn weir(&self, verb: &str, cluster: &Path) -> Command {
        let mut command = Command::new(&self.weir_exe);
        command.arg(verb).arg("--cluster").arg(cluster).stdin(Stdio::null());
        command
    }

    /// The options that give another `weir bench` a lab like this one, inside its scratch folder.
    pub fn options_within(&self) -> Vec<OsString> {
        let mut options = vec!["--scratch".into(), self.scratch.clone().into()];
        options.extend(["--weir".into(), self.weir_exe.clone().into()]);
        options.push(format!("--stage-limit={}", self.stage_limit.as_secs()).into());
        options.extend(self.keep_scratch.get().then(|| "--keep-logs".into()));
        options
    }

    /// Starts `command`, with its output in the scratch folder.
    pub fn start(&self, name: &str, command: &mut Command) -> Result<Process> {
        Process::start(name.to_owned(), command, self.scratch.join(name.replace(' ', "-")))
    }

    /// Runs `command`, which must succeed, and gives what it printed.
    pub fn output(&self, command: &mut Command) -> Result<String> {
        self.check_interrupt()?;
        let stem = self.scratch.join("timed");
        Process::start(format!("{command:?}"), command, stem)?.finish(self.stage_limit)
    }

    /// Runs `command`, which must succeed, and gives the seconds that it took.
    pub fn time(&self, command: &mut Command) -> Result<f64> {
        let began = Instant::now();
        self.output(command).map(|_| began.elapsed().as_secs_f64())
    }

    /// One turn of a loop that polls.
    pub fn pause(&self) -> Result<()> {
        std::thread::sleep(POLL_PAUSE);
        self.check_interrupt()
    }

    pub fn check_interrupt(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    /// Polls until `done` says so, or a signal comes, or the stage's time is up.
    pub fn wait_until(&self, what: &str, mut done: impl FnMut() -> Result<bool>) -> Result<()> {
        let began = Instant::now();
        loop {
            self.check_interrupt()?;
            if done()? {
                return Ok(());
            }
            let limit = self.stage_limit;
            ensure!(began.elapsed() < limit, "waited {limit:?} for {what}; see --stage-limit");
            std::thread::sleep(POLL_PAUSE);
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if self.keep_scratch.get() || fs::remove_dir_all(&self.scratch).is_err() {
            say(format_args!("weir: {:?} is kept", self.scratch));
        }
    }
}

/// Writes a line to standard error. Unlike `eprintln!` it cannot abort a run before its clean-up.
pub fn say(line: std::fmt::Arguments) {
    use std::io::Write;
    let _ = writeln!(std::io::stderr(), "{line}");
}

/// Confines this thread and all that it starts to the last `cores` cores. Returns how many it has.
fn confine(cores: Option<usize>) -> Result<usize> {
    let allowed = sched_getaffinity(None)?;
    let have = allowed.count() as usize;
    let want = cores.unwrap_or(have);
    ensure!(want <= have, "--cores asks for {want}, and only {have} are available");
    let mut chosen = CpuSet::new();
    let from_last = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core));
    from_last.take(want).for_each(|core| chosen.set(core));
    sched_setaffinity(None, &chosen)?;
    Ok(want)
}
