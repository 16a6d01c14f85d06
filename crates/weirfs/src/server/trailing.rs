//! Whether an attempt keeps up with a match that is still being written.
//!
//! A repeat must catch up from the first byte, so only an early move gains anything.
//! journal/moving-slow-work.md has the figures.

use std::collections::VecDeque;
use std::time::Duration;

/// A follower trails once it is this far behind, and by this part of its time so far.
const LEAST_DELAY: Duration = Duration::from_secs(1);
const PART_OF_ITS_TIME: u32 = 32;
/// Buffers hold less than this.
const LEAST_BYTES: u64 = 8 << 20;
/// Less growth than in so many samples is one burst, and no stream that it could fail to keep up with.
const FEWEST_STEPS: usize = 2;
/// How long a match is taken to grow, until one has been seen whole.
pub(super) const FIRST_SPAN: Duration = Duration::from_secs(30);

/// Bytes that come, and are passed on in their order.
#[derive(Default)]
pub(super) struct Backlog {
    /// When each size was first seen, of those that have not been passed on.
    sizes: VecDeque<(Duration, u64)>,
    /// An attempt that starts late is behind, and is not to blame for that.
    least_bytes: Option<u64>,
    bytes: u64,
}

impl Backlog {
    pub fn note(&mut self, now: Duration, come_bytes: u64, passed_bytes: u64) {
        let bytes = come_bytes.saturating_sub(passed_bytes);
        let least_bytes = *self.least_bytes.insert(self.least_bytes.unwrap_or(bytes).min(bytes));
        self.bytes = bytes - least_bytes;
        if self.sizes.back().is_none_or(|&(_, last)| last < come_bytes) {
            self.sizes.push_back((now, come_bytes));
        }
        while self.sizes.pop_front_if(|it| it.1 <= passed_bytes + least_bytes).is_some() {}
    }

    /// How long its oldest byte has waited.
    fn delay(&self, now: Duration) -> Duration {
        let counts = self.bytes >= LEAST_BYTES && self.sizes.len() >= FEWEST_STEPS;
        self.sizes.front().filter(|_| counts).map_or(Duration::ZERO, |&(at, _)| now - at)
    }
}

/// Times count from the attempt's start.
#[derive(Default)]
pub(super) struct Follower {
    /// What has been written of its match, against what it has read.
    pub input: Backlog,
    /// What it has written, against what has left for the second copies.
    pub output: Backlog,
}

impl Follower {
    /// How far it is behind, if a move would gain. Matches grow for `span`.
    pub fn trail(&self, now: Duration, span: Duration) -> Duration {
        let delay = self.input.delay(now) + self.output.delay(now);
        delay * u32::from(delay >= LEAST_DELAY + now / PART_OF_ITS_TIME && now <= span / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: f64 = 1e6;

    /// When it is first found to trail, in a scan of 40 s. Both give bytes by seconds.
    fn found_at(written: impl Fn(f64) -> f64, read: impl Fn(f64) -> f64) -> Option<u64> {
        let mut follower = Follower::default();
        let trails = |&now: &Duration| {
            let at = now.as_secs_f64();
            follower.input.note(now, written(at) as u64, read(at).min(written(at)) as u64);
            !follower.trail(now, Duration::from_secs(40)).is_zero()
        };
        (1..200).map(|nth| Duration::from_millis(200) * nth).find(trails).map(|it| it.as_secs())
    }

    #[test]
    fn the_slower_a_follower_is_the_sooner_it_is_found() {
        let found =
            [20.0, 45.0, 50.0, 58.0].map(|it| found_at(|at| at * 60.0 * MB, |at| at * it * MB));
        assert_eq!(found, [Some(2), Some(5), Some(8), None]);
    }

    #[test]
    fn one_that_starts_late_and_gains_is_not() {
        assert_eq!(found_at(|at| (at + 20.0) * 60.0 * MB, |at| at * 70.0 * MB), None);
    }

    #[test]
    fn nor_is_one_that_works_through_a_burst() {
        let burst = |at| if at < 3.0 { 0.0 } else { 500.0 * MB };
        assert_eq!(found_at(burst, |at| (at - 3.0) * 20.0 * MB), None);
    }

    #[test]
    fn nor_one_that_slows_down_too_late_for_a_repeat_to_gain() {
        assert_eq!(found_at(|at| at * 60.0 * MB, |at| at.min(21.0) * 60.0 * MB), None);
    }
}
