//! Attempts that are moved off a silent node, or one that is far behind.

use super::*;

/// The first attempt of a match on node 3 writes a wrong output, and stays until it is told to exit 0.
const WRONG_ON_3: &str = r#"
    if [ $NODE$try = 31 ]; then echo wrong > cal/$2/$3.vis; note held; await go; else cat "$1" > cal/$2/$3.vis; fi
"#;

/// No node is ever retired.
fn cluster(rules: &str) -> Cluster {
    let rules = format!("steps.cal.retry = 'clean'\n{rules}");
    Cluster::builder(WEIR, &rules).nodes(4).arg("--timeout=10m").start()
}

fn await_slow(cluster: &Cluster, cause: &str) {
    cluster.wait_status(cause, |status| {
        let mut slow = status.more["slow"].as_array().unwrap().iter();
        slow.any(|it| it["node"] == cluster.name(3) && it["cause"] == cause)
    });
}

#[test]
fn a_silent_nodes_attempts_run_elsewhere_and_it_is_not_retired() {
    let cluster = cluster(RULES);
    let struck = calibrator(&cluster, 3, 2, WRONG_ON_3);
    ingest(&cluster, 0, "1/a 1/b");
    await_notes(&cluster, "held", 2);
    let spare = calibrator(&cluster, 1, 2, WRONG_ON_3);
    cluster.pause(3);
    assert_eq!(cluster.task(2, "image", "cat $(ls -d cal/1/*)").succeeds(), "1/a\n1/b\n");
    // The silent worker was the scout.
    ingest(&cluster, 0, "2/a 2/b");
    assert_eq!(cluster.task(2, "image", "cat $(ls -d cal/2/*)").succeeds(), "2/a\n2/b\n");
    await_slow(&cluster, "silent");
    release(&cluster, "go");
    cluster.resume(3);
    finish(&cluster, "ingest");
    assert!(exits(spare, 0).contains("4 tasks succeeded"));
    exits(struck, 0);
    assert_eq!(read(&cluster, 3, "cal/1/[ab].vis"), "1/a\n1/b\n");
}

/// Node 3 holds `0/a`, while node 1 is quick with eight other matches. Gives their workers.
fn straggling(cluster: &Cluster, before_the_peers: impl FnOnce()) -> [Running; 2] {
    let straggler = calibrator(cluster, 3, 1, WRONG_ON_3);
    ingest(cluster, 0, "0/a");
    await_notes(cluster, "held", 1);
    before_the_peers();
    let spare = calibrator(cluster, 1, 2, WRONG_ON_3);
    ingest(cluster, 0, "{1..4}/{a,b}");
    [straggler, spare]
}

#[test]
fn an_attempt_that_is_far_behind_runs_elsewhere_and_its_node_is_named() {
    let cluster = cluster(RULES);
    let workers = straggling(&cluster, || ());
    assert_eq!(cluster.task(2, "image", "cat cal/0/a.vis").succeeds(), "0/a\n");
    await_slow(&cluster, "behind");
    assert_eq!(notes(&cluster, "tries-0-a"), ["3", "1"]);
    cluster.wait_status("other leaders", |status| {
        let mut groups = status.more["catalog"]["groups"].as_array().unwrap().iter();
        groups.all(|group| group["nodes"][0] != cluster.name(3))
    });
    release(&cluster, "go");
    finish(&cluster, "ingest");
    workers.into_iter().for_each(|worker| drop(exits(worker, 0)));
    assert_eq!(read(&cluster, 3, "cal/0/a.vis"), "0/a\n");
}

#[test]
fn one_whose_output_another_task_has_streamed_stays() {
    stays_for(|cluster| cluster.task(2, "image", "exec < cal/0/a.vis; dd bs=6 count=1; cat"));
}

#[test]
fn so_does_one_that_is_streamed_by_a_worker_which_may_not_be_moved() {
    let work = "$WEIR work --step image --each 'cal/0/a.vis' -- sh -c 'exec < $0; dd bs=6 count=1; cat' {}";
    stays_for(|cluster| cluster.shell(2, work));
}

