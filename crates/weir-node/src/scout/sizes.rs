//! How large a growing match will be, going by its namesakes in earlier directories. It can change only speed.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use weir_core::{Name, Sighting};

/// A task costs about as much as so many bytes, so small files are all alike.
const TASK_BYTES: u64 = 4 << 20;
/// Past this many names, all are forgotten and learnt again.
const MOST_NAMES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Sizes {
    /// Each name's latest size counts half. It is `None` until the first of that name has committed.
    costs: FxHashMap<Name, Option<u64>>,
    total: u128,
    known: u128,
}

impl Sizes {
    fn cost_of(&mut self, name: &[u8]) -> Entry<'_, Name, Option<u64>> {
        if self.costs.len() >= MOST_NAMES {
            *self = Self::default();
        }
        self.costs.entry(name.into())
    }

    pub fn learn(&mut self, name: &[u8], bytes: u64) {
        let (kept, cost) = (self.cost_of(name).or_default(), bytes.saturating_add(TASK_BYTES));
        let cost = kept.map_or(cost, |before| before.midpoint(cost));
        let before = kept.replace(cost);
        self.total = self.total + u128::from(cost) - u128::from(before.unwrap_or(0));
        self.known += u128::from(before.is_none());
    }

    /// The [`Sighting::heft`] of a file that has just begun to grow.
    pub fn heft(&mut self, name: &[u8]) -> u8 {
        let mean = self.total.checked_div(self.known).unwrap_or(0) as u64;
        let cost = match self.cost_of(name) {
            Entry::Occupied(cost) => *cost.get(),
            Entry::Vacant(new) => {
                new.insert(None);
                return 0;
            }
        };
        match cost {
            _ if cost.unwrap_or(0).max(mean) < 2 * TASK_BYTES => 0,
            // The largest of a scan are the last to commit.
            None => Sighting::HEAVY,
            Some(cost) => match u8::try_from(cost.saturating_add(mean / 2) / mean.max(1)) {
                Ok(times) if times < Sighting::HEAVY => 1,
                times => times.unwrap_or(u8::MAX),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Band 0 is eight times the usual size, and the others half to one and a half times.
    fn after_a_scan(usual_bytes: u64) -> Sizes {
        let mut sizes = Sizes::default();
        for band in 0..64u8 {
            let halves = if band == 0 { 16 } else { 1 + u64::from(band % 3) };
            assert_eq!(sizes.heft(&[band]), 0);
            sizes.learn(&[band], usual_bytes / 2 * halves);
        }
        sizes
    }

    fn hefts(mut sizes: Sizes) -> Vec<u8> {
        (0..4).map(|band| sizes.heft(&[band])).collect()
    }

    #[test]
    fn only_a_name_that_was_far_larger_than_the_others_is_heavy() {
        assert_eq!(hefts(after_a_scan(124_000_000)), [7, 1, 1, 1]);
        assert_eq!(hefts(after_a_scan(128_000)), [0; 4]);
    }

    #[test]
    fn so_is_one_whose_first_file_is_still_growing() {
        let mut sizes = after_a_scan(124_000_000);
        assert_eq!([(); 2].map(|()| sizes.heft(b"late")), [0, Sighting::HEAVY]);
    }

    #[test]
    fn a_band_that_has_gone_quiet_is_soon_like_the_others() {
        let mut sizes = after_a_scan(124_000_000);
        (0..3).for_each(|_| sizes.learn(&[0], 124_000_000));
        assert_eq!(hefts(sizes), [1; 4]);
    }

    #[test]
    fn names_that_never_come_again_take_bounded_room() {
        let mut sizes = Sizes::default();
        (0..5 * MOST_NAMES / 2).for_each(|nth| sizes.learn(&nth.to_le_bytes(), u64::MAX));
        assert!(sizes.costs.len() <= MOST_NAMES);
        assert_eq!(sizes.heft(&(2 * MOST_NAMES).to_le_bytes()), 1);
    }
}
