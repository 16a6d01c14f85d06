//! `--overflow`: what fits in neither memory nor spill, on a shared disk that fails.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::Value;
use weir_testkit::{Builder, Cluster, Running, wait_for, wait_until};

use crate::{EIO, WEIR};

const RULES: &str = r#"
    [steps.calibrate]
    attempts = 1
    sink = true
    [[files]]
    path = "raw/*"
    writer = "ingest"
    readers = ["calibrate"]
    commit = "close"
    keep = "until-read"
    [[files]]
    path = "long/*"
    readers = ["calibrate"]
    commit = { bytes = 100000000 }
    stream = true
    [[directories]]
    path = "scan"
    writer = "ingest"
    readers = ["image"]
    commit = { files = 2, matching = "*" }
    at_least = 1
    deadline = "100ms"
"#;
/// `sky NAME BYTES` prints what that file is to hold. No two lines of it are the same.
const SKY: &str = r#"set -eo pipefail; sky() { head -c $2 < <(seq -f "$1 %01000g" 999999); };"#;
/// With their second copies, these are more than twice what three nodes hold.
const FILES: usize = 30;
const BYTES: usize = 3_000_000;

fn small(nodes: usize) -> Builder {
    Cluster::builder(WEIR, RULES).nodes(nodes).memory("32MiB").spill("8MiB")
}

fn start(nodes: usize) -> Cluster {
    small(nodes).arg("--overflow=shared").start()
}

fn sky(cluster: &Cluster, node: usize, step: &str, line: &str) -> Running {
    cluster.task(node, step, &format!("{SKY} mkdir -p raw long; {line}"))
}

fn write(cluster: &Cluster, node: usize, name: &str) -> Running {
    let each = format!("sky {name}$n {BYTES} > raw/{name}$n");
    sky(cluster, node, "ingest", &format!("for n in $(seq {FILES}); do {each}; done"))
}

fn check(cluster: &Cluster, node: usize, step: &str, name: &str) -> Running {
    let each = format!("sky {name}$n {BYTES} | cmp - raw/{name}$n");
    sky(cluster, node, step, &format!("for n in $(seq {FILES}); do {each}; done"))
}

fn json(cluster: &Cluster, command: &str) -> Value {
    serde_json::from_str(&cluster.weir(&[command, "--json"]).succeeds()).unwrap()
}

fn problem(cluster: &Cluster, words: &str) -> Option<String> {
    let status = json(cluster, "status");
    let mut problems = status["problems"].as_array().unwrap().iter().filter_map(Value::as_str);
    problems.find(|problem| problem.contains(words)).map(Into::into)
}

fn moved(cluster: &Cluster) -> Vec<String> {
    let rows = json(cluster, "ls");
    let has_moved = |row: &&Value| row["overflow"] == true && row["nodes"][0].is_null();
    let rows = rows.as_array().unwrap().iter().filter(has_moved);
    rows.map(|row| row["path"].as_str().unwrap().into()).collect()
}

fn wait_moved(cluster: &Cluster, path: &str) {
    wait_until(&format!("{path} is in the overflow"), || moved(cluster).contains(&path.into()));
}

fn stored(cluster: &Cluster) -> Vec<PathBuf> {
    let mut files = cluster.sandbox().files_under(&cluster.root().join("shared"));
    files.retain(|file| !file.to_str().unwrap().ends_with("number") && !file.ends_with("used-by"));
    files
}

fn on_each_disk(cluster: &Cluster, line: &str) {
    for node in 0..3 {
        let mut shell = cluster.command("sh");
        shell.args(["-ec", line]).current_dir(cluster.data_dir(node));
        cluster.spawn(shell).succeeds();
    }
}

/// A member that its directory has fired without.
fn write_late(cluster: &Cluster, bytes: usize) {
    cluster.task(0, "ingest", "mkdir scan && echo > scan/prompt").succeeds();
    cluster.task(1, "image", "ls scan").succeeds();
    sky(cluster, 0, "ingest", &format!("sky late {bytes} > scan/late")).succeeds();
}

