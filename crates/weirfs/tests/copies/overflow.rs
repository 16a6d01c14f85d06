//! A file in the overflow takes the place of a copy only while it is there, and sound.

use std::fs;
use std::path::PathBuf;

use weir_testkit::scripts::script;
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
pub fn with_raw() -> Cluster {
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
pub fn stow(cluster: &Cluster) -> PathBuf {
    let work = ["work", "--node", "n2", "--step", "calibrate", "--each", "raw", "--", "false"];
    cluster.weir(&work).fails();
    wait_until("it to move", || holders(cluster, "raw").is_empty());
    wait_for("its file", || stored(cluster, "/shard-").pop())
}

pub fn is_lost(cluster: &Cluster) -> bool {
    cluster.weir(&["ls", "raw"]).succeeds().contains("lost")
}

/// The cluster's own folder there.
fn root(cluster: &Cluster) -> PathBuf {
    wait_for("the cluster's folder", || {
        Some(fs::read_dir(cluster.root().join("shared")).ok()?.next()?.ok()?.path())
    })
}

/// As when the disk above the overflow is unmounted.
fn take_away(cluster: &Cluster) {
    fs::rename(cluster.root().join("shared"), cluster.root().join("away")).unwrap();
}

fn bring_back(cluster: &Cluster) {
    fs::rename(cluster.root().join("away"), cluster.root().join("shared")).unwrap();
}

#[test]
fn an_input_that_was_read_with_no_result_moves_there_and_can_still_be_freed() {
    let rules = "files = [
        { path = '{raw,unread}', readers = ['cal'], keep = 'until-read' }, { path = 'out', writer = 'cal' },
    ]";
    let cluster = cluster(3, rules).arg("--overflow=shared").start();
    cluster.task(0, "ingest", "echo sky | tee raw unread").succeeds();
    cluster.task(1, "cal", "cat raw").succeeds();
    wait_until("it to move", || holders(&cluster, "raw").is_empty());
    assert_eq!([stored(&cluster, "/shard-").len(), holders(&cluster, "unread").len()], [1, 2]);
    assert_eq!(cluster.task(2, "cal", "tee out < raw").succeeds(), "sky\n");
    cluster.task(2, "check", "cat raw").fails_with("No data available");
}

#[test]
fn damage_there_is_known_through_a_restart_and_costs_only_its_bytes() {
    let cluster = with_raw();
    let file = stow(&cluster);
    save_all(&cluster);
    let flip = || {
        let mut bytes = fs::read(&file).unwrap();
        bytes[0] ^= 1;
        fs::write(&file, bytes).unwrap();
    };
    flip();
    cluster.task(1, "r", "cat raw > /dev/null").fails();
    wait_until("the catalog to know", || is_lost(&cluster));
    cluster.weir(&["down"]).fails();
    cluster.restart();
    cluster.weir(&["wait", "raw"]).fails();
    cluster.task(2, "r", "cmp -i 1900000 raw $SCRATCH/data").succeeds();
    flip();
    cluster.wait_healthy();
    cluster.weir(&["wait", "raw"]).succeeds();
    cluster.task(1, "r", "cmp raw $SCRATCH/data").succeeds();
}

#[test]
fn a_version_that_was_swept_is_lost_after_an_accepted_loss() {
    let cluster = with_raw();
    let file = stow(&cluster);
    let on_each = |line| {
        cluster.down();
        script(&cluster, &format!("for d in cluster/data/*; do {line}; done")).succeeds();
    };
    on_each("cp -a --sparse=always $d/catalog backup-${d##*/}");
    cluster.restart();
    cluster.task(0, "w", "rm raw").succeeds();
    wait_until("the sweep", || !file.exists());
    on_each("rm -r $d/catalog; mv backup-${d##*/} $d/catalog");
    cluster.weir(&["up", "--accept-loss"]).succeeds();
    cluster.weir(&["wait", "raw"]).fails();
    assert!(is_lost(&cluster));
}

#[test]
fn a_file_whose_parts_were_lost_with_the_overflow_does_not_commit_and_writers_go_on() {
    let cluster = cluster(3, "").memory("32MiB").spill("16MiB").arg("--overflow=shared").start();
    let line = "exec 3> large; head -c 80M /dev/urandom >&3; sync large; echo synced; read -r";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("synced");
    let root = root(&cluster);
    take_away(&cluster);
    writer.send_line("");
    script(&cluster, &format!("mkdir -pm 700 {root:?}")).succeeds();
    writer.fails_with("damaged");
    cluster.task(0, "w", "for n in {1..30}; do head -c 2M /dev/urandom > $n; done").succeeds();
}

