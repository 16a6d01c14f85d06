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

/// Two steps open a file with `access`, and a line is run before each does. Each makes a `write` of `it`.
fn are_large_appends_whole(cluster: &Cluster, access: &str, between: &str, write: &str) -> bool {
    make(cluster, ": > records");
    let mut tasks = ["a", "b"].map(|step| {
        let mut task = Python::start(cluster, 0, step);
        make(cluster, between);
        task.run(&format!("fd = os.open('records', {access} | O_APPEND); it = b'{step}' * 2**21"));
        task
    });
    tasks.iter_mut().for_each(|task| task.send(&format!("for _ in range(6): {write}")));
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
        let is_whole = are_large_appends_whole(&cluster, "O_WRONLY", between, "os.write(fd, it)");
        assert!(is_whole, "with {between:?} between the opens");
    }
}

#[test]
fn large_appends_through_read_write_handles_stay_whole() {
    let cluster = start();
    let in_parts = |count| format!("os.writev(fd, [it[:2**21 // {count}]] * {count})");
    for write in ["os.write(fd, it)".into(), in_parts(2), in_parts(1024)] {
        assert!(are_large_appends_whole(&cluster, "O_RDWR", "true", &write), "{write}");
    }
}

/// The kernel cuts each after 256 buffers at most, however small.
#[test]
fn appends_of_many_small_buffers_stay_whole() {
    let cluster = start();
    make(&cluster, ": > records");
    let mut tasks = ["a", "b"].map(|step| {
        let mut task = Python::start(&cluster, 0, step);
        task.run(&format!(
            "fd = os.open('records', O_RDWR | O_APPEND); it = [b'{step}' * 100] * 300"
        ));
        task
    });
    tasks.iter_mut().for_each(|task| task.send("for _ in range(100): os.writev(fd, it)"));
    tasks.iter_mut().for_each(|task| assert_eq!(task.answer(), "None"));
    drop(tasks.map(|task| task.exit().succeeds()));
    let records = std::fs::read(cluster.path(2, "records")).unwrap();
    let is_whole = |record: &&[u8]| record.iter().all(|&byte| byte == record[0]);
    assert_eq!(records.chunks(30_000).filter(is_whole).count(), 200);
}

/// The last buffer is a page that another task has yet to write, so the call stops between two pieces.
#[test]
fn an_append_stays_whole_although_its_rival_opens_the_file_between_two_pieces() {
    let rule =
        r#"files = [{ path = "in", readers = ["a"], stream = true, commit = { bytes = 8192 } }]"#;
    let cluster = Cluster::start(WEIR, rule);
    make(&cluster, ": > records");
    let [mut source, mut first, mut a, mut b] =
        ["source", "first", "a", "b"].map(|step| Python::start(&cluster, 0, step));
    source.run("f = open('in', 'wb', 0); f.write(b'a')");
    a.run("fd = os.open('records', O_RDWR | O_APPEND)");
    a.run("f = open('in'); late = memoryview(mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ))[:1]");
    // Newcomers get the FUSE inode of whoever has written first.
    first.run("fd = os.open('records', O_RDWR); os.write(fd, b'-')");
    a.send("os.writev(fd, [b'a'] * 512 + [late])");
    weir_testkit::wait_until("its first pieces", || first.ask("os.fstat(fd).st_size") == "513");
    b.run("fd = os.open('records', O_WRONLY | O_APPEND)").send("os.write(fd, b'b')");
    b.assert_blocked();
    source.run("f.write(b'a' * 8191)");
    assert_eq!([a.answer(), b.answer()], ["513", "1"]);
    drop([source, first, a, b].map(|task| task.exit().succeeds()));
    assert_eq!(look(&cluster, "tr -s a < records"), "-ab");
}

