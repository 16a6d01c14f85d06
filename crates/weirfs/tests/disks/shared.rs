//! A `data_dir` on a shared disk, as when a local cluster's folder is in a home directory.

use std::fs;

use crate::{nodes, run, up};

/// Stands in for NFS, where deleting an open file only hides it, and the hidden name cannot be
/// deleted. Here every segment counts as open, as it does just after its server has ended.
const HIDING: &str = r#"
    #define _GNU_SOURCE
    #include <errno.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int unlinkat(int dir, const char *name, int flags) {
        char hidden[300];
        if (!strncmp(name, ".nfs", 4)) return errno = EBUSY, -1;
        if (!strstr(name, ".segment")) return syscall(SYS_unlinkat, dir, name, flags);
        snprintf(hidden, sizeof hidden, ".nfs%.8s", name);
        return renameat(dir, name, dir, hidden);
    }"#;

#[test]
fn a_discard_succeeds_where_deleting_an_open_file_only_hides_it() {
    let cluster = nodes(3).start();
    let [source, library] = ["hiding.c", "hiding.so"].map(|name| cluster.scratch().join(name));
    fs::write(&source, HIDING).unwrap();
    run(&cluster, "cc", &["-shared", "-fPIC", "-o"], &[&library, &source]);
    let count_hidden = || {
        let mut find = cluster.command("find");
        find.args((0..3).map(|node| cluster.data_dir(node)).filter(|dir| dir.exists()));
        find.args(["-name", ".nfs*"]);
        cluster.spawn(find).succeeds().lines().count()
    };
    cluster.task(0, "w", "echo old > f").succeeds();
    cluster.down();
    for node in 0..3 {
        cluster.spawn_node(node, &[("LD_PRELOAD", library.to_str().unwrap())]);
    }
    cluster.wait_healthy();

    let mut discard = cluster.weir_command(None);
    discard.args(["down", "--discard"]).env("LD_PRELOAD", &library);
    let discarded = cluster.spawn(discard).wait();
    assert!(!discarded.stderr.contains("cannot empty"), "{}", discarded.stderr);
    discarded.succeeds();
    assert!(count_hidden() > 0, "no copy of f was hidden");

    up(&cluster);
    assert_eq!(cluster.task(1, "r", "ls").succeeds(), "");
    assert_eq!(count_hidden(), 0);
}
