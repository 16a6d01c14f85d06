//! Writers and servers that die.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use weir_faults::record::{Event, Fault, Op, Outcome};
use weir_faults::rules::{DECLARED_BYTES, Step, scan_files, scan_folder};
use weir_faults::workload::{Ending, Job, Plan, Task, Writing};
use weir_testkit::wait_until;

use crate::{busy_trial, commit_files, conclude, idle_trial, nodes, read_files};

#[test]
fn a_night_without_faults_keeps_every_promise() {
    let trial = busy_trial(nodes(5), 1);
    (0..4).for_each(|_| trial.progress());
    conclude(trial);
}

#[test]
fn a_writer_that_dies_fails_its_files_and_a_retry_fires_the_directory() {
    let trial = busy_trial(nodes(3), 2);
    // HUP, INT, QUIT, ILL, ABRT, BUS, KILL, USR1, SEGV, ALRM, TERM, XCPU, and two exit statuses.
    let signals = [1, 2, 3, 4, 6, 7, 9, 10, 11, 14, 15, 24].map(|signal| 128 + signal);
    for status in signals.into_iter().chain([1, 255]) {
        let folder = scan_folder("deaths", status as u32);
        let paths = scan_files(&folder);
        let whole = Writing::new(paths.iter().map(|path| (path.clone(), DECLARED_BYTES)).collect());
        let ending = Ending::Die { after_turns: 2, status };
        let doomed = Writing { hold_after_turns: Some(2), ending, ..whole.clone() };
        let gather = Job::Gather { folders: vec![folder] };

        let writer = trial.launcher.start(0, Step::Ingest, Job::Write(doomed));
        let follow = Job::Read { paths, call_bytes: 4096 };
        let followers =
            [0, 1].map(|node| trial.launcher.start(node, Step::Calibrate, follow.clone()));
        trial.wait_calls(&followers[1], "the first bytes", |calls| {
            calls.iter().any(|call| matches!(call.outcome, Some(Outcome::Data { .. })))
        });
        let mut readers = Vec::from(followers);
        readers.push(trial.launcher.start(2, Step::Image, gather.clone()));
        assert_eq!(Task::successes(vec![writer]), 0);
        assert_eq!(Task::successes(readers), 0, "readers of a writer that ended with {status}");

        assert!(trial.run(2, Step::Ingest, Job::Write(whole)));
        assert!(trial.run(1, Step::Image, gather), "the directory fires after a retry");
    }
    conclude(trial);
}

#[test]
fn a_server_crashes_with_ten_thousand_files_open() {
    let trial = busy_trial(nodes(5), 3);
    let open = trial.open_files("many", 0, 10_000);
    let committed = commit_files(&trial, 0, "many/done", 40, 200_000);
    trial.crash(0);

    let readers: Vec<_> = open.readers.iter().map(Task::id).collect();
    assert_eq!(Task::successes(open.readers), 0);
    assert_eq!(Task::successes(open.writers), 0);
    let history = trial.history();
    let handles = history.handles.values().filter(|handle| readers.contains(&handle.task));
    let errors = handles
        .filter_map(|handle| handle.calls.iter().rfind(|call| call.op != Op::Close)?.errno());
    assert_eq!(errors.filter(|&errno| errno == 5).count(), 10_000, "readers that got EIO");
    assert!((1..5).all(|node| read_files(&trial, node, &committed)));
    trial.progress();
    conclude(trial);
}

/// Sooner or later this takes a second holder, a reader's node and each catalog leader.
#[test]
fn the_loss_of_each_node_in_turn_fails_nothing_on_the_others() {
    let trial = busy_trial(nodes(5), 4);
    for node in 0..5 {
        let bystander = (node + 1) % 5;
        let open = trial.open_files(&format!("turn-{node}"), bystander, 1000);
        trial.crash(node);
        assert_eq!(Task::successes(open.writers), 4, "writers on a healthy node");
        assert_eq!(Task::successes(open.readers), 3, "the readers on healthy nodes");
        trial.progress();
        trial.revive(node);
    }
    conclude(trial);
}

#[test]
fn open_files_are_rewritten_renamed_and_deleted_while_nodes_crash() {
    let mut trial = idle_trial(nodes(4));
    trial.start_night(Plan { churn: 100, ..Plan::endless("night", 16) });
    for node in [0, 1] {
        (0..2).for_each(|_| trial.progress());
        trial.crash(node);
        trial.progress();
        trial.revive(node);
    }
    conclude(trial);
}

#[test]
fn a_commit_survives_the_loss_of_its_writers_node_at_once() {
    let trial = busy_trial(nodes(3), 5);
    for node in 0..3 {
        let paths = commit_files(&trial, node, &format!("sudden/{node}"), 8, 3 << 20);
        trial.inflict(Fault::Crash, &[node], |cluster| cluster.wipe(node));
        assert!(trial.others(&[node]).into_iter().all(|other| read_files(&trial, other, &paths)));
        trial.revive(node);
    }
    conclude(trial);
}

#[test]
fn a_server_crashes_again_and_again_while_it_starts() {
    let trial = busy_trial(nodes(4), 14);
    trial.crash(0);
    for lives_ms in [5, 20, 50, 80, 120, 160, 220, 300, 500, 900] {
        trial.cluster.spawn_node(0, &[]);
        sleep(Duration::from_millis(lives_ms));
        trial.cluster.kill(0);
    }
    trial.revive(0);
    trial.progress();
    conclude(trial);
}

