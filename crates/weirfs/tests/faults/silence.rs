//! Servers that pause, and clocks that jump.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use weir_faults::Trial;
use weir_faults::record::{Event, Fault, Op, Outcome};
use weir_faults::rules::Step;
use weir_faults::workload::{Job, Task};
use weir_testkit::Cluster;

use crate::{busy_trial, commit_files, conclude, nodes, read_files};

/// Silences nodes until the others have gone on without them, and then lets them back.
///
/// Meanwhile each is tempted to commit its files, and to serve one that has been rewritten.
pub fn cut_off(
    trial: &Trial,
    victims: &[usize],
    cut: impl FnOnce(&Cluster),
    lift: impl FnOnce(&Cluster),
) {
    let (victim, other) = (victims[0], trial.others(victims)[0]);
    let rewritten = commit_files(trial, victim, "cut/rewritten", 1, 1000);
    let mut old_hand =
        trial.launcher.start(victim, Step::Image, Job::Reread { path: rewritten[0].clone() });
    trial.wait_calls(&old_hand, "the first reading", |calls| {
        calls.iter().any(|call| matches!(call.outcome, Some(Outcome::Data { length: 0, .. })))
    });
    let mut open = trial.open_files("cut", victim, 500);

    trial.inflict(Fault::Silence, victims, cut);
    open.writers[0].release();
    assert_eq!(Task::successes(open.readers), 0, "readers of a silent node's files");
    trial.note_each(&[victim], |node| Event::Retired { node });
    commit_files(trial, other, "cut/rewritten", 1, 2000);
    old_hand.release();
    trial.wait_calls(&old_hand, "the second open", |calls| {
        calls.iter().filter(|call| call.op == Op::Open).count() == 2
    });
    let newcomer = Job::Read { paths: rewritten.clone(), call_bytes: 4096 };
    let newcomer = trial.launcher.start(victim, Step::Image, newcomer);
    trial.progress();
    assert!(!trial.cluster.status().healthy);

    trial.heal(victims, lift);
    assert_eq!(Task::successes(open.writers), 0, "writers whose files have failed");
    Task::successes(vec![old_hand, newcomer]);
    trial.wait_calm();
    for &node in victims {
        assert!(read_files(trial, node, &rewritten));
        commit_files(trial, node, &format!("cut/back-{node}"), 1, 1000);
    }
    trial.progress();
}

#[test]
fn a_pause_of_two_seconds_fails_nothing() {
    let trial = busy_trial(nodes(5), 11);
    for node in 0..5 {
        let open = trial.open_files(&format!("pause-{node}"), node, 20);
        trial.inflict(Fault::Harmless, &[node], |cluster| cluster.pause(node));
        sleep(Duration::from_secs(2));
        trial.heal(&[node], |cluster| cluster.resume(node));
        assert_eq!(Task::successes(open.writers) + Task::successes(open.readers), 2);
        trial.progress();
    }
    conclude(trial);
}

#[test]
fn a_long_pause_retires_a_node_which_then_rejoins() {
    let trial = busy_trial(nodes(5), 12);
    cut_off(&trial, &[0], |cluster| cluster.pause(0), |cluster| cluster.resume(0));
    conclude(trial);
}

#[test]
fn jumps_of_the_servers_wall_clocks_change_no_answer() {
    let trial = busy_trial(nodes(3), 13);
    let library = trial.cluster.shell(0, "faketime -m -f +0 printenv LD_PRELOAD").succeeds();
    let clock = |node: usize| trial.cluster.scratch().join(format!("clock-{node}"));
    let set_clock = |node, offset: &str| {
        fs::write(clock(9), offset).unwrap();
        fs::rename(clock(9), clock(node)).unwrap();
    };
    for node in 0..3 {
        set_clock(node, "+0");
        let clock = clock(node);
        let environment = [
            ("LD_PRELOAD", library.trim()),
            ("FAKETIME_TIMESTAMP_FILE", clock.to_str().unwrap()),
            ("FAKETIME_NO_CACHE", "1"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            ("NO_FAKE_STAT", "1"),
        ];
        trial.crash(node);
        trial.heal(&[node], |cluster| cluster.spawn_node(node, &environment));
        trial.wait_calm();
    }
    let jumps = [["+1h", "-1h", "+0"], ["-400d", "+30s", "+20y"], ["+0", "-30s", "-20y"]];
    for (round, offsets) in jumps.into_iter().enumerate() {
        let open = trial.open_files(&format!("jump-{round}"), round, 20);
        offsets.into_iter().enumerate().for_each(|(node, offset)| set_clock(node, offset));
        trial.progress();
        assert_eq!(Task::successes(open.writers) + Task::successes(open.readers), 2);
    }
    let written = commit_files(&trial, 2, "jump/proof", 1, 1);
    let age =
        fs::metadata(trial.cluster.path(2, &written[0])).unwrap().modified().unwrap().elapsed();
    assert!(age.unwrap() > Duration::from_secs(365 * 86_400), "the server's clock never jumped");

    // Servers also have to find each other again under these clocks.
    trial.crash(0);
    trial.revive(0);
    conclude(trial);
}

/// The reader's node sleeps through the commit, and wakes to a name that has moved on.
#[test]
fn an_open_file_survives_being_committed_and_replaced_during_a_pause() {
    let cluster = nodes(5).start();
    let script = |verb: &str| format!("for d in 0 1 2 3 4 5 6 7; do {verb}; done");
    let open = script(r#"mkdir -p a/$d; eval "exec 1$d> a/$d/c.close"; echo first >&1$d"#);
    let write = format!("{open}; read -r; {}", script("echo last >&1$d"));
    let mut writer = cluster.task(0, "ingest", &write);
    cluster.wait_safe_bytes(4, "a/7/c.close", 6);
    let open = script(r#"eval "exec 1$d< a/$d/c.close""#);
    let read = format!("{open}; echo opened >&2; read -r; {}", script("cat <&1$d"));
    let mut reader = cluster.task(4, "calibrate", &read);
    weir_testkit::wait_until("the reader's opens", || reader.stderr().contains("opened"));

    cluster.pause(4);
    writer.send_line("");
    writer.succeeds();
    cluster.task(1, "ingest", &script("echo new > a/$d/c.close")).succeeds();
    cluster.resume(4);
    reader.send_line("");
    assert_eq!(reader.succeeds(), "first\nlast\n".repeat(8));
}
