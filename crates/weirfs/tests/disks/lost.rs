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

#[test]
fn draining_most_voters_does_not_vouch_for_a_log_that_missed_changes() {
    let cluster = nodes(3).start();
    cluster.task(2, "w", MAKE).succeeds();
    cluster.stop(2);
    cluster.task(0, "w", CHANGE).succeeds();
    let wanted = cluster.task(0, "r", LOOK).succeeds();
    down(&cluster);
    cluster.spawn_node(2, &[]);
    cluster.wait_status("n3's server", |status| status.nodes[2].state == "joining");
    let drains = ["n1", "n2"].map(|name| cluster.spawn_weir(&["drain", "--force", name]));
    let status = cluster.wait_status("n3 to serve, or to say why not", |status| {
        status.nodes[2].state == "up" || status.more["problems"].to_string().contains("accept-loss")
    });
    assert_eq!(status.nodes[2].state, "joining");
    drop(drains);
    down(&cluster);
    up(&cluster);
    assert_eq!(cluster.task(2, "r", LOOK).succeeds(), wanted);
}

#[test]
fn nor_does_it_for_one_that_missed_a_change_of_voters() {
    let cluster = nodes(4).arg("--shards=1").start();
    cluster.task(0, "w", "ln -s monday latest").succeeds();
    cluster.kill(3);
    cluster.wait_status("three voters", |status| {
        let groups = status.more["catalog"]["groups"].as_array();
        status.more["catalog"]["settled"] == true
            && groups.is_some_and(|all| all.iter().all(|it| it["nodes"][3].is_null()))
    });
    cluster.stop(2);
    erase(&cluster, 2);
    cluster.task(0, "w", "ln -sfn tuesday latest").succeeds();
    cluster.kill_together(&[0, 1]);
    [2, 3].into_iter().for_each(|node| cluster.spawn_node(node, &[]));
    cluster.wait_status("two servers", |status| {
        status.nodes[2..].iter().all(|it| it.state == "joining")
    });
    let _drains = ["n1", "n2"].map(|name| cluster.spawn_weir(&["drain", "--force", name]));
    let status = cluster.wait_status("n4 to serve, or to say why not", |status| {
        status.nodes[3].state == "up" || status.more["problems"].to_string().contains("accept-loss")
    });
    assert_eq!(status.nodes[3].state, "joining");
}

/// With one shard, some of seven nodes hold no replica.
#[test]
fn disks_that_were_missing_when_the_cluster_started_empty_keep_their_files() {
    let cluster = nodes(7).arg("--shards=1").start();
    cluster.task(6, "w", MAKE).succeeds();
    let wanted = cluster.task(6, "r", LOOK).succeeds();
    down(&cluster);
    for node in 0..7 {
        back_up(&cluster, node);
        erase(&cluster, node);
    }
    up(&cluster);
    assert_eq!(cluster.task(0, "r", "ls").succeeds(), "");
    for node in (0..7).rev() {
        cluster.stop(node);
        restore(&cluster, node);
        let refused = cluster.weir(&["up", "--node", cluster.name(node)]);
        assert!(refused.stderr.contains("when the cluster started empty"), "{refused}");
    }
    fs::remove_dir_all(cluster.folder().join("bookmarks")).unwrap();
    up(&cluster);
    assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
}

/// The node that keeps its disk has the logs of only some shards.
#[test]
fn every_old_file_keeps_one_name_though_some_shards_lose_its_move() {
    let cluster = nodes(7).arg("--shards=8").start();
    let each = |command| format!("for i in $(seq 60); do {command} || exit; done");
    cluster.task(0, "w", &each("mkdir s$i d$i && echo $i > s$i/f")).succeeds();
    down(&cluster);
    let restored = [0, 1, 2, 4, 5, 6];
    restored.into_iter().for_each(|node| back_up(&cluster, node));
    up(&cluster);
    cluster.task(0, "w", &each("mv s$i/f d$i && { [ $i -gt 30 ] || rmdir s$i; }")).succeeds();
    down(&cluster);
    restored.into_iter().for_each(|node| restore(&cluster, node));
    cluster.weir(&["up", "--accept-loss"]).succeeds();
    let wanted = String::from_iter((1..=60).map(|it| format!("{it}\n")));
    cluster.wait_status("each file to be read once", |_| {
        cluster.task(0, "r", "find . -type f -exec cat {} + | sort -n").wait().stdout == wanted
    });
}

#[test]
fn a_cleaner_that_ignores_the_sticky_bit_deletes_saved_files() {
    let cluster = nodes(3).start();
    cluster.task(0, "w", "echo sky > a").succeeds();
    down(&cluster);
    for node in 0..3 {
        let mut cleaner = cluster.command("find");
        cleaner.arg(cluster.data_dir(node)).args(["-name", "*.segment", "-delete"]);
        cluster.spawn(cleaner).succeeds();
    }
    cluster.restart();
    cluster.task(0, "r", "cat a").fails_with("Input/output error");
    let found = weir_testkit::scripts::answer(cluster.task(0, "r", "cat a"));
    let plain = weir_testkit::scripts::in_plain_folder(
        &cluster,
        "echo sky >a; chmod +t a; find -type f -delete; cat a",
    );
    weir_testkit::shared_limit(
        "tmp-cleaning-deletes-saved-files",
        [&*found, &plain],
        "(exit status: 1)",
    );
}
