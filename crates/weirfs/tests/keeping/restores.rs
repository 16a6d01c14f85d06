//! A restore is made only where it is exact, and `weir accept` destroys no other version.

use crate::*;

const CLEAN: &str = "steps.cal.retry = 'clean'";

fn salvaged(cluster: &Cluster, path: &str) -> String {
    cluster.weir(&["salvage", "--force", path, "saved"]).succeeds();
    std::fs::read_to_string(cluster.root().join("saved")).unwrap()
}

#[test]
fn a_failed_file_stays_once_a_commit_of_its_attempt_has_freed_the_input() {
    let cluster = start(UNTIL, ", commit = 'close'", CLEAN);
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let pack = "cat raw/a > cal/a; $WEIR wait cal/a; cat cal/a > packed; sync packed; rm cal/a";
    named(&cluster, 1, "cal", "a", &format!("{pack}; exit 1")).fails();
    wait_freed(&cluster, "raw/a");
    named(&cluster, 1, "cal", "a", pack).fails();
    assert_eq!(salvaged(&cluster, "packed"), "sky\n");
}

#[test]
fn so_does_one_whose_attempt_has_emptied_what_it_read() {
    let cluster = start(UNTIL, ", commit = 'close'", CLEAN);
    for (id, before, after) in [
        ("emptied", ":", ": > cal/log"),
        ("replaced", ":", ": > cal/new; $WEIR wait cal/new; mv cal/new cal/log"),
        ("appended", "exec 3>> cal/log; echo >&3", ": > cal/log; exec 3>&-"),
    ] {
        cluster.task(0, "record", "echo event > cal/log").succeeds();
        let rotate =
            format!("{before}; cat cal/log >> {id}; sync {id}; {after}; $WEIR wait cal/log");
        named(&cluster, 1, "cal", id, &format!("{rotate}; exit 1")).fails();
        named(&cluster, 1, "cal", id, &format!("cat cal/log >> {id}; sync {id}"))
            .fails_with("was not restored");
        assert_eq!(salvaged(&cluster, id).trim(), "event");
    }
}

/// As SQLite's last connection does with its `-wal` file.
#[test]
fn so_does_one_into_which_a_shared_file_was_moved() {
    let cluster = Cluster::start(WEIR, CLEAN);
    let line = format!("exec 3>> wal; echo a >&3; {PAUSE}; cat wal >> db; rm wal; exit 1");
    let first = paused(named(&cluster, 0, "cal", "a", &line));
    named(&cluster, 0, "cal", "b", "echo b >> wal").succeeds();
    resumed(first).fails();
    named(&cluster, 0, "cal", "a", "echo a >> db").fails();
    assert_eq!(salvaged(&cluster, "db"), "a\nb\n");
}

#[test]
fn a_draft_that_was_moved_into_place_is_not_taken_for_the_output() {
    let rules = r#"
        files = [
            { path = "raw/*", keep = { until = "cal/{1}" } },
            { path = "stage/*", commit = "close" }, { path = "cal/*", writer = "cal" },
        ]
        steps.move.retry = "clean""#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir raw; seq 9 | tee raw/{a,b}").succeeds();
    let draft =
        |name| format!("mkdir stage; head -1 raw/{name} > stage/{name}; $WEIR wait stage/{name}");
    named(&cluster, 1, "move", "a", &format!("{}; mv stage cal; exit 1", draft("a"))).fails();
    named(&cluster, 1, "move", "a", "exit 1").fails();
    assert_eq!(cluster.state(1, "cal/a").as_deref(), Some("failed"));
    named(&cluster, 1, "move", "b", &format!("{}; mv stage/b cal; exit 1", draft("b"))).fails();
    cluster.weir(&["salvage", "--restore", "cal/b"]).succeeds();
    assert!(stays(&cluster, "raw/a") && stays(&cluster, "raw/b"));
}

/// A task that has written `table`, over which another has renamed a file that has failed.
fn displaced(cluster: &Cluster) -> Running {
    let line = format!("umask 077; echo whole > table; touch -d @1000000000 table; {PAUSE}");
    let writer = paused(cluster.task(0, "cal", &line));
    cluster.task(0, "cal", "umask 022; echo half > new; mv new table; exit 1").fails();
    writer
}

