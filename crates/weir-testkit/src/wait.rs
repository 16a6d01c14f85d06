//! Waiting with a deadline.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// How long a test waits for something that should happen. Generous, for busy machines.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A time limit, times `WEIR_TEST_SLOWNESS`, which is set on an emulated processor.
pub(crate) fn stretched(limit: Duration) -> Duration {
    limit * std::env::var("WEIR_TEST_SLOWNESS").map_or(1, |times| times.parse().expect("a number"))
}

/// Calls `probe` until it gives a value, or `limit` has passed.
pub fn poll<T>(limit: Duration, mut probe: impl FnMut() -> Option<T>) -> Option<T> {
    let (start, limit) = (Instant::now(), stretched(limit));
    loop {
        let found = probe();
        if found.is_some() || start.elapsed() > limit {
            return found;
        }
        sleep((start.elapsed() / 10).clamp(Duration::from_millis(2), Duration::from_millis(200)));
    }
}

/// Waits for `probe` to give a value, and panics after [`PATIENCE`].
#[track_caller]
pub fn wait_for<T>(what: &str, probe: impl FnMut() -> Option<T>) -> T {
    match poll(PATIENCE, probe) {
        Some(found) => found,
        None => panic!("waited {PATIENCE:?} in vain for: {what}"),
    }
}

/// Waits for `holds` to be true, and panics after [`PATIENCE`].
#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}
