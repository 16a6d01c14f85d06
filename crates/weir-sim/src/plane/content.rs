//! A file's bytes, as the number of the write that each came from.

use std::hash::BuildHasher;
use std::ops::Range;

use rangemap::RangeMap;
use rustc_hash::FxBuildHasher;
use weir_core::Sum;

/// Stands for the zeros of a hole.
const HOLE: u32 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content {
    runs: RangeMap<u64, u32>,
    pub len: u64,
}

/// The bytes of one range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Part {
    pub range: Range<u64>,
    /// Without the holes.
    runs: Vec<(Range<u64>, u32)>,
}

impl Part {
    pub fn written(range: Range<u64>, write: u32) -> Self {
        Self { runs: vec![(range.clone(), write)], range }
    }

    pub fn count(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Content {
    pub fn put(&mut self, part: &Part) {
        if part.count() > 0 {
            self.runs.insert(part.range.clone(), HOLE);
            self.runs.extend(part.runs.iter().cloned());
            self.len = self.len.max(part.range.end);
        }
    }

    pub fn remove(&mut self, range: Range<u64>) {
        self.runs.remove(range);
    }

    pub fn resize(&mut self, len: u64) {
        self.remove(len..u64::MAX);
        self.len = len;
    }

    fn within(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, u32)> {
        let Range { start, end } = range;
        let runs = self.runs.overlapping(range).filter(move |_| start < end);
        runs.map(move |(run, &write)| (run.start.max(start)..run.end.min(end), write))
    }

    pub fn part(&self, range: Range<u64>) -> Part {
        Part { runs: self.within(range.clone()).filter(|run| run.1 != HOLE).collect(), range }
    }

    pub fn present(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut present: Vec<Range<u64>> = Vec::new();
        for (run, _) in self.within(range) {
            match present.last_mut() {
                Some(last) if last.end == run.start => last.end = run.end,
                _ => present.push(run),
            }
        }
        present
    }

    /// Where the first absent byte at or after `offset` is.
    pub fn run_end(&self, offset: u64) -> u64 {
        let first = self.present(offset..u64::MAX).into_iter().next();
        first.filter(|run| run.start == offset).map_or(offset, |run| run.end)
    }

    pub fn sum(&self) -> Sum {
        Sum { bytes: self.len, crc: FxBuildHasher.hash_one(self.part(0..self.len).runs) as u32 }
    }
}
