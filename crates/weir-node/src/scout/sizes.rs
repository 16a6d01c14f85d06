//! How large a growing match will be, going by its namesakes in earlier directories. It can change only speed.

use rustc_hash::FxHashMap;
use weir_core::Name;

/// A task costs about as much as so many bytes, so small files are all alike.
const TASK_BYTES: u64 = 4 << 20;
/// Files within this many times the mean differ by chance, which the next one will not repeat.
const LEAST_TIMES: u64 = 3;
/// Past this many names, all are forgotten and learnt again.
const MOST_NAMES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Sizes {
    /// Each name's latest size counts half.
    costs: FxHashMap<Name, u64>,
    total: u128,
}

impl Sizes {
    pub fn learn(&mut self, name: &[u8], bytes: u64) {
        if self.costs.len() >= MOST_NAMES {
            *self = Self::default();
        }
        let (name, cost) = (Name::from(name), bytes.saturating_add(TASK_BYTES));
        let before = self.costs.get(&name).copied();
        let cost = before.map_or(cost, |before| before.midpoint(cost));
        self.total = self.total + u128::from(cost) - u128::from(before.unwrap_or(0));
        self.costs.insert(name, cost);
    }

    /// See [`Sighting::heft`](weir_core::Sighting::heft).
    pub fn heft(&self, name: &[u8]) -> u8 {
        let Some(&cost) = self.costs.get(&Name::from(name)) else { return 0 };
        let mean = (self.total / self.costs.len() as u128) as u64;
        let times = cost.saturating_add(mean / 2) / mean;
        if times < LEAST_TIMES { 0 } else { u8::try_from(times - 1).unwrap_or(u8::MAX) }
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
            sizes.learn(&[band], usual_bytes / 2 * halves);
        }
        sizes
    }

    fn hefts(sizes: &Sizes) -> Vec<(u8, u8)> {
        (0..=64).map(|band| (band, sizes.heft(&[band]))).filter(|it| it.1 > 0).collect()
    }

    #[test]
    fn only_a_name_that_was_far_larger_than_the_others_is_heavy() {
        assert_eq!(hefts(&after_a_scan(124_000_000)), [(0, 6)]);
        assert_eq!(hefts(&after_a_scan(128_000)), []);
    }

    #[test]
    fn a_band_that_has_gone_quiet_is_soon_like_the_others() {
        let mut sizes = after_a_scan(124_000_000);
        (0..3).for_each(|_| sizes.learn(&[0], 124_000_000));
        assert_eq!(hefts(&sizes), []);
    }

    #[test]
    fn names_that_never_come_again_take_bounded_room() {
        let mut sizes = Sizes::default();
        (0..3 * MOST_NAMES).for_each(|nth| sizes.learn(&nth.to_le_bytes(), u64::MAX));
        assert!(sizes.costs.len() <= MOST_NAMES);
        assert_eq!(sizes.heft(&(3 * MOST_NAMES - 1).to_le_bytes()), 0);
    }
}
