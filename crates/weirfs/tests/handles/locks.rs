//! What a lock shows its holder, and keeps from everyone else.

use super::*;

/// All the readers of so large a file share its pages.
const ENLARGE: &str = "truncate -s 65M";

fn update(cluster: &Cluster, node: usize, name: &str) {
    let mut task = Python::start(cluster, node, "update");
    task.run(&format!(
        "with open('{name}', 'r+b', 0) as f: flock(f, LOCK_EX); f.write(b'new and long')"
    ));
    task.exit().succeeds();
}

#[test]
fn a_files_first_lock_moves_a_handle_that_only_reads() {
    for node in [0, 1] {
        let cluster = start();
        make(&cluster, "printf old > f");
        let mut reader = Python::start(&cluster, 0, "report");
        assert_eq!(reader.run("fd = os.open('f', O_RDONLY)").ask("os.pread(fd, 99, 0)"), "old");
        reader.run("other = os.open('f', O_RDONLY)");
        update(&cluster, node, "f");
        assert_eq!(reader.run("flock(fd, LOCK_SH)").ask("os.pread(fd, 99, 0)"), "new and long");
        assert_eq!(reader.ask("os.pread(other, 99, 0)"), "new and long");
        reader.exit().succeeds();
    }
}

#[test]
fn pages_that_another_reader_has_filled_are_not_taken_for_new_under_a_lock() {
    let cluster = start();
    for (node, locked) in [(1, "fd"), (2, "lock")] {
        make(&cluster, &format!("printf old > f.listed; {ENLARGE} f.listed; touch lock"));
        let [mut locker, mut other] = ["a", "b"].map(|step| Python::start(&cluster, node, step));
        locker.run("fd = os.open('f.listed', O_RDONLY); lock = open('lock')");
        other.run("fd = os.open('f.listed', O_RDONLY)");
        update(&cluster, 0, "f.listed");
        let answer = locker.ask(&format!("flock({locked}, LOCK_EX)"));
        assert_eq!(answer, if locked == "fd" { "ESTALE" } else { "None" });
        assert_eq!(other.ask("os.pread(fd, 99, 0).strip(bytes(1))"), "old");
        locker.ask("os.pread(fd, 3, 0)");
        locker.exit().fails();
        other.exit().succeeds();
    }
}

#[test]
fn a_locks_holder_reads_its_own_write_through_a_handle_that_only_reads() {
    let cluster = start();
    for mode in ["ab", "r+b", "wb"] {
        make(&cluster, "rm -f f; : > f; touch lock");
        let mut task = Python::start(&cluster, 0, "w");
        task.run("lock = open('lock'); flock(lock, LOCK_EX); fd = os.open('f', O_RDONLY)");
        assert_eq!(task.run(&format!("put('f', b'new', '{mode}')")).ask("os.read(fd, 9)"), "new");
        task.exit().succeeds();
    }
}

/// SQLite's reader does this while the writer polls for the lock that it is in the way of.
#[test]
fn a_shared_locks_holder_does_not_wait_for_a_journal_that_has_just_begun() {
    let cluster = start();
    make(&cluster, "printf rows > db");
    let [mut writer, mut reader] = ["w", "r"].map(|step| Python::start(&cluster, 0, step));
    reader.run("db = open('db'); lockf(db, LOCK_SH, 510, 2**30 + 2)");
    for journal in ["db-journal", "db-wal"] {
        writer.run(&format!("f = open('{journal}', 'wb', 0); f.write(b'old')"));
        assert_eq!(reader.ask(&format!("os.stat('{journal}').st_size")), "3");
    }
    drop([writer, reader].map(|task| task.exit().succeeds()));
}

#[test]
fn a_reader_with_no_lock_does_not_follow_the_next_holder() {
    let cluster = start();
    // The second range is SQLite's.
    for (name, range) in [("a", "0, 0"), ("b", "1, 2**30"), ("c.close", "1, 2**30")] {
        make(&cluster, &format!("printf 0000 > {name}"));
        let [mut first, mut second, mut reader] =
            ["update", "update", "report"].map(|step| Python::start(&cluster, 0, step));
        let (open, lock) =
            (format!("fd = os.open('{name}', O_RDWR)"), format!("lockf(fd, LOCK_EX, {range})"));
        first.run(&open).run(&lock).run("os.pwrite(fd, b'1111', 0)");
        second.run(&open);
        reader.run("pass").send(&format!("fd = os.open('{name}', O_RDONLY)"));
        reader.assert_blocked();
        first.exit().succeeds();
        assert_eq!(reader.answer(), "None");
        second.run(&lock).run("os.pwrite(fd, b'22', 0)");
        assert_eq!(reader.ask("os.read(fd, 99)"), "1111", "{name}");
        second.kill();
        reader.exit().succeeds();
    }
}

