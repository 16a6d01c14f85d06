//! `until-read` when a reader's success cannot be logged.

use serde_json::Value;
use weir_testkit::{Cluster, wait_until};

use crate::WEIR;

/// The reader's node can still reach its input's shard, and not the root group's leader.
#[test]
fn an_input_is_freed_only_if_its_reader_counts_as_a_success() {
    let rules = "[steps.r]\nsink = true\n[[files]]\npath = '*/in'\nwriter = 'w'\nreaders = ['r']\nkeep = 'until-read'";
    let cluster = Cluster::builder(WEIR, rules).separate_networks().arg("--timeout=3s").start();
    cluster.task(0, "w", "for d in {a..p}; do mkdir $d; seq 1000 > $d/in; done").succeeds();
    let json = |command| -> Value {
        serde_json::from_str(&cluster.weir(&[command, "--json"]).succeeds()).unwrap()
    };
    let groups = json("status")["catalog"]["groups"].clone();
    let root = (0..3).find(|&node| groups[0]["nodes"][0] == cluster.name(node)).unwrap();
    let is_led_elsewhere = |row: &&Value| {
        let shard = row["shard"].as_u64();
        shard.is_some_and(|shard| groups[shard as usize + 1]["nodes"][0] != cluster.name(root))
    };
    let rows = json("ls");
    let folder = &rows.as_array().unwrap().iter().find(is_led_elsewhere).unwrap()["path"];
    let (input, node) = (format!("{}/in", folder.as_str().unwrap()), (root + 1) % 3);

    let mut reader = cluster.task(node, "r", &format!("wc -l < {input}; read -r"));
    reader.wait_for_output("1000");
    cluster.network().partition(&[node], &[root]);
    reader.send_line("");
    wait_until("its end to be logged", || {
        let steps = json("status")["steps"].clone();
        steps.as_array().unwrap().iter().any(|step| step["name"] == "r" && step["running"] == 0)
    });
    cluster.network().heal();
    let has_succeeded = reader.wait().status.success();
    cluster.wait_healthy();
    match has_succeeded {
        true => wait_until("freeing", || cluster.weir(&["ls", &input]).stdout.contains("freed")),
        false => drop(cluster.task(root, "r", &format!("cat {input}")).succeeds()),
    }
}
