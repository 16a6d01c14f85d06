use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;

use weir_testkit::{Cluster, Running, Signal, signal, wait_until};

use crate::*;

fn assert_nothing_is_left(cluster: &Cluster, pids: &[u32]) {
    assert_eq!(cluster.sandbox().mounts(), Vec::<std::path::PathBuf>::new());
    assert!(!pids.iter().any(|pid| is_alive(*pid)), "a server of {pids:?} is left");
}

fn pids(cluster: &Cluster) -> Vec<u32> {
    (0..cluster.node_count()).map(|node| cluster.pid(node)).collect()
}

#[test]
fn committed_files_come_back_after_down_and_up() {
    let cluster = Cluster::builder(WEIR, "").nodes(5).spill("0").start();
    for round in 0..2 {
        write_files(&cluster, round, &format!("round{round}-"), 20);
        let before = pids(&cluster);
        assert_says(
            &cluster.weir(&["down"]).succeeds(),
            &[&format!("{} committed files", 20 * (round + 1))],
        );
        assert_nothing_is_left(&cluster, &before);
        assert!(!cluster.mount(0).exists(), "a bare folder would take writes");
        cluster.restart();
        (0..5).for_each(|node| check_files(&cluster, node));
        cluster.wait_healthy();
    }
}

#[test]
fn discarding_forgets_the_files_but_nothing_else_in_a_data_dir() {
    let cluster = night();
    write_files(&cluster, 0, "f", 3);
    fs::write(cluster.data_dir(0).join("notes.txt"), "mine").unwrap();
    cluster.weir(&["down"]).succeeds();
    cluster.weir(&["down", "--discard"]).succeeds();
    assert_eq!(
        cluster.sandbox().files_under(&cluster.folder().join("data")),
        [cluster.data_dir(0).join("notes.txt")]
    );
    cluster.restart();
    assert_eq!(cluster.shell(1, "ls").succeeds(), "");
}

#[test]
fn down_saves_with_one_node_dead_and_one_paused() {
    let cluster = Cluster::builder(WEIR, "").nodes(5).start();
    (0..5).for_each(|node| write_files(&cluster, node, &format!("from{node}-"), 6));
    let before = pids(&cluster);
    cluster.pause(1);
    cluster.kill(0);
    cluster.weir(&["down"]).succeeds();
    assert_nothing_is_left(&cluster, &before);
    cluster.restart();
    check_files(&cluster, 0);
}

#[test]
fn down_says_so_when_dead_nodes_may_have_taken_files() {
    let cluster = night();
    write_files(&cluster, 0, "f", 3);
    let before = pids(&cluster);
    cluster.kill_together(&[0, 1]);
    assert_says(&cluster.weir(&["down"]).fails(), &["n1, n2 confirmed no save"]);
    assert_nothing_is_left(&cluster, &before);
}

#[test]
fn down_stops_nothing_if_a_node_cannot_save() {
    let cluster = night();
    write_files(&cluster, 0, "f", 3);
    let spill = cluster.data_dir(0).join("spill");
    let aside = cluster.scratch().join("spill");
    fs::rename(&spill, &aside).unwrap();
    fs::write(&spill, "in the way").unwrap();
    assert_says(&cluster.weir(&["down"]).fails(), &["n1 cannot save", "Nothing was stopped"]);
    check_files(&cluster, 0);
    fs::remove_file(&spill).unwrap();
    fs::rename(&aside, &spill).unwrap();
    cluster.weir(&["down"]).succeeds();
}

#[test]
fn down_waits_for_save_to_which_starts_from_where_up_ran() {
    let cluster = night();
    cluster
        .task(
            0,
            "image",
            "mkdir images; for i in $(seq 30); do head -c 1M /dev/zero > images/$i; done",
        )
        .succeeds();
    cluster.weir(&["down", "--discard"]).succeeds();
    let saved = cluster.sandbox().files_under(&cluster.root().join("results"));
    assert_eq!(
        saved.iter().map(|file| fs::metadata(file).unwrap().len()).collect::<Vec<_>>(),
        [1 << 20; 30]
    );
}

