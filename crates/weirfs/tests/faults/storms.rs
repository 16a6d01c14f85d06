//! Hundreds of tasks end and start at one moment, in the middle of a night.

use std::fs::{self, File};

use weir_testkit::{Cluster, Running, wait_until};

use crate::{busy_trial, conclude, nodes};

const TASKS_A_NODE: usize = 40;

/// Each task says that it has started, and ends once the test unlocks a file.
fn wave(cluster: &Cluster, nodes: &[usize], step: &str) -> (File, Vec<Running>) {
    let gate = File::create(cluster.scratch().join(step)).unwrap();
    gate.lock().unwrap();
    let on_node = |&node: &usize| {
        let name = cluster.name(node);
        let run = format!("\"$WEIR\" run --step {step} --node {name} --task {name}-{{}}");
        let task = format!("sh -c 'echo >> {step}; flock --shared {step} true'");
        cluster.shell(
            node,
            &format!("cd \"$SCRATCH\"; seq {TASKS_A_NODE} | xargs -P0 -I{{}} {run} -- {task}"),
        )
    };
    (gate, nodes.iter().map(on_node).collect())
}

#[test]
fn each_task_of_a_storm_is_counted_once_though_the_roots_leader_dies_in_it() {
    let trial = busy_trial(nodes(4), 81);
    let cluster = &trial.cluster;
    let leader = cluster.wait_healthy().more["catalog"]["groups"][0]["nodes"][0].clone();
    let leader = (0..4).find(|&node| leader == cluster.name(node)).unwrap();
    let others = trial.others(&[leader]);
    let count = others.len() * TASKS_A_NODE;
    let started = |step| fs::read(cluster.scratch().join(step)).unwrap().len();

    let (dawn, first) = wave(cluster, &others, "first");
    wait_until("the first wave", || started("first") == count);
    let (next_dawn, second) = wave(cluster, &others, "second");
    wait_until("the second wave to begin", || started("second") > 0);
    dawn.unlock().unwrap();
    trial.crash(leader);
    wait_until("the second wave", || started("second") == count);
    next_dawn.unlock().unwrap();
    first.into_iter().chain(second).for_each(|tasks| drop(tasks.succeeds()));

    trial.revive(leader);
    let status = cluster.wait_healthy();
    for name in ["first", "second"] {
        let step = status.more["steps"].as_array().unwrap().iter().find(|it| it["name"] == name);
        let counts = ["running", "succeeded", "failed"].map(|key| step.unwrap()[key].clone());
        assert_eq!(counts, [0, count, 0], "{name}");
    }
    conclude(trial);
}
