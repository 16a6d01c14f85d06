//! A copy that weir cannot make again stays, or is set aside.

use super::*;

#[test]
fn a_store_keeps_its_whole_copy_when_a_task_that_wrote_in_it_takes_it_away() {
    let cluster = with_stores("closed/*");
    for (store, taking) in [("closed/y", "rm -r $s"), ("closed/z", "mv $s other")] {
        cluster
            .task(0, "image", &format!("mkdir {store}; echo 1 | tee {store}/{{a,b}}"))
            .succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        let line = format!("s={store}; echo 2 > $s/a; echo 2 > $s/c; {taking}");
        cluster.task(1, "flag", &line).succeeds();
        assert_eq!(saved(&cluster, store), ["a: 1", "b: 1"]);
    }
}

#[test]
fn a_confirmed_copy_that_its_writer_removes_is_set_aside() {
    let cluster = cluster();
    cluster.task(0, "image", "echo 1 > closed/a").succeeds();
    cluster
        .task(1, "flag", "echo 2 >> closed/a; $WEIR wait --saved closed/a; rm closed/a")
        .succeeds();
    assert!(saved(&cluster, "closed").is_empty());
    assert_eq!(set_aside(&cluster, "closed/a"), [": 1\n2"]);
}

/// Runs a line for the `$disk` of each stopped node, and a place for its `$backup`.
fn on_disks(cluster: &Cluster, line: &str) {
    for node in 0..cluster.node_count() {
        let mut bash = cluster.command("bash");
        bash.env("disk", cluster.data_dir(node))
            .env("backup", cluster.scratch().join(node.to_string()));
        bash.args(["-ec", line]);
        cluster.spawn(bash).succeeds();
    }
}

/// The mount has version 1 of `out/a` again, after version 2 has been saved.
fn restored(was_saved: bool) -> Cluster {
    restored_after("echo 1 > out/a", "echo 2 > out/a", was_saved)
}

fn restored_after(first: &str, undone: &str, was_saved: bool) -> Cluster {
    let cluster = with_stores("out/z");
    if !was_saved {
        begin_outage(&cluster);
    }
    cluster.task(0, "image", first).succeeds();
    cluster.weir(&["down"]).succeeds();
    on_disks(&cluster, "cp -a --sparse=always $disk $backup");
    if !was_saved {
        end_outage(&cluster);
    }
    cluster.restart();
    cluster.task(0, "image", undone).succeeds();
    cluster.weir(&["down"]).succeeds();
    on_disks(&cluster, "rm -rf $disk $WEIR_CLUSTER/bookmarks; mv $backup $disk");
    cluster.restart();
    cluster
}

#[test]
fn a_backups_debt_sets_a_newer_copy_aside() {
    let cluster = restored(false);
    assert_eq!(saved(&cluster, "out"), ["a: 1"]);
    assert_eq!(set_aside(&cluster, "out/a"), [": 2"]);
}

#[test]
fn so_does_a_change_of_the_mode_or_time_of_a_backups_file() {
    for change in ["chmod -R g+w out", "touch out/a"] {
        let cluster = restored(true);
        cluster.shell(0, change).succeeds();
        assert_eq!(saved(&cluster, "out"), ["a: 1"]);
        assert_eq!(set_aside(&cluster, "out/a"), [": 2"]);
    }
}

#[test]
fn so_does_an_edit_of_a_backups_file_or_a_link_to_it() {
    for (change, left) in [
        ("truncate -s 2 out/a", "a: 1"),
        ("ln out/a other/a; rm out/a; ln other/a out/a", "a: 1"),
        ("mv out/a other; mv other/a out", "a: 1"),
        ("mv out/a other; echo 3 >>other/a; echo 4 >>other/a; mv other/a out", "a: 1\n3\n4"),
    ] {
        let cluster = restored(true);
        cluster.task(0, "edit", change).succeeds();
        assert_eq!(saved(&cluster, "out"), [left]);
        assert_eq!(set_aside(&cluster, "out/a"), [": 2"], "{change}");
    }
}