/// Has that member move, and returns its file in the overflow.
fn stow_one(cluster: &Cluster) -> PathBuf {
    write_late(cluster, BYTES);
    wait_moved(cluster, "scan/late");
    wait_for("one file", || <[_; 1]>::try_from(stored(cluster)).ok())[0].clone()
}

fn check_late(cluster: &Cluster, node: usize) -> Running {
    sky(cluster, node, "look", &format!("sky late {BYTES} | cmp - scan/late"))
}

#[test]
fn more_than_fits_is_read_anywhere_outlasts_a_drain_and_a_stop_and_leaves_when_freed() {
    let cluster = start(4);
    for task in [write(&cluster, 0, "a"), write(&cluster, 3, "b")] {
        task.succeeds();
    }
    assert!(json(&cluster, "status")["overflow"]["files"].as_u64().unwrap() > 0);
    check(&cluster, 1, "look", "a").succeeds();
    cluster.down();
    cluster.restart();
    cluster.weir(&["drain", cluster.name(3)]).succeeds();
    check(&cluster, 0, "look", "b").succeeds();
    check(&cluster, 2, "calibrate", "a").succeeds();
    cluster.shell(1, "rm raw/b*").succeeds();
    wait_until("the overflow is empty", || stored(&cluster).is_empty());
}

#[test]
fn what_has_moved_needs_no_node_s_memory_or_spill() {
    let cluster = start(3);
    stow_one(&cluster);
    cluster.kill_together(&[0, 1, 2]);
    (0..3).for_each(|node| fs::remove_dir_all(cluster.data_dir(node).join("spill")).unwrap());
    cluster.restart();
    wait_until("only the other file is lost", || {
        json(&cluster, "status")["lost_paths"] == serde_json::json!(["scan/prompt"])
    });
    (0..3).for_each(|node| drop(check_late(&cluster, node).succeeds()));
}

#[test]
fn a_failed_file_whose_holders_had_nothing_is_not_salvaged_as_an_empty_one() {
    let cluster = small(3).start();
    cluster.task(0, "w", "printf 12345 | dd of=lost conv=fsync; false").fails();
    cluster.kill_together(&[0, 1, 2]);
    (0..3).for_each(|node| fs::remove_dir_all(cluster.data_dir(node).join("spill")).unwrap());
    cluster.weir(&["up", "--overflow", "shared"]).succeeds();
    cluster.restart();
    cluster.task(0, "w", "printf 12345 | dd of=kept conv=fsync; false").fails();
    wait_moved(&cluster, "kept");
    assert!(cluster.weir(&["salvage", "--partial", "lost", "out"]).fails().contains("nothing"));
    assert_eq!(moved(&cluster), ["kept"]);
}

#[test]
fn a_start_with_every_disk_missing_deletes_nothing_there() {
    let cluster = start(3);
    let file = stow_one(&cluster);
    let aside = |node: usize| cluster.scratch().join(node.to_string());
    cluster.down();
    (0..3).for_each(|node| fs::rename(cluster.data_dir(node), aside(node)).unwrap());
    cluster.restart();
    // The empty catalog sweeps every shard: these folders are spread over all of them.
    let each = "mkdir $n; echo | dd of=$n/broken conv=fsync";
    cluster.task(0, "w", &format!("for n in $(seq 30); do {each}; done; false")).fails();
    wait_until("they have moved", || moved(&cluster).len() == 30);
    cluster.shell(0, "rm */broken").succeeds();
    wait_until("they are swept", || stored(&cluster).iter().all(|it| *it == file));
    cluster.down();
    for node in 0..3 {
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        fs::rename(aside(node), cluster.data_dir(node)).unwrap();
    }
    fs::remove_dir_all(cluster.folder().join("bookmarks")).unwrap();
    cluster.restart();
    check_late(&cluster, 1).succeeds();
}

