//! Files whose rule may be met after their task has ended.

use crate::*;

const RULES: &str = r#"files = [
    { path = "*.dat", writer = "w", readers = ["r"], commit = { after = ["{1}.done"] } },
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
