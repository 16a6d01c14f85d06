//! An error that no disk would have given fails its task, whatever the program makes of it.

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "state/count", commit = "exit" },
    { path = "ten", commit = { bytes = 10 } },
]
"#;

#[test]
fn a_locked_update_through_an_old_handle_is_never_lost_silently() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "prepare", "echo 41 > count").succeeds();
    let update = "flock 9 || exit; read n <&9 || true; echo $((n + 1)) > count || true";
    let mut slow = started(&cluster, 1, "add", &format!("exec 9< count; echo; read -r; {update}"));
    cluster.task(0, "add", &format!("exec 9< count; {update}")).succeeds();
    slow.send_line("");
    if slow.wait().status.success() {
        assert_eq!(cluster.task(2, "check", "cat count").succeeds(), "43\n");
    }
}

#[test]
fn a_stat_that_gives_way_to_a_lock_fails_its_task() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "prepare", "mkdir state; : > state/lock").succeeds();
    let writer = started(&cluster, 0, "add", "echo 1 > state/count; echo; read -r");
    let look = r#"import fcntl
lock = open("state/lock"); fcntl.lockf(lock, fcntl.LOCK_SH); os.path.exists("state/count")"#;
    cluster.task(1, "sum", &python(look)).fails_with("another node is writing it");
    finish(writer);
}

#[test]
fn sqlites_look_at_another_nodes_journals_fails_no_task() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "prepare", "mkdir state; : > state/db").succeeds();
    let write = "exec 3> state/db-wal 4> state/db-journal; echo a >&3; echo ab >&4; echo; read -r";
    let writer = started(&cluster, 0, "add", write);
    let look = r#"import fcntl
lock = open("state/db"); fcntl.lockf(lock, fcntl.LOCK_SH)
print(os.path.getsize("state/db-wal"), os.path.getsize("state/db-journal"))"#;
    assert_eq!(cluster.task(1, "sum", &python(look)).succeeds(), "2 3\n");
    finish(writer);
}

#[test]
fn a_busy_file_fails_a_task_that_renames_it_and_not_one_that_opens_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", "exec 3> a; echo; read -r");
    cluster.task(1, "w", "if echo > a; then exit 1; fi").succeeds();
    cluster.task(1, "w", "mv a b || true").fails_with("another node is writing it");
    finish(writer);
}

#[test]
fn a_write_that_is_refused_after_the_commit_fails_its_task() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for offset in [0, 10] {
        let code = format!(
            r#"fd = os.open("ten", os.O_CREAT | os.O_TRUNC | os.O_WRONLY); os.write(fd, bytes(10))
try: os.pwrite(fd, b"HEAD", {offset})
except OSError: pass"#
        );
        cluster.task(0, "w", &python(&code)).fails_with("was given an error for ten");
    }
}

#[test]
fn a_process_outside_a_task_commits_nothing_after_an_error() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "echo 2 > in; exit 1").fails();
    let code = r#"try: open("in").read()
except OSError: pass
with open("out", "w") as file: file.write("0")"#;
    cluster.shell(1, &python(code)).fails_with(EIO);
    cluster.wait_state(2, "out", "failed");
}
