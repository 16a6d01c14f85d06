//! Open files whose holders go.

use std::time::Duration;

use crate::{cluster, holders, make_data};

#[test]
fn an_idle_reader_follows_a_file_whose_holders_are_drained() {
    let cluster = cluster(7, "").arg("--timeout=2s").start();
    make_data(&cluster, 20_000_000);
    cluster.task(0, "w", "cp $SCRATCH/data f").succeeds();
    let drained = holders(&cluster, "f");
    let node = (0..7).find(|node| !drained.contains(node)).unwrap();
    let line = "exec 3< f; head -c 1000 <&3 > /dev/null; echo open; read -r; cmp - <(tail -c +1001 $SCRATCH/data) <&3";
    let mut reader = cluster.task(node, "r", line);
    reader.wait_for_output("open");
    drained.iter().for_each(|&node| drop(cluster.weir(&["drain", cluster.name(node)]).succeeds()));
    // A search is given six timeouts.
    std::thread::sleep(Duration::from_secs(13));
    reader.send_line("");
    reader.succeeds();
}
