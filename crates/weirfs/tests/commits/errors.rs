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

#[test]
fn a_freed_name_can_be_written_over_without_o_trunc_but_not_patched() {
    let rules = r#"steps.r.sink = true
        files = [{ path = "*", writer = "w", readers = ["r"], keep = "until-read" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "printf 12345 | tee h5 long cut patched holed updated").succeeds();
    cluster.task(1, "r", "cat h5 long cut patched holed updated").succeeds();
    cluster.wait_status("all to be freed", |status| status.files.more["freed"] == 6);
    cluster.task(0, "w", &python(r#"import h5py; h5py.File("h5", "a")"#)).fails();
    cluster.task(0, "w", &python(r#"import h5py; h5py.File("h5", "w").close()"#)).succeeds();
    let fortran = |body: &str| {
        let build = format!("gfortran -ffree-form -x f95 -o $SCRATCH/w - <<< \"{body}; end\"");
        cluster.task(0, "w", &format!("{build}; $SCRATCH/w"))
    };
    let stream = |name| format!("open(9, file='{name}', access='stream'); write(9) 'xy'");
    fortran(&format!("{}, 'abcd'", stream("long"))).succeeds();
    fortran("open(9, file='cut'); write(9, '(a)') 'z'").succeeds();
    assert_eq!(cluster.task(1, "r", "cat long cut").succeeds(), "xyabcdz\n");
    fortran(&stream("patched")).fails_with("written over in part");
    fortran(&format!("{}; flush(9); write(9, pos=6) 'more'", stream("holed")))
        .fails_with("written over in part");
    let update = r#"file = open("updated", "r+b", 0); file.write(b"9"); file.seek(0, 2); file.write(b"longer")"#;
    cluster.task(0, "w", &python(update)).fails_with("No data available");
    for name in ["patched", "holed", "updated"] {
        cluster.task(1, "r", &format!("cat {name}")).fails();
    }
}

#[test]
fn h5py_can_replace_a_failed_file() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "*", writer = "w" }]"#);
    cluster.task(0, "w", "echo half > h5; exit 1").fails();
    let open = |mode| python(&format!(r#"import h5py; h5py.File("h5", "{mode}").close()"#));
    cluster.task(0, "w", &open("a")).fails_with("Input/output error");
    cluster.task(0, "w", &open("w")).succeeds();
    cluster.task(1, "r", &open("r")).succeeds();
}
