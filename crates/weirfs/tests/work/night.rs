//! A whole night with no operator, in which one node is killed and another is paused for good.

use std::fs;

use super::*;

const SCANS: usize = 4;
const CHUNKS: usize = 4;
const LINES: usize = 20_000;

/// The deadline never comes, so a scan fires short only when calibration has nothing left to try.
const NIGHT: &str = r#"
[steps]
ingest.tasks = 4
cal.retry = "clean"

[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["cal"]
commit = "close"
stream = true
keep = "until-read"

[[files]]
path = "cal/*/*.vis"
writer = "cal"
readers = ["image"]
keep = { until = "img/{1}" }

[[directories]]
path = "cal/*"
writer = "cal"
readers = ["image"]
commit = { files = 4, matching = "*.vis" }
at_least = 3
deadline = "1h"

[[files]]
path = "img/*"
writer = "image"
save_to = "results"
"#;

/// Writes one chunk of each scan, and stays in the middle of scan 2 until it is told to go on.
fn receiver(cluster: &Cluster, node: usize, chunk: usize) -> Running {
    let (go, half) = (cluster.scratch().join("go"), LINES / 2);
    let line = format!(
        "set -e; for s in $(seq {SCANS}); do mkdir -p raw/$s; {{
            seq -f \"$s {chunk} %g\" {half}
            until [ $s != 2 -o -s {go:?} ]; do sleep 0.02; done
            seq -f \"$s {chunk} %g\" $(({half} + 1)) {LINES}
        }} > raw/$s/{chunk}.vis; done"
    );
    cluster.task(node, "ingest", &line)
}

fn image_of(scan: usize, chunks: usize) -> String {
    let lines = |chunk| (1..=LINES).map(move |line| format!("{scan}:{chunk}:{line}\n"));
    (1..=chunks).flat_map(lines).collect()
}

/// The receivers go on only as earlier scans fire at their deadlines and are freed.
#[test]
fn a_night_larger_than_the_cluster_goes_on_without_a_dead_ingest_node() {
    let rules = NIGHT.replace(r#""1h""#, r#""200ms""#);
    let cluster = Cluster::builder(WEIR, &rules).nodes(4).memory("64MiB").spill("0").start();
    fs::create_dir(cluster.root().join("results")).unwrap();
    let ingest = |node: usize, line: &str| {
        let name = cluster.name(node);
        let run = ["run", "--step=ingest", "--node", name, "--task", name, "--", "bash", "-ec"];
        cluster.spawn_weir(&[&run[..], &[&format!("cd \"$WEIR_MOUNT\"; {line}")]].concat())
    };
    let mut lost = ingest(3, "mkdir -p raw/1; exec 3> raw/1/4.vis; echo open; read -r");
    lost.wait_for_output("open");
    cluster.kill(3);
    let night = [0, 1, 2].map(|node| {
        let calibrate = r#"mkdir -p cal/$2; tr '\0' x < "$1" > cal/$2/$3.vis"#;
        let image = r#"mkdir -p img; cat "$1"/*.vis | cksum > img/$2"#;
        let chunk = format!("{{ echo $s {node}; head -c 2M /dev/zero; }} > raw/$s/{node}.vis");
        let paced = "((s < 3)) || $WEIR wait img/$((s - 2))";
        let receive = format!("for s in {{1..20}}; do {paced}; mkdir -p raw/$s; {chunk}; done");
        let imager = worker(&cluster, node, ("image", "cal/*"), 1, image);
        (ingest(node, &receive), calibrator(&cluster, node, 2, calibrate), imager)
    });
    for (receiver, calibrator, imager) in night {
        receiver.succeeds();
        assert!(exits(calibrator, 1).contains("60 tasks succeeded, 1 given up"));
        assert!(exits(imager, 0).contains("20 tasks succeeded"));
    }
    let chunks = r"for n in 0 1 2; do echo $s $n; head -c 2M /dev/zero | tr '\0' x; done";
    let check = format!("for s in {{1..20}}; do {chunks} | cksum | cmp - img/$s; done");
    cluster.task(0, "check", &check).succeeds();
}

#[test]
fn every_scan_is_imaged_and_those_that_lack_a_lost_receivers_chunk_say_so() {
    let cluster = Cluster::builder(WEIR, NIGHT).nodes(5).arg("--timeout=3s").start();
    let results = cluster.root().join("results");
    fs::create_dir(&results).unwrap();
    let calibrate = |node| {
        let line = r#"mkdir -p cal/$2; { note "began-$2"; tr ' ' : < "$1"; } > cal/$2/$3.vis"#;
        calibrator(&cluster, node, 8, line)
    };
    let image = |node| {
        let line = r#"mkdir -p img; { note "imaging-$2"; cat "$1"/*.vis; } > img/$2"#;
        worker(&cluster, node, ("image", "cal/*"), 2, line)
    };

    // All of scan 2's first attempts are on node 4, and its last chunk comes from there too.
    let killed = calibrate(4);
    let _paused = image(3);
    let [receivers @ .., _lost] =
        [(0, 1), (1, 2), (2, 3), (4, 4)].map(|(node, chunk)| receiver(&cluster, node, chunk));
    await_notes(&cluster, "began-2", CHUNKS);
    await_notes(&cluster, "imaging-2", 1);
    cluster.weir(&["wait", "img/1"]).succeeds();
    let workers = [0, 1, 2].map(|node| (calibrate(node), image(node)));
    cluster.kill(4);
    exits(killed, 125);
    await_notes(&cluster, "began-2", 2 * CHUNKS - 1);
    cluster.wait_status("the repair", |status| status.files.under_replicated == 0);
    cluster.pause(3);
    release(&cluster, "go");

    receivers.into_iter().for_each(|receiver| drop(receiver.succeeds()));
    for (calibrator, imager) in workers {
        let said = exits(calibrator, 1);
        assert!(said.contains("gave up raw/2/4.vis"), "{said}");
        assert!(said.contains("13 tasks succeeded, 1 given up"), "{said}");
        assert!(exits(imager, 0).contains("4 tasks succeeded"));
    }
    for scan in 1..=SCANS {
        cluster.weir(&["wait", "--saved", &format!("img/{scan}")]).succeeds();
        let chunks = if scan == 1 { CHUNKS } else { CHUNKS - 1 };
        let saved = fs::read_to_string(results.join(format!("img/{scan}"))).unwrap();
        assert!(saved == image_of(scan, chunks), "scan {scan} has {} bytes", saved.len());
        let is_marked = results.join(format!("img/{scan}.weir-incomplete")).exists();
        assert_eq!(is_marked, chunks < CHUNKS, "scan {scan}");
    }
    for dir in ["raw/2", "cal/2"] {
        let freed = || cluster.weir(&["ls", dir]).succeeds().matches("freed").count();
        wait_until("the freeing", || freed() == CHUNKS - 1);
    }
}
