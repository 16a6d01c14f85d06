//! Bringing a view up to date for a task's first use of a directory.
//!
//! The kernel lets one `mkdir` or create at a time into a directory. If each waited for a round trip,
//! a thousand tasks would wait for a thousand. So once tasks are seen to queue, one round trip serves
//! those that come just after it, if they had started before it. They still see all that was done
//! by tasks that finished before they started.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_core::{DirId, Topic};

use crate::Node;

/// This many round trips for one directory, each begun after the last had ended, are a queue.
const QUEUE: u32 = 4;
/// A queue is over when no task has come for this long.
const PAUSE: Duration = Duration::from_millis(100);
/// A round trip serves for this long, or for as long as it took.
const SERVES_FOR: Duration = Duration::from_millis(50);
const MOST_DIRECTORIES: usize = 1024;

#[derive(Default)]
pub(crate) struct FirstUses(Mutex<FxHashMap<DirId, RoundTrip>>);

/// The latest for one directory.
struct RoundTrip {
    began: Instant,
    ended: Instant,
    /// When the last task went on.
    used: Instant,
    in_a_row: u32,
}

impl Node {
    /// Returns once the view of `dir` has everything that was logged before the call or, in a
    /// queue of tasks, before `task_started`.
    pub async fn first_use(&self, dir: DirId, task_started: Instant) {
        let began = Instant::now();
        if !self.0.first_uses.share(dir, task_started, began) {
            self.sync(Topic::Dir(dir)).await;
            self.0.first_uses.note(dir, began, Instant::now());
        }
    }
}

impl FirstUses {
    /// Whether the latest round trip serves this task too.
    fn share(&self, dir: DirId, task_started: Instant, now: Instant) -> bool {
        self.0.lock().get_mut(&dir).is_some_and(|last| {
            let is_recent = now < last.ended + SERVES_FOR.max(last.ended - last.began);
            let serves = last.in_a_row >= QUEUE && task_started < last.began && is_recent;
            if serves {
                last.used = now;
            }
            serves
        })
    }

    fn note(&self, dir: DirId, began: Instant, ended: Instant) {
        let mut latest = self.0.lock();
        let in_a_row = match latest.get(&dir) {
            Some(last) if began < last.ended => last.in_a_row,
            Some(last) if began < last.used + PAUSE => last.in_a_row.saturating_add(1),
            _ => 1,
        };
        if latest.len() >= MOST_DIRECTORIES {
            latest.clear();
        }
        latest.insert(dir, RoundTrip { began, ended, used: ended, in_a_row });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Lets tasks in one at a time, and counts their round trips.
    fn round_trips(tasks: u32, trip: Duration, gap: Duration, start_on_arrival: bool) -> u32 {
        let (uses, start) = (FirstUses::default(), Instant::now());
        let (mut now, mut trips) = (start, 0);
        for _ in 0..tasks {
            now += gap;
            if !uses.share(DirId::ROOT, if start_on_arrival { now } else { start }, now) {
                uses.note(DirId::ROOT, now, now + trip);
                (now, trips) = (now + trip, trips + 1);
            }
        }
        trips
    }

    #[test]
    fn a_queue_of_tasks_needs_few_round_trips_however_slow_they_are() {
        assert_eq!(round_trips(1000, MS * 5, MS / 2, false), QUEUE + 9);
        assert_eq!(round_trips(1000, MS * 200, MS / 2, false), QUEUE + 2);
    }

    #[test]
    fn a_task_that_is_in_no_queue_or_started_later_has_its_own() {
        assert_eq!(round_trips(100, MS * 5, PAUSE, false), 100);
        assert_eq!(round_trips(100, MS * 5, MS / 2, true), 100);
    }
}
