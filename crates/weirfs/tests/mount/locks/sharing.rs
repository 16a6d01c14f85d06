//! Tasks that update the same files: as on a disk on one node, and that or an error across nodes.

use super::*;

/// One folder of a cluster whose rule and library are settled.
struct Site<'a> {
    cluster: &'a Cluster,
    folder: &'static str,
}

/// Runs `check` with and without the library, with no rule, under `"exit"` and under `"close"`.
fn every_way(check: impl Fn(Site)) {
    let rules = "[[files]]\npath = 'exit/**'\n[[files]]\npath = 'close/**'\ncommit = 'close'";
    for no_preload in ["0", "1"] {
        let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), rules);
        let cluster = &cluster.env("WEIR_NO_PRELOAD", no_preload).start();
        for folder in ["plain", "exit", "close"] {
            println!("in {folder}, with WEIR_NO_PRELOAD={no_preload}");
            cluster.shell(0, &format!("mkdir {folder} $SCRATCH/{folder}")).succeeds();
            check(Site { cluster, folder });
        }
    }
}

impl Site<'_> {
    fn task(&self, node: usize, step: &str, line: &str) -> Running {
        self.cluster.task(node, step, &format!("cd {}; {line}", self.folder))
    }

    /// Runs Python with `name` and `me` set. `mark` and `wait` order the tasks of one `name`.
    fn python(&self, node: usize, step: &str, (name, me): (&str, usize), code: &str) -> Running {
        let folder = self.folder;
        let code = format!(
            r#"name, me = "{name}", {me}
def flag(what): return os.environ["SCRATCH"] + "/{folder}/%s.%s" % (name, what)
def mark(what): open(flag(what), "w").close()
def wait(what):
    while not os.path.exists(flag(what)): time.sleep(.005)
def meet(what): mark(what + str(me)); wait(what + str(1 - me))
{code}"#
        );
        self.task(node, step, &python(&code).replacen("python3", "/usr/bin/python3", 1))
    }

    /// The first runs on node 0 in step `a`.
    fn pair(&self, node: usize, step: &str, name: &str, code: &str) -> [Running; 2] {
        [self.python(0, "a", (name, 0), code), self.python(node, step, (name, 1), code)]
    }

    fn alone(&self, node: usize, name: &str, code: &str) -> String {
        self.python(node, "alone", (name, 0), code).succeeds()
    }
}

/// The second task's node and step, and a name for their file.
const PAIRS: [(usize, &str, &str); 3] = [(0, "a", "step"), (0, "b", "node"), (1, "b", "far")];

#[test]
fn a_table_that_is_updated_in_turns_keeps_each_row() {
    let make = r#"from casacore import tables as ct
ct.table(name, ct.maketabdesc([ct.makescacoldesc("N", 0)]), nrow=2, ack=False).putcol("N", [0, 0])"#;
    let update = r#"from casacore.tables import table
t = table(name, readonly=False, lockoptions="user", ack=False)
t.lock(write=False); t.getcol("N"); t.unlock(); meet("open")
if me: wait("done")
t.lock(write=True); t.putcell("N", me, 7 + me); t.unlock(); t.close(); mark("done")"#;
    let look = r#"from casacore.tables import table; print(table(name, ack=False).getcol("N"))"#;
    every_way(|site| {
        for (node, step, name) in PAIRS {
            site.alone(0, name, make);
            drop(site.pair(node, step, name, update).map(Running::succeeds));
            assert_eq!(site.alone(2, name, look), "[7 8]\n", "{name}");
        }
    });
}

