//! When a directory fires, and when a listing ends.

use crate::*;

#[test]
fn a_folder_that_a_repeat_makes_afresh_fires() {
    let rules = "steps.cal.tasks = 2
        files = [{ path = 'cal/*/*.vis', writer = 'cal', readers = ['image'] }]
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "7", "mkdir -p cal/7; echo sky >cal/7/a.vis").succeeds();
    named(&cluster, 0, "cal", "8", "mkdir cal/8").succeeds();
    named(&cluster, 0, "cal", "7", "rm -r cal/7; mkdir cal/7; echo sky >cal/7/a.vis").succeeds();
    let finished = cluster.task(1, "image", "ls cal/7").wait();
    known_error("repeats-new-folder-never-fires", &finished, "Input/output error");
}

#[test]
fn a_table_in_a_fired_directory_can_be_rewritten_as_casacore_does() {
    let rules = "files = [{ path = '*.ms/**', writer = 'cal', readers = ['image'] }]
        directories = [{ path = '*.ms', writer = 'cal', readers = ['image'], commit.after = ['{1}.ms/table.dat'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cal", "mkdir a.ms; echo old >a.ms/table.dat").succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    let finished = cluster
        .task(1, "image", "cd a.ms; echo new >table.dat_tmp; mv table.dat_tmp table.dat")
        .wait();
    known_error("wsclean-aborts-under-the-manuals-rule", &finished, "Operation not permitted");
}

#[test]
fn a_directory_waits_for_the_growing_file_of_a_task_that_prints_into_the_mount() {
    let rules = "steps.w.tasks = 1
        files = [{ path = 'log', writer = 'w' }, { path = 'checked' }, { path = 'gains', writer = 'w', commit.after = 'checked' }]
        directories = [{ path = 'cal', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster
        .shell(0, "$WEIR run --node n1 --step w -- sh -c 'mkdir -v cal; touch gains' >log; true")
        .succeeds();
    let mut reader = cluster.task(1, "r", "ls cal");
    let early = poll(Duration::from_secs(20), || reader.try_wait()?.status.code());
    known_bug(
        "logged-task-fires-a-directory-too-soon",
        early,
        Answers { right: None, wrong: Some(0) },
    );
}

#[test]
fn a_folder_that_a_retry_makes_afresh_does_not_fire_empty() {
    let rules =
        "directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "a", "mkdir scan; touch scan/a; exit 1").fails();
    cluster.task(0, "schedule", "touch ended").succeeds();
    let _retry = paused(named(&cluster, 0, "w", "a", &format!("rm -r scan; mkdir scan; {PAUSE}")));
    let mut reader = cluster.task(1, "r", "ls scan");
    let early = poll(Duration::from_secs(20), || reader.try_wait()?.status.code());
    known_bug("retrys-new-folder-fires-empty", early, Answers { right: None, wrong: Some(0) });
}
