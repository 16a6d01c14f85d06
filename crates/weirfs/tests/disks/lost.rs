//! Most of a group's disks are wiped.

use super::*;

#[track_caller]
fn assert_waits_until_the_loss_is_accepted(cluster: &Cluster) {
    let refused = cluster.weir(&["up"]);
    assert!(refused.stderr.contains("weir up --accept-loss"), "{refused}");
    wait_problem(cluster, "may lack commits");
    assert!(cluster.status().nodes.iter().all(|node| node.state == "joining"));
    cluster.weir(&["up", "--accept-loss"]).succeeds();
    assert_eq!(cluster.task(0, "r", "ls d0").succeeds(), "deleted\nrewritten\n");
}

#[test]
fn a_log_that_missed_changes_is_not_served_until_the_operator_accepts_that() {
    let cluster = nodes(3).start();
    cluster.task(2, "w", MAKE).succeeds();
    cluster.stop(2);
    cluster.task(0, "w", CHANGE).succeeds();
    down(&cluster);
    [0, 1].into_iter().for_each(|node| erase(&cluster, node));
    assert_waits_until_the_loss_is_accepted(&cluster);
}

#[test]
fn nor_is_a_whole_cluster_from_a_backup() {
    let cluster = nodes(3).start();
    cluster.task(2, "w", MAKE).succeeds();
    down(&cluster);
    (0..3).for_each(|node| back_up(&cluster, node));
    up(&cluster);
    cluster.task(0, "w", CHANGE).succeeds();
    down(&cluster);
    (0..3).for_each(|node| restore(&cluster, node));
    assert_waits_until_the_loss_is_accepted(&cluster);
}

#[test]
fn a_node_that_is_gone_for_good_is_drained_from_a_catalog_that_waits_for_it() {
    let cluster = nodes(5).start();
    cluster.task(0, "w", "mkdir before").succeeds();
    down(&cluster);
    (2..5).for_each(|node| erase(&cluster, node));
    (0..4).for_each(|node| cluster.spawn_node(node, &[]));
    wait_problem(&cluster, "for n5");
    // Whether the two logs that are left have the servers' last entries is a matter of chance.
    let drain = cluster.spawn_weir(&["drain", "--force", "n5"]);
    cluster.wait_status("n5 to be given up", |status| {
        status.nodes[0].state == "up" || status.more["problems"].to_string().contains("accept-loss")
    });
    cluster.weir(&["up", "--node", "n1", "--accept-loss"]).succeeds();
    drain.succeeds();
    assert_eq!(cluster.task(0, "r", "ls").succeeds(), "before\n");
}
