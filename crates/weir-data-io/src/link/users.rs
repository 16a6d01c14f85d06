//! What a link needs of the files that use it.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use smallvec::SmallVec;
use weir_core::{GenId, Mark};
use weir_store::{Blob, Buffer};

use super::{Batch, Link};
use crate::wire::{Bytes, Message};

/// All the files on a node.
pub trait Users: Send + Sync {
    /// Any message that is not the link's own business.
    fn hear(&self, link: &Arc<Link>, message: Message);
    /// Ends when the bytes that come behind this mark may be read.
    fn marked(&self, id: GenId, mark: Mark) -> BoxFuture<'_, ()>;
    /// None if the frame is not wanted.
    fn landing(&self, link: &Arc<Link>, head: &Bytes) -> Option<Landing>;
    /// Has these look again at their links.
    fn tend(&self, ids: Vec<GenId>);
    /// The same for one whose lock is held.
    fn tend_soon(&self, id: GenId);
}

pub trait Sender: Send + Sync {
    /// Adds to `batch` a little of what it has to send on `link`.
    fn transmit(self: Arc<Self>, link: &Arc<Link>, batch: &mut Batch);
}

pub trait Receiver: Send + Sync {
    /// Publishes a frame that has been received and checked, unless it is no longer wanted.
    /// Without `buffers`, there was no room for it.
    fn land(
        self: Arc<Self>,
        link: &Arc<Link>,
        head: &Bytes,
        blob: &Arc<Blob>,
        buffers: Option<SmallVec<[Buffer; 2]>>,
    );
}

/// Where a frame is to go.
pub struct Landing {
    pub file: Arc<dyn Receiver>,
    pub blob: Arc<Blob>,
    /// Whether it is worth holding the link up for a moment, if there is no room.
    pub may_wait: bool,
    /// Whether its bytes are likely to be read or sent on at once.
    pub is_awaited: bool,
    /// Whether anybody has the file open.
    pub is_read: bool,
}
