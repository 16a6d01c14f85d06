//! Once a task has started, an earlier attempt with its `--task` changes nothing more.

use crate::*;

const RULES: &str = r#"steps.w.tasks = 2
    files = [{ path = "out*", writer = "w" }, { path = "*/out", writer = "w", commit = "close" }]"#;

#[test]
fn an_older_attempt_does_not_overwrite_its_repeat() {
    let cluster = Cluster::start(WEIR, RULES);
    for node in [0, 1] {
        let older = paused(named(&cluster, 0, "w", "same", &format!("{PAUSE}; echo old > out")));
        named(&cluster, node, "w", "same", "echo new > out").succeeds();
        resumed(older).fails_with("was replaced by a later run");
        assert_eq!(cluster.task(2, "r", "cat out").succeeds(), "new\n");
        assert_eq!((step(&cluster, "w"), awaited(&cluster)), (("open".into(), 1), 0));
    }
}

#[test]
fn an_older_attempt_that_ignores_its_errors_changes_no_shard() {
    let cluster = Cluster::start(WEIR, &format!("steps.w.handles_errors = true\n{RULES}"));
    cluster.shell(0, "mkdir {1..16}").succeeds();
    let changes = "echo old > $n/out; echo old >> $n/out; chmod 0 $n/out; mv $n/out $n/moved; \
        rm $n/out; mkdir $n/folder; ln -s out $n/link";
    let line = format!("ls *; {PAUSE}; set +e; for n in {{1..16}}; do {changes}; done; exit 0");
    let older = paused(named(&cluster, 0, "w", "same", &line));
    named(&cluster, 1, "w", "same", "echo new | tee {1..16}/out").succeeds();
    resumed(older).fails_with("was replaced by a later run");
    assert_eq!(cluster.task(2, "r", "cat */*").succeeds(), "new\n".repeat(16));
}

#[test]
fn an_older_attempt_that_is_busy_has_stopped_when_its_repeat_begins() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "mkdir {1..8}").succeeds();
    let busy = "for n in {1..8}; do while echo old > $n/out; do :; done & done; echo paused; wait";
    let older = paused(named(&cluster, 0, "w", "same", busy));
    named(&cluster, 1, "w", "same", "echo new | tee {1..8}/out").succeeds();
    older.fails();
    assert_eq!(cluster.task(2, "r", "cat */out").succeeds(), "new\n".repeat(8));
}

#[test]
fn a_repeat_on_another_node_writes_what_the_older_attempt_has_open() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = format!("echo old > out1; exec 3> out2; echo old >&3; {PAUSE}; echo more >&3");
    let older = paused(named(&cluster, 0, "w", "same", &line));
    named(&cluster, 1, "w", "same", "echo new | tee out{1,2}").succeeds();
    resumed(older).fails();
    assert_eq!(cluster.task(2, "r", "cat out{1,2}").succeeds(), "new\nnew\n");
}

#[test]
fn a_repeat_outwaits_an_older_attempt_whose_node_is_paused() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
    let line = format!("exec 3> out; {PAUSE}; echo old >&3; echo old > out");
    let older = paused(named(&cluster, 0, "w", "same", &line));
    cluster.pause(0);
    let older = resumed(older);
    named(&cluster, 1, "w", "same", "echo new > out").succeeds();
    cluster.resume(0);
    older.fails();
    assert_eq!(cluster.task(2, "r", "cat out").succeeds(), "new\n");
}

#[test]
fn a_repeat_needs_no_answer_from_a_paused_node() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).arg("--timeout=10m").start();
    cluster.shell(0, "mkdir {1..8}").succeeds();
    let bystander =
        paused(named(&cluster, 3, "other", "it", &format!("exec 3> kept; {PAUSE}; echo kept >&3")));
    let busy = "exec 3> out; echo old >&3; set +e
        for n in {1..8}; do while rm -f $n/gone && echo old > $n/gone; do :; done & done; echo paused; wait";
    let older = paused(named(&cluster, 3, "w", "same", busy));
    cluster.pause(3);
    named(&cluster, 1, "w", "same", "echo new | tee out {1..8}/gone").succeeds();
    assert_eq!((step(&cluster, "w"), awaited(&cluster)), (("open".into(), 1), 0));
    cluster.resume(3);
    older.fails_with("was replaced by a later run");
    resumed(bystander).succeeds();
    assert_eq!(
        cluster.task(2, "r", "cat kept out */gone").succeeds(),
        format!("kept\n{}", "new\n".repeat(9))
    );
    assert_eq!((step(&cluster, "w"), awaited(&cluster)), (("open".into(), 1), 0));
}

