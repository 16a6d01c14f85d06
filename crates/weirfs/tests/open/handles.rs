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
fn a_lock_on_another_file_shows_no_old_bytes_of_one_that_was_changed_and_removed() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo todo >job; touch lock").succeeds();
    let second = paused(named(
        &cluster,
        0,
        "work",
        "b",
        "exec 3<job; echo paused; read -r; flock lock cat <&3",
    ));
    named(&cluster, 1, "work", "a", "flock lock sh -c 'echo done >job; rm job'").succeeds();
    let found = answer(resumed(second));
    let answers = Answers { right: "(exit status: 1)", wrong: "todo" };
    known_bug("lock-leaves-a-handle-on-an-old-version", &*found, answers);
}
