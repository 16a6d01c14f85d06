//! A command inside a task is that task, with its fence and its view.

use crate::*;

const SCANS: &str = "[[directories]]
path = 'raw/*'
writer = 'ingest'
readers = ['archive']
commit = { files = 3, matching = '*.vis' }
";

#[test]
fn weir_rm_leaves_a_late_member_that_its_task_cannot_see() {
    let cluster = Cluster::start(WEIR, &format!("{SCANS}at_least = 2\ndeadline = '1s'"));
    cluster.task(0, "ingest", "mkdir -p raw/7; echo sky | tee raw/7/{a,b}.vis").succeeds();
    cluster.weir(&["wait", "raw/7"]).succeeds();
    cluster.task(0, "ingest", "echo late > raw/7/c.vis").succeeds();
    cluster.task(1, "archive", "$WEIR rm -r raw/7").fails_with("cannot remove raw/7");
    assert_eq!(cluster.task(2, "look", "cat raw/7/c.vis").succeeds(), "late\n");
}

/// Prints those that succeed.
const EACH_COMMAND: &str =
    "for command in 'expect raw/7 --files 1' 'finish ingest' reset 'rm -r raw/7'; do
    if $WEIR $command >&2; then echo $command; fi
done; echo tried";

fn assert_changes_nothing(cluster: &Cluster, stale: weir_testkit::Running) {
    let mut stale = resumed(stale);
    stale.wait_for_output("tried");
    assert_eq!(stale.stdout(), "paused\ntried\n", "{stale}");
    assert_eq!(cluster.task(2, "look", "cat raw/7/a.vis").succeeds(), "sky\n");
}

fn start_stale(cluster: &Cluster) -> weir_testkit::Running {
    paused(named(cluster, 0, "ingest", "7", &format!("cd $SCRATCH; {PAUSE}; {EACH_COMMAND}")))
}

fn repeat(cluster: &Cluster) {
    named(cluster, 1, "ingest", "7", "mkdir -p raw/7; echo sky > raw/7/a.vis").succeeds();
}

#[test]
fn a_task_that_a_repeat_has_replaced_changes_nothing_by_commands() {
    let cluster = Cluster::builder(WEIR, SCANS).start();
    let stale = start_stale(&cluster);
    repeat(&cluster);
    assert_changes_nothing(&cluster, stale);
    let done = cluster.task(0, "steer", EACH_COMMAND).succeeds();
    assert_eq!(done.lines().count(), 5, "{done}");
}

#[test]
fn a_lost_task_changes_nothing_by_commands() {
    for is_restarted in [false, true] {
        let cluster = Cluster::builder(WEIR, SCANS).nodes(4).start();
        let stale = start_stale(&cluster);
        cluster.kill(0);
        repeat(&cluster);
        if is_restarted {
            cluster.restart();
        }
        assert_changes_nothing(&cluster, stale);
    }
}
