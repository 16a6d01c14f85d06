//! A store is one member of its directory, one match, and one thing to free.

use weir_testkit::operator::{assert_says, waiting_reader};
use weir_testkit::tasks::{EIO, PAUSE, paused, resumed};
use weir_testkit::wait_until;

use super::*;

const SCAN: &str = "[[directories]]\npath = 'raw'\nwriter = 'w'\nreaders = ['r']\ncommit = { files = 3, matching = '*.ms' }\n";
const CAL: &str =
    "[[directories]]\npath = 'cal/*.ms'\nwriter = 'r'\nstore = true\ncommit = 'maker'\n";

fn maker(cluster: &Cluster, node: usize, name: &str, then: &str) -> Running {
    cluster.task(node, "w", &format!("set=raw/{name}.ms text={name}; {BEGIN}; {FINISH}; {then}"))
}

#[test]
fn a_scan_fires_on_whole_stores() {
    let cluster = start(SCAN);
    maker(&cluster, 0, "a", "").succeeds();
    maker(&cluster, 1, "b", "").succeeds();
    let last = paused(maker(&cluster, 2, "c", PAUSE));
    let reader = waiting_reader(&cluster, "raw", "cat raw/*.ms/table.f0");
    resumed(last).succeeds();
    assert_eq!(reader.succeeds(), "a\nb\nc\n");
    maker(&cluster, 0, "d", "").fails_with("not permitted");
}

#[test]
fn it_fires_short_without_one_that_has_failed_or_is_late() {
    let cluster = start(&format!("{}at_least = 2\ndeadline = '200ms'", SCAN.replace('3', "4")));
    maker(&cluster, 0, "failed", "exit 1").fails();
    let late = paused(maker(&cluster, 1, "late", PAUSE));
    maker(&cluster, 1, "a", "").succeeds();
    maker(&cluster, 2, "b", "").succeeds();
    let image = "cat raw/*.ms/table.f0 | tee image; test ! -e raw/late.ms";
    assert_eq!(cluster.task(2, "r", image).succeeds(), "a\nb\n");
    resumed(late).succeeds();
    assert_eq!(cluster.task(0, "r", image).succeeds(), "a\nb\n");
    assert_says(
        &cluster.attribute(0, "image", "user.weir.incomplete").unwrap(),
        &["2 of 4", "late.ms"],
    );
}

#[test]
fn it_is_one_match_until_its_writer_makes_another_version() {
    let cluster = start("");
    let runs = || std::fs::read_to_string(cluster.scratch().join("runs")).unwrap_or_default();
    let flag = "cat $set/table.dat > /dev/null; echo flagged >> $set/table.f0; echo $(cat $set/table.dat) >> $SCRATCH/runs";
    let workers = [1, 2].map(|node| worker(&cluster, node, "flag", "raw/*.ms", flag));
    make(&cluster, 0, "one");
    wait_until("the first attempt", || runs() == "one\n");
    assert_eq!(cluster.task(0, "r", "cat raw/a.ms/table.f0").succeeds(), "one\nflagged\n");
    cluster.task(0, "r", "echo imaged > raw/a.ms/model").succeeds();
    cluster.task(0, "w", "echo two | tee raw/a.ms/table.{dat,f0}").succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    workers.into_iter().for_each(|it| drop(it.succeeds()));
    assert_eq!(runs(), "one\ntwo\n");
    assert_eq!(cluster.task(0, "r", "cat raw/a.ms/table.f0").succeeds(), "two\nflagged\n");
}

#[test]
fn an_attempt_that_only_removes_a_name_commits_its_version_too() {
    let cluster = start("");
    make(&cluster, 0, "one");
    cluster.weir(&["finish", "w"]).succeeds();
    worker(&cluster, 1, "flag", "raw/*.ms", "rm $set/link").succeeds();
    assert_eq!(show(&cluster, 2).succeeds(), whole("one").replace("./link one\n", ""));
}

