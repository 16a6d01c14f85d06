//! Savers that are paused, and holders that are away.

use super::*;

#[test]
fn a_saver_that_wakes_after_its_successor_changes_nothing() {
    let cluster = start(Cluster::builder(WEIR, PIPELINE).nodes(4).arg("--shards=1"));
    let paused = saver(&cluster);
    begin_outage(&cluster);
    let line =
        "cd out; for name in {100..219}; do mkdir -p $name/E; echo a | tee $name/{a,b}; done";
    cluster.task((paused + 1) % 4, "image", line).succeeds();
    end_outage(&cluster);
    let began = std::time::Instant::now();
    while !archive(&cluster).join("out").exists() {
        assert!(began.elapsed() < weir_testkit::PATIENCE, "nothing was saved");
        std::thread::yield_now();
    }
    cluster.pause(paused);
    // It is to wake while it is still a member.
    weir_testkit::wait_until("its successor's copies", || {
        (100..220).filter(|name| archive(&cluster).join(format!("out/{name}/b")).exists()).count()
            > 80
    });
    cluster.resume(paused);
    cluster.wait_healthy();
    assert_eq!(saved(&cluster, "out").len(), 360);
    assert_eq!(set_aside(&cluster, "out"), [""; 0]);
}

/// Returns once the catalog lists no holder of `out/a`, which `save_to` lacks.
fn pause_the_holders() -> (Cluster, Vec<usize>, usize) {
    let cluster = start(Cluster::builder(WEIR, PIPELINE).nodes(5));
    begin_outage(&cluster);
    cluster.task(0, "image", "echo old > out/a").succeeds();
    let holders = holders(&cluster, "out/a");
    holders.iter().for_each(|&node| cluster.pause(node));
    cluster.wait_status("a lost file", |status| status.files.more["lost"] == 1);
    let other = (0..5).find(|node| !holders.contains(node)).unwrap();
    (cluster, holders, other)
}

#[test]
fn a_file_that_is_deleted_while_its_holders_are_away_is_saved() {
    let (cluster, holders, other) = pause_the_holders();
    cluster.task(other, "clean", "rm out/a").succeeds();
    end_outage(&cluster);
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "out/a were lost");
    holders.iter().for_each(|&node| cluster.resume(node));
    cluster.wait_healthy();
    assert_eq!(saved(&cluster, "out"), ["a: old"]);
}

#[test]
fn a_deleted_file_that_comes_back_after_its_successor_is_saved_aside() {
    let (cluster, holders, other) = pause_the_holders();
    cluster.task(other, "image", "rm out/a; echo new > out/a").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out"), ["a: new"]);
    holders.iter().for_each(|&node| cluster.resume(node));
    weir_testkit::wait_until("the old file", || {
        fs::read_dir(archive(&cluster).join(".weir-replaced/out/a")).is_ok_and(|it| it.count() == 1)
    });
    assert_eq!(saved(&cluster, "out"), ["a: new"]);
    assert_eq!(set_aside(&cluster, "out/a"), [": old"]);
}

#[test]
fn a_deleted_result_that_is_lost_is_counted_until_it_is_given_up() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo sky > out/a").succeeds();
    cluster.weir(&["rm", "out/a"]).succeeds();
    cluster.kill_together(&[0, 1, 2]);
    cluster.restart();
    end_outage(&cluster);
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "out/a were lost");
    assert!(!cluster.wait_status("a lost file", |status| status.files.more["lost"] == 1).healthy);
    cluster.weir(&["rm", "out/a"]).succeeds();
    cluster.wait_healthy();
    assert_eq!(saved(&cluster, ""), [""; 0]);
}

#[test]
fn removing_a_result_that_is_known_to_be_lost_clears_it() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/d; echo sky | tee out/{a,b,d/c}").succeeds();
    cluster.kill_together(&[0, 1, 2]);
    cluster.restart();
    cluster.wait_status("three lost files, and every node", |status| {
        status.files.more["lost"] == 3 && status.nodes.iter().all(|node| node.state == "up")
    });
    cluster.task(1, "clean", "rm out/a; rm -r out/d").succeeds();
    cluster.weir(&["rm", "out/b"]).succeeds();
    end_outage(&cluster);
    cluster.wait_healthy();
    assert_eq!(saved(&cluster, "out"), [""; 0]);
}

#[test]
fn a_cluster_that_is_restored_from_a_backup_does_not_take_a_later_version_for_its_own() {
    let cluster = cluster();
    let while_down = |line: &str| {
        cluster.weir(&["wait", "--saved"]).succeeds();
        cluster.weir(&["down"]).succeeds();
        let mut shell = cluster.command("bash");
        shell.args(["-ec", line]).current_dir(cluster.folder());
        cluster.spawn(shell).succeeds();
        cluster.restart();
        cluster.wait_healthy();
    };
    cluster.task(0, "image", "echo 1 | tee out/a out/b").succeeds();
    while_down("mkdir $SCRATCH/backup; cp -a . $SCRATCH/backup");
    cluster.task(0, "image", "echo 2 > out/a").succeeds();
    while_down("rm -r ./*; cp -a $SCRATCH/backup/. .");
    assert_eq!(cluster.task(1, "check", "cat out/a").succeeds(), "1\n");
    cluster.weir(&["wait", "--saved", "out/b"]).succeeds();
    for asked in [&["wait", "--saved", "out/a"][..], &["down", "--discard"]] {
        assert_says(&cluster.weir(asked).fails(), "another version of out/a");
    }
    cluster.restart();
    cluster.task(0, "image", "touch out/a").succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: 1", "b: 1"]);
}
