//! Bind mounts and injected errors, which need root.

use crate::*;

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
