//! `copies = 3`: such a file outlasts any two nodes at once.

use serde_json::json;

use super::*;

const TWO: &str = r#"files = [{ path = "raw/**", commit = "close" }]"#;
const THREE: &str = r#"files = [{ path = "raw/**", commit = "close", copies = 3 }]"#;

fn started(nodes: usize, rules: &str) -> Cluster {
    let cluster = cluster(nodes, rules).start();
    make_data(&cluster, 300_000);
    cluster.shell(0, "mkdir raw").succeeds();
    cluster.wait_healthy();
    cluster
}

fn apply(cluster: &Cluster, rules: &str) -> weir_testkit::Finished {
    let file = cluster.scratch().join("rules.toml");
    std::fs::write(&file, rules).unwrap();
    cluster.weir(&["apply", file.to_str().unwrap()])
}

fn wait_can_lose(cluster: &Cluster, any_file: u32, three_copies: u32) {
    let wanted = json!({ "any_file": any_file, "three_copies": three_copies });
    cluster.wait_status("the margin", |status| status.more["can_lose"] == wanted);
}

#[test]
fn files_outlast_pair_after_pair_of_their_holders_and_their_disks() {
    let cluster = started(5, THREE);
    for spared in 0..3 {
        wait_can_lose(&cluster, 1, 2);
        // From the second round on, these are new generations.
        let write =
            "cp $SCRATCH/data raw/large; : > raw/empty; echo $n > raw/small; echo $n >> raw/log";
        cluster.task(spared, "w", &format!("n={spared}; {write}; echo $n > raw/$n")).succeeds();
        let mut victims = holders(&cluster, "raw/large");
        assert_eq!(victims.len(), 3);
        let reader = (0..5).find(|node| !victims.contains(node)).unwrap();
        victims.remove(spared);
        cluster.kill_together(&victims);
        let read = "cmp $SCRATCH/data raw/large; cmp /dev/null raw/empty; echo $n | cmp - raw/small
            seq 0 $n | cmp - raw/log; cat raw/[0-9] | cmp - raw/log";
        cluster.task(reader, "r", &format!("n={spared}; {read}")).succeeds();
        victims.iter().for_each(|&node| cluster.wipe(node));
        cluster.restart();
        cluster.wait_healthy();
    }
}

#[test]
fn three_nodes_of_five_go_on_and_are_stopped_with_every_file() {
    let cluster = started(5, THREE);
    cluster.task(0, "w", "for n in $(seq 20); do cp $SCRATCH/data raw/$n; done").succeeds();
    cluster.kill_together(&[0, 1]);
    cluster.task(2, "w", "cp $SCRATCH/data raw/21").succeeds();
    wait_can_lose(&cluster, 1, 1);
    assert_eq!([holders(&cluster, "raw/1"), holders(&cluster, "raw/21")], [[2, 3, 4]; 2]);
    let status = cluster.weir(&["status"]).succeeds();
    assert!(status.contains("copies = 3 needs 5 nodes, not 3"), "{status}");
    let stopped = cluster.weir(&["down"]).succeeds();
    assert!(stopped.contains("21 committed files will be back"), "{stopped}");
    cluster.restart();
    cluster.wait_healthy();
    cluster.task(0, "r", "for n in $(seq 21); do cmp $SCRATCH/data raw/$n; done").succeeds();
}

#[test]
fn synced_bytes_outlast_their_writers_node_and_any_other() {
    let cluster = started(5, THREE);
    let write =
        "for n in $(seq 12); do exec {fd}> raw/$n; dd if=$SCRATCH/data conv=fsync >&$fd; done
        echo synced; read -r";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("synced");
    salvage_without_two(&cluster, "raw");
}

#[test]
fn so_do_bytes_that_are_synced_after_another_node_has_renamed_their_directory_into_the_rule() {
    let cluster = started(5, THREE);
    let write = "mkdir d; for n in $(seq 12); do exec {fd}> d/$n; fds+=($fd); done
        echo opened; read -r
        for fd in ${fds[@]}; do dd if=$SCRATCH/data conv=fsync >&$fd; done
        echo synced; read -r";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("opened");
    cluster.task(2, "w", "mv d raw").succeeds();
    writer.send_line("");
    writer.wait_for_output("synced");
    salvage_without_two(&cluster, "raw/d");
}