#[test]
fn the_next_holders_death_leaves_a_closed_update_committed() {
    let cluster = start();
    let own_lock = ("fd = os.open('f', O_RDWR)", "flock(fd, LOCK_EX); os.read(fd, 99)");
    let lock_file = (
        "lock = open('lock')",
        "flock(lock, LOCK_EX); get('f'); fd = os.open('f', O_WRONLY | O_APPEND)",
    );
    for ((open, lock), exits_first) in [(own_lock, true), (lock_file, false)] {
        make(&cluster, "printf old > f; touch lock");
        let [mut first, mut second] = ["a", "b"].map(|step| Python::start(&cluster, 0, step));
        first.run(open);
        second.run(open);
        first.run(lock).run("os.write(fd, b'+first'); os.close(fd); lock = None");
        second.run(lock).run("os.write(fd, b'+second')");
        if exits_first {
            first.exit().succeeds();
            second.kill();
        } else {
            second.kill();
            first.exit().succeeds();
        }
        cluster.wait_state(0, "f", "failed");
        cluster.weir(&["salvage", "--restore", "f"]).succeeds();
        assert_eq!(look(&cluster, "cat f"), "old+first");
    }
}

/// While a reader waits, the commit is held back until the writer has gone on. One that never sleeps
/// takes a while to show that.
#[test]
fn the_next_holders_death_leaves_a_busy_writers_update_committed() {
    let cluster = start();
    make(&cluster, "printf old > f");
    let [mut first, mut second, mut reader] =
        ["a", "b", "c"].map(|step| Python::start(&cluster, 0, step));
    let open = "fd = os.open('f', O_RDWR | O_APPEND)";
    first.run(open).run("flock(fd, LOCK_EX); os.write(fd, b'+first')");
    second.run(open).send("flock(fd, LOCK_EX); os.write(fd, b'+second')");
    reader.run("pass").send("get('f')");
    reader.assert_blocked();
    let gate = cluster.scratch().join("gate");
    first.send(&format!("os.close(fd)\nwhile not os.path.exists({gate:?}): pass"));
    assert_eq!(second.answer(), "None");
    std::fs::write(gate, "").unwrap();
    first.exit().succeeds();
    second.kill();
    cluster.wait_state(0, "f", "failed");
    cluster.weir(&["salvage", "--restore", "f"]).succeeds();
    assert_eq!(look(&cluster, "cat f"), "old+first");
}

#[test]
fn a_streamed_directorys_lock_has_one_holder_on_a_node() {
    let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "0").start();
    make(&cluster, "mkdir scan; echo 1 > scan/a");
    let [mut first, mut second] = [(); 2].map(|()| Python::start(&cluster, 1, "work"));
    first.run("fd = os.open('scan', O_RDONLY); flock(fd, LOCK_EX)");
    let answer = second.run("fd = os.open('scan', O_RDONLY)").ask("flock(fd, LOCK_SH | LOCK_NB)");
    assert_eq!(answer, "EAGAIN");
    second.send("flock(fd, LOCK_EX)");
    second.assert_blocked();
    first.run("os.close(fd)");
    assert_eq!(second.answer(), "None");
}

#[test]
fn a_directorys_lock_is_refused_without_the_library() {
    let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "1").start();
    make(&cluster, "mkdir d; echo 0 > d/n.close");
    let add = "echo 1 >> d/n.close";
    for line in [format!("flock d sh -c '{add}'"), format!("exec 9< d; flock -s 9; {add}")] {
        cluster.shell(0, &line).fails_with("No locks available");
        cluster.task(1, "add", &format!("{line} || true")).fails_with("lock a file instead");
    }
    assert_eq!(look(&cluster, "cat d/n.close"), "0\n");
    cluster.shell(0, &format!("exec 9< d; flock 9; flock -u 9; {add}")).succeeds();
}

#[test]
fn so_is_one_on_a_directory_that_was_listed_first() {
    let cluster = start();
    make(&cluster, "mkdir d; printf 0 > d/n.close");
    let mut task = Python::with(&cluster, 0, "add", &["--no-preload"]);
    task.run("d = os.open('d', O_RDONLY); os.listdir(d); flock(d, LOCK_EX)");
    assert_eq!(task.ask("get('d/n.close')"), "ENOLCK");
    task.exit().fails();
}

