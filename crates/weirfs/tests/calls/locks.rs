//! A lock's holder sees all that earlier holders did, or gets an error.

use weir_testkit::scripts::*;

use crate::*;

#[test]
fn a_holder_on_another_node_is_told_a_size_with_its_last_hole() {
    let cluster = after(": > lock; : > table");
    let pad = "flock lock sh -c 'echo first >> table; truncate -s 4096 table'";
    let _first = paused(cluster.task(0, "add", &format!("{pad}; {PAUSE}")));
    assert_eq!(cluster.task(1, "add", "flock lock stat -c %s table").succeeds(), "4096\n");
}

#[test]
fn the_command_of_an_outside_flock_is_told_the_true_size() {
    let cluster = after(": > lock");
    let add = "mkfifo $SCRATCH/{ask,done}; exec 3> log; echo paused
        while read -r < $SCRATCH/ask; do flock lock echo >&3; echo > $SCRATCH/done; done";
    let _adder = paused(cluster.task(0, "add", add));
    let turn = "echo > $SCRATCH/ask; cat $SCRATCH/done > /dev/null; flock lock stat -c %s log";
    let sizes = cluster.shell(1, &format!("for _ in {{1..9}}; do {turn}; done | xargs"));
    assert_eq!(sizes.succeeds(), "1 2 3 4 5 6 7 8 9\n");
}

#[test]
fn the_killed_command_of_an_outside_flock_takes_back_no_finished_update() {
    let cluster = after(": > lock; echo heading > table");
    let add = format!("flock lock sh -c 'echo first >> table'; {PAUSE}");
    let first = paused(cluster.task(0, "add", &add));
    cluster.shell(0, "flock lock sh -c 'exec >> table; printf sec; kill -9 $$'").fails();
    resumed(first).succeeds();
    cluster.wait_state(2, "table", "failed");
    cluster.weir(&["salvage", "--restore", "table"]).succeeds();
    assert_eq!(look(&cluster, "cat table"), "heading\nfirst\n");
}

/// `reader` has opened a file that says "old", and is about to lock and read it.
fn assert_is_not_old(reader: weir_testkit::Running) {
    let read = resumed(reader).wait();
    assert!(read.stdout == "paused\nnew\n" || read.stderr.contains(ESTALE), "{read}");
}

#[test]
fn a_lock_leaves_no_inherited_handle_on_old_bytes() {
    let cluster = after(": > lock; echo old > count");
    let line = format!("exec 3< count; {PAUSE}; flock lock cat <&3; true");
    let reader = paused(cluster.shell(0, &line));
    cluster.task(0, "add", "flock lock sh -c 'echo new > count'").succeeds();
    assert_is_not_old(reader);
}

#[test]
fn a_tasks_lock_on_another_file_does_not_end_its_drivers_loop() {
    let cluster = after(": > lock; : > own; seq 3 > list");
    let run = format!("$WEIR run --step work --node {} -- flock lock echo $n", cluster.name(0));
    let line =
        format!("exec 3< list 9< own; flock 9; {PAUSE}; while read -r n; do {run}; done <&3");
    let driver = paused(cluster.shell(0, &line));
    cluster.task(0, "add", "echo 4 >> list").succeeds();
    assert!(resumed(driver).succeeds().starts_with("paused\n1\n2\n3\n"));
}

#[test]
fn a_lock_leaves_no_handle_on_the_old_bytes_of_a_removed_file() {
    let cluster = after("true");
    for node in [0, 1] {
        cluster.task(0, "make", "echo old > job").succeeds();
        let links = "test $(stat -c %h - <&3) = 0 2> /dev/null || exec echo misled";
        let line = format!("exec 3< job; {PAUSE}; flock 3; {{ {links}; }} 2> /dev/null; cat <&3");
        let reader = paused(cluster.task(0, "work", &line));
        cluster.task(node, "work", "exec 3< job; flock 3; echo new > job; rm job").succeeds();
        assert_is_not_old(reader);
    }
}

#[test]
fn after_a_lock_fstat_does_not_give_an_old_size() {
    let cluster = after(": > lock; echo one > log");
    let line = format!("exec 3< log; {PAUSE}; flock lock stat -c %s - <&3 | sed s/8/new/");
    let follower = paused(cluster.task(0, "follow", &line));
    cluster.task(1, "add", "flock lock sh -c 'echo two >> log'").succeeds();
    assert_is_not_old(follower);
}

#[test]
fn a_holder_on_another_node_is_told_the_size_of_a_stream_with_a_gap() {
    let rules = "files = [{ path = 'table', writer = 'add', readers = ['sum'], stream = true, commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "make", ": > lock").succeeds();
    let skip = "echo first >> table; echo last | dd of=table bs=1M seek=3 conv=notrunc";
    let _first = paused(cluster.task(0, "add", &format!("flock lock sh -c '{skip}'; {PAUSE}")));
    assert_eq!(cluster.shell(1, "flock lock stat -c %s table").succeeds(), "3145733\n");
}

#[test]
fn a_close_in_an_exit_handler_frees_its_lock_and_commits_nothing() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'log', commit = 'close' }]");
    let code = r#"#include <fcntl.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>
