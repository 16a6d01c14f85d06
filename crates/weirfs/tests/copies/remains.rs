//! The synced bytes of failed files, and `weir accept`.

use weir_testkit::{Cluster, Running, wait_for, wait_until};

use crate::damage::flip;
use crate::{cluster, crash_all, holders, leave_out, make_data, save_all};

/// Has node 0 sync `$SCRATCH/data` as `f` and die. Returns a node that has the bytes.
pub fn sync_and_die(cluster: &Cluster) -> usize {
    make_data(cluster, 3_000_000);
    let line = "exec 3> f; cat $SCRATCH/data >&3; sync f; echo synced; read -r";
    cluster.task(0, "w", line).wait_for_output("synced");
    cluster.kill(0);
    cluster.wait_state(1, "f", "failed");
    wait_for("a claim", || holders(cluster, "f").pop().filter(|_| is_salvaged(cluster)))
}

pub fn is_salvaged(cluster: &Cluster) -> bool {
    let mut compare = cluster.command("bash");
    compare.args(["-c", "$WEIR salvage f - | cmp - $SCRATCH/data"]);
    let compared = cluster.spawn(compare).wait();
    eprint!("{}{}", compared.stdout, compared.stderr);
    compared.status.success()
}

#[test]
fn synced_bytes_come_back_after_down_and_up() {
    let cluster = cluster(4, "").start();
    sync_and_die(&cluster);
    for _ in 0..2 {
        cluster.weir(&["down"]).succeeds();
        cluster.restart();
        assert!(is_salvaged(&cluster));
    }
    cluster.weir(&["accept", "f"]).succeeds();
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn synced_bytes_outlast_nodes_that_are_lost_in_turn() {
    let cluster = cluster(4, "").start();
    let mut holder = sync_and_die(&cluster);
    for _ in 0..2 {
        cluster.restart();
        cluster.wait_healthy();
        cluster.kill(holder);
        let other = || holders(&cluster, "f").into_iter().find(|&node| node != holder);
        holder = wait_for("another holder", other);
    }
    cluster.restart();
    cluster.wait_healthy();
    assert!(is_salvaged(&cluster));
}

/// Has node 0 sync half of `$SCRATCH/data` as `f` to one node, and then all of it to another, which is
/// returned with the writer. The first keeps its half.
pub fn sync_to_two_nodes_in_turn(cluster: &Cluster) -> (Running, usize) {
    make_data(cluster, 6_000_000);
    let line = "exec 3> f; head -c 3000000 $SCRATCH/data >&3; sync f; echo half; read -r
        tail -c 3000000 $SCRATCH/data >&3; sync f; echo whole; read -r";
    let second = || {
        let nodes = cluster.status().nodes;
        (1..nodes.len()).max_by_key(|&node| nodes[node].more.get("memory_bytes")?.as_u64()).unwrap()
    };
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("half");
    cluster.stop(second());
    writer.send_line("");
    writer.wait_for_output("whole");
    cluster.restart();
    cluster.wait_healthy();
    (writer, second())
}

#[test]
fn a_holder_with_less_of_a_failed_file_is_no_second_copy() {
    let cluster = cluster(5, "").start();
    let (_writer, best) = sync_to_two_nodes_in_turn(&cluster);
    cluster.kill(0);
    cluster.wait_state(best, "f", "failed");
    cluster.restart();
    cluster.wait_healthy();
    cluster.wipe(best);
    wait_until("the bytes to be found", || is_salvaged(&cluster));
}

#[test]
fn synced_bytes_that_come_back_after_two_holders_are_listed_get_a_second_copy() {
    let cluster = cluster(5, "").start();
    let (_writer, best) = sync_to_two_nodes_in_turn(&cluster);
    cluster.pause(0);
    cluster.stop(best);
    cluster.kill(0);
    wait_until("two holders of the first half", || {
        let listed = holders(&cluster, "f");
        listed.len() >= 2 && !listed.contains(&0) && !listed.contains(&best)
    });
    cluster.restart();
    cluster.wait_healthy();
    cluster.wipe(best);
    wait_until("the bytes to be found", || is_salvaged(&cluster));
}

#[test]
fn a_failed_file_with_no_bytes_leaves_nothing_to_repair() {
    let cluster = cluster(3, "").start();
    cluster.task(0, "w", ": > f; exit 1").fails();
    cluster.wait_status("it to fail", |status| status.files.failed == 1);
    cluster.wait_healthy();
}

#[test]
fn a_drained_node_passes_its_synced_bytes_on() {
    let cluster = cluster(5, "").start();
    let holder = sync_and_die(&cluster);
    cluster.weir(&["drain", cluster.name(holder)]).succeeds();
    assert!(is_salvaged(&cluster));
}

#[test]
fn a_stopped_node_with_synced_bytes_is_not_drained() {
    let cluster = cluster(5, "").start();
    let holder = sync_and_die(&cluster);
    cluster.stop(holder);
    cluster.spawn_weir(&["drain", cluster.name(holder)]).fails_with("holds what survives");
    cluster.restart();
    wait_until("the bytes to be found", || is_salvaged(&cluster));
}

#[test]
fn a_drained_second_waits_until_a_growing_files_synced_bytes_are_elsewhere() {
    let cluster = cluster(5, "").start();
    make_data(&cluster, 30_000_000);
    let line = "exec 3> f; cat $SCRATCH/data >&3; sync f; echo synced; read -r";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("synced");
    let nodes = cluster.status().nodes;
    let second = (1..5).max_by_key(|&node| nodes[node].more["memory_bytes"].as_u64()).unwrap();
    cluster.weir(&["drain", cluster.name(second)]).succeeds();
    cluster.kill(0);
    wait_until("the bytes to be found", || is_salvaged(&cluster));
}

#[test]
fn accept_waits_for_a_node_that_may_have_the_bytes() {
    let cluster = cluster(5, "").start();
    sync_and_die(&cluster);
    cluster.restart();
    cluster.wait_healthy();
    // Two may be away, and leave the catalog its majority.
    let away = Vec::from_iter(holders(&cluster, "f").into_iter().take(2));
    leave_out(&cluster, &away);
    let are_retired = || holders(&cluster, "f").iter().all(|node| !away.contains(node));
    wait_until("its holders to be retired", are_retired);
    cluster.spawn_weir(&["accept", "f"]).fails_with("may have more of these files");
    cluster.restart();
    cluster.wait_healthy();
    cluster.weir(&["accept", "f"]).succeeds();
    cluster.task(1, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn accept_takes_no_claim_for_the_best_while_a_node_is_paused() {
    let cluster = cluster(5, "").start();
    let holder = sync_and_die(&cluster);
    let other = (1..5).find(|&node| node != holder).unwrap();
    cluster.pause(other);
    cluster.spawn_weir(&["accept", "f"]).fails_with("may have more of these files");
    cluster.resume(other);
    assert_eq!(cluster.state(holder, "f").as_deref(), Some("failed"));
}

#[test]
fn accept_ends_at_the_last_byte_that_was_written() {
    let cluster = cluster(3, "[[files]]\npath = 'f'\ncommit = { bytes = 1000000 }").start();
    cluster.task(0, "w", "exec 3> f; fallocate -l 1000000 f; printf abc >&3; kill -9 $$").fails();
    cluster.weir(&["accept", "f"]).succeeds();
    assert_eq!(cluster.task(1, "r", "wc -c < f").succeeds(), "3\n");
}

#[test]
fn accept_leaves_holes_as_they_are() {
    let cluster = cluster(3, "").start();
    let write =
        "echo start > f; echo end | dd of=f bs=1G seek=100 conv=notrunc status=none; exit 1";
    cluster.task(0, "w", write).fails();
    cluster.weir(&["accept", "f"]).succeeds();
    let read = "head -c 6 f; tail -c 4 f; stat -c %s f";
    assert_eq!(cluster.task(1, "r", read).succeeds(), "start\nend\n107374182404\n");
}

#[test]
fn an_accept_that_is_interrupted_leaves_nothing_growing() {
    // The copy cannot be finished, for want of room.
    let cluster = cluster(3, "").spill("0").start();
    cluster.task(0, "w", "head -c 40M /dev/zero > f; exit 1").fails();
    let accept = cluster.spawn_weir(&["accept", "f"]);
    cluster.wait_status("a copy to grow", |status| status.files.growing == 1);
    accept.signal(weir_testkit::Signal::TERM);
    accept.fails();
    cluster.wait_status("it to go", |status| status.files.growing == 0 && status.files.failed == 1);
}

#[test]
fn an_accept_clears_up_after_one_whose_node_died() {
    let cluster = cluster(4, "").spill("0").start();
    cluster.task(0, "w", "mkdir d; head -c 40M /dev/zero > d/f; exit 1").fails();
    let accept = cluster.spawn_weir(&["accept", "d"]);
    cluster.wait_status("a copy to grow", |status| status.files.growing == 1);
    let listed = cluster.weir(&["ls", "d"]).succeeds();
    let growing = listed.lines().find(|line| line.starts_with("growing")).unwrap();
    let home = (0..4).find(|&node| growing.contains(&format!(" {} ", cluster.name(node)))).unwrap();
    cluster.kill(home);
    accept.fails();
    let other = (home + 1) % 4;
    cluster.wait_status("the copy to fail", |status| status.files.failed == 2);
    cluster.task(other, "w", "echo again > d/f").succeeds();
    cluster.weir(&["accept", "d"]).succeeds();
    assert_eq!(cluster.task(other, "r", "ls -A d").succeeds(), "f\n");
}

#[test]
fn salvage_turns_to_the_second_if_the_home_cannot_read_its_copy() {
    let cluster = cluster(3, "").memory("32MiB").start();
    make_data(&cluster, 60_000_000);
    cluster.task(0, "w", "exec 3> f; cat $SCRATCH/data >&3; sync f; kill -9 $$").fails();
    flip(&cluster, 0, 1);
    assert!(is_salvaged(&cluster));
}

#[test]
fn accept_puts_on_disk_what_was_on_one() {
    let cluster = cluster(4, "").start();
    sync_and_die(&cluster);
    save_all(&cluster);
    cluster.weir(&["accept", "f"]).succeeds();
    crash_all(&cluster);
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
}
