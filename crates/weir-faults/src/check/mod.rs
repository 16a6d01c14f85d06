//! Judges a record against weir's promises.
//!
//! The checker never asks what the servers thought. From the writers' own calls it works out
//! which attempts *could* have committed or failed, and by when. Then it demands that every
//! answer and every error that any program got is explained by one of them.

mod attempt;
mod history;
mod keeping;
mod ledgers;
mod looks;
mod names;
mod reads;
mod stalls;
mod tasks;
#[cfg(test)]
mod tests;
mod verdict;

use std::time::Duration;

pub use history::{Call, Handle, History, NEVER, clock};
pub use verdict::{Promise, Verdict};

use crate::record::Line;
use attempt::Attempts;

/// The allowances for time. Nothing else about a verdict can be adjusted.
#[derive(Debug, Clone, clap::Args)]
pub struct Limits {
    /// How far the clocks of the recording machines may differ
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub skew: Duration,
    /// How far a running task's view may trail on a healthy cluster
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    pub trail: Duration,
    /// How long the cluster lets a node be silent
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    /// How long a call may take once it has no writer and no fault to wait for
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub stall: Duration,
    /// How long a committed file may take to reach a disk
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    pub to_disk: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        let (trail, timeout) = (Duration::from_secs(1), Duration::from_secs(10));
        let (stall, to_disk) = (Duration::from_secs(5), Duration::from_secs(90));
        Limits { skew: Duration::ZERO, trail, timeout, stall, to_disk }
    }
}

pub fn judge(lines: Vec<Line>, limits: Limits) -> anyhow::Result<Verdict> {
    let history = History::new(lines, limits)?;
    let mut attempts = Attempts::new(&history);
    let mut verdict = Verdict::default();
    // The readers' ends-of-file prove commits, which the other checks build on.
    let readings = reads::check_data(&history, &mut attempts, &mut verdict);
    keeping::note_readings(&history, &mut attempts, &readings);
    keeping::note_openers(&history, &mut attempts, &readings);
    keeping::check(&history, &attempts, &readings, &mut verdict);
    reads::check_errors_and_age(&history, &attempts, &readings, &mut verdict);
    looks::check(&history, &attempts, &mut verdict);
    tasks::check(&history, &attempts, &mut verdict);
    ledgers::check(&history, &mut verdict);
    stalls::check(&history, &attempts, &mut verdict);
    Ok(verdict)
}
