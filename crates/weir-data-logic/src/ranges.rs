//! Sets of offsets.

use std::ops::Range;

use rangemap::RangeSet;

/// It takes empty ranges in its stride.
#[derive(Default)]
pub struct Ranges(RangeSet<u64>);

impl Ranges {
    pub fn add(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    pub fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
    }

    pub fn first(&self) -> Option<Range<u64>> {
        self.0.first().cloned()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn bytes(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.0.overlaps(range)
    }

    /// What is in both.
    pub fn within(&self, other: &Self) -> Self {
        Self(self.0.intersection(&other.0).collect())
    }

    /// The parts of `range` that are not in the set.
    pub fn gaps(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        if range.is_empty() { Vec::new() } else { self.0.gaps(range).collect() }
    }
}
