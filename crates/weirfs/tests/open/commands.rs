//! The operator's commands.

use crate::*;

#[test]
fn the_line_of_a_task_that_was_fed_just_before_its_loss_refuses() {
    let rules = "files = [{ path = 'raw', readers = ['w'] }]";
    let cluster = Cluster::builder(WEIR, rules).nodes(4).start();
    let mut task = started(&cluster, 3, "w", "echo; read -r; echo fed; read -r");
    cluster.pause(3);
    task.send_line("row");
    task.wait_for_output("fed");
    cluster.kill(3);
    wait_until("its loss", || awaited(&cluster) == 1);
    let refuses = cluster.weir(&["retries"]).succeeds().contains("--needs stdin");
    let answers = Answers { right: true, wrong: false };
    known_bug("retries-line-drops-its-callers-pipe", refuses, answers);
}

#[test]
fn a_closed_file_commits_though_its_server_is_the_last_to_be_told_to_stop() {
    let rules = "files = [{ path = 'a', commit = 'exit' }]";
    let cluster = Cluster::builder(WEIR, rules).arg("--timeout=120s").start();
    let mut writer = cluster.shell(0, "echo sky >a; cd /; echo written; read -r");
    writer.wait_for_output("written");
    (1..3).for_each(|node| cluster.stop(node));
    writer.send_line("");
    writer.succeeds();
    cluster.stop(0);
    cluster.restart();
    let answers = Answers { right: Some(0), wrong: Some(1) };
    let status = cluster.weir(&["wait", "a"]).status.code();
    known_bug("just-closed-file-is-lost-by-three-more-routes", status, answers);
}

#[test]
fn a_line_has_or_needs_every_input_of_its_task() {
    for line in [
        "echo row | { until read -t0; do sleep 0.01; done; $WEIR run --step w -- false; true; }",
        "echo row >$SCRATCH/list; $WEIR run --step w -- false 3<$SCRATCH/list",
    ] {
        let cluster = Cluster::start(WEIR, "files = [{ path = 'raw', readers = ['w'] }]");
        cluster.shell(0, line).wait();
        assert_eq!(awaited(&cluster), 1);
        let script = cluster.weir(&["retries"]).succeeds();
        let is_kept = script.contains("--needs stdin") || script.contains("3<");
        let answers = Answers { right: true, wrong: false };
        known_bug("retries-line-drops-an-unread-standard-input", is_kept, answers);
    }
}

#[test]
fn a_writers_line_refuses_to_drop_what_it_printed_into_two_pipes() {
    let rules = "files = [{ path = 'raw', readers = ['w'], keep = 'until-read' }, { path = 'cal', writer = 'w' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "$WEIR run --step w -- false 2>&1 | cat").fails();
    let refuses = cluster.weir(&["retries"]).succeeds().contains("--needs stdout");
    known_bug(
        "retries-line-drops-streams-and-variables",
        refuses,
        Answers { right: true, wrong: false },
    );
}

#[test]
fn a_signal_that_is_sent_straight_to_a_program_ends_its_wait_after_an_earlier_one() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'raw', readers = ['r'] }]");
    let wait = "signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGUSR1, lambda *_: None)
threading.Thread(target=time.sleep, args=[999], daemon=True).start()
print(os.getpid(), flush=True)
open('raw').read()";
    let mut reader = python_task(&cluster, 0, "r", wait);
    let pid: u32 = reader.wait_for_output("\n").trim().parse().unwrap();
    wait_ended_or_waiting(&cluster, &mut reader, "raw");
    script(&cluster, &format!("kill -USR1 {pid}")).succeeds();
    reader.assert_blocked();
    script(&cluster, &format!("kill -INT {pid}")).succeeds();
    known_hang("earlier-signal-hides-sigint", || !reader.is_running());
}
