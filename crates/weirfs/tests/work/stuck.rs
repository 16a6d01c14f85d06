//! Attempts that hang.

use super::*;

const HANG: &str = "exec > cal/$2/$3.vis; echo wrong; note held; sleep 600";

/// Only once the attempts hang, so that no slow start is taken for that.
fn limit_time(cluster: &Cluster, keys: &str) {
    let rules = format!("steps.cal = {{ {keys} }}\n{RULES}");
    std::fs::write(cluster.root().join("new.toml"), rules).unwrap();
    cluster.weir(&["apply", "new.toml"]).succeeds();
}

fn hangs_at_first(cluster: &Cluster, node: usize) -> Running {
    calibrator(cluster, node, 1, &format!("if [ $3$try = a1 ]; then {HANG}; fi; {COPY}"))
}

#[test]
fn an_overdue_attempt_is_run_again_though_the_root_groups_leader_dies() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(5).start();
    let leader = cluster.status().more["catalog"]["groups"][0]["nodes"][0].clone();
    let leader = (0..5).find(|&node| leader == cluster.name(node)).unwrap();
    let node = (leader + 1) % 5;
    let worker = hangs_at_first(&cluster, node);
    ingest(&cluster, node, "1/a 1/b");
    finish(&cluster, "ingest");
    let image = cluster.task(node, "image", "cat cal/1/*");
    await_notes(&cluster, "held", 1);
    limit_time(&cluster, "time_limit = 5");
    cluster.kill(leader);
    assert_eq!(image.succeeds(), "1/a\n1/b\n");
    let said = exits(worker, 0);
    assert!(said.contains("time_limit of 5s") && said.contains("2 tasks succeeded"), "{said}");
}

#[test]
fn a_cancelled_attempt_is_run_again() {
    let cluster = start("");
    let worker = hangs_at_first(&cluster, 0);
    ingest(&cluster, 1, "1/a 1/b");
    finish(&cluster, "ingest");
    await_notes(&cluster, "held", 1);
    cluster.weir(&["cancel", "--task=raw/1/a.vis"]).succeeds();
    assert!(exits(worker, 0).contains("2 tasks succeeded"));
    assert_eq!(read(&cluster, 2, "cal/1/*"), "1/a\n1/b\n");
}

#[test]
fn a_match_that_always_hangs_is_given_up() {
    let cluster = start("");
    let worker = calibrator(&cluster, 0, 1, HANG);
    ingest(&cluster, 1, "1/a");
    finish(&cluster, "ingest");
    await_notes(&cluster, "held", 1);
    limit_time(&cluster, "time_limit = 0.5, attempts = 2");
    let said = exits(worker, 1);
    let cause = said.lines().find(|line| line.contains("gave up raw/1/a.vis")).expect(&said);
    assert!(cause.contains("time_limit"), "{said}");
    assert_eq!(said.matches("the task for raw/1/a.vis has failed").count(), 2, "{said}");
    cluster.wait_state(1, "cal/1/a.vis", "failed");
}

#[test]
fn a_step_that_is_finished_and_cancelled_runs_nothing_again() {
    let cluster = start("");
    let worker = calibrator(&cluster, 0, 1, HANG);
    ingest(&cluster, 1, "1/a");
    await_notes(&cluster, "held", 1);
    cluster.weir(&["finish", "--failed", "cal"]).succeeds();
    cluster.weir(&["cancel", "--step=cal"]).succeeds();
    exits(worker, 1);
    assert_eq!(notes(&cluster, "tries-1-a").len(), 1);
}

/// Each first attempt writes a wrong output, and exits 0 when it is signalled.
#[test]
fn a_busy_night_of_overdue_and_cancelled_attempts_loses_a_node() {
    let rules = format!("steps.cal = {{ time_limit = 2, attempts = 20 }}\n{RULES}");
    let cluster = Cluster::builder(WEIR, &rules).nodes(4).start();
    let line = format!("if [ $try = 1 ]; then trap 'exit 0' TERM; {HANG} & wait; fi; {COPY}");
    let [workers @ .., lost] = [0, 1, 2, 3].map(|node| calibrator(&cluster, node, 4, &line));
    ingest(&cluster, 0, "{10..29}/{a,b}");
    await_notes(&cluster, "held", 4);
    // It fails if an attempt succeeds first.
    cluster.weir(&["cancel", "--step=cal"]);
    cluster.kill(3);
    exits(lost, 125);
    finish(&cluster, "ingest");
    for worker in workers {
        assert!(exits(worker, 0).contains("40 tasks succeeded, 0 given up"));
    }
    let whole = String::from_iter((10..30).map(|scan| format!("{scan}/a\n{scan}/b\n")));
    assert_eq!(read(&cluster, 1, "cal/*/*.vis"), whole);
}
