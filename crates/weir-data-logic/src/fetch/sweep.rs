//! How far a fetch has got through the range that is being gathered.
//!
//! A node that is short of memory for a moment drops or misses some of what it gathers. So a sweep goes
//! over its range again whenever that changes or room comes back, until it has paid for the range twice.

use std::ops::Range;

use super::cache::Cache;
use crate::host::Host;

/// A committed file is asked for this much at a time, so that its holders can share it by their pace, and
/// a read need not wait behind it.
pub const WINDOW_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Sweep {
    range: Range<u64>,
    /// All before this has been asked for.
    next: u64,
    /// How much was asked for again, up to where it had been before.
    repeated_bytes: u64,
    furthest: u64,
}

impl Sweep {
    /// Goes back to the start, unless that has been in vain too often.
    pub fn rewind(&mut self) {
        if self.repeated_bytes < self.furthest.saturating_sub(self.range.start) {
            self.next = self.range.start;
        }
    }

    pub fn has_covered(&self, range: &Range<u64>) -> bool {
        self.range == *range && self.next >= range.end
    }

    /// The parts of `range` to ask for now.
    pub fn advance<H: Host>(
        &mut self,
        cache: &Cache<H>,
        range: Range<u64>,
        is_committed: bool,
    ) -> Vec<Range<u64>> {
        if self.range.start != range.start {
            *self = Self { next: range.start, ..Self::default() };
        }
        if std::mem::replace(&mut self.range, range.clone()) != range {
            self.rewind();
        }
        let mut left_bytes = u64::MAX;
        if is_committed {
            left_bytes = WINDOW_BYTES.saturating_sub(cache.owed_bytes(range.end));
            if left_bytes < WINDOW_BYTES / 4 {
                return Vec::new();
            }
        }
        let (mut lacking, mut end) = (cache.lacks(self.next..range.end), range.end);
        for part in &mut lacking {
            if part.end - part.start > left_bytes {
                part.end = part.start + left_bytes;
                end = end.min(part.end);
            }
            left_bytes -= part.end - part.start;
        }
        lacking.retain(|part| !part.is_empty());
        let repeated = |it: &Range<u64>| it.end.min(self.furthest).saturating_sub(it.start);
        self.repeated_bytes += lacking.iter().map(repeated).sum::<u64>();
        self.next = self.next.max(end);
        self.furthest = self.furthest.max(self.next);
        lacking
    }
}
