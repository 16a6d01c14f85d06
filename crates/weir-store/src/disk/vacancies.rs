//! Space on disk whose bytes have just gone, and which the next writes can take over.
//!
//! Giving space back and allocating it again costs the file system two changes of its records, and
//! with `discard` a command that the device serves in turn with everything else.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::disk::Segment;

/// How many runs a write looks at before it takes new space.
const MAX_LOOKS: usize = 256;

/// The ends of runs by their segment and start. No two touch.
#[derive(Default)]
pub struct Vacancies(BTreeMap<(u64, u64), (Arc<Segment>, u64)>);

impl Vacancies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, segment: Arc<Segment>, pages: Range<u64>) {
        let number = segment.number;
        let end = self.0.remove(&(number, pages.end)).map_or(pages.end, |(_, end)| end);
        match self.0.range_mut((number, 0)..(number, pages.start)).next_back() {
            Some((_, (_, before))) if *before == pages.start => *before = end,
            _ => drop(self.0.insert((number, pages.start), (segment, end))),
        }
    }

    /// Where `len` bytes can go.
    pub fn take(&mut self, len: u64) -> Option<(Arc<Segment>, u64)> {
        let mut runs = self.0.iter().take(MAX_LOOKS);
        let (&(number, start), _) = runs.find(|((_, start), (_, end))| end - start >= len)?;
        let (segment, end) = self.0.remove(&(number, start))?;
        if start + len < end {
            self.0.insert((number, start + len), (segment.clone(), end));
        }
        Some((segment, start))
    }

    pub fn into_runs(self) -> impl Iterator<Item = (Arc<Segment>, Range<u64>)> {
        self.0.into_iter().map(|((_, start), (segment, end))| (segment, start..end))
    }
}
