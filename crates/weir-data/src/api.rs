//! What a node tells its data plane, and what the data plane needs to know from it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use weir_core::{Fate, GenId, Generation, Incarnation, NodeId, Progress, Shape, Sum};
use weir_net::{Conn, Net};
use weir_store::Store;
use weir_transfer::{Host, Resting};

use crate::engine::Engine;
use crate::file::Decider;
use crate::link::Link;
use crate::{Gather, Reading, RepairError, Writing, durable};

/// The node's knowledge of the cluster.
///
/// All methods but the last are called under locks, so they must not wait, or call into [`Data`].
pub trait Catalog: Send + Sync + 'static {
    /// None while this node is not a member.
    fn me(&self) -> Option<Incarnation>;
    /// The members that may be given new copies.
    fn candidates(&self) -> Arc<[Incarnation]>;
    /// Those of them that may hold the second copy of a file which is written here.
    fn second_holders(&self) -> Arc<[Incarnation]>;
    fn is_retired(&self, who: Incarnation) -> bool;
    /// This node keeps a copy, which is whole if there is a sum.
    fn holding(&self, generation: GenId, sum: Option<Sum>);
    /// This node has lost or given up a copy without being told to.
    fn dropped(&self, generation: GenId);
    /// The catalog's current record, if it has one.
    fn locate(&self, generation: GenId) -> BoxFuture<'_, Option<Generation>>;
}

/// What the catalog said about a generation when it was opened.
#[derive(Clone, Debug)]
pub enum Source {
    Growing,
    Committed {
        sum: Sum,
        holders: Vec<Incarnation>,
    },
    /// Reads give what survives of it, and then come back empty.
    Failed {
        holders: Vec<Incarnation>,
    },
}

/// Counts since this server started. Bytes include the framing, but not TLS's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Connections open now.
    pub links: u64,
    /// Second copies that were started again on another node.
    pub seconds_replaced: u64,
    /// Frames that arrived damaged, and copies found damaged on disk.
    pub damaged: u64,
}

/// The nodes that files' bytes are being steered around.
#[derive(Clone, Debug, Default)]
pub struct Troubles {
    /// Members that have lately refused a connection or been silent on one.
    pub unreachable: Vec<NodeId>,
    pub slow: Vec<NodeId>,
}

/// One node's data plane. Its methods may run readers' callbacks before they return.
#[derive(Clone)]
pub struct Data(Arc<Engine>);

impl Data {
    /// Call it inside the runtime that is to carry the connections. `copies` are the whole ones
    /// that the store found on its disk.
    pub fn start(
        store: Store,
        copies: &[(GenId, Sum)],
        net: Net,
        catalog: Arc<dyn Catalog>,
    ) -> Self {
        let engine = Engine::start(store, net, catalog);
        for &(id, sum) in copies {
            if let Some(blob) = engine.store.get(id) {
                engine.files.add_resting(id, Resting { blob, sum: Some(sum), series: None });
            }
        }
        Self(engine)
    }

    /// Takes over a connection that `peer` made on the data lane.
    pub fn accept(&self, peer: NodeId, conn: Conn) {
        Link::accept(&self.0, peer, conn);
    }

    /// Moves copies and reads away from members that have been retired.
    pub fn roster_changed(&self) {
        for link in self.0.links.all() {
            self.0.tend_all(link.bound());
        }
    }

    /// This node's incarnation is over, so every file growing here has failed.
    pub fn retired(&self) {
        for file in self.0.growing_files() {
            file.update(|file, cx| file.abandon(cx));
        }
    }

    /// Drops this node's copy, once nobody has it open here or on another node.
    pub fn discard(&self, id: GenId) {
        self.0.update(id, |file, cx| file.discard(cx));
    }

    /// Says what became of a generation that was opened while it grew.
    pub fn settle(&self, id: GenId, fate: Fate) {
        self.0.update(id, |file, _| file.settle(fate));
    }

    /// Starts a generation whose home is this node. `rank` is its step's place in the pipeline.
    pub fn create(&self, id: GenId, shape: Shape, rank: u8) -> Writing {
        Writing::create(&self.0, id, shape, rank)
    }

    /// Opens a generation. Opening one that grows offers this node for its second copy.
    pub fn open(&self, id: GenId, shape: Shape, source: Source) -> Reading {
        Reading::open(&self.0, id, shape, source, None)
    }

    /// Has a generation sent here for as long as the handle lives, and before anybody reads it. Its
    /// writer never waits for that. Another call with more bytes asks for the rest.
    pub fn gather(&self, id: GenId, shape: Shape, source: Source, gather: Gather) -> Reading {
        Reading::open(&self.0, id, shape, source, Some(gather))
    }

    /// How much of memory can be had for caches, by spilling if need be.
    pub fn cache_room_bytes(&self) -> u64 {
        self.0.room().cache_bytes()
    }

    /// Gets a whole copy to keep from one of `from`. Only a few run at a time.
    pub async fn fetch_copy(
        &self,
        id: GenId,
        sum: Sum,
        from: Vec<Incarnation>,
    ) -> Result<(), RepairError> {
        let (reply, outcome) = tokio::sync::oneshot::channel();
        self.0.visit(id, |state, cx| {
            state.repairs.push(reply);
            state.decider.repair(cx, sum, from);
        });
        outcome.await.unwrap_or(Err(RepairError::Lost))
    }

    /// Whether a restart would find a whole generation on one of its holders.
    pub async fn is_on_disk(&self, id: GenId, holders: &[Incarnation]) -> bool {
        durable::is_on_disk(&self.0, id, holders).await
    }

    /// Makes it so, if a holder has room in its allowance and `spare_bytes` beyond.
    pub async fn put_on_disk(&self, id: GenId, holders: &[Incarnation], spare_bytes: u64) -> bool {
        durable::put_on_disk(&self.0, id, holders, spare_bytes).await
    }

    /// The files that are being written here.
    pub fn growing(&self) -> Vec<(GenId, Progress)> {
        let files = self.0.growing_files();
        let progress = |file: &Decider| file.progress().filter(|_| file.is_growing());
        let mut all =
            Vec::from_iter(files.iter().filter_map(|it| Some((it.id, it.look(progress)?))));
        let resting = self.0.resting_sizes.lock();
        all.extend(
            resting
                .iter()
                .map(|(&id, &written_bytes)| (id, Progress { safe_bytes: 0, written_bytes })),
        );
        all
    }

    pub fn stats(&self) -> Stats {
        Stats {
            sent_bytes: self.0.sent_bytes.load(Relaxed),
            received_bytes: self.0.received_bytes.load(Relaxed),
            links: self.0.links.all().len() as u64,
            seconds_replaced: self.0.node.seconds_replaced.load(Relaxed),
            damaged: self.0.node.damaged.load(Relaxed),
        }
    }

    pub fn troubles(&self) -> Troubles {
        let members = self.0.members();
        let nodes = members.iter().map(|member| member.node());
        let unreachable = nodes.filter(|&node| self.0.is_suspect(node)).collect();
        Troubles { unreachable, slow: self.0.node.slow_peers(self.0.now()) }
    }

    /// Closes every connection, and fails the reads that are waiting.
    pub fn shutdown(&self) {
        self.0.shutdown();
    }
}
