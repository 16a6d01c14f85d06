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
    fs::remove_dir_all(file.parent().unwrap()).unwrap();
    cluster.restart();
    wait_until("the file to be back", || file.exists());
    (0..4).for_each(|node| drop(cluster.task(node, "r", "cmp raw $SCRATCH/data").succeeds()));
}

#[test]
fn one_with_a_failed_files_synced_bytes_keeps_them() {
    let cluster = cluster(4, RULES).arg("--overflow=shared").start();
    make_data(&cluster, 2_000_000);
    let line = "exec 3> f; cat $SCRATCH/data >&3; sync f; echo synced; read -r";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("synced");
    cluster.stop(0);
    cluster.wait_status("it to move", |status| status.more["overflow"]["files"] == 1);
    wait_until("its holders to be released", || holders(&cluster, "f").is_empty());
    // The home has the later copy, which replaces that. Its disk then comes back once more.
    let disk = cluster.data_dir(0).join("spill");
    cluster.shell(1, &format!("cp -a {disk:?} $SCRATCH/spill")).succeeds();
    let earlier = stored(&cluster, "/shard-");
    cluster.restart();
    wait_until("the home's copy to move", || {
        earlier.iter().all(|it| !it.exists()) && holders(&cluster, "f").is_empty()
    });
    cluster.stop(0);
    cluster.shell(1, &format!("rm -r {disk:?}; mv $SCRATCH/spill {disk:?}")).succeeds();
    stored(&cluster, "/shard-").into_iter().for_each(|it| fs::write(it, "damaged").unwrap());
    cluster.restart();
    wait_until("the home's claim", || holders(&cluster, "f").contains(&0));
    assert!(crate::remains::is_salvaged(&cluster));
}

#[test]
fn a_file_that_is_missing_there_is_found_with_no_read_and_is_not_healthy() {
    let cluster = with_raw();
    let file = stow(&cluster);
    cluster.weir(&["down"]).succeeds();
    fs::remove_file(file).unwrap();
    cluster.restart();
    let status = cluster.wait_status("it to be named", |status| {
        status.more["problems"].to_string().contains("copy of raw is damaged or missing")
    });
    assert!(!status.healthy && status.files.under_replicated > 0);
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

/// Node 1 has descriptors for fewer than these 400 files.
fn with_many_files() -> Cluster {
    let cluster = cluster(3, RULES).arg("--overflow=shared").start();
    cluster.task(0, "w", "mkdir scan; echo > scan/first").succeeds();
    cluster.task(1, "image", "ls scan").succeeds();
    cluster.task(0, "w", "for n in {1..400}; do echo $n > scan/$n; done").succeeds();
    cluster.wait_status("all to move", |status| status.more["overflow"]["files"] == 400);
    save_all(&cluster);
    cluster.shell(0, &format!("prlimit --nofile=300 --pid {}", cluster.pid(1))).succeeds();
    cluster
}

#[test]
fn many_open_files_are_read_from_a_disk_that_takes_no_links() {
    let cluster = with_many_files();
    let folder = stored(&cluster, "/shard-")[0].ancestors().nth(2).unwrap().to_owned();
    fs::write(folder.join("node-1"), "in the way").unwrap();
    let line = "for n in {1..400}; do exec {fd}< scan/$n; read -ru $fd n; echo $n; done | cmp - <(seq 400)";
    cluster.task(1, "r", line).succeeds();
}

#[test]
fn more_files_can_be_open_there_than_the_server_has_descriptors() {
    let cluster = with_many_files();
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
