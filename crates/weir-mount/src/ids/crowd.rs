//! Noticing that several programs are creating files in one directory at once.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Two threads' creates that are this close are taken to be in each other's way.
const CLOSE_TOGETHER: Duration = Duration::from_millis(100);

/// The recent creates in one directory.
#[derive(Default)]
pub(crate) struct Crowd(Mutex<Creates>);

#[derive(Default)]
struct Creates {
    /// Its thread and its time.
    last: Option<(u32, Instant)>,
    crowded_at: Option<Instant>,
}

impl Crowd {
    pub fn join(&self, tid: u32) -> bool {
        let Creates { last, crowded_at } = &mut *self.0.lock();
        let now = Instant::now();
        if last.replace((tid, now)).is_some_and(|(by, at)| by != tid && now - at < CLOSE_TOGETHER) {
            *crowded_at = Some(now);
        }
        crowded_at.is_some_and(|at| now - at < CLOSE_TOGETHER)
    }
}
