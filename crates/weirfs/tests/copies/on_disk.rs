//! What was whole on a disk survives a crash of every node, wherever it has moved and whatever has replaced it.

use std::collections::BTreeSet;

use weir_testkit::{Cluster, wait_until};

use crate::remains::is_salvaged;
use crate::{cluster, crash_all, holders, make_data, save_all};

fn with_saved_file(builder: weir_testkit::Builder) -> Cluster {
    let cluster = builder.start();
    make_data(&cluster, 300_000);
    cluster.task(0, "make", "cp $SCRATCH/data f").succeeds();
    save_all(&cluster);
    cluster
}

/// `f` is `seq 100000`, and only node 0 has it on disk: it went beyond the allowance to replace a saved file.
pub fn with_file_on_one_disk(builder: weir_testkit::Builder) -> Cluster {
    let cluster = with_saved_file(builder.spill("0"));
    cluster.task(0, "w", "seq 100000 > f").succeeds();
    cluster
}

/// A node that was no holder, and so is still in the cluster.
fn drain_holders(cluster: &Cluster, before: impl Fn(usize)) -> usize {
    let drained = holders(cluster, "f");
    for &node in &drained {
        before(node);
        cluster.weir(&["drain", cluster.name(node)]).succeeds();
        // Its server has ended, and by the crash its id may be another process's.
        cluster.kill_together(&[node]);
    }
    (0..cluster.node_count()).find(|node| !drained.contains(node)).unwrap()
}

