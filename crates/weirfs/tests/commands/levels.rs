//! Holding a cluster at a level, and what those who do not speak its level are told.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use serde_json::json;
use weir_core::Levels;
use weir_net::{Lane, Net};

use super::*;

const OLD: u32 = Levels::SPOKEN.oldest.0;
const NEW: u32 = Levels::SPOKEN.newest.0;

/// The format in the header of a node's log.
fn stored_level(cluster: &Cluster, node: usize) -> u32 {
    let log = std::fs::read(cluster.data_dir(node).join("catalog/catalog.log")).unwrap();
    u32::from_le_bytes(log[8..12].try_into().unwrap())
}

#[test]
fn a_hold_is_remembered_and_keeps_the_logs_readable_for_the_last_release() {
    let cluster = Cluster::builder(WEIR, "").arg(&format!("--max-level={OLD}")).start();
    cluster.task(0, "write", "seq 1000 > kept").succeeds();
    cluster.down();
    assert_eq!([0, 1, 2].map(|node| stored_level(&cluster, node)), [OLD; 3]);
    cluster.restart();
    let held = json!({ "cluster": OLD, "held_by": ["n1", "n2", "n3"] });
    assert_eq!(cluster.wait_healthy().more["level"], held);
    assert_says(&cluster.weir(&["status"]).succeeds(), &[&format!("stays at level {OLD}")]);

    cluster.down();
    cluster.weir(&["up", &format!("--max-level={NEW}")]).succeeds();
    cluster.restart();
    assert_eq!(cluster.wait_healthy().more["level"], json!({ "cluster": NEW, "held_by": [] }));
    cluster.task(1, "read", "seq 1000 | cmp - kept").succeeds();
    cluster.down();
    assert_eq!([0, 1, 2].map(|node| stored_level(&cluster, node)), [NEW; 3]);
    assert_says(&cluster.weir(&["up", "--max-level=3"]).fails(), &["cannot be held at level 3"]);
}

#[test]
fn a_node_that_comes_back_below_the_level_stops_and_says_why_with_its_disk_or_without() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(2, "write", "seq 1000 > kept").succeeds();
    for end in [Cluster::stop, Cluster::wipe] {
        end(&cluster, 2);
        let said = cluster.weir(&["node", "--name=n3", &format!("--max-level={OLD}")]).fails();
        assert_says(&said, &[&format!("risen to level {NEW}"), &format!("only level {OLD}")]);
        cluster.restart();
        cluster.wait_healthy();
        cluster.task(2, "read", "seq 1000 | cmp - kept").succeeds();
    }
}

#[test]
fn a_hold_that_comes_after_the_rise_is_refused_and_not_remembered() {
    let cluster = Cluster::start(WEIR, "");
    let hold = || {
        let said = cluster.weir(&["up", &format!("--max-level={OLD}")]).fails();
        assert_says(&said, &[&format!("risen to level {NEW}")]);
    };
    cluster.down();
    hold();
    cluster.restart();

    // As on a host that has none of the disks, only the servers can tell.
    cluster.wait_healthy();
    let folder = weir_net::Cluster::load(&cluster.folder()).unwrap();
    let mut diskless = folder.clone();
    diskless.nodes.iter_mut().for_each(|node| _ = node.data_dir.set_extension("absent"));
    diskless.save().unwrap();
    hold();
    folder.save().unwrap();
    cluster.down();
    cluster.restart();
    assert_eq!(cluster.wait_healthy().more["level"], json!({ "cluster": NEW, "held_by": [] }));
}

#[test]
fn a_command_is_served_until_the_cluster_has_left_its_level_behind() {
    let cluster = Cluster::builder(WEIR, "").arg(&format!("--max-level={OLD}")).start();
    let call = || {
        let folder = weir_net::Cluster::load(&cluster.folder()).unwrap();
        let levels = Levels::up_to(Levels::SPOKEN.oldest).unwrap();
        let net = Net::speaking(&folder, None, levels).unwrap();
        let dialled = async { net.dial(folder.nodes[0].id, Lane::Admin).await.map(drop) };
        tokio::runtime::Runtime::new().unwrap().block_on(dialled)
    };
    call().unwrap();
    cluster.down();
    cluster.weir(&["up", &format!("--max-level={NEW}")]).succeeds();
    assert_says(&call().unwrap_err().to_string(), &[&format!("risen to level {NEW}")]);
}

#[test]
fn the_task_socket_attends_to_an_adjacent_release_and_tells_any_other_why_not() {
    let cluster = Cluster::start(WEIR, "");
    let data_dir = std::fs::File::open(cluster.data_dir(0)).unwrap();
    let answer = |line: serde_json::Value| {
        let path = format!("/proc/self/fd/{}/control.sock", data_dir.as_raw_fd());
        let mut socket = UnixStream::connect(path).unwrap();
        writeln!(socket, "{line}").unwrap();
        BufReader::new(socket).lines().next().unwrap().unwrap()
    };
    let line = json!({ "patterns": ["a"] });
    let from = |oldest: u32| {
        answer(json!({ "levels": { "oldest": oldest, "newest": oldest + 1 }, "line": line }))
    };
    for oldest in [OLD - 1, OLD, NEW] {
        assert_says(&from(oldest), &["part of no task"]);
    }
    let server = format!("server levels {OLD} to {NEW}");
    assert_says(&from(NEW + 1), &[&format!("speaks levels {} to", NEW + 1), &server]);
    assert_says(&answer(line.clone()), &["an earlier protocol", &server]);
}
