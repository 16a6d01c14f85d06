//! Keeping other nodes out of a range of a file.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use weir_core::{Grant, Incarnation, LockSpan, Outcome, Refusal, Request, ShardId, ShardOp};

use crate::Node;

/// A lock that another node has is asked for again after a rest, which doubles up to the longest.
const FIRST_REST: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(128);

/// A request outlives a caller that a signal has taken away, so a shard is asked for this many at most.
const ASKED_AT_ONCE: usize = 128;

/// The turns at asking each shard for a lock.
#[derive(Default)]
pub(crate) struct LockTurns(Mutex<FxHashMap<ShardId, Arc<Semaphore>>>);

impl LockTurns {
    fn of(&self, shard: ShardId) -> Arc<Semaphore> {
        self.0.lock().entry(shard).or_insert_with(|| Semaphore::new(ASKED_AT_ONCE).into()).clone()
    }
}

/// No other node has one that clashes, until this is dropped or its incarnation is retired.
pub struct NodeLock {
    node: Node,
    span: LockSpan,
    id: u64,
    holder: Option<Incarnation>,
    grant: Grant,
    was_held: bool,
}

impl Node {
    /// None if another node still has it after `patience`. It is cancel-safe.
    pub async fn lock(&self, span: LockSpan, patience: Duration) -> Option<NodeLock> {
        let (mut rest, mut rested) = (FIRST_REST, Duration::ZERO);
        loop {
            let turn = self.0.lock_turns.of(span.shard()).acquire_owned().await;
            let attempt = self.clone().try_lock(span).inspect(move |_| drop(turn));
            match self.to_the_end(attempt).await {
                Ok(mut lock) => {
                    lock.was_held = !rested.is_zero();
                    return Some(lock);
                }
                Err(Refusal::Busy { .. }) if rested >= patience => return None,
                Err(_) => tokio::time::sleep(rest).await,
            }
            (rest, rested) = (LONGEST_REST.min(rest * 2), rested + rest);
        }
    }

    async fn try_lock(self, span: LockSpan) -> Result<NodeLock, Refusal> {
        self.serving().await;
        let (id, holder) = (crate::random::random(), self.incarnation());
        let answer = self.call(Request::Shard(span.shard(), ShardOp::Lock { id, span })).await?;
        let Outcome::Locked(grant) = answer else {
            return Err(Refusal::Invalid(format!("the catalog gave {answer:?} for a lock")));
        };
        let lock = NodeLock { node: self, span, id, holder, grant, was_held: false };
        if lock.node.incarnation() == holder { Ok(lock) } else { Err(Refusal::Retired) }
    }
}

impl NodeLock {
    pub fn span(&self) -> LockSpan {
        self.span
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    /// Whether it had to be asked for more than once.
    pub fn was_held(&self) -> bool {
        self.was_held
    }

    pub fn is_lost(&self) -> bool {
        self.node.incarnation() != self.holder
    }

    /// Returns if this node is retired, after which another may take the lock.
    pub fn lost(&self) -> impl Future<Output = ()> + use<> {
        let (node, holder) = (self.node.clone(), self.holder);
        async move {
            if let Some(holder) = holder {
                node.retired(holder).await;
            }
        }
    }
}

impl Drop for NodeLock {
    fn drop(&mut self) {
        let unlock = ShardOp::Unlock { inode: self.span.inode, id: self.id };
        let (node, request) = (self.node.clone(), Request::Shard(self.span.shard(), unlock));
        // Only a retired node is refused, and its locks go with it.
        self.node.spawn(async move { drop(node.call(request).await) });
    }
}
