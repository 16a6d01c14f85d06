//! What a host leaves of a night. It is small, so that hundreds can be collected.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use weir_telescope::observatory::Record;

use super::plan::Plan;
use super::samples::Sample;

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub plan: Plan,
    pub host: u32,
    pub limit: Run,
    pub weir: Run,
    /// The server's metrics at the end, summed over their labels.
    pub metrics: BTreeMap<String, f64>,
    /// Its first warnings.
    pub warnings: Vec<String>,
    pub errors: Vec<String>,
}

/// The night on one host, over plain TCP or on weir.
#[derive(Default, Serialize, Deserialize)]
pub struct Run {
    pub records: Vec<Record>,
    pub samples: Vec<Sample>,
    /// The most by which this host's times can differ from the first one's.
    pub clock_error_us: i64,
}

pub fn path(folder: &Path, host: u32) -> PathBuf {
    folder.join(format!("host{host}.json"))
}

/// The outcomes of one night, in the order of their hosts.
pub fn read_all(paths: &[PathBuf]) -> Result<Vec<Outcome>> {
    let read = |path: &PathBuf| {
        let read = || anyhow::Ok(serde_json::from_slice::<Outcome>(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read a host's outcome from {path:?}"))
    };
    let mut outcomes = paths.iter().map(read).collect::<Result<Vec<_>>>()?;
    outcomes.sort_by_key(|outcome| outcome.host);
    for pair in outcomes.windows(2) {
        ensure!(pair[0].plan == pair[1].plan, "those outcomes are of different nights");
        ensure!(pair[0].host != pair[1].host, "host {} has two outcomes", pair[0].host);
    }
    Ok(outcomes)
}