void note(void) {
    int fd = open("log", O_WRONLY | O_APPEND | O_CREAT, 0644);
    if (!flock(fd, LOCK_EX) && write(fd, "line\n", 5) == 5 && !close(fd)) write(1, "noted\n", 6);
}
int main(void) { atexit(note); atexit(note); exit(1); }"#;
    std::fs::write(cluster.scratch().join("leave.c"), code).unwrap();
    cluster.shell(0, "cd $SCRATCH; cc leave.c").succeeds();
    assert_eq!(cluster.task(0, "w", "$SCRATCH/a.out; true").wait().stdout, "noted\nnoted\n");
    cluster.task(1, "look", "cat log").fails_with(EIO);
}

#[test]
fn only_what_is_left_of_a_range_keeps_other_nodes_out() {
    let cluster = after("echo data > table");
    let open = "from fcntl import *; fd = os.open('table', os.O_RDWR)";
    let hold = format!(
        "{open}; lockf(fd, LOCK_EX, 100); lockf(fd, LOCK_UN, 20, 40); lockf(fd, LOCK_SH, 10, 90)
input('paused')"
    );
    let holder = paused(python_task(&cluster, 0, "produce", &hold));
    let take = format!(
        "{open}; lockf(fd, LOCK_EX, 20, 40); lockf(fd, LOCK_SH, 10, 90)
for kind, at in (LOCK_SH, 0), (LOCK_SH, 39), (LOCK_SH, 60), (LOCK_SH, 89), (LOCK_EX, 90):
    try: lockf(fd, kind | LOCK_NB, 1, at)
    except BlockingIOError: print(at)"
    );
    assert_eq!(answer(python_task(&cluster, 1, "consume", &take)), "0 39 60 89 90");
    finish(holder);
    python_task(&cluster, 2, "all", &format!("{open}; lockf(fd, LOCK_EX)")).succeeds();
}

#[test]
fn the_maker_of_a_lock_directory_is_told_the_true_size() {
    let cluster = after("mkfifo $SCRATCH/{ask,done}");
    // A node may still show a lock that a running task on another has just removed.
    let lock = "until mkdir lock; do sleep 0.01; done";
    let add = format!(
        "exec 3> log; echo paused
        while read -r < $SCRATCH/ask; do {lock}; echo >&3; rmdir lock; echo > $SCRATCH/done; done"
    );
    let _adder = paused(cluster.task(0, "add", &add));
    let turn = format!(
        "echo > $SCRATCH/ask; cat $SCRATCH/done > /dev/null
        {lock}; stat -c %s log; rmdir lock"
    );
    let turns = format!("for _ in {{1..9}}; do {turn}; done | xargs");
    assert_eq!(cluster.task(1, "add", &turns).succeeds(), "1 2 3 4 5 6 7 8 9\n");
    assert_eq!(cluster.shell(2, &turns).succeeds(), "10 11 12 13 14 15 16 17 18\n");
}

#[test]
fn a_task_that_is_started_under_a_directorys_lock_is_refused() {
    let cluster = after("mkdir db; echo 0 > db/count");
    let run = format!("$WEIR run --step add --task 1 --node {} --", cluster.name(0));
    let update = "echo 1 > db/count || true";
    cluster
        .shell(0, &format!("flock db {run} bash -ec '{update}'"))
        .fails_with("lock a file instead");
    assert_eq!(look(&cluster, "cat db/count"), "0\n");
}

#[test]
fn a_shell_that_has_made_a_name_does_not_wait_for_a_paused_writer() {
    let cluster = Cluster::builder(WEIR, "").nodes(5).arg("--timeout=120s").start();
    cluster.task(0, "make", "touch old; rm old").succeeds();
    let _writer = paused(cluster.task(4, "w", &format!("exec 3> log; echo one >&3; {PAUSE}")));
    let look = "stat -c %s log";
    let wait = format!("until [[ $({look}) == 4 ]]; do sleep 0.1; done");
    let line = format!("{wait}; mkdir mine; {look}; {PAUSE}; timeout 30 {look}; true");
    let shell = paused(cluster.shell(0, &line));
    cluster.pause(4);
    let found = answer(resumed(shell));
    cluster.resume(4);
    assert_eq!(found, "4 4");
}

#[test]
fn the_maker_of_a_link_to_its_own_growing_file_is_told_the_true_size() {
    let cluster = after("mkfifo $SCRATCH/{ask,done}; touch old; rm old");
    let add = "exec 3> log; echo paused
        while read -r < $SCRATCH/ask; do echo >&3; echo > $SCRATCH/done; done";
    let _adder = paused(cluster.task(0, "add", add));
    let turn = "echo > $SCRATCH/ask; cat $SCRATCH/done > /dev/null
        : > mine; ln mine lock; stat -c %s log; rm lock mine";
    let turns = format!("for _ in {{1..9}}; do {turn}; done | xargs");
    assert_eq!(cluster.task(1, "add", &turns).succeeds(), "1 2 3 4 5 6 7 8 9\n");
}

#[test]
fn the_next_holder_of_a_lock_file_learns_that_it_was_removed_before_its_commit() {
    let cluster = after("true");
    let open = "import fcntl
fd = os.open('lock', os.O_RDWR | os.O_CREAT); input('paused'); fcntl.flock(fd, fcntl.LOCK_EX)";
    let first = paused(python_task(&cluster, 0, "one", &format!("{open}; os.unlink('lock')")));
    let look = format!("{open}; print('', os.fstat(fd).st_nlink, os.fstat(fd).st_nlink)");
    let next = paused(python_task(&cluster, 0, "two", &look));
    resumed(first).succeeds();
    assert_eq!(answer(resumed(next)), "0 0");
}
