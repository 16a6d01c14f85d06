//! Shared mappings, beside writes, locks and deaths.

use super::*;

const MAP: &str = "f = open('f', 'r+b', 0); m = mmap.mmap(f.fileno(), 0)";

/// These are LMDB's calls.
#[test]
fn a_mapping_shows_what_its_task_writes_through_another_descriptor() {
    let cluster = start();
    for (node, name) in [(0, "near"), (1, "far")] {
        let mut maker = Python::start(&cluster, 0, "make");
        maker.run(&format!("f = open('{name}', 'wb', 0); f.write(b'%8d' % 0)"));
        let mut adder = Python::start(&cluster, node, "add");
        adder.run(&format!("first = os.open('{name}', O_RDWR)"));
        maker.exit().succeeds();
        adder.run(&format!(
            "os.pread(first, 8, 0); view = mmap.mmap(first, 8, prot=mmap.PROT_READ)
second = os.open('{name}', O_WRONLY)
for _ in range(10): os.pwrite(second, b'%8d' % (int(view[:]) + 1), 0)"
        ));
        adder.exit().succeeds();
        assert_eq!(look(&cluster, &format!("cat {name}")).trim(), "10");
    }
}

#[test]
fn a_task_changes_its_mapping_before_and_after_a_change_through_another_descriptor() {
    let cluster = start();
    let changes = [
        ("put('f', b'one')", "Nne"),
        ("put('f', b'o', 'r+b')", "NlD"),
        ("put('f', b'!', 'ab')", "NlD!"),
        ("os.write(early, b'!')", "NlD!"),
        ("os.truncate('f', 4)", "NlD\0"),
    ];
    for (change, left) in changes {
        make(&cluster, "printf old > f");
        let mut task = Python::start(&cluster, 0, "w");
        task.run("early = os.open('f', O_WRONLY | O_APPEND)").run(MAP).run("m[2:] = b'D'");
        task.run(change).run("m[:1] = b'N'; m.flush()");
        task.exit().succeeds();
        assert_eq!(look(&cluster, "cat f"), left, "{change}");
    }
}

/// As with `numpy.load`, once with `mmap_mode="r+"` and once without.
#[test]
fn an_open_finds_what_has_been_left_in_a_mapping() {
    let cluster = start();
    make(&cluster, "printf 0 > f; touch lock");
    let [mut mapper, mut next] = ["a", "b"].map(|step| Python::start(&cluster, 0, step));
    assert_eq!(mapper.run(MAP).run("m[:] = b'1'").ask("get('f')"), "1");
    mapper.exit().succeeds();
    let (mut mapper, lock) =
        (Python::start(&cluster, 0, "a"), "lock = open('lock'); flock(lock, LOCK_EX)");
    mapper.run(lock).run(MAP).run("m[:] = b'2'; flock(lock, LOCK_UN)");
    assert_eq!(next.run(lock).ask("get('f')"), "2");
    drop([mapper, next].map(|task| task.exit().succeeds()));
}

/// What a task reads through `fd` after each of five changes in its mapping. The kernel may write any
/// one page back early.
fn unsynced_reads(cluster: &Cluster, calls: &[&str], count: usize) -> [String; 5] {
    make(cluster, "printf 0 > f");
    let mut task = Python::start(cluster, 0, "w");
    calls.iter().for_each(|call| _ = task.run(call));
    let unsynced = CHANGES.map(|value| {
        task.run(&format!("m[:] = b'{value}'; unsynced = os.pread(fd, {count}, 0); m.flush()"));
        assert_eq!(task.ask("os.pread(fd, 9, 0)"), value, "{calls:?}");
        task.ask("unsynced")
    });
    task.exit().succeeds();
    assert_eq!(look(cluster, "cat f; rm f"), "5");
    unsynced
}

const CHANGES: [&str; 5] = ["1", "2", "3", "4", "5"];
const READ: &str = "fd = os.open('f', O_RDONLY); os.pread(fd, 9, 0)";

#[test]
fn a_handle_that_only_reads_shows_what_its_task_has_left_in_a_mapping() {
    let cluster = start();
    let (lock, lock_file) =
        ("flock(fd, LOCK_EX)", "lock = open('lock', 'a'); flock(lock, LOCK_EX)");
    let locked_before = "g = open('f'); flock(g, LOCK_EX); flock(g, LOCK_UN)";
    let orders: [&[&str]; 6] = [
        &[READ, lock, MAP],
        &[lock_file, READ, MAP],
        &[lock_file, MAP, "m[0]", READ],
        &[MAP, "m[0]", READ, lock],
        &[locked_before, READ, MAP, lock],
        &[locked_before, MAP, READ, lock],
    ];
    for calls in orders {
        assert_eq!(unsynced_reads(&cluster, calls, 1), CHANGES, "{calls:?}");
    }
    // A cached read asks the server if it goes past the end.
    for calls in [[READ, MAP, lock], [READ, MAP, lock_file]] {
        assert_eq!(unsynced_reads(&cluster, &calls, 9), CHANGES, "{calls:?}");
    }
}

