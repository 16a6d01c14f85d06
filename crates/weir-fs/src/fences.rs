//! Waiting for a task's fence, on its own node and on others.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{Query, Refusal, Request, Roster, TaskId, Topic};

use crate::{Fs, Host};

/// A shard follows a retirement within a round trip, unless it has lost its leader too.
const ASK_EVERY: Duration = Duration::from_millis(20);

impl<H: Host> Fs<H> {
    /// Returns once `task` is [fenced](weir_core::RootOp::Fence), with the cause.
    pub async fn fence_of(&self, task: TaskId) -> Arc<str> {
        self.await_roster(|roster| roster.fenced.get(&task).cloned()).await
    }

    /// Returns once these tasks, each of which is fenced or over, can change nothing in any shard.
    pub async fn await_fenced(&self, tasks: &[TaskId]) {
        if tasks.is_empty() {
            return;
        }
        self.sync(Topic::Roster).await;
        let lost = self.await_roster(|roster| {
            let lost = tasks.iter().map(|task| task.node).filter(|&it| roster.is_retired(it));
            let asks =
                lost.flat_map(|it| roster.shards().map(move |shard| Query::Retired(shard, it)));
            tasks.iter().all(|task| !roster.fenced.contains_key(task)).then(|| Vec::from_iter(asks))
        });
        // What a lost node has sent may still arrive, and is taken by a shard that does not know yet.
        join_all(lost.await.into_iter().map(async |ask| {
            while let Err(Refusal::Busy { .. }) = self.call(Request::Query(ask.clone())).await {
                self.sleep(ASK_EVERY).await;
            }
        }))
        .await;
    }

    async fn await_roster<T>(&self, find: impl Fn(&Roster) -> Option<T>) -> T {
        let mut changes = self.roster_changes();
        loop {
            if let Some(found) = self.roster(&find) {
                return found;
            }
            // This node holds the sender.
            let _ = changes.changed().await;
        }
    }
}
