//! Timings: each task writes one file of JSON lines, and a summary reads a folder of them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Ingest,
    Calibrate,
    Image,
    Write,
    Read,
}

/// One file written or consumed, or one scan imaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileTiming {
    pub role: Role,
    /// The scan, or a drill's task.
    pub series: u32,
    pub index: u32,
    pub bytes: u64,
    /// When the input was first there, or a writer began to create its file.
    pub began_ns: u64,
    /// When a writer called `close`, or a reader met the end-of-file.
    pub ended_ns: u64,
    /// When all work on the file was over, and any output closed.
    pub done_ns: u64,
    /// Ingest's slowest file call.
    pub longest_call_ns: u64,
    /// The making of its output, and of any directories for it.
    pub create_ns: u64,
    /// Imaging's CPU time.
    pub cpu_ns: u64,
    /// The [`crate::night::digest`] of an image.
    pub digest: u64,
}

impl FileTiming {
    pub fn begin(role: Role, series: u32, index: u32, bytes: u64) -> Self {
        let now = crate::clock::now_ns();
        Self {
            role,
            series,
            index,
            bytes,
            began_ns: now,
            ended_ns: now,
            done_ns: now,
            longest_call_ns: 0,
            create_ns: 0,
            cpu_ns: 0,
            digest: 0,
        }
    }
}

/// A growing file's size at some moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SizeAt {
    pub file: u32,
    pub bytes: u64,
    pub at_ns: u64,
}

/// A number of like calls, and the time that they took together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Calls {
    pub count: u64,
    pub seconds: f64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Entry {
    File(FileTiming),
    DelayNs(u64),
    Grown(SizeAt),
    Seen(SizeAt),
    Calls(Calls),
}

/// Where a task's log is. It appears once the task has started.
pub fn path(folder: &Path, program: &str, task: u32) -> PathBuf {
    folder.join(format!("{program}-{task}.jsonl"))
}

/// The entries of all logs in a folder.
#[derive(Default)]
pub struct Logs {
    pub files: Vec<FileTiming>,
    pub delays_ns: Vec<u64>,
    pub grown: Vec<SizeAt>,
    pub seen: Vec<SizeAt>,
    pub calls: Vec<Calls>,
}

impl Logs {
    /// Tasks may still be writing, so a last line without its newline is left out.
    pub fn read(folder: &Path) -> Result<Self> {
        let mut logs = Self::default();
        for entry in fs::read_dir(folder).with_context(|| format!("cannot list {folder:?}"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "jsonl") {
                logs.add(&path).with_context(|| format!("cannot read {path:?}"))?;
            }
        }
        Ok(logs)
    }

    fn add(&mut self, path: &Path) -> Result<()> {
        let text = fs::read_to_string(path)?;
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            match serde_json::from_str(line)? {
                Entry::File(timing) => self.files.push(timing),
                Entry::DelayNs(delay) => self.delays_ns.push(delay),
                Entry::Grown(size) => self.grown.push(size),
                Entry::Seen(size) => self.seen.push(size),
                Entry::Calls(calls) => self.calls.push(calls),
            }
        }
        Ok(())
    }
}

/// The spread of a set of delays.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Delays {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Delays {
    /// Nearest-rank percentiles.
    pub fn of(mut delays_ns: Vec<u64>) -> Result<Self> {
        anyhow::ensure!(!delays_ns.is_empty(), "the logs hold no delays to sum up");
        delays_ns.sort_unstable();
        let count = delays_ns.len();
        let at = |percent: usize| delays_ns[(count * percent).div_ceil(100) - 1] as f64 / 1e6;
        Ok(Self { count, p50_ms: at(50), p99_ms: at(99), max_ms: at(100) })
    }

    /// From each `writer`'s call of `close` to the end-of-file of that file's `reader`.
    pub fn close_to_end(files: &[FileTiming], writer: Role, reader: Role) -> Result<Self> {
        let of = |role| files.iter().filter(move |file| file.role == role);
        let closes: std::collections::HashMap<_, _> =
            of(writer).map(|file| ((file.series, file.index), file.ended_ns)).collect();
        let delay = |file: &FileTiming| {
            Some(file.ended_ns.saturating_sub(*closes.get(&(file.series, file.index))?))
        };
        Self::of(of(reader).filter_map(delay).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_take_the_nearest_rank() {
        let delays = Delays::of((1..=200).rev().map(|ms| ms * 1_000_000).collect()).unwrap();
        assert_eq!((delays.p50_ms, delays.p99_ms, delays.max_ms), (100.0, 198.0, 200.0));
        assert!(Delays::of(Vec::new()).is_err());
    }
}
