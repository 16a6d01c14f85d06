//! Disks that are old, empty, full, dead or hung never change an answer.

mod full;
mod hung;
mod links;
mod lost;
mod old;
mod one_shard;
mod shared;

use std::fs;
use std::path::Path;

use weir_testkit::{Builder, Cluster};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// Makes files in enough folders to reach every shard.
const MAKE: &str = "for d in d{0..7}; do mkdir $d; echo old | tee $d/rewritten > $d/deleted; done";
const CHANGE: &str =
    "for d in d?; do echo new > $d/rewritten; rm $d/deleted; echo new > $d/made; done";
const LOOK: &str = "grep -H . d?/*";

fn nodes(count: usize) -> Builder {
    Cluster::builder(WEIR, "").nodes(count)
}

/// Runs a program on the test's own files.
#[track_caller]
fn run(cluster: &Cluster, program: &str, flags: &[&str], paths: &[&Path]) {
    let mut command = cluster.command(program);
    command.args(flags).args(paths);
    cluster.spawn(command).succeeds();
}

/// Copies the disk of a node that is stopped.
#[track_caller]
fn back_up(cluster: &Cluster, node: usize) {
    let backup = cluster.scratch().join(cluster.name(node));
    run(cluster, "cp", &["-a", "--sparse=always"], &[cluster.data_dir(node), &backup]);
}

#[track_caller]
fn restore(cluster: &Cluster, node: usize) {
    erase(cluster, node);
    fs::rename(cluster.scratch().join(cluster.name(node)), cluster.data_dir(node)).unwrap();
}

#[track_caller]
fn erase(cluster: &Cluster, node: usize) {
    fs::remove_dir_all(cluster.data_dir(node)).unwrap();
}

/// Every server is stopped afterwards, whatever the command makes of the nodes that were down.
#[track_caller]
fn down(cluster: &Cluster) {
    cluster.weir(&["down"]);
    cluster.kill_together(&Vec::from_iter(0..cluster.node_count()));
}

#[track_caller]
fn up(cluster: &Cluster) {
    cluster.restart();
    cluster.wait_healthy();
}

#[track_caller]
fn wait_problem(cluster: &Cluster, words: &str) {
    cluster.wait_status(words, |status| status.more["problems"].to_string().contains(words));
}

/// The node that leads each group, the root first.
fn leaders(cluster: &Cluster) -> Vec<usize> {
    let status = cluster.status();
    let groups = status.more["catalog"]["groups"].as_array().unwrap();
    let node = |name: &serde_json::Value| status.nodes.iter().position(|it| *name == *it.name);
    groups.iter().map(|group| node(&group["nodes"][0]).unwrap()).collect()
}
