//! Counts the time that some nodes' cores really take, with encoding and decoding.

use std::time::{Duration, Instant};

use weir_core::NodeId;

#[derive(Default)]
pub struct Meter {
    pub nodes: Vec<NodeId>,
    pub spent: Duration,
}

impl Meter {
    pub(super) fn run<T>(&mut self, node: NodeId, work: impl FnOnce() -> T) -> T {
        if !self.nodes.contains(&node) {
            return work();
        }
        let (began, done) = (Instant::now(), metered(work));
        self.spent += began.elapsed();
        done
    }
}

/// A profiler finds the work by this name, as with callgrind's `--toggle-collect='*::metered'`.
#[inline(never)]
fn metered<T>(work: impl FnOnce() -> T) -> T {
    std::hint::black_box(work())
}
