//! Keeping other nodes out of a range of a file.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OnceCell, Semaphore};
use weir_core::{Grant, Incarnation, LockSpan, Outcome, Refusal, Request, ShardId, ShardOp};

use crate::fences::sender;
use crate::{Fs, Host};

/// A lock that another node has is asked for again after a rest, which doubles up to the longest.
const FIRST_REST: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(128);

/// A shard is asked for this many at most, and told of as many unlocks. A request outlives a caller that
/// a signal has taken away, and a process that ends gives up all its locks at once.
const AT_ONCE: usize = 128;

/// This node's requests about locks.
#[derive(Default)]
pub(crate) struct LockRequests {
    by_shard: Mutex<FxHashMap<ShardId, Arc<ToShard>>>,
    /// Each lock has a clone.
    held: Arc<()>,
}

struct ToShard {
    turns_to_lock: Arc<Semaphore>,
    unlocks: Mutex<Unlocks>,
}

#[derive(Default)]
struct Unlocks {
    /// Inodes, and the locks' ids.
    queue: VecDeque<(u64, u64)>,
    senders: usize,
}

impl LockRequests {
    fn to(&self, shard: ShardId) -> Arc<ToShard> {
        let new =
            || ToShard { turns_to_lock: Semaphore::new(AT_ONCE).into(), unlocks: Mutex::default() };
        self.by_shard.lock().entry(shard).or_insert_with(|| new().into()).clone()
    }
}

impl ToShard {
    /// Says whether there is to be one more sender.
    fn queue_unlock(&self, inode: u64, id: u64) -> bool {
        let mut unlocks = self.unlocks.lock();
        unlocks.queue.push_back((inode, id));
        let has_room = unlocks.senders < AT_ONCE;
        unlocks.senders += usize::from(has_room);
        has_room
    }

    /// A sender that gets none must end.
    fn next_unlock(&self) -> Option<ShardOp> {
        let mut unlocks = self.unlocks.lock();
        let next = unlocks.queue.pop_front();
        unlocks.senders -= usize::from(next.is_none());
        next.map(|(inode, id)| ShardOp::Unlock { inode, id })
    }
}

/// No other node has one that clashes, until this is dropped or its incarnation is retired.
pub struct NodeLock<H: Host> {
    node: Fs<H>,
    span: LockSpan,
    record: Record<H>,
    holder: Option<Incarnation>,
    grant: Grant,
    was_held: bool,
    _counted: Arc<()>,
}

enum Record<H: Host> {
    /// With its id.
    Logged(u64),
    /// With the lock that [`NodeLock::log`] has taken for it.
    Unlogged(OnceCell<Box<NodeLock<H>>>),
}

impl<H: Host> Fs<H> {
    /// For a range that no other node has to be kept out of, until [`NodeLock::log`] has returned.
    pub fn lock_unlogged(&self, span: LockSpan) -> NodeLock<H> {
        NodeLock {
            node: self.clone(),
            span,
            record: Record::Unlogged(OnceCell::new()),
            holder: self.incarnation(),
            grant: Grant { at: 0, last_rival_at: 0, is_contended: false },
            was_held: false,
            _counted: self.0.lock_requests.held.clone(),
        }
    }

    /// None if another node still has it after `patience`. It is cancel-safe.
    pub async fn lock(&self, span: LockSpan, patience: Duration) -> Option<NodeLock<H>> {
        let (mut rest, mut rested) = (FIRST_REST, Duration::ZERO);
        loop {
            let turns = self.0.lock_requests.to(span.shard()).turns_to_lock.clone();
            let turn = turns.acquire_owned().await;
            let attempt = self.clone().try_lock(span).inspect(move |_| drop(turn));
            match self.to_the_end(attempt).await {
                Ok(mut lock) => {
                    lock.was_held = !rested.is_zero();
                    return Some(lock);
                }
                Err(Refusal::Busy { .. }) if rested >= patience => return None,
                Err(_) => self.sleep(rest).await,
            }
            (rest, rested) = (LONGEST_REST.min(rest * 2), rested + rest);
        }
    }

    pub fn locks_held(&self) -> u64 {
        Arc::strong_count(&self.0.lock_requests.held) as u64 - 1
    }

    async fn try_lock(self, span: LockSpan) -> Result<NodeLock<H>, Refusal> {
        self.serving().await;
        let (id, holder) = (LockSpan::id(self.random(), sender()), self.incarnation());
        let answer = self.call(Request::Shard(span.shard(), ShardOp::Lock { id, span })).await?;
        let Outcome::Locked(grant) = answer else {
            return Err(Refusal::Invalid(format!("the catalog gave {answer:?} for a lock")));
        };
        let _counted = self.0.lock_requests.held.clone();
        let record = Record::Logged(id);
        let lock = NodeLock { node: self, span, record, holder, grant, was_held: false, _counted };
        Box::pin(lock.node.outlast_retired()).await;
        if lock.node.incarnation() == holder { Ok(lock) } else { Err(Refusal::Retired) }
    }
}

impl<H: Host> NodeLock<H> {
    pub fn span(&self) -> LockSpan {
        self.span
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    /// Returns once it keeps other nodes out.
    pub async fn log(&self) {
        let Record::Unlogged(logged) = &self.record else { return };
        let take = async || self.node.lock(self.span, Duration::MAX).await.map(Box::new).ok_or(());
        // Such patience never ends.
        _ = logged.get_or_try_init(take).await;
    }

    /// Whether it had to be asked for more than once.
    pub fn was_held(&self) -> bool {
        self.was_held
    }

    pub fn is_lost(&self) -> bool {
        self.node.incarnation() != self.holder
    }

    /// Returns if this node is retired, after which another may take the lock.
    pub fn lost(&self) -> impl Future<Output = ()> + use<H> {
        let (node, holder) = (self.node.clone(), self.holder);
        async move {
            if let Some(holder) = holder {
                node.retired(holder).await;
            }
        }
    }
}

impl<H: Host> Drop for NodeLock<H> {
    fn drop(&mut self) {
        let Record::Logged(id) = self.record else { return };
        let (node, shard) = (self.node.clone(), self.span.shard());
        let to_shard = node.0.lock_requests.to(shard);
        if to_shard.queue_unlock(self.span.inode, id) {
            self.node.spawn(async move {
                while let Some(unlock) = to_shard.next_unlock() {
                    // Only a retired node is refused, and its locks go with it.
                    drop(node.call(Request::Shard(shard, unlock)).await);
                }
            });
        }
    }
}
