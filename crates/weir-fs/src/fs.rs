//! One node's file system: its host, and what its calls share.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::RwLock;
use weir_core::{Answer, Core, DirId, Incarnation, Name, NodeId, Request, ShardId};

use crate::Host;
use crate::abandoned::Abandoned;
use crate::errands::may_bring_debt;
use crate::locks::LockRequests;
use crate::names::PinQueues;
use crate::replacing::Replacing;

/// The file calls of one node. Clones share it, and it dereferences to its host.
pub struct Fs<H>(pub(crate) Arc<Shared<H>>);

pub(crate) struct Shared<H> {
    host: H,
    /// Each request that may add to what `save_to` is owed holds this for reading.
    pub gate: Arc<RwLock<()>>,
    pub abandoned: Abandoned,
    /// The last [`weir_core::Roster::floors`] that every shard has been seen to follow.
    pub followed_floors: tokio::sync::Mutex<u64>,
    /// Each node's last incarnation that every shard has been seen to refuse.
    pub outlasted: tokio::sync::Mutex<FxHashMap<NodeId, Incarnation>>,
    pub replacing: Replacing,
    pub lock_requests: LockRequests,
    pub pin_queues: PinQueues,
    /// The renames of directories that this node is finishing for others.
    pub adopted_moves: Mutex<FxHashSet<(DirId, Name)>>,
    /// The shards whose trails it is mending.
    pub mending: Mutex<FxHashSet<ShardId>>,
}

impl<H: Host> Fs<H> {
    pub fn new(host: H) -> Self {
        Self(Arc::new(Shared {
            host,
            gate: Arc::default(),
            abandoned: Abandoned::default(),
            followed_floors: Default::default(),
            outlasted: Default::default(),
            replacing: Replacing::default(),
            lock_requests: LockRequests::default(),
            pin_queues: PinQueues::default(),
            adopted_moves: Mutex::default(),
            mending: Mutex::default(),
        }))
    }

    /// Retries until there is an answer. Dropping the future stops a query, but not a change.
    pub async fn call(&self, request: Request) -> Answer {
        let _passing = match may_bring_debt(&request) {
            true => Some(self.0.gate.read().await),
            false => None,
        };
        if let Request::Query(_) = request {
            return self.ask(request).await;
        }
        let (node, request) = (self.clone(), crate::fences::signed(request));
        self.see_through(async move { node.ask(request).await }).await
    }

    /// Awaits a change. If this future is dropped, the change goes on, and counts as abandoned.
    pub(crate) fn see_through<T: 'static>(
        &self,
        change: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = T> {
        self.0.abandoned.see_through(Box::pin(change), |rest| self.spawn(rest))
    }

    /// Returns once each change whose caller has left so far has taken effect, or never will.
    pub async fn outlast_abandoned(&self) {
        self.0.abandoned.outlast().await
    }

    /// Returns once this node's `incarnation` is over.
    pub async fn retired(&self, incarnation: Incarnation) {
        let mut retirements = self.retirements();
        while self.incarnation() == Some(incarnation) && retirements.changed().await.is_ok() {}
    }

    /// Runs `make` on the core once this node is serving.
    pub async fn when_serving<R>(&self, mut make: impl FnMut(&mut Core) -> Option<R>) -> R {
        loop {
            self.serving().await;
            if let Some(made) = self.new_id(&mut make) {
                return made;
            }
            // The incarnation has just ended, and the host is about to say so.
            self.yield_now().await;
        }
    }

    /// None if `work` has not ended after `limit`.
    pub(crate) async fn timeout<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = self.sleep(limit) => None,
        }
    }
}

impl<H> Clone for Fs<H> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<H> Deref for Fs<H> {
    type Target = H;

    fn deref(&self) -> &H {
        &self.0.host
    }
}