#[test]
fn a_drained_node_leaves_its_files_on_other_disks() {
    let cluster = with_saved_file(cluster(5, ""));
    let reader = drain_holders(&cluster, |_| ());
    crash_all(&cluster);
    cluster.task(reader, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn so_does_one_that_is_drained_while_it_is_dead() {
    let cluster = with_saved_file(cluster(5, ""));
    let reader = drain_holders(&cluster, |node| cluster.kill(node));
    crash_all(&cluster);
    cluster.task(reader, "r", "cmp f $SCRATCH/data").succeeds();
}

/// The nodes that have anything on disk.
fn disks(cluster: &Cluster) -> BTreeSet<usize> {
    let nodes = cluster.status().nodes;
    (0..nodes.len()).filter(|&node| nodes[node].more["spill_bytes"] != 0).collect()
}

/// Has each of `nodes` lose its disk, and come back, with the cluster healthy in between.
fn wipe_in_turn(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.wipe(node);
        wait_until("a new copy", || {
            let now = holders(cluster, "f");
            now.len() >= 2 && !now.contains(&node)
        });
        cluster.restart();
        cluster.wait_healthy();
    }
}

#[test]
fn a_saved_file_whose_holders_are_wiped_in_turn_survives_a_crash() {
    let cluster = with_saved_file(cluster(5, ""));
    for node in holders(&cluster, "f") {
        wipe_in_turn(&cluster, &[node]);
        assert!(disks(&cluster).len() >= 2);
    }
    crash_all(&cluster);
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn only_the_last_copy_on_a_disk_is_repaired_beyond_the_allowance() {
    let cluster = with_saved_file(cluster(5, "").spill("0"));
    for node in holders(&cluster, "f") {
        // A holder that was the last to start may have been replaced. Its disk still has the file, but repair
        // asks only the listed holder.
        let before = &disks(&cluster) - &BTreeSet::from([node]);
        let stays_on_disk = holders(&cluster, "f").iter().any(|it| before.contains(it));
        wipe_in_turn(&cluster, &[node]);
        let after = disks(&cluster);
        assert!(!after.is_empty());
        let added = after.difference(&before).count();
        assert!(added <= usize::from(!stays_on_disk), "from {before:?} to {after:?}");
    }
    crash_all(&cluster);
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn a_file_whose_only_disk_is_lost_goes_to_another() {
    let cluster = with_file_on_one_disk(cluster(5, ""));
    wipe_in_turn(&cluster, &[0]);
    crash_all(&cluster);
    cluster.task(0, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn saved_remains_whose_holders_are_wiped_in_turn_survive_a_crash() {
    let cluster = cluster(5, "").start();
    make_data(&cluster, 300_000);
    cluster.task(0, "w", "exec 3> f; cat $SCRATCH/data >&3; sync f; kill -9 $$").fails();
    save_all(&cluster);
    wipe_in_turn(&cluster, &holders(&cluster, "f"));
    crash_all(&cluster);
    wait_until("the bytes to be found", || is_salvaged(&cluster));
}

#[test]
fn a_rename_over_a_synced_file_waits_for_paused_holders() {
    let cluster = cluster(7, "").arg("--timeout").arg("60s").start();
    cluster.shell(0, "mkdir d; echo old > d/old; sync d/old").succeeds();
    let mut names = (0..50).map(|n| {
        cluster.shell(1 + n % 6, &format!("echo new > d/{n}")).succeeds();
        (format!("d/{n}"), holders(&cluster, &format!("d/{n}")))
    });
    let (new, away) = names.find(|(_, nodes)| nodes.len() == 2 && !nodes.contains(&0)).unwrap();
    let mut mover = cluster.shell(0, &format!("ls -l d; echo ready; read; mv {new} d/old"));
    mover.wait_for_output("ready");
    away.iter().for_each(|&node| cluster.pause(node));
    mover.send_line("");
    // Longer than a link waits for its handshake.
    std::thread::sleep(std::time::Duration::from_secs(8));
    away.iter().for_each(|&node| cluster.resume(node));
    mover.succeeds();
    assert_eq!(cluster.task(0, "r", "cat d/old").succeeds(), "new\n");
}

#[test]
fn two_drains_at_once_both_end() {
    let cluster = cluster(7, "").start();
    for node in [5, 6] {
        let line = format!(
            "for d in {node}-{{1..4}}; do mkdir $d; for f in {{1..60}}; do echo x > $d/$f; done; done"
        );
        cluster.task(node, "w", &line).succeeds();
    }
    let drains = [5, 6].map(|node| cluster.spawn_weir(&["drain", cluster.name(node)]));
    drains.into_iter().for_each(|drain| drop(drain.succeeds()));
    assert_eq!(cluster.task(0, "r", "cat */* | wc -l").succeeds(), "480\n");
}

#[test]
fn a_rewrite_goes_beyond_the_allowance_to_replace_a_file_on_disk() {
    let cluster = with_saved_file(cluster(3, "").spill("0"));
    cluster.task(0, "w", "seq 1000000 > f").succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 1000000)").succeeds();
}

#[test]
fn another_tasks_file_that_is_renamed_over_one_on_disk_goes_to_disk() {
    let cluster = with_saved_file(cluster(3, "[[files]]\npath = 'f'\ncommit = 'exit'"));
    cluster.task(0, "w", "seq 100000 > draft").succeeds();
    cluster.task(0, "w", "mv draft f").succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn a_file_that_was_synced_is_on_disk_once_it_is_committed() {
    let cluster = cluster(3, "").start();
    cluster.task(0, "w", "seq 100000 | dd of=f conv=fsync status=none").succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn files_that_are_mostly_spilled_are_finished() {
    let cluster = cluster(3, "").memory("32MiB").start();
    cluster.task(0, "w", "for i in {1..12}; do head -c 10M /dev/zero > f$i; done").succeeds();
    // Each file's record names its 20 pieces. Otherwise they come a minute after the commits.
    let index = cluster.data_dir(0).join("spill/index");
    let is_indexed = || index.metadata().is_ok_and(|index| index.len() > 8 * 20 * 16);
    let in_time =
        weir_testkit::poll(std::time::Duration::from_secs(45), || is_indexed().then_some(()));
    assert!(in_time.is_some(), "fewer than 8 files are in the index");
    crash_all(&cluster);
    cluster.task(0, "r", "for i in {1..4}; do cmp f$i <(head -c 10M /dev/zero); done").succeeds();
}

#[test]
fn a_disk_that_refused_a_spill_is_used_again() {
    let cluster = cluster(3, "").start();
    let spill = cluster.data_dir(0).join("spill");
    // The next segments' names are taken, so spills fail while there seems to be room.
    let names = format!("{}/{{00000000..00001999}}.segment", spill.display());
    cluster.shell(0, &format!("touch {names}")).succeeds();
    let has_problem = || cluster.status().more["problems"].to_string().contains("segment");
    cluster.task(0, "w", "head -c 53M /dev/zero > big").succeeds();
    wait_until("a spill to fail", has_problem);
    cluster.shell(0, &format!("rm big {names}")).succeeds();
    wait_until("the disk to be trusted again", || !has_problem());
}

#[test]
fn a_committed_file_that_is_synced_goes_to_disk() {
    let cluster = cluster(3, "").start();
    cluster.task(0, "w", "seq 100000 > f").succeeds();
    cluster.task(2, "r", "sync f").succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn a_link_to_a_file_on_disk_goes_to_disk() {
    let cluster = with_saved_file(cluster(3, ""));
    cluster.task(0, "w", "ln f linked").succeeds();
    cluster.task(0, "w", "rm f").succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp linked $SCRATCH/data").succeeds();
}

#[test]
fn a_spare_copy_leaves_a_disk_only_for_another() {
    let cluster = with_saved_file(cluster(5, "").arg("--timeout=3s"));
    for node in holders(&cluster, "f") {
        cluster.stop(node);
        wait_until("a repair", || {
            let holders = holders(&cluster, "f");
            holders.len() == 2 && !holders.contains(&node)
        });
        cluster.restart();
        wait_until("the spare copy to go, or to be needed", || {
            cluster.status().nodes[node].more["spill_bytes"] == 0
                || holders(&cluster, "f").contains(&node)
        });
    }
    crash_all(&cluster);
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn a_rewrite_goes_to_disk_while_the_only_disk_with_the_old_version_is_away() {
    let cluster = with_file_on_one_disk(cluster(4, ""));
    cluster.kill(0);
    wait_until("a repair", || matches!(holders(&cluster, "f")[..], [first, _] if first > 0));
    cluster.task(1, "w", "seq 200000 > f").succeeds();
    crash_all(&cluster);
    cluster.task(2, "r", "cmp f <(seq 200000)").succeeds();
}

#[test]
fn an_empty_file_replaces_one_on_disk() {
    let cluster = with_saved_file(cluster(3, ""));
    cluster.task(0, "w", ": > f").succeeds();
    crash_all(&cluster);
    assert_eq!(cluster.task(1, "r", "wc -c < f").succeeds(), "0\n");
}

#[test]
fn a_link_to_a_synced_file_that_has_not_committed_goes_to_disk() {
    let cluster = cluster(3, "").start();
    let line = "seq 100000 | dd of=draft conv=fsync status=none; ln draft f; rm draft";
    cluster.task(0, "w", line).succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn a_synced_file_goes_to_both_holders_disks() {
    let cluster = cluster(3, "").start();
    cluster.task(0, "w", "seq 100000 | dd of=f conv=fsync status=none").succeeds();
    let second = holders(&cluster, "f").into_iter().find(|&node| node != 0).unwrap();
    // Each file in that folder starts with a header, and this one goes on with the whole copies.
    let index = cluster.data_dir(second).join("spill/index");
    // Otherwise it goes there a minute after the commit.
    let is_written = || index.metadata().ok().filter(|it| it.len() > 12);
    assert!(weir_testkit::poll(std::time::Duration::from_secs(45), is_written).is_some());
    cluster.kill_together(&[0, 1, 2]);
    cluster.wipe(0);
    crash_all(&cluster);
    cluster.task(1, "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn a_file_that_is_synced_while_it_commits_goes_to_disk() {
    let rules = r#"files = [{ path = "*", writer = "w", commit = { bytes = 8000 } }]"#;
    let cluster = cluster(3, rules).start();
    make_data(&cluster, 8000);
    // The last write begins the commit.
    let write = "for n in $(seq 10); do dd if=$SCRATCH/data of=$n bs=8000 conv=fsync; done";
    cluster.task(0, "w", write).succeeds();
    crash_all(&cluster);
    cluster.task(1, "r", "for n in $(seq 10); do cmp $n $SCRATCH/data; done").succeeds();
}

#[test]
fn a_sync_reaches_the_other_names_of_a_file() {
    let rules = r#"files = [{ path = "closed*", writer = "w", commit = "close" }]"#;
    let cluster = cluster(3, rules).start();
    let write = "for f in closed growing; do
        seq 100000 > $f-a; ln $f-a $f-b; sync $f-a; rm $f-a
        seq 100000 > $f-c; ln $f-c $f-d; sync $f-d; rm $f-d
        seq 100000 > $f-e; ln $f-e $f-f; python3 -c 'import os; os.fsync(0)' <> $f-e; rm $f-e
    done";
    cluster.task(0, "w", write).succeeds();
    crash_all(&cluster);
    let check = "for f in {closed,growing}-{b,c,f}; do cmp $f <(seq 100000); done";
    cluster.task(1, "r", check).succeeds();
}

/// journal/a-holder-that-starts-last.md
#[test]
fn a_holder_that_starts_last_leaves_no_spare_copy() {
    let cluster = crate::cluster(3, "").arg("--timeout=30s").start();
    crate::make_data(&cluster, 2_000_000);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    crate::leave_out(&cluster, &[0]);
    weir_testkit::wait_until("the repair", || crate::holders(&cluster, "f") == [1, 2]);
    cluster.restart();
    cluster.wait_healthy();
    let has_copy = |node: &usize| {
        let figures = &cluster.status().nodes[*node].more;
        ["memory_bytes", "spill_bytes"].iter().any(|it| figures[*it].as_u64() >= Some(2_000_000))
    };
    let answers = weir_testkit::Answers { right: 2, wrong: 3 };
    weir_testkit::known_bug("a-holder-that-starts-last", (0..3).filter(has_copy).count(), answers);
}
