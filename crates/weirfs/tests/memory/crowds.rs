//! Far more readers than a node has memory for, and second holders that are in trouble.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use super::*;

const RULES: &str = r#"files = [
    { path = "*.raw", writer = "ingest", readers = ["sum"], commit = "close", stream = true },
]"#;

/// 200 files of 1 MiB, each with a thread of its own. A reader takes its file in one call.
const CROWD: &str = r#"
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
with open(os.environ["SCRATCH"] + "/noise", "rb") as file:
    noise = file.read(2 << 20)

def write(n: int) -> None:
    with open(f"{n}.raw", "wb", buffering=0) as file:
        for at in range(n, n + (1 << 20), 1 << 16):
            file.write(noise[at : at + (1 << 16)])
            time.sleep(0.05)

def read(n: int) -> None:
    assert os.read(os.open(f"{n}.raw", os.O_RDONLY), 1 << 20) == noise[n : n + (1 << 20)]

with ThreadPoolExecutor(200) as pool:
    list(pool.map({"read": read, "write": write}[sys.argv[1]], range(200)))
"#;

#[test]
fn followers_of_six_times_their_nodes_memory_do_not_evict_each_other() {
    for follows in [true, false] {
        let cluster = start(small(RULES, "1GiB").nodes(4));
        // It can keep little, so its readers go through its cache.
        block_spilling(&cluster, 3);
        std::fs::write(cluster.scratch().join("crowd.py"), CROWD).unwrap();
        let read = || cluster.task(3, "sum", "python3 $SCRATCH/crowd.py read");
        let readers = follows.then(read);
        cluster.task(0, "ingest", "python3 $SCRATCH/crowd.py write").succeeds();
        readers.unwrap_or_else(read).succeeds();
        let received = cluster.status().nodes[3].more["received_bytes"].as_u64().unwrap() / MIB;
        assert!(received < 500, "{received} MiB came, for 200");
    }
}

#[test]
fn a_reader_that_limps_is_not_kept_as_the_second_holder() {
    let cluster = start(small(RULES, "1GiB").nodes(4));
    let each = |action| format!("for n in $(seq 12); do {action}; done");
    let reader = task(&cluster, 3, "sum", &each("check $n.raw $n 8M"));
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                cluster.pause(3);
                sleep(Duration::from_millis(700));
                cluster.resume(3);
                sleep(Duration::from_millis(10));
            }
        });
        let write = "{ sleep 0.3; bytes $n 8M; } | dd of=$n.raw bs=1M conv=fsync status=none";
        let writer = task(&cluster, 0, "ingest", &each(write)).wait();
        is_over.store(true, Relaxed);
        writer.succeeds();
    });
    reader.succeeds();
    cluster.wait_status("the others to hold most second copies", |status| {
        let held = |figure: &str| status.nodes[3].more[figure].as_u64().unwrap();
        held("kept_memory_bytes") + held("spill_bytes") < 48 * MIB
    });
}
