//! Links that are cut or damaged. Each node has its own network namespace, which needs root.

use std::thread::sleep;
use std::time::Duration;

use weir_faults::record::Fault;
use weir_testkit::{Builder, Network, wait_until};

use crate::silence::cut_off;
use crate::{busy_trial, conclude, nodes};

fn partition(count: usize, victims: &[usize], seed: u64, cut: fn(&Network, &[usize], &[usize])) {
    let trial = busy_trial(nodes(count).separate_networks(), seed);
    let others = trial.others(victims);
    cut_off(&trial, victims, |c| cut(&c.network(), victims, &others), |c| c.network().heal());
    conclude(trial);
}

#[test]
fn a_node_is_cut_off() {
    partition(3, &[0], 21, |network, victims, others| network.partition(victims, others));
}

#[test]
fn a_node_hears_but_is_not_heard() {
    partition(5, &[1], 22, |network, victims, others| network.drop_packets(victims, others));
}

#[test]
fn a_node_is_heard_but_does_not_hear() {
    partition(5, &[0], 23, |network, victims, others| network.drop_packets(others, victims));
}

/// The pair can still make two copies between them, but must not commit with them.
#[test]
fn two_nodes_are_cut_off_together() {
    let trial = busy_trial(nodes(5).separate_networks(), 24);
    let cut = |cluster: &weir_testkit::Cluster| cluster.network().partition(&[0, 4], &[1, 2, 3]);
    // Files that only the pair holds are out of reach until it is back.
    trial.inflict(Fault::Turmoil, &[0], |_| ());
    cut_off(&trial, &[0, 4], cut, |cluster| cluster.network().heal());
    conclude(trial);
}

#[test]
fn one_link_is_cut_and_both_its_ends_reach_everyone_else() {
    let trial = busy_trial(nodes(5).separate_networks(), 25);
    trial.inflict(Fault::Turmoil, &[0, 1], |cluster| cluster.network().partition(&[0], &[1]));
    sleep(Duration::from_secs(14));
    trial.heal(&[0, 1], |cluster| cluster.network().heal());
    trial.progress();
    trial.wait_calm();
    trial.progress();
    conclude(trial);
}

/// The last of six nodes has no replica in the root group, as if it had been wiped.
#[test]
fn a_node_that_is_cut_off_does_not_call_the_others_gone() {
    let cluster = nodes(6).separate_networks().arg("--timeout=3s").start();
    cluster.network().partition(&[5], &[0, 1, 2, 3, 4]);
    let silent = "These nodes do not answer: n1, n2, n3, n4, n5. If they are cut off";
    wait_until("its complaint", || cluster.logs().contains(silent));
    cluster.network().heal();
    cluster.wait_healthy();
    assert!(!cluster.logs().contains("gone for good"));
}

fn damage_the_wire(settings: Builder, seed: u64) {
    let trial = busy_trial(settings.separate_networks(), seed);
    trial.inflict(Fault::Turmoil, &[0], |cluster| {
        cluster.network().damage_packets(0, 900, 20);
        cluster.network().damage_packets(0, 5, 400);
    });
    wait_until("damaged packets", || trial.cluster.network().damaged_packets(0) >= 100);
    trial.heal(&[0], |cluster| cluster.network().heal());
    trial.progress();
    trial.wait_calm();
    trial.progress();
    conclude(trial);
}

#[test]
fn damage_on_an_encrypted_wire_is_never_served() {
    damage_the_wire(nodes(3), 26);
}

#[test]
fn damage_on_a_plain_wire_is_never_served() {
    damage_the_wire(nodes(3).arg("--no-encryption"), 27);
}

/// The reader's node opens a growing file from its own view, before any holder can hear of that.
#[test]
fn a_file_opened_during_a_short_cut_survives_being_replaced() {
    let cluster = nodes(4).separate_networks().start();
    let write = "mkdir -p a/b; { echo first; read -r; echo last; } > a/b/c.close";
    let mut writer = cluster.task(0, "ingest", write);
    let read = "stat a/b/c.close > /dev/null; echo seen >&2; read -r; cat a/b/c.close";
    cluster.wait_safe_bytes(3, "a/b/c.close", 6);
    let mut reader = cluster.task(3, "calibrate", read);
    wait_until("the reader's first look", || reader.stderr().contains("seen"));

    cluster.network().drop_packets(&[0, 1, 2], &[3]);
    reader.send_line("");
    writer.send_line("");
    writer.succeeds();
    cluster.task(1, "ingest", "echo new > a/b/c.close").succeeds();
    cluster.network().heal();
    let text = reader.succeeds();
    assert!(["first\nlast\n", "new\n"].contains(&text.as_str()), "{text:?}");
}

/// Its first byte is in the reader's cache, so reading that says nothing about the holders.
#[test]
fn a_partly_cached_file_opened_during_a_short_cut_survives_being_replaced() {
    let cluster = nodes(5).separate_networks().start();
    cluster.pause(4);
    cluster.task(0, "ingest", "mkdir -p a/b; head -c 20M /dev/zero > a/b/c.plain").succeeds();
    cluster.resume(4);
    let read = "head -c 1 a/b/c.plain >/dev/null; echo seen >&2; read -r; cat a/b/c.plain | wc -c";
    let mut reader = cluster.task(4, "calibrate", read);
    wait_until("the reader's first look", || reader.stderr().contains("seen"));
    // Until its node has told the holder of the close.
    sleep(Duration::from_millis(300));

    cluster.network().drop_packets(&[4], &[0, 1, 2, 3]);
    reader.send_line("");
    sleep(Duration::from_millis(1200));
    cluster.task(1, "ingest", "echo new > a/b/c.plain").succeeds();
    cluster.network().heal();
    let size = reader.succeeds();
    assert!(["20971520\n", "4\n"].contains(&size.as_str()), "{size:?}");
}

#[test]
fn why_answers_while_one_node_is_cut_off() {
    let cluster = weir_testkit::Cluster::builder(crate::WEIR, "").separate_networks().start();
    cluster.task(0, "w", "echo a > f").succeeds();
    cluster.weir(&["why", "f"]).succeeds();
    cluster.network().partition(&[2], &[0, 1]);
    // Each asks a node at random.
    let asking = Vec::from_iter((0..20).map(|_| cluster.spawn_weir(&["why", "f"])));
    asking.into_iter().for_each(|why| drop(why.succeeds()));
    cluster.network().heal();
}
