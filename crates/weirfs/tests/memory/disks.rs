//! Spilled files outlast restarts, changes of members, and disks that go wrong.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;

use super::*;

const WRITE: &str = "for n in $(seq 12); do bytes $n $((n * n * 300007)) > $n; done";
const CHECK: &str = "for n in $(seq 12); do check $n $n $((n * n * 300007)); done";

fn check_on(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) {
    let readers: Vec<_> = nodes.into_iter().map(|node| shell(cluster, node, CHECK)).collect();
    readers.into_iter().for_each(|reader| drop(reader.succeeds()));
}

#[test]
fn down_and_up_bring_back_what_was_in_memory_and_what_was_spilled() {
    let cluster = start(small("", "1GiB"));
    task(&cluster, 0, "ingest", WRITE).succeeds();
    for round in 0..2 {
        task(&cluster, 1, "ingest", &format!("echo {round} > note{round}")).succeeds();
        cluster.weir(&["down"]).succeeds();
        cluster.restart();
        cluster.wait_healthy();
        check_on(&cluster, 0..3);
    }
    assert_eq!(cluster.shell(2, "cat note0 note1").succeeds(), "0\n1\n");
    cluster.shell(0, "rm *").succeeds();
    cluster.wait_status("the spill to empty", |status| total(status, "spill_bytes") == 0);
}

#[test]
fn down_saves_beyond_the_allowance_and_an_unknown_format_is_refused() {
    let cluster = start(small("", "0"));
    task(&cluster, 0, "ingest", "bytes 1 20M > a").succeeds();
    cluster.weir(&["down"]).succeeds();
    let index = OpenOptions::new().write(true).open(spill_dir(&cluster, 0).join("index")).unwrap();
    index.write_all_at(&[77], 8).unwrap();
    let refusal = cluster.weir(&["up"]).fails();
    assert!(refusal.contains("spill format 77") && refusal.contains("index"), "{refusal}");

    index.write_all_at(&[1], 8).unwrap();
    cluster.restart();
    shell(&cluster, 2, "check a 1 20M; bytes 2 20M > b").succeeds();
}

#[test]
fn a_rotten_disk_is_read_around_and_repaired() {
    let cluster = start(small("", "1GiB"));
    task(&cluster, 0, "ingest", WRITE).succeeds();
    for path in segments(&cluster, 0) {
        let file = OpenOptions::new().write(true).open(path).unwrap();
        for offset in (8192..file.metadata().unwrap().len()).step_by(MIB as usize) {
            file.write_all_at(b"rot", offset).unwrap();
        }
        file.sync_all().unwrap();
    }
    check_on(&cluster, [0]);
    cluster.wait_healthy();
    cluster.kill(1);
    check_on(&cluster, [0, 2]);
}

#[test]
fn a_disk_that_refuses_writes_is_named_and_costs_only_time() {
    let cluster = start(small("", "1GiB"));
    let squatters = block_spilling(&cluster, 0);
    let writer = task(&cluster, 0, "ingest", WRITE);
    cluster.wait_status("a stall", |status| total(status, "stalled_writers") == 1);
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("cannot spill") && status.contains("File exists"), "{status}");
    shell(&cluster, 1, "check 1 1 300007").succeeds();

    squatters.iter().for_each(|path| fs::remove_dir(path).unwrap());
    writer.succeeds();
    check_on(&cluster, 0..3);
}

#[test]
fn a_disk_that_fills_up_stalls_writers_until_another_program_frees_it() {
    let cluster = start(small("", "1GiB"));
    let _disk = give_small_disk(&cluster, 0, "300M");
    let hog = spill_dir(&cluster, 0).join("hog");
    fs::write(&hog, vec![1; 240 << 20]).unwrap();
    let writer = task(&cluster, 0, "ingest", WRITE);
    stalls::wait_until_full(&cluster, 1);
    assert!((20 * MIB..=29 * MIB).contains(&bytes_on_disk(&cluster, 0)), "32 MiB must stay free");
    shell(&cluster, 0, "check 3 3 $((9 * 300007))").succeeds();

    fs::remove_file(hog).unwrap();
    writer.succeeds();
    check_on(&cluster, 0..3);
}

#[test]
fn a_node_is_added_and_another_drained_while_files_spill() {
    let cluster = start(small("", "1GiB").nodes(4));
    task(&cluster, 3, "ingest", WRITE).succeeds();
    let line = "for n in $(seq 20 39); do bytes $n 9M > $n; sleep 0.1; done";
    let writer = task(&cluster, 0, "ingest", line);
    cluster.weir(&["add"]).succeeds();
    cluster.weir(&["drain", cluster.name(3)]).succeeds();
    writer.succeeds();
    cluster.wait_healthy();
    cluster.kill(0);
    check_on(&cluster, [1]);
    shell(&cluster, 2, "for n in $(seq 20 39); do check $n $n 9M; done").succeeds();
}
