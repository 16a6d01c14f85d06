//! The marks of incomplete files, which go ahead of their bytes on every link.
//!
//! The log has each mark too, but its news may reach a reader's node after the bytes do.

use std::collections::HashMap;
use std::sync::OnceLock;

use futures_util::future::BoxFuture;
use parking_lot::RwLock;
use weir_core::{GenId, Mark};

type Listener = Box<dyn Fn(GenId, Mark) -> BoxFuture<'static, ()> + Send + Sync>;

/// Those of the generations that this node has bytes of.
#[derive(Default)]
pub struct Marks {
    known: RwLock<HashMap<GenId, Option<Mark>>>,
    listener: OnceLock<Listener>,
}

impl Marks {
    pub fn get(&self, id: GenId) -> Option<Mark> {
        self.known.read().get(&id)?.clone()
    }

    /// Bytes that come behind a mark, and all else on their link, wait until `listener` has dealt with it.
    /// It may be told of one mark many times, and be dropped midway.
    pub fn listen(&self, listener: Listener) {
        assert!(self.listener.set(listener).is_ok(), "a node has one mount");
    }

    pub(crate) fn add(&self, id: GenId, mark: &Mark) {
        Mark::add(self.known.write().entry(id).or_default(), mark);
    }

    pub(crate) async fn announce(&self, id: GenId, mark: Mark) {
        if let Some(listener) = self.listener.get() {
            listener(id, mark).await;
        }
    }

    pub(crate) fn forget(&self, id: GenId) {
        self.known.write().remove(&id);
    }
}
