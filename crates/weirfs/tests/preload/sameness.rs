//! It gives the answers that the mount would, whatever else a program does in the middle of a file.

use crate::{cluster, python};

#[test]
fn a_pair_agrees_at_any_sizes_of_call() {
    let cluster = cluster();
    for (writes, reads) in [(4096, 4096), (1000, 65537), (65536, 777), (300_001, 262_144)] {
        let path = format!("{writes}.stream");
        let reader = python(&cluster, 1, "r", &format!("read_all('{path}', {reads})"));
        python(&cluster, 0, "w", &format!("write_all('{path}', 9_000_001, {writes})")).succeeds();
        assert_eq!(reader.succeeds(), "9000001\n");
    }
}

#[test]
fn vectors_are_gathered_and_scattered_in_order() {
    let cluster = cluster();
    let mut reader = python(&cluster, 1, "r", "read_vectors('a.stream')");
    let mut writer = python(&cluster, 0, "w", "write_all('a.stream', 9_000_001, PAGE, True)");
    reader.wait_for_output("reading");
    writer.send_line("");
    assert_eq!(reader.succeeds(), "reading\n9000001\n");

    python(&cluster, 0, "w", "write_vectors('b', 9_000_001)").succeeds();
    assert_eq!(python(&cluster, 1, "r", "read_all('b')").succeeds(), "9000001\n");
}

#[test]
fn writes_mixed_with_other_calls_match_a_local_disk() {
    python(&cluster(), 0, "w", "write_as_on_disk('a')").succeeds();
}

#[test]
fn reads_mixed_with_other_calls_share_one_offset() {
    let cluster = cluster();
    let mut writer = python(&cluster, 0, "w", "write_all('a.stream', 24 * MIB, 65536, True)");
    writer.wait_for_output("paused");
    python(&cluster, 1, "r", "read_with_other_calls('a.stream')").succeeds();
}

#[test]
fn a_descriptor_that_is_closed_unseen_does_not_catch_the_next_file() {
    python(&cluster(), 0, "w", "reuse_descriptor('a')").succeeds();
}

#[test]
fn writers_that_share_an_offset_lose_no_record() {
    let cluster = cluster();
    python(&cluster, 0, "w", "share_an_offset('a'); share_an_offset('b.stream')").succeeds();
}

#[test]
fn bytes_in_a_ring_reach_readers_and_the_end_waits_for_the_commit() {
    let cluster = cluster();
    let mut reader = python(&cluster, 1, "r", "read_all('a.short', 5000)");
    let mut writer = python(&cluster, 0, "w", "write_all('a.short', 3_000_001, 1000, True)");
    cluster.wait_safe_bytes(2, "a.short", 3_000_001);
    reader.assert_blocked();
    writer.send_line("");
    writer.succeeds();
    assert_eq!(reader.succeeds(), "3000001\n");
}

#[test]
fn writes_are_refused_by_the_very_call() {
    let cluster = cluster();
    let past_end = "fd = writing('a.sized'); fill(fd, 4 * MIB - 1)
print(refusal(lambda: append(fd, 2)))";
    let rewrite = "fd = writing('b.stream'); os.lseek(fd, -1, os.SEEK_CUR)
print(refusal(lambda: append(fd)), refusal(lambda: append(fd)))";
    assert_eq!(python(&cluster, 0, "w", past_end).wait().stdout, "EFBIG\n");
    assert_eq!(python(&cluster, 0, "w", rewrite).wait().stdout, "EPERM EIO\n");
}

#[test]
fn a_bytes_rule_commits_while_the_file_is_open() {
    let cluster = cluster();
    let reader = python(&cluster, 1, "r", "read_all('a.sized')");
    let _writer = python(&cluster, 0, "w", "write_all('a.sized', 4 * MIB, PAGE, True)");
    assert_eq!(reader.succeeds(), "4194304\n");
}

#[test]
fn read_ahead_does_not_count_as_reading_to_the_end() {
    let cluster = cluster();
    python(&cluster, 0, "w", "write_all('a.once', 4 * MIB)").succeeds();
    let take = |left| {
        format!(
            "fd = reading('a.once')
while os.lseek(fd, 0, os.SEEK_CUR) < 4 * MIB - {left}: take(fd)"
        )
    };
    python(&cluster, 1, "r", &take(8192)).succeeds();
    python(&cluster, 1, "r", &take(0)).succeeds();
    weir_testkit::wait_until("it is freed", || {
        std::fs::File::open(cluster.path(1, "a.once")).is_err()
    });
}

#[test]
fn a_signal_interrupts_a_blocked_read() {
    let cluster = crate::builder_with("handles_errors = true\ninterrupts = ['ALRM']").start();
    let mut writer = python(
        &cluster,
        0,
        "w",
        "fd = writing('a.stream'); fill(fd, 4 * MIB); pause(); append(fd)",
    );
    writer.wait_for_output("paused");
    let mut reader = python(&cluster, 1, "r", "interrupt_reads('a.stream', 4 * MIB)");
    reader.wait_for_output("interrupted");
    writer.send_line("");
    assert_eq!(reader.succeeds(), "interrupted\n4198400\n");
}

#[test]
fn a_signal_is_not_lost_between_two_waits() {
    let cluster = crate::builder_with("handles_errors = true\ninterrupts = ['ALRM']").start();
    let mut writer = python(&cluster, 0, "w", "fill(writing('a.stream'), 4 * MIB); pause()");
    writer.wait_for_output("paused");
    let lost = python(&cluster, 1, "r", "count_lost_alarms('a.stream', 4 * MIB)").succeeds();
    assert_eq!(lost, "0\n");
}

#[test]
fn handlers_may_write_and_restart_reads_and_threads_may_be_cancelled() {
    let cluster = cluster();
    std::fs::write(cluster.scratch().join("signals.c"), include_str!("signals.c")).unwrap();
    let mut writer = python(&cluster, 0, "w", "write_all('a.stream', 4 * MIB, PAGE, True)");
    writer.wait_for_output("paused");
    let line = "cc -O1 -pthread -fexceptions $SCRATCH/signals.c -o $SCRATCH/signals
        $SCRATCH/signals a.stream";
    let mut reader = cluster.task(1, "r", line);
    reader.wait_for_output("cancelled\nat the end");
    reader.assert_blocked();
    writer.send_line("");
    reader.succeeds();
}

#[test]
fn a_timer_interrupts_no_call_that_waits_only_as_for_a_disk() {
    let cluster = cluster();
    std::fs::write(cluster.scratch().join("signals.c"), include_str!("signals.c")).unwrap();
    cluster.shell(0, "cc -O1 -pthread $SCRATCH/signals.c -o $SCRATCH/signals").succeeds();
    for reader in 0..3 {
        cluster.task(0, "w", "$SCRATCH/signals write").succeeds();
        cluster.task(reader, "r", "$SCRATCH/signals read").succeeds();
    }
}

#[test]
fn a_raw_append_never_lands_before_the_end() {
    let cluster = cluster();
    let size = python(&cluster, 0, "w", "append_raw('a.whole')").succeeds();
    let seen = cluster.shell(1, "wc -c < a.whole; tail -c 3 a.whole").succeeds();
    assert_eq!(seen, size + "END");
}