#[test]
fn a_handle_shows_a_mapping_although_both_are_older_than_the_files_first_lock() {
    let unsynced = unsynced_reads(&start(), &[READ, MAP, "flock(fd, LOCK_EX)"], 1);
    assert_eq!(unsynced, CHANGES);
}

#[test]
fn a_read_only_mapping_shows_another_although_both_are_older_than_the_files_first_lock() {
    let cluster = start();
    make(&cluster, "printf 0 > f");
    let mut task = Python::start(&cluster, 0, "w");
    task.run(READ).run("view = mmap.mmap(fd, 0, prot=mmap.PROT_READ)").run(MAP);
    task.run("flock(fd, LOCK_EX)");
    let unsynced =
        CHANGES.map(|it| task.run(&format!("view[0]; m[:] = b'{it}'; got = view[:]")).ask("got"));
    assert_eq!(task.run("m.flush()").ask("view[:]"), "5");
    task.exit().succeeds();
    assert_eq!(unsynced, CHANGES);
}

/// Each mapping closes the one before it, so that a commit runs beside the copy's `open`.
#[test]
fn a_copy_beside_a_commit_has_what_its_task_has_left_in_a_mapping() {
    let cluster = start();
    make(&cluster, "touch lock");
    for (name, lock) in [("a.close", "pass"), ("b.close", "flock(lock, LOCK_EX)")] {
        let mut task = Python::start(&cluster, 0, "w");
        task.run(&format!(
            "import shutil; lock = open('lock'); {lock}; put('{name}', bytes(9000)); copies = []
for _ in range(30):
    with open('{name}', 'r+b') as f: m = mmap.mmap(f.fileno(), 0)
    m[0] += 1; shutil.copy('{name}', 'copy'); copies.append(get('copy')[0])"
        ));
        assert_eq!(task.ask("copies"), format!("{:?}", Vec::from_iter(1..=30)), "{name}");
        task.exit().succeeds();
    }
}

/// One process of a task keeps `busy` with a mapping, while another repeats a `change` of the file.
fn beside_a_busy_mapping(cluster: &Cluster, busy: &str, change: &str) -> Python {
    let mut task = Python::start(cluster, 0, "w");
    task.send(&format!(
        "import time; lock = open('lock', 'w'); flock(lock, LOCK_EX)
for name in [f'{{n}}.close' for n in range(10)]:
    put(name, bytes(65536)); f = open(name, 'r+b', 0); m = mmap.mmap(f.fileno(), 0)
    end, count = time.time() + 0.2, 0
    if not os.fork():
        while time.time() < end: {busy}
        os._exit(0)
    while time.time() < end: count += 1; {change}
    assert os.wait()[1] == 0"
    ));
    task
}

#[test]
fn a_task_resizes_a_file_beside_its_own_busy_mapping() {
    let cluster = start();
    let change = "os.truncate(name, 65536); put(name, b'x', 'r+b'); assert get(name)[:1] == b'x'";
    let mut task = beside_a_busy_mapping(&cluster, "m[1] = 1", change);
    assert_eq!(task.answer(), "None");
    task.exit().succeeds();
}

/// Either may write that byte last.
#[test]
fn a_task_resizes_a_file_and_writes_the_byte_that_its_busy_mapping_does() {
    let cluster = start();
    let change = "os.truncate(name, 65536); put(name, b'x', 'r+b')";
    let mut task = beside_a_busy_mapping(&cluster, "m[0] = 1", change);
    assert_eq!(task.answer(), "None");
    task.exit().succeeds();
}

#[test]
fn a_task_appends_to_a_file_beside_its_own_busy_mapping() {
    let cluster = start();
    let change = "put(name, b'x', 'ab'); assert get(name)[65536:] == b'x' * count";
    let mut task = beside_a_busy_mapping(&cluster, "m[1] = 1; m.flush()", change);
    assert_eq!(task.answer(), "None");
    task.exit().succeeds();
}

