//! This node, as its files' decisions see it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_core::{GenId, Incarnation, NodeId};
use weir_data_logic::{Host, Node, Settings};
use weir_net::Net;
use weir_store::{Blob, Class, Room, Store};

use crate::catalog::Catalog;
use crate::link::{Link, Links};

pub struct Server {
    pub node: Node,
    pub store: Store,
    pub net: Net,
    pub catalog: Arc<dyn Catalog>,
    pub links: Arc<Links>,
    pub started_at: Instant,
}

impl Server {
    pub fn new(store: Store, net: Net, catalog: Arc<dyn Catalog>, links: Links) -> Self {
        let id = net.me().expect("a data plane runs on a node");
        let (memory_bytes, timeout) = (net.settings().memory_bytes, net.settings().timeout());
        let node = Node::new(Settings { id, memory_bytes, timeout });
        Self { node, store, net, catalog, links: Arc::new(links), started_at: Instant::now() }
    }
}

impl Host for Server {
    type Blob = Blob;
    type Link = Link;

    fn node(&self) -> &Node {
        &self.node
    }

    fn now(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn me(&self) -> Option<Incarnation> {
        self.catalog.me()
    }

    fn members(&self) -> Arc<[Incarnation]> {
        self.catalog.candidates()
    }

    fn racks(&self) -> Arc<weir_core::Racks> {
        self.catalog.racks()
    }

    fn second_holders(&self) -> Arc<[Incarnation]> {
        self.catalog.second_holders()
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.catalog.is_slow(node)
    }

    fn is_retired(&self, who: Incarnation) -> bool {
        self.catalog.is_retired(who)
    }

    fn is_member(&self, node: NodeId) -> bool {
        self.catalog.is_member(node)
    }

    fn link_to(&self, peer: NodeId) -> Arc<Link> {
        self.links.to(peer)
    }

    fn open_link(&self, peer: NodeId) -> Option<Arc<Link>> {
        self.links.any_with(peer)
    }

    fn load(&self, peer: NodeId) -> usize {
        self.links.load(peer)
    }

    fn is_suspect(&self, peer: NodeId) -> bool {
        self.links.is_suspect(peer)
    }

    fn room(&self) -> Room {
        self.store.room()
    }

    fn create(&self, id: GenId, class: Class) -> Arc<Blob> {
        if class == Class::Cache {
            self.store.detached(id, class)
        } else {
            self.store.create(id, class)
        }
    }

    fn discard(&self, id: GenId) {
        self.store.discard(id);
    }
}
