//! Files go when their `keep` rule says, and not before.

use std::fs;

use weir_testkit::wait_until;

use super::*;

fn is_freed(cluster: &Cluster, path: &str) -> bool {
    !cluster.shell(2, &format!("head -c 1 {path} > /dev/null")).wait().status.success()
}

fn wait_until_empty(cluster: &Cluster) {
    cluster.wait_status("memory to be freed", |status| {
        total(status, "kept_memory_bytes") + total(status, "spill_bytes") < MIB
    });
}

#[test]
fn until_read_needs_a_whole_read_and_a_success_from_every_step() {
    let pipeline = r#"
        [steps.flag]
        sink = true
        [steps.calibrate]
        sink = true
        [[files]]
        path = "*.vis"
        writer = "ingest"
        readers = ["calibrate", "flag"]
        commit= "close"
        keep = "until-read"
    "#;
    let cluster = start(small(pipeline, "1GiB"));
    task(&cluster, 0, "ingest", "bytes 1 50M > 1.vis").succeeds();
    task(&cluster, 1, "flag", "check 1.vis 1 50M").succeeds();
    task(&cluster, 1, "calibrate", "head -c 49M 1.vis > /dev/null").succeeds();
    task(&cluster, 2, "calibrate", "check 1.vis 1 50M; exit 3").fails();
    shell(&cluster, 2, "check 1.vis 1 50M").succeeds();

    let mut retry = task(&cluster, 2, "calibrate", "check 1.vis 1 50M; echo read; read -r");
    retry.wait_for_output("read");
    assert!(!is_freed(&cluster, "1.vis"));
    retry.send_line("");
    retry.succeeds();
    wait_until_empty(&cluster);
    assert!(is_freed(&cluster, "1.vis"));
}

const UNTIL: &str = r#"
    [[files]]
    path = "raw/*.vis"
    writer = "ingest"
    readers = ["calibrate"]
    commit= "close"
    stream = true
    keep = { until = "cal/{1}.sum" }

    [[files]]
    path = "cal/*.sum"
    writer = "calibrate"
    readers = ["ingest"]
    commit= "close"
"#;

#[test]
fn until_waits_for_the_commit_of_the_named_file() {
    let cluster = start(small(UNTIL, "1GiB"));
    task(&cluster, 0, "ingest", "mkdir raw cal; bytes 1 50M > raw/1.vis").succeeds();
    task(&cluster, 1, "calibrate", "echo other > cal/2.sum").succeeds();
    task(&cluster, 1, "calibrate", "exec > cal/1.sum; echo half; kill -9 $$").fails();
    cluster.wait_state(2, "cal/1.sum", "failed");
    task(&cluster, 2, "calibrate", "check raw/1.vis 1 50M; echo whole > cal/1.sum").succeeds();
    wait_until_empty(&cluster);
    assert!(is_freed(&cluster, "raw/1.vis"));
}

#[test]
fn readers_that_keep_up_leave_the_disk_alone() {
    let cluster = start(small(UNTIL, "1GiB"));
    cluster.shell(0, "mkdir raw cal").succeeds();
    // The writer stays at most two files ahead, however busy the machine is.
    let write = "for n in $(seq 400); do \
                   ((n < 3)) || cat cal/$((n - 2)).sum > /dev/null; bytes $n 2M > raw/$n.vis; done";
    let read = "for n in $(seq 400); do check raw/$n.vis $n 2M; echo $n > cal/$n.sum; done";
    let tasks = [task(&cluster, 0, "ingest", write), task(&cluster, 1, "calibrate", read)];
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
    assert_eq!(total(&cluster.status(), "disk_written_bytes"), 0);
    wait_until_empty(&cluster);
}

const NIGHT: &str = r#"
    [[files]]
    path = "raw/*"
    writer = "ingest"
    readers = ["calibrate"]
    commit= "close"
    stream = true
    keep = { until = "cal/{1}" }

    [[files]]
    path = "cal/*"
    writer = "calibrate"
    readers = ["image"]
    commit= "close"
    keep = { until = "images/{1}" }

    [[files]]
    path = "images/*"
    writer = "image"
    readers = ["ingest"]
    commit= "close"