#[test]
fn a_read_only_table_shows_each_update_on_its_node() {
    let make = r#"from casacore import tables as ct
ct.table(name, ct.maketabdesc([ct.makescacoldesc("N", 0)]), nrow=1, ack=False).putcol("N", [0])"#;
    let code = r#"from casacore.tables import table
t = table(name, readonly=me == 1, lockoptions="user", ack=False)
for n in range(3):
    if me == 0: t.lock(write=True); t.putcell("N", 0, n); t.unlock()
    meet("wrote%d" % n)
    if me == 1: t.lock(write=False); print(t.getcell("N", 0)); t.unlock()
    meet("read%d" % n)"#;
    every_way(|site| {
        site.alone(0, "t", make);
        assert_eq!(site.pair(0, "b", "t", code).map(Running::succeeds), ["", "0\n1\n2\n"]);
    });
}

fn share_a_database(journal: &str) {
    let connect = "import sqlite3; db = sqlite3.connect(name, timeout=20, isolation_level=None)";
    let make = format!(
        r#"{connect}; db.execute("pragma journal_mode={journal}"); db.execute("create table t(n, pad)")"#
    );
    // Each prints how many of its rows were confirmed.
    let insert = |meets| {
        format!(
            r#"{connect}; done = 0; meet("open")
try:
    for n in range(20):
        db.execute("begin immediate"); db.execute("insert into t values(?, zeroblob(900))", (n,))
        db.execute("commit"); done += 1; {meets}
finally: print(done)
db.close()"#
        )
    };
    let look = format!(
        r#"{connect}; print(*db.execute("pragma integrity_check"), *db.execute("select count(*) from t"))"#
    );
    every_way(|site| {
        for (node, step, name) in PAIRS {
            site.alone(0, name, &make);
            // On one node neither may have to wait for the other's end.
            let insert = insert(if node == 0 { "meet(str(n))" } else { "time.sleep(.01)" });
            let ends = site.pair(node, step, name, &insert).map(Running::wait);
            let rows: u32 = ends.iter().map(|end| end.stdout.trim().parse::<u32>().unwrap()).sum();
            let is_whole = ends.iter().all(|end| end.status.success());
            assert!(is_whole || node != 0, "{name}: {} {}", ends[0], ends[1]);
            assert_eq!(site.alone(2, name, &look), format!("('ok',) ({rows},)\n"), "{name}");
        }
    });
}

#[test]
fn sqlite_with_a_rollback_journal_keeps_every_confirmed_row() {
    share_a_database("delete");
}

#[test]
fn sqlite_with_a_write_ahead_log_keeps_every_confirmed_row() {
    share_a_database("wal");
}

#[test]
fn a_lock_file_guards_files_that_stay_open_or_are_opened_afresh() {
    let code = r#"lock, kept = open(name + ".lock"), os.open(name, os.O_RDWR)
for n in range(5):
    meet(str(n)); fcntl.flock(lock, fcntl.LOCK_EX)
    os.pwrite(kept, b"%4d" % (int(os.pread(kept, 4, 0)) + 1), 0)
    size = os.stat(name + ".log").st_size; text = open(name + ".log").read(); assert len(text) == size
    with open(name + ".log", "w") as log: log.write(text + "x")
    fcntl.flock(lock, fcntl.LOCK_UN)"#;
    every_way(|site| {
        site.task(0, "make", "printf '   0' > n; touch n.lock n.log").succeeds();
        drop(site.pair(0, "b", "n", code).map(Running::succeeds));
        assert_eq!(site.task(2, "look", "cat n n.log").succeeds(), "  10xxxxxxxxxx");
    });
}

#[test]
fn a_lock_that_must_not_wait_is_not_granted_late_on_another_file() {
    let code = r#"if me == 0:
    fd = os.open(name, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX); mark("held")
    wait("measured"); time.sleep(.2); os.pwrite(fd, b"more", 4); mark("wrote"); os.close(fd)
else:
    wait("held"); fd = os.open(name, os.O_RDWR); size = os.fstat(fd).st_size; mark("measured")
    began = time.time(); refusal = errno_of(lambda: fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB))
    wait("wrote"); was_held = began + .1 < os.stat(flag("wrote")).st_mtime
    assert refusal == "EAGAIN" or not refusal and not was_held, refusal"#;
    every_way(|site| {
        for (node, step, name) in PAIRS {
            site.task(0, "make", &format!("printf data > {name}")).succeeds();
            drop(site.pair(node, step, name, code).map(Running::succeeds));
        }
    });
}

