//! C's stdio uses rings too, and keeps its offsets and errors.

use crate::{cluster, python};

#[test]
fn a_stream_is_followed_to_its_end() {
    let cluster = cluster();
    let mut reader = python(&cluster, 1, "r", "read_by_stdio('a.stream')");
    let mut writer = python(&cluster, 0, "w", "write_by_stdio('a.stream', 9_000_001, pauses=True)");
    reader.wait_for_output("reading");
    reader.assert_blocked();
    writer.send_line("");
    assert_eq!(writer.succeeds(), "none\npaused\n");
    assert_eq!(reader.succeeds(), "reading\nnone 9000001\n");
}

#[test]
fn a_writer_may_seek_back() {
    let cluster = cluster();
    let writer = python(&cluster, 0, "w", "write_by_stdio('a', 9_000_001, goes_back=True)");
    assert_eq!(writer.succeeds(), "none\n");
    assert_eq!(python(&cluster, 1, "r", "read_all('a')").succeeds(), "9000001\n");
}

#[test]
fn a_refused_write_and_a_failed_file_are_errors_of_the_stream() {
    let cluster = crate::builder_with("handles_errors = true").start();
    let past_end = python(&cluster, 0, "w", "write_by_stdio('a.sized', 5 * MIB)");
    assert_eq!(past_end.wait().stdout, "EFBIG\n");

    let mut reader = python(&cluster, 1, "r", "read_by_stdio('a.stream')");
    let dies = "pause = lambda: (input(), os._exit(1))
write_by_stdio('a.stream', 9_000_001, pauses=True)";
    let mut writer = python(&cluster, 0, "w", dies);
    reader.wait_for_output("reading");
    writer.send_line("");
    assert_eq!(reader.succeeds(), "reading\nEIO \n");
}

#[test]
fn the_c_librarys_pages_keep_their_protection() {
    let cluster = cluster();
    let pages = "grep libc.so /proc/self/maps | cut -d' ' -f2,3";
    let with = cluster.task(0, "w", pages).succeeds();
    assert_eq!(with, cluster.task(0, "w", &format!("LD_PRELOAD= {pages}")).succeeds());
    assert!(with.contains("r--p"), "{with}");
}
