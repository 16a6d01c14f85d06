//! Programs that open their files read-write, and seek.

use crate::{cluster, python};

#[test]
fn random_edits_give_what_a_disk_gives() {
    let cluster = cluster();
    // The second task starts from the first one's committed file.
    for seed in [1, 2] {
        python(&cluster, seed, "w", &format!("edit_as_on_disk('a', {seed})")).succeeds();
        cluster.shell(0, "cmp a $SCRATCH/model").succeeds();
    }
}

#[test]
fn a_committed_file_is_read_at_random_and_then_changed() {
    let cluster = cluster();
    python(&cluster, 0, "w", "write_all('a', 3_000_001)").succeeds();
    python(&cluster, 1, "w", "read_here_and_there('a')").succeeds();
}

#[test]
fn a_stream_that_is_open_read_write_still_takes_only_appends() {
    let cluster = cluster();
    let program = "fd = os.open('a.stream', os.O_RDWR | os.O_CREAT)
until_in_ring('syscw', lambda: append(fd)); assert os.pread(fd, 9, 5) == pattern(5, 9)
print(refusal(lambda: os.pwrite(fd, b'x', 5)))";
    let ended = python(&cluster, 0, "w", program).wait();
    assert!(ended.stdout.starts_with('E') && !ended.status.success(), "{ended}");
    cluster.wait_state(1, "a.stream", "failed");
}

#[test]
fn a_lock_that_has_ended_is_really_taken_again() {
    python(&cluster(), 0, "w", "lock_again('a')").succeeds();
}

#[test]
fn an_edited_header_leaves_the_old_version_to_those_who_have_it_open() {
    let cluster = cluster();
    python(&cluster, 0, "w", "write_all('a', 9_000_001)").succeeds();
    let mut reader = python(&cluster, 0, "x", "fd = os.open('a', 0); pause(); read_rest(fd)");
    reader.wait_for_output("paused");
    let edit = "fd = os.open('a', os.O_RDWR); os.pwrite(fd, b'one', 9); os.pwrite(fd, b'two', MIB)";
    python(&cluster, 0, "w", edit).succeeds();
    reader.send_line("");
    assert_eq!(reader.succeeds(), "paused\n9000001\n");
    let check = "new = bytearray(b''.join(pattern(at, 1000) for at in range(0, 9_001_000, 1000)))
new[9:12], new[MIB : MIB + 3] = b'one', b'two'; assert contents('a') == new[:9_000_001]";
    python(&cluster, 1, "x", check).succeeds();
}

#[test]
fn the_default_rule_changes_nothing() {
    let cluster = weir_testkit::Cluster::builder(env!("CARGO_BIN_EXE_weir"), "");
    let cluster = cluster.env("WEIR_NO_PRELOAD", "0").start();
    for program in ["write_as_on_disk('a')", "share_an_offset('b')"] {
        python(&cluster, 0, "w", program).succeeds();
    }
    python(&cluster, 0, "w", "edit_as_on_disk('c', 3)").succeeds();
    cluster.shell(1, "cmp c $SCRATCH/model").succeeds();
}
