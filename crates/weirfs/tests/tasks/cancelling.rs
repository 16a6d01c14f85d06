//! `weir tasks` and `weir cancel`.

use serde_json::{Value, json};

use crate::*;

const RULES: &str = r#"steps.w.time_limit = "1h"
    files = [{ path = "out*", writer = "w", readers = ["r"], commit = "close" }]"#;
const CANCELLED: &str = "was cancelled with `weir cancel`";

fn tasks(cluster: &Cluster) -> Vec<Value> {
    serde_json::from_str(&cluster.weir(&["tasks", "--json"]).succeeds()).unwrap()
}

/// Has half of `out-ID` open, and would commit that when it is signalled.
fn hung(cluster: &Cluster, node: usize, id: &str) -> Running {
    let line = format!(
        "trap 'exec 3>&- || :; exit 0' TERM; exec 3> out-{id}; echo half >&3; cd /; echo paused
        while :; do sleep 0.05 3>&-; done"
    );
    paused(named(cluster, node, "w", id, &line))
}

#[test]
fn tasks_are_listed_with_their_files_and_waits_and_only_the_chosen_are_cancelled() {
    let cluster = Cluster::start(WEIR, RULES);
    assert!(tasks(&cluster).is_empty());
    named(&cluster, 2, "w", "bad\n\x1b", "exec > out-bad; echo half; exit 3").fails();
    let writer = hung(&cluster, 0, "a");
    let spared = paused(named(&cluster, 0, "w", "b", &format!("{PAUSE}; echo whole > out-b")));
    let reader = named(&cluster, 1, "r", "a", "cat out-a");
    let listed = weir_testkit::wait_for("the reader's wait", || {
        Some(tasks(&cluster)).filter(|it| it.len() == 4 && it[3]["waits"][0]["for"] == "commit")
    });
    let gist = |it: &Value| json!([it["task"], it["node"], it["state"], it["files"]]);
    let expected = json!([
        ["bad\n\x1b", "n3", "failed", ["out-bad"]],
        ["a", "n1", "running", ["out-a"]],
        ["b", "n1", "running", []],
        ["a", "n2", "waiting", []],
    ]);
    assert_eq!(Value::from_iter(listed.iter().map(gist)), expected);
    assert_eq!(listed[3]["waits"][0]["path"], "out-a");
    assert!(listed[1]["seconds_left"].is_number() && listed[3]["seconds_left"].is_null());
    let table = cluster.weir(&["tasks"]).succeeds();
    assert!(table.lines().count() == 5 && !table.contains('\x1b'), "{table}");
    assert!(table.contains("for the commit of out-a") && table.contains("status 3"), "{table}");

    let number = listed[1]["number"].to_string();
    assert!(cluster.weir(&["cancel"]).fails().contains("required"));
    assert!(cluster.weir(&["cancel", &number, "999999"]).fails().contains("number 999999"));
    assert!(cluster.weir(&["cancel", "--step=w", "--node=n2"]).fails().contains("no running task"));
    let said = cluster.weir(&["cancel", "--step=w", "--task=a"]).succeeds();
    assert_eq!(said, format!("Cancelled task {number} (a) of w on n1\n"));
    writer.fails_with(CANCELLED);
    reader.fails_with(EIO);
    resumed(spared).succeeds();
    assert_eq!(tasks(&cluster)[1]["cause"], format!("it {CANCELLED}"));
}

#[test]
fn a_task_whose_weir_run_is_paused_is_fenced_all_the_same() {
    let cluster = Cluster::start(WEIR, RULES);
    let task = hung(&cluster, 0, "a");
    task.signal(weir_testkit::Signal::STOP);
    cluster.weir(&["cancel", "--node=n1"]).succeeds();
    cluster.task(1, "r", "cat out-a").fails_with(EIO);
    named(&cluster, 1, "w", "a", "echo whole > out-a").succeeds();
    task.signal(weir_testkit::Signal::CONT);
    task.fails_with(CANCELLED);
    assert_eq!(cluster.task(2, "r", "cat out-a").succeeds(), "whole\n");
}

#[test]
fn a_silent_node_is_named_and_its_tasks_are_not_said_to_be_cancelled() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(7).arg("--timeout=120s").start();
    let [near, far] = [(0, "a"), (6, "b")].map(|(node, id)| hung(&cluster, node, id));
    cluster.pause(6);
    cluster.wait_status("the catalog", |status| status.more["catalog"]["complete"] == true);
    let cancelled = cluster.spawn_weir(&["cancel", "--step=w"]).fails_with("on n7 are left out");
    assert!(cancelled.stdout.contains("(a)") && !cancelled.stdout.contains("(b)"), "{cancelled}");
    near.fails_with(CANCELLED);
    cluster.resume(6);
    wait_until("its node to answer", || tasks(&cluster).len() == 2);
    cluster.weir(&["cancel", "--step=w"]).succeeds();
    far.fails_with(CANCELLED);
}

