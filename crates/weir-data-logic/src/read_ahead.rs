//! What one handle is likely to read next: on from its last read, or at its next strides.

use std::ops::Range;

use crate::message::MAX_FILE_BYTES;

/// Read-ahead starts at the first of these, and doubles up to the second while reads run on.
const WINDOW_BYTES: Range<u64> = (256 << 10)..(8 << 20);
/// The kernel asks for whole pages, so its strides may differ by one.
const PAGE_BYTES: u64 = 4096;
const MOST_STRIDES: u64 = 128;

#[derive(Default)]
pub struct ReadAhead {
    /// Where the last read began and ended.
    last: Range<u64>,
    asked_to: u64,
    window_bytes: u64,
    strides: Strides,
}

/// A run of reads that are about equally far apart, as of one pixel in each plane of a cube.
#[derive(Default)]
struct Strides {
    first: u64,
    /// How many it has taken, and up to which it has asked.
    taken: u64,
    asked: u64,
    is_uneven: bool,
}

impl ReadAhead {
    /// What to ask for now. Asking waits until half of that is used, so that wants are few.
    pub(crate) fn after(
        &mut self,
        read: Range<u64>,
        limit_bytes: u64,
        is_committed: bool,
    ) -> Vec<Range<u64>> {
        let runs_on = (self.last.start..=self.last.end.max(self.asked_to)).contains(&read.start);
        let last = std::mem::replace(&mut self.last, read.clone());
        if !runs_on {
            (self.asked_to, self.window_bytes) = (0, 0);
            return if is_committed {
                self.strides.after(last.start, read, limit_bytes)
            } else {
                Vec::new()
            };
        }
        self.strides = Strides::from(read.start);
        if self.asked_to > read.end + self.window_bytes / 2 {
            return Vec::new();
        }
        let wanted_bytes = (self.window_bytes * 2).max((read.end - read.start).saturating_mul(2));
        self.window_bytes =
            wanted_bytes.clamp(WINDOW_BYTES.start, WINDOW_BYTES.end).min(limit_bytes);
        let grid = if self.window_bytes < WINDOW_BYTES.start { 1 } else { WINDOW_BYTES.start };
        let from = self.asked_to.max(read.end);
        self.asked_to = (read.end + self.window_bytes).next_multiple_of(grid).min(MAX_FILE_BYTES);
        Vec::from_iter(Some(from..self.asked_to))
    }
}

impl Strides {
    fn from(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    /// It goes no more strides ahead than it has taken, so a run that ends has wasted at most as much as it has read.
    fn after(&mut self, last: u64, read: Range<u64>, limit_bytes: u64) -> Vec<Range<u64>> {
        let Some(step) = read.start.checked_sub(last) else {
            *self = Self::from(read.start);
            return Vec::new();
        };
        let usual = last.saturating_sub(self.first).checked_div(self.taken).unwrap_or(step);
        if self.taken == 0 || step.abs_diff(usual) > PAGE_BYTES {
            *self = Self::from(last);
        } else {
            self.is_uneven |= step != usual;
        }
        self.taken += 1;
        let slack = if self.is_uneven { 2 * PAGE_BYTES } else { 0 };
        let len = (read.end - read.start).max(1) + 2 * slack;
        let ahead = self.taken.min(MOST_STRIDES).min(limit_bytes.min(WINDOW_BYTES.end) / len);
        if self.taken < 3 || self.asked > self.taken + ahead / 2 {
            return Vec::new();
        }
        let strides = self.asked.saturating_sub(self.taken) + 1..=ahead;
        self.asked = self.taken + ahead;
        let stride = (read.start - self.first) / self.taken;
        let starts = strides.map(|count| read.start.saturating_add(count.saturating_mul(stride)));
        let starts = starts.map(|start| start.saturating_sub(slack).min(MAX_FILE_BYTES));
        starts.map(|start| start..(start + len).min(MAX_FILE_BYTES)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the reads had not been asked for, and how many bytes were.
    fn misses(reads: impl Iterator<Item = Range<u64>>) -> (usize, u64) {
        let (mut ahead, mut asked) = (ReadAhead::default(), Vec::<Range<u64>>::new());
        let is_missed = |read: &Range<u64>| {
            let is_asked = asked.iter().any(|it| it.start <= read.start && read.end <= it.end);
            asked.extend(ahead.after(read.clone(), 64 << 20, true));
            !is_asked
        };
        (reads.filter(is_missed).count(), asked.iter().map(|it| it.end - it.start).sum())
    }

    #[test]
    fn strided_reads_are_asked_for_ahead_even_if_they_are_rounded_to_pages() {
        let exact = (1..=1000).map(|plane| plane * 3_000_004).map(|at| at..at + 4);
        let (missed, bytes) = misses(exact.clone());
        assert!(missed <= 4 && bytes <= 2 * 4000, "{missed} {bytes}");
        let pages =
            exact.map(|it| it.start / PAGE_BYTES * PAGE_BYTES).map(|at| at..at + PAGE_BYTES);
        let (missed, bytes) = misses(pages);
        assert!(missed <= 20 && bytes <= 6 * 1000 * PAGE_BYTES, "{missed} {bytes}");
    }

    #[test]
    fn reads_in_no_order_have_nothing_asked_for() {
        let scattered = (1..500u64).map(|n| (n * n * 7919 % 1009 + 1) << 20).map(|at| at..at + 100);
        assert_eq!(misses(scattered).1, 0);
    }
}
