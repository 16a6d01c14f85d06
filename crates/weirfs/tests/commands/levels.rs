//! Holding a cluster at a level, and what those who do not speak its level are told.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use serde_json::json;
use weir_core::{Level, Levels};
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
fn a_hold_at_this_level_is_taken_and_one_below_it_is_refused_and_not_remembered() {
    let cluster = Cluster::builder(WEIR, "").arg(&format!("--max-level={NEW}")).start();
    cluster.task(0, "write", "seq 1000 > kept").succeeds();
    cluster.down();
    assert_eq!([0, 1, 2].map(|node| stored_level(&cluster, node)), [NEW; 3]);
    let said = cluster.weir(&["up", &format!("--max-level={}", OLD - 1)]).fails();
    assert_says(&said, &[&format!("cannot be held at level {}", OLD - 1)]);
    cluster.restart();
    assert_eq!(cluster.wait_healthy().more["level"], json!({ "cluster": NEW, "held_by": [] }));
    cluster.task(1, "read", "seq 1000 | cmp - kept").succeeds();
}

#[test]
fn a_node_or_command_of_the_last_release_is_refused() {
    let cluster = Cluster::start(WEIR, "");
    let folder = weir_net::Cluster::load(&cluster.folder()).unwrap();
    let levels = Levels { oldest: Level::BATCHES, newest: Level::SETTLED };
    for (me, lane) in [(None, Lane::Admin), (Some(folder.nodes[1].id), Lane::Catalog)] {
        let net = Net::speaking(&folder, me, levels).unwrap();
        let dialled = async { net.dial(folder.nodes[0].id, lane).await.map(drop) };
        let said = tokio::runtime::Runtime::new().unwrap().block_on(dialled).unwrap_err();
        assert_says(&said.to_string(), &["0.11.0", env!("CARGO_PKG_VERSION"), "weir down"]);
    }
    cluster.wait_healthy();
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
    let server = format!("server {}", Levels::SPOKEN);
    assert_says(&from(NEW + 1), &[&format!("speaks levels {} to", NEW + 1), &server]);
    assert_says(&answer(line.clone()), &["an earlier protocol", &server]);
}
