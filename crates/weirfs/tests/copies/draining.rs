//! `weir drain` of a node that is slow to be replaced, stopped or silent.

use weir_testkit::wait_until;

use crate::on_disk::with_file_on_one_disk;
use crate::remains::{is_salvaged, sync_and_die};
use crate::{cluster, crash_all, holders, make_data};

#[test]
fn a_drain_waits_for_a_copy_that_is_slow_to_be_made() {
    let cluster = cluster(4, "").memory("32MiB").start();
    make_data(&cluster, 100_000_000);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    let held = holders(&cluster, "f");
    // The next segments' names are taken, so the other nodes cannot spill.
    let names = |node| {
        format!("{}/{{00000000..00001999}}.segment", cluster.data_dir(node).join("spill").display())
    };
    let names = Vec::from_iter((0..4).filter(|node| !held.contains(node)).map(names)).join(" ");
    cluster.shell(1, &format!("touch {names}")).succeeds();
    let mut drain = cluster.spawn_weir(&["drain", cluster.name(0)]);
    wait_until("the drain to say what it waits for", || {
        drain.stderr().contains("1 file to be copied") || !drain.is_running()
    });
    cluster.shell(1, &format!("find {names} -empty -delete")).succeeds();
    drain.succeeds();
    cluster.task(1, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn a_dead_node_with_the_only_copy_on_disk_leaves_one_on_another() {
    let cluster = with_file_on_one_disk(cluster(5, "").arg("--timeout=60s"));
    // Nothing is repaired until the drain is well under way.
    let second = holders(&cluster, "f")[1];
    cluster.pause(second);
    cluster.kill(0);
    let mut drain = cluster.spawn_weir(&["drain", cluster.name(0)]);
    wait_until("the drain to wait", || drain.stderr().contains("waiting") || !drain.is_running());
    cluster.resume(second);
    drain.succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn a_silent_node_that_may_have_synced_bytes_is_not_drained() {
    let cluster = cluster(5, "").arg("--timeout=3s").start();
    let holder = sync_and_die(&cluster);
    cluster.pause(holder);
    cluster.spawn_weir(&["drain", cluster.name(holder)]).fails_with("what survives");
    cluster.resume(holder);
    wait_until("the bytes to be found", || is_salvaged(&cluster));
}

#[test]
fn a_node_that_was_stopped_under_a_file_which_then_committed_is_drained() {
    let cluster = cluster(5, "").start();
    make_data(&cluster, 30_000_000);
    let line = "exec 3> f; cat $SCRATCH/data >&3; sync f; echo synced; read -r";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("synced");
    let nodes = cluster.status().nodes;
    let second = (1..5).max_by_key(|&node| nodes[node].more["memory_bytes"].as_u64()).unwrap();
    cluster.stop(second);
    writer.send_line("");
    writer.succeeds();
    cluster.weir(&["drain", cluster.name(second)]).succeeds();
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
}
