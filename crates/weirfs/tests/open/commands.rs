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
fn a_failed_link_to_an_accepted_file_can_be_accepted() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'cal/*', commit = 'exit' }]");
    cluster.task(0, "ingest", "echo half >raw; exit 1").fails();
    cluster.weir(&["accept", "raw"]).succeeds();
    cluster.task(1, "cal", "mkdir cal; ln raw cal/a; exit 1").fails();
    cluster.weir(&["accept", "cal"]).succeeds();
    let finished = cluster.task(2, "check", "cat cal/a").wait();
    known_error("accept-passes-over-a-failed-file", &finished, "Input/output error");
}

#[test]
fn the_sum_of_committed_bytes_does_not_wrap_round() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "truncate -s 7E a b c").succeeds();
    let status = cluster.wait_status("three commits", |status| status.files.committed == 3);
    let answers = Answers { right: Some(u64::MAX), wrong: Some(5 << 60) };
    known_bug(
        "status-sum-of-bytes-wraps-round",
        status.files.more["committed_bytes"].as_u64(),
        answers,
    );
}