#[test]
fn a_task_resizes_a_file_through_an_appending_handle_beside_its_own_busy_mapping() {
    let cluster = start();
    let cut = "open(name, 'ab').truncate(size := 65536 + count)";
    let change = format!("{cut}; assert os.stat(name).st_size == size");
    let mut task = beside_a_busy_mapping(&cluster, "m[1] = 1; m.flush()", &change);
    assert_eq!(task.answer(), "None");
    task.exit().succeeds();
}

#[test]
fn a_busy_mapping_writes_nothing_back_into_what_its_task_has_cut_off() {
    let cluster = start();
    let cut = "open(name, 'ab').truncate(size := max(4000 - count, 9))";
    let change = format!("{cut}; assert len(get(name)) == size");
    let mut task = beside_a_busy_mapping(&cluster, "m[1] = 1; m.flush()", &change);
    assert_eq!(task.answer(), "None");
    task.exit().succeeds();
}

/// Neither takes a lock, so each has pages of its own, and one may be refused.
#[test]
fn two_steps_that_write_back_one_page_at_once_lose_nothing_silently() {
    let cluster = Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s").start();
    for name in 0..4 {
        make(&cluster, &format!("printf ... > {name}"));
        let mut tasks = ["a", "b"].map(|step| Python::start(&cluster, 0, step));
        tasks.iter_mut().for_each(|it| _ = it.run(&MAP.replace("'f'", &format!("'{name}'"))));
        // First writes take turns in any case.
        tasks.iter_mut().for_each(|it| _ = it.run("os.pwrite(f.fileno(), b'.', 2)"));
        for (at, task) in tasks.iter_mut().enumerate() {
            task.run(&format!("m[{at}] = 65"));
        }
        // Both write-backs are waiting when the server goes on.
        cluster.pause(0);
        tasks.iter_mut().for_each(|task| task.send("m.flush()"));
        tasks[1].assert_blocked();
        cluster.resume(0);
        let told = tasks.each_mut().map(Python::answer);
        let ends = tasks.map(|task| task.exit().status.success());
        if ends == [true; 2] {
            assert_eq!(look(&cluster, &format!("cat {name}")), "AA.", "{told:?}");
        }
    }
}

/// The header outgrows its block on the way, so that astropy writes the file anew.
#[test]
fn a_mapping_that_was_closed_is_not_held_against_its_task() {
    let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "0").start();
    make(&cluster, "touch lock");
    let mut tasks = ["a", "b", "c", "d"].map(|step| Python::start(&cluster, 0, step));
    for task in &mut tasks {
        task.run("from astropy.io import fits; import numpy; lock = open('lock')");
    }
    for name in ["f", "g", "h", "i"] {
        let update = format!(
            "for _ in range(9):
    flock(lock, LOCK_EX)
    with fits.open('{name}', mode='update') as it: it[0].data += 1; it[0].header['K%d' % len(it)] = 1
    fits.append('{name}', numpy.ones(5)); flock(lock, LOCK_UN)"
        );
        tasks[0].run("flock(lock, LOCK_EX)");
        tasks[0].run(&format!("fits.writeto('{name}', numpy.zeros((50, 50)))"));
        tasks.iter_mut().for_each(|task| task.send(&update));
        tasks.iter_mut().for_each(|task| assert_eq!(task.answer(), "None"));
        tasks[0].run("flock(lock, LOCK_EX)");
        assert_eq!(tasks[0].ask(&format!("fits.getdata('{name}').min()")), "36.0");
    }
    drop(tasks.map(|task| task.exit().succeeds()));
}

#[test]
fn two_mappings_of_a_task_show_the_same_across_a_commit() {
    let cluster = start();
    make(&cluster, "printf old > f.close");
    let (mut task, map) = (Python::start(&cluster, 0, "w"), MAP.replace("'f'", "'f.close'"));
    task.run(&map).run("m[0]; first = m; put('f.close', b'!', 'ab')");
    cluster.wait_state(0, "f.close", "committed");
    assert_eq!(task.run(&map).run("first[:1] = b'O'; m[1:2] = b'L'").ask("m[:]"), "OLd!");
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat f.close"), "OLd!");
}

#[test]
fn an_append_does_not_carry_an_old_page_over_another_nodes_update() {
    let cluster = start();
    make(&cluster, "head -c 8192 /dev/zero | tr '\\0' . > f");
    let mut task = Python::start(&cluster, 0, "w");
    task.run("fd = os.open('f', O_RDWR | O_APPEND); m = mmap.mmap(fd, 0); m[1:2] = b'b'");
    cluster.task(1, "patch", "printf a | dd of=f conv=notrunc").succeeds();
    task.ask("os.write(fd, b'!')");
    task.exit().fails();
    // The append may have begun a generation, which has failed with its task.
    cluster.weir(&["salvage", "--restore", "f"]);
    assert_eq!(look(&cluster, "tr -s . < f"), "a.");
}