#[test]
fn spills_from_a_backup_leave_the_newer_ones_parts_until_their_file_is_deleted() {
    let cluster = start(3);
    let half = |name| format!("sky {name} 45000000; sync long/x");
    let pause = "touch $SCRATCH/half; until [ -e $SCRATCH/go ]; do sleep 0.1; done";
    let both = format!("{}; {pause}; {}; touch $SCRATCH/all; sleep 999", half("a"), half("b"));
    let writer = sky(&cluster, 0, "ingest", &format!("{{ {both}; }} > long/x"));
    wait_until("half is synced", || cluster.scratch().join("half").exists());
    // A segment may go while it is copied.
    on_each_disk(&cluster, "cp -a spill backup || test -d backup");
    fs::write(cluster.scratch().join("go"), "").unwrap();
    wait_until("all is synced", || cluster.scratch().join("all").exists());
    let is_part = |file: &PathBuf| file.parent().unwrap().to_str().unwrap().contains("/node-");
    assert!(stored(&cluster).iter().any(is_part));
    cluster.down();
    drop(writer);

    let parts = Vec::from_iter(stored(&cluster).into_iter().filter(is_part));
    on_each_disk(&cluster, "mv spill newer; mv backup spill");
    cluster.restart();
    // A sweep begins with the drafts, so the second of these goes only after a whole one.
    for _ in 0..2 {
        let drafts = Vec::from_iter(parts.iter().map(|it| it.with_file_name("0.draft")));
        drafts.iter().for_each(|draft| fs::write(draft, "").unwrap());
        wait_until("a sweep", || !drafts.iter().any(|draft| draft.exists()));
    }
    cluster.down();
    assert!(parts.iter().all(|part| part.exists() || part.extension().is_some()));

    on_each_disk(&cluster, "rm -r spill; mv newer spill");
    cluster.restart();
    let salvaged = cluster.scratch().join("x");
    cluster.weir(&["salvage", "long/x", salvaged.to_str().unwrap()]).succeeds();
    sky(&cluster, 1, "look", "(sky a 45000000; sky b 45000000) | cmp - $SCRATCH/x").succeeds();
    cluster.weir(&["rm", "long/x"]).succeeds();
    wait_until("the overflow is empty", || stored(&cluster).is_empty());
}

#[test]
fn a_catalog_from_a_backup_finds_a_file_that_has_moved_since() {
    let cluster = small(3).start();
    write_late(&cluster, BYTES);
    cluster.down();
    on_each_disk(&cluster, "cp -a catalog backup");
    cluster.weir(&["up", "--overflow", "shared"]).succeeds();
    cluster.restart();
    wait_moved(&cluster, "scan/late");
    cluster.down();
    on_each_disk(&cluster, "rm -r catalog spill; mv backup catalog");
    fs::remove_dir_all(cluster.folder().join("bookmarks")).unwrap();
    cluster.restart();
    wait_moved(&cluster, "scan/late");
    check_late(&cluster, 1).succeeds();
}

#[test]
fn a_running_server_s_draft_is_not_swept_after_a_loss_has_been_accepted() {
    let cluster = start(3);
    cluster.down();
    on_each_disk(&cluster, "cp -a catalog backup");
    cluster.restart();
    cluster.shell(0, "echo > undone").succeeds();
    cluster.down();
    on_each_disk(&cluster, "rm -r catalog; mv backup catalog");
    cluster.weir(&["up", "--accept-loss"]).succeeds();
    cluster.restart();
    cluster.task(0, "w", "printf 12345 | dd of=kept conv=fsync; false").fails();
    wait_moved(&cluster, "kept");
    let [file] = wait_for("one file", || <[_; 1]>::try_from(stored(&cluster)).ok());
    let draft_of = |bytes| {
        let mut fields = Vec::from_iter(file.file_name().unwrap().to_str().unwrap().split('-'));
        fields[4] = bytes;
        let draft = file.with_file_name(fields.join("-") + ".draft");
        fs::write(&draft, "").map(|()| draft).unwrap()
    };
    let better = draft_of("6");
    // The second goes only after a whole sweep has seen the better one.
    for _ in 0..2 {
        let worse = draft_of("4");
        wait_until("a sweep", || !worse.exists());
    }
    assert!(better.exists());
}

