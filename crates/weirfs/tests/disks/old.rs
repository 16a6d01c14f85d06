//! Disks that are put back from a backup.

use super::*;

/// Node 0 has a backup from before a change, and node 1 has missed the change. All are stopped. The
/// bookmarks from the time of the backup are in the scratch folder, and so are links to their inodes.
fn two_are_behind() -> (Cluster, String) {
    let cluster = nodes(3).arg("--timeout=3s").start();
    cluster.task(0, "w", MAKE).succeeds();
    down(&cluster);
    back_up(&cluster, 0);
    run(&cluster, "cp", &["-a"], &[&cluster.folder().join("bookmarks"), &cluster.scratch()]);
    let inodes = cluster.scratch().join("inodes");
    run(&cluster, "cp", &["-al"], &[&cluster.folder().join("bookmarks"), &inodes]);
    up(&cluster);
    cluster.stop(1);
    cluster.task(2, "w", CHANGE).succeeds();
    let wanted = cluster.task(2, "r", LOOK).succeeds();
    down(&cluster);
    restore(&cluster, 0);
    (cluster, wanted)
}

#[test]
fn an_old_disk_does_not_elect_a_node_that_was_down() {
    let (cluster, wanted) = two_are_behind();
    // Comparing the logs is enough.
    drop(fs::remove_dir_all(cluster.folder().join("bookmarks")));
    up(&cluster);
    assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
}

#[test]
fn an_old_disk_and_a_node_that_was_down_wait_for_the_third() {
    let (cluster, wanted) = two_are_behind();
    assert_waits_for_the_third(&cluster, &wanted);
}

fn restore_bookmarks_too(flags: &[&str]) {
    let (cluster, wanted) = two_are_behind();
    run(&cluster, "cp", flags, &[&cluster.scratch().join("bookmarks"), &cluster.folder()]);
    assert_waits_for_the_third(&cluster, &wanted);
}

#[test]
fn so_they_do_if_all_bookmarks_are_put_back_as_new_files() {
    restore_bookmarks_too(&["-a", "--remove-destination"]);
}

#[test]
fn or_are_written_over_the_present_ones() {
    restore_bookmarks_too(&["-a"]);
}

/// Nothing that the two nodes can read is newer than the snapshot.
#[test]
fn a_rollback_of_the_clusters_folder_too_undoes_no_commit() {
    let (cluster, newest) = two_are_behind();
    let roll_back = format!(
        "cd $SCRATCH; cp -a bookmarks/. inodes; rm -r {0}; mv inodes {0}; mkdir plain; cd plain; {MAKE}",
        cluster.folder().join("bookmarks").display()
    );
    let plain = |line: &str| {
        let mut command = cluster.command("bash");
        command.args(["-ec", line]);
        cluster.spawn(command).succeeds()
    };
    plain(&roll_back);
    [0, 1].into_iter().for_each(|node| cluster.spawn_node(node, &[]));
    cluster.wait_status("the two to serve", |it| it.nodes[..2].iter().all(|it| it.state == "up"));
    let older = plain(&format!("cd $SCRATCH/plain; {LOOK}"));
    let found = cluster.task(1, "r", LOOK).succeeds();
    let answers = weir_testkit::Answers { right: newest, wrong: older };
    weir_testkit::known_bug("backup-with-its-bookmarks-undoes-commits", found, answers);
}

fn assert_waits_for_the_third(cluster: &Cluster, wanted: &str) {
    [0, 1].into_iter().for_each(|node| cluster.spawn_node(node, &[]));
    let status = cluster.wait_status("the two to serve, or to say why not", |status| {
        status.nodes[0].state == "up" || status.more["problems"].to_string().contains("for n3")
    });
    assert_eq!(status.nodes[0].state, "joining");
    up(cluster);
    assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
}

#[test]
fn two_old_disks_catch_up_from_a_node_that_runs() {
    let cluster = nodes(3).start();
    cluster.task(2, "w", MAKE).succeeds();
    down(&cluster);
    [0, 1].into_iter().for_each(|node| back_up(&cluster, node));
    up(&cluster);
    cluster.task(2, "w", CHANGE).succeeds();
    let wanted = cluster.task(2, "r", LOOK).succeeds();
    cluster.kill_together(&[0, 1]);
    [0, 1].into_iter().for_each(|node| restore(&cluster, node));
    up(&cluster);
    assert_eq!(cluster.task(0, "r", LOOK).succeeds(), wanted);
    cluster.assert_no_panic();
}