#[test]
fn a_read_only_mapping_shows_each_update_under_a_lock() {
    let cluster = start();
    make(&cluster, "printf 0 > f; flock f true");
    let [mut writer, mut reader] = ["w", "r"].map(|step| Python::start(&cluster, 0, step));
    reader.run("f = open('f'); flock(f, LOCK_SH); m = mmap.mmap(f.fileno(), 0, prot=1); m[0]");
    writer.run(MAP);
    let writes = ["os.pwrite(f.fileno(), b'#', 0)", "m[:] = b'#'"];
    for (value, write) in ["1", "2", "3", "4"].into_iter().zip(writes.iter().cycle()) {
        reader.run("flock(f, LOCK_UN)");
        writer.run("flock(f, LOCK_EX)").run(&write.replace('#', value)).run("flock(f, LOCK_UN)");
        assert_eq!(reader.run("flock(f, LOCK_SH)").ask("m[:]"), value);
    }
    drop([writer, reader].map(|task| task.exit().succeeds()));
}

#[test]
fn two_steps_that_map_a_file_take_turns_under_a_lock() {
    let cluster = start();
    make(&cluster, "printf A > f");
    let mut tasks = ["a", "b"].map(|step| Python::start(&cluster, 0, step));
    tasks.iter_mut().for_each(|task| _ = task.run(MAP).run("m[0]"));
    for turn in 0..6 {
        tasks[turn % 2].run("flock(f, LOCK_EX); m[0] += 1; flock(f, LOCK_UN)");
    }
    drop(tasks.map(|task| task.exit().succeeds()));
    assert_eq!(look(&cluster, "cat f"), "G");
}

#[test]
fn a_read_only_sqlite_connection_with_a_mapping_sees_each_transaction() {
    let cluster = start();
    let connect = "import sqlite3; db = sqlite3.connect('db', isolation_level=None)";
    let mut maker = Python::start(&cluster, 0, "make");
    maker.run(connect).run("db.execute('create table t as select 0 as x')");
    maker.exit().succeeds();
    let [mut writer, mut reader] = ["w", "r"].map(|step| Python::start(&cluster, 0, step));
    reader.run("import sqlite3; db = sqlite3.connect('file:db?mode=ro', uri=True)");
    reader.run("db.execute('pragma mmap_size = 1000000').fetchall()");
    writer.run(connect);
    for value in ["1", "2", "3"] {
        writer.run("db.execute('update t set x = x + 1')");
        assert_eq!(reader.ask("db.execute('select x from t').fetchall()[0][0]"), value);
    }
    drop([writer, reader].map(|task| task.exit().succeeds()));
}

#[test]
fn a_lock_returns_although_a_changed_page_is_out_of_date() {
    let cluster = start();
    make(&cluster, "head -c 8192 /dev/zero > f");
    let [mut mapper, mut other] = ["map", "empty"].map(|step| Python::start(&cluster, 0, step));
    mapper.run(MAP).run("m[0] = 65");
    other.run("put('f', b'')");
    mapper.ask("flock(f, LOCK_EX)");
    mapper.exit().fails();
    other.exit().succeeds();
    assert_eq!(look(&cluster, "cat f"), "");
}

#[test]
fn a_retry_does_not_drop_what_another_task_wrote_through_the_same_pages() {
    let cluster = start();
    make(&cluster, "head -c 8192 /dev/zero | tr '\\0' . > f");
    let task = |id| Python::with(&cluster, 0, "fill", &["--task", id]);
    let (mut first, mut second) = (task("A"), task("B"));
    let second_half = format!("{MAP}; m[4096:] = b'B' * 4096; m.flush()");
    first.run(MAP);
    second.run(&second_half);
    first.run("m[:4096] = b'A' * 4096; m.flush(); m.close(); f.close()");
    first.exit().succeeds();
    second.kill();
    let mut retry = task("B");
    assert_eq!(retry.ask("get('f')"), "EIO");
    cluster.task(2, "look", "cat f").fails_with(EIO);
}

