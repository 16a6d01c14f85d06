//! What a lock protects, on one node and between nodes.

mod sharing;

use super::*;

/// Three tasks each run `add` 30 times. Returns the number that is then in the file.
fn count(cluster: &Cluster, nodes: [usize; 3], add: &str) -> String {
    cluster.shell(0, "printf %8d 0 > count; touch lock; cat count lock").succeeds();
    let code = format!("def add():\n{add}\nfor _ in range(30): add()");
    for adder in nodes.map(|node| cluster.task(node, "w", &python(&code))) {
        adder.succeeds();
    }
    cluster.shell(0, "cat count").succeeds().trim().into()
}

#[test]
fn no_update_is_lost_under_a_lock_on_the_file_itself() {
    let cluster = start();
    let endings =
        [("flock", "pass"), ("lockf", "pass"), ("flock", "fcntl.flock(f, fcntl.LOCK_UN)")];
    for (lock, end) in endings {
        let add = format!(
            r#"    with open("count", "r+") as f:
        fcntl.{lock}(f, fcntl.LOCK_EX); n = int(f.read()); f.seek(0); f.write("%8d" % (n + 1)); f.flush(); {end}"#
        );
        for nodes in [[0, 0, 0], [0, 1, 2]] {
            assert_eq!(count(&cluster, nodes, &add), "90", "{lock}, {end}, {nodes:?}");
        }
    }
}

#[test]
fn no_update_is_lost_under_a_lock_file() {
    let add = r#"    with open("lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX); n = int(open("count").read())
        with open("count", "w") as f: f.write("%8d" % (n + 1))"#;
    assert_eq!(count(&start(), [0, 1, 2], add), "90");
}

#[test]
fn sqlite_loses_no_transaction_between_nodes() {
    let cluster = start();
    let run = |node, code: &str| {
        let connect = r#"import sqlite3
def connect(): return sqlite3.connect("db", timeout=0.1, isolation_level=None)"#;
        cluster.task(node, "w", &python(&format!("{connect}\n{code}")))
    };
    run(0, r#"connect().executescript("create table t(n); insert into t values (0)")"#).succeeds();
    let add = r#"done = 0
while done < 10:
    db = connect()
    try: db.execute("pragma journal_mode = memory"); db.execute("update t set n = n + 1"); done += 1
    except sqlite3.OperationalError as error: assert "locked" in str(error), error
    db.close()"#;
    for adder in [0, 1, 2].map(|node| run(node, add)) {
        adder.succeeds();
    }
    let sum = run(1, r#"print(*connect().execute("select n from t"))"#);
    assert_eq!(sum.succeeds(), "(30,)\n");
}

#[test]
fn another_node_is_kept_out_of_a_locked_range_only() {
    let cluster = start();
    cluster.shell(0, "echo hello > a; cat a").succeeds();
    let hold =
        r#"f = open("a", "r+"); fcntl.lockf(f, fcntl.LOCK_EX, 2, 0); print("held"); input()"#;
    let mut holder = cluster.task(0, "w", &python(hold));
    holder.wait_for_output("held");
    let attempts = python(
        r#"f, now = open("a", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB
print(*[errno_of(lambda: fcntl.lockf(f, now, 1, at)) for at in (1, 2)], errno_of(lambda: fcntl.flock(f, now)))"#,
    );
    assert_eq!(cluster.task(1, "w", &attempts).succeeds(), "EAGAIN None None\n");
    finish(holder);
    assert_eq!(cluster.task(1, "w", &attempts).succeeds(), "None None None\n");
}

#[test]
fn shared_locks_of_both_kinds_hold_between_nodes() {
    let cluster = start();
    cluster.shell(0, "echo hello > a; cat a").succeeds();
    // The last is the kind of lock that `F_GETLK` finds in the way of an exclusive one.
    let attempts = python(
        r#"import struct
def attempt(lock, how):
    with open("a", "r+") as f: return errno_of(lambda: lock(f, how | fcntl.LOCK_NB))
print(*[attempt(lock, how) for lock in (fcntl.flock, fcntl.lockf) for how in (fcntl.LOCK_SH, fcntl.LOCK_EX)],
    fcntl.fcntl(open("a"), fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))[0])"#,
    );
    let cases = [
        ("flock(f, fcntl.LOCK_SH)", "None EAGAIN None None 2"),
        ("flock(f, fcntl.LOCK_EX)", "EAGAIN EAGAIN None None 2"),
        ("lockf(f, fcntl.LOCK_SH)", "None None None EAGAIN 0"),
        ("lockf(f, fcntl.LOCK_EX)", "None None EAGAIN EAGAIN 1"),
    ];
    for (lock, answers) in cases {
        let hold = format!(r#"f = open("a", "r+"); fcntl.{lock}; print("held"); input()"#);
        let mut holder = cluster.task(0, "w", &python(&hold));
        holder.wait_for_output("held");
        for node in [0, 1] {
            assert_eq!(cluster.task(node, "w", &attempts).succeeds().trim(), answers, "{lock}");
        }
        finish(holder);
    }
}

#[test]
fn a_shared_lock_never_shows_half_of_another_nodes_update() {
    for (rule, no_preload) in ["exit", "close"].into_iter().flat_map(|it| [(it, "0"), (it, "1")]) {
        let rules = format!("[[files]]\npath = '?'\ncommit = '{rule}'");
        let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), &rules);
        let cluster = cluster.env("WEIR_NO_PRELOAD", no_preload).start();
        cluster.task(0, "w", "touch lock; echo 1 > a; echo 1 > b").succeeds();
        let update = "flock lock bash -c 'echo 2 > a; echo held; read -r; echo 2 > b'";
        let mut writer = cluster.task(0, "w", update);
        writer.wait_for_output("held");
        let mut reader = cluster.task(1, "r", "flock -s lock cat b a");
        reader.assert_blocked();
        finish(writer);
        assert_eq!(reader.succeeds(), "2\n2\n");
    }
}

