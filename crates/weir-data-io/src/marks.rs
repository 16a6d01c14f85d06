//! The marks of incomplete files, which go ahead of their bytes on every link.
//!
//! The log has each mark too, but its news may reach a reader's node after the bytes do.

use std::collections::HashMap;

use futures_util::future::BoxFuture;
use parking_lot::RwLock;
use weir_core::{GenId, Mark};

type Listener = Box<dyn Fn(GenId, Mark) -> BoxFuture<'static, ()> + Send + Sync>;

/// Those of the generations that this node has bytes of.
#[derive(Default)]
pub struct Marks {
    known: RwLock<HashMap<GenId, Option<Mark>>>,
    listener: RwLock<Option<Listener>>,
}

impl Marks {
    pub fn get(&self, id: GenId) -> Option<Mark> {
        self.known.read().get(&id)?.clone()
    }

    /// Bytes that come behind a mark, and all else on their link, wait until `listener` has dealt with it.
    /// It may be told of one mark many times, and be dropped midway. It takes the place of any earlier one.
    pub fn listen(&self, listener: Listener) {
        *self.listener.write() = Some(listener);
    }

    pub(crate) fn add(&self, id: GenId, mark: &Mark) {
        Mark::add(self.known.write().entry(id).or_default(), mark);
    }

    pub(crate) async fn announce(&self, id: GenId, mark: Mark) {
        let told = self.listener.read().as_ref().map(|listener| listener(id, mark));
        if let Some(told) = told {
            told.await;
        }
    }

    pub(crate) fn forget(&self, id: GenId) {
        self.known.write().remove(&id);
    }
}
