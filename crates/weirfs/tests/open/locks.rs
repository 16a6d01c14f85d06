//! Locks, and the databases that rest on them.

use crate::*;

#[test]
fn a_read_only_query_is_answered_beside_a_writer() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "prepare", "sqlite3 db 'create table scans(n)'").succeeds();
    let _writer = paused(python_task(&cluster, 0, "log", "import sqlite3
db = sqlite3.connect('db'); db.execute('insert into scans values (7)'); db.commit(); input('paused')"));
    let mut query = cluster.task(0, "look", "sqlite3 db 'select n from scans'");
    wait_ended_or_waiting(&cluster, &mut query, "db");
    known_hang("read-only-query-waits-for-the-writer", || !query.is_running());
}

#[test]
fn two_attempts_query_a_database_in_wal_mode_at_once() {
    let rules = "steps = { ingest.tasks = 1, cal.attempts = 1 }
        files = [{ path = '*.vis', writer = 'ingest', readers = ['cal'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster
        .task(
            0,
            "ingest",
            "sqlite3 db 'pragma journal_mode=wal; create table sky(n)'; touch a.vis b.vis",
        )
        .succeeds();
    let query = "import os, sqlite3, sys, time
def wait_for(count):
    while len(os.listdir('scratch')) < count: time.sleep(0.02)
wait_for(sys.argv[2] == 'b')
try: db = sqlite3.connect(sys.argv[1]); db.execute('select * from sky').fetchall()
finally: os.mkdir('scratch/' + sys.argv[2])
wait_for(2)";
    std::fs::write(cluster.root().join("query.py"), query).unwrap();
    let mut worker = script(
        &cluster,
        "weir work --step cal --slots 2 --each '*.vis' -- python3 query.py {mount}/db {1}",
    );
    wait_until("an attempt's end", || {
        !worker.is_running() || worker.stderr().contains("has failed")
    });
    touch(&cluster, "over");
    let finished = worker.wait();
    known_error("workers-cannot-share-a-wal-database", &finished, "must write its files alone");
}

#[test]
fn a_database_in_wal_mode_can_be_read_after_a_reader_has_failed() {
    let cluster = Cluster::start(WEIR, "");
    cluster
        .task(0, "prepare", "sqlite3 db 'pragma journal_mode=wal; create table sky(n)'")
        .succeeds();
    cluster.task(0, "cal", "sqlite3 -readonly db 'select * from sky'; exit 1").fails();
    let finished = cluster.task(0, "image", "sqlite3 -readonly db 'select * from sky'").wait();
    known_error("failed-reader-locks-everyone-out-of-a-database", &finished, "disk I/O error");
}

#[test]
fn a_lock_long_after_a_removal_leaves_a_handle_on_the_unchanged_file() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'count.*', commit = 'close' }]");
    cluster.task(0, "make", "seq 3 >list; : >lock").succeeds();
    let reader =
        paused(cluster.task(0, "r", &format!("exec 3<list; {PAUSE}; flock lock true; cat <&3")));
    let line = "flock lock rm list
        for f in count.{1..20}; do for i in {1..55}; do echo $i >$f; done & done; wait";
    cluster.task(1, "count", line).succeeds();
    let finished = resumed(reader).wait();
    known_error("forgotten-rewrites-end-a-loop-over-a-removed-list", &finished, "Stale file");
}

#[test]
fn a_lock_moves_a_handle_on_a_large_file_that_another_task_has_open() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "truncate -s 65M table").succeeds();
    let open = format!("exec 3<table; {PAUSE}; flock -s 3");
    let [reader, _other] = ["one", "two"].map(|step| paused(cluster.task(0, step, &open)));
    cluster.task(1, "edit", "flock table sh -c 'echo new >table'").succeeds();
    known_error("older-handles", &resumed(reader).wait(), "Stale file handle");
}
