//! Files whose rule may be met after their task has ended.

use crate::*;

const RULES: &str = r#"files = [
    { path = "*.dat", writer = "w", readers = ["r"], commit = { after = ["{1}.done"] } },
    { path = "*/data", writer = "w", readers = ["r"], commit = { after = ["{1}/head"] } },
    { path = "*.thrice", writer = "w", readers = ["r"], commit = { closes = 3 } },
    { path = "*.done", writer = "w", commit = "exit" },
    { path = "*/head", writer = "flagger" },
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
        named(&cluster, node, "w", name, &format!("rm {name}; {line}")).succeeds();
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
fn a_file_fails_with_any_task_that_wrote_it_and_so_do_the_others() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "0", "echo 0 >> a.dat").succeeds();
    named(&cluster, 0, "w", "1", "echo 1 >> a.dat; exit 1").fails();
    for node in [0, 1] {
        named(&cluster, node, "w", "1", "echo 1 >> a.dat; : > a.done").fails_with(EIO);
    }
    wait_until("both tasks to be listed", || awaited(&cluster) == 2);
    assert_eq!(cluster.weir(&["salvage", "a.dat", "-"]).succeeds(), "0\n1\n");
}

#[test]
fn a_retry_gets_an_error_at_once_from_what_its_failed_attempt_had_closed() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "1", "touch a.dat; echo 1 >> a.dat; exit 1").fails();
    for line in ["wc -l < a.dat", "touch a.dat; echo 1 >> a.dat"] {
        named(&cluster, 0, "w", "1", &format!("{line}; : > a.done")).fails_with(EIO);
    }
}

#[test]
fn the_readers_of_a_writer_that_dies_between_its_closes_get_an_error() {
    let cluster = Cluster::start(WEIR, RULES);
    let writer = paused(cluster.task(0, "w", &format!("echo 1 > a.thrice; {PAUSE}")));
    let mut readers =
        [(1, "r"), (2, "audit")].map(|(node, step)| cluster.task(node, step, "cat a.thrice"));
    readers.iter_mut().for_each(|reader| reader.assert_blocked());
    writer.signal(weir_testkit::Signal::KILL);
    readers.into_iter().for_each(|reader| _ = reader.fails_with(EIO));
}

/// Has a task open `paths`, run `last` and die while nothing can be logged. `meanwhile` follows its death.
fn kill_before_any_commit(cluster: &Cluster, paths: &[&str], last: &str, meanwhile: impl FnOnce()) {
    let open = |(path, fd)| format!("exec {fd}>{path}; echo x >&{fd}; ");
    let opens = String::from_iter(paths.iter().zip(3..).map(open));
    let line = format!("echo x >witness; {opens}{PAUSE}; {last}; kill -9 $$");
    let writer = paused(cluster.task(0, "w", &line));
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    let writer = resumed(writer);
    let is_failure = |line: &str| line.contains("witness (") && line.contains("has failed");
    wait_until("the task's end to be seen", || cluster.logs().lines().any(is_failure));
    meanwhile();
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    writer.fails();
}

#[test]
fn a_closed_file_commits_after_a_closed_flag_though_its_task_is_killed_at_once() {
    let rules = "files = [{ path = 'flag', writer = 'w', commit = 'close' },
        { path = 'data', writer = 'w', commit.after = 'flag' }, { path = 'index', commit.after = ['flag', 'data'] }]";
    let cluster = Cluster::start(WEIR, rules);
    kill_before_any_commit(&cluster, &["flag", "data", "index"], "exec 3>&- 4>&- 5>&-", || ());
    assert_eq!(cluster.task(1, "r", "cat flag data index").succeeds(), "x\nx\nx\n");
}

#[test]
fn a_closed_flag_saves_no_file_that_lacked_more_when_its_task_was_killed() {
    let rules = "files = [{ path = '{flag,late}', writer = 'w', commit = 'close' },
        { path = 'open', writer = 'w', commit.after = 'flag' },
        { path = 'behind-open', commit.after = ['flag', 'open'] },
        { path = 'behind-exit', commit.after = ['flag', 'witness'] },
        { path = 'behind-late', commit.after = ['flag', 'late'] }, { path = 'witness', writer = 'flagger' }]";
    let cluster = Cluster::start(WEIR, rules);
    let mut other = paused(cluster.task(0, "o", &format!("exec 3>late; {PAUSE}; exec 3>&-")));
    let paths = ["flag", "behind-open", "behind-exit", "behind-late", "open"];
    kill_before_any_commit(&cluster, &paths, "exec 3>&- 4>&- 5>&- 6>&-", || other.send_line(""));
    other.succeeds();
    cluster.weir(&["wait", "flag", "late"]).succeeds();
    for path in &paths[1..] {
        cluster.wait_state(1, path, "failed");
    }
}

/// The flag's commit, and so the judging of the other file, waits for the paused nodes.
#[test]
fn an_append_waits_for_the_end_of_a_closed_file_whose_task_has_failed() {
    let rules = "files = [{ path = 'a', commit = { after = ['flag'] } }, { path = 'flag', writer = 'w', commit = 'close' }]";
    let cluster = Cluster::builder(WEIR, rules).arg("--timeout=60s").start();
    let line = format!("echo 1 > a; exec 3> flag; echo >&3; {PAUSE}; exec 3>&-; exit 1");
    let task = paused(cluster.task(0, "w", &line));
    let adder = paused(cluster.shell(0, &format!("ls a flag; {PAUSE}; echo 2 >> a")));
    (1..3).for_each(|node| cluster.pause(node));
    let mut task = resumed(task);
    task.assert_blocked();
    let mut adder = resumed(adder);
    adder.assert_blocked();
    (1..3).for_each(|node| cluster.resume(node));
    task.fails();
    adder.succeeds();
    assert_eq!(cluster.task(1, "look", "cat a").succeeds(), "1\n2\n");
}
