//! What a committed store's readers do not have to ask for.

use weir_testkit::tasks::{PAUSE, paused, resumed};
use weir_testkit::wait_until;

use super::*;

#[test]
fn a_read_lock_holds_off_no_other_node_and_its_holder_never_sees_the_change() {
    let cluster = start("");
    make(&cluster, 0, "one");
    let hold = format!(
        "exec 9< $set/table.dat; flock -s 9; {PAUSE}; cat <&9 > $SCRATCH/seen; cat $set/table.f0"
    );
    let reader = paused(cluster.task(2, "r", &line("", &hold)));
    let flag = line("two", "flock -xn $set/table.dat tee $set/table.{dat,f0} <<< $text");
    cluster.task(2, "flag", &line("", "flock -xn $set/table.dat true")).fails();
    cluster.task(1, "flag", &flag).succeeds();
    cluster.task(2, "r", "ls raw/a.ms").succeeds();
    resumed(reader).fails_with("Stale file handle");
    let seen = std::fs::read_to_string(cluster.scratch().join("seen")).unwrap();
    assert!(["one\n", ""].contains(&&*seen), "{seen}");
}

fn received(cluster: &Cluster, node: usize) -> u64 {
    cluster.status().nodes[node].more["received_bytes"].as_u64().unwrap()
}

#[test]
fn its_small_files_come_with_the_first_and_its_large_ones_do_not() {
    let cluster = Cluster::builder(WEIR, SETS).nodes(6).start();
    let fill = "for n in {1..40}; do mkdir -p $set/$n; head -c 100000 /dev/urandom > $set/$n/table.f0; done; \
        head -c 20M /dev/urandom > $set/table.f1";
    cluster.task(0, "w", &line("one", &format!("{BEGIN}; {fill}"))).succeeds();
    let received = |node| received(&cluster, node);
    let node = (1..6).min_by_key(|&node| received(node)).unwrap();
    let reader =
        paused(cluster.task(node, "r", &line("", &format!("cat $set/table.dat; {PAUSE}"))));
    wait_until("the small files", || received(node) >= 4_000_000);
    resumed(reader).succeeds();
    assert!(received(node) < 20 << 20);
}

#[test]
fn chunks_that_are_read_in_order_bring_the_next_and_not_all() {
    // These are too large to count as small files.
    const CHUNK_BYTES: u64 = 1 << 20;
    let cluster = Cluster::builder(WEIR, SETS).nodes(6).start();
    let fill = "mkdir -p $set; for n in {0..3}.{0..4}; do head -c 1M /dev/urandom > $set/$n; done";
    cluster.task(0, "w", &line("", fill)).succeeds();
    let node = (1..6).min_by_key(|&node| received(&cluster, node)).unwrap();
    let read = format!("cat $set/0.{{0..4}} > /dev/null; {PAUSE}");
    let reader = paused(cluster.task(node, "r", &line("", &read)));
    wait_until("the next chunks", || received(&cluster, node) >= 8 * CHUNK_BYTES);
    resumed(reader).succeeds();
    assert!(received(&cluster, node) < 20 * CHUNK_BYTES);
}