#[test]
fn one_file_or_one_task_s_may_be_larger_than_a_node() {
    let cluster = start(3);
    let follower = sky(&cluster, 1, "calibrate", "sky x 100000000 | cmp - long/x");
    sky(&cluster, 0, "ingest", "sky x 100000000 > long/x").succeeds();
    follower.succeeds();
    // These grow until their task exits, and are rewritten after they have left memory.
    let mark = "printf 0 | dd of=f$n conv=notrunc status=none";
    let all = |each: &str| format!("for n in $(seq 9); do {each}; done");
    sky(&cluster, 2, "w", &format!("{}; {}", all("sky $n 8000000 > f$n"), all(mark))).succeeds();
    cluster.down();
    cluster.restart();
    sky(&cluster, 0, "look", &all("(printf 0; sky $n 8000000 | tail -c +2) | cmp - f$n"))
        .succeeds();
    wait_moved(&cluster, "long/x");
    sky(&cluster, 2, "look", "sky x 100000000 | cmp - long/x").succeeds();
    cluster.shell(1, "rm f? long/x").succeeds();
    wait_until("the overflow is empty", || stored(&cluster).is_empty());
}

#[test]
fn a_node_that_dies_as_it_copies_loses_nothing_and_leaves_nothing_behind() {
    let cluster = start(4);
    for (round, victim) in [0, 1, 2].into_iter().enumerate() {
        let each = format!("sky {round}-$n {BYTES} > raw/{round}-$n");
        let writer =
            sky(&cluster, victim, "ingest", &format!("for ((n = 0; ; n++)); do {each}; done"));
        cluster.wait_state(3, &format!("raw/{round}-9"), "committed");
        wait_until("a copy is under way", || {
            cluster.pause(victim);
            // The third number is its writer's incarnation, which ends in its node's.
            let is_its = |file: &PathBuf| {
                let name = file.file_name().unwrap().to_str().unwrap();
                name.ends_with(".draft")
                    && name.split('-').nth(2).unwrap().ends_with(&format!("{victim:04x}"))
            };
            let is_copying = stored(&cluster).iter().any(is_its);
            if is_copying {
                cluster.kill(victim)
            } else {
                cluster.resume(victim)
            }
            is_copying
        });
        writer.fails();
        cluster.wait_status("the repairs", |status| status.files.under_replicated == 0);
        cluster.restart();
        cluster.wait_healthy();
    }
    let rows = json(&cluster, "ls");
    let rows = rows.as_array().unwrap().iter().filter(|row| row["state"] == "committed");
    let paths = Vec::from_iter(rows.map(|row| row["path"].as_str().unwrap())).join(" ");
    let each = format!("sky ${{p#raw/}} {BYTES} | cmp - $p");
    sky(&cluster, 3, "look", &format!("for p in {paths}; do {each}; done")).succeeds();
    cluster.weir(&["rm", "-r", "raw"]).succeeds();
    wait_until("the overflow is empty", || stored(&cluster).is_empty());
}

#[test]
fn an_overflow_that_is_away_only_stalls_and_says_so() {
    let cluster = start(3);
    stow_one(&cluster);
    // As when its disk is unmounted, a bare folder is left.
    let [shared, away] = ["shared", "away"].map(|name| cluster.root().join(name));
    fs::rename(&shared, &away).unwrap();
    fs::create_dir(&shared).unwrap();
    cluster.down();
    cluster.restart();
    let (mut writer, mut reader) = (write(&cluster, 0, "a"), check_late(&cluster, 2));
    let stalled = wait_for("a stalled write", || {
        let wait = json(&cluster, "status")["waits"][0].clone();
        let is_stall = wait["for"] == "room" || wait["for"] == "second_copy";
        is_stall.then(|| wait["path"].as_str().unwrap().to_owned())
    });
    wait_for("the problem", || problem(&cluster, "cannot use the overflow"));
    wait_until("its cause", || {
        cluster.weir(&["why", &stalled]).succeeds().contains("the folder is missing")
    });
    assert!(writer.is_running() && reader.is_running());
    // This fails if anything has been written to the bare folder.
    fs::rename(&away, &shared).unwrap();
    for task in [writer, reader] {
        task.succeeds();
    }
    check(&cluster, 1, "look", "a").succeeds();
    wait_until("no problem", || problem(&cluster, "cannot use the overflow").is_none());
}

