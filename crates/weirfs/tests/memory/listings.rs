//! A reader lists its inputs while their writer waits for room.

use std::time::Duration;

use weir_testkit::{poll, wait_until};

use super::*;

const FILL: &str = "for n in {1..8}; do head -c 4M /dev/zero > raw$n; done";

fn rules(more: &str) -> String {
    format!(
        r#"steps.ingest.tasks = 1
        steps.sum.sink = true
        steps.image.sink = true
        steps.report.sink = true
        files = [
            {{ path = "raw*", writer = "ingest", readers = ["sum"], commit = "close", keep = "until-read" }},
            {more}
        ]"#
    )
}

#[test]
fn a_listing_fails_if_its_writer_needs_the_room_that_it_would_free() {
    let cluster = small(&rules(""), "0").start();
    let write =
        "for n in 1 2 3 4; do head -c 4M /dev/zero > raw$n; done; head -c 14M /dev/zero > log";
    let mut writer = cluster.task(0, "ingest", &format!("{write}; echo logged; read; echo > raw5"));
    wait_until_full(&cluster);
    cluster.task(1, "sum", "ls").fails_with("Resource deadlock avoided");
    assert_eq!(cluster.task(1, "sum", "cat raw{1..4} | wc -c").succeeds(), "16777216\n");
    writer.wait_for_output("logged");
    writer.send_line("");
    writer.succeeds();
}

#[test]
fn so_does_a_glob_and_status_says_what_to_add() {
    let cluster = small(&rules(""), "0").start();
    let writer = cluster.task(0, "ingest", FILL);
    wait_until_full(&cluster);
    // The shell drops the error of a glob, and `cat` then waits for a file called `raw*`.
    let glob = cluster.task(0, "sum", "cat raw*");
    cluster.task(1, "sum", "ls").fails_with("Resource deadlock avoided");
    glob.fails();
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("got EDEADLK") && status.contains("poll"), "{status}");
    (1..=8).for_each(|n| drop(cluster.task(1, "sum", &format!("cksum raw{n}")).succeeds()));
    writer.succeeds();
}

#[test]
fn so_does_one_whose_writer_waits_for_the_stalled_step() {
    let cal = r#"{ path = "cal/*", writer = "sum", readers = ["image"], commit = "close", keep = "until-read" }"#;
    let cluster = small(&rules(cal), "0").start();
    cluster.task(0, "sum", "mkdir cal; head -c 15M /dev/zero > cal/0").succeeds();
    let mut middle = cluster.task(2, "sum", "echo started; cksum raw2");
    middle.wait_for_output("started");
    let writer = cluster.task(0, "ingest", "head -c 12M /dev/zero > raw2");
    wait_until_full(&cluster);
    cluster.task(1, "image", "ls cal").fails_with("Resource deadlock avoided");
    cluster.task(1, "image", "cksum cal/0").succeeds();
    [writer, middle].into_iter().for_each(|task| drop(task.succeeds()));
}

#[test]
fn a_listing_with_nothing_to_free_fails_behind_a_stalled_writer() {
    let scans = r#"{ path = "scan/*", writer = "ingest", readers = ["sum"] }"#;
    let cluster = small(&rules(scans), "0").start();
    let writer = cluster.task(0, "ingest", &format!("mkdir scan; {FILL}; echo > scan/a"));
    wait_until_full(&cluster);
    // The shell drops the error of a glob, and `cat` then asks for a file called `*`.
    let glob = cluster.task(0, "sum", "cat scan/*");
    cluster.task(1, "sum", "ls scan").fails_with("Resource deadlock avoided");
    glob.fails();
    let why = cluster.weir(&["why", "scan"]).stdout;
    assert!(why.contains("held up by a full node") && why.contains("poll"), "{why}");
    wait_until("`weir status` to say so", || {
        let status = cluster.weir(&["status"]).stdout;
        status.contains("got EDEADLK") && status.contains("poll")
    });
    (1..=8).for_each(|n| drop(cluster.task(1, "sum", &format!("cksum raw{n}")).succeeds()));
    writer.succeeds();
}

#[test]
fn a_listing_waits_on_if_another_step_is_to_make_the_room() {
    let notes = r#"{ path = "notes/*", writer = "ingest", readers = ["report"], commit = "close", keep = "until-read" }"#;
    let cluster = small(&rules(notes), "0").start();
    let write = format!("mkdir notes; echo > notes/a; {FILL}; echo > notes/b");
    let writer = cluster.task(0, "ingest", &write);
    wait_until_full(&cluster);
    let mut report = cluster.task(1, "report", "ls notes");
    assert_waits_on(&mut report);
    (1..=8).for_each(|n| drop(cluster.task(1, "sum", &format!("cksum raw{n}")).succeeds()));
    writer.succeeds();
    assert_eq!(report.succeeds(), "a\nb\n");
}

#[test]
fn a_listing_waits_on_while_another_task_of_its_step_is_at_work() {
    let cluster = small(&rules(""), "0").start();
    let mut slow = cluster.task(2, "sum", "cksum raw{1..4}; echo read; read");
    let writer = cluster.task(0, "ingest", FILL);
    slow.wait_for_output("read");
    wait_until_full(&cluster);
    let mut lister = cluster.task(1, "sum", "echo raw[5-8]");
    assert_waits_on(&mut lister);
    slow.send_line("");
    [slow, writer].into_iter().for_each(|task| drop(task.succeeds()));
    assert_eq!(lister.succeeds(), "raw5 raw6 raw7 raw8\n");
}

/// Longer than a node waits where nothing else could make room.
fn assert_waits_on(lister: &mut Running) {
    let ended = poll(Duration::from_secs(14), || (!lister.is_running()).then_some(()));
    assert_eq!(ended, None, "{}", lister.stderr());
}
