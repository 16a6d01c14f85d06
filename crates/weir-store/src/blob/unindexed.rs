//! The whole copies that are waiting to go to disk.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Blob;

/// How long a whole copy is kept before it goes to disk.
const AFTER: Duration = Duration::from_secs(60);
const URGENT_AFTER: Duration = Duration::from_secs(1);

/// The whole copies that the index lacks, by when they are due and their serial. Locked after a
/// blob, never before.
#[derive(Default)]
pub struct Unindexed(Mutex<BTreeMap<(Instant, u64), Weak<Blob>>>);

impl Unindexed {
    /// Returns when it is due.
    pub fn add(&self, serial: u64, blob: Weak<Blob>, is_urgent: bool) -> Instant {
        let due = Instant::now() + if is_urgent { URGENT_AFTER } else { AFTER };
        self.0.lock().insert((due, serial), blob);
        due
    }

    /// The first `count`, with when each is due.
    pub fn first(&self, count: usize) -> Vec<(Instant, Weak<Blob>)> {
        self.0.lock().iter().take(count).map(|(&(due, _), blob)| (due, blob.clone())).collect()
    }

    pub fn remove(&self, serial: u64, due: Instant) {
        self.0.lock().remove(&(due, serial));
    }
}