#[test]
fn accept_leaves_a_version_that_grows_behind_the_failed_one() {
    let cluster = Cluster::start(WEIR, "");
    let writer = displaced(&cluster);
    let accepted = cluster.weir(&["accept", "table"]);
    resumed(writer).succeeds();
    accepted.fails();
    cluster.weir(&["salvage", "--restore", "table"]).succeeds();
    assert_eq!(read(&cluster, "table"), "whole\n");
}

#[test]
fn a_version_that_committed_behind_another_comes_back_with_its_own_mode_and_time() {
    let cluster = Cluster::start(WEIR, "");
    resumed(displaced(&cluster)).succeeds();
    cluster.weir(&["salvage", "--restore", "table"]).succeeds();
    assert_eq!(cluster.task(1, "check", "stat -c '%a %Y' table").succeeds(), "600 1000000000\n");
}

#[test]
fn a_clean_retry_leaves_a_lock_file_that_another_task_holds() {
    let cluster = Cluster::start(WEIR, CLEAN);
    for (name, node, has_failed) in [("a", 1, true), ("b", 0, false), ("c", 1, false)] {
        let line = format!("flock {name} true; {PAUSE}; exit 1");
        let mut maker = Some(paused(named(&cluster, 0, "cal", name, &line)));
        maker.take_if(|_| has_failed).map(|maker| resumed(maker).fails());
        let holder =
            paused(cluster.task(node, "other", &format!("flock {name} bash -c '{PAUSE}'")));
        maker.map(|maker| resumed(maker).fails());
        named(&cluster, 0, "cal", name, &format!("! flock -n {name} true")).succeeds();
        resumed(holder).succeeds();
    }
}

#[test]
fn a_clean_retry_removes_its_failed_link_to_an_accepted_file() {
    let cluster = start(UNTIL_READ, "", CLEAN);
    cluster.task(0, "ingest", "echo half > raw/a; exit 1").fails();
    cluster.weir(&["accept", "raw/a"]).succeeds();
    named(&cluster, 1, "cal", "a", "ln raw/a cal/a; exit 1").fails();
    named(&cluster, 1, "cal", "a", "test -e cal/a || ln raw/a cal/a").succeeds();
    assert_eq!(read(&cluster, "cal/a"), "half\n");
}

#[test]
fn a_lock_file_that_a_clean_retry_has_removed_since_its_open_cannot_be_locked() {
    let cluster = Cluster::start(WEIR, CLEAN);
    for (name, node) in [("a", 0), ("b", 1)] {
        named(&cluster, 0, "cal", name, &format!("flock {name} true; exit 1")).fails();
        let late =
            paused(cluster.task(node, "other", &format!("exec 3<> {name}; {PAUSE}; flock 3")));
        let retry =
            paused(named(&cluster, 0, "cal", name, &format!("flock {name} bash -c '{PAUSE}'")));
        resumed(late).fails_with("flock: 3: Input/output error");
        resumed(retry).succeeds();
    }
}

#[test]
fn a_stores_reader_is_not_given_a_chunk_that_was_restored_for_a_retry() {
    let store = "directories = [{ path = '*.zarr', writer = 'cal', readers = ['image'], store = true, commit = 'maker' }]";
    let cluster = Cluster::start(WEIR, &format!("{store}\n{CLEAN}"));
    named(&cluster, 0, "cal", "make", "mkdir a.zarr; echo old > a.zarr/0").succeeds();
    named(&cluster, 0, "cal", "fill", "echo ne > a.zarr/0; exit 1").fails();
    named(&cluster, 0, "cal", "fill", "exit 1").fails();
    cluster.task(1, "image", "cat a.zarr/0").fails_with("Input/output error");
    named(&cluster, 0, "cal", "fill", "echo new > a.zarr/0").succeeds();
    assert_eq!(cluster.task(1, "image", "cat a.zarr/0").succeeds(), "new\n");
}
