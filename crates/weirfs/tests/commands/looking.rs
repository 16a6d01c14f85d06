use std::fs;

use serde_json::{Value, json};
use weir_testkit::{Cluster, wait_until};

use crate::*;

fn states(cluster: &Cluster) -> (bool, Vec<String>) {
    let status = cluster.status();
    (status.healthy, status.nodes.into_iter().map(|node| node.state).collect())
}

#[test]
fn status_is_unhealthy_from_the_moment_that_a_node_is_gone() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    cluster.pause(2);
    assert_eq!(
        states(&cluster),
        (false, ["up", "up", "unreachable", "up"].map(String::from).into())
    );
    assert_eq!(cluster.status().nodes[2].pid, Some(cluster.pid(2)));
    cluster.resume(2);
    cluster.wait_healthy();
    cluster.kill(0);
    let status = cluster.status();
    assert_eq!(
        (status.healthy, status.nodes[0].state.as_str(), status.nodes[0].pid),
        (false, "down", None)
    );
    assert_says(&cluster.weir(&["status"]).succeeds(), &["NOT healthy", "n1: down"]);
}

#[test]
fn status_answers_without_a_quorum_and_without_any_node() {
    let cluster = night();
    cluster.pause(1);
    cluster.kill(0);
    let status = cluster.status();
    assert_eq!((status.healthy, &status.more["catalog"]["complete"]), (false, &json!(false)));
    cluster.kill_together(&[1, 2]);
    assert_eq!(states(&cluster), (false, vec!["down".to_owned(); 3]));
    assert_says(&cluster.weir(&["ls"]).fails(), &["weir up"]);
}

