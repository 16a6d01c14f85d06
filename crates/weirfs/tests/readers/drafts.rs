//! A reader is not left with a draft that its writer has set aside for another.

use crate::*;

const STREAM: &str = "files = [{ path = '**.vis', stream = true, writer = 'w', readers = ['r'] }]";

/// Returns once it has read the first line of `path` through a read-write handle.
fn read_write_follower(cluster: &Cluster, node: usize, path: &str, then: &str) -> Running {
    let code = format!(
        r#"file = os.open("{path}", os.O_RDWR); os.read(file, 6); input("paused")
os.read(file, 6)
{then}"#
    );
    paused(cluster.task(node, "r", &python(&code)))
}

#[test]
fn a_reader_with_a_read_write_handle_does_not_keep_a_draft_that_is_set_aside() {
    let cluster = Cluster::start(WEIR, STREAM);
    let update = "try: os.write(file, b\"seen\")\nexcept OSError: pass";
    for (nth, then) in ["pass", update].into_iter().enumerate() {
        for (node, moved) in [(0, "/a.vis"), (1, "/a.vis"), (0, ""), (1, "")] {
            let dir = format!("{nth}-{node}-{}", moved.len());
            let fill = |text| format!("mkdir -p {dir}; echo {text} >{dir}/a.vis");
            let aside = format!("mv {dir}{moved} {dir}.bad");
            let write = format!("{}; {PAUSE}; {aside}; {}", fill("draft"), fill("whole"));
            let writer = paused(cluster.task(0, "w", &write));
            let reader = read_write_follower(&cluster, node, &format!("{dir}/a.vis"), then);
            resumed(writer).succeeds();
            resumed(reader).fails_with("another file has its name");
        }
    }
}

#[test]
fn such_a_reader_keeps_a_file_that_was_committed_in_place() {
    let cluster = Cluster::start(WEIR, STREAM);
    let rotation = "mv b.vis old.vis; echo later >b.vis";
    for (path, later) in [("a.vis", "true"), ("b.vis", rotation)] {
        let writer = paused(cluster.task(0, "w", &format!("echo whole >{path}; {PAUSE}")));
        let readers = ["pass", r#"os.write(file, b"seen")"#]
            .map(|then| read_write_follower(&cluster, 0, path, then));
        resumed(writer).succeeds();
        cluster.task(0, "w", later).succeeds();
        for reader in readers {
            resumed(reader).succeeds();
        }
    }
    assert_eq!(cluster.task(1, "r", "cat a.vis b.vis").succeeds(), "whole\nseenlater\n");
}
