//! Where a generation's bytes meet its record.

mod commit_or_fail;
mod create;
mod open;
mod room;
mod until;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Request, ShardOp};

pub use self::open::Reader;
pub use self::room::Short;
use crate::{Node, WriteError};

/// A generation that grows on this node. It must be committed or failed: dropping it does neither.
#[derive(Clone)]
pub struct Writer {
    node: Node,
    writing: weir_data_io::Writer,
    /// Set if it starts as a copy.
    start_bytes: Option<Arc<AtomicU64>>,
}

/// What is left of a [`Writer`] while its file is closed.
pub struct RestingWriter(weir_data_io::RestingWriter, Option<Arc<AtomicU64>>);

impl Writer {
    /// See [`weir_data_io::Writer::rest`].
    pub fn rest(&self) -> Option<RestingWriter> {
        self.writing.rest().map(|resting| RestingWriter(resting, self.start_bytes.clone()))
    }

    /// See [`weir_core::Generation::start_bytes`].
    pub fn start_bytes(&self) -> u64 {
        self.start_bytes.as_ref().map_or(0, |bytes| bytes.load(Relaxed))
    }

    /// Cuts the file, or extends it with a hole. No node goes on showing a size that has been cut off.
    pub async fn truncate(&self, len: u64) -> Result<(), WriteError> {
        if let Some(start_bytes) = self.start_bytes.as_ref().filter(|it| len < it.load(Relaxed)) {
            let cut = Request::Shard(self.id().shard(), ShardOp::Cut(self.id()));
            // It is refused only to a node whose growing files have all failed.
            drop(self.node.call(cut).await);
            start_bytes.store(0, Relaxed);
        }
        self.writing.truncate(len).await
    }
}

impl RestingWriter {
    pub fn stored_bytes(&self) -> u64 {
        self.0.stored_bytes()
    }

    pub fn wake(&self, node: &Node) -> Writer {
        Writer { node: node.clone(), writing: self.0.wake(), start_bytes: self.1.clone() }
    }
}

impl Deref for Writer {
    type Target = weir_data_io::Writer;

    fn deref(&self) -> &weir_data_io::Writer {
        &self.writing
    }
}
