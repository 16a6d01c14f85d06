//! A task that prints into its job's log keeps its inputs for as long as what it printed is not safe.

use weir_testkit::Signal;

use crate::*;

const RULES: &str = r#"steps.r.sink = true
    files = [{ path = "raw*", readers = ["r"], keep = "until-read" }]"#;

/// Runs `line` as the second task to print into `log`, which then stays open.
fn job(cluster: &Cluster, line: &str) -> Running {
    let run = |step| format!("$WEIR run --step {step} --node {} -- >&3 2>&3", cluster.name(0));
    let tasks = format!("{} echo start; {} bash -c '{line}'", run("s"), run("r"));
    cluster.shell(0, &format!("exec 3> log; {tasks}; {PAUSE}"))
}

/// Returns once a task has succeeded that printed more than the other nodes have room for.
fn printed_beside_full_nodes() -> (Cluster, Running) {
    let cluster = Cluster::builder(WEIR, RULES).memory("32MiB").spill("0").start();
    cluster.kill(0);
    cluster.shell(1, "head -c 1M /dev/urandom > raw").succeeds();
    let filler = cluster.shell(1, "for n in {1..40}; do head -c 1M /dev/zero > fill$n; done");
    wait_until_full(&cluster);
    filler.signal_group(Signal::KILL);
    filler.wait();
    cluster.restart();
    let job = job(&cluster, "exec cat raw{,,,,,}");
    wait_until("the task to succeed", || step(&cluster, "r").1 == 1);
    (cluster, job)
}

#[test]
fn an_input_outlasts_the_only_copy_of_what_was_printed() {
    let (cluster, _job) = printed_beside_full_nodes();
    // This takes longer than freeing `raw` would.
    cluster.task(0, "s", "true").succeeds();
    cluster.kill(0);
    cluster.wait_state(1, "log", "failed");
    assert!(!is_freed(&cluster, "raw"));
    assert_eq!(cluster.shell(1, "cat raw | wc -c").succeeds(), "1048576\n");
}

#[test]
fn it_is_freed_once_the_second_copy_has_room() {
    let (cluster, _job) = printed_beside_full_nodes();
    cluster.shell(1, "rm fill*").succeeds();
    wait_until("the input to be freed", || is_freed(&cluster, "raw"));
    cluster.kill(0);
    cluster.wait_state(1, "log", "failed");
    cluster.weir(&["salvage", "log", "saved"]).succeeds();
    assert!(cluster.root().join("saved").metadata().unwrap().len() > 6 << 20);
}

#[test]
fn it_stays_if_another_task_has_failed_the_log_meanwhile() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(1, "w", "echo sky > raw").succeeds();
    cluster.task(1, "w", "echo half > bad; exit 1").fails();
    let run = |step| format!("$WEIR run --step {step} --node {} -- bash -c", cluster.name(0));
    let after = |flag| format!("until test -e $SCRATCH/{flag}; do sleep 0.01; done");
    let reader = format!("cat raw >&3; exec 3>&-; touch $SCRATCH/read; {}", after("failed"));
    let other = format!("{}; echo >&3; cat bad", after("read"));
    let job = format!("exec 3> log; {} '{reader}' & {} '{other}'; wait", run("r"), run("s"));
    let job = cluster.shell(0, &job);
    cluster.wait_state(0, "log", "failed");
    touch(&cluster, "failed");
    job.wait();
    assert!(!is_freed(&cluster, "raw"));
}
