//! Telling a `weir run` what would end its task's long waits.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use weir_core::Name;
use weir_mount::{Awaited, Wait};

use super::Server;
use crate::paths;

const TELL_AFTER: Duration = Duration::from_secs(30);
/// A task that waits for every scan of a night should not fill its log.
const MOST_TOLD: usize = 5;

const SHARED_FOR: Duration = Duration::from_secs(1);

/// The last look at all of a node's waits. Thousands of tasks that began together ask together.
#[derive(Default)]
pub(super) struct Latest(Mutex<Option<(Instant, Vec<Wait>)>>);

impl Latest {
    /// When it was taken, and how long `task` had waited for each name or listing by then.
    fn of(&self, server: &Server, task: u64) -> (Instant, Vec<(Duration, Name, Awaited)>) {
        let mut latest = self.0.lock();
        latest.take_if(|(at, _)| at.elapsed() >= SHARED_FOR);
        let (at, waits) = latest.get_or_insert_with(|| (Instant::now(), server.mount.waits()));
        let own = waits.iter().filter(|wait| {
            wait.task == task && matches!(wait.awaited, Awaited::Missing | Awaited::Directory)
        });
        (*at, own.map(|wait| (wait.waited, wait.path.clone(), wait.awaited)).collect())
    }
}

/// Those of one task.
pub(super) struct LongWaits {
    task: u64,
    told: Vec<Name>,
    next_look: Instant,
}

impl LongWaits {
    pub fn of(task: u64) -> Self {
        Self { task, told: Vec::new(), next_look: Instant::now() + TELL_AFTER }
    }

    /// Gives a sentence once another wait for a name or a listing has lasted. It can be cancelled.
    pub async fn next(&mut self, server: &Server, step: &str) -> String {
        while self.told.len() < MOST_TOLD {
            sleep_until(self.next_look).await;
            let (at, waits) = server.latest_waits.of(server, self.task);
            let untold = waits.into_iter().filter(|(_, path, _)| !self.told.contains(path));
            let longest = untold.max_by_key(|&(waited, ..)| waited);
            let waited = longest.as_ref().map_or(Duration::ZERO, |&(waited, ..)| waited);
            self.next_look = at + TELL_AFTER.saturating_sub(waited).max(SHARED_FOR);
            let Some((_, name, awaited)) = longest.filter(|_| waited >= TELL_AFTER) else {
                continue;
            };
            let pipeline = server.node.pipeline();
            let (what, end) = match awaited {
                Awaited::Directory => ("to list", pipeline.end_of_listing(step, &name)),
                _ => ("for", pipeline.end_of_look(step, &name)),
            };
            let (seconds, path) = (waited.as_secs(), paths::show(&name));
            self.told.push(name);
            if let Some(end) = end {
                return format!("the task has waited {seconds} s {what} {path}. {end}");
            }
        }
        std::future::pending().await
    }
}
