//! A program that is killed in a rename which waits for a disk.

use std::time::Duration;

use serde_json::Value;
use weir_testkit::{Running, Signal, poll, wait_until};

use crate::*;

/// `image` is on a disk, so a rename of `draft` over it waits for a disk of `draft`'s holders. This pauses both
/// of those, and returns the other nodes.
fn with_silent_holders() -> (Cluster, Vec<usize>) {
    let cluster = Cluster::builder(WEIR, ALL_ON_CLOSE).nodes(5).arg("--timeout=10m").start();
    let line = ": > lock; echo old | dd of=image conv=fsync status=none; echo first > draft";
    cluster.task(0, "make", &format!("{line}; ln -s second next")).succeeds();
    let listed = cluster.weir(&["ls", "--json", "draft"]).succeeds();
    let holders = serde_json::from_str::<Value>(&listed).unwrap()[0]["nodes"].to_string();
    let (silent, others): (Vec<_>, _) =
        (0..5).partition(|&node| holders.contains(cluster.name(node)));
    let has_five_voters =
        |group: &Value| group["nodes"].as_array().is_some_and(|all| all.len() == 5);
    cluster.wait_status("five voters", |status| {
        status.healthy
            && status.more["catalog"]["groups"].as_array().unwrap().iter().all(has_five_voters)
    });
    silent.into_iter().for_each(|node| cluster.pause(node));
    (cluster, others)
}

/// `task` prints its process id, and then renames.
fn kill_in_rename(cluster: &Cluster, mut task: Running) {
    let pid: u32 = task.wait_for_output("\n").trim().parse().unwrap();
    let waits = || cluster.status().more["waits"].to_string().contains("image");
    wait_until("the rename waits", waits);
    weir_testkit::signal(pid, Signal::KILL);
    task.fails();
}

fn assert_stays_second(cluster: &Cluster) {
    (0..5).for_each(|node| cluster.resume(node));
    cluster.task(0, "sync", "sync draft || true").succeeds();
    let is_undone = || cluster.path(0, "image").read_link().is_err().then_some(());
    assert_eq!(poll(Duration::from_secs(2), is_undone), None);
}

#[test]
fn a_killed_holders_rename_does_not_undo_the_next_holders() {
    let (cluster, nodes) = with_silent_holders();
    let line = "exec 9< lock; flock 9; echo $$; exec mv draft image";
    kill_in_rename(&cluster, cluster.task(nodes[0], "first", line));
    cluster.task(nodes[1], "second", "flock lock mv -T next image").succeeds();
    assert_stays_second(&cluster);
}

#[test]
fn a_killed_attempts_rename_does_not_replace_its_retrys_result() {
    let (cluster, nodes) = with_silent_holders();
    kill_in_rename(
        &cluster,
        named(&cluster, nodes[0], "work", "1", "echo $$; exec mv draft image"),
    );
    named(&cluster, nodes[1], "work", "1", "mv -T next image").succeeds();
    assert_stays_second(&cluster);
}
