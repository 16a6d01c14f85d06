//! How often a task's calls change the catalog, and how often they ask a quorum of it.

use std::collections::BTreeMap;

use super::*;

const RULES: &str = r#"files = [
    { path = "raw/*", commit = "close", keep = { until = "cal/{1}" } },
    { path = "cal/*", writer = "cal", commit = "close", keep = { until = "img/all" } },
    { path = "img/all", writer = "cal" },
]"#;

fn start() -> Cluster {
    start_with(RULES)
}

fn start_with(rules: &str) -> Cluster {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), rules);
    let cluster = builder.env("WEIR_LOG", "warn,weir_catalog::client=trace").start();
    cluster.shell(0, "mkdir raw cal").succeeds();
    cluster
}

/// The requests about files and directories, by kind, that `code` makes for each `n` of ten. Its task has
/// had its first looks before.
fn requests(cluster: &Cluster, code: &str) -> String {
    let looks = r#"os.listdir("raw"), os.listdir("cal"), os.mkfifo("from-here")"#;
    cluster.task(0, "work", &python(&format!("{looks}\nfor n in range(10): {code}"))).succeeds();
    let since = || cluster.logs().rsplit_once("from-here").map(|it| it.1.to_owned());
    wait_until("the task's end in the log", || since().is_some_and(|it| it.contains("EndTask")));
    let (log, mut counts) = (since().unwrap(), BTreeMap::<_, u32>::new());
    for line in log.lines().take_while(|line| !line.contains("EndTask")) {
        let Some((_, request)) = line.split_once("asker=Shell request=") else { continue };
        let words = request.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
        if let ["Shard", _, kind, ..]
        | ["Query", kind @ "Sync", "Dir", ..]
        | ["Query", kind @ "Fate", ..] = Vec::from_iter(words)[..]
        {
            *counts.entry(kind).or_default() += 1;
        }
    }
    Vec::from_iter(counts.iter().map(|(kind, count)| format!("{count} {kind}"))).join(", ")
}

#[test]
fn a_file_that_is_kept_until_another_costs_a_create_and_a_commit() {
    let write = r#"open(f"raw/{n}", "w").write("x")"#;
    assert_eq!(requests(&start(), write), "10 Commit, 10 Create");
}

#[test]
fn a_file_that_frees_its_input_costs_no_more() {
    let cluster = start();
    cluster.task(1, "ingest", "for n in {0..10}; do echo $n > raw/$n; done").succeeds();
    let copy = r#"open(f"cal/{n}", "w").write(open(f"raw/{n}").read())"#;
    assert_eq!(requests(&cluster, copy), "10 Commit, 10 Create");
    let is_freed = |n| {
        let opened = std::fs::File::open(cluster.path(0, format!("raw/{n}")));
        opened.is_err_and(|error| error.to_string().contains("No data available"))
    };
    wait_until("the inputs to be freed", || (0..10).all(is_freed));
    assert_eq!(cluster.shell(0, "cat raw/10").succeeds(), "10\n");
}

#[test]
fn a_name_that_may_be_a_lock_costs_no_read_where_none_was_ever_removed() {
    let make = r#"open(f"raw/{n}", "x").close(), os.symlink("x", f"link{n}"), os.mkdir(f"dir{n}")"#;
    let expected = "10 Commit, 10 Create, 10 LinkDir, 10 MakeDir, 10 Symlink";
    assert_eq!(requests(&start(), make), expected);
}

/// It is asked after all if a holder is slow, so a few are let pass.
#[test]
fn the_catalog_is_not_asked_who_holds_an_input_that_is_in_memory() {
    let cluster = start();
    cluster.task(1, "ingest", "for n in {0..9}; do echo $n > raw/$n; done").succeeds();
    requests(&cluster, r#"open(f"cal/{n}", "w").write(open(f"raw/{n}").read())"#);
    let asked = cluster.logs().matches("Query(Locate(").count();
    assert!(asked < 10, "{asked}");
}

#[test]
fn a_file_that_any_version_frees_logs_one_tick_and_that_for_its_commit() {
    let rules = r#"files = [
        { path = "raw/*", commit = "close", keep = { until = "cal/all", any_version = true } },
        { path = "cal/all", writer = "cal" },
    ]"#;
    let cluster = start_with(rules);
    cluster.task(1, "cal", "echo > cal/all").succeeds();
    let asked = requests(&cluster, r#"open(f"raw/{n}", "w").write("x")"#);
    assert!(
        asked.starts_with("10 Commit, 10 Create, 20 Date, ") && !asked.contains("Outdate"),
        "{asked}"
    );
    assert_eq!(cluster.logs().matches("Root(Tick)").count(), 11);
}
