//! Nothing is answered ahead of the log.

use std::collections::BTreeSet;

use crate::*;

/// The kernel itself refuses the `rmdir` of `latest/`, so the mount sees nothing after the unlinks.
#[test]
fn rm_through_a_link_removes_nothing_that_is_written_after_it() {
    let cluster = Cluster::start(WEIR, "");
    let line = "for scan in {1..2}; do
        mkdir -p out/$scan; ln -sfn out/$scan latest
        for i in {1..40}; do echo draft > latest/$i; done
        rm -rf latest/; test ! -e latest/9
        for i in {40..1}; do echo result > latest/$i; done
    done";
    cluster.task(0, "image", line).succeeds();
    assert_eq!(cluster.task(1, "look", "cat out/*/* | grep -c result").succeeds(), "80\n");
}

#[test]
fn no_file_that_was_made_is_missing_after_its_nodes_crash() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let crash = format!("kill -KILL {}", cluster.pid(3));
    let line = format!("mkdir out; for i in {{1..300}}; do : > out/$i; done; {crash}");
    cluster.task(3, "fill", &line).fails();
    cluster.wait_state(0, "out/1", "failed");
    assert_eq!(cluster.task(0, "look", "ls -U out").succeeds().lines().count(), 300);
}

/// A node that chose its own inodes could choose one again after a restart. The log's only ever rise.
#[test]
fn every_new_file_has_a_higher_inode_than_all_before_it() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "fill", "mkdir out; for i in {1..200}; do : > out/$i; done").succeeds();
    cluster.task(1, "add", ": > out/201").succeeds();
    let inodes = cluster.task(2, "look", "stat -c %i out/{1..201}").succeeds();
    let inodes = Vec::from_iter(inodes.lines().map(|inode| inode.parse::<u64>().unwrap()));
    assert!(inodes.is_sorted() && BTreeSet::from_iter(&inodes).len() == 201, "{inodes:?}");
}