#[test]
fn a_read_that_hangs_there_holds_up_nothing_else() {
    let cluster = start(3);
    let (file, aside) = (stow_one(&cluster), cluster.scratch().join("aside"));
    fs::rename(&file, &aside).unwrap();
    // Nobody ever opens its other end.
    assert!(cluster.command("mkfifo").arg(&file).status().unwrap().success());
    let mut reader = check_late(&cluster, 2);
    wait_for("the problem", || problem(&cluster, "it does not answer"));
    write(&cluster, 2, "a").succeeds();
    check(&cluster, 2, "look", "a").succeeds();
    assert!(reader.is_running());
    cluster.down();
    reader.fails();
    fs::rename(&aside, &file).unwrap();
    cluster.restart();
    check_late(&cluster, 2).succeeds();
}

#[test]
fn a_damaged_or_missing_file_there_gives_an_error_until_it_is_put_back() {
    let cluster = start(3);
    let file = stow_one(&cluster);
    let sound = fs::read(&file).unwrap();
    // No node has any of it in memory after this.
    cluster.down();
    cluster.restart();
    let read = |node| cluster.task(node, "look", "cat scan/late > /dev/null").fails_with(EIO);
    fs::File::options().write(true).open(&file).unwrap().write_all_at(b"!", 2_000_000).unwrap();
    read(0);
    wait_for("the problem", || problem(&cluster, "copy of scan/late is damaged"));
    fs::write(&file, &sound[..BYTES]).unwrap();
    read(1);
    fs::remove_file(&file).unwrap();
    read(2);
    fs::write(&file, sound).unwrap();
    check_late(&cluster, 0).succeeds();
    wait_until("no problem", || problem(&cluster, "is damaged").is_none());
}

#[test]
fn what_no_step_will_read_is_a_problem_until_a_stored_cluster_is_given_an_overflow() {
    let cluster = small(3).start();
    write_late(&cluster, 3);
    cluster.task(0, "w", "printf 12345 | dd of=broken conv=fsync; false").fails();
    sky(&cluster, 0, "ingest", "sky bad 7777 > raw/bad").succeeds();
    cluster.weir(&["finish", "ingest"]).succeeds();
    let work = [
        "work",
        "--step",
        "calibrate",
        "--node",
        cluster.name(1),
        "--each",
        "raw/*",
        "--",
        "false",
    ];
    cluster.weir(&work).fails();
    let problems = ["5 bytes of failed files", "7777 bytes of inputs", "left out"];
    problems.iter().for_each(|words| drop(wait_for(words, || problem(&cluster, words))));

    cluster.down();
    cluster.weir(&["up", "--overflow", "shared"]).succeeds();
    cluster.restart();
    ["scan/late", "broken", "raw/bad"].iter().for_each(|path| wait_moved(&cluster, path));
    assert_eq!(problems.map(|words| problem(&cluster, words)), [None, None, None]);
    sky(&cluster, 2, "look", "sky bad 7777 | cmp - raw/bad").succeeds();
    cluster.task(2, "look", "cat broken").fails_with(EIO);
    cluster.weir(&["salvage", "broken", "salvaged"]).succeeds();
    assert_eq!(fs::read(cluster.root().join("salvaged")).unwrap(), b"12345");
    cluster.weir(&["accept", "broken"]).succeeds();
    assert_eq!(cluster.task(1, "look", "cat broken scan/late").succeeds(), "12345lat");
}

#[test]
fn failed_files_are_accepted_whole_while_they_move() {
    let cluster = start(3);
    let each = "printf 12345 | dd of=broken/$n conv=fsync status=none";
    cluster
        .task(0, "w", &format!("mkdir broken; for n in {{100..299}}; do {each}; done; false"))
        .fails();
    wait_until("the first moves", || !stored(&cluster).is_empty());
    cluster.weir(&["accept", "broken"]).succeeds();
    assert_eq!(cluster.task(1, "look", "cat broken/*").succeeds(), "12345".repeat(200));
}

