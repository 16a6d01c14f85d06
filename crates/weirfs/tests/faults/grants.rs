//! A directory that one node fills. A node of 0.10.0 would be granted it.

use std::collections::BTreeSet;

use weir_testkit::{Cluster, Running, wait_until};

use crate::WEIR;

/// Writes `out/0`, `out/1` and so on until it is told to stop, and prints each that it has closed. It passes over
/// names that are others'.
const FILL: &str = r#"mkdir -p out; exec python3 -uc '
import itertools, os
for n in itertools.count():
    if os.path.exists(os.environ["SCRATCH"] + "/stop"): break
    try: fd = os.open(f"out/{n}", os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW)
    except OSError: assert os.path.islink(f"out/{n}"); continue
    os.write(fd, b"%d\n" % n)
    assert os.fstat(fd).st_ino == os.stat(f"out/{n}").st_ino
    os.close(fd)
    print(n)
'"#;

fn await_more_files(filler: &Running) {
    let before = filler.stdout().lines().count();
    wait_until("more files", || filler.stdout().lines().count() > before + 100);
}

fn stop(cluster: &Cluster, filler: Running) -> String {
    std::fs::write(cluster.scratch().join("stop"), "").unwrap();
    filler.succeeds()
}

#[test]
fn another_node_sees_every_closed_file_and_wins_no_name_that_is_taken() {
    let cluster = Cluster::start(WEIR, "[[files]]\npath = 'out/*'\ncommit = 'close'");
    let filler = cluster.task(0, "fill", FILL);
    await_more_files(&filler);
    let closed = filler.stdout();
    let listed = cluster.shell(1, "ls -U out").succeeds();
    assert!(BTreeSet::from_iter(listed.lines()).is_superset(&closed.lines().collect()));

    await_more_files(&filler);
    let race = r#"python3 -c '
import itertools, os
for n in itertools.count(0, 50):
    try: os.symlink("rival", f"out/{n}"); break
    except FileExistsError: pass
print(n)'"#;
    let won = cluster.shell(2, race).succeeds();
    let closed = stop(&cluster, filler);
    assert!(!closed.lines().any(|name| name == won.trim()));
    let read = "find out -type f -printf '%f\\n' | sort -n | (cd out; xargs cat)";
    assert!(cluster.task(1, "look", read).succeeds() == closed);
}

#[test]
fn a_paused_filler_loses_its_task_and_leaves_no_gap_before_a_committed_file() {
    let cluster = Cluster::start(WEIR, "[[files]]\npath = 'out/*'\ncommit = 'close'");
    let filler = cluster.task(0, "fill", FILL);
    await_more_files(&filler);
    cluster.pause(0);
    cluster.task(1, "rival", "echo rival > out/other").succeeds();
    wait_until("its retirement", || cluster.logs().contains("retiring a node"));
    cluster.resume(0);
    filler.fails();
    cluster.wait_healthy();
    let check = r#"python3 -c '
import os
names = {int(name) for name in os.listdir("out") if name != "other"}
whole = [n for n in names if os.getxattr(f"out/{n}", "user.weir.state") == b"committed"]
assert all(open(f"out/{n}").read() == f"{n}\n" for n in whole)
assert names >= set(range(max(whole)))
print(sorted(names))'"#;
    assert!(cluster.shell(0, check).succeeds() == cluster.shell(2, check).succeeds());
}

#[test]
fn a_paused_filler_holds_up_neither_a_look_at_its_directory_nor_renames_elsewhere() {
    let cluster = Cluster::builder(WEIR, "").arg("--timeout=10m").start();
    cluster.shell(1, "mkdir a b out; ln -s x a/in; ln -s x a/by").succeeds();
    let filler = cluster.task(2, "fill", FILL);
    await_more_files(&filler);
    cluster.pause(2);
    cluster.task(0, "look", "mkdir -p out; ls -l").succeeds();
    cluster.task(1, "move", "mv -T a/in out/in").succeeds();
    cluster.task(1, "other", "mv a/by b/by").succeeds();
    cluster.resume(2);
    stop(&cluster, filler);
}