#[test]
fn status_and_ls_show_each_state() {
    let cluster = night();
    cluster
        .task(
            0,
            "calibrate",
            "mkdir -p cal/1 raw/1 raw/2; echo good > raw/2/whole.vis; echo bad > cal/1/a.vis; exit 1",
        )
        .fails();
    let _writer = cluster.task(1, "ingest", "exec > raw/1/a.vis; echo 12345; read -r");
    cluster.wait_safe_bytes(0, "raw/1/a.vis", 6);
    let files = cluster.wait_healthy().files;
    assert_eq!(
        (files.growing, files.committed, files.failed, files.under_replicated),
        (1, 1, 1, 0)
    );

    let ls = |path: &str| {
        serde_json::from_str::<Value>(&cluster.weir(&["ls", "--json", path]).succeeds()).unwrap()
    };
    let growing =
        json!([{ "path": "raw/1/a.vis", "state": "growing", "bytes": 6, "nodes": ["n2"] }]);
    wait_until("the size so far", || ls("raw/1") == growing);
    let whole = ls(cluster.path(2, "raw/2/whole.vis").to_str().unwrap());
    assert_eq!((&whole[0]["bytes"], whole[0]["nodes"].as_array().unwrap().len()), (&json!(5), 2));
    assert_eq!(ls("cal/1/a.vis")[0]["state"], "failed");
    assert_says(&cluster.weir(&["ls"]).succeeds(), &["cal/1/a.vis", "raw/1/a.vis", "whole"]);
    assert_says(&cluster.shell(0, r#"cd raw; "$WEIR" ls 1"#).succeeds(), &["raw/1/a.vis"]);
    assert_says(&cluster.weir(&["ls", "nothing"]).fails(), &["nothing does not exist"]);
}

#[test]
fn a_directory_can_be_traced_to_the_nodes_of_its_shard() {
    let cluster = night();
    cluster.shell(0, "mkdir -p cal/1").succeeds();
    let listed: Value =
        serde_json::from_str(&cluster.weir(&["ls", "--json", "cal"]).succeeds()).unwrap();
    for name in ["root".into(), format!("shard {}", listed[0]["shard"])] {
        cluster.wait_status("three replicas", |status| {
            let groups = status.more["catalog"]["groups"].as_array().unwrap();
            groups
                .iter()
                .any(|group| group["name"] == name && group["nodes"].as_array().unwrap().len() == 3)
        });
    }
}

#[test]
fn names_cannot_drive_the_terminal() {
    let cluster = night();
    let name = "cal/1/\x1b[2J\nx.vis";
    let task = cluster.task(
        0,
        "calibrate",
        r"mkdir -p cal/1; echo a > $'\e[2Jgood'; echo b > $'cal/1/\e[2J\nx.vis'; exit 1",
    );
    let mut said = task.fails();
    for words in [
        &["ls"][..],
        &["status"],
        &["why", name],
        &["why", "cal/1"],
        &["wait", name],
        &["top"],
        &["check", "pipeline.toml", name],
    ] {
        let command = cluster.weir(words);
        assert_says(&format!("{}{}", command.stdout, command.stderr), &[r"[2J\nx.vis"]);
        said += &(command.stdout + &command.stderr);
    }
    assert!(!(said + &cluster.logs()).contains('\x1b'));
}

#[test]
fn wait_ends_with_the_commit_even_if_nodes_die_meanwhile() {
    let cluster = Cluster::builder(WEIR, NIGHT).nodes(5).start();
    // Each asks a node of its own choice.
    let mut waits: Vec<_> = (0..8).map(|_| cluster.spawn_weir(&["wait", "raw/1/a.vis"])).collect();
    let mut writer =
        cluster.task(0, "ingest", "mkdir -p raw/1; exec > raw/1/a.vis; echo a; read -r");
    cluster.wait_state(1, "raw/1/a.vis", "growing");
    waits[0].assert_blocked();
    cluster.kill_together(&[3, 4]);
    assert_says(
        &cluster.weir(&["wait", "--timeout", "0.2", "raw/1/a.vis"]).fails(),
        &["timed out"],
    );
    assert!(waits.iter_mut().all(|wait| wait.is_running()));
    writer.send_line("");
    waits.into_iter().for_each(|wait| drop(wait.succeeds()));
}

#[test]
fn wait_fails_with_the_files_cause() {
    let cluster = night();
    let wait = cluster.spawn_weir(&["wait", "cal/1/a.vis"]);
    cluster.task(0, "calibrate", "mkdir -p cal/1; echo b > cal/1/a.vis; exit 9").fails();
    wait.fails_with("status 9");
}

#[test]
fn top_shows_rates_lag_scans_and_waits() {
    let cluster = night();
    cluster.task(0, "calibrate", "mkdir -p cal/1 raw/1; echo > cal/1/a.vis").succeeds();
    let _writer = cluster.task(
        1,
        "ingest",
        "while :; do head -c 64K /dev/zero; sleep 0.02; done > raw/1/a.vis",
    );
    let _reader = cluster.task(2, "image", "ls cal/1");
    wait_until("a full screen", || {
        let screen = cluster.weir(&["top", "--interval", "300ms"]).succeeds();
        let row =
            |name: &str| screen.lines().find(|line| line.starts_with(name)).unwrap_or_default();
        row("ingest").contains("iB/s")
            && row("calibrate").ends_with("iB")
            && row("cal/1").contains("1 of 3")
            && row("image (pid").contains("on n3")
    });
}

#[test]
fn check_shows_rules_and_points_at_mistakes() {
    let sandbox = sandbox();
    fs::write(sandbox.root().join("night.toml"), NIGHT).unwrap();
    fs::write(sandbox.root().join("bad.toml"), NIGHT.replace("stream ", "strem ")).unwrap();
    let said = weir(&sandbox, "check night.toml ./raw/1/a.vis cal/7 other").succeeds();
    assert_says(
        &said,
        &[
            "raw/1/a.vis: raw/*/*.vis: commits on close",
            "cal/7: cal/*/: fires at 3",
            "other: no rule",
        ],
    );
    assert_says(&weir(&sandbox, "check bad.toml").fails(), &["bad.toml:7", "stream"]);
    assert_says(&weir(&sandbox, "check --schema").succeeds(), &["\"$schema\""]);
}

#[test]
fn completions_and_man_pages_cover_the_commands() {
    let sandbox = sandbox();
    fs::write(sandbox.root().join("weir.bash"), weir(&sandbox, "completions bash").succeeds())
        .unwrap();
    let mut bash = sandbox.command("bash");
    bash.args([
        "-c",
        ". weir.bash; COMP_WORDS=(weir sal); COMP_CWORD=1; _weir weir sal weir; echo $COMPREPLY",
    ]);
    assert_eq!(weir_testkit::Running::spawn(&sandbox, bash).succeeds(), "salvage\n");
    weir(&sandbox, "man pages").succeeds();
    assert_says(
        &fs::read_to_string(sandbox.root().join("pages/weir-up.1")).unwrap(),
        &[".TH", r"\-\-memory"],
    );
}

#[test]
fn doctor_times_peers_and_fails_for_one_that_is_silent() {
    let cluster = night();
    assert_says(
        &cluster.weir(&["doctor"]).succeeds(),
        &["FUSE", "spill speed", "peer n3: greets in"],
    );
    cluster.pause(2);
    let doctor = cluster.weir(&["doctor"]);
    assert_says(&doctor.stdout, &["FAIL  peer n3", "firewalls"]);
    doctor.fails();
}

#[test]
fn ls_outlasts_directories_that_are_removed_meanwhile() {
    let cluster = Cluster::start(WEIR, "");
    let churn = "mkdir -p kept/{1..40}; echo started; while :; do mkdir d{1..9}; rmdir d?; done";
    let mut churn = cluster.shell(0, churn);
    churn.wait_for_output("started");
    for _ in 0..40 {
        assert_eq!(cluster.weir(&["ls"]).succeeds().matches(" kept/").count(), 40);
    }
}

#[test]
fn a_wait_of_no_time_says_whether_a_file_is_committed_now() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "any", "echo > a").succeeds();
    cluster.weir(&["wait", "--timeout=0", "a"]).succeeds();
    cluster.weir(&["wait", "--timeout=0", "b"]).fails();
}
