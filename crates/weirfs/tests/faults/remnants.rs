//! What a fault leaves half there: a deleted file that is open, a damaged copy, a late close.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use weir_testkit::{Cluster, Running, Signal};

use crate::WEIR;

/// The file is far larger than what a reader's node fetches ahead.
fn a_deleted_file_stays_readable(upset: impl Fn(&Cluster, usize)) {
    let cluster = Cluster::builder(WEIR, "").memory("64MiB").start();
    let write = "head -c 30M /dev/urandom | tee \"$SCRATCH/f\" > f";
    cluster.task(0, "write", write).succeeds();
    // One of the two is not a holder.
    let read = "exec 3< f; echo open; read -r; cmp - \"$SCRATCH/f\" <&3";
    let mut readers = [1, 2].map(|node| cluster.task(node, "read", read));
    readers.iter_mut().for_each(|reader| drop(reader.wait_for_output("open")));
    cluster.task(0, "write", "rm f").succeeds();
    for (node, mut reader) in [1, 2].into_iter().zip(readers) {
        upset(&cluster, node);
        reader.send_line("");
        reader.succeeds();
    }
}

#[test]
fn a_deleted_file_stays_readable_after_its_readers_links_time_out() {
    a_deleted_file_stays_readable(|cluster, node| {
        cluster.pause(node);
        sleep(Duration::from_secs(7));
        cluster.resume(node);
        cluster.wait_healthy();
    });
}

/// Flips a bit wherever a node's disk has `marker`, and says whether it found one.
fn damage(cluster: &Cluster, node: usize, marker: &[u8]) -> bool {
    let paths = cluster.sandbox().files_under(&cluster.data_dir(node).join("spill"));
    let flip = |path: &_| {
        let bytes = std::fs::read(path).unwrap();
        let offset = bytes.windows(marker.len()).position(|window| window == marker)?;
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[marker[0] ^ 1], offset as u64).ok()
    };
    paths.iter().filter_map(flip).count() > 0
}

#[test]
fn different_damage_on_both_holders_loses_nothing() {
    let cluster = Cluster::start(WEIR, "");
    let write = "seq 1000000 2000000 | tee \"$SCRATCH/f\" > f";
    cluster.task(0, "write", write).succeeds();
    cluster.weir(&["down"]).succeeds();
    let markers: [&[u8]; 3] = [b"\n1200000\n", b"\n1500000\n", b"\n1800000\n"];
    assert_eq!((0..3).filter(|&node| damage(&cluster, node, markers[node])).count(), 2);
    cluster.restart();
    for node in 0..3 {
        cluster.task(node, "read", "cmp f \"$SCRATCH/f\"").succeeds();
    }
    // Both copies are whole again.
    cluster.wait_healthy();
    cluster.wipe(0);
    for node in 1..3 {
        cluster.task(node, "read", "dd if=f iflag=direct bs=1M | cmp - \"$SCRATCH/f\"").succeeds();
    }
}

/// Half of the first node's threads that take the kernel's requests are held up with each in hand.
fn delay_requests(cluster: &Cluster) -> Running {
    let line = format!(
        "grep -lE '^fuser-[0-9]*[02468]$' /proc/{}/task/*/comm | cut -d/ -f5 | sed s/^/-p/ |
         xargs strace -o /dev/null -P /dev/fuse -e trace=read -e inject=read:delay_exit=150ms 2>&1",
        cluster.pid(0)
    );
    let mut tracer = cluster.shell(1, &line);
    tracer.wait_for_output("attached");
    tracer
}

#[test]
fn a_close_takes_effect_before_the_next_call_however_late_it_is_served() {
    let cluster = Cluster::start(
        WEIR,
        "[[files]]\npath = 'f'\nreaders = ['r']\nstream = true\ncommit = 'close'",
    );
    let tracer = delay_requests(&cluster);
    let rewrite = "for i in $(seq 12); do echo $i > f; done";
    cluster.task(0, "w", rewrite).succeeds();
    tracer.signal_group(Signal::TERM);
    assert_eq!(cluster.shell(2, "cat f").succeeds(), "12\n");
}

#[test]
fn a_close_takes_effect_before_its_tasks_failure_however_late_it_is_served() {
    let cluster = Cluster::start(WEIR, "files = [{ path = '*', commit.closes = 2 }]");
    let tracer = delay_requests(&cluster);
    for name in 0..8 {
        let line = format!("(echo 1 >{name}; echo 2 >>{name}; true); exit 1");
        cluster.task(0, "w", &line).fails();
    }
    tracer.signal_group(Signal::TERM);
    assert_eq!(cluster.shell(2, "cat *").succeeds(), "1\n2\n".repeat(8));
}

#[test]
fn a_close_frees_its_lock_before_the_next_call_however_late_it_is_served() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo a > f").succeeds();
    let code = r#"import fcntl, os, sys
fds = [os.open("f", os.O_RDONLY) for _ in range(16)]
print("open", flush=True); sys.stdin.readline()
for fd in fds: fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB); os.close(fd)"#;
    let mut locker = cluster.task(0, "w", &format!("python3 -c '{code}'"));
    locker.wait_for_output("open");
    let tracer = delay_requests(&cluster);
    locker.send_line("");
    let finished = locker.wait();
    tracer.signal_group(Signal::TERM);
    finished.succeeds();
}

/// Without this capability `/proc` shows a status of 0, as it does for another user's process.
#[test]
fn a_writer_whose_status_is_hidden_commits_nothing_by_dying() {
    let cluster = Cluster::start(WEIR, "");
    cluster.kill(0);
    cluster.shell(1, "cd /; setpriv --bounding-set=-sys_ptrace \"$WEIR\" up").succeeds();
    cluster.restart();
    cluster.shell(0, "exec 3> f; echo half >&3; kill -KILL $$").wait();
    cluster.shell(1, "cat f").fails_with(crate::EIO);
}
