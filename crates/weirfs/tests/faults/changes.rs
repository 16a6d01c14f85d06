//! What an operator does in the middle of a night, with every kind of load.

use std::time::Duration;

use weir_faults::Trial;
use weir_faults::check::Promise;
use weir_faults::record::Fault;
use weir_faults::workload::Plan;
use weir_testkit::{Cluster, wait_until};

use crate::{conclude, full_trial, idle_trial, nodes};

#[test]
fn files_are_freed_saved_and_streamed_while_nodes_are_lost() {
    for (settings, seed) in [(nodes(4), 61), (nodes(4).arg("--no-encryption"), 62)] {
        let trial = full_trial(settings, seed);
        for (node, end) in [Cluster::kill, Cluster::wipe, Cluster::stop].into_iter().enumerate() {
            trial.progress();
            trial.inflict(Fault::Crash, &[node], |cluster| end(cluster, node));
            trial.progress();
            trial.revive(node);
        }
        let verdict = conclude(trial);
        assert!(
            verdict.checks(Promise::FreedByRule) > 0 && verdict.checks(Promise::SavedWhole) > 0
        );
    }
}

#[test]
fn chains_batches_and_ledgers_outlast_a_limp_a_crash_and_a_crash_of_all() {
    let mut trial = idle_trial(nodes(4));
    trial.start_night(Plan {
        chains: 100,
        ledgers: 100,
        batches: true,
        ..Plan::endless("night", 65)
    });
    trial.limp(1, Duration::from_secs(2));
    trial.progress();
    trial.crash(2);
    trial.progress();
    trial.revive(2);
    // What a crash of all may lose is read before it.
    trial.end_night();
    trial.audit();
    trial.start_night(Plan::everything("morning", 66));
    trial.blackout();
    let verdict = conclude(trial);
    assert!(
        verdict.checks(Promise::ErrorFailsTask) > 0 && verdict.checks(Promise::NoLostUpdate) > 0
    );
}

#[test]
fn the_cluster_goes_down_and_up_in_the_middle_of_a_night() {
    let trial = full_trial(nodes(4), 63);
    for _ in 0..2 {
        trial.progress();
        trial.down_and_up();
    }
    trial.progress();
    conclude(trial);
}

#[test]
fn nodes_are_added_and_drained_in_the_middle_of_a_night() {
    let trial = full_trial(nodes(4), 64);
    trial.cluster.weir(&["add"]).succeeds();
    for node in [3, 2] {
        trial.progress();
        drain(&trial, node);
    }
    trial.inflict(Fault::Crash, &[0], |cluster| cluster.wipe(0));
    trial.progress();
    conclude(trial);
}

/// A drain is no fault, so it excuses nothing.
fn drain(trial: &Trial, node: usize) {
    trial.launcher.avoid(node, true);
    // The tasks that had been given the node must have started before it refuses them.
    trial.progress();
    wait_until("the node's tasks to start", || {
        let (history, name) = (trial.history(), trial.cluster.name(node));
        let has_started = |id| history.handles.values().any(|handle| handle.task == id);
        (history.tasks.iter())
            .all(|(&id, task)| task.node != name || task.quit.is_some() || has_started(id))
    });
    trial.cluster.weir(&["drain", trial.cluster.name(node)]).succeeds();
    // Its server has gone, and this tells the cluster that it was meant to.
    trial.cluster.kill(node);
}
