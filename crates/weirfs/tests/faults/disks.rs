//! Disks that are old, empty, damaged or full.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::{self, sleep};
use std::time::Duration;

use weir_faults::record::{Fault, Op};
use weir_faults::rules::Step;
use weir_faults::workload::{Job, Plan, Task, Writing};
use weir_faults::{Trial, pattern};
use weir_testkit::Cluster;

use crate::{busy_trial, commit_files, conclude, idle_trial, nodes, read_files};

/// Flips a bit in each 64 KiB of a node's files where `is_target` likes the bytes, and counts them.
fn damage(cluster: &Cluster, node: usize, is_target: fn(&[u8]) -> bool) -> usize {
    let mut flipped = 0;
    for path in cluster.sandbox().files_under(cluster.data_dir(node)) {
        let Ok(file) = File::options().read(true).write(true).open(path) else { continue };
        for offset in (100..file.metadata().unwrap().len()).step_by(64 << 10) {
            let mut bytes = [0; 64];
            if file.read_exact_at(&mut bytes, offset).is_ok() && is_target(&bytes) {
                file.write_all_at(&[bytes[0] ^ 4], offset).unwrap();
                flipped += 1;
            }
        }
    }
    flipped
}

#[test]
fn a_node_returns_with_an_empty_disk_and_its_vote_is_needed_at_once() {
    let trial = busy_trial(nodes(3), 31);
    for node in 0..3 {
        trial.inflict(Fault::Crash, &[node], |cluster| cluster.wipe(node));
        trial.progress();
        trial.revive(node);
    }
    conclude(trial);
}

#[test]
fn a_node_returns_with_an_old_disk() {
    let trial = busy_trial(nodes(3).memory("32MiB"), 32);
    let disk = trial.cluster.data_dir(0).display().to_string();
    let rewritten = commit_files(&trial, 0, "old/rewritten", 4, 12 << 20);
    commit_files(&trial, 0, "old/deleted", 1, 1000);
    trial.crash(0);
    trial.cluster.shell(1, &format!("cp -a '{disk}' \"$SCRATCH/old\"")).succeeds();
    trial.revive(0);

    commit_files(&trial, 0, "old/rewritten", 4, 1000);
    trial.cluster.task(0, "ingest", "rm -r old/deleted").succeeds();
    trial.progress();

    trial.crash(0);
    trial.cluster.shell(1, &format!("rm -r '{disk}'; mv \"$SCRATCH/old\" '{disk}'")).succeeds();
    trial.heal(&[0], |cluster| cluster.spawn_node(0, &[]));
    assert!(read_files(&trial, 0, &rewritten));
    assert_eq!(trial.cluster.task(0, "watch", "ls old").succeeds(), "rewritten\n");
    trial.wait_calm();

    trial.crash(2);
    trial.progress();
    assert!(read_files(&trial, 0, &rewritten));
    conclude(trial);
}

/// Node 1 misses a rewrite, and node 0 forgets it. They are a majority, and must wait for node 2.
fn two_ignorant_nodes_return(seed: u64, forget: &str) {
    let trial = busy_trial(nodes(3), seed);
    let on_disk = |line: &str| {
        let mut bash = trial.cluster.command("bash");
        bash.args(["-ec", line]).env("DISK", trial.cluster.data_dir(0));
        trial.cluster.spawn(bash).succeeds();
    };
    let rewritten = commit_files(&trial, 0, "old/rewritten", 4, 1000);
    trial.crash(0);
    on_disk("cp -a \"$DISK\" old");
    trial.revive(0);
    trial.crash(1);
    commit_files(&trial, 0, "old/rewritten", 4, 2000);
    trial.progress();
    // Two nodes of three cannot lose another, so `under_replicated` stays above 0.
    trial.cluster.wait_status("repair", |status| {
        status.more["catalog"]["complete"] == true && status.files.more["short_of_copies"] == 0
    });

    trial.inflict(Fault::Silence, &[2], |cluster| cluster.pause(2));
    trial.crash(0);
    on_disk(forget);
    let mut readers = Vec::new();
    trial.heal(&[0, 1, 2], |cluster| {
        [0, 1].into_iter().for_each(|node| cluster.spawn_node(node, &[]));
        // Long enough for the two to give up on the third, if they dared.
        for second in 0..14 {
            sleep(Duration::from_secs(1));
            let read = Job::Read { paths: rewritten.clone(), call_bytes: 4096 };
            readers.push(trial.launcher.start(second % 2, Step::Image, read));
        }
        cluster.resume(2);
    });
    Task::successes(readers);
    trial.wait_calm();
    assert!((0..3).all(|node| read_files(&trial, node, &rewritten)));
    conclude(trial);
}

#[test]
fn a_node_with_an_empty_disk_does_not_vote_before_it_has_caught_up() {
    two_ignorant_nodes_return(38, "rm -r \"$DISK\"");
}

#[test]
fn a_node_with_an_old_disk_does_not_vote_before_it_has_caught_up() {
    two_ignorant_nodes_return(39, "rm -r \"$DISK\"; mv old \"$DISK\"");
}