#[test]
fn a_save_to_that_fails_is_reported_and_made_good_after_up() {
    let cluster = night();
    let results = cluster.root().join("results");
    fs::write(&results, "in the way").unwrap();
    cluster.task(0, "image", "mkdir images; echo sky > images/1").succeeds();
    assert_says(&cluster.weir(&["down"]).stderr, &["1 file could not be copied to save_to"]);
    fs::remove_file(&results).unwrap();
    cluster.restart();
    wait_until("the copy", || {
        fs::read_to_string(results.join("images/1")).is_ok_and(|text| text == "sky\n")
    });
}

#[test]
fn sigterm_to_every_server_saves_too() {
    let cluster = night();
    write_files(&cluster, 0, "f", 10);
    let before = pids(&cluster);
    before.iter().for_each(|pid| assert!(signal(*pid, Signal::TERM)));
    wait_until("the servers to end", || !before.iter().any(|pid| is_alive(*pid)));
    assert_nothing_is_left(&cluster, &before);
    cluster.restart();
    check_files(&cluster, 2);
}

#[test]
fn up_starts_only_what_is_not_running() {
    let cluster = night();
    write_files(&cluster, 0, "f", 5);
    let before = pids(&cluster);
    cluster.wipe(0);
    cluster.restart();
    assert_eq!(pids(&cluster)[1..], before[1..]);
    assert_eq!(cluster.sandbox().mounts().len(), 3);
    check_files(&cluster, 0);
}

#[test]
fn a_restarting_node_is_never_a_bare_folder() {
    let cluster = night();
    write_files(&cluster, 0, "f", 1);
    let is_atomic = rustix::process::geteuid().is_root()
        && cluster.weir(&["doctor"]).stdout.contains("in one step: yes");
    let (file, (keep_looking, done)) = (cluster.path(0, "f1"), mpsc::channel::<()>());
    let bare = std::thread::spawn(move || {
        let looks = std::iter::repeat_with(|| fs::metadata(&file).map_err(|error| error.kind()));
        let looks = looks.take_while(|_| done.try_recv() == Err(mpsc::TryRecvError::Empty));
        looks.filter(|look| matches!(look, Err(ErrorKind::NotFound))).count()
    });
    for _ in 0..5 {
        cluster.wait_healthy();
        cluster.kill(0);
        assert!(fs::write(cluster.path(0, "stray"), "x").is_err());
        cluster.restart();
    }
    drop(keep_looking);
    let bare = bare.join().unwrap();
    assert!(bare == 0 || !is_atomic, "{bare} looks found an empty folder");
}

#[test]
fn programs_that_outlive_down_cannot_write_to_the_local_disk() {
    let cluster = night();
    let is_root = rustix::process::geteuid().is_root();
    let (folder, (keep_trying, done)) = (cluster.path(0, "scan"), mpsc::channel::<()>());
    let scratch_device = cluster.scratch().metadata().unwrap().dev();
    let local = std::thread::spawn(move || {
        let tries =
            std::iter::repeat_with(|| fs::create_dir_all(&folder).and_then(|()| folder.metadata()));
        // Without root there is a moment between unmounting and leaving the link.
        let tries =
            tries.take_while(|_| is_root && done.try_recv() == Err(mpsc::TryRecvError::Empty));
        tries.flatten().filter(|made| made.dev() == scratch_device).count()
    });
    for kill_first in [false, true, false] {
        if kill_first {
            cluster.kill(0);
        }
        cluster.weir(&["down"]).succeeds();
        assert!(
            fs::create_dir_all(cluster.path(0, "scan")).is_err()
                && cluster.sandbox().mounts().is_empty()
        );
        cluster.restart();
    }
    drop(keep_trying);
    assert_eq!(local.join().unwrap(), 0);
}