/// Its children have its descriptor, and open the directory again. The shell's `flock` has ended by then.
#[test]
fn one_that_the_library_has_taken_is_not() {
    let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "0").start();
    make(&cluster, "mkdir d; echo 0 > d/n.close");
    let bare = "env -u LD_PRELOAD bash -ec 'exec 8< d; ls d; cat d/n.close'";
    for line in [format!("flock d {bare}"), format!("exec 9< d; flock 9; {bare}")] {
        assert_eq!(cluster.task(0, "add", &line).succeeds(), "n.close\n0\n");
    }
}

#[test]
fn a_task_fails_for_such_a_lock_though_it_uses_no_name() {
    let cluster = start();
    make(&cluster, "mkdir d; printf 0 > d/n.close");
    let mut task = Python::with(&cluster, 0, "add", &["--no-preload"]);
    task.run("d = os.open('d', O_RDONLY); flock(d, LOCK_EX)");
    let is_found = || cluster.weir(&["why", "d"]).stdout.contains("lock a file instead");
    weir_testkit::wait_until("the lock to be found", is_found);
    task.exit().fails();
}

/// Neither uses a name, and each lets go at once. A round in which a look finds a lock all the same is played again.
#[test]
fn two_such_holders_that_no_look_finds_lose_no_update_of_a_file_that_they_have_open() {
    let (cluster, mut rounds) = (start(), 0..);
    weir_testkit::wait_until("a round in which neither is found", || {
        let d = format!("d{}", rounds.next().unwrap());
        make(&cluster, &format!("mkdir {d}; printf 0 > {d}/n.close"));
        let [mut first, mut second] = [0, 1].map(|node| {
            let mut task = Python::with(&cluster, node, "add", &["--no-preload"]);
            task.run(&format!("fd = os.open('{d}/n.close', O_RDWR); d = os.open('{d}', O_RDONLY)"));
            task.ask("flock(d, LOCK_EX); n = int(os.pread(fd, 9, 0)); flock(d, LOCK_UN); pass");
            task
        });
        let write = "os.pwrite(fd, b'%d' % (n + 1), 0)";
        first.ask(write);
        let has_updated = first.exit().status.success();
        let (answer, ended) = (second.ask(write), second.exit());
        assert!(!(has_updated && ended.status.success()), "an update is lost: {answer}");
        has_updated && answer == "ESTALE"
    });
}

#[test]
fn outside_a_task_such_a_lock_is_refused_at_once() {
    let cluster = start();
    make(&cluster, "mkdir d");
    let mut holder = cluster.shell(0, "flock d sh -c 'echo locked; read _'");
    holder.wait_for_output("locked");
    let said = cluster.shell(1, "flock -n d echo held || echo refused").succeeds();
    let answers = weir_testkit::Answers { right: "refused\n", wrong: "held\n" };
    weir_testkit::known_bug("directory-flock-has-two-holders", &*said, answers);
}

/// Three tasks open a file, and two of them lock it after an update. Returns what those read.
fn read_after_first_lock(cluster: &Cluster, node: usize, name: &str, then: &str) -> [String; 2] {
    make(cluster, &format!("printf old > {name}; {then} {name}"));
    let open = |step| {
        let mut task = Python::start(cluster, 0, step);
        assert_eq!(
            task.run(&format!("fd = os.open('{name}', O_RDONLY)"))
                .ask("os.read(fd, 9).strip(bytes(1))"),
            "old"
        );
        task
    };
    let [first, mut unlocked, last] = ["a", "b", "c"].map(open);
    update(cluster, node, name);
    let read = "os.pread(fd, 99, 0).strip(bytes(1))";
    let got = [first, last].map(|mut it| it.ask(&format!("flock(fd, LOCK_SH) or {read}")));
    assert_eq!(unlocked.ask(read), "old");
    got
}

#[test]
fn a_files_first_lock_moves_the_handles_of_two_readers() {
    let cluster = start();
    for (node, name) in [(0, "near"), (1, "far"), (0, "f.close"), (0, "f.listed")] {
        assert_eq!(read_after_first_lock(&cluster, node, name, ":"), ["new and long"; 2], "{name}");
    }
}

#[test]
fn a_first_lock_gives_two_readers_that_share_pages_the_new_bytes_or_estale() {
    let got = read_after_first_lock(&start(), 0, "f", ENLARGE);
    assert!(got.iter().all(|got| ["ESTALE", "new and long"].contains(&&**got)), "{got:?}");
}

