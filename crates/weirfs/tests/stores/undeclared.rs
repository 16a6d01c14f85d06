//! A folder that is read or saved must be a store or `separate`, and an older one can be made a store.

use weir_testkit::operator::{assert_says, waiting_reader};
use weir_testkit::tasks::{EIO, PAUSE, paused, resumed};

use super::*;

const FILES: &str = "files = [
    { path = 'raw/*.ms', writer = 'w', readers = ['r'] },
    { path = 'tree/**', writer = 'w', readers = ['r'] },
    { path = 'out/*', save_to = 'results' },
    { path = 'apart/*', writer = 'w', readers = ['r'], separate = true },
]";

fn apply(cluster: &Cluster, rules: &str) -> weir_testkit::Finished {
    std::fs::write(cluster.root().join("new.toml"), rules).unwrap();
    cluster.weir(&["apply", "new.toml"])
}

#[test]
fn none_can_be_made_and_its_task_and_weir_why_name_the_lines_to_add() {
    let cluster = Cluster::start(WEIR, FILES);
    cluster.shell(0, "mkdir raw tree out apart apart/1 draft draft/a.ms").succeeds();
    let lines = ["[[directories]]", "store = true", "commit = \"maker\"", "separate = true"];
    for (path, rule) in [("raw/a.ms", "raw/*.ms"), ("tree/1", "tree/**"), ("out/1", "out/*")] {
        let said = cluster.task(0, "w", &format!("mkdir {path} || true")).wait();
        assert_says(&said.fails(), &[&lines[..], &["not permitted", rule]].concat());
        assert_says(&cluster.weir(&["why", path]).succeeds(), &lines);
        cluster.shell(1, &format!("mv -T draft {path}")).fails_with("not permitted");
    }
    cluster.shell(1, "rmdir raw; mv draft raw").fails_with("not permitted");
    assert_eq!(
        cluster.shell(2, "find . -mindepth 2 | sort").succeeds(),
        "./apart/1\n./draft/a.ms\n"
    );
    assert_says(&cluster.logs(), &lines);
    cluster.task(0, "w", "touch apart/1/a || true").fails_with("a rule such as \"apart/*/**\"");
}

#[test]
fn a_separate_folder_whose_files_have_no_rule_is_listed_once_its_writer_step_has_ended() {
    let cluster = Cluster::start(WEIR, FILES);
    cluster.task(0, "w", "mkdir -p apart/1").succeeds();
    let reader = waiting_reader(&cluster, "apart/1", "ls apart/1");
    cluster.task(0, "fill", "echo 1 > apart/1/a").succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    assert_eq!(reader.succeeds(), "a\n");
}

#[test]
fn new_rules_may_not_leave_one_undeclared() {
    let cluster = Cluster::start(WEIR, "");
    cluster.shell(0, "mkdir -p apart/1 raw/a.ms").succeeds();
    assert_says(&apply(&cluster, FILES).fails(), &["raw/a.ms is a folder", "store = true"]);
    cluster.shell(0, "rmdir raw/a.ms").succeeds();
    apply(&cluster, FILES).succeeds();
}

/// Eight sets whose folders are spread over the shards, under the rule for stores.
fn with_older_sets() -> Cluster {
    let rules = "files = [{ path = 'raw/**', writer = 'w', readers = ['r'], separate = true }]";
    let cluster = Cluster::builder(WEIR, rules).arg("--shards=8").start();
    let make = format!("text=one; for set in raw/{{a..h}}.ms; do {BEGIN}; {FINISH}; done");
    cluster.task(0, "w", &make).succeeds();
    cluster.shell(0, "chmod 750 raw/*/ANTENNA; touch -d @1000000000 raw/*/table.dat").succeeds();
    cluster
}

#[test]
fn weir_accept_makes_stores_of_older_folders_in_any_shard() {
    let cluster = with_older_sets();
    apply(&cluster, &format!("{SETS}save_to = 'results'")).succeeds();
    show(&cluster, 1).fails_with(EIO);
    cluster.weir(&["accept", "raw/a.ms"]).succeeds();
    assert_eq!(show(&cluster, 1).succeeds(), whole("one"));
    cluster.weir(&["accept", "raw"]).succeeds();
    let all = format!("for set in raw/{{a..h}}.ms; do ({SHOW}); done");
    assert_eq!(cluster.task(2, "r", &all).succeeds(), whole("one").repeat(8));
    let look =
        "ls -A raw | wc -l; stat -c %a raw/*/ANTENNA | uniq; stat -c %Y raw/*/table.dat | uniq";
    assert_eq!(cluster.shell(0, look).succeeds(), "8\n750\n1000000000\n");
    cluster.weir(&["wait", "--saved"]).succeeds();
    let copies = format!("cd {}; {all}", results(&cluster).display());
    assert_eq!(cluster.shell(0, &copies).succeeds(), whole("one").repeat(8));
    cluster.task(1, "flag", "rm raw/b.ms/link; exit 1").fails();
    assert_eq!(cluster.state(2, "raw/b.ms").as_deref(), Some("failed"));
}

#[test]
fn it_waits_for_no_writer_and_goes_on_from_an_interrupted_try() {
    let cluster = with_older_sets();
    let writer = paused(cluster.task(0, "w", &format!("echo two > raw/b.ms/late; {PAUSE}")));
    apply(&cluster, SETS).succeeds();
    assert_says(
        &cluster.weir(&["accept", "raw/b.ms"]).fails(),
        &["late in it is still being written"],
    );
    resumed(writer).succeeds();

    // This draft is in the way of one file, so the first try ends when it has moved the others.
    let draft = format!("raw/.weir-store-{:016x}", weir_core::digest(0, [&b"a.ms"[..]]));
    cluster.shell(0, &format!("mkdir {draft}; ln -s none {draft}/table.f0")).succeeds();
    cluster.weir(&["accept", "raw/a.ms"]).fails();
    show(&cluster, 1).fails_with(EIO);
    cluster.shell(0, &format!("test -d {draft}/ANTENNA; rm {draft}/table.f0")).succeeds();
    cluster.weir(&["accept", "raw/a.ms"]).succeeds();
    assert_eq!(show(&cluster, 1).succeeds(), whole("one"));
}
