//! The oldest unfired scan, and a night that cannot go on, in status and the metrics.

use std::time::Instant;

use serde_json::{Value, json};
use weir_testkit::{Cluster, Signal, wait_for, wait_until};

use crate::servers::{own_loopback, scrape};
use crate::{WEIR, assert_says};

const RULES: &str = r#"
    files = [{ path = "cal/*/*", writer = "cal", readers = ["image"] }]
    directories = [{ path = "cal/*", writer = "cal", readers = ["image"], commit = { files = 3, matching = "*" } }]"#;

fn write(cluster: &Cluster, scan: &str, chunks: &str) {
    cluster
        .task(0, "cal", &format!("mkdir -p cal/{scan}; cd cal/{scan}; echo | tee {chunks}"))
        .succeeds();
}

/// The oldest unfired scan, and why the night cannot go on.
fn night(cluster: &Cluster) -> (Value, String) {
    let status = wait_for("the catalog", || {
        let status: Value = cluster.weir(&["status", "--json"]).succeeds().parse().unwrap();
        Some(status).filter(|it| it["catalog"]["complete"] == true)
    });
    let problems = status["problems"].as_array().unwrap().iter().filter_map(Value::as_str);
    (status["oldest_unfired"].clone(), problems.filter(|it| it.contains("cannot go on")).collect())
}

#[test]
fn the_oldest_scan_keeps_its_age_through_a_nodes_death_and_a_restart() {
    let ip = own_loopback();
    let cluster =
        Cluster::builder(WEIR, RULES).nodes(4).arg(&format!("--metrics={ip}:9744")).start();
    let await_metrics = |lines: &[&str]| {
        wait_until("the metrics", || {
            let page = scrape(&format!("{ip}:9744"));
            lines.iter().all(|line| page.contains(&format!("\nweir_cluster_{line}")))
        })
    };
    assert_eq!(night(&cluster), (Value::Null, String::new()));
    let before = Instant::now();
    write(&cluster, "z", "a");
    let after = Instant::now();
    // More than the shards name.
    cluster
        .task(0, "cal", "mkdir cal/{1..150}; for s in {1..150}; do echo > cal/$s/a; done")
        .succeeds();
    let mut lost = cluster.task(3, "cal", "echo > cal/z/b; echo paused; read -r");
    lost.wait_for_output("paused");
    let assert_oldest = |growing: u64, failed: u64| {
        let (least, (scan, holdup)) = (after.elapsed(), night(&cluster));
        let gist = json!([scan["path"], scan["missing"], scan["growing"], scan["failed"]]);
        assert_eq!(gist, json!(["cal/z", 1, growing, failed]));
        // File times go by a coarse clock.
        let possible = least.as_secs_f64() - 0.05..before.elapsed().as_secs_f64() + 0.05;
        assert!(possible.contains(&scan["seconds"].as_f64().unwrap()), "{scan} {possible:?}");
        holdup
    };
    cluster.wait_state(0, "cal/z/b", "growing");
    assert_eq!(assert_oldest(1, 0), "");
    assert_says(
        &cluster.weir(&["status"]).succeeds(),
        &["cal/z has waited", "1 missing, 1 growing"],
    );
    await_metrics(&["night_stuck 0", r#"oldest_unfired_lacking_files{state="growing"} 1"#]);

    cluster.kill(3);
    cluster.wait_state(0, "cal/z/b", "failed");
    assert_says(&assert_oldest(0, 1), &["1 failed, and no worker will write", "weir why cal/z"]);
    await_metrics(&["night_stuck 1", r#"oldest_unfired_lacking_files{state="failed"} 1"#]);
    cluster.restart();
    cluster.wait_healthy();
    cluster.down();
    cluster.restart();
    assert_oldest(0, 1);
    write(&cluster, "z", "b c");
    assert_eq!(night(&cluster).0["path"], "cal/1");
}

#[test]
fn a_scan_is_stuck_once_nothing_will_write_what_it_lacks() {
    let cluster = Cluster::start(WEIR, RULES);
    write(&cluster, "1", "a b");
    assert_eq!(night(&cluster).1, "");
    let top = cluster.weir(&["top", "--interval=300ms"]).succeeds();
    let words = Vec::from_iter(top.split_whitespace()).join(" ");
    assert_says(&words, &["GROWING FAILED MISSING AGE cal/1", "2 of 3 0 0 1 "]);
    cluster.task(1, "cal", "exit 1").fails();
    assert_says(&night(&cluster).1, &["1 missing, and step cal has a failed task"]);
    cluster.weir(&["finish", "cal"]).succeeds();
    assert_says(&night(&cluster).1, &["1 missing, and step cal has ended"]);
    cluster.weir(&["expect", "cal/1", "--files=2"]).succeeds();
    assert_eq!(night(&cluster), (Value::Null, String::new()));
}

#[test]
fn a_step_whose_last_worker_has_gone_is_a_problem_until_another_comes() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "echo > raw").succeeds();
    let work = || cluster.spawn_weir(&["work", "--step=cal", "--each=raw*", "--", "true"]);
    let worker = work();
    cluster.wait_status("a success", |status| status.more["steps"][0]["succeeded"] == 1);
    assert_eq!(night(&cluster).1, "");
    worker.signal(Signal::KILL);
    wait_until("the problem", || night(&cluster).1.contains("step cal has no worker left"));
    let _next = work();
    wait_until("its end", || night(&cluster).1.is_empty());
}

#[test]
fn only_a_step_that_feeds_a_scan_can_hold_it_up() {
    let feeds = r#"files = [{ path = "sky", writer = "dish", readers = ["ingest", "plot"] },
        { path = "raw", writer = "ingest", readers = ["cal"] },"#;
    let cluster = Cluster::start(WEIR, &RULES.replacen("files = [", feeds, 1));
    write(&cluster, "1", "a");
    for step in ["plot", "by-hand", "image"] {
        cluster.task(1, step, "exit 1").fails();
        assert_eq!(night(&cluster).1, "");
    }
    cluster.task(1, "dish", "exit 1").fails();
    assert_says(&night(&cluster).1, &["step dish has a failed task"]);
}

#[test]
fn a_scan_is_not_stuck_while_all_that_has_failed_is_being_run_again() {
    let cluster = Cluster::start(WEIR, RULES);
    write(&cluster, "1", "a");
    let started = |line| {
        let mut task = cluster.task(1, "cal", line);
        task.wait_for_output("begun");
        task
    };
    let fail = |mut task: weir_testkit::Running| {
        task.send_line("");
        task.fails();
        assert_says(&night(&cluster).1, &["no worker will write the failed ones"]);
    };
    let _other = started("echo begun; read -r");
    let line = "echo begun; read -r; echo > cal/1/b; exit 1";
    fail(started(line));
    let retry = started(line);
    assert_eq!(night(&cluster).1, "");
    fail(retry);
}
