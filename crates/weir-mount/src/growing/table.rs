//! All the files that grow here.

use std::sync::Arc;

use dashmap::DashMap;
use weir_core::GenId;
use weir_node::Node;

use crate::eager::Eager;
use crate::growing::events::Events;
use crate::growing::file::{GrowingFile, GrowingFiles};
use crate::growing::unlogged::Unlogged;

impl GrowingFiles {
    pub fn new(
        node: &Node,
        eager: &Eager,
        unlogged: &Arc<Unlogged>,
        events: &Arc<Events>,
    ) -> Arc<Self> {
        let files = Arc::new(Self {
            node: node.clone(),
            runtime: tokio::runtime::Handle::current(),
            eager: eager.clone(),
            unlogged: unlogged.clone(),
            events: events.clone(),
            by_id: DashMap::new(),
            unlogged_sizes: DashMap::new(),
        });
        files.follow_catalog();
        files
    }

    pub fn get(&self, id: GenId) -> Option<Arc<GrowingFile>> {
        self.by_id.get(&id).map(|growing| growing.clone())
    }

    pub fn contains(&self, id: GenId) -> bool {
        self.by_id.contains_key(&id)
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub fn all(&self) -> Vec<Arc<GrowingFile>> {
        self.by_id.iter().map(|growing| growing.clone()).collect()
    }

    /// How much of a generation this node has shown to be safe, if the log may not know.
    pub fn safe_bytes(&self, id: GenId) -> Option<u64> {
        let growing = self.by_id.get(&id).map(|growing| growing.writer.progress().safe_bytes);
        growing.or_else(|| Some(*self.unlogged_sizes.get(&id)?))
    }
}