#[test]
fn several_ups_at_once_make_one_cluster() {
    let sandbox = sandbox();
    let ups: Vec<Running> =
        (0..4).map(|_| spawn(&sandbox, "up --nodes 4 --memory 32MiB")).collect();
    ups.into_iter().for_each(|up| assert_says(&up.succeeds(), &["4 nodes up"]));
    assert_eq!(sandbox.mounts().len(), 4);
    assert_says(&weir(&sandbox, "status --json").succeeds(), &[r#""healthy": true"#]);
}

#[test]
fn servers_keep_none_of_their_callers_pipes() {
    let cluster = night();
    cluster.kill(0);
    let mut bash = cluster.command("bash");
    bash.args(["-c", r#""$WEIR" up 7>&1 2>&1 | cat"#]);
    assert_says(&cluster.spawn(bash).succeeds(), &["3 nodes up"]);
}

#[test]
fn a_deep_folder_with_spaces_works() {
    let sandbox = sandbox();
    let folder = sandbox.root().join("a deep folder ".repeat(12));
    let weir = |words: &[&str]| {
        let mut command = sandbox.command(WEIR);
        command.args(["--cluster".as_ref(), folder.as_os_str()]).args(words);
        Running::spawn(&sandbox, command).succeeds()
    };
    weir(&["up", "--memory", "32MiB"]);
    let said =
        weir(&["run", "--step", "s", "--", "sh", "-c", r#"cd "$WEIR_MOUNT"; echo hi > f; cat f"#]);
    weir(&["down"]);
    assert_eq!((said.as_str(), sandbox.mounts().len()), ("hi\n", 0));
}

#[test]
fn a_node_that_cannot_start_is_named_with_the_reason() {
    let cluster = night();
    let address = cluster.status().nodes[1].more["address"].as_str().unwrap().to_owned();
    cluster.kill(1);
    let squatter = TcpListener::bind(&address).unwrap();
    assert_says(&cluster.weir(&["up"]).fails(), &["n2 did not start", &address, "in use"]);

    // With the whole cluster down, it can move to other ports.
    write_files(&cluster, 0, "f", 2);
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    check_files(&cluster, 1);
    drop(squatter);
}

#[test]
fn files_under_a_mount_are_never_hidden() {
    let sandbox = sandbox();
    fs::create_dir_all(sandbox.root().join(".weir/mnt/n2")).unwrap();
    fs::write(sandbox.root().join(".weir/mnt/n2/stray"), "x").unwrap();
    assert_says(&weir(&sandbox, "up --memory 32MiB").fails(), &["n2 did not start", "holds files"]);
    assert!(sandbox.mounts().is_empty() && sandbox.root().join(".weir/mnt/n2/stray").exists());
}

#[test]
fn up_applies_another_pipeline() {
    let cluster = night();
    fs::write(cluster.root().join("new.toml"), "[[files]]\npath = 'x'\ncommit = { bytes = 7 }")
        .unwrap();
    cluster.weir(&["up", "--pipeline", "new.toml"]).succeeds();
    assert_says(&cluster.weir(&["why", "x"]).succeeds(), &["commits at 7 bytes"]);
}

#[test]
fn bad_flags_are_refused_before_anything_is_made() {
    let sandbox = sandbox();
    fs::write(sandbox.root().join("bad.toml"), "[[files]]\npath = 'x'\ncomit = 'close'").unwrap();
    for (line, cause) in [
        ("up --nodes 2", "at least 3 nodes"),
        ("up --memory 31MiB", "at least 32MiB"),
        ("up --spill lots", "not a size"),
        ("up --pipeline missing.toml", "missing.toml"),
        ("up --pipeline bad.toml", "bad.toml:3"),
        ("status", "there is no cluster"),
        ("down", "there is no cluster"),
        ("run --step s -- true", "there is no cluster"),
    ] {
        assert_says(&weir(&sandbox, line).fails(), &[cause]);
        assert!(!sandbox.root().join(".weir").exists(), "{line}");
    }
}

#[test]
fn down_discards_nothing_that_save_to_lacks_unless_it_is_asked_twice() {
    let cluster = night();
    fs::write(cluster.root().join("results"), "in the way").unwrap();
    cluster.task(0, "image", "mkdir images; echo sky > images/1").succeeds();
    let (before, phrases) = (pids(&cluster), ["could not be copied", "nothing was discarded"]);
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), &phrases);
    assert_nothing_is_left(&cluster, &before);
    cluster.restart();
    assert_eq!(cluster.shell(1, "cat images/1").succeeds(), "sky\n");
    cluster.weir(&["down", "--discard"]).fails();
    cluster.weir(&["down", "--discard"]).succeeds();
    cluster.restart();
    assert_eq!(cluster.shell(1, "ls").succeeds(), "");
}

#[test]
fn down_does_not_take_a_silent_catalog_to_have_saved_everything() {
    let cluster = night();
    fs::write(cluster.root().join("results"), "in the way").unwrap();
    cluster.task(0, "image", "mkdir images; echo sky > images/1").succeeds();
    cluster.kill_together(&[1, 2]);
    let phrases = ["save_to may lack", "nothing was discarded"];
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), &phrases);
    cluster.weir(&["down", "--discard"]).succeeds();
}

#[test]
fn a_host_that_missed_a_discard_brings_nothing_back() {
    let cluster = Cluster::builder(WEIR, "").separate_networks().start();
    write_files(&cluster, 0, "old", 3);
    cluster.kill(0);
    cluster.weir(&["down", "--discard"]).succeeds();
    (0..3).for_each(|node| cluster.spawn_node(node, &[]));
    (0..3).for_each(|node| cluster.wait_up(node));
    assert_eq!(cluster.shell(1, "ls").succeeds(), "");
}

#[test]
fn a_copy_inside_a_mount_does_not_count_as_saved() {
    let cluster = night();
    cluster.shell(0, "\"$WEIR\" apply \"$WEIR_CLUSTER/../pipeline.toml\"").succeeds();
    cluster.task(0, "image", "mkdir images; echo sky > images/1").succeeds();
    wait_until("a refusal", || cluster.logs().contains("inside a mount"));
    cluster.weir(&["down", "--discard"]).fails();
}

#[test]
fn a_new_cluster_overwrites_nothing_in_its_folder() {
    let sandbox = sandbox();
    for name in ["pipeline.toml", "secret"] {
        let path = sandbox.root().join(name);
        fs::write(&path, "# mine").unwrap();
        assert_says(&weir(&sandbox, "up --cluster .").fails(), &["would overwrite", name]);
        assert_eq!(fs::read_to_string(&path).unwrap(), "# mine");
        fs::remove_file(path).unwrap();
    }
}

/// Another secret stands in for a release that was installed while the servers ran.
#[test]
fn down_kills_no_server_that_it_only_fails_to_talk_to() {
    let cluster = night();
    write_files(&cluster, 0, "f", 3);
    let edited = |name: &str, edit: &dyn Fn(&str) -> String| {
        let path = cluster.folder().join(name);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, edit(&text)).unwrap();
        let printed = cluster.weir(&["down"]).fails();
        fs::write(&path, text).unwrap();
        printed
    };
    assert_says(&edited("secret", &|_| "0".repeat(64)), &["Nothing was stopped", "`kill "]);
    assert!(pids(&cluster).into_iter().all(is_alive));
    let elsewhere = |text: &str| text.replace("127.0.0.1:", "127.0.0.2:");
    assert_says(&edited("cluster.toml", &elsewhere), &["3 silent servers"]);
    cluster.restart();
    check_files(&cluster, 1);
}

#[test]
fn idle_servers_hold_their_memory_until_prefault_is_turned_off() {
    let cluster = Cluster::builder(WEIR, "").memory("256MiB").arg("--prefault").start();
    let holds_all = |node| cluster.resident_bytes(node) >= 256 << 20;
    for flags in [&[][..], &["--prefault=false"]] {
        wait_until("all memory is taken", || (0..3).all(holds_all));
        cluster.down();
        cluster.weir(&[&["up"], flags].concat()).succeeds();
        // This starts nothing, and learns the new pids.
        cluster.restart();
        cluster.wait_healthy();
    }
    assert!(!(0..3).any(holds_all));
}
