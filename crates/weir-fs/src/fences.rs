//! Waiting for a task's fence, on its own node and on others.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{Outcome, Query, Refusal, Request, Roster, TaskId, Topic};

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

    /// Returns once every shard refuses the nodes that have been retired so far.
    ///
    /// A shard frees such a node's locks when it hears of the retirement. Another shard may hear later, and
    /// would meanwhile take a change that the node had sent under one of those locks.
    pub(crate) async fn outlast_retired(&self) {
        self.sync(Topic::Roster).await;
        let (floors, shards) =
            self.roster(|roster| (roster.floors(), Vec::from_iter(roster.shards())));
        let mut followed = self.0.followed_floors.lock().await;
        if *followed == floors {
            return;
        }
        let follows = async |shard| {
            let stats = self.call(Request::Query(Query::Stats(shard))).await;
            matches!(stats, Ok(Outcome::Stats(stats)) if stats.floors >= floors)
        };
        join_all(shards.into_iter().map(async |shard| {
            while !follows(shard).await {
                self.sleep(ASK_EVERY).await;
            }
        }))
        .await;
        *followed = floors;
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
