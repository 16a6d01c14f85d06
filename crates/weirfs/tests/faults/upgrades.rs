//! Upgrading node by node in the middle of a night. A node that is held stands for the last release.

use weir_core::Levels;
use weir_faults::Trial;
use weir_faults::record::Fault;

use crate::{conclude, full_trial, nodes};

const OLD: u32 = Levels::SPOKEN.oldest.0;
const NEW: u32 = Levels::SPOKEN.newest.0;

fn start(trial: &Trial, node: usize, level: u32) {
    trial.heal(&[node], |it| it.spawn_node(node, &[("WEIR_MAX_LEVEL", &level.to_string())]));
    trial.wait_calm();
    trial.progress();
}

fn replace(trial: &Trial, node: usize, level: u32) {
    trial.inflict(Fault::Crash, &[node], |cluster| cluster.stop(node));
    start(trial, node, level);
}

#[test]
fn a_night_outlasts_an_upgrade_with_a_step_back_and_a_crash_on_either_side_of_the_rise() {
    let trial = full_trial(nodes(4).arg(&format!("--max-level={OLD}")), 71);
    let level = || trial.cluster.wait_healthy().more["level"]["cluster"].clone();
    replace(&trial, 0, NEW);
    replace(&trial, 1, NEW);
    trial.crash(1);
    start(&trial, 1, OLD);
    replace(&trial, 2, NEW);
    replace(&trial, 3, NEW);
    assert_eq!(level(), OLD);

    // The last old node holds the cluster while it is down too, or it could not come back.
    trial.crash(1);
    trial.wait_repaired();
    start(&trial, 1, OLD);
    replace(&trial, 1, NEW);
    assert_eq!(level(), NEW);
    trial.crash(0);
    start(&trial, 0, NEW);
    conclude(trial);
}
