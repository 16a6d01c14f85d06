//! Nothing that cannot be undone rests on a view that trails the log.

mod as_root {
    use std::collections::BTreeSet;

    use crate::*;

    const RULES: &str = r#"
    files = [{ path = "raw*/*", keep = { until = "cal{1}/{2}", any_version = true } }, { path = "cal*/*", writer = "cal" }, { path = "cal*/chunk", writer = "flagger" }]
    directories = [{ path = "scan*", commit = { after = ["cal{1}/chunk"] } }]"#;

    /// Two nodes other than the first that lead shards, or failing that any two.
    fn two_leaders(cluster: &Cluster) -> Vec<usize> {
        let status = cluster.status();
        let groups = status.more["catalog"]["groups"].as_array().unwrap();
        let node = |name: &str| (0..cluster.node_count()).find(|&node| cluster.name(node) == name);
        let leaders = groups.iter().skip(1).filter_map(|group| node(group["nodes"][0].as_str()?));
        let leaders = BTreeSet::from_iter(leaders.filter(|&node| node > 0));
        let others = (1..cluster.node_count()).filter(|node| !leaders.contains(node));
        leaders.iter().copied().chain(others).take(2).collect()
    }

    #[test]
    fn a_view_that_is_cut_off_frees_and_fires_nothing() {
        let cluster = Cluster::builder(WEIR, RULES).nodes(5).separate_networks().start();
        let each = |line: &str| format!("for i in {{1..32}}; do {line}; done");
        let night = each("mkdir raw$i cal$i scan$i; echo old > raw$i/chunk; echo > cal$i/chunk");
        cluster.task(0, "w", &night).succeeds();
        wait_until("the first night's files to be freed", || {
            cluster.status().files.more["freed"] == 32
        });
        let clear = format!("{PAUSE}; rm cal*/chunk; rmdir scan*; mkdir scan{{1..32}}");
        let next =
            paused(cluster.task(0, "w", &format!("{clear}; {}", each("echo new > raw$i/chunk"))));
        let leaders = two_leaders(&cluster);
        cluster.network().partition(&leaders[..1], &leaders[1..]);
        resumed(next).succeeds();
        cluster.network().heal();
        cluster.wait_healthy();
        assert_eq!(cluster.task(0, "r", "cat raw*/chunk").succeeds(), "new\n".repeat(32));
        cluster.task(0, "w", &each("echo > scan$i/late")).succeeds();
    }
}