#[test]
fn an_older_attempt_changes_nothing_through_another_nodes_mount() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "mkdir d").succeeds();
    let changes = "echo old > out; echo old >> out; chmod 0 out; mv out moved; rm out; \
        mkdir folder; ln -s out link";
    let other = cluster.mount(2).join("d");
    let line = format!("cd {}; {PAUSE}; set +e; {changes}; exit 0", other.display());
    let older = paused(named(&cluster, 0, "w", "same", &line));
    named(&cluster, 1, "w", "same", "echo new > d/out").succeeds();
    resumed(older).fails_with("was replaced by a later run");
    assert_eq!(cluster.task(2, "r", "ls d; find d -perm 0; cat d/out").succeeds(), "out\nnew\n");
}

#[test]
fn a_clean_retry_outwaits_a_paused_attempt_and_finds_nothing_of_it() {
    let rules = format!("steps.w.retry = 'clean'\n{RULES}");
    let cluster = Cluster::builder(WEIR, &rules).nodes(4).start();
    let line = format!("exec 3> out; {PAUSE}; echo old >&3");
    let older = paused(named(&cluster, 0, "w", "same", &line));
    cluster.pause(0);
    let older = resumed(older);
    named(&cluster, 1, "w", "same", "test -e out || echo whole > out").succeeds();
    cluster.resume(0);
    older.fails();
    assert_eq!(cluster.task(2, "r", "cat out").succeeds(), "whole\n");
}

fn with_daemon(cluster: &Cluster, line: &str) -> Running {
    cluster.spawn(run(cluster, 0, "w", &["--task=same", "--daemon=bash"], line))
}

#[test]
fn a_daemon_of_an_attempt_that_succeeded_does_not_overwrite_its_repeat() {
    let cluster = Cluster::start(WEIR, RULES);
    // The first has used the mount before its task ends, and the second has not.
    for (nth, before) in ["test -e out", "true"].into_iter().enumerate() {
        let at = format!("$SCRATCH/{nth}");
        let daemon = format!(
            "{before}; : > {at}.up; read -r < {at}.go; echo old > $WEIR_MOUNT/out; : > {at}.done"
        );
        let line = format!(
            "echo old > out; mkfifo {at}.go; setsid bash -c '{daemon}' &> /dev/null &
            until test -e {at}.up; do sleep 0.01; done"
        );
        with_daemon(&cluster, &line).succeeds();
        named(&cluster, 1, "w", "same", "echo new > out").succeeds();
        cluster.shell(0, &format!("echo > {at}.go")).succeeds();
        wait_until("the daemon", || cluster.scratch().join(format!("{nth}.done")).exists());
        assert_eq!(cluster.task(2, "r", "cat out").succeeds(), "new\n");
    }
}

#[test]
fn a_daemons_open_file_does_not_spoil_its_repeats() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "mkdir d; mkfifo $SCRATCH/go").succeeds();
    let daemon = "exec 3>> d/out; echo old >&3; : > $SCRATCH/up; read -r < $SCRATCH/go
        echo late >&3; exec 3>&-; : > $SCRATCH/done";
    let line = format!(
        "setsid bash -c '{daemon}' &> /dev/null & until test -e $SCRATCH/up; do sleep 0.01; done"
    );
    let first = with_daemon(&cluster, &line).wait();
    let repeat = named(&cluster, 0, "w", "same", "echo new > d/out").wait();
    cluster.shell(0, "echo > $SCRATCH/go").succeeds();
    wait_until("the daemon", || cluster.scratch().join("done").exists());
    repeat.succeeds();
    assert_eq!(cluster.task(2, "r", "cat d/out").succeeds(), "new\n");
    assert!(!first.status.success() && first.stderr.contains("left d/out open"));
}

#[test]
fn the_shell_around_a_task_with_an_id_keeps_its_output() {
    let cluster = Cluster::start(WEIR, RULES);
    let run = format!("$WEIR run --step w --node {} --task", cluster.name(0));
    let line =
        format!("{{ {run} a -- echo a; {run} b -- echo b; }} &> log; {run} c -- echo c > out");
    cluster.shell(0, &line).succeeds();
    assert_eq!(cluster.task(2, "r", "grep -hx . log out").succeeds(), "a\nb\nc\n");
}

#[test]
fn a_replaced_task_changes_nothing_by_starting_another() {
    let cluster = Cluster::start(WEIR, "");
    let inner = format!("$WEIR run --step cal --node {}", cluster.name(0));
    let line = format!("cd $SCRATCH; {PAUSE}; {inner} -- sh -c 'echo old > $WEIR_MOUNT/cal'");
    let stale = paused(named(&cluster, 0, "scan", "7", &line));
    named(&cluster, 1, "scan", "7", "echo new > cal").succeeds();
    resumed(stale).fails_with("start it outside that task");
    assert_eq!(cluster.task(2, "look", "cat cal").succeeds(), "new\n");
}
