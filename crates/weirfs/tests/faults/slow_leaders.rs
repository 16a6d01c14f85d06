//! A shard's leader with a slow disk or a slow link, in the middle of a night.

use std::fs;

use weir_faults::record::Fault;
use weir_testkit::{Cluster, wait_until};

use crate::{busy_trial, conclude, nodes};

/// While the file `$SLOW_SYNC` exists, each sync takes half a second.
const SLOW_SYNC: &str = r#"
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int fd) {
    if (!access(getenv("SLOW_SYNC"), F_OK)) usleep(500000);
    return 0;
}"#;

fn leader(cluster: &Cluster) -> Option<usize> {
    let status = cluster.status();
    let groups = status.more["catalog"]["groups"].as_array()?;
    let name = &groups.iter().find(|group| group["name"] == "shard 0")?["nodes"][0];
    (0..cluster.node_count()).find(|&node| name == cluster.name(node))
}

fn is_named(cluster: &Cluster, node: usize, cause: &str) -> bool {
    let status = cluster.status();
    let mut slow = status.more["slow"].as_array().unwrap().iter();
    slow.any(|it| it["node"] == cluster.name(node) && it["cause"] == cause)
}

/// No sync reaches the host's disk, so the other nodes' are quick however busy that is.
#[test]
fn a_night_goes_on_past_a_leaders_slow_disk_which_status_names() {
    let trial = busy_trial(nodes(3), 71);
    let cluster = &trial.cluster;
    cluster
        .shell(0, &format!("cc -shared -fPIC -xc -o $SCRATCH/slow.so - <<< '{SLOW_SYNC}'"))
        .succeeds();
    let path = |name: &str| cluster.scratch().join(name).to_str().unwrap().to_owned();
    for node in 0..3 {
        let (library, flag) = (path("slow.so"), path(&format!("slow-{node}")));
        trial.crash(node);
        trial.heal(&[node], |it| {
            it.spawn_node(node, &[("LD_PRELOAD", &library), ("SLOW_SYNC", &flag)])
        });
        trial.wait_calm();
    }
    let slow = await_leader(cluster);
    trial.inflict(Fault::Harmless, &[slow], |_| {
        fs::write(path(&format!("slow-{slow}")), "").unwrap()
    });
    wait_until("status to name the disk", || is_named(cluster, slow, "disk"));
    trial.progress();
    trial.heal(&[slow], |_| fs::remove_file(path(&format!("slow-{slow}"))).unwrap());
    conclude(trial);
}

fn await_leader(cluster: &Cluster) -> usize {
    let mut found = None;
    wait_until("a leader", || {
        found = leader(cluster);
        found.is_some()
    });
    found.unwrap()
}

#[test]
fn a_leader_behind_a_slow_link_is_replaced_and_no_promise_is_broken() {
    let trial = busy_trial(nodes(5).separate_networks(), 72);
    let slow = await_leader(&trial.cluster);
    trial.inflict(Fault::Turmoil, &[slow], |cluster| {
        cluster.network().limit_rate(slow, Some("200kbit"))
    });
    wait_until("another leader", || leader(&trial.cluster).is_some_and(|it| it != slow));
    trial.heal(&[slow], |cluster| cluster.network().limit_rate(slow, None));
    trial.wait_calm();
    trial.progress();
    conclude(trial);
}