#[test]
fn a_lock_shows_that_its_file_has_been_removed_or_replaced() {
    let cluster = start();
    let changes = [
        ("os.remove('f')", "0"),
        ("put('g', b'new'); os.rename('g', 'f')", "0"),
        ("os.rename('f', 'h')", "1"),
    ];
    for node in [0, 1] {
        for (change, links) in changes {
            make(&cluster, "printf old > f");
            let [mut next, mut first] =
                [0, node].map(|node| Python::start(&cluster, node, "update"));
            next.run("fd = os.open('f', O_RDONLY)");
            first.run(&format!("f = open('f'); flock(f, LOCK_EX); {change}; f.close()"));
            assert_eq!(
                next.ask("flock(fd, LOCK_EX) or os.fstat(fd).st_nlink"),
                links,
                "{node}: {change}"
            );
            drop([first, next].map(|task| task.exit().succeeds()));
        }
    }
}

#[test]
fn a_shared_lock_shows_what_a_holder_wrote_as_it_closed_the_file() {
    let cluster = start();
    make(&cluster, "printf old > f");
    let [mut reader, mut writer] = ["r", "w"].map(|step| Python::start(&cluster, 0, step));
    reader.run("fd = os.open('f', O_RDONLY)");
    writer
        .run("f = open('f', 'a'); flock(f, LOCK_EX); f.write('er'); flock(f, LOCK_UN); f.close()");
    assert_eq!(reader.ask("flock(fd, LOCK_SH) or os.pread(fd, 99, 0)"), "older");
}

/// The server gets the same requests from a rewrite that has nothing to do with the lock.
#[test]
fn a_lock_shows_what_a_helper_that_takes_none_writes_for_its_holder() {
    let cluster = start();
    make(&cluster, "printf old > f");
    let [mut holder, mut helper] = ["r", "w"].map(|step| Python::start(&cluster, 0, step));
    holder.run("fd = os.open('f', O_RDONLY)");
    helper.run("f = open('f', 'wb', 0); f.write(b'head')");
    holder.run("flock(fd, LOCK_EX)");
    helper.run("f.write(b'+row')");
    assert_eq!(holder.ask("os.pread(fd, 99, 0)"), "head+row");
}

/// What a handle shows under a lock, once another node has run `line`.
fn links_and_bytes_after(cluster: &Cluster, line: &str) -> String {
    make(cluster, "printf old > f");
    let mut reader = Python::start(cluster, 0, "r");
    reader.run("fd = os.open('f', O_RDONLY)");
    cluster.task(1, "move", line).succeeds();
    let shown = reader.ask("flock(fd, LOCK_SH) or (os.fstat(fd).st_nlink, os.pread(fd, 99, 0))");
    let status = if shown == "ESTALE" { 125 } else { 0 };
    assert_eq!(reader.exit().status.code(), Some(status), "{line}");
    shown
}

#[test]
fn a_lock_follows_a_file_that_another_node_has_renamed_and_changed() {
    let cluster = start();
    for (line, shown) in [
        ("mv f g; printf er >> g", "(1, b'older')"),
        ("printf er >> f; mv f g; printf new > f", "(1, b'older')"),
        ("mv f g.exit", "(1, b'old')"),
        ("mv f g; rm g", "(0, b'old')"),
        ("mv f g; printf er >> g; rm g", "ESTALE"),
    ] {
        assert_eq!(links_and_bytes_after(&cluster, line), shown, "{line}");
    }
}

/// Folders at the top are spread over the shards.
#[test]
fn a_file_that_another_node_has_moved_and_changed_still_counts_its_name() {
    let cluster = start();
    for to in ["a", "b", "c", "d"] {
        let line = format!("mkdir -p {to}; mv f {to}; printf er >> {to}/f");
        assert_eq!(links_and_bytes_after(&cluster, &line), "(1, b'older')", "{to}");
    }
    for (line, shown) in [
        ("printf er >> f; mv f a/g; mv a/g b/g; mv b/g b/h", "(1, b'older')"),
        ("mv f a/g", "(1, b'old')"),
        ("mv f a/g; rm a/g", "(0, b'old')"),
        ("mv f a/g; printf er >> a/g; rm a/g", "ESTALE"),
        ("printf new > a/g; mv a/g f", "(0, b'old')"),
    ] {
        assert_eq!(links_and_bytes_after(&cluster, line), shown, "{line}");
    }
}

#[test]
fn a_lock_file_outlasts_the_failure_of_the_task_that_made_it() {
    let cluster = start();
    cluster.task(0, "add", "flock lock true; exit 1").fails();
    cluster.task(1, "add", "flock lock true").succeeds();
    cluster.task(2, "other", "flock lock true; exec 9>> lock; flock 9").succeeds();
    cluster.task(1, "add", "cat lock").fails_with("Input/output error");
}
