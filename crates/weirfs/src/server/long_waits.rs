//! Telling a `weir run` what would end its task's long waits.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use weir_core::Name;
use weir_mount::Awaited;

use super::Server;
use crate::paths;

const TELL_AFTER: Duration = Duration::from_secs(30);
/// A task that waits for every scan of a night should not fill its log.
const MOST_TOLD: usize = 5;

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
            let waits = server.mount.waits().into_iter().filter(|wait| {
                wait.task == self.task
                    && matches!(wait.awaited, Awaited::Missing | Awaited::Directory)
                    && !self.told.contains(&wait.path)
            });
            let longest = waits.max_by_key(|wait| wait.waited);
            let waited = longest.as_ref().map_or(Duration::ZERO, |wait| wait.waited);
            self.next_look = Instant::now() + TELL_AFTER.saturating_sub(waited);
            let Some(wait) = longest.filter(|_| waited >= TELL_AFTER) else { continue };
            let pipeline = server.node.pipeline();
            let (what, end) = match wait.awaited {
                Awaited::Directory => ("to list", pipeline.end_of_listing(step, &wait.path)),
                _ => ("for", pipeline.end_of_look(step, &wait.path)),
            };
            let (seconds, path) = (waited.as_secs(), paths::show(&wait.path));
            self.told.push(wait.path);
            if let Some(end) = end {
                return format!("the task has waited {seconds} s {what} {path}. {end}");
            }
        }
        std::future::pending().await
    }
}
