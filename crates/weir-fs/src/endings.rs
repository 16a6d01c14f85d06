//! Waiting for a task on any node to end.

use std::time::Duration;

use weir_core::{Attempt, Query, QueueQuery, Request};

use crate::{Fs, Host};

/// The rests between looks at something that cannot be ready while some task runs.
#[derive(Default)]
pub struct Rests {
    ended: Option<Attempt>,
}

impl Rests {
    /// Lasts until `task` ends, or for a second. If it is known to have ended, lasts for `pause`.
    pub async fn take(&mut self, node: &Fs<impl Host>, task: Option<Attempt>, pause: Duration) {
        let Some(task) = task.filter(|_| task != self.ended) else {
            return node.sleep(pause).await;
        };
        if node.call(Request::Query(Query::Queue(QueueQuery::Ended(task.number)))).await.is_ok() {
            self.ended = Some(task);
        }
    }
}