#[test]
fn tasks_that_end_as_they_are_cancelled_get_one_verdict() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = |id| format!("{PAUSE}; sleep 0.{id:02}; echo {id} > out-{id}");
    let start = |id: usize| named(&cluster, id % 3, "w", &id.to_string(), &line(id));
    let started = Vec::from_iter((0..24).map(start).map(paused));
    let running = Vec::from_iter(started.into_iter().map(resumed));
    let said = cluster.weir(&["cancel", "--step=w"]);
    for (id, task) in running.into_iter().enumerate() {
        let has_succeeded = task.wait().status.success();
        assert_ne!(has_succeeded, said.stdout.contains(&format!("({id})")), "{id}: {said}");
        if has_succeeded {
            assert_eq!(
                cluster.task(0, "r", &format!("cat out-{id}")).succeeds(),
                format!("{id}\n")
            );
        }
    }
}

/// Pauses the majority of a shard, but not that of the root group, nor node 0. Gives the paused nodes.
fn hold_up_a_shard(cluster: &Cluster) -> Vec<usize> {
    let groups = cluster.wait_healthy().more["catalog"]["groups"].as_array().unwrap().clone();
    let is_held_up = |group: &Value, paused: &[usize]| {
        let voters = group["nodes"].as_array().unwrap();
        2 * paused.iter().filter(|&&it| voters.contains(&cluster.name(it).into())).count()
            > voters.len()
    };
    let nodes = cluster.node_count();
    let paused = (0..1 << nodes)
        .map(|bits| Vec::from_iter((1..nodes).filter(|node| bits >> node & 1 == 1)))
        .find(|it| !is_held_up(&groups[0], it) && groups.iter().any(|group| is_held_up(group, it)))
        .expect("a shard with voters of its own");
    paused.iter().for_each(|&node| cluster.pause(node));
    paused
}

#[test]
fn a_cancel_is_too_late_for_a_task_whose_files_are_committing() {
    let builder = Cluster::builder(WEIR, r#"files = [{ path = "*/out", writer = "w" }]"#);
    let cluster = builder.nodes(7).arg("--timeout=120s").start();
    // Enough directories that each shard has one.
    let line = format!("mkdir {{1..200}}; echo whole | tee {{1..200}}/out; cd /; {PAUSE}");
    let task = paused(named(&cluster, 0, "w", "a", &line));
    let held_up = hold_up_a_shard(&cluster);
    let task = resumed(task);
    wait_until("its exit", || cluster.weir(&["tasks"]).stdout.contains("end to be logged"));
    let cancel = weir_testkit::wait_for("a cancel to reach the node", || {
        let said = cluster.weir(&["cancel", "--node=n1"]);
        cluster.logs().contains("the operator cancels").then_some(said)
    });
    held_up.into_iter().for_each(|node| cluster.resume(node));
    assert_eq!(cluster.task(1, "r", "cat */out").succeeds(), "whole\n".repeat(200));
    task.succeeds();
    assert!(!cancel.status.success() && cancel.stderr.contains("had already exited 0"), "{cancel}");
}

#[test]
fn a_task_that_was_fed_fails_its_file_while_the_root_group_is_away() {
    let rules = r#"files = [{ path = "out", writer = "w" }]"#;
    let cluster = Cluster::builder(WEIR, rules).arg("--timeout=120s").start();
    // The sleep lets `weir run` hear of the line before the exit.
    let task = paused(cluster.task(0, "w", &format!("echo half > out; {PAUSE}; sleep 1; exit 3")));
    (1..3).for_each(|node| cluster.pause(node));
    let task = resumed(task);
    wait_until("its file to fail", || cluster.logs().contains("has failed: its task exited"));
    (1..3).for_each(|node| cluster.resume(node));
    task.fails();
}

#[test]
fn a_task_that_exits_before_it_is_logged_as_overdue_commits_nothing() {
    let rules = r#"files = [{ path = "out", writer = "w" }]"#;
    let cluster = Cluster::builder(WEIR, rules).arg("--timeout=120s").start();
    let task = paused(cluster.task(0, "w", &format!("trap '' TERM; echo whole > out; {PAUSE}")));
    apply(&cluster, &format!("steps.w.time_limit = 2\n{rules}"));
    (1..3).for_each(|node| cluster.pause(node));
    wait_until("its limit", || cluster.logs().contains("ran longer than"));
    let task = resumed(task);
    wait_until("its file to fail", || cluster.logs().contains("has failed: its task ran longer"));
    (1..3).for_each(|node| cluster.resume(node));
    task.fails_with("time_limit");
    cluster.task(1, "r", "cat out").fails_with(EIO);
}
