//! The refusal of a lock file, which a read-only disk would give too, fails no reader.

use weir_testkit::Cluster;

use crate::WEIR;

const PIPELINE: &str = r#"
files = [
    { path = "scan/*.out", writer = "r" },
    { path = "scan/*.log", commit = "close" },
    { path = "scan/*.vis", writer = "w", readers = ["r"] },
    { path = "{all,own,anyones}/*", writer = "w", readers = ["r"] },
]
directories = [
    { path = "scan", writer = "w", readers = ["r"], commit = { files = 1, matching = "*" } },
    { path = "all", writer = "w", readers = ["r"], commit = { after = ["all/a.vis"] } },
    { path = "own", writer = "w", readers = ["w"], commit = { files = 1, matching = "*" } },
    { path = "anyones", readers = ["r"], commit = { files = 1, matching = "*" } },
]
"#;
const FAILED: &str = "was given an error for";

fn fired() -> Cluster {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let fill = "for d in scan all own anyones; do mkdir $d; echo data > $d/a.vis; done";
    cluster.task(0, "w", fill).succeeds();
    cluster.weir(&["wait", "scan", "all", "own", "anyones"]).succeeds();
    cluster
}

/// As Open MPI's ranks do, each of which tries to make a lock file.
#[test]
fn a_reader_does_without_a_name_that_a_fired_directory_refuses() {
    let cluster = fired();
    for attempt in [
        "echo > scan/a.vis.lock",
        "echo > all/a.vis.lock",
        "(set -C; echo > scan/a.vis.lock)",
        "ln -s host scan/a.vis.lock",
        "mkdir all/a.vis.lock",
        "echo > index; mv index scan/a.vis.locktest.0",
    ] {
        let ended = cluster.task(1, "r", &format!("{attempt} || cp scan/a.vis product")).wait();
        assert!(ended.stderr.contains("Operation not permitted"), "{ended}");
        ended.succeeds();
        assert_eq!(cluster.task(2, "look", "cat product; rm product").succeeds(), "data\n");
    }
    assert_eq!(cluster.task(2, "r", "ls scan; ls all").succeeds(), "a.vis\na.vis\n");
}

#[test]
fn a_refused_name_that_may_be_an_output_fails_its_task() {
    let cluster = fired();
    for (step, path) in [
        ("r", "scan/a.out"),
        ("r", "scan/a.log"),
        ("r", "scan/a.vis.index"),
        ("r", "anyones/b"),
        ("w", "scan/b"),
        ("w", "own/b"),
        ("other", "scan/b"),
    ] {
        cluster.task(1, step, &format!("echo > {path} || true")).fails_with(FAILED);
    }
}