#[test]
fn a_restart_makes_nothing_in_the_place_of_an_empty_one_that_is_away() {
    let cluster = with_raw();
    stow(&cluster);
    cluster.task(0, "w", "rm raw").succeeds();
    take_away(&cluster);
    cluster.down();
    cluster.weir(&["up", "--overflow=shared"]).succeeds();
    let is_made = || cluster.root().join("shared").exists();
    cluster.wait_status("the servers to look", |status| {
        is_made() || status.more["problems"].to_string().contains("the folder is missing")
    });
    assert!(!is_made());
}

#[test]
fn a_copy_of_the_cluster_leaves_the_originals_files_there() {
    let cluster = with_raw();
    cluster.task(0, "w", "rm raw").succeeds();
    cluster.down();
    let copy = "mkdir -m 700 copy; cp -a --sparse=always $(ls -d cluster/* | grep -v /mnt) copy";
    script(&cluster, copy).succeeds();
    cluster.restart();
    cluster.task(0, "ingest", "cp $SCRATCH/data raw").succeeds();
    let file = stow(&cluster);
    cluster.down();
    let of_copy = |words: &[&str]| cluster.weir(&[words, &["--cluster=copy"]].concat());
    of_copy(&["up"]).succeeds();
    let is_refused = || of_copy(&["status"]).stdout.contains("belongs to a copy of this cluster");
    wait_until("the copy to be refused", is_refused);
    assert!(of_copy(&["down", "--discard"]).stderr.contains("belongs to a copy"));
    assert!(file.exists());
    cluster.restart();
    cluster.task(1, "r", "cmp raw $SCRATCH/data").succeeds();
}

#[test]
fn it_changes_only_while_the_cluster_is_down() {
    let cluster = with_raw();
    stow(&cluster);
    cluster.spawn_weir(&["up", "--overflow=away"]).fails_with("run `weir down`");
    cluster.weir(&["up", "--overflow=shared"]).succeeds();
    cluster.down();
    take_away(&cluster);
    cluster.weir(&["up", "--overflow=away"]).succeeds();
    cluster.restart();
    cluster.task(1, "r", "cmp raw $SCRATCH/data").succeeds();
}

#[test]
fn a_discard_fails_while_it_is_away() {
    let cluster = with_raw();
    let file = stow(&cluster);
    take_away(&cluster);
    cluster.spawn_weir(&["down", "--discard"]).fails_with("mount it and run this again");
    bring_back(&cluster);
    cluster.weir(&["down", "--discard"]).succeeds();
    assert!(!file.exists());
}

#[test]
fn so_it_does_if_its_files_there_cannot_be_deleted() {
    let cluster = with_raw();
    let file = stow(&cluster);
    cluster.down();
    // No `unlink` takes a folder.
    fs::remove_file(&file).unwrap();
    fs::create_dir(&file).unwrap();
    cluster.spawn_weir(&["down", "--discard"]).fails_with("the overflow was not emptied");
    fs::remove_dir(&file).unwrap();
    cluster.weir(&["down", "--discard"]).succeeds();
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
fn a_wait_finds_out_for_itself_that_a_file_has_gone_from_there() {
    for path in ["raw", "."] {
        let cluster = with_raw();
        let file = stow(&cluster);
        cluster.weir(&["wait", path]).succeeds();
        fs::remove_file(file).unwrap();
        cluster.spawn_weir(&["wait", path]).fails_with("node");
    }
}

#[test]
fn a_wait_does_not_stand_for_each_path_while_it_is_away() {
    let cluster = with_raw();
    stow(&cluster);
    take_away(&cluster);
    cluster.wait_status("it to be missed", |status| {
        status.more["problems"].to_string().contains("the folder is missing")
    });
    cluster.weir(&[&["wait", "--timeout=30s"][..], &["raw"; 20]].concat()).succeeds();
}

#[test]
fn a_wait_does_not_read_a_file_that_is_damaged_there() {
    let cluster = with_raw();
    let file = stow(&cluster);
    let mut bytes = fs::read(&file).unwrap();
    bytes[0] ^= 1;
    fs::write(&file, bytes).unwrap();
    let found = weir_testkit::scripts::answer(script(&cluster, "weir wait raw >&2; echo there"));
    let plain = weir_testkit::scripts::in_plain_folder(
        &cluster,
        "seq 9 >raw; printf x 1<>raw; until test -s raw; do :; done; echo there",
    );
    weir_testkit::shared_limit("lost-overflow-file-counts-as-healthy", [&*found, &plain], "there");
    cluster.task(0, "r", "cat raw > /dev/null").fails_with("Input/output error");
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
