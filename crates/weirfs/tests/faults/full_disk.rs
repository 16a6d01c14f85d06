//! A disk with no room even for the catalog's log. Mounting a small one needs root.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;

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

/// Takes the room that a log has reserved beyond its end, as if it had used that up.
fn take_reserve(cluster: &Cluster, node: usize, ballast: &mut File) {
    let path = cluster.data_dir(node).join("catalog/catalog.log");
    let log = File::options().write(true).open(path).unwrap();
    let size = log.metadata().unwrap();
    if size.blocks() * 512 > size.len() + (1 << 20) {
        cluster.pause(node);
        log.set_len(log.metadata().unwrap().len()).unwrap();
        _ = io::copy(&mut io::repeat(1), ballast);
        cluster.resume(node);
    }
}

/// Takes each byte of the disks as it comes free, until every one of these logs has run out.
fn fill_disks(trial: &Trial, nodes: &[usize]) {
    let path = |&node| trial.cluster.data_dir(node).join("ballast");
    let ballast = |node| File::options().create(true).append(true).open(path(node)).unwrap();
    let mut files: Vec<_> = nodes.iter().map(ballast).collect();
    let churn = "import os\nname = str(os.getpid())\nwhile not os.path.exists(os.environ['SCRATCH'] + '/full'):\n \
                 os.symlink('x' * 4000, name); os.unlink(name)";
    let full = trial.cluster.scratch().join("full");
    drop(fs::remove_file(&full));
    let line = format!("for _ in 1 2; do python3 -c \"{churn}\" & done; wait");
    let _churn = trial.cluster.shell(2, &line);
    wait_until("the logs to fill their disks", || {
        for (&node, file) in nodes.iter().zip(&mut files) {
            _ = io::copy(&mut io::repeat(1), file);
            take_reserve(&trial.cluster, node, file);
        }
        trial.cluster.weir(&["status"]).stdout.matches(COMPLAINT).count() >= nodes.len()
    });
    fs::write(full, "").unwrap();
}

fn empty_disk(trial: &Trial, node: usize) {
    fs::remove_file(trial.cluster.data_dir(node).join("ballast")).unwrap();
}

#[test]
fn the_catalogs_log_outgrows_its_disk_on_most_nodes_and_one_of_them_crashes() {
    let trial = full_trial(nodes(3).memory("512MiB"), 65);
    [0, 1].into_iter().for_each(|node| shrink_disk(&trial, node));
    trial.inflict(Fault::Harmless, &[0], |_| fill_disks(&trial, &[0]));
    trial.progress();

    // With most logs full, changes wait. One of those logs then has to come back whole.
    trial.inflict(Fault::Silence, &[1], |_| fill_disks(&trial, &[0, 1]));
    let changes =
        [1, 2].map(|node| trial.cluster.shell(node, &format!("mkdir {node}; rmdir {node}")));
    trial.crash(0);
    trial.heal(&[0, 1], |cluster| {
        [0, 1].into_iter().for_each(|node| empty_disk(&trial, node));
        cluster.spawn_node(0, &[]);
    });
    changes.into_iter().for_each(|change| drop(change.succeeds()));
    trial.wait_calm();
    wait_until("the logs to return", || {
        !trial.cluster.weir(&["status"]).stdout.contains(COMPLAINT)
    });

    // Only the two logs that were full can bring the catalog through this.
    trial.inflict(Fault::Crash, &[0, 1, 2], |cluster| {
        cluster.weir(&["down"]).succeeds();
        cluster.wipe(2);
    });
    trial.heal(&[0, 1, 2], Cluster::restart);
    trial.wait_calm();
    trial.progress();
    conclude(trial);
}
