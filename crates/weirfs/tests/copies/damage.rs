//! Copies that cannot be read back from disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use weir_testkit::{Cluster, wait_until};

use crate::{cluster, holders, make_data, save_all};

/// Inverts a byte in each page of a node's spilled files, or in only the first. Twice undoes it.
pub fn flip(cluster: &Cluster, node: usize, pages: usize) {
    let mut paths = cluster.sandbox().files_under(&cluster.data_dir(node).join("spill"));
    paths.retain(|path| path.extension().is_some_and(|it| it == "segment"));
    for path in paths {
        let file = File::options().read(true).write(true).open(&path).unwrap();
        for at in (4096..fs::metadata(&path).unwrap().len()).step_by(4096).take(pages) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at).unwrap();
            file.write_all_at(&[!byte[0]], at).unwrap();
        }
        file.sync_all().unwrap();
    }
}

/// Waits until nothing but the damage is wrong. The cluster may never be healthy, since a repair can meet
/// the damage while the last node joins.
fn restart_damaged(cluster: &Cluster) {
    cluster.restart();
    cluster.wait_status("all copies to be listed", |status| {
        let problems = status.more["problems"].as_array().unwrap().iter();
        let is_damage = |it: String| it.contains("being repaired") || it.contains("of its copies");
        status.nodes.iter().all(|node| node.state == "up")
            && status.more["catalog"]["settled"] == true
            && problems.map(ToString::to_string).all(is_damage)
    });
}

/// Three nodes, with a file `f` of this size.
fn with_all_copies_damaged(bytes: usize) -> Cluster {
    let cluster = cluster(3, "").start();
    make_data(&cluster, bytes);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    cluster.weir(&["down"]).succeeds();
    (0..3).for_each(|node| flip(&cluster, node, usize::MAX));
    restart_damaged(&cluster);
    cluster
}

#[test]
fn an_error_that_passes_costs_no_copy() {
    let cluster = with_all_copies_damaged(3_000_000);
    for node in holders(&cluster, "f") {
        cluster.task(node, "r", "cat f > /dev/null").fails_with("Input/output error");
    }
    (0..3).for_each(|node| flip(&cluster, node, usize::MAX));
    (0..3).for_each(|node| drop(cluster.task(node, "r", "cmp f $SCRATCH/data").succeeds()));
}

/// The kernel turns an error in a later piece of a large read into a short count, so the next read
/// must not go on as if that had been all.
#[test]
fn a_read_that_has_met_damage_meets_it_again_on_the_same_handle() {
    let cluster = with_all_copies_damaged(3_000_000);
    let code = r#"
import os
file = os.open("f", os.O_RDONLY | os.O_DIRECT)
for _ in 1, 2:
    try: print(len(os.pread(file, 4096, 1 << 20)), flush=True)
    except OSError: print("error", flush=True)
    input()"#;
    let mut reader = cluster.shell(0, &format!("python3 -c '{code}'"));
    reader.wait_for_output("error");
    (0..3).for_each(|node| flip(&cluster, node, usize::MAX));
    cluster.task(0, "r", "cmp f $SCRATCH/data").succeeds();
    reader.send(b"\n\n");
    assert_eq!(reader.wait().stdout, "error\nerror\n");
}

#[test]
fn damage_that_nobody_reads_is_found_and_mended() {
    let cluster = cluster(4, "").start();
    make_data(&cluster, 400_000);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    save_all(&cluster);
    let [damaged, other] = holders(&cluster, "f")[..] else { panic!("not two holders") };
    flip(&cluster, damaged, 1);
    wait_until("a copy to be mended", || cluster.logs().contains("mended generation"));
    cluster.wipe(other);
    cluster.task(damaged, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn a_reader_soon_stops_asking_holders_that_cannot_read_their_copies() {
    let cluster = with_all_copies_damaged(10_000);
    let held = holders(&cluster, "f");
    let reader = (0..3).find(|node| !held.contains(node)).unwrap();
    cluster.task(reader, "r", "cat f > /dev/null").fails_with("Input/output error");
    let refusals = cluster.logs().matches("cannot read its copy").count();
    assert!((2..30).contains(&refusals), "{refusals} refusals");
}

#[test]
fn status_names_a_file_that_holds_up_a_drain_because_no_holder_can_read_it() {
    let cluster = cluster(4, "").start();
    make_data(&cluster, 10_000);
    cluster.task(0, "w", "cp $SCRATCH/data spoilt").succeeds();
    cluster.weir(&["down"]).succeeds();
    (0..4).for_each(|node| flip(&cluster, node, usize::MAX));
    restart_damaged(&cluster);
    let drain = cluster.spawn_weir(&["drain", cluster.name(0)]);
    let is_named = || cluster.status().more["problems"].to_string().contains("that of spoilt");
    wait_until("the file to be named", is_named);
    cluster.weir(&["rm", "spoilt"]).succeeds();
    drain.succeeds();
    wait_until("the problem to go", || !is_named());
}

#[test]
fn status_counts_a_copy_that_its_holder_cannot_read_until_the_file_is_gone() {
    let cluster = with_all_copies_damaged(10_000);
    let holder = holders(&cluster, "f")[0];
    cluster.task(holder, "r", "cat f > /dev/null").fails_with("Input/output error");
    let status = || cluster.weir(&["status"]).succeeds();
    wait_until("status to count it", || status().contains("being repaired"));
    assert!(cluster.status().files.under_replicated > 0);
    cluster.shell(0, "rm f").succeeds();
    cluster.wait_healthy();
}

/// That is two faults, which two copies cannot outlast.
#[test]
fn unseen_damage_beside_a_lost_holder_gives_an_error_until_that_is_back() {
    let cluster = cluster(4, "").start();
    make_data(&cluster, 400_000);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    let [damaged, other] = holders(&cluster, "f")[..] else { panic!("not two holders") };
    cluster.weir(&["down"]).succeeds();
    flip(&cluster, damaged, 1);
    crate::leave_out(&cluster, &[other]);
    cluster.task(damaged, "r", "cat f > /dev/null").fails_with("Input/output error");
    assert!(cluster.status().files.under_replicated > 0);
    cluster.restart();
    cluster.task(other, "r", "cmp f $SCRATCH/data").succeeds();
}

#[test]
fn a_copy_that_is_damaged_does_not_count_as_healthy() {
    let cluster = cluster(3, "").start();
    make_data(&cluster, 400_000);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    save_all(&cluster);
    holders(&cluster, "f").into_iter().for_each(|node| flip(&cluster, node, 1));
    let answers = weir_testkit::Answers { right: false, wrong: true };
    let bug = "unseen-damage-and-one-crash-lose-a-file";
    weir_testkit::known_bug(bug, cluster.status().healthy, answers);
}
