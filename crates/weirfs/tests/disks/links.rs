//! Nodes that disagree, or that one other cannot reach.

use super::*;

#[test]
fn a_node_with_another_timeout_is_refused_and_status_says_so() {
    let cluster = nodes(3).start();
    cluster.stop(2);
    let path = cluster.folder().join("cluster.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(&path, settings.replace("timeout_ms = 10000", "timeout_ms = 300000")).unwrap();
    cluster.spawn_node(2, &[]);
    wait_problem(&cluster, "disagree about the timeout");
    assert_eq!(cluster.status().nodes[2].state, "joining");
}