"#;

/// Ingest begins a file only when the one before the last is imaged, so readers keep up on any
/// machine. Images are empty, since no rule frees them and they would be right to spill.
const PACED_BY_READERS: &str = r#"
import os, sys
from pathlib import Path
noise = open(os.environ["SCRATCH"] + "/noise", "rb").read(1 << 22)
total = n = 0
while total < 100 * (32 << 20):
    data = noise[n * 101 :][: 1_000_000 + n * 927_053 % 1_500_000]
    if sys.argv[1] == "ingest":
        assert n < 2 or Path(f"images/{n - 2}").read_bytes() == b""
        Path(f"raw/{n}").write_bytes(data)
    elif sys.argv[1] == "calibrate":
        assert Path(f"raw/{n}").read_bytes() == data
        Path(f"cal/{n}").write_bytes(data[1:])
    else:
        assert Path(f"cal/{n}").read_bytes() == data[1:]
        Path(f"images/{n}").write_bytes(b"")
    total, n = total + len(data), n + 1
"#;

#[test]
fn a_night_of_a_hundred_times_a_nodes_memory_spills_nothing() {
    let cluster = start(small(NIGHT, "1GiB"));
    fs::write(cluster.scratch().join("night.py"), PACED_BY_READERS).unwrap();
    cluster.shell(0, "mkdir raw cal images").succeeds();
    let steps = [(0, "ingest"), (1, "calibrate"), (2, "image")];
    let run = |(node, step)| cluster.task(node, step, &format!("python3 $SCRATCH/night.py {step}"));
    let tasks = steps.map(run);
    // Each wait has its own time limit, so a slow machine passes for as long as the night moves on.
    for image in (0..1_900).step_by(100) {
        cluster.task(0, "ingest", &format!("cat images/{image} > /dev/null")).succeeds();
    }
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
    assert_eq!(total(&cluster.status(), "disk_written_bytes"), 0);
    assert_within_cap(&cluster, 0..3);
}

#[test]
fn a_file_is_saved_whole_before_it_is_freed_even_if_a_holder_dies() {
    let results = tempfile::tempdir().unwrap();
    fs::write(results.path().join("notes"), "").unwrap();
    let folder = results.path().join("results");
    let pipeline = format!(
        r#"
        [steps.publish]
        sink = true
        [[files]]
        path = "*.fits"
        writer = "image"
        readers = ["publish"]
        commit= "close"
        keep = "until-read"
        save_to = {folder:?}
        "#
    );
    let cluster = start(small(&pipeline, "1GiB").nodes(4));
    // Nothing can be saved while a file stands where the folder belongs.
    let _ = fs::remove_dir(&folder);
    fs::write(&folder, "").unwrap();
    let each = |action: &str| format!("for n in $(seq 8); do {action}; done");
    task(&cluster, 0, "image", &each("bytes $n 20M > $n.fits")).succeeds();
    task(&cluster, 1, "publish", &each("check $n.fits $n 20M")).succeeds();
    shell(&cluster, 2, &each("check $n.fits $n 20M")).succeeds();

    fs::remove_file(&folder).unwrap();
    let names = || -> Vec<String> {
        let entries = folder.read_dir().into_iter().flatten().flatten();
        entries.map(|entry| entry.file_name().into_string().unwrap()).collect()
    };
    wait_until("a copy to begin", || !names().is_empty());
    cluster.kill(0);
    wait_until("all copies", || {
        let saved: Vec<_> = names().into_iter().filter(|name| name.ends_with(".fits")).collect();
        assert!(saved.iter().all(|name| folder.join(name).metadata().unwrap().len() == 20 * MIB));
        saved.len() == 8
    });
    shell(&cluster, 1, &each(&format!("check {}/$n.fits $n 20M", folder.display()))).succeeds();
    wait_until_empty(&cluster);
    assert_eq!(names().len(), 8, "something was left behind: {:?}", names());
}
