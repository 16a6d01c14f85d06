//! Room for the [resting](super::resting) files that clean tasks wake all at once, to seal them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

/// At the end of a task that does not seal them.
pub(super) const WOKEN_AT_ONCE: usize = 256;

/// How many files have room set aside.
#[derive(Default)]
pub(crate) struct Wakings(Arc<AtomicUsize>);

/// To be kept until its files have ended.
pub(crate) struct Waking {
    all: Arc<AtomicUsize>,
    count: usize,
}

impl Wakings {
    /// `fits` is asked about `count` together with the other tasks'. As many as any task's end wakes always fit.
    pub fn reserve(&self, count: usize, fits: impl FnOnce(usize) -> bool) -> Option<Waking> {
        let total = self.0.fetch_add(count, SeqCst) + count;
        let waking = Waking { all: self.0.clone(), count };
        (count <= WOKEN_AT_ONCE || fits(total)).then_some(waking)
    }
}

impl Drop for Waking {
    fn drop(&mut self) {
        self.all.fetch_sub(self.count, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_that_end_together_share_the_room_and_a_small_one_needs_none() {
        let wakings = Wakings::default();
        let reserve = |count| wakings.reserve(count, |total| total <= 5000);
        let first = reserve(3000);
        assert!(first.is_some() && reserve(3000).is_none());
        let second = reserve(2000);
        assert!(second.is_some() && reserve(WOKEN_AT_ONCE).is_some());
        drop((first, second));
        assert!(reserve(5000).is_some());
    }
}
