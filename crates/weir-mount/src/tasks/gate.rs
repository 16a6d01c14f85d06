//! What every change of a task's passes on its way to the log, so that they can all be ended.

use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::files::shelved::Shelf;

pub(crate) struct Gate(TaskTracker, Shelf);

impl Gate {
    pub fn new(shelf: Shelf) -> Self {
        Self(TaskTracker::new(), shelf)
    }

    /// To be kept until the change is logged or refused. `None` once the gate is shut.
    pub fn pass(&self) -> Option<TaskTrackerToken> {
        Some(self.0.token()).filter(|_| !self.is_shut())
    }

    pub fn is_shut(&self) -> bool {
        self.0.is_closed()
    }

    /// Returns once no change is under way.
    pub async fn shut(&self) {
        self.0.close();
        self.1.lock().end();
        self.0.wait().await;
    }
}
