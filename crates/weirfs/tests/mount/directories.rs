//! Listing a ruled directory.

use crate::*;

#[test]
fn a_listed_readers_listing_waits_until_the_rule_fires() {
    let cluster = start();
    let mut readers = [0, 1].map(|node| cluster.task(node, "r", &python(LIST)));
    readers[1].assert_blocked();
    cluster.task(0, "w", "mkdir -p sets/a; cd sets/a; touch 1.dat other").succeeds();
    readers[1].assert_blocked();
    assert_eq!(cluster.shell(1, "ls sets/a").succeeds(), "1.dat\nother\n");
    cluster.task(1, "w", "touch sets/a/2.dat").succeeds();
    for reader in readers {
        assert_eq!(reader.succeeds(), "1.dat\n2.dat\nother\nend\n");
    }
    cluster.task(0, "w", "touch sets/a/3.dat").fails_with("not permitted");
}

const LIST: &str = r#"
    for entry in os.scandir("sets/a"): print(entry.name)
    print("end")"#;

#[test]
fn a_failed_member_gives_the_names_and_then_eio() {
    let cluster = start();
    cluster.task(0, "w", "mkdir -p sets/a; touch sets/a/1.dat").succeeds();
    let writer = half_written(&cluster, 0, "sets/a/2.dat");
    let mut reader = cluster.task(1, "r", &python(LIST));
    reader.assert_blocked();
    kill(writer);
    assert_eq!(reader.fails_with(EIO).stdout, "1.dat\n2.dat\n");
    cluster.task(2, "w", "echo again > sets/a/2.dat").succeeds();
    assert_eq!(cluster.task(1, "r", &python(LIST)).succeeds(), "1.dat\n2.dat\nend\n");
}

#[test]
fn a_streamed_listing_follows_commits_and_lets_the_same_mount_create() {
    let cluster = start();
    let list = python(&LIST.replace("sets", "flows"));
    let mut early = cluster.task(0, "r", &list);
    early.assert_blocked();
    cluster.task(0, "w", "mkdir -p flows/a; touch flows/a/z").succeeds();
    let writer = half_written(&cluster, 0, "flows/a/x");
    let mut late = cluster.task(1, "r", &list);
    late.wait_for_output("z\n");
    cluster.task(1, "w", "touch flows/a/y").succeeds();
    for reader in [&mut early, &mut late] {
        assert_eq!(reader.wait_for_output("y\n"), "z\ny\n");
    }
    finish(writer);
    assert_eq!([early.succeeds(), late.succeeds()], ["z\ny\nx\nend\n"; 2]);
}

#[test]
fn a_steps_end_fires_exit_and_ends_waits_that_cannot_be_met() {
    let cluster = start();
    let [mut fires, unfired, missing, written] =
        ["ls batch/", "ls short/", "cat a.once", "cat b.once"].map(|line| {
            cluster.task(
                1,
                "r",
                &line.replace(
                    "ls ",
                    "python3 -c 'import os, sys; print(*os.listdir(sys.argv[1]))' ",
                ),
            )
        });
    fires.assert_blocked();
    cluster.task(0, "once", "mkdir batch short; touch batch/a short/a; echo b > b.once").succeeds();
    assert_eq!((fires.succeeds(), written.succeeds()), ("a\n".into(), "b\n".into()));
    unfired.fails_with(EIO);
    missing.fails_with("No such file");
    wait_logged(&cluster, "has succeeded");
}

#[test]
fn a_streamed_listing_that_lags_keeps_a_member_that_is_being_written_again() {
    let cluster = start();
    cluster.task(0, "w", "mkdir -p flows/a").succeeds();
    let list = r#"
        entries = os.scandir("flows/a"); print("open"); input()
        print(*sorted(entry.name for entry in entries))"#;
    let mut reader = cluster.task(1, "r", &python(list));
    reader.wait_for_output("open");
    cluster.task(0, "w", "touch flows/a/{x,y,z}").succeeds();
    let writer = half_written(&cluster, 0, "flows/a/y");
    cluster.wait_state(1, "flows/a/y", "growing");
    reader.send_line("");
    assert_eq!(reader.succeeds(), "open\nx y z\n");
    finish(writer);
}

#[test]
fn a_fired_directory_takes_no_link_or_folder_that_its_readers_would_have_listed() {
    let cluster = start();
    let early = "mkdir -p sets/a batch/early; ln -s x sets/a/early.dat; touch sets/a/{1,2}.dat";
    cluster.task(0, "once", early).succeeds();
    cluster.task(1, "r", "ls sets/a batch").succeeds();
    for late in [
        "ln -s 1.dat sets/a/late.dat",
        "ln -s 1.dat sets/a/late; mv sets/a/late sets/a/late.dat",
        "mkdir batch/late",
        "mkdir batch/.late; mv batch/.late batch/late",
    ] {
        cluster.task(2, "w", late).fails_with("Operation not permitted");
    }
    cluster.task(2, "w", "mkdir -p batch/early/more sets/a/uncounted.dat batch/results").succeeds();
}
