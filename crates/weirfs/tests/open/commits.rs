//! When a file commits.

use crate::*;

#[test]
fn a_dash_script_reads_its_redirected_output_on_another_node() {
    let rules = "files = [{ path = 'a', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let mut job = script(
        &cluster,
        "dash -c 'weir run --node n1 --step w -- echo made >$N1/a
        weir run --node n2 --step r -- cat $N2/a; true'",
    );
    wait_ended_or_waiting(&cluster, &mut job, "a");
    known_hang("dash-script-waits-for-its-own-output", || !job.is_running());
}

#[test]
fn a_small_hole_that_is_renamed_does_not_meet_a_bytes_rule() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a.vis', commit.bytes = 4 }]");
    cluster.task(0, "size", "truncate -s 4 a.tmp").succeeds();
    let is_committed = cluster.task(0, "w", "mv a.tmp a.vis").wait().status.success();
    let answers = Answers { right: false, wrong: true };
    known_bug("renamed-hole-meets-a-bytes-rule", is_committed, answers);
}
