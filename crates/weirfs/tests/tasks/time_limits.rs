//! A task that runs past its step's `time_limit` is fenced and then ended. Its waits do not count.

use std::time::Duration;

use crate::*;

fn rules(limit: &str) -> String {
    format!(
        r#"steps.w.time_limit = "{limit}"
        files = [
            {{ path = "in*", writer = "i", readers = ["w"], stream = true, keep = "until-read" }},
            {{ path = "out*", writer = "w", commit = "close" }},
        ]"#
    )
}

const OVERDUE: &str = "ran longer than its step's time_limit";

fn is_gone(cluster: &Cluster, note: &str) -> bool {
    let pid = std::fs::read_to_string(cluster.scratch().join(note)).unwrap();
    !std::fs::exists(format!("/proc/{}", pid.trim())).unwrap()
}

#[test]
fn a_handler_that_closes_its_file_and_exits_0_commits_and_frees_nothing() {
    let cluster = Cluster::start(WEIR, &rules("1h"));
    cluster.task(1, "i", "seq 1000 > in").succeeds();
    let line = "trap 'exec 3>&- || :; echo handled; exit 0' TERM
        exec 3> out; cat in >&3; echo paused; while :; do sleep 0.05; done";
    let task = paused(cluster.task(0, "w", line));
    apply(&cluster, &rules("200ms"));
    let ended = task.fails_with(OVERDUE);
    assert_eq!((ended.status.code(), &*ended.stdout), (Some(125), "paused\nhandled\n"));
    cluster.task(2, "r", "cat out").fails_with(EIO);
    assert!(!is_freed(&cluster, "in"));
    assert!(cluster.weir(&["retries"]).succeeds().contains(OVERDUE));
}

#[test]
fn processes_that_ignore_the_signal_or_outlast_the_command_are_ended_too() {
    let cluster = Cluster::start(WEIR, &rules("1h"));
    let tasks = [("deaf", "wait"), ("left", "exit 0")].map(|(id, then)| {
        let sleep = format!("cd /; trap '' TERM; setsid sleep 600 & echo $! > $SCRATCH/{id}");
        (id, paused(named(&cluster, 0, "w", id, &format!("{sleep}; echo paused; {then}"))))
    });
    apply(&cluster, &rules("200ms"));
    for (id, task) in tasks {
        task.fails_with(OVERDUE);
        assert!(is_gone(&cluster, id));
    }
}

/// Each wait alone is longer than the limit. The steady stream's are too short to leave the library.
#[test]
fn waits_for_a_name_for_bytes_and_for_room_do_not_count() {
    let cluster = Cluster::builder(WEIR, &rules("6s")).memory("64MiB").spill("0").start();
    let full = Cluster::builder(WEIR, &rules("6s")).memory("64MiB").spill("0").start();
    full.shell(0, "head -c 16M /dev/zero > ballast").succeeds();
    let stalled = full.task(
        0,
        "w",
        "for n in {1..99}; do test -e $SCRATCH/go || head -c 2M /dev/zero > out$n; done",
    );
    full.wait_status("a stall", |it| {
        let mut waits = it.more["waits"].as_array().unwrap().iter();
        waits.any(|wait| wait["seconds"].as_f64().unwrap() > 2.0)
    });
    let readers = ["in-late", "in-steady"]
        .map(|name| cluster.task(0, "w", &format!("dd if={name} bs=4096 status=none | wc -c")));
    let steady =
        "import os, time\nfor _ in range(1200): os.write(1, bytes(4096)); time.sleep(0.008)";
    cluster.task(0, "i", &format!("python3 -c '{steady}' > in-steady; echo > in-late")).succeeds();
    assert_eq!(readers.map(Running::succeeds), ["1\n", "4915200\n"]);
    touch(&full, "go");
    full.weir(&["rm", "ballast"]).succeeds();
    stalled.succeeds();
}

#[test]
fn a_pause_of_the_server_does_not_count() {
    let cluster = Cluster::builder(WEIR, &rules("6s")).arg("--timeout=60s").start();
    let task = paused(cluster.task(0, "w", &format!("{PAUSE}; echo whole > out")));
    cluster.pause(0);
    let mut task = resumed(task);
    assert!(weir_testkit::poll(Duration::from_secs(7), || task.try_wait()).is_none());
    cluster.resume(0);
    task.succeeds();
    assert_eq!(cluster.task(1, "r", "cat out").succeeds(), "whole\n");
}

#[test]
fn a_wait_behind_another_tasks_call_in_the_same_directory_does_not_count() {
    let cluster = Cluster::builder(WEIR, &rules("1h")).arg("--timeout=120s").start();
    let tasks = ["a", "b"].map(|name| {
        paused(cluster.task(0, "w", &format!("ln -s x {name}0; {PAUSE}; ln -s x {name}")))
    });
    apply(&cluster, &rules("2s"));
    (1..3).for_each(|node| cluster.pause(node));
    let tasks = tasks.map(resumed);
    std::thread::sleep(Duration::from_secs(12));
    (1..3).for_each(|node| cluster.resume(node));
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
}