#[test]
fn a_forked_worker_that_is_killed_with_a_mapping_fails_the_file() {
    let cluster = start();
    let cases = [
        ("pass", "m[0] = 1; m.flush()", 9, "failed"),
        ("pass", "m[0] = 1; m.flush()", 15, "failed"),
        ("m[:] = m[:]", "m[0] = 1", 9, "failed"),
        ("m[0] = 1", "pass", 15, "committed"),
    ];
    for (number, (parent, worker, signal, state)) in cases.into_iter().enumerate() {
        let (mut task, name) = (Python::start(&cluster, 0, "fill"), format!("{number}.close"));
        task.ask(&format!(
            "f = open('{name}', 'w+b'); f.truncate(16384); m = mmap.mmap(f.fileno(), 0); {parent}
if not os.fork(): {worker}; os.kill(os.getpid(), {signal})
os.wait(); m.close(); f.close()"
        ));
        assert_eq!(task.exit().status.success(), state == "committed", "{name}");
        cluster.wait_state(1, &name, state);
    }
}

/// As in C, where a mapping needs no descriptor.
#[test]
fn a_killed_worker_that_has_no_descriptor_fails_the_file() {
    let cluster = start();
    let cases = [
        ("m[0] = 1; os.kill(os.getpid(), 9)", "failed"),
        ("m[0] = 1; threading.Timer(9, int).start(); os.kill(os.getpid(), 9)", "failed"),
        ("os._exit(1)", "committed"),
        ("m[0] = 1; os._exit(0)", "committed"),
        ("os.kill(os.getpid(), 15)", "committed"),
        ("os.execv('/bin/false', ['false'])", "committed"),
    ];
    for (number, (worker, state)) in cases.into_iter().enumerate() {
        let (mut task, name) = (Python::start(&cluster, 0, "fill"), format!("{number}.close"));
        task.ask(&format!(
            "import threading; f = open('{name}', 'w+b'); f.truncate(16384); m = mmap.mmap(f.fileno(), 0); m[:] = m[:]
if not os.fork(): os.closerange(f.fileno(), f.fileno() + 2); {worker}
os.wait(); m.close(); f.close()"
        ));
        assert_eq!(task.exit().status.success(), state == "committed", "{worker}");
        cluster.wait_state(1, &name, state);
    }
}

/// With `preexec_fn` Python forks, as it always did before 3.10.
#[test]
fn a_program_that_cannot_be_started_does_not_fail_its_parents_mapping() {
    let cluster = start();
    make(&cluster, "printf old > f");
    let mut task = Python::start(&cluster, 0, "fill");
    task.run(MAP).run("import subprocess; m[:] = b'new'");
    assert_eq!(task.ask("subprocess.run(['/no/such/program'], preexec_fn=int)"), "ENOENT");
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat f"), "new");
}

/// The end of `with` sends the workers SIGTERM, when they have done all that they were given.
#[test]
fn a_pool_fills_a_mapping_that_its_parent_has_cleared() {
    let cluster = start();
    let mut task = Python::start(&cluster, 0, "fill");
    task.run(
        "import multiprocessing; f = open('f', 'w+b'); f.truncate(4); m = mmap.mmap(f.fileno(), 0); m[:] = b'----'
def fill(at): m[at] = 65 + at
with multiprocessing.get_context('fork').Pool(2) as pool: pool.map(fill, range(4))
m.close(); f.close()",
    );
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat f"), "ABCD");
}

#[test]
fn written_back_pages_meet_a_bytes_rule_only_at_a_close() {
    let cluster = start();
    for (name, state) in [("killed.bytes", "failed"), ("closed.bytes", "committed")] {
        let mut task = Python::start(&cluster, 0, "w");
        task.run(&format!("f = open('{name}', 'w+b'); f.truncate(65536)"));
        task.run("m = mmap.mmap(f.fileno(), 0); m[::2] = b'a' * 32768; m.flush()");
        match state {
            "failed" => task.kill(),
            _ => _ = task.run("m[1::2] = b'b' * 32768; m.close(); f.close()"),
        }
        cluster.wait_state(1, name, state);
    }
}

#[test]
fn a_write_beside_a_busy_mapping_of_its_page_stays() {
    let source = r#"#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile long *words, is_over;
static void *count(void *unused) { while (!is_over) ++*words; return 0; }
int main(int count_of, char **names) {
    int fd = open(names[1], O_RDWR | O_CREAT, 0644), lost = ftruncate(fd, 4096);
    pthread_t thread;
    words = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    pthread_create(&thread, 0, count, 0);
    for (long at = 1; at < 512; at++) lost |= pwrite(fd, &at, 8, 8 * at) != 8;
    is_over = 1;
    pthread_join(thread, 0);
    for (long at = 1, word; at < 512; at++) lost |= pread(fd, &word, 8, 8 * at) != 8 || word != at;
    return lost;
}"#;
    let cluster = start();
    let program = compile(&cluster, source);
    make(&cluster, &format!("for name in {{1..10}}; do {program} $name; done"));
}
