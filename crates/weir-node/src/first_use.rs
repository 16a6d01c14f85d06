//! Bringing a view up to date for a task's first use of a directory.
//!
//! The kernel lets one `mkdir` at a time into a directory, also when the name exists. If each waited
//! for a round trip, or one for each step of its path, a thousand tasks would wait for thousands. So
//! in a crowd of tasks, those that had started before another's round trip may go by that to find a
//! directory. For any other answer a task makes its own.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_core::{DirId, Topic};

use crate::Node;

/// This many first uses, each by another task than the last, are a crowd.
const CROWD: u32 = 16;
/// A crowd is over after this long with no first use. A round trip serves for as long, unless it was slow.
const PAUSE: Duration = Duration::from_secs(1);
const MOST_DIRECTORIES: usize = 1024;

#[derive(Default)]
pub(crate) struct FirstUses(Mutex<Latest>);

#[derive(Default)]
struct Latest {
    /// When a first use last began or ended, and when its task had started.
    used: Option<(Instant, Instant)>,
    tasks: u32,
    /// When each directory's latest round trip began and ended.
    round_trips: FxHashMap<DirId, (Instant, Instant)>,
}

impl Node {
    /// Returns once the view of `dir` has everything that was logged before the call.
    pub async fn first_use(&self, dir: DirId, task_started: Instant) {
        let began = Instant::now();
        self.sync(Topic::Dir(dir)).await;
        self.0.first_uses.note(dir, task_started, (began, Instant::now()));
    }

    /// Whether there is a crowd, and another of its tasks has brought the view of `dir` up to date
    /// lately, and since `task_started`.
    pub fn is_current_for_crowd(&self, dir: DirId, task_started: Instant) -> bool {
        self.0.first_uses.share(dir, task_started, Instant::now())
    }
}

impl FirstUses {
    /// Whether the latest round trip serves this task too.
    fn share(&self, dir: DirId, task_started: Instant, now: Instant) -> bool {
        let latest = &mut *self.0.lock();
        latest.tasks = match latest.used.replace((now, task_started)) {
            Some((at, by)) if now < at + PAUSE => {
                latest.tasks.saturating_add((by != task_started).into())
            }
            _ => 1,
        };
        // It must outlast the round trips for the other steps of a path.
        let serves = |&(began, ended): &(Instant, Instant)| {
            task_started < began && now < ended + PAUSE.max((ended - began) * 8)
        };
        latest.tasks >= CROWD && latest.round_trips.get(&dir).is_some_and(serves)
    }

    fn note(&self, dir: DirId, task_started: Instant, round_trip: (Instant, Instant)) {
        let latest = &mut *self.0.lock();
        latest.used = Some((round_trip.1, task_started));
        if latest.round_trips.len() >= MOST_DIRECTORIES {
            latest.round_trips.clear();
        }
        let known = latest.round_trips.entry(dir).or_insert(round_trip);
        *known = round_trip.max(*known);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Lets 1,000 tasks in one at a time, each for three directories, and counts their round trips.
    fn round_trips(trip: Duration, gap: Duration, start_on_arrival: bool) -> u32 {
        let (uses, start) = (FirstUses::default(), Instant::now());
        let (mut now, mut trips) = (start + MS, 0);
        for task in 0..1000 {
            now += gap;
            let started = if start_on_arrival { now } else { start + Duration::from_nanos(task) };
            for dir in (0..3).map(|serial| DirId { serial, ..DirId::ROOT }) {
                if !uses.share(dir, started, now) {
                    uses.note(dir, started, (now, now + trip));
                    (now, trips) = (now + trip, trips + 1);
                }
            }
        }
        trips
    }

    #[test]
    fn a_crowd_of_tasks_needs_few_round_trips_however_slow_they_are() {
        assert_eq!(round_trips(MS * 5, MS / 2, false), 3 * (CROWD - 1));
        assert_eq!(round_trips(MS * 600, MS / 2, false), 3 * (CROWD - 1));
    }

    #[test]
    fn a_task_that_is_in_no_crowd_or_started_later_has_its_own() {
        assert_eq!(round_trips(MS * 5, PAUSE, false), 3000);
        assert_eq!(round_trips(MS * 5, MS / 2, true), 3000);
    }
}
