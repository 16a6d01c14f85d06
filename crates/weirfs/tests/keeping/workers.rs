//! Every match ends in one way that the user can see, whoever starts its task.

use crate::*;

const KEPT: &str = "'until-deleted'";

#[test]
fn a_failed_repeat_by_hand_takes_the_matchs_success_back() {
    let cluster = start(KEPT, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a; echo sky > raw/b").succeeds();
    let worker = worker(&cluster, 1, "raw/*", CLEAR_AND_COPY);
    cluster.weir(&["wait", "cal/a", "cal/b"]).succeeds();
    named(&cluster, 2, "cal", "raw/a", "rm cal/a; touch $SCRATCH/removed; exit 1").fails();
    wait_touched(&cluster, "removed");
    assert_says(&ends(&cluster, worker, 0), &["2 tasks succeeded"]);
    assert_eq!(read(&cluster, "cal/a"), "sky\n");
}

#[test]
fn a_line_of_weir_retries_that_edits_its_match_makes_no_new_one() {
    let cluster = start(KEPT, "", "steps.cal.attempts = 1");
    cluster.task(0, "ingest", "echo 21 > raw/a").succeeds();
    let line = r#"test -e $SCRATCH/mended; value=$(< "$1"); echo $((2 * value)) > "$1""#;
    let worker = worker(&cluster, 1, "raw/*", line);
    wait_until("it to be given up", || {
        runs(&cluster) == 1 && step(&cluster, "cal").0 == "troubled"
    });
    touch(&cluster, "mended");
    retry_all(&cluster, "").succeeds();
    ends(&cluster, worker, 0);
    assert_eq!(read(&cluster, "raw/a"), "42\n");
}

#[test]
fn a_match_waits_for_a_restored_input_whose_retry_has_failed() {
    let rules = r#"
        files = [{ path = "raw*", writer = "ingest" }, { path = "gains", writer = "solve", readers = ["cal"] }]
        steps.solve.retry = "clean""#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "echo old > gains; touch raw1").succeeds();
    named(&cluster, 0, "solve", "1", "echo half > gains; exit 1").fails();
    named(&cluster, 0, "solve", "1", "exit 1").fails();
    cluster.weir(&["finish", "--failed", "solve"]).succeeds();
    let said = ends(&cluster, worker(&cluster, 1, "raw*", "cat gains"), 1);
    assert_says(&said, &["its input gains has failed"]);
    assert_eq!(runs(&cluster), 1);
}

#[test]
fn status_names_a_troubled_step_that_idle_workers_wait_for() {
    let cluster = start(KEPT, "", "steps.ingest.tasks = 3");
    named(&cluster, 0, "ingest", "a", "echo sky > raw/a").succeeds();
    let worker = worker(&cluster, 1, "raw/*", CLEAR_AND_COPY);
    cluster.weir(&["wait", "cal/a"]).succeeds();
    assert!(!cluster.weir(&["status"]).stdout.contains("cannot go on"));
    named(&cluster, 0, "ingest", "b", "exit 1").fails();
    assert_says(&cluster.weir(&["status"]).stdout, &["cannot go on", "weir finish ingest"]);
    ends(&cluster, worker, 0);
}

#[test]
fn a_worker_whose_tasks_cannot_start_exits() {
    let cluster = start(KEPT, "", "");
    cluster.task(0, "ingest", "touch raw/a gain").succeeds();
    // `weir run` refuses a descriptor of another node's mount.
    let line =
        format!("$WEIR work --node {} --step cal --each 'raw/*' -- true 3< gain", cluster.name(1));
    cluster.shell(0, &line).fails_with("tasks cannot start");
}

#[test]
fn a_draft_of_weir_accept_is_no_match() {
    let cluster = start(KEPT, "", "");
    cluster.task(0, "ingest", "head -c 8M /dev/urandom > raw/a; exit 1").fails();
    cluster.task(0, "ingest", "touch raw/b").succeeds();
    let worker = worker(&cluster, 1, "raw/*", "touch cal/$2");
    cluster.weir(&["wait", "cal/b"]).succeeds();
    cluster.weir(&["accept", "raw"]).succeeds();
    ends(&cluster, worker, 0);
    assert_eq!(cluster.task(2, "check", "ls -A cal").succeeds(), "a\nb\n");
}

#[test]
fn the_folder_that_a_worker_starts_in_is_no_pattern() {
    let cluster = Cluster::start(WEIR, "files = [{ path = '*/*.vis', writer = 'ingest' }]");
    cluster
        .task(0, "ingest", "mkdir 'M31[OIII]' M31O; touch 'M31[OIII]'/a.vis M31O/b.vis")
        .succeeds();
    end_step(&cluster, "ingest");
    let work =
        format!("$WEIR work --node {} --step cal --each '*.vis' -- echo {{1}}", cluster.name(0));
    assert_eq!(cluster.shell(0, &format!("cd 'M31[OIII]'; {work}")).succeeds(), "a\n");
}

#[test]
fn workers_outlast_the_writer_of_a_directory_above_that_does_not_count_their_matches() {
    let rules = "steps = { plan.tasks = 1, cal.tasks = 2 }
        directories = [{ path = 'scan', writer = 'plan', readers = ['cal'], commit = { files = 1, matching = '*' } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "plan", "mkdir -p scan/raw; echo > scan/plan").succeeds();
    cluster.shell(0, "echo > scan/raw/a.vis").succeeds();
    let mut worker = worker(&cluster, 1, "scan/*/*.vis", "true");
    wait_until("the first match", || runs(&cluster) == 1 && step(&cluster, "cal").1 == 1);
    worker.assert_blocked();
    cluster.shell(0, "echo > scan/raw/b.vis").succeeds();
    worker.succeeds();
    assert_eq!(runs(&cluster), 2);
}
