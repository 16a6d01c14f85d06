//! A file that has met its rule is a result, though its commit is still on its way.

use super::*;

/// Rewrites `closed/a` outside `weir run`. That commits only
/// when it is on a disk, since the last version is.
fn rewrite(cluster: &Cluster, node: usize) {
    cluster
        .shell(node, "echo old >closed/a; $WEIR wait --saved closed/a; sync closed/a")
        .succeeds();
    cluster
        .shell(node, "head -c 100M /dev/urandom >$SCRATCH/new; cp $SCRATCH/new closed/a")
        .succeeds();
}

fn assert_saved(cluster: &Cluster) {
    let [copy, new] = [archive(cluster).join("closed/a"), cluster.scratch().join("new")];
    assert!(fs::read(copy).unwrap() == fs::read(new).unwrap(), "the copy is the old version");
}

#[test]
fn a_wait_with_no_path_covers_a_file_that_was_just_closed() {
    let cluster = cluster();
    for node in 0..3 {
        rewrite(&cluster, node);
        cluster.weir(&["wait", "--saved"]).succeeds();
        assert_saved(&cluster);
    }
}

#[test]
fn down_saves_a_file_that_was_just_closed() {
    let cluster = cluster();
    rewrite(&cluster, 1);
    cluster.weir(&["down"]).succeeds();
    assert_saved(&cluster);
}

#[test]
fn down_saves_the_files_whose_flag_has_just_come() {
    let rules = "files = [{ path = 'out/*', commit.after = 'done', save_to = 'results' }, { path = 'done', writer = 'flagger' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "for n in {1..2000}; do echo $n >out/$n; done").succeeds();
    cluster.shell(1, "touch done").succeeds();
    cluster.weir(&["down"]).succeeds();
    assert_eq!(contents(&archive(&cluster).join("out")).len(), 2000);
}

#[test]
fn a_file_that_was_just_closed_is_saved_though_another_node_deletes_it() {
    let cluster = cluster();
    for removal in ["$WEIR rm closed/a", "$WEIR rm -r closed; mkdir closed", "rm closed/a"] {
        rewrite(&cluster, 1);
        cluster.shell(2, removal).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        assert_saved(&cluster);
    }
}

#[test]
fn so_it_is_if_its_server_is_told_to_stop() {
    let cluster = cluster();
    for node in [0, 1, 2, 0, 1, 2] {
        rewrite(&cluster, node);
        cluster.stop(node);
        cluster.weir(&["wait", "--saved"]).succeeds();
        assert_saved(&cluster);
        cluster.restart();
        cluster.wait_healthy();
    }
}

#[test]
fn a_removal_makes_room_for_a_result_that_it_waits_for() {
    let cluster = start(Cluster::builder(WEIR, PIPELINE).memory("32MiB").spill("32MiB"));
    // Only the other two fill up.
    cluster.stop(0);
    let fill = |name: &str| {
        format!("for n in {{1..60}}; do head -c 2M /dev/urandom >closed/{name}$n; echo $n; done")
    };
    let filler = cluster.task(1, "fill", &fill("old"));
    weir_testkit::operator::wait_until_full(&cluster);
    filler.signal_group(weir_testkit::Signal::KILL);
    cluster.restart();
    let mut writer = cluster.task(0, "image", &fill("new"));
    writer.wait_for_output("1\n");
    weir_testkit::operator::wait_until_full(&cluster);
    let _removal = cluster.spawn_weir(&["rm", "-r", "closed"]);
    weir_testkit::wait_until("room", || !cluster.weir(&["ls", "closed/old1"]).status.success());
}
