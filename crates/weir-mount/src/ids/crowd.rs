//! Noticing that several programs are at work in one directory at once.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Two threads' calls that are this close are taken to be in each other's way.
const CLOSE_TOGETHER: Duration = Duration::from_millis(100);

/// The recent calls of one kind in one directory.
#[derive(Default)]
pub(crate) struct Crowd(Mutex<Calls>);

#[derive(Default)]
struct Calls {
    /// Its thread and its time.
    last: Option<(u32, Instant)>,
    crowded_at: Option<Instant>,
}

impl Crowd {
    pub fn join(&self, tid: u32) -> bool {
        let Calls { last, crowded_at } = &mut *self.0.lock();
        let now = Instant::now();
        if last.replace((tid, now)).is_some_and(|(by, at)| by != tid && now - at < CLOSE_TOGETHER) {
            *crowded_at = Some(now);
        }
        crowded_at.is_some_and(|at| now - at < CLOSE_TOGETHER)
    }

    /// Notes the end of a call that may have kept others waiting, however long it took.
    pub fn leave(&self, tid: u32) {
        self.0.lock().last = Some((tid, Instant::now()));
    }
}