#[test]
fn two_nodes_that_both_upgrade_a_flock_do_not_wait_for_each_other() {
    let cluster = start();
    cluster.task(0, "w", "touch lock").succeeds();
    let line = "exec 9< lock; flock -s 9; echo held; read -r; flock -x 9";
    let mut holders = [0, 1].map(|node| cluster.task(node, "w", line));
    holders.iter_mut().for_each(|holder| drop(holder.wait_for_output("held")));
    holders.iter_mut().for_each(|holder| holder.send_line(""));
    drop(holders.map(Running::succeeds));
}

#[test]
fn a_circle_through_a_lock_ends_in_an_error() {
    let cluster = start();
    cluster.task(0, "w", "touch one two").succeeds();
    let two_locks = [("one", "two"), ("two", "one")].map(|(held, wanted)| {
        python(&format!(
            r#"a, b = open("{held}", "r+"), open("{wanted}", "r+")
fcntl.lockf(a, fcntl.LOCK_EX); print("ready"); input(); fcntl.lockf(b, fcntl.LOCK_EX)"#
        ))
    });
    let lock_and_commit = [
        "flock one sh -c 'echo 1 > a.exit'; echo ready; read -r; flock one true".into(),
        "flock one bash -c 'echo ready; read -r; cat a.exit'".into(),
    ];
    for (lines, node) in [(&two_locks, 0), (&two_locks, 1), (&lock_and_commit, 1)] {
        let mut tasks = [(0, &lines[0]), (node, &lines[1])].map(|(node, line)| {
            let mut task = cluster.task(node, "w", line);
            task.wait_for_output("ready");
            task
        });
        tasks.iter_mut().for_each(|task| task.send_line(""));
        let told = tasks.map(|task| task.wait().stderr).concat();
        assert!(told.contains("Resource deadlock avoided"), "{told}");
    }
}

#[test]
fn a_lost_nodes_lock_is_freed_and_its_holder_changes_nothing_more() {
    let rules = "[[files]]\npath = '*/fixed'\ncommit = { bytes = 4 }
        [[files]]\npath = '*/closed'\ncommit = 'close'";
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), rules).arg("--timeout=3s").start();
    let write = |text| format!("for f in closed fixed plain renamed; do echo {text} > $f; done");
    let late = format!("({}); mv .new renamed; rm plain; echo AAA > new", write("AAA"));
    let enter = |folder| format!("mkdir {folder}; cd {folder}; touch lock; echo AAA > .new");
    let hold = |folder| format!("cd {folder}; flock lock bash -c 'echo held; read -r; {late}'");
    let folders = ["library", "bare", "outside"];
    folders.iter().for_each(|folder| drop(cluster.task(1, "w", &enter(folder)).succeeds()));
    let mut bare = cluster.task_command(0, "w");
    bare.env("WEIR_NO_PRELOAD", "1");
    bare.args(["bash", "-c", &format!("cd $WEIR_MOUNT; {}", hold(&"bare"))]);
    let mut holders = [
        cluster.task(0, "w", &hold(&"library")),
        cluster.spawn(bare),
        cluster.shell(0, &hold(&"outside")),
    ];
    holders.iter_mut().for_each(|holder| drop(holder.wait_for_output("held")));
    let take_over = |folder| format!("cd {folder}; flock lock bash -c '{}'", write("BBB"));
    let mut next = folders.map(|folder| cluster.task(1, "w", &take_over(folder)));
    next[0].assert_blocked();
    cluster.pause(0);
    drop(next.map(Running::succeeds));
    cluster.resume(0);
    cluster.wait_healthy();
    for (mut holder, folder) in holders.into_iter().zip(folders) {
        holder.send_line("");
        holder.fails_with(EIO);
        let look = format!("cd {folder}; cat closed fixed plain renamed; test ! -e new");
        assert_eq!(cluster.task(2, "r", &look).succeeds(), "BBB\n".repeat(4));
    }
    wait_logged(&cluster, "lost its lock on library/lock");
}

/// It takes its lock again at once, so a node that went on keeping that would never let it go.
#[test]
fn a_reader_that_keeps_coming_back_lets_writers_in_and_sees_what_they_wrote() {
    let cluster = start();
    cluster.task(0, "make", "mkdir t; printf 0 > t/data; touch t/lock").succeeds();
    let read = r#"lock = open("t/lock", "r+")
fcntl.lockf(lock, fcntl.LOCK_SH); data = os.open("t/data", os.O_RDONLY); seen = None
while seen != b"5":
    fcntl.lockf(lock, fcntl.LOCK_SH); before, seen = seen, os.pread(data, 1, 0)
    assert seen == open("t/data", "rb").read()
    fcntl.lockf(lock, fcntl.LOCK_UN); time.sleep(.002)
    if seen != before: print(seen.decode())"#;
    let mut reader = cluster.task(0, "r", &python(read));
    for (number, node) in (1..).zip([1, 0, 2, 0, 1]) {
        reader.wait_for_output(&format!("{}\n", number - 1));
        let write = format!(
            r#"lock = open("t/lock", "r+"); fcntl.lockf(lock, fcntl.LOCK_EX)
with open("t/data", "r+") as data: data.write("{number}")"#
        );
        cluster.task(node, "w", &python(&write)).succeeds();
    }
    assert_eq!(reader.succeeds(), "0\n1\n2\n3\n4\n5\n");
}
