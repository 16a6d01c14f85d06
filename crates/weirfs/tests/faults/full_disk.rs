//! A disk with no room even for the catalog's log. Mounting a small one needs root.

use std::fs::{self, File};
use std::io;

use weir_faults::Trial;
use weir_faults::record::Fault;
use weir_testkit::{Cluster, wait_until};

use crate::{conclude, full_trial, nodes};

const COMPLAINT: &str = "cannot write the catalog's log";

/// Restarts a node on a small disk of its own.
fn shrink_disk(trial: &Trial, node: usize) {
    trial.inflict(Fault::Crash, &[node], |cluster| {
        cluster.kill(node);
        let mut mount = cluster.command("mount");
        mount.args(["-t", "tmpfs", "-o", "size=512M,mode=700", "small"]);
        mount.arg(cluster.data_dir(node));
        cluster.spawn(mount).succeeds();
    });
    trial.revive(node);
}

/// Takes each byte of the disks as it comes free, until every one of these logs has had to leave.
fn fill_disks(trial: &Trial, nodes: &[usize]) {
    let ballast = |&node| File::create(trial.cluster.data_dir(node).join("ballast")).unwrap();
    let mut files: Vec<_> = nodes.iter().map(ballast).collect();
    wait_until("the logs to leave their disks", || {
        files.iter_mut().for_each(|file| _ = io::copy(&mut io::repeat(1), file));
        trial.cluster.weir(&["status"]).stdout.matches(COMPLAINT).count() >= nodes.len()
    });
}

fn empty_disk(trial: &Trial, node: usize) {
    fs::remove_file(trial.cluster.data_dir(node).join("ballast")).unwrap();
}

#[test]
fn the_catalogs_log_outgrows_its_disk_on_most_nodes_and_one_of_them_crashes() {
    let trial = full_trial(nodes(3).memory("512MiB"), 65);
    [0, 1].into_iter().for_each(|node| shrink_disk(&trial, node));
    trial.inflict(Fault::Harmless, &[0, 1], |_| fill_disks(&trial, &[0, 1]));
    trial.progress();

    // It comes back without its log, and its vote and one other's would be a majority.
    trial.crash(0);
    trial.progress();
    trial.heal(&[0, 1], |cluster| {
        [0, 1].into_iter().for_each(|node| empty_disk(&trial, node));
        cluster.spawn_node(0, &[]);
    });
    trial.wait_calm();
    wait_until("the logs to return", || {
        !trial.cluster.weir(&["status"]).stdout.contains(COMPLAINT)
    });

    // Only the two logs that went back to their disks can bring the catalog through this.
    trial.inflict(Fault::Crash, &[0, 1, 2], |cluster| {
        cluster.weir(&["down"]).succeeds();
        cluster.wipe(2);
    });
    trial.heal(&[0, 1, 2], Cluster::restart);
    trial.wait_calm();
    trial.progress();
    conclude(trial);
}
