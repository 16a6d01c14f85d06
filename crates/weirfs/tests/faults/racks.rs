//! Where copies and voters go, and when `weir status` says that one more node can be lost.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;
use weir_testkit::{Cluster, Status};

use crate::WEIR;

const WRITE: &str = "for n in $(seq 40); do seq $n 20000 > f$n; done";
const CHECK: &str = "for n in $(seq 40); do seq $n 20000 | cmp - f$n; done";

/// Numbered from 0.
fn numbers(names: &Value) -> Vec<usize> {
    let number = |name: &Value| name.as_str().unwrap()[1..].parse::<usize>().unwrap() - 1;
    names.as_array().unwrap().iter().map(number).collect()
}

fn holders(cluster: &Cluster) -> Vec<Vec<usize>> {
    let listed: Vec<Value> =
        serde_json::from_str(&cluster.weir(&["ls", "--json"]).succeeds()).unwrap();
    listed.iter().map(|file| numbers(&file["nodes"])).collect()
}

/// Each group's, with its leader first.
fn voters(status: &Status) -> Vec<Vec<usize>> {
    let groups = status.more["catalog"]["groups"].as_array().unwrap();
    groups.iter().map(|group| numbers(&group["nodes"])).collect()
}

fn wait_until_one_more_can_go(cluster: &Cluster) {
    cluster.wait_status("repair", |status| status.files.under_replicated == 0);
}

#[test]
fn files_count_as_under_replicated_while_their_holder_is_silent() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).arg("--timeout=5s").start();
    cluster.task(1, "w", WRITE).succeeds();
    let other = holders(&cluster)[0].iter().copied().find(|&node| node != 1).unwrap();
    cluster.pause(1);
    let status = cluster.status();
    assert!(!status.healthy && status.files.under_replicated > 0, "{status:?}");
    wait_until_one_more_can_go(&cluster);
    cluster.kill_together(&[1, other]);
    cluster.task((2..6).find(|&node| node != other).unwrap(), "r", CHECK).succeeds();
}

#[test]
fn six_nodes_become_three_by_going_on_as_soon_as_nothing_is_under_replicated() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).start();
    cluster.task(5, "w", WRITE).succeeds();
    for node in 1..4 {
        cluster.kill(node);
        wait_until_one_more_can_go(&cluster);
    }
    cluster.kill(4);
    cluster.task(5, "r", CHECK).succeeds();
    assert!(cluster.status().files.under_replicated > 0, "two nodes cannot lose one");
}

/// Restarts six nodes in these racks.
fn name_racks(cluster: &Cluster, rack: impl Fn(usize) -> &'static str) {
    cluster.weir(&["down"]).succeeds();
    let path = cluster.folder().join("cluster.toml");
    let text = (0..6).fold(fs::read_to_string(&path).unwrap(), |text, node| {
        let name = format!("name = \"n{}\"\n", node + 1);
        text.replace(&name, &format!("{name}rack = \"{}\"\n", rack(node)))
    });
    fs::write(path, text).unwrap();
    cluster.restart();
}

#[test]
fn a_cluster_that_is_told_its_racks_moves_apart_and_outlasts_the_loss_of_one() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).start();
    cluster.task(0, "w", WRITE).succeeds();
    let rack = |node: usize| ["a", "a", "a", "b", "b", "c"][node];
    let racks =
        |nodes: &Vec<usize>| BTreeSet::from_iter(nodes.iter().map(|&node| rack(node))).len();
    assert!(holders(&cluster).iter().any(|nodes| racks(nodes) == 1));

    name_racks(&cluster, rack);
    cluster.wait_status("copies and voters to move", |status| {
        let is_spread = |nodes: &Vec<usize>| {
            let in_rack = |name| nodes.iter().filter(|&&node| rack(node) == name).count();
            ["a", "b", "c"].into_iter().all(|name| in_rack(name) * 2 < nodes.len())
        };
        status.healthy
            && status.more["racks"]["files_in_one_rack"] == 0
            && voters(status).iter().all(is_spread)
    });
    assert!(holders(&cluster).iter().all(|nodes| nodes.len() == 2 && racks(nodes) == 2));
    assert!(cluster.weir(&["status"]).stdout.contains("RACK"));

    cluster.kill_together(&[0, 1, 2]);
    cluster.task(5, "r", CHECK).succeeds();
    wait_until_one_more_can_go(&cluster);
    cluster.kill(5);
    weir_testkit::wait_until("status to say so", || {
        cluster.weir(&["status"]).stdout.contains("copies cannot be kept apart")
    });
}

#[test]
fn a_failed_files_synced_bytes_get_a_holder_in_another_rack() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).arg("--timeout=3s").start();
    let rack = |node: usize| ["a", "a", "b", "b", "c", "c"][node];
    name_racks(&cluster, rack);
    cluster.wait_healthy();
    cluster.task(0, "w", &format!("{WRITE}; sync f*; false")).fails();
    let wait_for = |what: &str, holds: &dyn Fn(&Vec<usize>) -> bool| {
        weir_testkit::wait_until(what, || holders(&cluster).iter().all(holds))
    };
    wait_for("two holders", &|nodes| nodes.len() >= 2);
    // Its neighbour takes its place for some, and it is then listed beside that.
    cluster.pause(0);
    wait_for("two other holders", &|nodes| nodes.len() >= 2 && !nodes.contains(&0));
    cluster.resume(0);
    wait_for("the first holder", &|nodes| nodes.contains(&0));
    cluster.wait_healthy();
    let with_both = holders(&cluster).into_iter().find(|nodes| nodes.contains(&1)).unwrap();
    let third = with_both.into_iter().find(|&node| rack(node) != "a").unwrap();
    cluster.kill(third);
    wait_for("a holder in another rack", &|nodes| {
        !nodes.contains(&third) && nodes.iter().any(|&node| rack(node) != "a")
    });
}

