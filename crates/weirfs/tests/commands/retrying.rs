//! What a retry sees, and readers that wait for one.

use crate::*;

const RULES: &str = r#"
steps.w.tasks = 1
files = [{ path = "out/**", writer = "w", readers = ["r"] }]
directories = [{ path = "out", writer = "w", readers = ["r"], commit = "exit" }]
"#;

const EIO: &str = "Input/output error";

#[test]
fn only_the_retry_sees_failed_files_as_they_were_before() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo old | tee log kept moved").succeeds();
    named(&cluster, 0, "w", "1", "echo bad | tee -a new log kept moved gone; exit 1").fails();
    named(&cluster, 1, "w", "1", "exit 1").fails();

    let look = "echo *; cat log; stat -c %s kept; test ! -e new; echo ready; read -r";
    let write = "set -C; echo good > new; echo good >> log; mv moved there; mkdir gone; ls";
    let mut retry = named(&cluster, 1, "w", "1", &format!("{look}; {write}"));
    assert_eq!(retry.wait_for_output("ready"), "kept log moved\nold\n4\nready\n");
    for (node, path) in [(1, "new"), (1, "log"), (2, "log")] {
        named(&cluster, node, "w", "2", &format!("cat {path}")).fails_with(EIO);
        cluster.shell(node, &format!("cat {path}")).fails_with(EIO);
    }
    retry.send_line("");
    assert!(retry.succeeds().ends_with("ready\ngone\nkept\nlog\nnew\nthere\n"));
    assert_eq!(cluster.shell(2, "cat new log there").succeeds(), "good\nold\ngood\nold\n");
    assert_eq!(cluster.state(2, "kept").unwrap(), "failed");
}

#[test]
fn a_retry_finds_an_earlier_attempts_folder_unless_it_will_make_it_again() {
    let cluster = Cluster::start(WEIR, "");
    let line = "mkdir d; echo made; read -r; echo > d/f; exit 1";
    for node in [0, 1] {
        let mut attempt = named(&cluster, node, "w", "1", line);
        attempt.wait_for_output("made");
        assert_eq!(cluster.state(2, "d/f").is_some(), node == 1);
        attempt.send_line("");
        attempt.fails();
    }
    named(&cluster, 1, "w", "1", "test ! -e d/f; echo good > d/f").succeeds();
}

#[test]
fn a_task_with_the_same_command_that_ran_beside_it_is_no_retry() {
    let cluster = Cluster::start(WEIR, "");
    let line = "echo ready; read -r word; if [ $word = write ]; then echo > f; exit 1; fi; cat f";
    let [mut writer, mut twin] = [0, 1].map(|node| cluster.task(node, "w", line));
    twin.wait_for_output("ready");
    writer.send_line("write");
    writer.fails();
    twin.send_line("read");
    twin.fails_with(EIO);
}

/// A worker of a queue: its command line does not say which job it does.
fn worker(cluster: &Cluster, job: &str) -> Running {
    let mut worker = cluster.task(0, "w", "read -r job; eval \"$job\"");
    worker.send_line(job);
    worker
}

#[test]
fn a_worker_that_passed_for_a_retry_fails_if_it_went_by_what_only_a_retry_sees() {
    for job in ["cat part* > sum", "test -e part2 || echo none > sum", "cp old sum"] {
        let cluster = Cluster::start(WEIR, "");
        cluster.task(0, "first", "echo 1 | tee part1 old").succeeds();
        worker(&cluster, "echo 2 | tee part2 old; exit 1").fails();
        worker(&cluster, job).fails_with("--task");
        assert_eq!(cluster.state(1, "sum").unwrap(), "failed");
    }
}

#[test]
fn a_queues_failed_job_stays_failed_to_its_other_workers_until_one_does_it_again() {
    let cluster = Cluster::start(WEIR, "");
    worker(&cluster, "echo 1 > part1").succeeds();
    worker(&cluster, "mkdir d; echo bad | tee part2 d/2; exit 1").fails();
    assert_eq!(
        worker(&cluster, "mkdir -p d; echo 3 > d/3; echo part*").succeeds(),
        "part1 part2\n"
    );
    assert_eq!(cluster.weir(&["retries"]).succeeds().matches("weir run").count(), 1);
    worker(&cluster, "echo 2 >> part2; echo 2 >> d/2").succeeds();
    assert_eq!(cluster.shell(1, "cat part2 d/*").succeeds(), "2\n2\n3\n");
    assert_says(&cluster.weir(&["retries"]).succeeds(), &["No task has to be run again"]);

    worker(&cluster, "echo bad > part4; exit 1").fails();
    worker(&cluster, "test -e part4 || echo none").fails_with("--task");
}

#[test]
fn a_worker_does_not_fail_for_a_folder_that_another_makes_again_before_it_can() {
    let cluster = Cluster::start(WEIR, "");
    worker(&cluster, "echo 1 > part1").succeeds();
    worker(&cluster, "mkdir d; echo bad > d/2; exit 1").fails();
    let mut slow = worker(&cluster, "test ! -d d; echo ready; read -r; test -d d; echo 3 > d/3");
    slow.wait_for_output("ready");
    worker(&cluster, "mkdir -p d; echo 4 > d/4").succeeds();
    slow.send_line("");
    slow.succeeds();
}

#[test]
fn a_retry_starts_clean_after_its_node_was_lost_and_can_remove_what_it_cannot_see() {
    let cluster = Cluster::start(WEIR, "");
    let line = "rm -rf tree; mkdir -p tree/a/b; echo $$ > tree/a/b/$$; echo one >> log; \
                echo ready; read -r";
    cluster.task(0, "w", line).wait_for_output("ready");
    cluster.kill(0);
    cluster.wait_state(1, "log", "failed");
    let mut retry = cluster.task(1, "w", line);
    retry.send_line("");
    retry.succeeds();
    assert_eq!(cluster.shell(2, "cat log; cat tree/a/b/* | wc -l").succeeds(), "one\n1\n");
    assert_eq!(cluster.status().files.failed, 0);
}

#[test]
fn a_task_that_writes_a_failed_tasks_file_again_takes_its_place() {
    let cluster = night();
    cluster.task(0, "calibrate", "echo bad > f; exit 1").fails();
    cluster.task(1, "calibrate", "echo other > g").succeeds();
    assert_says(&cluster.weir(&["status"]).succeeds(), &["troubled"]);
    cluster.task(1, "calibrate", "echo good > f").succeeds();
    assert_says(&cluster.weir(&["retries"]).succeeds(), &["No task has to be run again"]);
}

#[test]
fn a_reader_that_is_run_before_its_writers_retry_can_wait_for_it() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "1", "mkdir out; echo bad > out/a; exit 1").fails();
    let readers = [
        ("cat out/a", "good\n"),
        ("stat -c %s out/a", "5\n"),
        ("cat out/b", "good\n"),
        ("ls out", "a\nb\n"),
    ];
    let waiting = readers.map(|(line, wanted)| {
        task_with(&cluster, 1, "r", &["--task", "hasty"], line).fails_with(EIO);
        let mut reader = task_with(&cluster, 1, "r", &["--wait-for-retries"], line);
        reader.assert_blocked();
        (reader, wanted)
    });
    named(&cluster, 2, "w", "1", "echo good | tee out/a out/b").succeeds();
    for (reader, wanted) in waiting {
        assert_eq!(reader.succeeds(), wanted);
    }
}
