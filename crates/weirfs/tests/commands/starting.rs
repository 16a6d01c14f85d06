//! Servers and tasks start, and start again, however they were stopped.

use weir_testkit::{Signal, wait_until};

use crate::*;

#[test]
fn a_mount_that_was_given_with_a_slash_starts_again() {
    let net = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
    let line = format!(
        "weir init --host {net}.1,{net}.2,{net}.3 --mount $PWD/place/ --memory 64MiB
         weir up --node n1; weir down || true; weir up --node n1"
    );
    bash(&sandbox(), &line).succeeds();
}

#[test]
fn new_rules_that_cannot_be_put_in_force_are_not_dropped_in_silence() {
    let cluster = Cluster::start(WEIR, "");
    cluster.weir(&["down"]).succeeds();
    let rules = cluster.scratch().join("new.toml");
    std::fs::write(&rules, "[[files]]\npath = 'a'\nsave_to = 'results'").unwrap();
    let up = |node| cluster.weir(&["up", "--node", node, "--pipeline", rules.to_str().unwrap()]);
    assert_says(&up("n1").fails(), &["the new rules are not in force"]);
    assert_says(&up("n1").fails(), &["the new rules are not in force"]);
    cluster.weir(&["up", "--node", "n2"]).succeeds();
    assert_says(&up("n3").succeeds(), &["The new rules are in force"]);
    let copy = std::fs::read_to_string(cluster.folder().join("pipeline.toml")).unwrap();
    assert_says(&copy, &["save_to"]);
}

#[test]
fn a_step_that_is_abbreviated_or_spelt_out_is_pointed_out() {
    let cluster = Cluster::start(WEIR, "[steps.img]\n[steps.stage1]");
    for slip in ["Img", "im", "img2", "imaging"] {
        assert_says(&cluster.task(0, slip, "true").wait().stderr, &["did you mean img?"]);
    }
    assert_eq!(cluster.task(0, "stage2", "true").wait().stderr, "");
}

#[test]
fn a_task_gets_whichever_signal_a_scheduler_warns_with() {
    let cluster = Cluster::start(WEIR, "");
    for signal in ["XCPU", "URG", "RTMIN", "PWR"] {
        let line = format!("trap 'exit 0' {signal}; echo ready; while :; do sleep 0.05; done");
        let mut task = cluster.task(0, "s", &line);
        task.wait_for_output("ready");
        cluster.shell(0, &format!("kill -{signal} {}", task.pid())).succeeds();
        task.succeeds();
    }
}

/// Starts to drain the fourth node, and returns once that has closed its mount and waits for the
/// folder's lock.
fn held_drain(cluster: &Cluster, flags: &[&str]) -> (Running, std::fs::File) {
    let lock = std::fs::File::open(cluster.folder().join("lock")).unwrap();
    lock.lock().unwrap();
    let drain = cluster.spawn_weir(&[&["drain", "n4"], flags].concat());
    wait_until("the drain to wait for the folder", || {
        let waiter = format!("WRITE {} ", drain.pid());
        std::fs::read_to_string("/proc/locks").unwrap().contains(&waiter)
    });
    assert!(cluster.mount(3).is_symlink());
    (drain, lock)
}

#[test]
fn a_task_whose_mount_goes_has_failed() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    cluster.task(0, "s", "echo >input").succeeds();
    let mut task =
        cluster.task(3, "s", r#"cd /; echo ready; read -r; cat "$WEIR_MOUNT/input" || true"#);
    task.wait_for_output("ready");
    let _held = held_drain(&cluster, &["--force"]);
    task.send_line("");
    task.fails_with("lost its node's mount");
}

#[test]
fn up_names_an_interrupted_drain() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let (drain, lock) = held_drain(&cluster, &[]);
    drain.signal(Signal::KILL);
    drain.wait();
    drop(lock);
    assert_says(&cluster.weir(&["up"]).fails(), &["run `weir drain` again"]);
    cluster.weir(&["drain", "n4"]).succeeds();
    assert_eq!(cluster.wait_healthy().nodes.len(), 3);
}

#[test]
fn a_node_that_is_started_as_its_drain_ends_leaves_no_member_behind() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let (drain, lock) = held_drain(&cluster, &[]);
    // This is what a `weir up` that holds the folder's lock does.
    cluster.kill(3);
    cluster.spawn_node(3, &[]);
    cluster.wait_up(3);
    drop(lock);
    drain.succeeds();
    assert_eq!(cluster.wait_healthy().nodes.len(), 3);
}

#[test]
fn the_servers_of_a_user_who_lingers_leave_the_login() {
    let line = r#"mkdir bin; export PATH=$PWD/bin:$PATH XDG_SESSION_ID=1
        printf '#!/bin/sh\necho Linger=$LINGER\n' >bin/loginctl
        printf '#!/bin/sh\necho "$@" >>%s/scopes\nshift 5; exec "$@"\n' "$PWD" >bin/systemd-run
        chmod +x bin/*
        LINGER=no up; test ! -e scopes; weir down >&2
        LINGER=yes up; grep -c '^--user --scope .* node ' scopes"#;
    assert_eq!(bash(&sandbox(), line).succeeds(), "3\n");
}

#[test]
fn the_snakemake_example_runs_again_after_a_failure() {
    let line = format!(
        r#"mkdir bin broken; ln -s "$WEIR" bin/weir; export PATH=$PWD/bin:$PATH HOME=$PWD
        night() {{ snakemake --snakefile {}/../../examples/snakemake/Snakefile --cores 12 >&2; }}
        printf '#!/bin/sh\ncat >/dev/null; exit 1\n' >broken/gunzip; chmod +x broken/gunzip
        ! PATH=$PWD/broken:$PATH night || exit
        test ! -e done; night; ls results | wc -l"#,
        env!("CARGO_MANIFEST_DIR")
    );
    assert_eq!(bash(&sandbox(), &line).succeeds(), "4\n");
}

/// A `weir down` that is killed leaves its servers so.
#[test]
fn up_starts_a_node_again_that_is_still_stopping() {
    // A record that takes no more holds the server up for a moment, after its mount has gone.
    let line = r#"mkdir -p .weir/logs; record=.weir/logs/n1.record; mkfifo $record; up
        server=$(weir status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')
        dd if=/dev/zero of=$record bs=1 oflag=nonblock || true; rm $record
        kill $server; until test -L .weir/mnt/n1; do sleep 0.01; done
        up; weir run --node n1 --step s -- true"#;
    bash(&sandbox(), line).succeeds();
}
