//! An output frees nothing if it was taken away, or was made before its task opened the input.

use crate::*;

#[test]
fn an_output_that_another_takes_away_under_its_task_frees_nothing() {
    for (node, line) in [(1, "rm cal/a"), (2, "rm cal/a"), (1, "echo > b; mv b cal/a")] {
        let cluster = start(UNTIL_READ, "", "");
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        let task = paused(cluster.task(1, "cal", &format!("cat raw/a > cal/a; {PAUSE}")));
        cluster.task(node, "tidy", line).succeeds();
        resumed(task).wait();
        assert!(stays(&cluster, "raw/a"), "{line} on {node}");
    }
}

#[test]
fn nor_does_one_that_is_emptied_or_is_moved_away_first_or_that_its_own_step_takes() {
    let lines = [
        ("tidy", "mv cal old; rm -r old; mkdir cal"),
        ("cal", "mv cal/a old; rm old"),
        ("tidy", ": > cal/a"),
        ("cal", "truncate -s 0 cal/a"),
        ("cal", "rm cal/a"),
    ];
    for keep in [UNTIL_READ, UNTIL] {
        let cluster = start(keep, "", "");
        for (step, line) in lines {
            cluster.task(0, "ingest", "rm -f cal/a; echo sky > raw/a").succeeds();
            let task = paused(cluster.task(1, "cal", &format!("cat raw/a > cal/a; {PAUSE}")));
            cluster.task(1, step, line).succeeds();
            resumed(task).succeeds();
            assert!(stays(&cluster, "raw/a"), "{line} under {keep}");
        }
    }
}

#[test]
fn nor_does_one_that_a_shell_has_opened_and_that_is_removed_before_the_first_print() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let run = format!("$WEIR run --step cal --node {}", cluster.name(1));
    let line = format!("exec 3> cal/a; {run} -- bash -c '{PAUSE}; cat raw/a >&3'");
    let job = paused(cluster.shell(1, &line));
    cluster.task(1, "tidy", "rm cal/a").succeeds();
    resumed(job).succeeds();
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_task_that_removes_or_replaces_its_own_drafts_frees_its_input() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let drafts = "cat raw/a | tee cal/{a,b} > cal/c; rm cal/b; mv cal/c cal/a";
    cluster.task(1, "cal", drafts).succeeds();
    wait_freed(&cluster, "raw/a");
}

#[test]
fn so_does_one_whose_side_file_has_no_rule_and_is_replaced() {
    let cluster = start(UNTIL_READ, "", "");
    for note in ["echo > .note; mv .note progress", "echo > progress"] {
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        let task = paused(cluster.task(1, "cal", &format!("cat raw/a > cal/a; {note}; {PAUSE}")));
        cluster.task(1, "cal", note).succeeds();
        resumed(task).succeeds();
        wait_freed(&cluster, "raw/a");
    }
}

#[test]
fn so_do_attempts_that_touch_one_file() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let _rival = paused(cluster.task(1, "watch", &format!("exec 3> alive; echo >&3; {PAUSE}")));
    let job = "cd $WEIR_MOUNT; touch alive; cp raw/a cal/a";
    let flags = ["--step", "cal", "--node", cluster.name(1), "--each", "raw/*"];
    cluster.weir(&["finish", "ingest"]).succeeds();
    cluster.weir(&[&["work"], &flags[..], &["--", "sh", "-ec", job]].concat()).succeeds();
    wait_freed(&cluster, "raw/a");
}

#[test]
fn only_a_tasks_own_file_frees_an_input_by_a_link_or_its_folders_move() {
    for put in ["mkdir cal/$n; ln cache/$n/out cal/$n/out", "mv cache/$n cal/$n"] {
        let rules = "files = [
            { path = 'raw/*', readers = ['cal'], keep = { until = 'cal/{1}/out' } },
            { path = 'cal/*/out', writer = 'cal' },
        ]";
        let cluster = Cluster::start(WEIR, rules);
        let earlier =
            "mkdir -p raw cal cache/{a,b}; echo old > cache/a/out; echo sky | tee raw/{a,b}";
        cluster.task(0, "earlier", earlier).succeeds();
        cluster.task(1, "cal", &format!("n=a; cat raw/a; {put}")).succeeds();
        cluster.task(1, "cal", &format!("n=b; cat raw/b > cache/b/out; {put}")).succeeds();
        wait_freed(&cluster, "raw/b");
        assert!(!is_freed(&cluster, "raw/a"), "{put}");
    }
}
