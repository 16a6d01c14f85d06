//! C's streams get large buffers beside threads, and give what they give on a plain file.

use weir_testkit::{Cluster, wait_until};

use crate::{builder_with, python};

fn cluster() -> Cluster {
    let cluster = builder_with("handles_errors = true").start();
    std::fs::write(cluster.scratch().join("streams.c"), include_str!("streams.c")).unwrap();
    cluster.shell(0, "cc -O1 -pthread $SCRATCH/streams.c -o $SCRATCH/streams").succeeds();
    cluster
}

fn run(cluster: &Cluster, step: &str, arguments: &str) -> weir_testkit::Running {
    cluster.task((step == "r").into(), step, &format!("exec $SCRATCH/streams {arguments}"))
}

#[test]
fn seeded_streams_with_threads_forks_and_signals_match_a_plain_file() {
    let cluster = cluster();
    let seeds = std::env::var("WEIR_SEEDS").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let plain = |line: &str| cluster.shell(0, &format!("cd $SCRATCH; {line}")).succeeds();
        let written = run(&cluster, "w", &format!("write {seed} .")).succeeds();
        assert_eq!(written, plain(&format!("./streams write {seed} .")), "seed {seed}");
        assert_eq!(cluster.shell(2, "cksum *.exit").succeeds(), plain("cksum *.exit"));
        let read = run(&cluster, "r", &format!("read {seed} .")).succeeds();
        assert_eq!(read, plain(&format!("./streams read {seed} .")), "seed {seed}");
        cluster.shell(0, "rm *.exit").succeeds();
    }
}

#[test]
fn a_writer_holds_nothing_back_once_it_is_slow_or_writes_whole_buffers_or_exits() {
    let cluster = cluster();
    for (how, held) in [("leave", 1), ("slow", 0), ("whole", 0), ("record", 0)] {
        let said = run(&cluster, "w", &format!("{how} {how}.exit")).succeeds();
        let size = cluster.shell(1, &format!("wc -c < {how}.exit")).succeeds();
        assert_eq!(said, format!("large 1\nheld {held}\n{size}"), "{how}");
    }
    assert_eq!(run(&cluster, "w", "die a.stream").wait().stdout, "large 1\n");
    cluster.wait_state(1, "a.stream", "failed");
    assert!(run(&cluster, "w", "leave a.short").succeeds().starts_with("large 0\n"));
}

#[test]
fn a_follower_does_not_wait_for_its_large_buffer_to_fill() {
    let cluster = cluster();
    let bytes = (6 << 20) + 8192;
    let write = format!("write_all('a.fixed-stream', {bytes}, 8192, True)");
    let mut writer = python(&cluster, 0, "w", &write);
    writer.wait_for_output("paused");
    // It has the bytes here, so that a refill is sure to find some waiting.
    cluster.task(1, "r", &format!("head -c {bytes} a.fixed-stream > /dev/null")).succeeds();
    let mut reader = run(&cluster, "r", &format!("follow a.fixed-stream {bytes}"));
    assert_eq!(reader.wait_for_output("\n"), "large 1\n");
}

#[test]
fn a_committed_file_is_read_far_ahead_only_if_its_reader_cannot_change_it() {
    let cluster = cluster();
    for (path, large) in [("a.whole", 0), ("a.stream", 0), ("a.fixed", 1)] {
        python(&cluster, 0, "w", &format!("write_all('{path}', 16 * MIB)")).succeeds();
        let mut reader = run(&cluster, "r", &format!("follow {path} {}", 15 << 20));
        reader.send_line("");
        assert_eq!(reader.succeeds(), format!("large {large}\n"), "{path}");
    }
}

#[test]
fn a_buffer_does_not_count_as_reading_to_the_end() {
    let cluster = cluster();
    python(&cluster, 0, "w", "write_all('a.fixed-once', 4 * MIB)").succeeds();
    for left in [8192, 0] {
        let mut reader = run(&cluster, "r", &format!("follow a.fixed-once {}", (4 << 20) - left));
        reader.send_line("");
        assert_eq!(reader.succeeds(), "large 0\n");
    }
    wait_until("it is freed", || std::fs::File::open(cluster.path(1, "a.fixed-once")).is_err());
}
