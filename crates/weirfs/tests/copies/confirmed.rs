//! No holder drops a byte that it has confirmed, and no lesser copy takes the place of one.

use weir_testkit::tasks::python_task;
use weir_testkit::{Cluster, wait_until};

use crate::damage::flip;
use crate::remains::{is_salvaged, sync_to_two_nodes_in_turn};
use crate::{cluster, holders, make_data};

const STREAM: &str = "[[files]]\npath = 'f'\nwriter = 'w'\nreaders = ['r']\nstream = true";

fn memory_bytes(cluster: &Cluster) -> Vec<u64> {
    let nodes = cluster.status().nodes.into_iter();
    nodes.map(|it| it.more.get("memory_bytes").and_then(|it| it.as_u64()).unwrap_or(0)).collect()
}

/// Of the only file, which node 0 writes.
fn second(cluster: &Cluster) -> usize {
    let bytes = memory_bytes(cluster);
    (1..bytes.len()).max_by_key(|&node| bytes[node]).unwrap()
}

#[test]
fn a_streams_synced_bytes_after_a_hole_survive_on_its_home_and_on_its_second() {
    let cluster = cluster(3, STREAM).start();
    cluster.shell(0, "{ head -c 2880 /dev/zero; seq 200000; } > $SCRATCH/data").succeeds();
    let line = "exec 3> f; dd if=$SCRATCH/data bs=2880 skip=1 seek=1 >&3
        python3 -c 'import os; os.fsync(3)'; kill -9 $$";
    cluster.task(0, "w", line).fails();
    assert!(is_salvaged(&cluster));
    cluster.kill(0);
    cluster.restart();
    cluster.wait_healthy();
    cluster.weir(&["accept", "f"]).succeeds();
    cluster.task(1, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn a_barely_begun_copy_of_a_renamed_stream_does_not_outrank_the_synced_one() {
    let cluster = cluster(4, STREAM).separate_networks().start();
    assert!(outlasts_a_barely_begun_copy(&cluster));
}

fn outlasts_a_barely_begun_copy(cluster: &Cluster) -> bool {
    make_data(cluster, 20_000_000);
    let line = "exec 3> draft; cat $SCRATCH/data >&3; sync draft; echo synced
        read -r; mv draft f; echo renamed; read -r";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("synced");
    let second = second(cluster);
    cluster.network().limit_rate(0, Some("8mbit"));
    cluster.stop(second);
    writer.send_line("");
    writer.wait_for_output("renamed");
    let copied = || memory_bytes(cluster)[1..].iter().sum::<u64>();
    let before = copied();
    wait_until("another copy to begin", || copied() > before + 1_000_000);
    cluster.kill(0);
    cluster.network().limit_rate(0, None);
    cluster.restart();
    cluster.wait_healthy();
    cluster.weir(&["accept", "f"]).succeeds();
    cluster.task(1, "r", "cmp f $SCRATCH/data").wait().status.success()
}

#[test]
fn a_stale_part_is_no_copy_of_a_file_that_its_own_writer_failed() {
    for is_home_first in [true, false] {
        let cluster = cluster(5, "").start();
        let (mut writer, best) = sync_to_two_nodes_in_turn(&cluster);
        writer.close_input();
        writer.fails();
        wait_until("the stale part to be listed", || holders(&cluster, "f").len() >= 3);
        for node in if is_home_first { [0, best] } else { [best, 0] } {
            cluster.wipe(node);
            cluster.restart();
            cluster.wait_healthy();
        }
        assert!(is_salvaged(&cluster));
    }
}

#[test]
fn damage_that_a_salvage_has_met_is_mended() {
    let cluster = cluster(3, "").memory("32MiB").start();
    make_data(&cluster, 40_000_000);
    cluster.task(0, "w", "exec 3> f; cat $SCRATCH/data >&3; sync f; kill -9 $$").fails();
    flip(&cluster, 0, 1);
    assert!(is_salvaged(&cluster));
    cluster.wait_healthy();
    cluster.wipe(holders(&cluster, "f").into_iter().find(|&node| node != 0).unwrap());
    cluster.restart();
    assert!(is_salvaged(&cluster));
}

#[test]
fn a_rename_to_another_commit_rule_keeps_the_third_copy() {
    let rules = "[[files]]\npath = 'raw'\ncopies = 3\ncommit = 'close'\n[[files]]\npath = 'kept'";
    let cluster = cluster(5, rules).start();
    cluster.task(0, "w", "echo sky > raw").succeeds();
    cluster.task(0, "tidy", "mv raw kept").succeeds();
    assert_eq!(holders(&cluster, "kept").len(), 3);
}

#[test]
fn a_home_that_rejoins_is_listed_again_for_all_its_small_files() {
    let rules = "[[files]]\npath = 'd/*'\ncommit = 'close'";
    let cluster = cluster(3, rules).spill("0").start();
    // The log stands still for a moment, while the writer goes on as far as it may.
    let others = [1, 2].map(|node| cluster.pid(node));
    let write = format!(
        r#"
import os, signal, threading
tell = lambda what: [os.kill(pid, what) for pid in {others:?}]
os.mkdir("d")
for n in range(600):
    if n == 300: tell(signal.SIGSTOP); threading.Timer(0.5, tell, [signal.SIGCONT]).start()
    open(f"d/{{n}}", "w").write("x")"#
    );
    python_task(&cluster, 0, "w", &write).succeeds();
    cluster.pause(0);
    wait_until("the home to be retired", || cluster.logs().contains("retiring a node"));
    cluster.kill_together(&[1, 2]);
    cluster.resume(0);
    cluster.restart();
    cluster.wait_healthy();
    assert_eq!(cluster.task(0, "r", "cat d/* | wc -c").succeeds(), "600\n");
}

#[test]
fn a_stores_files_have_its_three_copies() {
    let cluster = cluster(5, "files = [{ path = '*.zarr', copies = 3 }]").start();
    let make = "mkdir -p {a.zarr,draft}/sky; echo | tee {a.zarr,draft}/sky/0";
    cluster.task(0, "w", make).succeeds();
    cluster.task(1, "w", "mv draft b.zarr").succeeds();
    assert_eq!(["a.zarr/sky/0", "b.zarr/sky/0"].map(|it| holders(&cluster, it).len()), [3; 2]);
}
