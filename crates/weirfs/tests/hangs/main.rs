//! A full cluster drains, no call hangs, and a server's memory stays within its cap.

mod calls;
mod crowds;
mod full;
mod heap;
mod listings;
mod locks;

use std::time::Duration;

use weir_testkit::{Builder, Cluster, Running, poll, wait_until};

/// Nodes with the smallest memory allowed.
fn small(pipeline: &str, spill: &str) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_weir"), pipeline).memory("32MiB").spill(spill)
}

/// A task that runs Python in the node's mount.
fn python(cluster: &Cluster, node: usize, step: &str, code: &str) -> Running {
    let start = "import mmap, os, signal, threading, time; os.chdir(os.environ['WEIR_MOUNT'])";
    let mut command = cluster.task_command(node, step);
    command.args(["python3", "-Sc", &format!("{start}\n{code}")]);
    cluster.spawn(command)
}

/// Waits until a writer has been stalled for a second with nothing committed.
fn wait_until_full(cluster: &Cluster) {
    wait_until("writers to stall for good", || {
        let look = || {
            let status = cluster.status();
            let stalled = status.nodes.iter().filter_map(|it| it.more["stalled_writers"].as_u64());
            (stalled.sum::<u64>() > 0, status.files.committed)
        };
        let first = look();
        first.0 && poll(Duration::from_secs(1), || (look() != first).then_some(())).is_none()
    });
}
