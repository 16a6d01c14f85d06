//! What a lock protects, on one node and between nodes.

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
fn a_lost_nodes_lock_is_freed_and_its_holder_commits_nothing_more() {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), "").arg("--timeout=3s").start();
    cluster.shell(1, "touch lock; echo first > a; cat lock a").succeeds();
    let line = "flock lock bash -c 'echo held; read -r; until echo late > b; do :; done'";
    let mut holder = cluster.task(0, "w", line);
    holder.wait_for_output("held");
    let mut next = cluster.task(1, "w", "flock lock cat a");
    next.assert_blocked();
    cluster.pause(0);
    assert_eq!(next.succeeds(), "first\n");
    cluster.resume(0);
    cluster.wait_healthy();
    holder.send_line("");
    holder.fails();
    cluster.wait_state(1, "b", "failed");
    wait_logged(&cluster, "lost its lock on lock");
}
