//! Where a generation's bytes meet its record.

mod commit_or_fail;
mod create;
mod until;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Request, ShardOp};
use weir_data_logic::WriteError;

use crate::{Fs, Host, Writing};

/// A generation that grows on this node. It must be committed or failed: dropping it does neither.
pub struct Writer<H: Host> {
    node: Fs<H>,
    writing: H::Writing,
    /// Set if it starts as a copy.
    start_bytes: Option<Arc<AtomicU64>>,
}

/// What is left of a [`Writer`] while its file is closed.
pub struct RestingWriter<H: Host>(<H::Writing as Writing>::Resting, Option<Arc<AtomicU64>>);

impl<H: Host> Writer<H> {
    /// See [`Writing::rest`].
    pub fn rest(&self) -> Option<RestingWriter<H>> {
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

impl<H: Host> RestingWriter<H> {
    pub fn stored_bytes(&self) -> u64 {
        H::Writing::resting_bytes(&self.0)
    }

    pub fn wake(&self, node: &Fs<H>) -> Writer<H> {
        Writer {
            node: node.clone(),
            writing: H::Writing::wake(&self.0),
            start_bytes: self.1.clone(),
        }
    }
}

impl<H: Host> Clone for Writer<H> {
    fn clone(&self) -> Self {
        let Self { node, writing, start_bytes } = self;
        Self { node: node.clone(), writing: writing.clone(), start_bytes: start_bytes.clone() }
    }
}

impl<H: Host> Deref for Writer<H> {
    type Target = H::Writing;

    fn deref(&self) -> &H::Writing {
        &self.writing
    }
}
