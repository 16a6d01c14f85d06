//! Large files, whose holders copy them for the saver.

use weir_testkit::wait_until;

use super::*;

const BYTES: u64 = 6_000_000;
const FILES: usize = 8;

/// Runs `action` for each file, whose name is `$name` and whose bytes are on its standard input.
fn for_each(prefix: &str, action: &str) -> String {
    let bytes = format!("head -c {BYTES} < <(seq -f \"$name %01000g\" 99999)");
    format!("for name in out/{prefix}-{{1..{FILES}}}; do {bytes} | {action}; done")
}

fn write_in_outage(cluster: &Cluster, node: usize, prefix: &str) {
    begin_outage(cluster);
    cluster.task(node, "image", &for_each(prefix, "cat > $name")).succeeds();
}

#[track_caller]
fn assert_saved(cluster: &Cluster, node: usize, prefix: &str) {
    let compare = format!("cmp - {}/$name", archive(cluster).display());
    cluster.task(node, "look", "$WEIR wait --saved").succeeds();
    cluster.task(node, "look", &for_each(prefix, &compare)).succeeds();
}

fn roomy() -> Cluster {
    start(Cluster::builder(WEIR, PIPELINE).nodes(5).memory("256MiB"))
}

#[test]
fn they_reach_the_archive_without_crossing_the_network() {
    let (cluster, mut round) = (roomy(), 0);
    let sent_bytes = || -> u64 {
        let nodes = cluster
            .wait_status("every node", |it| it.nodes.iter().all(|it| it.state == "up"))
            .nodes;
        nodes.iter().filter_map(|node| node.more["sent_bytes"].as_u64()).sum()
    };
    // The saver steps in for a holder that a busy host has held up.
    wait_until("files that only their holders have copied", || {
        round += 1;
        write_in_outage(&cluster, round % 5, &round.to_string());
        let before = sent_bytes();
        end_outage(&cluster);
        assert_saved(&cluster, 0, &round.to_string());
        saver(&cluster) != round % 5 && sent_bytes() < before + BYTES
    });
}

#[test]
fn a_holder_that_is_paused_or_killed_as_it_copies_spoils_nothing() {
    let cluster = roomy();
    for prefix in ["paused", "killed"] {
        let saver = saver(&cluster);
        let holder = (saver + 1) % 5;
        write_in_outage(&cluster, holder, prefix);
        end_outage(&cluster);
        let is_copying = || {
            let open = fs::read_dir(format!("/proc/{}/fd", cluster.pid(holder))).unwrap();
            let mut open = open.filter_map(|it| it.ok()?.path().read_link().ok());
            open.any(|path| path.to_string_lossy().contains(".weir-saving-"))
        };
        let (began, last) = (std::time::Instant::now(), format!("out/{prefix}-{FILES}"));
        while !is_copying() && !archive(&cluster).join(&last).exists() {
            assert!(began.elapsed() < weir_testkit::PATIENCE, "nothing was saved");
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        cluster.pause(holder);
        if prefix == "killed" {
            cluster.kill(holder);
        } else {
            assert_saved(&cluster, saver, prefix);
            cluster.resume(holder);
            cluster.wait_healthy();
        }
        assert_saved(&cluster, saver, prefix);
    }
    let count = || cluster.sandbox().files_under(&archive(&cluster)).len();
    wait_until("no draft is left", || count() == 2 * FILES);
}