#[test]
fn a_new_file_that_is_made_from_a_backups_is_saved_over_the_newer_copy() {
    let cluster = restored(true);
    cluster.task(0, "edit", "mv out/a other; cat other/a >out/a").succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: 1"]);
    let found =
        [contents(&archive(&cluster).join("out")), set_aside(&cluster, "out/a")].concat().join(" ");
    let plain = weir_testkit::scripts::in_plain_folder(&cluster, "mkdir out archive; echo 1 >out/a; cp -a out backup; echo 2 >out/a; rsync -a out/ archive
        rm -r out; mv backup out; sed -i '' out/a; rsync -aI out/ archive; cd archive; grep -H . * | sed 's/:/: /'");
    weir_testkit::shared_limit(
        "chmod-after-a-restore-destroys-a-newer-result",
        [&*found, &plain],
        "a: 1",
    );
}

#[test]
fn a_change_that_saves_nothing_does_not_confirm_another_version() {
    let cluster = restored(true);
    for change in ["chmod u+w out/a", "touch -a out/a"] {
        cluster.shell(0, change).succeeds();
        assert_says(&cluster.weir(&["wait", "--saved", "out/a"]).fails(), "another version");
    }
}

#[test]
fn a_copy_of_the_same_size_and_time_passes_for_the_backups() {
    let write = |version| format!("echo {version} > out/a; touch -d @1700000000 out/a");
    let cluster = restored_after(&write(1), &write(2), true);
    assert_eq!(cluster.shell(0, "cat out/a").succeeds(), "1\n");
    assert_eq!(contents(&archive(&cluster).join("out")), ["a: 2"]);
    cluster.weir(&["wait", "--saved", "out/a"]).succeeds();
    let found = contents(&archive(&cluster).join("out")).concat();
    let plain = weir_testkit::scripts::in_plain_folder(
        &cluster,
        &format!(
            "mkdir out; {}; cp -a out backup; {}; rsync -a out/ archive
        rm -r out; mv backup out; rsync -a out/ archive; echo a: $(<archive/a)",
            write(1),
            write(2)
        ),
    );
    weir_testkit::shared_limit(
        "restored-backup-takes-a-copy-of-its-size-and-time",
        [&*found, &plain],
        "a: 2",
    );
}

#[test]
fn an_edit_after_a_plain_restart_sets_nothing_aside() {
    let cluster = cluster();
    cluster.task(0, "image", "echo 1 | tee out/{a,b}").succeeds();
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    cluster.task(0, "image", "echo 2 >>out/a; echo 2 >out/b").succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: 1\n2", "b: 2"]);
    assert!(set_aside(&cluster, "out").is_empty());
}

#[test]
fn a_stores_copy_keeps_the_names_that_a_backup_lacks() {
    let cluster = restored_after("mkdir out/z; echo 1 > out/z/a", "echo 2 > out/z/b", true);
    assert_says(&cluster.weir(&["wait", "--saved", "out/z"]).fails(), "out/z/b");
    assert_eq!(contents(&archive(&cluster).join("out/z")), ["a: 1", "b: 2"]);
}

#[test]
fn a_plain_stop_does_not_clear_the_way_for_a_discard() {
    let cluster = restored(true);
    assert_says(&cluster.weir(&["down"]).stderr, "another version of out/a");
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "nothing was discarded");
}

#[test]
fn a_cut_short_file_keeps_its_note_beside_a_like_long_name() {
    let (cluster, stem) = (cluster(), format!("out/{}", "x".repeat(245)));
    cluster.task(0, "image", &format!("echo half > {stem}1; false")).fails();
    cluster.weir(&["accept", &format!("{stem}1")]).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(0, "image", &format!("echo whole > {stem}2")).succeeds();
    assert!(saved(&cluster, "out").iter().any(|name| name.contains(".weir-cut-short")));
}