#[test]
fn a_file_that_failed_before_racks_were_named_is_salvaged_without_its_first_holders() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).start();
    cluster.task(0, "w", "seq 20000 > f; sync f; false").fails();
    wait_until_one_more_can_go(&cluster);
    let first = holders(&cluster).remove(0);
    assert_eq!(first.len(), 2);
    let others = Vec::from_iter((0..6).filter(|node| !first.contains(node)));
    name_racks(&cluster, |node| {
        others.iter().position(|&it| it == node).map_or("a", |nth| ["b", "c"][nth / 2])
    });
    cluster.wait_healthy();
    weir_testkit::wait_until("a holder in another rack", || {
        holders(&cluster)[0].iter().any(|node| others.contains(node))
    });
    cluster.kill_together(&first);
    cluster
        .task(others[0], "r", "$WEIR salvage f $SCRATCH/f; seq 20000 | cmp - $SCRATCH/f")
        .succeeds();
}

#[test]
fn the_fullest_remains_of_a_failed_file_outlast_the_loss_of_their_rack() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).start();
    name_racks(&cluster, |node| ["a", "a", "b", "b", "c", "c"][node]);
    cluster.wait_healthy();
    cluster.stop(3);
    wait_until_one_more_can_go(&cluster);
    let line = "for part in 1 2 3; do
        for n in $(seq 20); do echo $part >> f$n; done; sync f*; echo synced $part; read -r
    done";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("synced 1");
    cluster.restart();
    cluster.wait_healthy();
    // Each holder that stops keeps a shorter part, until only node 3 has the whole.
    for (nodes, synced) in [(&[4, 5][..], "synced 2"), (&[2], "synced 3")] {
        for &node in nodes {
            cluster.stop(node);
            wait_until_one_more_can_go(&cluster);
        }
        writer.send_line("");
        writer.wait_for_output(synced);
    }
    cluster.restart();
    cluster.wait_healthy();
    // It is the last to say what it has.
    cluster.pause(3);
    cluster.kill(0);
    weir_testkit::wait_until("the shorter parts to be listed", || {
        let listed = holders(&cluster);
        listed.iter().any(|nodes| nodes.len() >= 2) && !listed.concat().contains(&0)
    });
    cluster.resume(3);
    cluster.restart();
    cluster.wait_healthy();

    cluster.kill_together(&[2, 3]);
    for n in 1..=20 {
        let salvage = || cluster.weir(&["salvage", &format!("f{n}"), "-"]).stdout;
        weir_testkit::wait_until("all the synced bytes", || salvage() == "1\n2\n3\n");
    }
}

#[test]
fn a_node_that_is_cut_from_a_leader_gets_through_and_status_names_the_link() {
    let cluster = Cluster::builder(WEIR, "").nodes(7).separate_networks().start();
    let leaders: Vec<usize> = voters(&cluster.status()).iter().map(|nodes| nodes[0]).collect();
    // The first shard has the top directory, and its first watcher feeds others.
    let (far, near) = (leaders[1], (0..7).rfind(|node| !leaders.contains(node)).unwrap());
    let others: Vec<usize> = (0..7).filter(|node| ![far, near].contains(node)).collect();
    cluster.task(near, "w", "ln -s before old").succeeds();
    others.iter().for_each(|&node| drop(cluster.task(node, "r", "readlink old").succeeds()));

    cluster.network().partition(&[near], &[far]);
    cluster.task(near, "w", "mkdir new; ln -s after new/link").succeeds();
    for &node in &others {
        assert_eq!(cluster.task(node, "r", "readlink old new/link").succeeds(), "before\nafter\n");
    }
    let said = format!("n{} and n{}", near.min(far) + 1, near.max(far) + 1);
    let status =
        cluster.wait_status("the link", |it| it.more["problems"].to_string().contains(&said));
    assert!(!status.healthy && status.nodes.iter().all(|node| node.state == "up"));
    cluster.network().heal();
    cluster.wait_healthy();
}

/// Above 64 nodes, each 16 reach the shards through the first of them that has no replica.
#[test]
fn neighbours_go_on_when_their_gateway_is_paused_or_killed() {
    let builder = Cluster::builder(WEIR, "").nodes(65).memory("32MiB").arg("--timeout=120s");
    let cluster = builder.env("WEIR_LOG", "warn,weir_core::node::gateway=debug").start();
    let hosting = voters(&cluster.wait_healthy()).concat();
    let outsiders = |first: usize| (first..first + 16).filter(|node| !hosting.contains(node));
    let [paused, killed] = [16, 32].map(|first| Vec::from_iter(outsiders(first)));
    let exchange = |folder: &str, [writer, reader]: [usize; 2]| {
        let files = "for n in $(seq 5); do seq $n 2000";
        cluster
            .task(writer, "w", &format!("mkdir {folder}; {files} > {folder}/$n; done"))
            .succeeds();
        cluster.task(reader, "r", &format!("{files} | cmp - {folder}/$n; done")).succeeds();
    };
    exchange("before", [paused[1], killed[1]]);
    cluster.pause(paused[0]);
    exchange("paused", [paused[2], killed[1]]);
    cluster.resume(paused[0]);
    cluster.kill(killed[0]);
    exchange("killed", [killed[2], paused[3]]);
    let given_up = format!("doing without the gateway, node {}\n", paused[0]);
    weir_testkit::wait_until("its neighbours to say so", || cluster.logs().contains(&given_up));
    cluster.assert_no_panic();
}