#[test]
fn two_steps_append_to_each_others_logs_at_once() {
    let cluster = Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s").start();
    let mut tasks = ["a", "b"].map(|step| Python::start(&cluster, 0, step));
    for (task, own) in tasks.iter_mut().zip(["a", "b"]) {
        task.run(&format!(
            "own = os.open('{own}', O_RDWR | O_APPEND | O_CREAT); os.write(own, b'1')"
        ));
    }
    for (task, other) in tasks.iter_mut().zip(["b", "a"]) {
        task.run(&format!("other = os.open('{other}', O_RDWR | O_APPEND)"));
    }
    cluster.pause(0);
    tasks.iter_mut().for_each(|task| task.send("os.write(other, b'2')"));
    tasks[1].assert_blocked();
    cluster.resume(0);
    let resumed = std::time::Instant::now();
    tasks.iter_mut().for_each(|task| assert_eq!(task.answer(), "1"));
    assert!(resumed.elapsed().as_secs() < 8, "they waited for each other");
    drop(tasks.map(|task| task.exit().succeeds()));
    assert_eq!(look(&cluster, "cat a b"), "1212");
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
fn the_position_after_an_append_is_the_end_with_no_lock() {
    let cluster = with_library();
    let ways = [
        ("f = open('log', 'ab', 0)", "f.write(b'12345')", "f.tell()"),
        ("f = open('log', 'a+b')", "f.write(b'12345'); f.flush()", "f.tell()"),
        (
            "from ctypes import *; c = CDLL(None); c.fopen.restype = c_void_p
f = c_void_p(c.fopen(b'log', b'a'))",
            "c.fputs(b'12345', f); c.fflush(f)",
            "c.ftell(f)",
        ),
    ];
    for (open, append, tell) in ways {
        for (node, change, end) in [(0, "truncate -s 2 log", "7"), (1, "echo >> log", "16")] {
            make(&cluster, "printf 0123456789 > log");
            let mut task = Python::start(&cluster, 0, "a");
            task.run(open);
            cluster.task(node, "change", change).succeeds();
            assert_eq!(task.run(append).ask(tell), end, "{open}; {change}");
            task.exit().succeeds();
        }
    }
}

#[test]
fn the_position_after_a_cut_is_the_end_without_the_library() {
    assert_eq!(["flock", "lockf"].map(|lock| position_after_a_cut("1", lock)), ["5", "5"]);
}

/// As when a log is copied and then emptied.
#[test]
fn the_position_of_a_busy_appender_follows_a_cut_without_the_library() {
    let cluster = start();
    for cut in [": > log", "truncate -s 0 log", "python3 -c \"import os; os.truncate('log', 0)\""] {
        make(&cluster, "printf 0123456789 > log");
        let mut task = Python::with(&cluster, 0, "a", &["--no-preload"]);
        task.run("f = open('log', 'ab', 0); f.write(b'first')");
        make(&cluster, cut);
        assert_eq!(task.run("f.write(b'12345')").ask("f.tell()"), "5", "{cut}");
        task.exit().succeeds();
    }
}

#[test]
fn an_append_that_would_leave_a_false_position_gets_estale_without_the_library() {
    let cluster = start();
    for (node, change, left) in
        [(0, ": > log", ""), (1, ": > log", ""), (1, "printf ! >> log", "old!")]
    {
        make(&cluster, "printf old > log");
        let [mut late, mut anew] =
            [(); 2].map(|()| Python::with(&cluster, 0, "a", &["--no-preload"]));
        late.run("f = open('log', 'ab', 0)");
        cluster.task(node, "change", change).succeeds();
        assert_eq!(late.ask("f.write(b'12345')"), "ESTALE", "{node}: {change}");
        assert_eq!(look(&cluster, "cat log"), left);
        // The old handle is still open.
        cluster.task(0, "wait", "cat log").succeeds();
        let position = anew.run("f = open('log', 'ab', 0); f.write(b'12345')").ask("f.tell()");
        assert_eq!(position, (left.len() + 5).to_string());
        anew.exit().succeeds();
        late.exit().fails();
    }
}

#[test]
fn the_position_after_an_append_that_another_has_overtaken_is_the_end_without_the_library() {
    let cluster = start();
    make(&cluster, "printf old > log");
    let mut task = Python::with(&cluster, 0, "a", &["--no-preload"]);
    task.run("f = open('log', 'a+b', 0)");
    make(&cluster, "printf er >> log");
    let position = task.run("f.write(b'12345')").ask("f.tell()");
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat log"), "older12345");
    let answers = weir_testkit::Answers { right: "10", wrong: "8" };
    weir_testkit::known_bug("position-wrong-after-a-cut", &*position, answers);
}

#[test]
fn racing_appends_on_one_node_all_arrive() {
    let race = "for writer in {1..6}; do (for n in {1..20}; do echo $writer $n >> $log; done) & done; wait";
    for no_library in ["0", "1"] {
        let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", no_library).start();
        for log in ["log", "log.close", "log.exit"] {
            cluster.task(1, "make", &format!("echo first > {log}")).succeeds();
            let line = format!("log={log}; {race}");
            let tasks = ["a", "b"].map(|step| cluster.task(0, step, &line));
            drop(tasks.map(|task| task.succeeds()));
            cluster.wait_state(0, log, "committed");
            cluster.shell(0, &line).succeeds();
            assert_eq!(look(&cluster, &format!("wc -l < {log}")), "361\n", "{log}");
        }
    }
}

#[test]
fn an_idle_appender_does_not_fail_with_another_tasks_rewrite() {
    let cluster = start();
    make(&cluster, "printf old > log");
    let [mut idle, mut late, mut rewriter] =
        ["idle", "late", "cut"].map(|step| Python::start(&cluster, 0, step));
    for task in [&mut idle, &mut late] {
        task.run("f = open('log', 'ab', 0)");
    }
    rewriter.run("f = open('log', 'wb', 0); f.write(b'half')");
    rewriter.kill();
    cluster.wait_state(0, "log", "failed");
    idle.run("os.fsync(f.fileno()); f.close()");
    idle.exit().succeeds();
    cluster.weir(&["salvage", "--restore", "log"]).succeeds();
    cluster.wait_state(0, "log", "committed");
    late.run("f.write(b'!')");
    late.exit().succeeds();
    assert_eq!(look(&cluster, "cat log"), "old!");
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

/// Builds a program that leaves beside a thread that writes, in the way that its argument names.
fn leaver(cluster: &Cluster) -> &'static str {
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
    compile(cluster, source)
}

#[test]
fn a_thread_that_is_ended_in_a_write_leaves_no_gap() {
    let cluster = start();
    let line = format!("{{ {} $n; echo; }} > $n", leaver(&cluster));
    make(&cluster, &format!("for n in {{0..4}}.{{1..20}}; do {line}; done"));
    assert_eq!(look(&cluster, r"cat * | tr -cd '\0' | wc -c"), "0\n");
}

#[test]
fn a_thread_that_a_raw_exit_ends_leaves_no_gap_unless_its_file_fails() {
    let cluster = start();
    let program = leaver(&cluster);
    // With nothing after the last write there is no gap, so none of these may fail.
    make(&cluster, &format!("for n in {{1..20}}; do {program} 5 > last$n; done"));
    assert_eq!(look(&cluster, r"cat last* | tr -cd '\0' | wc -c"), "0\n");
    let is_kept = |name: &u32| {
        let end = cluster.task(0, "make", &format!("{{ {program} 5; echo; }} > {name}")).wait();
        match end.status.success() {
            true => assert_eq!(look(&cluster, &format!(r"tr -cd '\0' < {name} | wc -c")), "0\n"),
            false => assert!(end.stderr.contains("has left a gap"), "{}", end.stderr),
        }
        end.status.success()
    };
    let kept = Vec::from_iter((1..=400).filter(is_kept).take(20));
    assert_eq!(kept.len(), 20);
}

/// The library meets the bad address once it has moved the offset.
const HALF_WRITER: &str = r#"#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static void leave(int signal) { syscall(SYS_exit_group, 0); }
int main(void) {
    char *unreadable = mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    signal(SIGSEGV, leave);
    for (int tried = 0; tried < 100; tried++) {
        for (int line = 0; line < 500; line++) if (write(1, "a line\n", 7) != 7) return 1;
        // With no ring, the kernel would refuse it, and so fail nothing.
        if (write(1, unreadable, 7) >= 0) return 2;
    }
    return 3;
}"#;

#[test]
fn a_write_that_an_exec_leaves_half_made_holds_up_no_reader() {
    let cluster = with_library();
    let exec = r#"execlp("sh", "sh", "-c", "uniq last >&3; true", NULL)"#;
    let program = compile(&cluster, &HALF_WRITER.replace("syscall(SYS_exit_group, 0)", exec));
    assert_eq!(cluster.task(0, "make", &format!("{program} 3>&1 > last")).succeeds(), "a line\n");
}

#[test]
fn a_write_that_is_left_half_made_fails_its_file_only_if_more_follows() {
    let cluster = with_library();
    let program = compile(&cluster, HALF_WRITER);
    make(&cluster, &format!("{program} > last"));
    assert_eq!(look(&cluster, "uniq last"), "a line\n");
    let line = format!("{{ {program}; echo; }} > followed");
    cluster.task(0, "make", &line).fails_with("has left a gap");
    cluster.task(2, "look", "cat followed").fails_with(EIO);
}
