//! Waiting for a task's fence, on its own node and on others.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{
    Attempt, Fence, Incarnation, Outcome, Query, Refusal, Request, RootOp, Roster, ShardOp,
    Started, TaskId, Topic,
};

use crate::{Fs, Host};

/// A shard follows a retirement within a round trip, unless it has lost its leader too.
const ASK_EVERY: Duration = Duration::from_millis(20);
/// How long a fenced task's node has to answer before the shards are told, which costs two entries in each.
const PATIENCE: Duration = Duration::from_millis(250);

tokio::task_local! {
    static SENDER: Option<TaskId>;
}

/// Runs `work` with its changes sent in the name of `task`, so that a shard can refuse them once that is fenced.
pub fn in_name_of<F: Future>(task: Option<TaskId>, work: F) -> impl Future<Output = F::Output> {
    SENDER.scope(task, work)
}

/// The task in whose name the present work is done.
pub(crate) fn sender() -> Option<TaskId> {
    SENDER.try_get().ok().flatten()
}

pub(crate) fn signed(request: Request) -> Request {
    match (request, sender()) {
        (Request::Shard(shard, op), Some(task)) => Request::Shard(shard, op.made_by(task)),
        (
            Request::Root(
                op @ (RootOp::Apply { .. }
                | RootOp::Finish { .. }
                | RootOp::Reset { .. }
                | RootOp::WriteOff { .. }
                | RootOp::Drain { .. }
                | RootOp::Remove { .. }),
            ),
            Some(task),
        ) => Request::Root(RootOp::For(task, op.into())),
        (request, _) => request,
    }
}

impl<H: Host> Fs<H> {
    /// Returns once `task` is [fenced](weir_core::RootOp::Fence), with the cause.
    pub async fn fence_of(&self, task: TaskId) -> Arc<str> {
        self.await_roster(|roster| roster.fenced.get(&task).cloned()).await
    }

    /// Returns once the earlier runs of a task that has just started can change nothing in any shard.
    pub async fn await_earlier(&self, started: &Started) -> Result<(), Refusal> {
        if !started.earlier.is_empty() {
            self.sync(Topic::Roster).await;
        }
        for &task in &started.earlier {
            tokio::select! {
                biased;
                () = self.await_word(task) => {}
                fenced = Box::pin(self.fence_shards(task, started.attempt)) => fenced?,
            }
        }
        if let Some(lost) = started.lost {
            self.outlast_node(lost).await;
        }
        Ok(())
    }

    /// Returns once the node of a fenced task has said that it changes nothing more, or every shard refuses
    /// that node. This node's roster must have had the fence.
    pub async fn await_word(&self, task: TaskId) {
        self.await_roster(|roster| (!roster.fenced.contains_key(&task)).then_some(())).await;
        if self.is_retired(task.node) {
            self.outlast_node(task.node).await;
        }
    }

    /// Ends `task` without its node. It never returns if that has answered.
    async fn fence_shards(&self, task: TaskId, repeat: Attempt) -> Result<(), Refusal> {
        self.sleep(PATIENCE).await;
        let fence = self.roster(|roster| Fence::of(task, repeat, roster));
        let Some(fence) = fence.filter(|_| self.incarnation() != Some(task.node)) else {
            return std::future::pending().await;
        };
        let tell = async |shard| loop {
            match self.call(Request::Shard(shard, ShardOp::Fence(fence.clone().into()))).await {
                Err(Refusal::Busy { .. }) => self.sleep(PATIENCE).await,
                answer => return answer,
            }
        };
        // A growing file may be renamed into a shard that has been told, from one that has not.
        for _ in 0..2 {
            for answer in join_all(self.shards().into_iter().map(&tell)).await {
                answer?;
            }
        }
        self.call(Request::Root(RootOp::Oust { task, at_ns: self.wall_ns() })).await.map(drop)
    }

    /// What a lost node has sent may still arrive, and is taken by a shard that does not know yet. Shards hear
    /// of retirements in order, so this covers the earlier ones too.
    async fn outlast_node(&self, lost: Incarnation) {
        let mut outlasted = self.0.outlasted.lock().await;
        if outlasted.get(&lost.node()).is_some_and(|&last| last >= lost) {
            return;
        }
        let ask = async |shard| {
            while self.call(Request::Query(Query::Retired(shard, lost))).await.is_err() {
                self.sleep(ASK_EVERY).await;
            }
        };
        join_all(self.shards().into_iter().map(ask)).await;
        outlasted.insert(lost.node(), lost);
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
