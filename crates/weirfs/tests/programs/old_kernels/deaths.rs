//! Under `"close"`, writers whose death looks like a close.

use weir_testkit::Cluster;

const PIPELINE: &str = "[[files]]\npath = '*'\ncommit = 'close'";

/// The program is the task's command, so its status is the task's.
fn only_a_healthy_writer_commits(how: &str) {
    let cluster = crate::cluster(PIPELINE).start();
    for (end, state) in [("kill", "failed"), ("1", "failed"), ("0", "committed")] {
        for round in 0..4 {
            let path = format!("{end}-{round}");
            let writer = cluster.task(0, "w", &format!("exec $BIN/die {how} {end} {path}")).wait();
            assert_eq!(writer.status.success(), end == "0", "{writer}");
            assert_eq!(settled(&cluster, &path), state, "{path}");
        }
    }
}

fn settled(cluster: &Cluster, path: &str) -> String {
    weir_testkit::wait_for("its end", || cluster.state(1, path).filter(|state| state != "growing"))
}

#[test]
fn just_after_a_thread_was_joined() {
    only_a_healthy_writer_commits("joined");
}

#[test]
fn in_a_program_that_the_server_may_not_inspect() {
    only_a_healthy_writer_commits("hidden");
}

#[test]
fn with_only_an_io_urings_table_keeping_it_open() {
    only_a_healthy_writer_commits("fixed");
}

#[test]
fn with_only_a_mapping_keeping_it_open() {
    if crate::maps_files_that_are_written() {
        ["untouched", "dirty", "synced"].into_iter().for_each(only_a_healthy_writer_commits);
    } else {
        only_a_healthy_writer_commits("refused");
    }
}

#[test]
fn a_killed_writer_fails_its_file_although_its_task_exits_0() {
    let cluster = crate::cluster(PIPELINE).start();
    for how in ["joined", "hidden"] {
        cluster
            .task(0, "w", &format!("$BIN/die {how} kill {how} || true"))
            .fails_with("was killed");
        assert_eq!(settled(&cluster, how), "failed");
    }
}

/// The shell reaps it at once, and hides its status. A healthy one may fail only where nothing at all
/// can tell weir how it ended.
#[test]
fn a_death_that_only_a_shell_saw_never_commits() {
    let cluster = crate::cluster(PIPELINE).start();
    let is_new_enough = crate::maps_files_that_are_written();
    let ways = ["hidden", "fixed", "untouched", "synced"];
    for how in &ways[..if is_new_enough { 4 } else { 2 }] {
        for end in ["kill", "1", "0"] {
            let path = format!("{how}-{end}");
            let task = cluster.task(0, "w", &format!("$BIN/die {how} {end} {path} || true")).wait();
            let state = settled(&cluster, &path);
            assert_eq!(task.status.success(), state == "committed", "{path}: {task}");
            if end != "0" || is_new_enough {
                assert_eq!(state == "committed", end == "0", "{path}: {task}");
            }
        }
    }
}
