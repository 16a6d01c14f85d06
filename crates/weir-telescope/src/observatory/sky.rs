//! Who handles which bytes, and when. All of it follows from the seed, so no task asks another.

use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::pattern::{mix, shuffled};

pub(super) const PLANE_BYTES: u64 = 256 << 10;
/// How many times the usual size a busy band's chunks are.
const BUSY_FACTOR: u64 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sky {
    pub seed: u64,
    /// Each has an ingest task, which writes one chunk of every scan.
    pub bands: u32,
    pub busy_bands: u32,
    /// At least as many as there are bands, so that none has two chunks of a scan.
    pub calibrators: u32,
    pub ranks: u32,
    /// Whether a rank has the same bands in every scan.
    pub steady: bool,
    pub scans: u32,
    pub scan_us: i64,
    /// The mean over all bands, busy or not.
    pub chunk_bytes: u64,
    /// A chunk is written in this many even pieces. The last is due at the scan's end.
    pub pieces: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    Raw,
    Calibrated,
    Plane,
    /// The sum of a scan's planes.
    Image,
}

/// One file of the night. It is displayed as its path below the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Product {
    pub stage: Stage,
    pub scan: u32,
    /// Its band, or a plane's rank.
    pub index: u32,
}

impl Stage {
    pub fn of(self, scan: u32, index: u32) -> Product {
        Product { stage: self, scan, index }
    }
}

impl fmt::Display for Product {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (folder, extension) = match self.stage {
            Stage::Raw => ("raw", "vis"),
            Stage::Calibrated => ("cal", "vis"),
            Stage::Plane => ("planes", "fits"),
            Stage::Image => ("images", "fits"),
        };
        write!(out, "{folder}/{:04}/{:04}.{extension}", self.scan, self.index)
    }
}

impl Sky {
    pub fn check(&self) -> Result<()> {
        let Self { bands, ranks, .. } = *self;
        ensure!((1..=bands).contains(&ranks), "a night of {bands} bands has 1 to {bands} ranks");
        ensure!(self.calibrators >= bands, "each band needs a calibrator");
        ensure!(self.busy_bands <= bands, "more bands are busy than there are");
        ensure!((1..=100_000).contains(&self.scans), "a night has 1 to 100,000 scans");
        ensure!((1_000..=86_400_000_000).contains(&self.scan_us), "a scan lasts 1 ms to a day");
        ensure!((1..=10_000).contains(&self.pieces), "a chunk has 1 to 10,000 pieces");
        ensure!((1_000..=100_000_000_000).contains(&self.chunk_bytes), "a chunk is 1KB to 100GB");
        Ok(())
    }

    /// The microseconds from the night's start to this scan's, which is the end of the one before.
    pub fn start_us(&self, scan: u32) -> i64 {
        i64::from(scan) * self.scan_us
    }

    /// Chunks have from half to one and a half times their band's mean size.
    pub fn bytes(&self, product: Product) -> u64 {
        if matches!(product.stage, Stage::Plane | Stage::Image) {
            return PLANE_BYTES;
        }
        let (bands, busy) = (u64::from(self.bands), u64::from(self.busy_bands));
        let usual = self.chunk_bytes * bands / (bands + (BUSY_FACTOR - 1) * busy);
        let key = mix(mix(self.seed, product.scan.into()), product.index.into());
        let factor = if self.is_busy(product.index) { BUSY_FACTOR } else { 1 };
        (usual / 2 + key % usual) * factor
    }

    /// One band is busy in each of `busy_bands` even stretches.
    fn is_busy(&self, band: u32) -> bool {
        let Some(stretch) = self.bands.checked_div(self.busy_bands) else { return false };
        let chosen = mix(!self.seed, (band / stretch).into()) % u64::from(stretch);
        band / stretch < self.busy_bands && u64::from(band % stretch) == chosen
    }

    /// The size of each read, and of the largest write.
    pub fn call_bytes(&self) -> usize {
        (self.chunk_bytes / u64::from(self.pieces)).next_power_of_two().clamp(4096, 1 << 20)
            as usize
    }

    /// Each band's calibrator in this scan.
    pub fn calibrators_of(&self, scan: u32) -> Vec<u32> {
        let mut deck = shuffled(self.calibrators, mix(self.seed ^ 1, scan.into()));
        deck.truncate(self.bands as usize);
        deck
    }

    /// Each band's rank in this scan.
    pub fn ranks_of(&self, scan: u32) -> Vec<u32> {
        let deal = if self.steady { 0 } else { scan };
        let deck = shuffled(self.bands, mix(self.seed ^ 2, deal.into()));
        deck.into_iter().map(|place| place % self.ranks).collect()
    }

    /// What a rank reads, in order.
    pub fn share(&self, scan: u32, rank: u32) -> Vec<Product> {
        let own = (0..).zip(self.ranks_of(scan)).filter(|(_, owner)| *owner == rank);
        own.map(|(band, _)| Stage::Calibrated.of(scan, band)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Sky = Sky {
        seed: 7,
        bands: 1600,
        busy_bands: 50,
        calibrators: 2400,
        ranks: 300,
        steady: false,
        scans: 2,
        scan_us: 1_000_000,
        chunk_bytes: 152_000_000,
        pieces: 144,
    };

    #[test]
    fn a_scan_has_its_mean_size_and_its_busy_bands() {
        let sizes: Vec<_> = (0..1600).map(|band| FULL.bytes(Stage::Raw.of(1, band))).collect();
        assert_eq!(sizes.iter().filter(|bytes| **bytes > 190_000_000).count(), 50);
        assert!((235..251).contains(&(sizes.iter().sum::<u64>() / 1_000_000_000)));
    }

    #[test]
    fn every_band_has_one_rank_which_changes_unless_bands_are_steady() {
        let shares = (0..300).flat_map(|rank| FULL.share(1, rank));
        let mut bands: Vec<_> = shares.map(|product| product.index).collect();
        bands.sort();
        assert_eq!(bands, Vec::from_iter(0..1600));
        assert_ne!(FULL.ranks_of(0), FULL.ranks_of(1));
        let steady = Sky { steady: true, ..FULL };
        assert_eq!(steady.ranks_of(0), steady.ranks_of(1));
    }
}
