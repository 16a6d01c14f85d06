//! Times creates and commits of empty files, with five nodes in one process and no mounts.
//!
//! `cargo run --release -p weir-node --example catalog_latency -- DIR`, where DIR is on the disk
//! to be measured.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use weir_core::DirId;
use weir_node::Node;

const RUN: Duration = Duration::from_secs(2);

#[tokio::main(worker_threads = 8)]
async fn main() {
    let top = tempfile::tempdir_in(std::env::args().nth(1).expect("name a folder")).unwrap();
    let nodes = common::start(&common::cluster(top.path(), 5, "")).await;
    for writers in [1, 16, 256] {
        let began = Instant::now();
        let runs = (0..writers).map(|index| {
            tokio::spawn(write(nodes[index % nodes.len()].clone(), format!("{writers}-{index}")))
        });
        let times = join_all(runs).await.into_iter().flat_map(Result::unwrap);
        let (creates, commits): (Vec<_>, Vec<_>) = times.unzip();
        let rate = creates.len() as f64 / began.elapsed().as_secs_f64();
        let (creates, commits) = (spread(creates), spread(commits));
        println!("{writers:3} writers: {rate:6.0} files/s  create {creates}  commit {commits}");
    }
    join_all(nodes.iter().map(|node| node.shutdown(false))).await;
}

async fn write(node: Node, prefix: String) -> Vec<(Duration, Duration)> {
    let (mut times, began) = (Vec::new(), Instant::now());
    while began.elapsed() < RUN {
        let (name, start) = (format!("{prefix}-{}", times.len()), Instant::now());
        let writer = common::create(&node, DirId::ROOT, &name).await;
        let created = Instant::now();
        writer.commit(None).await.unwrap();
        times.push((created - start, created.elapsed()));
    }
    times
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let ms = |percent: usize| times[times.len() * percent / 100].as_secs_f64() * 1e3;
    format!("p50 {:6.2} ms p99 {:6.2} ms", ms(50), ms(99))
}
