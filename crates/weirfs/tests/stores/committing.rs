//! One decision commits a store, and its readers' calls wait for that.

use weir_testkit::operator::{apply, assert_says, waiting_reader};
use weir_testkit::tasks::{EIO, PAUSE, named, paused, python, resumed};

use super::*;

fn half_made(cluster: &Cluster, node: usize, end: &str) -> Running {
    paused(cluster.task(node, "w", &line("one", &format!("{BEGIN}; {PAUSE}; {end}"))))
}

/// Each call, with what it prints once the set is whole.
fn calls() -> Vec<(String, &'static str)> {
    let may_create =
        r#"f = os.open("raw/a.ms/table.f0", os.O_RDWR | os.O_CREAT); print(os.read(f, 3))"#;
    let no_follow = r#"f = os.open("raw/a.ms/table.f0", os.O_NOFOLLOW); print(os.read(f, 3))"#;
    vec![
        ("cat raw/a.ms/table.dat".into(), "one\n"),
        ("cat raw/a.ms/ANTENNA/table.dat".into(), "one\n"),
        ("stat -c %s raw/a.ms/table.f0".into(), "4\n"),
        ("ls raw/a.ms/ANTENNA".into(), "table.dat\n"),
        ("readlink raw/a.ms/link".into(), "table.f0\n"),
        (
            python(r#"print(os.path.exists("raw/a.ms/table.f0"), os.path.exists("raw/a.ms/0.0"))"#),
            "True False\n",
        ),
        (python(may_create), "b'one'\n"),
        (python(no_follow), "b'one'\n"),
    ]
}

fn waiting_readers(cluster: &Cluster) -> Vec<(Running, &'static str)> {
    let readers = Vec::from_iter(
        (0..).zip(calls()).map(|(nth, (call, text))| (cluster.task(nth % 2, "r", &call), text)),
    );
    let waits = |status: &weir_testkit::Status| status.more["waits"].as_array().map_or(0, Vec::len);
    cluster.wait_status("all readers' waits", |status| waits(status) == readers.len());
    readers
}

#[test]
fn every_call_below_a_growing_store_waits_for_its_maker() {
    let cluster = start("");
    let maker = half_made(&cluster, 0, &format!("{FINISH}; cd $set/ANTENNA; /bin/pwd"));
    let readers = waiting_readers(&cluster);
    assert_eq!(state(&cluster), "growing");
    resumed(maker).succeeds();
    readers.into_iter().for_each(|(reader, text)| assert_eq!(reader.succeeds(), text));
    assert_eq!(show(&cluster, 2).succeeds(), whole("one"));
}

#[test]
fn so_does_every_call_below_one_that_is_yet_to_be_made() {
    let cluster = start("");
    let readers = waiting_readers(&cluster);
    resumed(half_made(&cluster, 0, FINISH)).succeeds();
    readers.into_iter().for_each(|(reader, text)| assert_eq!(reader.succeeds(), text));
}

#[test]
fn a_failed_store_gives_every_reader_an_error_and_no_name_passes_for_missing() {
    let cluster = start("");
    let maker = half_made(&cluster, 0, "exit 3");
    let readers = waiting_readers(&cluster);
    resumed(maker).fails();
    readers.into_iter().for_each(|(reader, _)| drop(reader.fails()));
    cluster.task(1, "r", "test -e raw/a.ms/0.0 || true").fails_with("it failed");
    cluster.shell(1, "cat raw/a.ms/table.dat").fails_with(EIO);
    assert_says(&cluster.weir(&["why", "raw/a.ms"]).succeeds(), &["store that failed", "status 3"]);
    assert_says(&cluster.weir(&["wait", "raw"]).fails(), &["status 3"]);
}

#[test]
fn a_look_commits_no_part_of_it() {
    let cluster = start("");
    let maker = half_made(&cluster, 0, "exit 1");
    assert_eq!(cluster.shell(1, "ls raw/a.ms").succeeds(), "ANTENNA\nEMPTY\ntable.dat\n");
    let mut looks = [
        cluster.shell(1, "head raw/a.ms/table.dat"),
        cluster.task(1, "other", "cat raw/a.ms/table.dat"),
    ];
    looks.iter_mut().for_each(Running::assert_blocked);
    resumed(maker).fails();
    looks.into_iter().for_each(|look| drop(look.fails_with(EIO)));
}

#[test]
fn one_that_another_step_has_prepared_waits_for_its_writer() {
    let cluster = start("");
    cluster
        .task(1, "setup", "mkdir -p raw/a.ms; echo plan > raw/a.ms/plan; cat raw/a.ms/plan")
        .succeeds();
    let reader = waiting_reader(&cluster, "raw/a.ms", "cat raw/a.ms/{plan,table.f0}");
    make(&cluster, 0, "one");
    assert_eq!(reader.succeeds(), "plan\none\n");

    cluster.shell(1, "mkdir raw/b.ms; echo by hand > raw/b.ms/table.dat").succeeds();
    let reader = waiting_reader(&cluster, "raw/b.ms", "cat raw/b.ms/table.dat");
    cluster.weir(&["finish", "w"]).succeeds();
    reader.fails_with(EIO);
    cluster.weir(&["accept", "raw/b.ms"]).succeeds();
    assert_eq!(cluster.task(2, "r", "cat raw/b.ms/table.dat").succeeds(), "by hand\n");
}

#[test]
fn only_its_maker_writes_in_it_and_only_a_repeat_mends_it() {
    let cluster = start("");
    let script = |end: &str| line("one", &format!("{BEGIN}; {end}"));
    let maker = paused(named(&cluster, 0, "w", "a", &script(&format!("{PAUSE}; exit 1"))));
    cluster.task(0, "w", "echo x > raw/a.ms/other").fails_with("busy");
    cluster.shell(0, "echo x > raw/a.ms/other").fails_with("not permitted");
    resumed(maker).fails();
    named(&cluster, 1, "w", "b", "echo x > raw/a.ms/table.dat").fails_with(EIO);
    assert_eq!(state(&cluster), "failed");
    named(&cluster, 1, "w", "a", &script(FINISH)).succeeds();
    assert_eq!(show(&cluster, 2).succeeds(), whole("one"));
}

#[test]
fn any_task_of_its_writer_may_remove_a_failed_one_or_empty_it_and_start_again() {
    let cluster = start("");
    for (nth, clear) in ["rm -r $set", "rm -r $set/*"].into_iter().enumerate() {
        resumed(half_made(&cluster, 0, &format!("exit {}", nth + 1))).fails();
        cluster.task(1, "w", &line("two", &format!("{clear}; {BEGIN}; {FINISH}"))).succeeds();
        assert_eq!(show(&cluster, 2).succeeds(), whole("two"));
        cluster.shell(0, "rm -r raw/a.ms").succeeds();
    }
    assert_eq!(cluster.status().files.committed, 0);
}

#[test]
fn a_draft_becomes_a_store_by_its_rename_and_no_name_crosses_the_border() {
    let cluster = start("");
    let draft = format!(
        "set=raw/draft text=one; {BEGIN}; mv $set raw/a.ms; set=raw/a.ms; {PAUSE}; {FINISH}"
    );
    let maker = paused(cluster.task(0, "w", &draft));
    let reader = waiting_reader(&cluster, "raw/a.ms", &line("", SHOW));
    resumed(maker).succeeds();
    assert_eq!(reader.succeeds(), whole("one"));
    let crossing = python(r#"os.rename("raw/a.ms/table.dat", "raw/loose")"#);
    cluster.task(1, "flag", &crossing).fails_with("cross-device");
    cluster.task(1, "w", "mv raw/a.ms raw/b.ms").succeeds();
    assert_eq!(cluster.task(2, "r", &format!("set=raw/b.ms; {SHOW}")).succeeds(), whole("one"));
}

#[test]
fn one_that_several_tasks_fill_commits_when_its_rule_is_met_and_they_have_all_succeeded() {
    let cluster =
        Cluster::start(WEIR, &format!("steps.w.tasks = 3\n{}", SETS.replace("maker", "exit")));
    let driver = format!("mkdir -p raw/a.ms/c; echo head > raw/a.ms/head; {PAUSE}");
    let driver = paused(named(&cluster, 0, "w", "driver", &driver));
    let reader = waiting_reader(&cluster, "raw/a.ms", "cat raw/a.ms/c/{0,1}");
    let chunk = |nth: usize, end: &str| {
        let line = format!("cat raw/a.ms/head > raw/a.ms/c/{nth}; {end}");
        named(&cluster, 1 + nth, "w", &nth.to_string(), &line)
    };
    chunk(0, "").succeeds();
    chunk(1, "").succeeds();
    assert_eq!(state(&cluster), "growing");
    resumed(driver).succeeds();
    assert_eq!(reader.succeeds(), "head\nhead\n");

    chunk(1, "exit 1").fails();
    chunk(0, "").succeeds();
    assert_eq!(state(&cluster), "failed");
    chunk(1, "").succeeds();
    cluster.weir(&["wait", "raw/a.ms"]).succeeds();
}

#[test]
fn a_folder_from_before_its_rule_is_no_store_until_it_is_accepted() {
    let cluster = Cluster::start(WEIR, "");
    make(&cluster, 0, "one");
    apply(&cluster, SETS);
    show(&cluster, 1).fails_with(EIO);
    assert_eq!(cluster.shell(1, &line("", SHOW)).succeeds(), whole("one"));
    cluster.weir(&["accept", "raw/a.ms"]).succeeds();
    assert_eq!(show(&cluster, 1).succeeds(), whole("one"));
}
