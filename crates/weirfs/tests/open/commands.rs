//! The operator's commands.

use crate::*;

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
