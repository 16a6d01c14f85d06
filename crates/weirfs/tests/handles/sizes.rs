//! Calls that go by a file's size.

use super::*;

#[test]
fn fallocate_never_cuts_off_another_tasks_block() {
    let cluster = start();
    for node in [0, 1] {
        make(&cluster, ": > cube");
        let mut tasks = [(node, "b"), (0, "a")].map(|(at, step)| Python::start(&cluster, at, step));
        tasks.iter_mut().for_each(|task| _ = task.run("fd = os.open('cube', O_WRONLY)"));
        for (mut task, (at, byte)) in tasks.into_iter().zip([(4096, 'B'), (0, 'A')]) {
            task.run(&format!("os.posix_fallocate(fd, {at}, 4096)"));
            task.run(&format!("os.pwrite(fd, b'{byte}' * 4096, {at})"));
            task.exit().succeeds();
        }
        assert_eq!(look(&cluster, "tr -s AB < cube"), "AB");
    }
}

#[test]
fn fallocate_extends_a_file_that_another_task_has_cut() {
    let cluster = start();
    make(&cluster, "printf 12345678 > f");
    let mut task = Python::start(&cluster, 0, "a");
    task.run("fd = os.open('f', O_WRONLY)");
    make(&cluster, "printf 1 > f");
    task.run("os.posix_fallocate(fd, 0, 4)");
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat f"), "1\0\0\0");
}

#[test]
fn a_locks_holder_is_not_told_the_size_so_far() {
    let cluster = start();
    make(&cluster, "printf 41 > count; : > lock");
    let add = "lock = open('lock'); flock(lock, LOCK_EX)
n = int(get('count')) if os.stat('count').st_size else 0
put('count', b'%d' % (n + 1)); lock.close()";
    let mut tasks = [0, 1].map(|node| Python::start(&cluster, node, "add"));
    tasks.iter_mut().for_each(|task| _ = task.run(add));
    drop(tasks.map(|task| task.exit().succeeds()));
    assert_eq!(look(&cluster, "cat count"), "43");
}

#[test]
fn a_record_lock_does_not_show_other_steps_the_size_so_far() {
    let cluster = start();
    let [mut writer, mut other] = ["w", "pack"].map(|step| Python::start(&cluster, 0, step));
    writer.run("f = open('f', 'wb', 0); lockf(f, LOCK_EX); lockf(f, LOCK_UN); f.write(b'half')");
    other.run("pass").send("os.stat('f').st_size");
    other.assert_blocked();
    writer.run("f.write(b'rest')");
    writer.exit().succeeds();
    assert_eq!(other.answer(), "8");
}

#[test]
fn sendfile_gives_what_was_written_through_another_descriptor() {
    let cluster = start();
    make(&cluster, "printf old > f");
    let mut task = Python::start(&cluster, 0, "w");
    assert_eq!(task.run("fd = os.open('f', O_RDWR)").ask("send(fd)"), "old");
    let changes = [
        ("other = os.open('f', O_WRONLY | O_TRUNC)", ""),
        ("os.write(other, b'new and long')", "new and long"),
        ("os.write(other, b'er')", "new and longer"),
        ("os.pwrite(other, b'NEW', 0)", "NEW and longer"),
        ("os.ftruncate(other, 3)", "NEW"),
        ("os.ftruncate(other, 4)", "NEW\0"),
        ("for _ in range(500): os.write(other, b'x')\nos.pwrite(other, b'-' * 14, 0)", "-"),
    ];
    for (change, start) in changes {
        let sent = task.run(change).ask("send(fd)");
        assert!(sent.starts_with(start), "{change}: {sent:?}");
        assert_eq!(sent, task.ask("os.pread(fd, 9999, 0)"), "{change}");
    }
    task.exit().succeeds();
}

/// How many of 60 copies have zeros, of a file that their task is writing.
fn copies_with_zeros(options: &[&str]) -> u32 {
    let cluster = with_library();
    let mut task = Python::with(&cluster, 0, "w", options);
    // A head start gives the writer a ring.
    task.run(
        "def zeros(head_start):
    writing, out = os.open('log', O_WRONLY | O_CREAT), os.memfd_create('out')
    for _ in range(head_start): os.write(writing, b'x' * 5000)
    reading = os.open('log', O_RDONLY)
    if not (pid := os.fork()):
        for _ in range(100): os.write(writing, b'x' * 5000)
        os._exit(0)
    while not os.waitpid(pid, os.WNOHANG)[0]: os.sendfile(out, reading, None, 1 << 30)
    copy = os.pread(out, 1 << 22, 0)
    for fd in writing, reading, out: os.close(fd)
    os.unlink('log')
    return 0 in copy",
    );
    task.ask("sum(zeros(n % 2 * 100) for n in range(60))").parse().unwrap()
}

