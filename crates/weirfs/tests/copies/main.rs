//! When a copy may go: only once its user has removed the file, or its successor is as safe.

mod as_root;
mod confirmed;
mod damage;
mod draining;
mod kept;
mod on_disk;
mod overflow;
mod readers;
mod remains;
mod stopping;
mod three;

use serde_json::Value;
use weir_testkit::{Builder, Cluster, Running};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

fn cluster(nodes: usize, rules: &str) -> Builder {
    Cluster::builder(WEIR, rules).nodes(nodes)
}

/// Makes `$SCRATCH/data`.
fn make_data(cluster: &Cluster, bytes: usize) {
    cluster.shell(0, &format!("head -c {bytes} /dev/urandom > $SCRATCH/data")).succeeds();
}

/// Leaves every committed file on its holders' disks, and in nobody's memory.
fn save_all(cluster: &Cluster) {
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    cluster.wait_healthy();
}

/// Stops the cluster, and starts it again without the nodes that are `away`.
fn leave_out(cluster: &Cluster, away: &[usize]) {
    cluster.weir(&["down"]).succeeds();
    let others = (0..cluster.node_count()).filter(|node| !away.contains(node));
    let others = others.flat_map(|node| ["--node", cluster.name(node)]);
    cluster.weir(&Vec::from_iter(["up"].into_iter().chain(others))).succeeds();
    cluster.wait_status("the catalog", |status| {
        let up = status.nodes.iter().filter(|node| node.state == "up");
        up.count() + away.len() == cluster.node_count()
            && status.more["catalog"]["complete"] == true
    });
}

/// Kills every server that runs at one instant, and starts the cluster again.
fn crash_all(cluster: &Cluster) {
    cluster.kill_together(&Vec::from_iter(0..cluster.node_count()));
    cluster.weir(&["up"]).succeeds();
    cluster.wait_status("every node", |status| status.nodes.iter().all(|it| it.state == "up"));
}

/// Like [`Cluster::task`], with `--task id`.
fn attempt(cluster: &Cluster, node: usize, id: &str, line: &str) -> Running {
    let line = format!("cd \"$WEIR_MOUNT\"; {line}");
    let run = ["run", "--step", "w", "--node", cluster.name(node), "--task", id];
    cluster.spawn_weir(&[&run[..], &["--", "bash", "-eo", "pipefail", "-c", &line]].concat())
}

/// The nodes that the catalog lists for a file.
fn holders(cluster: &Cluster, path: &str) -> Vec<usize> {
    let listed: Value =
        serde_json::from_str(&cluster.weir(&["ls", "--json", path]).succeeds()).unwrap();
    let names = listed[0]["nodes"].as_array().cloned().unwrap_or_default();
    (0..cluster.node_count()).filter(|&node| names.contains(&cluster.name(node).into())).collect()
}
