//! The operator's commands.

use crate::*;

#[test]
fn a_drain_lets_a_file_have_its_last_close() {
    let cluster =
        Cluster::builder(WEIR, "files = [{ path = 'table', commit.closes = 2 }]").nodes(4).start();
    named(&cluster, 3, "fill", "1", "echo 1 >>table").succeeds();
    let mut drain = cluster.spawn_weir(&["drain", "n4"]);
    wait_until("the drain to end or to wait", || {
        !drain.is_running() || drain.stderr().contains("1 growing file")
    });
    let finished = named(&cluster, 3, "fill", "2", "echo 2 >>table").wait();
    known_error("drain-blocks-a-files-last-close", &finished, "being drained");
}

#[test]
fn a_line_refuses_to_run_without_what_its_caller_fed_the_task_later() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'raw', readers = ['w'] }]");
    resumed(paused(cluster.task(0, "w", "echo paused; read -r; false"))).fails();
    let refuses = cluster.weir(&["retries"]).succeeds().contains("--needs stdin");
    known_bug(
        "retries-line-drops-its-callers-pipe",
        refuses,
        Answers { right: true, wrong: false },
    );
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
