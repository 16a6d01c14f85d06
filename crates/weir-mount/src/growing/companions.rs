//! The other outputs of a task whose file is about to free an input that is on a disk, under `until`.
//!
//! That file may be a mere flag. Unless the others are on a disk first, a power cut leaves neither input nor result.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::GenId;

use crate::growing::file::GrowingFiles;
use crate::tasks::task::TaskState;

/// A commit may be waiting for the very room that the flag is to free.
const COMMIT_LIMIT: Duration = Duration::from_secs(10);

impl GrowingFiles {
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
