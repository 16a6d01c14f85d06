//! What a node tells its data plane, and what the data plane needs to know from it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use weir_core::{Failure, Fate, GenId, Generation, Incarnation, NodeId, Progress, Shape, Sum};
use weir_net::{Conn, Net};
use weir_store::Store;

use crate::engine::Engine;
use crate::link::Link;
use crate::table::Resting;
use crate::wire::Message;
use crate::{Folder, Reading, Writing, durable, repair};

/// The node's knowledge of the cluster.
///
/// All methods but the last are called under locks, so they must not wait, or call into [`Data`].
pub trait Catalog: Send + Sync + 'static {
    /// None while this node is not a member.
    fn me(&self) -> Option<Incarnation>;
    /// The members that may be given new copies.
    fn candidates(&self) -> Arc<[Incarnation]>;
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("it has failed: {}", .0.cause)]
    Failed(Arc<Failure>),
    #[error("it has been deleted or freed")]
    Gone,
    #[error("no node that can be reached holds it")]
    Lost,
    #[error("every copy of these bytes is damaged")]
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("this node has no room for it yet")]
    Full,
    #[error("this node has no room for it, and nowhere for it to wait")]
    Crowded,
    #[error("the bytes of a streamed file are final once written")]
    Rewrite,
    #[error("it would be longer than its rule allows")]
    TooBig,
    #[error("its rule has been met, so it takes no more writes")]
    Sealed,
    #[error("it has failed")]
    Abandoned,
    #[error("it has been deleted")]
    Deleted,
    #[error("bytes of it were damaged on this node's disk")]
    Damaged,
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
                engine.files.add_resting(id, Resting { blob, sum, series: None });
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
            file.update(|state| state.abandon(&file));
        }
    }

    /// Drops this node's copy, once nobody has it open here or on another node.
    pub fn discard(&self, id: GenId) {
        self.0.update(id, |state, file| state.discard(file));
    }

    /// Says what became of a generation that was opened while it grew.
    pub fn settle(&self, id: GenId, fate: Fate) {
        self.0.update(id, |state, _| state.settle(fate));
    }

    /// Starts a generation whose home is this node. `rank` is its step's place in the pipeline.
    pub fn create(&self, id: GenId, shape: Shape, rank: u8) -> Writing {
        Writing::create(&self.0, id, shape, rank)
    }

    /// Opens a generation. Opening one that grows offers this node for its second copy.
    pub fn open(&self, id: GenId, shape: Shape, source: Source) -> Reading {
        Reading::open(&self.0, id, shape, source)
    }

    /// Asks `home` to send here the second copies of what it writes in these folders.
    pub fn expect(&self, home: NodeId, folders: &[Folder]) {
        match self.0.net.me() == Some(home) {
            true => self.0.placement.expects(home, folders),
            false => self.0.link_to(home).send(&Message::Expects(folders.to_vec())),
        }
    }

    /// Gets a whole copy to keep from one of `from`. Only a few run at a time.
    pub async fn fetch_copy(
        &self,
        id: GenId,
        sum: Sum,
        from: Vec<Incarnation>,
    ) -> Result<(), ReadError> {
        repair::fetch_copy(&self.0, id, sum, from).await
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
        files.iter().filter_map(|file| Some((file.id, file.lock().progress()?))).collect()
    }

    pub fn stats(&self) -> Stats {
        let counts = &self.0.counts;
        Stats {
            sent_bytes: counts.sent_bytes.load(Relaxed),
            received_bytes: counts.received_bytes.load(Relaxed),
            links: self.0.links.all().len() as u64,
            seconds_replaced: counts.seconds_replaced.load(Relaxed),
            damaged: counts.damaged.load(Relaxed),
        }
    }

    /// Closes every connection, and fails the reads that are waiting.
    pub fn shutdown(&self) {
        self.0.shutdown();
    }
}
