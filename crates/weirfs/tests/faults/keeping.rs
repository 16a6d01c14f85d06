//! What was confirmed is there afterwards: synced bytes, files on disk, and renamed files.

use std::thread::sleep;
use std::time::Duration;

use weir_testkit::{Cluster, wait_until};

use crate::WEIR;

/// Keeps files open, and on each line of `$SCRATCH/orders` adds 1,000 bytes to each and syncs them.
const SYNCER: &str = r#"exec python3 -c '
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
fds = [os.open(f"f{n}", os.O_WRONLY | os.O_CREAT) for n in range(12)]
def sync(fd):
    try: os.fsync(fd); return "0"
    except OSError as error: return error.strerror
for turn in range(1, 100):
    while not os.path.exists(f"{sys.argv[1]}/go{turn}"): time.sleep(0.01)
    # A hole, which is synced like any other part.
    for fd in fds: os.pwrite(fd, b"x" * 900, turn * 1000 - 900)
    answers = set(ThreadPoolExecutor(12).map(sync, fds))
    with open(f"{sys.argv[1]}/tmp", "w") as out: out.write(",".join(answers))
    os.rename(f"{sys.argv[1]}/tmp", f"{sys.argv[1]}/done{turn}")
' $SCRATCH"#;

fn start_turn(cluster: &Cluster, turn: usize) {
    std::fs::write(cluster.scratch().join(format!("go{turn}")), "").unwrap();
}

#[track_caller]
fn answers(cluster: &Cluster, turn: usize) -> String {
    let done = cluster.scratch().join(format!("done{turn}"));
    wait_until("fsync to return", || done.exists());
    std::fs::read_to_string(done).unwrap()
}

#[test]
fn salvage_finds_all_that_was_synced_after_the_second_copies_have_moved() {
    let cluster = Cluster::builder(WEIR, "").nodes(6).start();
    let _writer = cluster.task(5, "w", SYNCER);
    for turn in 1..=6 {
        let paused = (turn > 1 && turn < 6).then(|| turn - 2);
        paused.inspect(|&node| cluster.pause(node));
        start_turn(&cluster, turn);
        if let Some(node) = paused {
            // Long enough for a second to be given up, and not for its node to be retired.
            sleep(Duration::from_secs(2));
            cluster.resume(node);
        }
        assert_eq!(answers(&cluster, turn), "0");
    }
    cluster.kill(5);
    let expected = ("\0".repeat(100) + &"x".repeat(900)).repeat(6);
    for file in 0..12 {
        cluster.wait_state(0, &format!("f{file}"), "failed");
        let salvaged = cluster.weir(&["salvage", &format!("f{file}"), "-"]).succeeds();
        assert!(salvaged == expected, "f{file} has {} bytes", salvaged.len());
    }
}

#[test]
fn fsync_fails_on_a_node_that_was_retired_while_it_waited() {
    let cluster = Cluster::builder(WEIR, "").arg("--timeout=3s").start();
    let _writer = cluster.task(2, "w", SYNCER);
    start_turn(&cluster, 1);
    assert_eq!(answers(&cluster, 1), "0");
    // Its seconds confirm while it is paused, so that is the first thing that it hears afterwards.
    [0, 1].into_iter().for_each(|node| cluster.pause(node));
    start_turn(&cluster, 2);
    sleep(Duration::from_millis(300));
    cluster.pause(2);
    [0, 1].into_iter().for_each(|node| cluster.resume(node));
    cluster.wait_state(0, "f0", "failed");
    cluster.resume(2);
    assert_eq!(answers(&cluster, 2), "Input/output error");
}

#[test]
fn files_that_are_synced_or_replace_one_on_disk_survive_a_crash_of_every_server() {
    let cluster = Cluster::start(WEIR, "");
    let write = "mkdir a b; for f in old rewritten renamed replaced; do echo 1 > a/$f; done";
    cluster.task(0, "w", write).succeeds();
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    cluster
        .task(1, "w", "echo 2 | dd of=a/synced conv=fsync status=none; echo 2 > b/early")
        .succeeds();
    wait_until("the synced file to be on disk", || {
        let index = cluster.data_dir(1).join("spill/index");
        let len = || index.metadata().map_or(0, |found| found.len());
        let before = len();
        sleep(Duration::from_secs(3));
        before > 0 && before == len()
    });
    let rewrite =
        "echo 2 >> a/rewritten; echo 2 > b/tmp; mv b/tmp a/renamed; mv b/early a/replaced";
    cluster.task(2, "w", rewrite).succeeds();
    cluster.kill_together(&[0, 1, 2]);
    cluster.restart();
    cluster.wait_healthy();
    let read = cluster.task(0, "r", "cd a; cat old rewritten renamed replaced synced").succeeds();
    assert_eq!(read, "1\n1\n2\n2\n2\n2\n");
}

#[test]
fn files_that_are_kept_for_a_minute_survive_a_crash_of_every_server() {
    let cluster = Cluster::start(WEIR, "");
    let write = "for i in $(seq 20); do head -c $((i * 70001)) /dev/urandom > $i; done; md5sum * > $SCRATCH/sums";
    cluster.task(0, "w", write).succeeds();
    sleep(Duration::from_secs(50));
    let index = cluster.data_dir(0).join("spill/index");
    assert!(!index.exists(), "files that might yet be freed were written");
    sleep(Duration::from_secs(12));
    wait_until("the index", || index.exists());
    sleep(Duration::from_secs(3));
    cluster.kill_together(&[0, 1, 2]);
    cluster.restart();
    cluster.wait_healthy();
    cluster.task(1, "r", "md5sum --quiet -c $SCRATCH/sums").succeeds();
}

#[test]
fn a_file_that_is_renamed_between_shards_has_one_name_after_any_crash() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir d{0..7}; for f in {0..5}; do mkdir d0/t$f; echo $f | tee d0/f$f > d0/t$f/f; done").succeeds();
    let mover = r#"exec python3 -c '
import glob, os, random, threading
def move(name):
    [here] = glob.glob(f"d*/{name}")
    while True:
        there = f"d{random.randrange(8)}/{name}"
        os.rename(here, there); here = there
        open(os.environ["SCRATCH"] + "/moved", "w").close()
for name in [kind + str(n) for kind in "ft" for n in range(6)]: threading.Thread(target=move, args=[name]).start()
'"#;
    for crashed in [&[0][..], &[1], &[0, 1, 2]] {
        cluster.weir(&["down"]).succeeds();
        cluster.restart();
        let moved = cluster.scratch().join("moved");
        drop(std::fs::remove_file(&moved));
        let moving = cluster.task(crashed[0], "w", mover);
        wait_until("renames", || moved.exists());
        sleep(Duration::from_millis(300));
        cluster.kill_together(crashed);
        moving.wait();
        cluster.restart();
        cluster.wait_healthy();
        let read = || cluster.task(2, "r", "cat d*/f* d*/t*/f | sort | xargs").wait().stdout;
        wait_until("each file under one name", || read() == "0 0 1 1 2 2 3 3 4 4 5 5\n");
        assert_eq!(cluster.status().files.committed, 12);
    }
}
