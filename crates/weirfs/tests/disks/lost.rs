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
