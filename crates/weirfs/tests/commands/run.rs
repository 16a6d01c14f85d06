use weir_testkit::{Cluster, Signal, wait_until};

use crate::*;

fn step_count(cluster: &Cluster, step: &str, field: &str) -> u64 {
    let steps = cluster.status().more["steps"].as_array().cloned().unwrap_or_default();
    steps
        .iter()
        .find(|found| found["name"] == step)
        .map_or(0, |found| found[field].as_u64().unwrap())
}

#[test]
fn streams_and_statuses_pass_through() {
    let cluster = night();
    let mut task =
        cluster.task(1, "s", "read -r word; echo $word $WEIR_MOUNT; echo err >&2; exit 7");
    task.send_line("in");
    let task = task.wait();
    assert_eq!(task.stdout, format!("in {}\n", cluster.mount(1).display()));
    assert_eq!((task.stderr.as_str(), task.status.code()), ("err\n", Some(7)));
    assert_eq!(cluster.task(0, "s", "kill -KILL $$").wait().status.code(), Some(137));
    assert_eq!(
        cluster.weir(&["run", "--step", "s", "--", "no-such-program"]).status.code(),
        Some(127)
    );
    assert_eq!(
        cluster.weir(&["run", "--step", "s", "echo", "--node", "-n"]).succeeds(),
        "--node -n\n"
    );
    assert_eq!(
        (step_count(&cluster, "s", "failed"), step_count(&cluster, "s", "succeeded")),
        (3, 1)
    );
}

#[test]
fn a_task_that_was_told_to_stop_has_failed_whatever_its_status() {
    let cluster = night();
    let line = "mkdir -p cal/1 images; echo a > images/done; echo b > cal/1/a.vis; trap 'exit 0' TERM; echo ready; while :; do sleep 0.05; done";
    let mut task = cluster.task(0, "calibrate", line);
    task.wait_for_output("ready");
    task.signal(Signal::TERM);
    let task = task.wait();
    assert_eq!(task.status.code(), Some(143));
    assert_says(&task.stderr, &["cal/1/a.vis failed", "had committed 1 file", "  images/done"]);
    cluster.wait_state(1, "cal/1/a.vis", "failed");
}

#[test]
fn other_signals_are_passed_on_and_fail_nothing() {
    let cluster = night();
    let mut task =
        cluster.task(0, "s", "trap 'exit 0' USR1; echo ready; while :; do sleep 0.05; done");
    task.wait_for_output("ready");
    task.signal(Signal::USR1);
    task.succeeds();

    let mut nohup = cluster.command("nohup");
    nohup.args([WEIR, "run", "--step", "s", "--", "sh", "-c", "echo ready; read -r line"]);
    let mut task = cluster.spawn(nohup);
    task.wait_for_output("ready");
    task.signal(Signal::HUP);
    task.assert_blocked();
    task.send_line("");
    task.succeeds();
}

#[test]
fn killing_weir_run_fails_the_task_and_ends_its_command() {
    let cluster = night();
    let mut task = cluster.task(
        0,
        "calibrate",
        "mkdir -p cal/1; echo b > cal/1/a.vis; echo $$ ready; exec sleep 300",
    );
    let pid = task.wait_for_output("ready").split(' ').next().unwrap().parse().unwrap();
    task.signal(Signal::KILL);
    cluster.wait_state(1, "cal/1/a.vis", "failed");
    wait_until("the command to end", || !is_alive(pid));
    wait_until("the task to be counted", || step_count(&cluster, "calibrate", "failed") == 1);
}

#[test]
fn a_task_whose_server_died_does_not_exit_0() {
    let cluster = night();
    let mut task = cluster.task(0, "s", "echo ready; read -r");
    task.wait_for_output("ready");
    cluster.kill(0);
    cluster.restart();
    task.send_line("");
    assert_eq!(task.fails_with("the server of node n1 has stopped").status.code(), Some(125));
}

#[test]
fn an_orphan_is_still_part_of_its_task() {
    let cluster = night();
    let orphan = "(setsid sh -c 'sleep 0.2; echo b > cal/1/a.vis; touch $SCRATCH/written' &)";
    let line = format!(
        "mkdir -p cal/1; {orphan}; until [ -e $SCRATCH/written ]; do sleep 0.05; done; exit 1"
    );
    cluster.task(0, "calibrate", &line).fails_with("cal/1/a.vis failed");
}

#[test]
fn the_node_is_one_that_runs_here() {
    let cluster = night();
    let mount = r#""$WEIR" run --step s -- printenv WEIR_MOUNT"#;
    assert_says(&cluster.shell(2, mount).succeeds(), &["mnt/n3"]);
    cluster.kill(0);
    assert_says(
        &cluster.weir(&["run", "--step", "s", "--", "printenv", "WEIR_MOUNT"]).succeeds(),
        &["mnt/n2"],
    );
    assert_says(&cluster.task(0, "s", "true").fails(), &["n1 is not running", "weir up"]);
    assert_says(
        &cluster.weir(&["run", "--step", "s", "--node", "n9", "true"]).fails(),
        &["n1, n2, n3"],
    );
}

#[test]
fn a_mistyped_step_is_pointed_out() {
    let cluster = night();
    assert_says(&cluster.task(0, "calibarte", "true").wait().stderr, &["did you mean calibrate?"]);
    assert_eq!(cluster.task(0, "archive", "true").wait().stderr, "");
}

/// A datagram socket shows where each write ends.
#[test]
fn each_message_is_one_write_so_that_tasks_can_share_a_log() {
    let cluster = night();
    let (log, stderr) = std::os::unix::net::UnixDatagram::pair().unwrap();
    let mut task = cluster.task_command(0, "s");
    task.args([
        "sh",
        "-c",
        "cd $WEIR_MOUNT; mkdir images; cd images; : > a; : > b; exec 3> c; echo >&3; exit 1",
    ]);
    assert!(!task.stderr(std::os::fd::OwnedFd::from(stderr)).status().unwrap().success());
    log.set_nonblocking(true).unwrap();
    let (mut write, mut all) = ([0; 4096], String::new());
    while let Ok(len) = log.recv(&mut write) {
        let message = str::from_utf8(&write[..len]).unwrap();
        assert!(message.starts_with("weir: ") && message.ends_with('\n'), "{message:?}");
        all += message;
    }
    assert_says(&all, &["c failed", "committed 2 files:\n  "]);
}
