//! Where appends go, and the position after them.

use super::*;

#[test]
fn the_position_after_an_append_under_a_lock_is_the_end() {
    let cluster = start();
    let append = "flock(f, LOCK_EX); f.write(b'12345'); end = f.tell(); f.close()";
    for (node, mode) in [(0, "ab"), (1, "ab"), (0, "a+b")] {
        make(&cluster, "printf 0123456789 > records");
        let mut tasks = [(node, "a"), (0, "b")].map(|(at, step)| Python::start(&cluster, at, step));
        tasks.iter_mut().for_each(|it| _ = it.run(&format!("f = open('records', '{mode}', 0)")));
        for (mut task, end) in tasks.into_iter().zip(["15", "20"]) {
            assert_eq!(task.run(append).ask("end"), end, "{node}, {mode}");
            task.exit().succeeds();
        }
    }
}

#[test]
fn the_position_after_an_append_beside_a_run_of_writes_is_the_end() {
    let cluster = start();
    let mut task = Python::start(&cluster, 0, "w");
    task.run("run = os.open('log', O_WRONLY | O_CREAT); end = os.open('log', O_WRONLY | O_APPEND)");
    task.run("for _ in range(500): os.write(run, b'x' * 100)\nos.write(end, b'y')");
    assert_eq!(task.ask("os.lseek(end, 0, os.SEEK_CUR)"), "50001");
    task.exit().succeeds();
}

/// Two steps open a file with `access`, and a line is run before each does.
fn are_large_appends_whole(cluster: &Cluster, access: &str, between: &str) -> bool {
    make(cluster, ": > records");
    let mut tasks = ["a", "b"].map(|step| {
        let mut task = Python::start(cluster, 0, step);
        make(cluster, between);
        task.run(&format!("fd = os.open('records', {access} | O_APPEND); it = b'{step}' * 2**21"));
        task
    });
    tasks.iter_mut().for_each(|task| task.send("for _ in range(6): os.write(fd, it)"));
    tasks.iter_mut().for_each(|task| assert_eq!(task.answer(), "None"));
    drop(tasks.map(|task| task.exit().succeeds()));
    let records = std::fs::read(cluster.path(2, "records")).unwrap();
    assert_eq!(records.len(), 12 << 21);
    let is_whole = |record: &[u8]| record.iter().step_by(4096).all(|&byte| byte == record[0]);
    records.chunks(1 << 21).all(is_whole)
}

#[test]
fn large_appends_by_two_steps_stay_whole() {
    let cluster = start();
    for between in ["true", ": > records"] {
        let is_whole = are_large_appends_whole(&cluster, "O_WRONLY", between);
        assert!(is_whole, "with {between:?} between the opens");
    }
}

#[test]
fn large_appends_through_read_write_handles_stay_whole() {
    let is_whole = are_large_appends_whole(&start(), "O_RDWR", "true");
    weir_testkit::racing_bug("large-appends-interleave", || assert!(is_whole));
}

fn position_after_a_cut(no_library: &str, lock: &str) -> String {
    let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", no_library).start();
    make(&cluster, "printf 0123456789 > log");
    let mut task = Python::start(&cluster, 0, "a");
    task.run("f = open('log', 'ab', 0)");
    make(&cluster, ": > log");
    let position = task.run(&format!("{lock}(f, LOCK_EX); f.write(b'12345')")).ask("f.tell()");
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat log"), "12345");
    position
}

#[test]
fn the_position_after_an_append_to_a_file_that_was_cut_is_the_end() {
    assert_eq!(["flock", "lockf"].map(|lock| position_after_a_cut("0", lock)), ["5", "5"]);
}

#[test]
fn the_position_after_a_cut_is_the_end_without_the_library() {
    let position = position_after_a_cut("1", "flock");
    weir_testkit::known_bug("position-wrong-after-a-cut", || assert_eq!(position, "5"));
}

#[test]
fn appending_can_be_turned_on_through_another_descriptor() {
    let cluster = start();
    let number = if cfg!(target_arch = "x86_64") { 72 } else { 25 };
    let raw = format!("import ctypes; ctypes.CDLL(None).syscall({number}, twin, 4, O_APPEND)");
    for turn_on in ["fcntl(twin, F_SETFL, O_APPEND)", &raw] {
        let mut task = Python::start(&cluster, 0, "w");
        task.run(&format!(
            "fd = os.open('f', O_RDWR | O_CREAT | O_TRUNC); twin = os.dup(fd)
for _ in range(500): os.write(fd, b'x' * 100)
os.lseek(fd, 0, 0); {turn_on}; os.write(fd, b'END')"
        ));
        assert_eq!(task.ask("os.lseek(fd, 0, os.SEEK_CUR)"), "50003");
        task.exit().succeeds();
        assert_eq!(look(&cluster, "tr -s x < f"), "xEND");
    }
}

/// Runs a program that leaves beside a thread that writes, 20 times in each of its `ways`.
fn zeros_left_by(ways: &str) -> String {
    let source = r#"#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile int lines;
static char path[100000];
static void *chatter(void *unused) { while (write(1, "a line of a log\n", 16) > 0) lines++; return 0; }
int main(int count, char **words) {
    pthread_t thread;
    int way = atoi(words[1]);
    if (way == 3) {
        // The search for the program begins before the thread has a ring, and ends after.
        for (int at = 0; at < 99000; at++) path[at] = "/x:"[at % 3];
        strcat(path, getenv("PATH"));
        setenv("PATH", path, 1);
    }
    pthread_create(&thread, 0, chatter, 0);
    while (way != 3 && lines < 300) usleep(100);
    if (way == 1) _exit(0);
    if (way == 2 || way == 3) execvp("true", words);
    if (way == 4) quick_exit(0);
    if (way == 5) syscall(SYS_exit_group, 0);
}"#;
    let cluster = start();
    let program = compile(&cluster, source);
    make(&cluster, &format!("for n in {ways}.{{1..20}}; do {{ {program} $n; echo; }} > $n; done"));
    look(&cluster, r"cat * | tr -cd '\0' | wc -c")
}

#[test]
fn a_thread_that_is_ended_in_a_write_leaves_no_gap() {
    assert_eq!(zeros_left_by("{0..4}"), "0\n");
}

#[test]
fn a_thread_that_a_raw_exit_ends_leaves_no_gap() {
    weir_testkit::racing_bug("exit-beside-writing-thread-leaves-zeros", || {
        assert_eq!(zeros_left_by("5"), "0\n")
    });
}