#[test]
fn a_salvage_goes_on_when_its_file_moves() {
    let cluster = start(3);
    sky(&cluster, 0, "w", "sky x 30000000 > broken; sync broken; false").fails();
    let hold = "until [ -e $SCRATCH/moved ]; do sleep 0.1; done";
    let line = format!("{WEIR} salvage broken - | {{ {hold}; cmp - <(sky x 30000000); }}");
    let salvage = sky(&cluster, 1, "look", &line);
    wait_moved(&cluster, "broken");
    fs::write(cluster.scratch().join("moved"), "").unwrap();
    salvage.succeeds();
}

#[test]
fn without_one_a_closed_file_commits_and_repairs_find_room_where_writers_have_none() {
    let rules = r#"
        [[files]]
        path = "raw/*"
        writer = "ingest"
        readers = ["calibrate"]
        commit = "close"
        [[files]]
        path = "long/*"
        writer = "calibrate"
        readers = ["image"]
        commit = "close"
        [[files]]
        path = "image"
        writer = "image"
    "#;
    // Each holds 100 MiB. Ingest's second copies may fill 57, and calibration's 77.
    let cluster = Cluster::builder(WEIR, rules).memory("104MiB").spill("0").start();
    cluster.kill(0);
    let ballast = "for n in $(seq 60); do head -c 1M /dev/zero > long/$n; done";
    sky(&cluster, 1, "calibrate", ballast).succeeds();
    cluster.restart();
    cluster.wait_healthy();
    sky(&cluster, 0, "ingest", &format!("sky a {BYTES} > raw/a")).succeeds();
    cluster.kill(1);
    wait_until("every file has two copies", || {
        let names = [0, 2].map(|node| Value::from(cluster.name(node)));
        let is_on_both =
            |row: &Value| names.iter().all(|it| row["nodes"].as_array().unwrap().contains(it));
        let rows = json(&cluster, "ls");
        rows.as_array().unwrap().iter().all(|row| row["state"] == "directory" || is_on_both(row))
    });
    sky(&cluster, 2, "calibrate", &format!("sky a {BYTES} | cmp - raw/a; cp raw/a long/a"))
        .succeeds();
}

#[test]
fn a_discard_empties_it_and_the_cluster_goes_on_though_the_folder_was_deleted() {
    let cluster = start(3);
    write(&cluster, 0, "a").succeeds();
    cluster.weir(&["down", "--discard"]).succeeds();
    fs::remove_dir(cluster.root().join("shared")).unwrap();
    cluster.restart();
    write(&cluster, 0, "a").succeeds();
    check(&cluster, 1, "look", "a").succeeds();
}

#[test]
fn a_folder_that_only_one_node_sees_is_not_used() {
    let cluster = small(3).start();
    cluster.stop(0);
    cluster.weir(&["up", "--overflow", "shared"]).succeeds();
    cluster.restart();
    let mut writer = write(&cluster, 0, "a");
    wait_for("the problem", || problem(&cluster, "most nodes do not see this folder"));
    assert!(writer.is_running() && stored(&cluster).is_empty());
    cluster.stop(1);
    cluster.restart();
    writer.succeeds();
    check(&cluster, 1, "look", "a").succeeds();

    wait_moved(&cluster, "raw/a1");
    let mut reader = cluster.task(2, "look", "cat raw/a* > /dev/null");
    wait_for("the problem", || problem(&cluster, "started without --overflow"));
    assert!(reader.is_running());
}

#[test]
fn a_folder_that_cannot_serve_is_refused() {
    let cluster = small(3).start();
    let refusal = |dir: &str| cluster.weir(&["up", "--overflow", dir]).fails();
    assert!(refusal("pipeline.toml").contains("as the overflow"));
    assert!(refusal(cluster.mount(0).to_str().unwrap()).contains("outside the mounts"));
    assert!(json(&cluster, "status")["overflow"]["dir"].is_null());
}
