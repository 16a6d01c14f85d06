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

#[test]
fn root_cannot_write_below_a_mount_that_it_has_just_detached() {
    let cluster = Cluster::start(WEIR, "");
    cluster.pause(0);
    let line = "umount --lazy --no-canonicalize --internal-only $N1; echo lost >$N1/result && echo written";
    let found = script(&cluster, line).wait().stdout;
    cluster.resume(0);
    let answers = Answers { right: "", wrong: "written\n" };
    known_bug("lazily-unmounted-folder-takes-writes", &*found, answers);
}