#[test]
fn a_disk_from_before_a_discard_counts_as_empty() {
    for keeps_bookmarks in [true, false] {
        let cluster = nodes(3).start();
        cluster.task(0, "w", MAKE).succeeds();
        // Each start raises the terms of the first night above those of the second.
        for _ in 0..3 {
            down(&cluster);
            up(&cluster);
        }
        down(&cluster);
        back_up(&cluster, 0);
        cluster.weir(&["down", "--discard"]).succeeds();
        up(&cluster);
        let second = "for d in e{0..7}; do mkdir $d; echo second > $d/file; done";
        cluster.task(1, "w", second).succeeds();
        let wanted = cluster.task(1, "r", "grep -H . */*").succeeds();
        down(&cluster);
        restore(&cluster, 0);
        if !keeps_bookmarks {
            drop(fs::remove_dir_all(cluster.folder().join("bookmarks")));
        }
        // The old disk is the first that node 1 meets.
        [0, 1].into_iter().for_each(|node| cluster.spawn_node(node, &[]));
        cluster.wait_status("two servers", |it| it.nodes[..2].iter().all(|it| it.state != "down"));
        up(&cluster);
        assert_eq!(cluster.task(0, "r", "grep -H . */*").succeeds(), wanted);
    }
}

/// All disks go back to a backup and get a change, which gives the files that are returned. Then node 2 starts
/// with its disk from the time that was undone, in which `first_start` had started the cluster.
fn bring_an_undone_disk(first_start: impl FnOnce(&Cluster)) -> (Cluster, String) {
    let cluster = nodes(3).start();
    cluster.task(0, "w", MAKE).succeeds();
    down(&cluster);
    (0..3).for_each(|node| back_up(&cluster, node));
    first_start(&cluster);
    // Each start raises the terms above those that follow the restore.
    for _ in 0..3 {
        up(&cluster);
        cluster.task(0, "w", "for d in d?; do echo undone > $d/rewritten; done").succeeds();
        down(&cluster);
    }
    let undone = cluster.scratch().join("undone");
    run(&cluster, "cp", &["-a", "--sparse=always"], &[cluster.data_dir(2), &undone]);
    (0..3).for_each(|node| restore(&cluster, node));
    fs::remove_dir_all(cluster.folder().join("bookmarks")).unwrap();
    up(&cluster);
    cluster.task(0, "w", CHANGE).succeeds();
    let wanted = cluster.task(0, "r", LOOK).succeeds();
    down(&cluster);
    erase(&cluster, 2);
    fs::rename(undone, cluster.data_dir(2)).unwrap();
    cluster.restart();
    (cluster, wanted)
}

#[test]
fn a_disk_from_an_undone_time_counts_as_old_though_the_clocks_have_gone_back() {
    let (cluster, wanted) = bring_an_undone_disk(|cluster| {
        fs::remove_dir_all(cluster.folder().join("bookmarks")).unwrap();
        let ahead = "FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 faketime -m -f +1d";
        weir_testkit::scripts::script(cluster, &format!("{ahead} \"$WEIR\" up")).succeeds();
        up(cluster);
        down(cluster);
    });
    let found = cluster.task(2, "r", LOOK).wait().stdout == wanted;
    let answers = weir_testkit::Answers { right: true, wrong: false };
    weir_testkit::known_bug("disk-from-an-undone-history-takes-over", found, answers);
}

#[test]
fn a_disk_from_the_time_that_a_restore_has_undone_counts_as_old() {
    let (cluster, wanted) = bring_an_undone_disk(|_| ());
    cluster.wait_healthy();
    assert_eq!(cluster.task(2, "r", LOOK).succeeds(), wanted);
    // Its own replicas must have the same.
    cluster.wait_status("repair", |status| status.files.under_replicated == 0);
    cluster.kill(0);
    cluster.task(1, "w", "for d in d?; do mkdir $d/later; rmdir $d/later; done").succeeds();
    cluster.kill(1);
    up(&cluster);
    assert_eq!(cluster.task(2, "r", LOOK).succeeds(), wanted);
    cluster.assert_no_panic();
}

#[test]
fn a_sound_majority_comes_up_without_a_node_that_is_dead() {
    let cluster = nodes(3).arg("--timeout=3s").start();
    cluster.task(0, "w", MAKE).succeeds();
    let wanted = cluster.task(0, "r", LOOK).succeeds();
    down(&cluster);
    [0, 1].into_iter().for_each(|node| cluster.spawn_node(node, &[]));
    [0, 1].into_iter().for_each(|node| cluster.wait_up(node));
    assert_eq!(cluster.task(0, "r", LOOK).succeeds(), wanted);
}
