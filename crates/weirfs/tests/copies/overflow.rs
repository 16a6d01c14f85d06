//! A file in the overflow takes the place of a copy only while it is there, and sound.

use std::fs;
use std::path::PathBuf;

use weir_testkit::{Cluster, wait_for, wait_until};

use crate::{cluster, holders, make_data, save_all};

/// Members that come after the first are left out, and so move.
const RULES: &str = r#"
    [steps.calibrate]
    attempts = 1
    tasks = 1
    [[files]]
    path = "raw"
    readers = ["calibrate"]
    [[directories]]
    path = "scan"
    writer = "w"
    readers = ["image"]
    commit = { files = 2, matching = "*" }
    at_least = 1
    deadline = "100ms"
"#;

/// Four nodes, with `$SCRATCH/data` as `raw`.
fn with_raw() -> Cluster {
    let cluster = cluster(4, RULES).memory("32MiB").arg("--overflow=shared").start();
    make_data(&cluster, 2_000_000);
    cluster.task(0, "ingest", "cp $SCRATCH/data raw").succeeds();
    cluster
}

fn stored(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let mut files = cluster.sandbox().files_under(&cluster.root().join("shared"));
    files.retain(|file| file.to_str().unwrap().contains(folder) && file.extension().is_none());
    files
}

/// Has `raw` given up, and returns its file in the overflow.
fn stow(cluster: &Cluster) -> PathBuf {
    let work = ["work", "--node", "n2", "--step", "calibrate", "--each", "raw", "--", "false"];
    cluster.weir(&work).fails();
    wait_until("it to move", || holders(cluster, "raw").is_empty());
    wait_for("its file", || stored(cluster, "/shard-").pop())
}

#[test]
fn a_holder_that_comes_back_restores_what_the_overflow_has_lost() {
    let cluster = with_raw();
    save_all(&cluster);
    let holder = holders(&cluster, "raw").into_iter().find(|&node| node != 1).unwrap();
    cluster.stop(holder);
    let file = stow(&cluster);
    fs::remove_file(&file).unwrap();
    cluster.restart();
    wait_until("the file to be back", || file.exists());
    (0..4).for_each(|node| drop(cluster.task(node, "r", "cmp raw $SCRATCH/data").succeeds()));
}

#[test]
fn a_file_that_is_known_to_be_missing_there_is_not_healthy() {
    let cluster = with_raw();
    let reader = (0..4).find(|node| !holders(&cluster, "raw").contains(node)).unwrap();
    fs::remove_file(stow(&cluster)).unwrap();
    save_all(&cluster);
    cluster.task(reader, "r", "cat raw > /dev/null").fails_with("Input/output error");
    assert!(!cluster.status().healthy);
    cluster.shell(0, "rm raw").succeeds();
    cluster.wait_healthy();
}

#[test]
fn a_handle_keeps_a_deleted_file_there_though_it_was_opened_from_a_cache() {
    let cluster = with_raw();
    let node = (0..4).find(|node| !holders(&cluster, "raw").contains(node)).unwrap();
    cluster.task(node, "r", "cmp raw $SCRATCH/data").succeeds();
    let file = stow(&cluster);
    let line = "exec 3< raw; rm raw; echo removed; read -r; head -c 60M /dev/urandom > filler
        python3 -c 'import os; os.posix_fadvise(3, 0, 0, os.POSIX_FADV_DONTNEED)'
        cmp - $SCRATCH/data <&3";
    let mut reader = cluster.task(node, "r", line);
    reader.wait_for_output("removed");
    wait_until("the sweep", || !file.exists());
    reader.send_line("");
    reader.succeeds();
}

#[test]
fn more_files_can_be_open_there_than_the_server_has_descriptors() {
    let cluster = cluster(3, RULES).arg("--overflow=shared").start();
    cluster.task(0, "w", "mkdir scan; echo > scan/first").succeeds();
    cluster.task(1, "image", "ls scan").succeeds();
    cluster.task(0, "w", "for n in {1..400}; do echo $n > scan/$n; done").succeeds();
    cluster.wait_status("all to move", |status| status.more["overflow"]["files"] == 400);
    save_all(&cluster);
    cluster.shell(0, &format!("prlimit --nofile=300 --pid {}", cluster.pid(1))).succeeds();
    let line =
        "for n in {1..400}; do exec {fd}< scan/$n; all+=($fd); done; rm -r scan; echo removed
        read -r; for fd in ${all[@]}; do read -ru $fd n; echo $n; done | cmp - <(seq 400)";
    let mut reader = cluster.task(1, "r", line);
    reader.wait_for_output("removed");
    wait_until("the sweep", || stored(&cluster, "/shard-").is_empty());
    reader.send_line("");
    reader.succeeds();
    wait_until("the links to go", || stored(&cluster, "/node-").is_empty());
}