#[test]
fn the_other_holder_serves_what_is_damaged_on_one_disk() {
    let trial = busy_trial(nodes(3).memory("32MiB"), 33);
    let paths = commit_files(&trial, 0, "spilled/files", 12, 8 << 20);
    assert!(damage(&trial.cluster, 0, pattern::is_data) > 100, "too little was on the disk");
    assert!((0..3).all(|node| read_files(&trial, node, &paths)));
    trial.progress();
    conclude(trial);
}

#[test]
fn what_is_damaged_on_every_disk_gives_an_error() {
    let trial = busy_trial(nodes(3).memory("32MiB"), 34);
    let paths = commit_files(&trial, 0, "spilled/files", 24, 8 << 20);
    trial.inflict(Fault::Disaster, &[0], |cluster| {
        (0..3).for_each(|node| _ = damage(cluster, node, pattern::is_data));
    });
    trial.heal(&[0], |_| ());
    assert!((0..3).all(|node| !read_files(&trial, node, &paths)));
    trial.progress();
    conclude(trial);
}

#[test]
fn a_cluster_comes_up_whole_with_one_disk_damaged_throughout() {
    let mut trial = busy_trial(nodes(3), 35);
    trial.end_night();
    trial.cluster.weir(&["down"]).succeeds();
    assert!(damage(&trial.cluster, 0, |_| true) > 0);
    trial.cluster.restart();
    trial.audit();
    trial.wait_calm();
    trial.start_night(Plan::endless("morning", 36));
    conclude(trial);
}

#[test]
fn a_full_cluster_stalls_its_writers_survives_a_crash_and_drains() {
    // Ingest is the first of three steps, so its share of a node is 56 MiB.
    let mut trial = idle_trial(nodes(4).memory("32MiB").spill("76MiB"));
    trial.start_night(Plan { scans: 12, ..Plan::endless("night", 37) });
    trial.end_night();
    // No other node takes over a file that is more than three quarters of that.
    let ballast = commit_files(&trial, 0, "full/ballast", 1, 44 << 20);

    // With the ballast, this is more than its node can hold.
    let files = vec![("full/late/file.close".to_owned(), 40 << 20)];
    let writer = trial.launcher.start(0, Step::Ingest, Job::Write(Writing::new(files)));
    let follow = Job::Read { paths: vec!["full/late/file.close".to_owned()], call_bytes: 65_536 };
    let follower = trial.launcher.start(1, Step::Calibrate, follow);
    wait_for_a_stall(&trial, &writer, |op| matches!(op, Op::Write { .. }));
    trial.crash(3);
    assert!((0..3).all(|node| read_files(&trial, node, &ballast)), "reads go on while it is full");
    trial.audit();

    trial.cluster.task(2, "ingest", "rm -r full/ballast").succeeds();
    assert!(writer.succeeded() && follower.succeeded());
    trial.revive(3);
    conclude(trial);
}

#[test]
fn every_node_is_full_when_a_writers_node_crashes_and_readers_drain_the_rest() {
    let mut trial = idle_trial(nodes(4).memory("32MiB").spill("32MiB"));
    trial.start_night(Plan { scans: 12, ..Plan::endless("night", 38) });
    trial.end_night();
    let paths = |node| Vec::from_iter((0..20).map(|file| format!("full/{node}/{file}.once")));
    let write = |paths| Job::WriteInTurn { paths, bytes: 4 << 20 };
    let is_committed =
        |path: &String| trial.run(0, Step::Watch, Job::AreCommitted { paths: vec![path.clone()] });
    // Three writers fill the cluster in a moment, so a fourth that starts late might write nothing.
    assert!(trial.run(3, Step::Ingest, write(paths(3)[..1].to_vec())));
    let rest = |node| write(paths(node).split_off(usize::from(node == 3)));
    let writers = (0..4).map(|node| trial.launcher.start(node, Step::Ingest, rest(node)));
    let writers: Vec<_> = writers.collect();
    for writer in &writers {
        // A close waits for room for the second copy.
        wait_for_a_stall(&trial, writer, |op| matches!(op, Op::Write { .. } | Op::Close));
    }
    trial.crash(3);
    trial.audit();

    let read = |node, path| {
        let job = Job::Read { paths: vec![path], call_bytes: 65_536 };
        assert!(trial.run(node, Step::Calibrate, job), "reading from a full cluster");
    };
    // No node holds more than nine of them.
    let orphans: Vec<_> = paths(3).into_iter().take(10).filter(is_committed).collect();
    assert!(!orphans.is_empty(), "the lost node had committed nothing");
    assert!(paths(3).starts_with(&orphans), "later files took an earlier one's room: {orphans:?}");
    thread::scope(|scope| {
        for (node, paths) in [(1, paths(0)), (2, paths(1)), (0, paths(2)), (0, orphans)] {
            scope.spawn(move || paths.into_iter().for_each(|path| read(node, path)));
        }
    });
    assert_eq!(Task::successes(writers), 3);
    trial.revive(3);
    conclude(trial);
}

#[track_caller]
fn wait_for_a_stall(trial: &Trial, writer: &Task, is_wanted: fn(Op) -> bool) {
    trial.wait_calls(writer, "a stalled writer", |calls| {
        calls.iter().any(|call| {
            let waited_ns = weir_faults::record::now_ns() - call.began_ns;
            is_wanted(call.op) && call.outcome.is_none() && waited_ns > 2_000_000_000
        })
    });
}
