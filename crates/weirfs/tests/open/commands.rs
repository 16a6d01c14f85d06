//! The operator's commands.

use crate::*;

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
