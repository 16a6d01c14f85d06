//! How long a healthy node's writers wait while another node is in trouble.

use std::time::Duration;

use weir_testkit::{Cluster, Running};

use crate::WEIR;

const PIPELINE: &str = r#"
[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["image"]
commit = "close"
"#;

/// Writes a chunk every 100 ms, in a new directory every 500 ms, until it is sent a line. It prints
/// each path once it is closed, and then its longest call in milliseconds.
const RECORDER: &str = r#"
import os, select, sys, time
longest, chunk = 0.0, bytes(1 << 18)
def timed(call, *arguments):
    global longest
    began = time.monotonic(); result = call(*arguments)
    longest = max(longest, time.monotonic() - began)
    return result
while not select.select([0], [], [], 0.1 - time.time() % 0.1)[0]:
    tick = int(time.time() * 10); scan = f"raw/{tick // 5}"; path = f"{scan}/{os.getpid()}-{tick}.vis"
    timed(os.makedirs, scan, 0o755, True)
    file = timed(open, path, "wb", 0); timed(file.write, chunk); timed(file.close)
    print(path, flush=True)
print(round(longest * 1000))
"#;

/// Each node in turn leads some shards and holds some second copies. `WEIR_PROGRAM` names another
/// build to measure.
#[test]
#[ignore = "a measurement"]
fn measure_the_longest_call() {
    let weir = std::env::var("WEIR_PROGRAM").unwrap_or(WEIR.into());
    let measure = |fault: &str, victim: usize| {
        let builder = Cluster::builder(&weir, PIPELINE).nodes(5).memory("256MiB");
        let cluster = builder.separate_networks().start();
        let others = Vec::from_iter((0..5).filter(|&node| node != victim));
        let record = |node| {
            let mut command = cluster.task_command(node, "ingest");
            command.args(["/usr/bin/python3", "-c", RECORDER]).current_dir(cluster.mount(node));
            cluster.spawn(command)
        };
        cluster.shell(0, "mkdir raw").succeeds();
        let mut writers = Vec::from_iter([&others[..]; 2].concat().into_iter().map(record));
        let doomed = (fault == "killed").then(|| record(victim));
        std::thread::sleep(Duration::from_secs(2));
        match fault {
            "paused" => cluster.pause(victim),
            "killed" => cluster.kill(victim),
            "cut off" => cluster.network().partition(&[victim], &others),
            _ => {}
        }
        std::thread::sleep(Duration::from_secs(5));
        writers.iter_mut().for_each(|writer| writer.send_line(""));
        let longest = |writer: Running| writer.succeeds().lines().last()?.parse::<u64>().ok();
        let longest = writers.into_iter().filter_map(longest).max().unwrap();
        let is_lost = |path: &&str| cluster.state(others[0], path).as_deref() != Some("committed");
        let lost = doomed.map(|doomed| doomed.wait().stdout.lines().filter(is_lost).count());
        if fault == "paused" {
            cluster.resume(victim);
        }
        format!(
            "{longest} ms{}",
            lost.map(|lost| format!(" ({lost} closed, lost)")).unwrap_or_default()
        )
    };
    for fault in ["none", "paused", "killed", "cut off"] {
        let results = std::thread::scope(|scope| {
            let runs = [0, 1, 2, 3, 4].map(|victim| scope.spawn(move || measure(fault, victim)));
            runs.map(|run| run.join().unwrap())
        });
        println!("{fault}: {}", results.join(", "));
    }
}
