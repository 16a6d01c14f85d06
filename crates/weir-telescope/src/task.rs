//! What all programs share: where they work, which task they are, when they start, and their log.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::clock;
use crate::log::{self, Entry, FileTiming};

#[derive(clap::Args)]
#[command(next_help_heading = "This task")]
pub struct TaskArgs {
    /// The directory that holds the files: a mount, or a folder on a disk
    #[arg(long, value_name = "DIR")]
    pub root: PathBuf,
    /// Which of its step's tasks this is, counting from 0
    #[arg(long, default_value_t = 0)]
    pub task: u32,
    /// Decides every byte. Give all tasks of a run the same one, and each run a new one
    #[arg(long)]
    pub seed: u64,
    /// A folder outside the root for this task's timings
    #[arg(long, value_name = "DIR")]
    pub logs: PathBuf,
    /// Start at this Unix time, so that tasks on separate machines share one sky
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<f64>,
    /// Start when standard input ends, so that one pipe can release many tasks
    #[arg(long, conflicts_with = "start_at")]
    pub gate: bool,
}

impl TaskArgs {
    /// [`Self::start`], for a step that has this many `tasks`.
    pub fn start_one_of(&self, step: &str, tasks: u32) -> Result<Task> {
        ensure!(self.task < tasks, "--task counts from 0, and {step} has {tasks} tasks");
        self.start(step)
    }

    /// Creates the log, which tells a launcher that this task is ready, and waits for the start.
    pub fn start(&self, program: &str) -> Result<Task> {
        let path = log::path(&self.logs, program, self.task);
        let file = fs::create_dir_all(&self.logs)
            .and_then(|()| File::create(&path))
            .with_context(|| format!("cannot create {path:?}"))?;
        if self.gate {
            io::copy(&mut io::stdin(), &mut io::sink()).context("cannot read standard input")?;
        }
        let start_ns = self.start_at.map_or_else(clock::now_ns, |at_s| (at_s * 1e9) as u64);
        clock::sleep_until(start_ns);
        Ok(Task { start_ns, log: BufWriter::new(file) })
    }
}

/// A task that has started.
pub struct Task {
    pub start_ns: u64,
    log: BufWriter<File>,
}

impl Task {
    /// Buffers an entry until [`Self::flush`].
    pub fn record(&mut self, entry: &Entry) -> Result<()> {
        serde_json::to_writer(&mut self.log, entry).context("cannot write the log")?;
        self.log.write_all(b"\n").context("cannot write the log")
    }

    /// Records that all work on a file is over.
    pub fn log(&mut self, timing: FileTiming) -> Result<()> {
        self.record(&Entry::File(FileTiming { done_ns: clock::now_ns(), ..timing }))?;
        self.flush()
    }

    pub fn flush(&mut self) -> Result<()> {
        self.log.flush().context("cannot write the log")
    }

    pub fn pace(&self, bytes_per_s: u64) -> clock::Pace {
        clock::Pace { start_ns: self.start_ns, bytes_per_s }
    }
}
