//! The order in which a task's success commits its files.
//!
//! A flag fires a directory, and an output that `until` names frees its inputs. Either speaks for the task's
//! other files, so it commits after them. Otherwise the loss of this node could fail those when it is too late.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::watch;
use weir_core::{GenId, Name};
use weir_tasks::Ending;

use crate::growing::file::{GrowingFile, GrowingFiles, Slot};
use crate::growing::wakings::WOKEN_AT_ONCE;
use crate::tasks::task::TaskState;

impl GrowingFiles {
    /// [Concludes](TaskState::conclude) a `weir run` that has ended well.
    pub async fn end_well(self: &Arc<Self>, task: &TaskState) {
        let (last, first) = self.split_last(task);
        // An attempt's outputs commit all or none, even without this node.
        let is_ordered = !last.is_empty() && !first.is_empty() && task.work().is_none();
        let Some(run) = task.run.as_ref().filter(|_| is_ordered) else {
            return task.conclude(|| None);
        };
        let (tell, told) = watch::channel(None);
        run.last_commits.get_or_init(|| (last.into_iter().collect(), told));
        task.conclude(|| None);
        let mut ending = Ok(());
        for some in first.chunks(WOKEN_AT_ONCE) {
            let woken = Vec::from_iter(some.iter().filter_map(|&id| self.get(id)));
            if join_all(woken.iter().map(|it| it.fails_at_its_tasks_end())).await.contains(&true) {
                ending = Err("its task wrote another file that failed".into());
            }
        }
        tell.send_replace(Some(ending));
    }

    /// The task's files that are to commit last, and the rest. It wakes none.
    fn split_last(&self, task: &TaskState) -> (Vec<GenId>, Vec<GenId>) {
        let pipeline = self.node.pipeline();
        let speaks_for_others =
            |path: &Name| pipeline.may_be_flag(path) || pipeline.awaiting(path).next().is_some();
        // One may be laid to rest or woken between two of these looks.
        let ids = [task.resting_files(), task.growing_files(usize::MAX), task.resting_files()];
        BTreeSet::from_iter(ids.into_iter().flatten()).into_iter().partition(|id| {
            let awake = match self.by_id.get(id).as_deref() {
                Some(Slot::Awake(growing)) => growing.clone(),
                Some(Slot::Resting(resting)) => return speaks_for_others(&resting.path),
                None => return false,
            };
            !awake.is_decided()
                && !awake.commits_on_a_close()
                && speaks_for_others(&awake.named.path())
        })
    }
}

impl GrowingFile {
    /// Waits for its end only if that is decided. One that grows on may be waiting for the last.
    async fn fails_at_its_tasks_end(&self) -> bool {
        // Another caller may be waking it, and have yet to tell it of that end.
        self.until(|it| {
            !it.growth.is_growing() || !it.growth.has_running_task() || it.tasks.len() > 1
        })
        .await;
        if self.is_decided() {
            self.ended().await;
        }
        self.failure().is_some() && !self.is_deleted()
    }

    /// Waits for the files that are to commit before this one, and fails if one of those does.
    pub(super) async fn await_first_commits(&self) -> Ending {
        let tasks = self.state.borrow().tasks.clone();
        for (last, told) in tasks.iter().filter_map(|it| it.run.as_ref()?.last_commits.get()) {
            if last.contains(&self.id) {
                let ending =
                    told.clone().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
                ending.unwrap_or_else(|| Err("its task lost its `weir run`".into()))?;
            }
        }
        Ok(())
    }
}
