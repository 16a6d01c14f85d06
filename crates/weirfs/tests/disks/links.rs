//! Nodes that disagree, or that one other cannot reach.

use super::*;

#[test]
fn a_node_with_another_timeout_is_refused_and_status_says_so() {
    let cluster = nodes(3).start();
    cluster.stop(2);
    let path = cluster.folder().join("cluster.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(&path, settings.replace("timeout_ms = 10000", "timeout_ms = 300000")).unwrap();
    cluster.spawn_node(2, &[]);
    wait_problem(&cluster, "disagree about the timeout");
    assert_eq!(cluster.status().nodes[2].state, "joining");
}

mod as_root {
    use super::*;

    #[test]
    fn fsync_fails_once_the_file_has_failed_though_its_nodes_lease_runs_on() {
        let cluster = nodes(7).arg("--shards=1").arg("--timeout=30s").separate_networks().start();
        let leaders = leaders(&cluster);
        let mut others = (0..7).rev().filter(|node| !leaders.contains(node));
        let (home, watcher) = (others.next().unwrap(), others.next().unwrap());
        // With no bytes, it has no second to hear the news from.
        let program = "import os\nfile = os.open('a', os.O_WRONLY | os.O_CREAT)\n\
                       input()\ntry: os.fsync(file)\nexcept OSError: print('refused')";
        let mut writer = cluster.task(home, "w", &format!("python3 -c \"{program}\""));
        cluster.wait_state(watcher, "a", "growing");
        cluster.network().reject_packets(leaders[0], home);
        cluster.wait_state(watcher, "a", "failed");
        writer.send_line("");
        assert_eq!(writer.wait().stdout, "refused\n");
    }
}
