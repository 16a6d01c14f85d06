//! Several nodes in one process, on loopback, with no mounts.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use futures_util::future::join_all;
use weir_core::{DirId, Meta, NodeId, Over, Shape};
use weir_net::{Cluster, NodeSpec, Settings};
use weir_node::{Node, Writer};

pub const META: Meta = Meta { mode: 0o640, atime_ns: 0, mtime_ns: 0, ctime_ns: 0 };

pub fn cluster(dir: &Path, nodes: u16, rules: &str) -> Cluster {
    // An address of its own in 127/8, so that clusters side by side never want the same port.
    let [a, b, c, ..] = RandomState::new().hash_one(()).to_le_bytes();
    let node = |id: u16| NodeSpec {
        id: NodeId(id),
        name: format!("n{id}"),
        address: format!("127.{}.{b}.{}:{}", a % 250 + 1, c % 250 + 1, 9000 + id),
        mount: "unused".into(),
        data_dir: format!("n{id}").into(),
        rack: None,
    };
    let settings = Settings {
        memory_bytes: 64 << 20,
        spill_bytes: 256 << 20,
        encryption: true,
        timeout_ms: Settings::DEFAULT_TIMEOUT_MS,
        shards: 4,
        prefault: false,
        map_memory: false,
    };
    Cluster::create(dir, settings, (0..nodes).map(node).collect(), rules.into()).unwrap()
}

/// Returns once every node serves and knows of all the others.
pub async fn start(cluster: &Cluster) -> Vec<Node> {
    join_all(cluster.nodes.iter().map(async |spec| {
        let node = Node::start(cluster.clone(), spec.id, weir_core::Levels::SPOKEN, |_, _| ())
            .await
            .unwrap();
        node.serving().await;
        let is_whole = |(): &()| node.roster(|all| all.staying().count()) == cluster.nodes.len();
        node.roster_changes().wait_for(is_whole).await.unwrap();
        node
    }))
    .await
}

pub async fn create(node: &Node, dir: DirId, name: &str) -> Writer {
    let shape = Shape { streamed: true, ..Shape::default() };
    node.create(dir, name.into(), shape, META, Over::Anything, None, 0, None).await.unwrap().0
}