/// The twelve files in `dir` were growing on the first node.
fn salvage_without_two(cluster: &Cluster, dir: &str) {
    cluster.kill_together(&[0, 1]);
    for path in (1..=12).map(|nth| format!("{dir}/{nth}")) {
        weir_testkit::wait_until("three holders", || holders(cluster, &path) == [2, 3, 4]);
        let salvage = format!("$WEIR salvage {path} $SCRATCH/it; cd $SCRATCH; cmp it data; rm it");
        cluster.shell(2, &salvage).succeeds();
    }
}

#[test]
fn a_renamed_file_has_its_third_copy_at_once_and_keeps_it() {
    let cluster = started(5, THREE);
    cluster
        .task(0, "w", "mkdir -p d/e; for f in a b d/e/c; do cp $SCRATCH/data $f; done")
        .succeeds();
    cluster.task(1, "w", "mv a d raw; ln b raw/link").succeeds();
    let growing = "exec 3> g; mkdir h; echo >&3; echo > h/i; mv g h raw; echo >&3";
    cluster.task(2, "w", growing).succeeds();
    cluster.task(3, "w", "cp b raw/out").succeeds();
    cluster.task(3, "w", "mv raw/out out").succeeds();
    for path in ["raw/a", "raw/d/e/c", "raw/link", "raw/g", "raw/h/i", "out"] {
        assert_eq!(holders(&cluster, path).len(), 3, "{path}");
    }
    cluster.task(3, "w", "echo > out").succeeds();
    assert_eq!([holders(&cluster, "b").len(), holders(&cluster, "out").len()], [2, 2]);
}

#[test]
fn new_rules_give_a_third_copy_to_committed_and_growing_files() {
    let cluster = started(5, TWO);
    cluster.task(0, "w", "cp $SCRATCH/data raw/old").succeeds();
    let mut writer = cluster.task(0, "w", "exec 3> raw/open; echo a >&3; echo begun; read -r");
    writer.wait_for_output("begun");
    assert_eq!(cluster.status().more["can_lose"]["three_copies"], json!(null));
    apply(&cluster, THREE).succeeds();
    writer.send_line("");
    writer.succeeds();
    assert_eq!(holders(&cluster, "raw/open").len(), 3);
    cluster.wait_healthy();
    assert_eq!(holders(&cluster, "raw/old").len(), 3);
}

#[test]
fn the_copies_are_in_three_racks_and_go_back_to_one_that_was_lost() {
    let cluster = cluster(6, THREE).separate_networks().racks_of(2).start();
    cluster.wait_healthy();
    let is_spread =
        |nth| holders(&cluster, &format!("raw/{nth}")).iter().map(|node| node / 2).eq([0, 1, 2]);
    cluster.task(0, "w", "mkdir raw; for n in $(seq 8); do echo > raw/$n; done").succeeds();
    assert!((1..=8).all(is_spread));
    cluster.kill_together(&[4, 5]);
    cluster.task(0, "w", "echo > raw/9").succeeds();
    assert_eq!(holders(&cluster, "raw/9").len(), 3);
    cluster.restart();
    weir_testkit::wait_until("the copies to move", || (1..=9).all(is_spread));
}

#[test]
fn a_drain_keeps_three_copies_and_five_nodes() {
    let cluster = started(6, THREE);
    cluster.task(5, "w", "for n in $(seq 8); do cp $SCRATCH/data raw/$n; done").succeeds();
    cluster.weir(&["drain", "n6"]).succeeds();
    for nth in 1..=8 {
        let holders = holders(&cluster, &format!("raw/{nth}"));
        assert!(holders.len() == 3 && !holders.contains(&5), "{holders:?}");
    }
    let refusal = cluster.weir(&["drain", "n5"]).fails();
    assert!(refusal.contains("copies = 3 needs 5 nodes, not 4"), "{refusal}");
}