#[test]
fn files_larger_than_memory_outlast_crashes_in_mid_stream() {
    let mut trial = idle_trial(nodes(4).memory("32MiB"));
    let every = Duration::from_millis(500);
    trial.start_night(Plan { largest: 48 << 20, every, ..Plan::endless("night", 15) });
    for node in [1, 2] {
        trial.crash(node);
        trial.progress();
        trial.revive(node);
    }
    conclude(trial);
}

#[test]
fn nodes_are_lost_one_after_another_until_three_are_left() {
    let trial = busy_trial(nodes(8), 6);
    // The first five founded the cluster, so none of its first voters is left at the end.
    for node in 0..5 {
        trial.inflict(Fault::Crash, &[node], |cluster| cluster.wipe(node));
        trial.progress();
        trial.wait_repaired();
    }
    trial.progress();
    conclude(trial);
}

#[test]
fn two_holders_lost_at_once_give_errors_and_status_names_the_loss() {
    let mut trial = busy_trial(nodes(5), 7);
    // With a follower on the other victim, some of these are likely to have no third copy.
    let paths: Vec<_> = (0..24).map(|file| format!("pair/all/{file}.close")).collect();
    let follow = Job::Read { paths: paths.clone(), call_bytes: 65_536 };
    let follower = trial.launcher.start(1, Step::Calibrate, follow);
    trial.wait_calls(&follower, "the follower's opens", |calls| calls.len() == paths.len());
    let files = paths.iter().map(|path| (path.clone(), 500_000)).collect();
    assert!(trial.run(
        0,
        Step::Ingest,
        Job::Write(Writing { pause_us: 20_000, ..Writing::new(files) })
    ));
    assert!(follower.succeeded());

    trial.inflict(Fault::Disaster, &[0, 1], |cluster| {
        cluster.kill_together(&[0, 1]);
        [0, 1].into_iter().for_each(|node| cluster.wipe(node));
    });
    trial.progress();
    trial.end_night();
    let is_lost = |path: &&String| !read_files(&trial, 2, std::slice::from_ref(path));
    let lost: Vec<_> = paths.iter().filter(is_lost).collect();
    assert!(!lost.is_empty(), "the fault destroyed nothing, so it tested nothing");

    trial.heal(&[0, 1], |cluster| cluster.restart());
    let status = trial.cluster.weir(&["status", "--json"]).stdout;
    assert!(!trial.cluster.status().healthy);
    for path in lost {
        assert!(status.contains(path.as_str()), "{path} is lost, and not named in {status}");
    }
    conclude(trial);
}

#[test]
fn every_node_dies_at_once_and_the_cluster_comes_back() {
    let mut trial = busy_trial(nodes(5), 8);
    let all = trial.others(&[]);
    let open = trial.open_files("dark", 0, 250);
    trial.inflict(Fault::Disaster, &all, |cluster| cluster.kill_together(&all));
    assert_eq!(Task::successes(open.readers) + Task::successes(open.writers), 0);
    trial.heal(&all, |cluster| cluster.restart());
    trial.progress();
    trial.end_night();

    // What is written from here on has no excuse.
    trial.launcher.note(Event::Calm);
    assert!(!read_files(&trial, 1, &["dark/open-0/0.close".to_owned()]));
    trial.start_night(Plan::endless("morning", 9));
    conclude(trial);
}

#[test]
fn a_dead_servers_mount_gives_errors_and_never_looks_empty() {
    let trial = busy_trial(nodes(3), 10);
    let paths = commit_files(&trial, 0, "dead/mount", 1, 1000);
    let mut reader = trial.launcher.start(0, Step::Image, Job::Reread { path: paths[0].clone() });
    trial.wait_calls(&reader, "the first reading", |calls| {
        calls
            .iter()
            .any(|call| matches!(call.op, Op::Read { offset: 1000, .. }) && call.outcome.is_some())
    });
    trial.crash(0);
    reader.release();
    assert!(!reader.succeeded());
    trial.progress();
    assert!(fs::read_dir(trial.cluster.mount(0)).is_err());
    assert!(fs::write(trial.cluster.path(0, "stray"), "bytes").is_err());
    trial.revive(0);
    conclude(trial);
}

#[test]
fn nodes_crash_while_one_creates_files_at_full_speed() {
    let mut trial = idle_trial(nodes(3));
    trial.start_night(Plan { scans: 12, ..Plan::endless("night", 19) });
    trial.end_night();
    for (writing, lost) in (0..9).map(|round| (round % 3, round / 3)) {
        let path = |file| format!("run/{writing}-{lost}/{file}.close");
        let paths: Vec<_> = (0..600).map(path).collect();
        let follow = Job::ReadInTurn { paths: paths.clone(), call_bytes: 4096 };
        let write = Job::WriteInTurn { paths: paths.clone(), bytes: 1000 };
        let follower = trial.launcher.start((writing + 1) % 3, Step::Calibrate, follow);
        let writer = trial.launcher.start(writing, Step::Ingest, write.clone());
        let reached = trial.cluster.path(writing, &paths[60 + 20 * lost]);
        wait_until("the run to be under way", || reached.exists());
        trial.crash(lost);
        let is_written = writer.succeeded();
        trial.revive(lost);
        assert!(is_written || trial.run(writing, Step::Ingest, write));
        follower.succeeded();
        assert!(trial.run(lost, Step::Watch, Job::Look { paths }));
    }
    conclude(trial);
}
