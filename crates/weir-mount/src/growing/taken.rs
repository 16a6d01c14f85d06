//! Tells a task that its ruled output has been taken from it, so that it keeps its inputs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::Name;

use crate::growing::file::GrowingFile;
use crate::tasks::task::TaskState;

impl GrowingFile {
    /// Whether the rule of `path` names the step of `task` as its writer. `None` if it names another, or there is none.
    fn names_writer(&self, task: &TaskState, path: &Name) -> Option<bool> {
        let pipeline = self.table.upgrade()?.node.pipeline();
        match pipeline.file_rule(path)?.writer.as_deref() {
            None => Some(false),
            writer => (writer == task.step.as_deref()).then_some(true),
        }
    }

    /// Whether `task` has only joined the output of another task.
    pub(super) fn is_guest(&self, task: &TaskState) -> bool {
        let creator =
            self.state.borrow().tasks.iter().find(|it| it.step.is_some()).map(|it| it.key);
        self.has_task(|it| it.key == task.key) && creator.is_some_and(|it| it != task.key)
    }

    fn is_output_of(&self, task: &TaskState, path: &Name) -> bool {
        self.names_writer(task, path).is_some() || task.missing.was_moved(self.id)
    }

    fn owners(&self, path: &Name) -> impl Iterator<Item = Arc<TaskState>> {
        self.writing_tasks().into_iter().filter(|task| self.is_output_of(task, path))
    }

    /// It stays its tasks' output if another moves it `from` under its rule.
    pub fn note_move(&self, by: &TaskState, from: &Name) {
        let others = self.owners(from).filter(|task| task.key != by.key);
        others.for_each(|task| task.missing.note_moved(self.id));
    }

    /// It has lost its name. Only the first call counts.
    pub fn note_taken(&self) {
        if !self.is_taken.swap(true, Relaxed) {
            let path = self.named.path();
            self.owners(&path).for_each(|task| task.missing.note(&path));
        }
    }

    /// `task` has begun to write through another's descriptor, perhaps too late.
    pub(super) fn note_borrowed(&self, task: &TaskState) {
        let path = self.named.path();
        if self.is_deleted() && self.is_output_of(task, &path) {
            task.missing.note(&path);
        }
    }

    /// Its bytes are about to be cut away.
    pub fn note_cut(&self, by: &TaskState) {
        let path = self.named.path();
        for task in self.owners(&path).filter(|task| task.key != by.key && !self.is_deleted()) {
            if self.names_writer(&task, &path) == Some(true) {
                task.missing.note(&path);
            }
        }
    }
}
