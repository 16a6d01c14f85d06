//! What every change of a task's passes on its way to the log, so that they can all be ended.

use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use weir_fs::Host as _;

use crate::files::shelved::Shelf;

pub(crate) struct Gate {
    passes: TaskTracker,
    /// The changes whose callers were killed. It is always closed, so that it can be waited for.
    abandoned: TaskTracker,
    shelf: Shelf,
}

/// A pass that outlasts its change, even if the caller is killed before the answer.
pub(crate) struct ChangePass<'a> {
    gate: &'a Gate,
    node: &'a weir_node::Node,
    pass: Option<TaskTrackerToken>,
}

impl Gate {
    pub fn new(shelf: Shelf) -> Self {
        let abandoned = TaskTracker::new();
        abandoned.close();
        Self { passes: TaskTracker::new(), abandoned, shelf }
    }

    /// To be kept until the change is logged or refused. `None` once the gate is shut.
    pub fn pass(&self) -> Option<TaskTrackerToken> {
        Some(self.passes.token()).filter(|_| !self.is_shut())
    }

    pub fn pass_for_change<'a>(&'a self, node: &'a weir_node::Node) -> Option<ChangePass<'a>> {
        Some(ChangePass { gate: self, node, pass: Some(self.pass()?) })
    }

    pub fn is_shut(&self) -> bool {
        self.passes.is_closed()
    }

    /// Returns once no change is under way.
    pub async fn shut(&self) {
        self.passes.close();
        self.shelf.lock().end();
        self.passes.wait().await;
    }

    /// Returns once no change is under way whose caller has been killed.
    pub async fn outlast_abandoned(&self) {
        self.abandoned.wait().await;
    }
}

impl ChangePass<'_> {
    pub fn answered<T>(mut self, answer: T) -> T {
        self.pass = None;
        answer
    }
}

impl Drop for ChangePass<'_> {
    fn drop(&mut self) {
        let Some(pass) = self.pass.take() else { return };
        let (node, abandoned) = (self.node.clone(), self.gate.abandoned.token());
        self.node.spawn(async move {
            node.outlast_abandoned().await;
            drop((pass, abandoned));
        });
    }
}