#[test]
fn ranks_that_meet_at_a_barrier_write_one_file_or_get_an_error() {
    let code = r#"if me: wait("made")
f = open(os.open(name, os.O_RDWR | os.O_CREAT), "r+b"); fd = f.fileno(); mark("made"); meet("open")
refusal = errno_of(lambda: [os.pwrite(fd, b"AB"[me:me + 1], 2 * i + me) for i in range(3)])
meet("wrote"); print(refusal or os.pread(fd, 6, 0).hex())"#;
    every_way(|site| {
        for (node, step, name) in PAIRS {
            let (printed, bytes) = match node {
                0 => (["414241424142\n"; 2], "ABABAB"),
                _ => (["4100410041\n", "EBUSY\n"], "A\0A\0A"),
            };
            let ends = site.pair(node, step, name, code).map(Running::wait);
            assert_eq!(ends.each_ref().map(|end| &end.stdout), printed, "{name}");
            assert_eq!(ends.map(|end| end.status.success()), [true, node == 0], "{name}");
            assert_eq!(site.task(2, "look", &format!("cat {name}")).succeeds(), bytes);
        }
    });
}

#[test]
fn a_joined_file_commits_when_all_who_wrote_have_exited_well() {
    let cluster = start();
    let hold = |step, work: &str| {
        let code = format!("fd = os.open(\"a.exit\", os.O_RDWR | os.O_CREAT); {work}");
        let mut task =
            cluster.task(0, step, &python(&format!("{code}; print(); exit(int(input()))")));
        task.wait_for_output("\n");
        task
    };
    for (status, state) in [("0", "committed"), ("1", "failed")] {
        let mut first = hold("w", r#"os.pwrite(fd, b"a", 0)"#);
        let mut second = hold("other", r#"os.pwrite(fd, b"b", 1)"#);
        let _idle = ["w", "other"].map(|step| hold(step, "pass"));
        first.send_line("0");
        first.succeeds();
        assert_eq!(cluster.state(1, "a.exit").unwrap(), "growing");
        second.send_line(status);
        cluster.wait_state(1, "a.exit", state);
    }
}

#[test]
fn a_read_write_handle_of_another_step_reads_only_what_is_committed() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a");
    let read = python(r#"f = open("a", "r+"); print("open"); print(f.read())"#);
    let mut readers = [0, 1].map(|node| cluster.task(node, "other", &read));
    for reader in &mut readers {
        reader.wait_for_output("open");
        reader.assert_blocked();
    }
    finish(writer);
    assert_eq!(readers.map(Running::succeeds), ["open\nhelloworld\n"; 2]);
}

#[test]
fn a_handle_that_read_an_older_generation_does_not_write_over_a_newer() {
    let writes = [
        ("os.pread(fd, 4, 0)", r#"os.pwrite(fd, b"late", 0)"#),
        ("os.pread(fd, 4, 0)", "os.ftruncate(fd, 0)"),
        ("os.lseek(fd, 0, os.SEEK_END)", r#"os.write(fd, b"late")"#),
        ("m = mmap.mmap(fd, 4); m[0]", "(m.write_byte(0), m.flush())"),
    ];
    let cluster = start();
    for ((look, write), node) in writes.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        cluster.task(0, "make", "printf 1111 > a").succeeds();
        let code = format!(
            r#"fd = os.open("a", os.O_RDWR); {look}; print(); input(); print(errno_of(lambda: {write}))"#
        );
        let mut late = cluster.task(node, "late", &python(&code));
        late.wait_for_output("\n");
        cluster.task(0, "next", "printf 222222 1<> a").succeeds();
        late.send_line("");
        let end = late.fails_with("has been written since");
        assert!(!end.stdout.contains("None"), "{end}");
        assert_eq!(cluster.task(2, "look", "cat a").succeeds(), "222222");
    }
}

/// LMDB holds only a shared lock, reads through a mapping, and writes through two descriptors.
#[test]
fn a_task_that_missed_another_nodes_update_never_writes_over_it() {
    let cluster = start();
    let (read, map) = ("os.pread(fd, 4, 0)", "m = mmap.mmap(fd, 4, prot=mmap.PROT_READ); m[0]");
    let relock = r#"fcntl.lockf(lock, fcntl.LOCK_SH); assert m[:] == b"2222""#;
    let reopen = r#"fd = os.open("a", os.O_WRONLY)"#;
    let cases =
        [(read, "pass", true), (map, "pass", true), (map, relock, false), (read, reopen, false)];
    for (look, then, has_neighbour) in cases {
        cluster.task(0, "make", "printf 1111 > a; touch lock").succeeds();
        let code = format!(
            r#"lock = open("lock", "r+"); fcntl.lockf(lock, fcntl.LOCK_SH)
fd = os.open("a", os.O_RDWR); {look}; print(); input(); {then}
print(errno_of(lambda: os.pwrite(fd, b"late", 0)))"#
        );
        let mut late = cluster.task(0, "late", &python(&code));
        late.wait_for_output("\n");
        cluster.task(1, "far", "printf 2222 1<> a").succeeds();
        cluster.task(0, "look", "cat a").succeeds();
        let line = "exec 3<> a; printf 2 >&3; echo wrote; read -r";
        let mut neighbour = has_neighbour.then(|| cluster.task(0, "near", line));
        neighbour.iter_mut().for_each(|it| drop(it.wait_for_output("wrote")));
        late.send_line("");
        let end = late.fails_with("has been written since");
        assert_eq!(end.stdout.trim(), "ESTALE", "{look}; {then}: {end}");
        if let Some(mut neighbour) = neighbour {
            neighbour.send_line("");
            neighbour.succeeds();
        }
        assert_eq!(cluster.task(2, "look", "cat a").succeeds(), "2222");
    }
}

#[test]
fn pages_that_are_written_back_at_once_do_not_outdate_each_other() {
    let cluster = start();
    let code = r#"from concurrent.futures import ThreadPoolExecutor
fd = os.open("a", os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 8 << 20); m = mmap.mmap(fd, 0)
def work(n):
    for turn in range(10):
        for at in range(n << 20, n + 1 << 20, 8192): m[at] = turn
        m.flush(n << 20, 1 << 20)
list(ThreadPoolExecutor(8).map(work, range(8)))"#;
    cluster.task(0, "w", &python(code)).succeeds();
    let sum = python(r#"print(sum(open("a", "rb").read()))"#);
    assert_eq!(cluster.task(1, "look", &sum).succeeds(), format!("{}\n", 9 * 1024));
}

#[test]
fn ranks_of_one_step_map_the_same_pages() {
    let code = r#"m = mmap.mmap(os.open(name, os.O_RDWR), 2); m[0]; meet("mapped")
m[me] = 65 + me; meet("wrote"); m.flush(); m.close()"#;
    every_way(|site| {
        site.task(0, "make", "printf .. > a").succeeds();
        drop(site.pair(0, "a", "a", code).map(Running::succeeds));
        assert_eq!(site.task(2, "look", "cat a").succeeds(), "AB");
    });
}

#[test]
fn a_read_only_handle_never_gives_old_bytes_under_a_lock() {
    let cluster = start();
    // The first is opened before this node has seen a lock on the file, so it has the readers' FUSE inode.
    for text in ["second", "third"] {
        cluster.task(1, "make", "test -e a || printf first > a").succeeds();
        let code = r#"fd = os.open("a", os.O_RDONLY); os.pread(fd, 2, 0); print(); input()
fcntl.flock(fd, fcntl.LOCK_EX); print(errno_of(lambda: os.pread(fd, 2, 0)) or os.read(fd, 9).decode())"#;
        let mut reader = cluster.task(0, "look", &python(code));
        reader.wait_for_output("\n");
        cluster.task(1, "next", &format!("flock a printf {text} > a")).succeeds();
        reader.send_line("");
        assert_eq!(reader.succeeds().trim(), text);
    }
}

/// The reader has locked the data too, as HDF5 does, or has only opened it.
#[test]
fn a_lock_file_guards_handles_in_other_directories() {
    let code = r#"lock = open(name + ".locks/it")
if me == 0:
    wait("read"); fcntl.flock(lock, fcntl.LOCK_EX)
    for path in "ab": open(f"{name}.{path}/it", "r+").write("new")
else:
    fds = [os.open(name + path, mode) for path in (".a/it", ".b/it") for mode in (os.O_RDONLY, os.O_RDWR)]
    fcntl.flock(fds[2], fcntl.LOCK_SH); fcntl.flock(lock, fcntl.LOCK_SH)
    assert [os.pread(fd, 3, 0) for fd in fds] == [b"old"] * 4
    fcntl.flock(lock, fcntl.LOCK_UN); mark("read"); input(); fcntl.flock(lock, fcntl.LOCK_SH)
    print(*(errno_of(lambda: os.pread(fd, 3, 0)) or os.pread(fd, 3, 0).decode() for fd in fds))"#;
    every_way(|site| {
        for (node, step, name) in PAIRS {
            let make =
                format!("mkdir {name}.{{a,b,locks}}; printf old | tee {name}.{{a,b,locks}}/it");
            site.task(0, "make", &make).succeeds();
            let [writer, mut reader] = site.pair(node, step, name, code);
            writer.succeeds();
            reader.send_line("");
            let end = reader.wait();
            // Only the writer's node knows which files were written under the lock.
            let seen = if node == 0 { "new new new new\n" } else { "ESTALE new new new\n" };
            assert_eq!(end.stdout, seen, "{name}: {end}");
            assert_eq!(end.status.success(), node == 0, "{name}: {end}");
        }
    });
}

/// The kernel never tells a server of these, so they need the library.
#[test]
fn a_lock_on_a_directory_holds_between_nodes() {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_weir"), "").env("WEIR_NO_PRELOAD", "0").start();
    cluster.task(0, "make", "mkdir d; echo 0 > d/count").succeeds();
    for dir in ["d", "."] {
        let mut holder = cluster.task(0, "a", &format!("flock -s {dir} sh -c 'echo held; read _'"));
        holder.wait_for_output("held");
        let line =
            format!("flock -ns {dir} echo shared; flock -n {dir} echo alone || echo refused");
        assert_eq!(cluster.task(1, "b", &line).succeeds(), "shared\nrefused\n");
        holder.send_line("");
        holder.succeeds();
    }
    let add =
        "for _ in {1..10}; do flock d sh -c 'n=$(cat d/count); echo $((n + 1)) > d/count'; done";
    drop([0, 0, 1, 2].map(|node| cluster.task(node, "add", add)).map(Running::succeeds));
    assert_eq!(cluster.task(1, "look", "cat d/count").succeeds(), "40\n");
}

#[test]
fn a_databases_reader_gives_way_to_another_nodes_open_transaction() {
    let code = r#"import sqlite3; db = sqlite3.connect(name, timeout=20, isolation_level=None); meet("open")
if me == 0: db.execute("begin immediate"); db.execute("insert into t values(1)")
meet("begun")
if me == 1: print(*db.execute("select count(*) from t"))
meet("read")
if me == 0: db.execute("commit")"#;
    let site = Site { cluster: &start(), folder: "." };
    site.alone(0, "db", r#"import sqlite3; sqlite3.connect(name).execute("create table t(n)")"#);
    assert_eq!(site.pair(1, "b", "db", code).map(Running::succeeds), ["", "(0,)\n"]);
}
