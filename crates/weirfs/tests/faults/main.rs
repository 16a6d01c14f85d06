//! Real servers, mounts and sockets, broken under load. `promises/PROMISES.md` maps promises to tests.

mod changes;
mod contract;
mod crashes;
mod disks;
mod freeing;
mod full_disk;
mod grants;
mod keeping;
mod longest_call;
mod network;
mod overflow;
mod peers;
mod proofs;
mod racks;
mod remnants;
mod short;
mod silence;
mod slow_leaders;
mod storms;
mod strangers;

use std::time::Duration;

use weir_faults::Trial;
use weir_faults::check::{Limits, Promise, Verdict};
use weir_faults::rules::Step;
use weir_faults::workload::{self, Job, Plan, Writing};
use weir_testkit::{Builder, PATIENCE};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const EIO: &str = "Input/output error";

/// The workload's tasks run this test program again, so that it needs no other.
#[test]
#[ignore = "the entry point of the workload's tasks"]
fn actor() {
    workload::act()
}

fn idle_trial(settings: Builder) -> Trial {
    let this = std::env::current_exe().unwrap().into();
    let actor =
        vec![this, "--exact".into(), "actor".into(), "--ignored".into(), "--nocapture".into()];
    Trial::new(settings.start(), actor)
}

/// A cluster in the middle of a night.
fn busy_trial(settings: Builder, seed: u64) -> Trial {
    let mut trial = idle_trial(settings);
    trial.start_night(Plan::endless("night", seed));
    trial
}

/// The same, with churn, files under `keep` and `save_to` rules, and large streams.
fn full_trial(settings: Builder, seed: u64) -> Trial {
    let mut trial = idle_trial(settings);
    trial.start_night(Plan { churn: 25, kept: 60, streams: 15, ..Plan::endless("night", seed) });
    trial
}

fn nodes(count: usize) -> Builder {
    Trial::cluster(WEIR, count)
}

/// Judges the record, and makes sure that it had something to judge.
#[track_caller]
fn conclude(mut trial: Trial) -> Verdict {
    // How long views trail and calls stall is a matter of speed, and the soak holds weir to it.
    let limits = Limits { trail: Duration::from_secs(5), stall: PATIENCE, ..Limits::default() };
    let verdict = trial.conclude(limits);
    println!("{verdict}");
    for promise in [Promise::RightBytes, Promise::CommitsSurvive, Promise::TrueFiring] {
        assert!(verdict.checks(promise) > 0, "nothing was held against {promise:?}");
    }
    verdict
}

/// Commits `count` files that nobody follows, and returns their paths.
#[track_caller]
fn commit_files(trial: &Trial, node: usize, folder: &str, count: usize, bytes: u64) -> Vec<String> {
    let paths: Vec<_> = (0..count).map(|file| format!("{folder}/{file}.plain")).collect();
    let files = paths.iter().map(|path| (path.clone(), bytes)).collect();
    assert!(trial.run(node, Step::Ingest, Job::Write(Writing::new(files))), "writing {folder}");
    paths
}

/// Returns whether all the files were read to their ends. The checker looks at the bytes.
fn read_files(trial: &Trial, node: usize, paths: &[String]) -> bool {
    trial.run(node, Step::Image, Job::Read { paths: paths.to_vec(), call_bytes: 1 << 20 })
}
