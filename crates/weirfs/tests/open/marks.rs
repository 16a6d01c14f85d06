//! Ways round the marks of short scans.

use crate::*;

const INHERITED: &str = "inherited-input-loses-its-mark-outside-a-task";
const PIPED: &str = "pipe-drops-the-mark-of-a-short-scan";
const UNMARKED: Answers<bool> = Answers { right: true, wrong: false };

/// Whether `copy` has a mark after `line`, which runs outside any task. `image` is made from a short scan, and
/// `run` starts a task.
fn is_copy_marked(line: &str) -> bool {
    let rules = "directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit = { files = 2, matching = '*' }, at_least = 1, deadline = '1s' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; echo short >scan/1").succeeds();
    cluster.task(0, "r", "cat scan/* >image").succeeds();
    let run = r#"cd $N1; run() { weir run --node n1 --step any -- sh -c "$1"; }"#;
    script(&cluster, &format!("{run}; {line}; weir wait copy; test -s copy")).succeeds();
    cluster.attribute(0, "copy", "user.weir.incomplete").is_ok()
}

#[test]
fn an_inherited_input_that_is_closed_before_the_first_write_passes_its_mark_on() {
    let copy = python(r#"text = input(); os.close(0); open("copy", "w").write(text)"#);
    known_bug(INHERITED, is_copy_marked(&format!("{{ {copy}; true; }} <image")), UNMARKED);
}

#[test]
fn an_orphans_older_handle_does_not_mark_a_whole_files_copy() {
    let line = "dash -c 'exec 3<image; sleep 600 >/dev/null 2>&1 &'; run 'echo whole >image'
        dash -c 'cat <image >copy; true'";
    known_bug(INHERITED, is_copy_marked(line), Answers { right: false, wrong: true });
}

#[test]
fn a_mark_follows_a_process_substitution() {
    known_bug(PIPED, is_copy_marked("cp <(run 'cat image') copy"), UNMARKED);
}

#[test]
fn a_mark_follows_a_pipe_into_another_nodes_mount() {
    known_bug(PIPED, is_copy_marked("run 'cat image' | dd of=$N2/copy"), UNMARKED);
}

#[test]
fn a_mark_follows_a_pipe_outside_any_task() {
    known_bug(PIPED, is_copy_marked("cat image | gzip >copy"), UNMARKED);
}
