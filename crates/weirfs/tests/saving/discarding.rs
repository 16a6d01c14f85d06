//! What a 0 from `weir down --discard` proves.

use super::*;

#[test]
fn a_discard_is_refused_once_after_every_server_has_died() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo sky > out/a").succeeds();
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    cluster.wait_healthy();
    cluster.kill_together(&[0, 1, 2]);
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "nothing was discarded");
    end_outage(&cluster);
    cluster.restart();
    cluster.wait_healthy();
    assert_eq!(saved(&cluster, "out"), ["a: sky"]);
    cluster.weir(&["down"]).succeeds();
    cluster.weir(&["down", "--discard"]).succeeds();
}

#[test]
fn a_discard_is_refused_once_in_a_folder_that_the_last_release_left() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo sky > out/a").succeeds();
    cluster.kill_together(&[0, 1, 2]);
    // 0.4.0 never made it.
    fs::remove_file(cluster.folder().join("may-lack-results")).unwrap();
    cluster.weir(&["down"]).succeeds();
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "nothing was discarded");
    assert!(cluster.data_dir(0).join("catalog").exists());
    cluster.weir(&["down", "--discard"]).succeeds();
    assert!(!cluster.data_dir(0).join("catalog").exists());
}

#[test]
fn a_discard_is_refused_while_a_results_holders_are_dead() {
    let cluster = start(Cluster::builder(WEIR, PIPELINE).nodes(5));
    begin_outage(&cluster);
    cluster.task(0, "image", "echo sky > out/a").succeeds();
    cluster.kill_together(&holders(&cluster, "out/a"));
    cluster.wait_status("a lost file", |status| status.files.more["lost"] == 1);
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "nothing was discarded");
}

#[test]
fn a_discard_drops_no_result_that_a_task_was_told_is_committed() {
    let cluster = cluster();
    let line = |node: usize| {
        let name = cluster.name(node);
        format!(
            "cd $SCRATCH; for ((n = 0; ; n++)); do
               $WEIR run --step image --node {name} -- sh -c 'echo a > $WEIR_MOUNT/out/$0' {name}-$n || exit 0
               echo {name}-$n
             done"
        )
    };
    let mut workers = [0, 1, 2].map(|node| cluster.shell(node, &line(node)));
    workers.iter_mut().for_each(|worker| drop(worker.wait_for_output("-3")));
    cluster.weir(&["down", "--discard"]).succeeds();
    for name in workers.map(Running::succeeds).concat().lines() {
        assert!(archive(&cluster).join("out").join(name).exists(), "{name} is not saved");
    }
}

#[test]
fn nothing_commits_once_a_discard_has_begun_to_count() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo a > out/a").succeeds();
    let mut late = cluster.task(1, "image", "echo b > out/b; echo written; cat");
    late.wait_for_output("written");
    let mut down = cluster.spawn_weir(&["down", "--discard"]);
    weir_testkit::wait_until("the count", || {
        down.stderr().contains("Waiting") || !down.is_running()
    });
    late.close_input();
    late.fails();
    down.fails();
}
