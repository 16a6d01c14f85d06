//! The operator's commands.

use crate::*;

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
fn a_cancellation_fails_a_task_however_late_it_reaches_weir_run() {
    let cluster = Cluster::start(WEIR, "");
    let line = "trap 'exit 0' TERM; echo half >result; kill $$; echo whole >result";
    let mut command = run(&cluster, 0, "w", &[], line);
    command.env("SLURM_JOB_ID", "7");
    let has_succeeded = cluster.spawn(command).wait().status.success();
    let answers = Answers { right: false, wrong: true };
    known_bug("cancelled-job-saves-half-results", has_succeeded, answers);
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
