//! The other outputs of a task whose file is about to free an input that is on a disk, under `until`.
//!
//! That file may be a mere flag. Unless the others are on a disk first, a power cut leaves neither input nor result.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use weir_core::GenId;
use weir_fs::BEYOND_ALLOWANCE;

use crate::growing::file::GrowingFiles;
use crate::tasks::task::TaskState;

/// A commit may be waiting for the very room that the flag is to free.
const COMMIT_LIMIT: Duration = Duration::from_secs(10);
const SAVED_AT_ONCE: usize = 64;

impl GrowingFiles {
    /// Comes before a task seals its stores. If a commit will drop a last version or free an input that is on a
    /// disk, all the task's files go there first.
    pub(crate) async fn protect_stores(self: &std::sync::Arc<Self>, task: &TaskState) {
        let (stores, has_last) = task.stores.begun();
        let inputs = Vec::from_iter(stores.iter().flat_map(|it| task.sources.kept_until(&it.0)));
        let lasts = Vec::from_iter(stores.iter().map(|it| it.1).filter(|_| has_last));
        let replaces = self.node.is_any_on_disk(lasts).await;
        if !replaces && !self.node.is_any_opened_on_disk(inputs).await {
            return;
        }
        task.sources.frees_from_disk.store(true, Relaxed);
        let growing = task.growing_files(usize::MAX);
        // As for a file that is replaced, the last version is about to give its room back.
        let beyond = |id: &GenId| replaces && stores.iter().any(|it| it.1.shard() == id.shard());
        for id in growing.iter().chain(&task.resting_files()) {
            match beyond(id) {
                true => self.node.will_outlast_version(*id),
                false => self.node.will_sync(*id),
            }
        }
        let decided = growing.into_iter().filter_map(|id| self.get(id));
        let decided = Vec::from_iter(decided.filter(|it| it.is_decided() && task.work().is_none()));
        let ends = join_all(decided.iter().map(|it| Box::pin(it.conclude(&self.node))));
        _ = tokio::time::timeout(COMMIT_LIMIT, ends).await;
        let mut committed = task.made.names.lock().files.clone();
        committed.extend(decided.iter().map(|it| it.id));
        let save = |id| {
            self.node.put_committed_on_disk(id, if beyond(&id) { BEYOND_ALLOWANCE } else { 0 })
        };
        stream::iter(committed).for_each_concurrent(SAVED_AT_ONCE, save).await;
    }

    /// Comes before `flag` commits or gets its name. An attempt's sealed outputs follow at its end.
    pub(crate) async fn protect_companions(
        self: &std::sync::Arc<Self>,
        task: &TaskState,
        flag: GenId,
    ) {
        task.sources.frees_from_disk.store(true, Relaxed);
        let pipeline = self.node.pipeline();
        let others = task.growing_files(usize::MAX).into_iter().filter(|&id| id != flag);
        let others = Vec::from_iter(others.filter_map(|id| self.get(id)));
        others.iter().for_each(|it| it.writer.hurry_to_disk());
        // Two flags must not wait for each other.
        let ending = Vec::from_iter(others.iter().filter(|it| {
            (it.is_decided() || task.is_over())
                && task.work().is_none()
                && pipeline.awaiting(&it.named.path()).next().is_none()
        }));
        let ends = join_all(ending.iter().map(|it| Box::pin(it.conclude(&self.node))));
        _ = tokio::time::timeout(COMMIT_LIMIT, ends).await;
        let mut synced = task.sources.synced_outputs.lock().await;
        let mut new = &task.made.names.lock().files - &*synced;
        new.extend(ending.iter().map(|it| it.id));
        self.node.sync_outputs(Vec::from_iter(new.iter().copied()), Vec::new()).await;
        synced.extend(new);
    }
}