#[test]
fn fewer_than_five_nodes_are_refused() {
    let cluster = started(3, TWO);
    let mut up = cluster.weir_command(None);
    up.args(["up", "--nodes", "4", "--cluster"]).arg(cluster.scratch().join("other"));
    up.arg("--pipeline").arg(cluster.scratch().join("rules.toml"));
    for refusal in [apply(&cluster, THREE).fails(), cluster.spawn(up).fails()] {
        assert!(refusal.contains("copies = 3 needs 5 nodes"), "{refusal}");
    }
    for count in ["1", "4", "true", "'3'"] {
        let refusal = apply(&cluster, &THREE.replace('3', count)).fails();
        assert!(refusal.contains("2 or 3"), "{refusal}");
    }
}

#[test]
fn small_nodes_spill_and_overflow_and_still_outlast_two() {
    let small = cluster(5, THREE).memory("32MiB").spill("8MiB");
    let cluster = small.arg("--overflow=shared").start();
    make_data(&cluster, 3_000_000);
    cluster.wait_healthy();
    let each = |program| format!("for n in $(seq 20); do {program} $SCRATCH/data raw/$n; done");
    cluster.task(0, "w", &format!("mkdir raw; {}", each("cp"))).succeeds();
    assert_ne!(cluster.status().more["overflow"]["files"], 0);
    cluster.kill_together(&[0, 1]);
    cluster.task(2, "r", &each("cmp")).succeeds();
}

#[test]
fn a_night_that_fills_every_node_drains() {
    let rules = r#"steps.r.sink = true
        files = [{ path = "raw/*", writer = "w", readers = ["r"], commit = "close", keep = "until-read", copies = 3 }]"#;
    let cluster = cluster(5, rules).memory("32MiB").spill("8MiB").start();
    make_data(&cluster, 1_000_000);
    cluster.shell(0, "mkdir raw").succeeds();
    let each = |node: usize, step, program, of: usize| {
        // Each file has a task, since it is freed only when its reader has exited.
        let run = format!("$WEIR run --step {step} --node {} -- {program}", cluster.name(node));
        cluster.shell(
            node,
            &format!("for n in $(seq 20); do {run} $SCRATCH/data $PWD/raw/{of}-$n; done"),
        )
    };
    let writers = [0, 1, 2, 3, 4].map(|node| each(node, "w", "cp", node));
    cluster.wait_status("a stalled writer", |status| {
        let waits = status.more["waits"].as_array().into_iter().flatten();
        waits.filter_map(|wait| wait["seconds"].as_f64()).any(|seconds| seconds > 1.0)
    });
    let readers = [0, 1, 2, 3, 4].map(|node| each(node, "r", "cmp", (node + 1) % 5));
    writers.into_iter().chain(readers).for_each(|task| drop(task.succeeds()));
}

#[test]
fn hundreds_of_small_files_that_wait_for_their_tasks_end_each_get_three() {
    let cluster = cluster(5, r#"files = [{ path = "*", copies = 3 }]"#).memory("32MiB").start();
    cluster.wait_healthy();
    cluster.task(0, "w", "for n in $(seq 300); do echo $n > $n; done").succeeds();
    let listed: Vec<Value> =
        serde_json::from_str(&cluster.weir(&["ls", "--json"]).succeeds()).unwrap();
    assert_eq!(listed.iter().filter(|it| it["nodes"][2].is_string()).count(), 300);
    cluster.kill_together(&[0, 1]);
    cluster.task(2, "r", "cat $(seq 300) | cmp - <(seq 300)").succeeds();
}

#[test]
fn a_file_on_disk_outlasts_a_power_cut_that_takes_two_of_its_disks() {
    let cluster = started(5, THREE);
    cluster.task(0, "w", "cp $SCRATCH/data raw/saved").succeeds();
    save_all(&cluster);
    cluster.task(0, "w", "dd if=$SCRATCH/data of=raw/synced conv=fsync").succeeds();
    crash_all(&cluster);
    cluster.restart();
    cluster.wait_healthy();
    cluster.task(1, "r", "cmp $SCRATCH/data raw/synced; rm raw/synced").succeeds();
    let victims = holders(&cluster, "raw/saved");
    cluster.kill_together(&[0, 1, 2, 3, 4]);
    victims[..2].iter().for_each(|&node| cluster.wipe(node));
    cluster.restart();
    cluster.wait_healthy();
    assert_eq!(holders(&cluster, "raw/saved").len(), 3);
    cluster.task(0, "r", "cmp $SCRATCH/data raw/saved").succeeds();
}
