//! Bind mounts and injected errors, which need root.

use crate::*;

use crate::copies::{SKY, with_a_file_in_the_overflow};

#[test]
fn a_file_that_is_bound_elsewhere_can_be_appended_to() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo one >log; touch $SCRATCH/log").succeeds();
    let finished = cluster
        .task(
            0,
            "add",
            "unshare --mount sh -ec 'mount --bind log $SCRATCH/log; echo two >>$SCRATCH/log'",
        )
        .wait();
    known_error("file-bound-into-a-container-gives-eio", &finished, "Input/output error");
}

#[test]
fn a_lasting_error_for_one_file_in_the_overflow_reaches_its_reader() {
    let cluster = with_a_file_in_the_overflow();
    let inject = "-e trace=pread64 -e inject=pread64:error=EIO";
    let disk = script(&cluster, &format!("strace -f -p {} {inject} -P $PWD/{SKY}", cluster.pid(1)));
    wait_until("the errors to begin", || disk.stderr().contains("attached"));
    let mut reader = cluster.task(1, "r", "cat sky >/dev/null");
    wait_until("the first error", || disk.stderr().contains("INJECTED"));
    known_hang("bad-block-in-overflow-hangs-other-files", || !reader.is_running());
}
