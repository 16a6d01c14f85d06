//! A write goes where a disk would put it, or fails its task.

use crate::*;

#[test]
fn a_write_after_link_and_unlink_fails_its_task() {
    let cluster = after("echo old > log");
    let line = "exec 3>> log; ln log log.1; rm log; echo new >&3 || true";
    cluster.task(0, "add", line).fails_with("could not write log");
    cluster.task(0, "make", "echo old > b").succeeds();
    let scratch = "exec 3>> b; ln b c; rm b c; echo new >&3";
    cluster.task(0, "add", scratch).succeeds();
}

#[test]
fn a_page_that_is_refused_to_the_flusher_fails_its_mapper() {
    let cluster = after("echo old > table");
    let update = python(
        r#"import mmap
with open("table", "r+b") as file: table = mmap.mmap(file.fileno(), 0)
print("paused"); input(); table[:3] = b"new"; print("stored"); input()"#,
    );
    let mapper = paused(cluster.task(0, "update", &update));
    cluster.task(1, "tidy", "mv table table.1").succeeds();
    cluster.task(0, "look", "test ! -e table").succeeds();
    let mut mapper = resumed(mapper);
    mapper.wait_for_output("stored");
    cluster.shell(0, "sync -f .").wait();
    weir_testkit::wait_until("the refusal", || cluster.logs().contains("table"));
    resumed(mapper).fails_with("could not write table");
}

/// A task opens `log` and runs `early`, another node's appends to `log`, and the first then runs `edit`.
fn edit_late(cluster: &Cluster, early: &str, edit: &str) -> weir_testkit::Running {
    cluster.task(0, "make", "echo first > log").succeeds();
    let code =
        format!(r#"fd = os.open("log", os.O_WRONLY); {early}; print("paused"); input(); {edit}"#);
    let late = paused(cluster.task(0, "late", &python(&code)));
    cluster.task(1, "add", "echo second >> log").succeeds();
    resumed(late)
}

#[test]
fn an_older_handle_spoils_nothing_that_was_added_since_it_was_opened() {
    let cluster = after("true");
    let append = r#"os.pwrite(fd, b"third", os.fstat(measured).st_size)"#;
    for (early, edit) in [
        ("measured = fd", append),
        (r#"measured = os.open("log", os.O_RDONLY)"#, append),
        ("pass", "os.ftruncate(fd, os.fstat(fd).st_size + 1)"),
    ] {
        edit_late(&cluster, early, edit).fails_with(ESTALE);
        assert_eq!(look(&cluster, "cat log"), "first\nsecond\n");
    }
    let flagged =
        edit_late(&cluster, "pass", r#"os.pwritev(fd, [b"third"], 0, os.RWF_APPEND)"#).wait();
    let added = if flagged.status.success() { "third" } else { "" };
    assert_eq!(look(&cluster, "cat log"), format!("first\nsecond\n{added}"));
}

#[test]
fn flagged_appends_of_two_steps_all_go_to_the_end() {
    let cluster = after(": > log");
    let append = python(
        r#"fd = os.open("log", os.O_RDWR); print("paused")
while word := input(): os.pwritev(fd, [word.encode()], -1, os.RWF_APPEND); print(word)"#,
    );
    let mut tasks = ["a", "b"].map(|step| paused(cluster.task(0, step, &append)));
    for turn in 0..6 {
        tasks[turn % 2].send_line(&turn.to_string());
        tasks[turn % 2].wait_for_output(&turn.to_string());
    }
    drop(tasks.map(resumed).map(weir_testkit::Running::succeeds));
    assert_eq!(look(&cluster, "cat log"), "012345");
}

#[test]
fn a_commit_does_not_undo_the_time_that_another_node_has_set() {
    let cluster = after("true");
    let writer = paused(cluster.task(0, "make", &format!("echo x > stamp; {PAUSE}")));
    let set = python(r#"os.utime("stamp", (1000, 1000))"#);
    weir_testkit::wait_until("it is not busy", || cluster.shell(1, &set).wait().status.success());
    resumed(writer).succeeds();
    assert_eq!(look(&cluster, "stat -c %Y stamp"), "1000\n");
}