#[test]
fn it_is_freed_once_each_reader_has_opened_it_and_has_a_result() {
    let cluster = start(&format!("keep = 'until-read'\n{CAL}[steps.flag]\nsink = true"));
    make(&cluster, 0, "one");
    cluster.task(1, "flag", "cat raw/a.ms/table.dat; echo flagged >> raw/a.ms/table.f0").succeeds();
    cluster.task(1, "r", "ls raw/a.ms; mkdir -p cal/b.ms; echo x > cal/b.ms/f").succeeds();
    cluster.task(1, "r", "cat raw/a.ms/table.f0").succeeds();
    cluster.task(1, "r", "mkdir cal/c.ms; cp raw/a.ms/table.f0 cal/c.ms; exit 1").fails();
    assert_eq!(show(&cluster, 2).succeeds().lines().count(), 6);
    cluster.task(2, "r", "mkdir cal/a.ms; cp raw/a.ms/table.f0 cal/a.ms").succeeds();
    cluster.wait_state(2, "raw/a.ms", "freed");
    assert_eq!(cluster.status().files.committed, 2);
    show(&cluster, 1).fails_with("No data available");
    cluster.shell(1, "cat raw/a.ms/ANTENNA/table.dat").fails_with("No data available");
    cluster.shell(1, "rm -r raw/a.ms").succeeds();
}

#[test]
fn it_is_kept_until_the_store_that_is_made_from_it_has_committed() {
    let cluster = start(&format!("keep.until = 'cal/{{1}}.ms'\n{CAL}"));
    make(&cluster, 0, "one");
    maker(&cluster, 0, "b", "").succeeds();
    cluster.task(1, "r", "mkdir -p cal/b.ms; echo unread > cal/b.ms/f").succeeds();
    let half = "mkdir cal/a.ms; cp raw/a.ms/table.f0 cal/a.ms";
    cluster.task(1, "r", &format!("{half}; exit 1")).fails();
    cluster.shell(1, "cat cal/a.ms/table.f0").fails_with(EIO);
    assert_eq!(state(&cluster), "committed");
    cluster.task(1, "r", &format!("rm -r cal/a.ms; {half}")).succeeds();
    cluster.wait_state(2, "raw/a.ms", "freed");
    assert_eq!(cluster.state(2, "raw/b.ms").unwrap(), "committed");
}

#[test]
fn parts_are_made_of_whole_stores() {
    let cluster = start(SCAN);
    let mut worker = cluster.weir_command(Some(1));
    worker.args([
        "work",
        "--node",
        cluster.name(1),
        "--step",
        "r",
        "--each",
        "raw",
        "--parts",
        "2",
        "--",
    ]);
    let image = r#"for set; do cat $set/table.f0; done > $0"#;
    worker.args(["bash", "-ec", image, "{mount}/plane{part}", "{files}"]);
    let worker = cluster.spawn(worker);
    for (node, name) in ["a", "b", "c"].into_iter().enumerate() {
        maker(&cluster, node, name, "").succeeds();
    }
    cluster.weir(&["finish", "w"]).succeeds();
    worker.succeeds();
    assert_eq!(cluster.task(0, "add", "sort plane0 plane1").succeeds(), "a\nb\nc\n");
}

#[test]
fn ranks_on_other_nodes_fill_their_tasks_store() {
    let cluster = start("");
    let rank = |set: &str, end: &str| {
        let fill = format!("cd $WEIR_MOUNT; set=raw/{set}.ms text={set}; {FINISH}");
        let join = format!("{WEIR} run --join --node {} -- bash -ec '{fill}'", cluster.name(1));
        cluster.task(0, "w", &format!("set=raw/{set}.ms text={set}; {BEGIN}; {join}; {end}"))
    };
    rank("a", "").succeeds();
    assert_eq!(cluster.task(2, "r", "cat raw/a.ms/table.{dat,f0}").succeeds(), "a\na\n");
    rank("b", "exit 1").fails();
    cluster.task(2, "r", "cat raw/b.ms/table.f0").fails_with(EIO);
}
