//! Calls that move a descriptor's offset, while something else uses that descriptor.

use crate::*;

/// Runs `sharing.c` as a task, with these arguments, and gives what it prints.
fn share(cluster: &Cluster, arguments: &str) -> String {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/calls/sharing.c");
    cluster.shell(0, &format!("cc -O2 -pthread {source} -o $SCRATCH/sharing")).succeeds();
    cluster.task(0, "write", &format!("$SCRATCH/sharing {arguments}")).succeeds()
}

fn assert_rotates(by: &str) {
    let cluster = after("true");
    let count: u64 = share(&cluster, &format!("rotate {by}")).trim().parse().unwrap();
    look(&cluster, &format!("cat * | cmp - <(seq -f %015.0f 0 {})", count - 1));
}

#[test]
fn another_threads_dup2_misplaces_no_write() {
    assert_rotates("thread");
}

#[test]
fn a_signal_handlers_dup2_misplaces_no_write() {
    assert_rotates("handler");
}

#[test]
fn there_is_no_gap_below_an_offset_that_threads_share() {
    assert_eq!(share(&after("true"), "share thread"), "0\n");
}

#[test]
fn there_is_no_gap_below_an_offset_that_processes_share() {
    assert_eq!(share(&after("true"), "share process"), "0\n");
}

#[test]
fn a_second_open_shows_no_gap_below_an_offset_that_processes_share() {
    assert_eq!(share(&after("true"), "reopen process"), "0\n");
}

#[test]
fn sendfile_shows_no_gap_below_an_offset_that_processes_share() {
    assert_eq!(share(&after("true"), "reopen process cached"), "0\n");
}
