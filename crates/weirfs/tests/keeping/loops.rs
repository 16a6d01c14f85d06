//! A script's loop of tasks that print into one file, which the script has opened.

use crate::*;

/// Sums `raw/1` to `raw/3` on node 1, with `redirect` after each command.
fn each(cluster: &Cluster, redirect: &str) -> String {
    let task = format!("$WEIR run --step cal --task $n --node {} -- wc -l raw/$n", cluster.name(1));
    format!("for n in 1 2 3; do {task} {redirect}; done")
}

fn with_inputs(more: &str) -> Cluster {
    let cluster = start(UNTIL_READ, " }, { path = 'all', writer = 'cal'", more);
    cluster.task(0, "ingest", "echo sky | tee raw/{1,2,3}").succeeds();
    cluster
}

#[test]
fn every_task_whose_row_has_failed_is_to_be_run_again() {
    let cluster = with_inputs("");
    cluster.shell(1, "echo header > all").succeeds();
    cluster.shell(1, &format!("exec >> all; {}; kill -9 $$", each(&cluster, ""))).fails();
    wait_until("all three are listed", || {
        cluster.weir(&["retries"]).succeeds().matches("wc -l").count() == 3
    });
    cluster.weir(&["salvage", "--restore", "all"]).succeeds();
    retry_all(&cluster, "").succeeds();
    assert_eq!(read(&cluster, "all").lines().count(), 4);
}

#[test]
fn a_repeat_keeps_the_input_of_a_row_that_commits_meanwhile() {
    let cluster = with_inputs("");
    let line = format!("exec 3> all; {}; {PAUSE}", each(&cluster, ">&3"));
    let job = paused(cluster.shell(1, &line));
    let repeat = paused(named(&cluster, 0, "cal", "2", &format!("{PAUSE}; cat raw/2 > again")));
    resumed(job).succeeds();
    wait_freed(&cluster, "raw/3");
    assert!(stays(&cluster, "raw/2"));
    resumed(repeat).succeeds();
}

#[test]
fn a_task_that_is_refused_at_once_fails_the_file_that_dash_has_opened_for_it() {
    let cluster = with_inputs("");
    let other = format!("--node {}", cluster.name(0));
    for (name, flags) in [("a", "--node none"), ("b", "--no-such-flag"), ("c", &other)] {
        let line = format!("dash -c '$WEIR run --step cal {flags} -- cat raw/1 > {name}; true'");
        cluster.shell(1, &line).succeeds();
        cluster.task(2, "look", &format!("cat {name}")).fails_with("Input/output error");
    }
}

#[test]
fn a_row_that_has_been_accepted_is_not_added_again() {
    let cluster = with_inputs("");
    cluster.shell(1, &format!("exec > all; {}; kill -9 $$", each(&cluster, ""))).fails();
    wait_until("all three are listed", || {
        cluster.weir(&["retries"]).succeeds().matches("wc -l").count() == 3
    });
    cluster.weir(&["accept", "all"]).succeeds();
    assert_eq!(cluster.weir(&["retries"]).succeeds().matches("--needs stdout").count(), 3);
}

#[test]
fn a_workers_log_keeps_no_input_of_an_attempt_that_has_an_output() {
    let cluster = with_inputs("");
    cluster.weir(&["finish", "ingest"]).succeeds();
    let job = "sh -c 'echo ran; cp raw/$0 cal/$0' {1}";
    let worker = format!("$WEIR work --step cal --node {} --each 'raw/*'", cluster.name(1));
    let line = format!("{{ {worker} -- {job}; echo paused >&3; read -r; }} | cat > log");
    let _job = paused(cluster.shell(1, &format!("exec 3>&1; {line}")));
    (1..=3).for_each(|nth| wait_freed(&cluster, &format!("raw/{nth}")));
}

#[test]
fn a_sinks_log_that_its_pipeline_has_only_inherited_or_has_for_errors_keeps_no_input() {
    let cluster = with_inputs("steps.cal.sink = true");
    let rows = each(&cluster, "");
    let line = format!("exec 3> log; {{ {rows}; {PAUSE}; }} | cat 2> errors");
    let _job = paused(cluster.shell(1, &line));
    (1..=3).for_each(|nth| wait_freed(&cluster, &format!("raw/{nth}")));
}

#[test]
fn nor_does_a_teed_log_of_a_worker_or_of_a_scripts_errors() {
    for is_worker in [true, false] {
        let cluster = with_inputs("steps.cal.sink = true");
        end_step(&cluster, "ingest");
        let worker = format!("$WEIR work --step cal --node {} --each 'raw/*'", cluster.name(1));
        let job = match is_worker {
            true => format!("{worker} -- wc {{}}"),
            false => each(&cluster, "2>&1"),
        };
        let line =
            format!("{{ until [ -e log ]; do sleep 0.02; done; {job}; {PAUSE}; }} | tee log");
        let _job = paused(cluster.shell(1, &line));
        (1..=3).for_each(|nth| wait_freed(&cluster, &format!("raw/{nth}")));
    }
}

#[test]
fn a_file_that_commits_at_its_size_frees_no_input_of_a_task_that_has_failed() {
    for end in ["exit 1", "kill -9 $$"] {
        let cluster = start_summing(", commit.bytes = 9");
        cluster.task(0, "ingest", "echo sky | tee raw/{a,b,c}").succeeds();
        let run = format!("$WEIR run --step cal --node {} -- sh -c", cluster.name(1));
        let failing = format!("{run} 'head -c 1 raw/b; {end}' || true");
        let line = format!("{{ {run} 'cat raw/a'; {failing}; {run} 'cat raw/c'; }} > sum");
        cluster.shell(1, &line).succeeds();
        wait_freed(&cluster, "raw/a");
        wait_freed(&cluster, "raw/c");
        assert_eq!(read(&cluster, "sum raw/b"), "sky\nssky\nsky\n", "{end}");
    }
}

#[test]
fn nor_of_one_that_fails_after_it_has_filled() {
    for status in [3, 0] {
        let cluster = start(UNTIL, ", commit.bytes = 4", "");
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        let task = format!("sh -c 'cat raw/a; read -r go; exit {status}'");
        let job = cluster
            .shell(1, &format!("{{ $WEIR run --node n2 --step cal -- {task}; true; }} > cal/a"));
        cluster.wait_state(1, "cal/a", "committed");
        cluster.task(0, "ingest", "echo sky > raw/b").succeeds();
        cluster.task(0, "cal", "cat raw/b > cal/b").succeeds();
        wait_freed(&cluster, "raw/b");
        assert!(!is_freed(&cluster, "raw/a"));
        assert_eq!(resumed(job).wait().status.code(), Some(status));
        match status {
            0 => wait_freed(&cluster, "raw/a"),
            _ => assert_eq!(read(&cluster, "raw/a"), "sky\n"),
        }
    }
}