fn stays_for(read: impl FnOnce(&Cluster) -> Running) {
    let streamed = "readers = [\"image\"]\nstream = true\ncommit = \"close\"";
    let cluster = cluster(&RULES.replace("readers = [\"image\"]\ncommit = \"close\"", streamed));
    let mut reader = read(&cluster);
    let workers = straggling(&cluster, || drop(reader.wait_for_output("wrong")));
    cluster.weir(&["wait", "cal/4"]).succeeds();
    let has_moved = || (notes(&cluster, "tries-0-a").len() > 1).then_some(());
    assert_eq!(weir_testkit::poll(std::time::Duration::from_secs(6), has_moved), None);
    release(&cluster, "go");
    finish(&cluster, "ingest");
    workers.into_iter().for_each(|worker| drop(exits(worker, 0)));
    assert_eq!(reader.succeeds(), "wrong\n");
}

#[test]
fn an_attempt_behind_a_slow_link_is_moved_though_it_has_only_one_peer() {
    let rules = format!("steps.cal.retry = 'clean'\n{RULES}");
    let cluster = Cluster::builder(WEIR, &rules).nodes(4).separate_networks().start();
    // A small file gives it its peer. The large one is whole on other nodes before its attempt reads it.
    let line = r#"if [ $3 = b ]; then await go; fi; cksum < "$1" > cal/$2/$3.vis"#;
    let slow = calibrator(&cluster, 3, 1, line);
    ingest(&cluster, 0, "1/a");
    cluster.wait_state(0, "cal/1/a.vis", "committed");
    cluster.network().limit_rate(3, Some("8mbit"));
    let write = "head -c 30M /dev/urandom > big; mv big raw/1/b.vis; cksum < raw/1/b.vis";
    let sum = cluster.task(0, "ingest", write).succeeds();
    await_notes(&cluster, "tries-1-b", 1);
    let spare = calibrator(&cluster, 1, 1, line);
    release(&cluster, "go");
    assert_eq!(await_notes(&cluster, "tries-1-b", 2), ["3", "1"]);
    cluster.network().limit_rate(3, None);
    finish(&cluster, "ingest");
    [slow, spare].into_iter().for_each(|worker| drop(exits(worker, 0)));
    assert_eq!(read(&cluster, 0, "cal/1/b.vis"), sum);
}

/// A first scan's follower is moved only in its first 15 s, so all the workers are there before it starts.
#[test]
fn a_follower_that_falls_behind_is_moved_while_its_match_still_grows() {
    let cluster = cluster(RULES);
    let line = r#"
        if [ $2 = 1 ]; then await go; fi
        if [ $2$try = 21 ]; then exec < "$1"; head -c 1 > /dev/null; note held; await go; fi
        cksum < "$1" > cal/$2/$3.vis"#;
    let peers = calibrator(&cluster, 1, 5, line);
    ingest(&cluster, 0, "1/{a..e}");
    ('a'..='e').for_each(|chunk| drop(await_notes(&cluster, &format!("tries-1-{chunk}"), 1)));
    let [one, other] = [2, 3].map(|node| calibrator(&cluster, node, 1, line));
    cluster.wait_status("three workers", |status| {
        let mut steps = status.more["steps"].as_array().into_iter().flatten();
        steps.any(|step| step["name"] == "cal" && step["workers"] == 3)
    });
    let write = r#"mkdir raw/2 cal/2; exec 3> raw/2/a.vis; echo >&3
        until [ -s "$SCRATCH/held" ]; do sleep 0.02; done
        until [ -s "$SCRATCH/go" ]; do head -c 2M /dev/urandom >&3; sleep 0.1; done
        exec 3>&-; cksum < raw/2/a.vis"#;
    let writer = cluster.task(0, "ingest", write);
    let mut nodes = await_notes(&cluster, "tries-2-a", 2);
    nodes.sort();
    assert_eq!(nodes, ["2", "3"]);
    release(&cluster, "go");
    let sum = writer.succeeds();
    finish(&cluster, "ingest");
    [peers, one, other].into_iter().for_each(|worker| drop(exits(worker, 0)));
    assert_eq!(read(&cluster, 0, "cal/2/a.vis"), sum);
}
