//! An input that would outlast a power cut is freed only when its output would too.

use crate::*;

/// `make` makes `cal/a` from an input that was synced.
fn outlasts_a_crash(keep: &str, make: impl Fn(&Cluster)) {
    let cluster = start(keep, ", commit = 'close'", "");
    cluster.task(0, "ingest", "echo sky | dd of=raw/a conv=fsync").succeeds();
    make(&cluster);
    wait_freed(&cluster, "raw/a");
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    assert_eq!(read(&cluster, "cal/a"), "sky\n");
}

fn by_task(line: &str) -> impl Fn(&Cluster) {
    move |cluster| drop(cluster.task(1, "cal", line).succeeds())
}

fn by_worker(cluster: &Cluster) {
    ends(cluster, worker(cluster, 1, "raw/*", CLEAR_AND_COPY), 0);
}

#[test]
fn a_crash_of_every_node_leaves_an_input_that_was_on_disk_or_its_output() {
    outlasts_a_crash(UNTIL_READ, by_task("cat raw/a > cal/a"));
}

#[test]
fn so_it_does_under_until() {
    outlasts_a_crash(UNTIL, by_task("cat raw/a > cal/a"));
}

#[test]
fn and_if_the_output_is_renamed_into_place() {
    outlasts_a_crash(UNTIL, by_task("cat raw/a > cal/draft; cat cal/draft; mv cal/draft cal/a"));
}

#[test]
fn and_if_a_shell_has_opened_it() {
    let line = "$WEIR run --node n2 --step cal -- cat raw/a > cal/a";
    outlasts_a_crash(UNTIL_READ, |cluster| drop(cluster.shell(1, line).succeeds()));
}

#[test]
fn and_if_a_worker_makes_it() {
    outlasts_a_crash(UNTIL_READ, by_worker);
    outlasts_a_crash(UNTIL, by_worker);
}

#[test]
fn and_if_a_flag_beside_the_output_frees_it() {
    let keep = "{ until = 'cal/done' }";
    for flag in ["touch cal/done", "echo > cal/soon; cat cal/soon; mv cal/soon cal/done"] {
        outlasts_a_crash(keep, by_task(&format!("cat raw/a > cal/a; {flag}")));
    }
    let line = "cat raw/a > cal/a; sleep 0.2; touch cal/done";
    outlasts_a_crash(keep, |cluster| drop(ends(cluster, worker(cluster, 1, "raw/*", line), 0)));
}

#[test]
fn and_if_it_commits_after_its_task() {
    let rules = "steps.r.sink = true
        files = [
        { path = 'raw', readers = ['r'], keep = 'until-read' },
        { path = 'out', commit.after = ['flag'] },
        { path = 'flag', writer = 'flagger' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky | dd of=raw conv=fsync").succeeds();
    cluster.task(1, "r", "cat raw > out").succeeds();
    cluster.task(1, "flag", "echo > flag").succeeds();
    wait_freed(&cluster, "raw");
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    assert_eq!(read(&cluster, "out"), "sky\n");
}

/// The tasks, each with its step and line, make `out` and free `raw`.
fn leaves_the_output(rule: &str, tasks: &[(&str, &str)]) {
    let cluster = Cluster::start(
        WEIR,
        &format!(
            "steps = {{ first.sink = true, second.sink = true }}\nfiles = [{{ path = 'raw', {rule} }}, {{ path = '{{done,out}}', writer = 'r' }}]"
        ),
    );
    cluster.task(0, "w", "echo sky > raw").succeeds();
    tasks.iter().for_each(|(step, line)| drop(cluster.task(1, step, line).succeeds()));
    wait_freed(&cluster, "raw");
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    assert_eq!(read(&cluster, "out"), "sky\n");
}

#[test]
fn and_if_the_input_was_synced_after_the_first_of_two_readers() {
    let tasks = [("first", "cat raw > out"), ("second", "sync raw; cat raw")];
    leaves_the_output("readers = ['first', 'second'], keep = 'until-read'", &tasks);
}

#[test]
fn and_if_a_later_steps_output_frees_it() {
    let tasks = [("r", "sync raw; cat raw > half"), ("image", "cat half > out")];
    leaves_the_output("keep = { until = 'out', any_version = true }", &tasks);
}
