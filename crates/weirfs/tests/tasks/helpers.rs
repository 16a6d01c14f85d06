//! A task lasts until the last of its processes has ended, but for the daemons that it names.

use weir_testkit::Signal;

use crate::*;

const RULES: &str = r#"files = [
    { path = "raw", writer = "i", readers = ["w"], keep = "until-read" },
    { path = "*.close", writer = "w", commit = "close" },
    { path = "*.exit", writer = "w" },
]"#;
const WAY_OUT: &str = "add `--daemon NAME`";

/// Its helper opens three outputs only once the command has been collected.
const LATE: &str = "text=$(cat raw)
    (while kill -0 $$; do sleep 0.01; done; until test -e $SCRATCH/go; do sleep 0.01; done
     echo $text | tee a.close a.exit > a.plain) &> /dev/null &";

fn waiting(mut task: Running) -> Running {
    wait_until("the task to name its helpers", || {
        assert!(task.is_running(), "it has ended before its helper: {}", task.stderr());
        task.stderr().contains(WAY_OUT)
    });
    task
}

fn assert_awaits_its_helper(start: impl FnOnce(&Cluster) -> Command) {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(1, "i", "echo sky > raw").succeeds();
    cluster.weir(&["finish", "i"]).succeeds();
    let task = waiting(cluster.spawn(start(&cluster)));
    assert!(step(&cluster, "w").1 == 0 && !is_freed(&cluster, "raw"));
    touch(&cluster, "go");
    task.succeeds();
    cluster.kill(0);
    assert_eq!(cluster.task(1, "r", "cat a.close a.exit a.plain").succeeds(), "sky\n".repeat(3));
}

#[test]
fn a_task_does_not_succeed_without_the_output_of_a_late_helper() {
    assert_awaits_its_helper(|cluster| run(cluster, 0, "w", &["--task=one"], LATE));
}

#[test]
fn nor_does_one_without_an_id() {
    assert_awaits_its_helper(|cluster| run(cluster, 0, "w", &[], LATE));
}

#[test]
fn nor_does_a_workers_attempt() {
    assert_awaits_its_helper(|cluster| {
        let mut command = cluster.weir_command(Some(0));
        command.args(["work", "--step=w", "--each=raw", "--daemon=tail", "--node"]);
        let line = format!("tail -f /dev/null &> /dev/null & cd $WEIR_MOUNT; {LATE}");
        command.args([cluster.name(0), "--", "bash", "-c", &line]);
        command
    });
}

#[test]
fn a_daemon_is_named_and_a_signal_or_the_servers_death_ends_the_wait_for_it() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = |name| format!("echo half > {name}.exit; cd /; sleep 600 &> /dev/null &");
    let [one, other] = ["a", "b"].map(|it| named(&cluster, 0, "w", it, &line(it))).map(waiting);
    one.signal(Signal::TERM);
    assert_eq!(one.fails_with("sleep (pid ").status.code(), Some(143));
    cluster.wait_state(1, "a.exit", "failed");
    cluster.kill(0);
    other.fails_with("has stopped");
    cluster.wait_state(1, "b.exit", "failed");
}

#[test]
fn what_ends_only_with_the_command_or_with_weir_run_holds_no_task() {
    let cluster = Cluster::start(WEIR, RULES);
    let tracker = "from multiprocessing import resource_tracker as it; it.ensure_running()";
    named(&cluster, 0, "w", "a", &format!("python3 -c '{tracker}'")).succeeds();
    let logged = "$WEIR run --step w --task b -- echo said > >(cat); :";
    assert_eq!(cluster.shell(0, &format!("{{ {logged}; }} | cat")).succeeds(), "said\n");
}
