//! Only a program's own closes count towards `closes`, and each task's only once.

use crate::*;

const RULES: &str = r#"files = [{ path = "*", commit.closes = 2 }]"#;

/// `path` has had one close that counts.
fn assert_needs_one_more(cluster: &Cluster, path: &str) {
    assert_says(&cluster.weir(&["why", path]).stdout, &["1 of 2 closes"]);
    named(cluster, 0, "w", "last", &format!("echo >> {path}")).succeeds();
    assert_eq!(cluster.state(0, path).unwrap(), "committed");
}

#[test]
fn a_descriptor_that_only_reads_and_a_truncation_by_path_are_no_closes() {
    let cluster = Cluster::start(WEIR, RULES);
    let create = python(r#"os.close(os.open("made", os.O_CREAT))"#);
    cluster.task(0, "w", &format!("{create}; echo >> made")).succeeds();
    assert_needs_one_more(&cluster, "made");
    cluster.task(0, "w", "echo > sized").succeeds();
    cluster.task(0, "w", &python(r#"os.truncate("sized", 9)"#)).succeeds();
    assert_needs_one_more(&cluster, "sized");
}

#[test]
fn a_repeats_close_takes_the_place_of_its_first_runs() {
    let cluster = Cluster::start(WEIR, RULES);
    for _ in 0..2 {
        named(&cluster, 0, "w", "first", "echo header > scan").succeeds();
    }
    assert_needs_one_more(&cluster, "scan");
}

#[test]
fn runs_of_one_command_line_with_no_id_each_count() {
    let cluster = Cluster::start(WEIR, RULES);
    for _ in 0..2 {
        cluster.task(0, "w", "echo row >> table").succeeds();
    }
    assert_eq!(cluster.state(0, "table").unwrap(), "committed");
}

#[test]
fn another_programs_create_does_not_commit_what_a_crashing_python_has_left() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'out', commit = 'close' }]");
    // The file is closed first, and the slow object goes later in the same shutdown.
    let code = r#"
import os, sys
class Slow:
    def __del__(self, read=os.read, write=os.write):
        write(1, b"paused\n"); read(0, 1)
def main():
    out = open("out", "w"); out.write("half")
    slow = Slow()
    raise ValueError
main()"#;
    std::fs::write(cluster.root().join("crash.py"), code).unwrap();
    let line = format!(
        "python3 {}/crash.py < <(read -r; exec 3> other; sleep 1) || exit 1",
        cluster.root().display()
    );
    resumed(paused(cluster.task(0, "w", &line))).fails();
    assert_eq!(cluster.state(0, "out").unwrap(), "failed");
}
