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
fn a_retrys_line_names_the_tasks_daemon() {
    let cluster = Cluster::start(WEIR, "");
    script(&cluster, "weir run --step image --task a --daemon sleep -- false").fails();
    let line = script(&cluster, "weir retries | grep 'weir run'").succeeds();
    let answers = Answers { right: true, wrong: false };
    known_bug("retries-line-drops-daemon-and-hangs", line.contains("--daemon"), answers);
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

#[test]
fn the_snakemake_example_makes_discarded_files_again() {
    let sandbox = weir_testkit::Sandbox::new(weir_testkit::Sandbox::TEST_LIFETIME);
    let line = "PATH=${WEIR%/*}:$PATH; snakemake -s $0 --cores 12 --until ingest >&2; snakemake -s $0 --dry-run";
    let snakefile = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/snakemake/Snakefile");
    let mut bash = sandbox.command("bash");
    bash.env("WEIR", WEIR).env("XDG_CACHE_HOME", sandbox.root()).env_remove("WEIR_CLUSTER");
    bash.args(["-ec", line, snakefile]);
    let plan = Running::spawn(&sandbox, bash).succeeds();
    let answers = Answers { right: true, wrong: false };
    known_bug("snakemake-hangs-after-a-partial-run", plan.contains("rule ingest"), answers);
}
