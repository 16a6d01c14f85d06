//! Files whose rule may be met after their task has ended.

use crate::*;

const RULES: &str = r#"files = [
    { path = "*.dat", writer = "w", readers = ["r"], commit = { after = ["{1}.done"] } },
    { path = "*/data", writer = "w", readers = ["r"], commit = { after = ["{1}/head"] } },
    { path = "*.thrice", writer = "w", readers = ["r"], commit = { closes = 3 } },
    { path = "*.done", writer = "w", commit = "exit" },
]"#;

#[test]
fn a_close_does_not_count_a_prerequisite_that_has_gone_since_the_open() {
    let cluster = Cluster::start(WEIR, RULES);
    for (name, undo) in [("a", ": > a.done"), ("b", "rm b.done")] {
        cluster.task(0, "w", &format!("echo old > {name}.dat; : > {name}.done")).succeeds();
        let line =
            format!("exec 3> {name}.dat; sleep 0.5; {undo}; echo half >&3; exec 3>&-; {PAUSE}");
        let task = paused(cluster.task(0, "w", &format!("{line}; exit 1")));
        let mut reader = cluster.task(1, "r", &format!("cat {name}.dat"));
        reader.assert_blocked();
        resumed(task).fails();
        cluster.weir(&["finish", "w", "--failed"]).succeeds();
        reader.fails_with(EIO);
        cluster.weir(&["reset"]).succeeds();
    }
}

#[test]
fn a_file_commits_once_the_prerequisite_that_went_is_back() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(0, "w", "echo old > a.dat; : > a.done").succeeds();
    cluster.task(0, "w", "{ sleep 0.5; rm a.done; echo new; } > a.dat; : > a.done").succeeds();
    assert_eq!(cluster.state(1, "a.dat").as_deref(), Some("committed"));
    assert_eq!(cluster.task(1, "r", "cat a.dat").succeeds(), "new\n");
}

#[test]
fn a_retry_does_not_append_to_what_its_failed_attempt_left_growing() {
    let cluster = Cluster::start(WEIR, RULES);
    for (name, node) in [("a.dat", 0), ("a.thrice", 0), ("b.dat", 1), ("b.thrice", 1)] {
        named(&cluster, 0, "w", name, &format!("echo 1 >> {name}; exit 1")).fails();
        let flag = name.replace(".dat", ".done").replace(".thrice", ".unused");
        let line = format!("for n in 1 2 3; do echo $n >> {name}; done; : > {flag}");
        named(&cluster, node, "w", name, &line).fails_with(EIO);
        named(&cluster, node, "w", name, &line).succeeds();
        assert_eq!(cluster.task(2, "r", &format!("cat {name}")).succeeds(), "1\n2\n3\n", "{name}");
    }
}

#[test]
fn a_retry_on_another_node_may_write_what_waits_for_its_flag() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "1", "echo half > a.dat; exit 1").fails();
    named(&cluster, 1, "w", "1", "echo whole > a.dat; : > a.done").succeeds();
    assert_eq!(cluster.task(2, "r", "cat a.dat").succeeds(), "whole\n");
}

#[test]
fn a_file_commits_though_its_folder_has_moved_with_its_prerequisite() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(0, "h", "mkdir s; : > s/head").succeeds();
    let line = format!("exec 3> s/data; sleep 1; {PAUSE}; echo whole >&3");
    let task = paused(cluster.task(0, "w", &line));
    cluster.task(1, "tidy", "mv s t").succeeds();
    resumed(task).succeeds();
    cluster.wait_state(2, "t/data", "committed");
}

#[test]
fn a_retry_writes_its_slice_again_beside_another_tasks() {
    let cluster = Cluster::start(WEIR, RULES);
    let slice = |nth: u8| format!("printf {nth} | dd of=a.dat conv=notrunc bs=1 seek={nth}");
    named(&cluster, 0, "w", "0", &slice(0)).succeeds();
    named(&cluster, 0, "w", "1", &format!("{}; exit 1", slice(1))).fails();
    named(&cluster, 1, "w", "1", &slice(1)).fails_with("busy");
    named(&cluster, 0, "w", "1", &format!("{}; : > a.done", slice(1))).succeeds();
    assert_eq!(cluster.task(2, "r", "cat a.dat").succeeds(), "01");
}

#[test]
fn a_retry_does_not_append_twice_to_a_file_that_a_successful_task_shares() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "0", "echo 0 >> a.dat").succeeds();
    named(&cluster, 0, "w", "1", "echo 1 >> a.dat; exit 1").fails();
    let retry = named(&cluster, 0, "w", "1", "echo 1 >> a.dat; : > a.done").wait();
    weir_testkit::known_bug("retry-appends-to-its-failed-attempt-under-after", || {
        if retry.status.success() {
            assert_eq!(cluster.task(2, "r", "cat a.dat").succeeds(), "0\n1\n");
        }
    });
}

#[test]
fn a_retry_that_reads_what_its_failed_attempt_left_growing_comes_to_an_end() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "1", "echo 1 > a.dat; exit 1").fails();
    let mut retry = paused(named(&cluster, 0, "w", "1", "echo paused; wc -l < a.dat; : > a.done"));
    weir_testkit::racing_bug("retry-hangs-reading-its-failed-attempts-after-file", || {
        let ended = weir_testkit::poll(std::time::Duration::from_secs(4), || retry.try_wait());
        assert!(ended.is_some(), "it still waits");
    });
}

#[test]
fn a_retry_does_not_append_twice_to_a_file_that_it_has_touched() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "1", "touch a.dat; echo 1 >> a.dat; exit 1").fails();
    let retry = named(&cluster, 0, "w", "1", "touch a.dat; echo 1 >> a.dat; : > a.done").wait();
    weir_testkit::known_bug("retry-appends-to-its-failed-attempt-under-after", || {
        if retry.status.success() {
            assert_eq!(cluster.task(2, "r", "cat a.dat").succeeds(), "1\n");
        }
    });
}
