//! Real clusters with far more data than memory. Every byte that is read is compared.

mod catalog;
mod closed;
mod crowds;
mod disks;
mod full;
mod heap;
mod limits;
mod listings;
mod retention;
mod stalls;
mod threads;

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Builder, Cluster, Running, Status};

const MIB: u64 = 1 << 20;

/// `bytes N SIZE` prints the contents of file number N, and `check PATH N SIZE` compares with them.
const FUNCTIONS: &str = r#"
    bytes() { dd if="$SCRATCH/noise" bs=1M iflag=skip_bytes,count_bytes skip=$(($1 * 4099)) count=$2 status=none; }
    check() { cat "$1" | cmp - <(bytes $2 $3); }
"#;

/// Nodes with the smallest memory allowed.
fn small(pipeline: &str, spill: &str) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_weir"), pipeline).memory("32MiB").spill(spill)
}

fn start(builder: Builder) -> Cluster {
    let cluster = builder.start();
    cluster.shell(0, "head -c 130M /dev/urandom > $SCRATCH/noise").succeeds();
    cluster
}

fn task(cluster: &Cluster, node: usize, step: &str, line: &str) -> Running {
    cluster.task(node, step, &format!("{FUNCTIONS} {line}"))
}

fn shell(cluster: &Cluster, node: usize, line: &str) -> Running {
    cluster.shell(node, &format!("{FUNCTIONS} {line}"))
}

fn spill_dir(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.data_dir(node).join("spill")
}

fn segments(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let paths = spill_dir(cluster, node).read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|end| end == "segment")).collect()
}

/// Makes folders where a node would make its segments.
fn block_spilling(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let folder = spill_dir(cluster, node);
    let squatters: Vec<_> = (0..999).map(|n| folder.join(format!("{n:08}.segment"))).collect();
    squatters.iter().for_each(|path| std::fs::create_dir(path).unwrap());
    squatters
}

/// Moves a node's empty spill folder to a file system of its own, which lasts as long as the result.
fn give_small_disk(cluster: &Cluster, node: usize, size: &str) -> Running {
    let (folder, disk) = (spill_dir(cluster, node), cluster.scratch().join(format!("disk{node}")));
    std::fs::create_dir(&disk).unwrap();
    let line = format!(r#"mount -t tmpfs -o size={size} tmpfs "$0" && echo mounted && read -r _"#);
    let mut command = cluster.command("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &line]).arg(&disk);
    let mut owner = cluster.spawn(command);
    owner.wait_for_output("mounted");
    std::fs::remove_dir_all(&folder).unwrap();
    let inside = format!("/proc/{}/root{}", owner.pid(), disk.display());
    std::os::unix::fs::symlink(inside, folder).unwrap();
    owner
}

/// What the file system says that a node's spill takes.
fn bytes_on_disk(cluster: &Cluster, node: usize) -> u64 {
    let files = segments(cluster, node).into_iter().filter_map(|path| path.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}

/// One of the figures that `weir status` gives for each node, summed.
fn total(status: &Status, figure: &str) -> u64 {
    let figures: Vec<_> =
        status.nodes.iter().filter_map(|node| node.more[figure].as_u64()).collect();
    assert!(!figures.is_empty(), "no node reports {figure}");
    figures.into_iter().sum()
}

/// The most that any server has ever had resident must be within its cap and the allowance beside it.
fn assert_within_cap(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(node))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_mib = line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024;
        println!("node {node} peaked at {peak_mib} MiB");
        assert!(peak_mib <= 32 + 96, "node {node} peaked at {peak_mib} MiB");
    }
}
