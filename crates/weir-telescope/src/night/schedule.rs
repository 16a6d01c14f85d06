//! Who does what in a night, under which names, and in what order.

use std::fmt;
use std::path::PathBuf;

use clap::ValueEnum;

use super::Night;
use crate::pattern::{mix, shuffled};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ReadOrder {
    /// As the directory lists them
    Listed,
    Sorted,
    Shuffled,
    /// Shuffled, by a pool of eight threads
    Pool,
    /// Those four in turn, a scan each
    Each,
}

impl ReadOrder {
    pub const ALL: [Self; 4] = [Self::Listed, Self::Sorted, Self::Shuffled, Self::Pool];
}

impl fmt::Display for ReadOrder {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().map_or(Ok(()), |value| value.get_name().fmt(out))
    }
}

impl Night {
    pub fn order_of(&self, scan: u32) -> ReadOrder {
        match self.order {
            ReadOrder::Each => ReadOrder::ALL[scan as usize % ReadOrder::ALL.len()],
            one => one,
        }
    }

    /// The chunks of `scan` that calibration's `task` takes.
    pub(super) fn chunks_of(&self, seed: u64, scan: u32, task: u32) -> Vec<u32> {
        let (chunks, tasks) = (u64::from(self.writers), u64::from(self.calibrators));
        if !self.scheduled {
            let turn = |chunk: &u32| (u64::from(scan) * chunks + u64::from(*chunk)) % tasks;
            return (0..self.writers).filter(|chunk| turn(chunk) == u64::from(task)).collect();
        }
        let deck = shuffled(self.writers.max(self.calibrators), mix(seed, scan.into()));
        let hand = deck.into_iter().skip(task as usize).step_by(self.calibrators as usize);
        hand.filter(|&chunk| chunk < self.writers).collect()
    }

    /// The imaging task that takes `scan`.
    pub fn imager_of(&self, seed: u64, scan: u32) -> u32 {
        let (round, turn) = (scan / self.imagers, scan % self.imagers);
        match self.scheduled {
            true => shuffled(self.imagers, mix(!seed, round.into()))[turn as usize],
            false => turn,
        }
    }

    /// The folders that imaging's `task` reads, below the root.
    pub fn imaged_by(&self, seed: u64, task: u32) -> impl Iterator<Item = PathBuf> {
        let scans = (0..self.scans).filter(move |&scan| self.imager_of(seed, scan) == task);
        scans.map(|scan| self.scan_path("cal", scan))
    }

    fn scan_name(&self, scan: u32) -> String {
        match self.scheduled {
            true => format!("obs-{:016x}", mix(0, scan.into())),
            false => format!("scan{scan:05}"),
        }
    }

    pub(super) fn scan_path(&self, stage: &str, scan: u32) -> PathBuf {
        [stage, &self.scan_name(scan)].iter().collect()
    }

    pub(super) fn chunk_path(&self, stage: &str, scan: u32, chunk: u32) -> PathBuf {
        self.scan_path(stage, scan).join(format!("chunk{chunk:05}.vis"))
    }

    /// Where a scan's image is, below the root.
    pub fn image_path(&self, scan: u32) -> PathBuf {
        self.scan_path("images", scan).with_extension("fits")
    }
}