#[test]
fn sendfile_beside_its_tasks_writes_gives_no_zeros() {
    assert_eq!(copies_with_zeros(&[]), 0);
}

#[test]
fn sendfile_beside_its_tasks_writes_gives_no_zeros_without_the_library() {
    let spoilt = copies_with_zeros(&["--no-preload"]);
    // Before a write dropped its page, at least one copy in seven had zeros. That part is fixed.
    assert!(spoilt <= 2, "{spoilt} of 60 copies had zeros");
}

/// One thread appends, while another keeps asking for the size of the file that a third reads.
#[test]
fn a_size_that_is_asked_for_beside_a_write_uncovers_no_zeros() {
    let source = r#"#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>
static int reading, writing;
static _Atomic int is_done;
static char *name, record[5000], copy[1 << 20];
static void *append(void *unused) {
    for (int n = 0; n < 100; n++) if (write(writing, record, 5000) != 5000) _exit(1);
    is_done = 1;
    return 0;
}
static void *measure(void *unused) {
    for (struct stat found; !is_done;) fstat(reading, &found), stat(name, &found);
    return 0;
}
int main(int count, char **names) {
    int spoilt = 0;
    memset(record, 'x', 5000);
    for (int n = 1; n < count; n++) {
        int is_older = n % 3, sends = n % 3 != 1, out = memfd_create("out", 0);
        name = names[n];
        if (is_older) reading = open(name, O_RDONLY);
        writing = open(name, O_WRONLY | O_APPEND);
        if (write(writing, record, 1) != 1) return 1;
        if (!is_older) reading = open(name, O_RDONLY);
        pthread_t threads[2];
        is_done = 0;
        pthread_create(threads, 0, append, 0), pthread_create(threads + 1, 0, measure, 0);
        long total = 0;
        for (long got = 1, was_done = 0; got || !was_done; total += got) {
            was_done = is_done;
            got = sends ? sendfile(out, reading, 0, 1 << 19) : read(reading, copy + total, 1 << 19);
            if (got < 0) return 2;
        }
        pthread_join(threads[0], 0), pthread_join(threads[1], 0);
        if (total != 500004 || (sends && pread(out, copy, total, 0) != total)) return 3;
        spoilt += memchr(copy, 0, total) != 0;
        close(out), close(reading), close(writing);
    }
    printf("%d", spoilt);
}"#;
    let cluster = start();
    let program = compile(&cluster, source);
    make(&cluster, "printf old | tee {1..30}");
    let spoilt: u32 = cluster.task(0, "w", &format!("{program} *")).succeeds().parse().unwrap();
    // Before a size waited for the padded page to go, about half had zeros. That part is fixed.
    assert!(spoilt <= 2, "{spoilt} of 30 copies had zeros");
}

/// The kernel places both at one offset, and each of the two FUSE inodes counts only its own.
#[test]
fn sendfile_reaches_the_end_of_two_appends_that_have_raced() {
    let cluster = start();
    let mut task = Python::start(&cluster, 0, "w");
    task.run(
        "import threading
def is_whole(name):
    put(name, b'x')
    os.system(f'$WEIR wait {name}')
    both = [os.open(name, access | O_APPEND) for access in (O_WRONLY, O_RDWR)]
    for fd in both: os.write(fd, b'x')
    reading, out, sent = os.open(name, O_RDONLY), os.memfd_create('out'), 0
    for turn in range(1, 101):
        threads = [threading.Thread(target=os.write, args=(fd, b'x' * 5000)) for fd in both]
        for thread in threads: thread.start()
        for thread in threads: thread.join()
        while more := os.sendfile(out, reading, None, 1 << 20): sent += more
        if sent != 3 + turn * 10000: return False
    return True",
    );
    assert_eq!(task.ask("{is_whole(f'{n}.close') for n in range(3)}"), "{True}");
    task.exit().succeeds();
}

/// The server leaves a few bytes in the ring for a while.
#[test]
fn a_file_is_not_dated_after_one_that_was_written_later() {
    let cluster = with_library();
    let mut task = Python::start(&cluster, 0, "w");
    task.run(
        "import time
def is_in_order(a, b):
    with open(a, 'wb', 0) as first:
        for _ in range(5000): first.write(b'x' * 100)
        before = time.time_ns() - 10**9; first.write(b'x')
        put(b, b'x'); time.sleep(.1)
    return before < os.stat(a).st_mtime_ns <= os.stat(b).st_mtime_ns",
    );
    assert_eq!(task.ask("{is_in_order(f'a{n}', f'b{n}') for n in range(5)}"), "{True}");
}
