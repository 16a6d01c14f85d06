//! Handles that go on showing what was true earlier.

use crate::*;

#[test]
fn a_cached_size_from_a_raw_call_is_one_that_the_file_has_had() {
    let cluster = Cluster::start(WEIR, "");
    let code = format!(
        "import ctypes, struct
fd, status = os.open('out', os.O_WRONLY | os.O_CREAT), ctypes.create_string_buffer(256)
for _ in range(500): os.write(fd, b'x' * 100)
EMPTY_PATH, DONT_SYNC, SIZE = 0x1000, 0x4000, 0x200
assert ctypes.CDLL(None).syscall({}, fd, b'', EMPTY_PATH | DONT_SYNC, SIZE, status) == 0
print(struct.unpack_from('Q', status, 40)[0] <= 50000)",
        libc::SYS_statx
    );
    let found = answer(python_task(&cluster, 0, "w", &code));
    let answers = Answers { right: "True", wrong: "False" };
    known_bug("cached-size-is-false-beside-the-library", &*found, answers);
}

#[test]
fn a_lock_shows_a_handle_a_change_under_a_name_that_another_node_has_linked() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo old >a; : >lock").succeeds();
    let edit = "exec 3<a; echo paused; read -r; flock lock cat <&3";
    let editor = paused(cluster.task(0, "edit", edit));
    cluster.task(1, "move", "ln a b; rm a").succeeds();
    cluster.task(1, "change", "flock lock sh -c 'echo new >b'").succeeds();
    let answers = Answers { right: "(exit status: 1)", wrong: "old" };
    known_bug("write-after-link-and-unlink-is-lost", &*answer(resumed(editor)), answers);
}

#[test]
fn a_task_sees_its_own_append_through_its_standard_input() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo one >list").succeeds();
    let run = format!("$WEIR run --step add --node {}", cluster.name(0));
    let seen = cluster.shell(0, &format!("{run} -- sh -c 'echo two >> list; xargs' < list"));
    let answers = Answers { right: "one two\n", wrong: "one\n" };
    known_bug("handle-misses-its-tasks-change", &*seen.succeeds(), answers);
}
