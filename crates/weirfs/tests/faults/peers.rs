//! The cases in which other streaming file layers fail a reader.

use std::fs;

use weir_testkit::Cluster;

use crate::{EIO, WEIR};

const PIPELINE: &str = r#"
[[files]]
path = "*.vis"
writer = "ingest"
readers = ["calibrate"]
commit= "close"
stream = true
"#;

/// Prints its input, a byte for each call, so that a test can tell how far it has come.
const FOLLOW: &str = "dd if=a.vis bs=1 status=none";

fn a_writer_ends_partway(ending: &str) {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let mut reader = cluster.task(1, "calibrate", FOLLOW);
    let mut writer =
        cluster.task(0, "ingest", &format!("exec 3>a.vis; echo half >&3; read -r; {ending}"));
    reader.wait_for_output("half\n");
    writer.send_line("");
    writer.fails();
    assert_eq!(reader.fails_with(EIO).stdout, "half\n");
    cluster.task(2, "calibrate", "cat a.vis").fails_with(EIO);
}

#[test]
fn a_killed_writer_gives_an_error_and_no_hang() {
    a_writer_ends_partway("kill -KILL $$");
}

#[test]
fn a_writer_that_exits_1_partway_gives_no_end_of_file() {
    a_writer_ends_partway("exit 1");
}

#[test]
fn a_read_before_the_first_write_waits() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let mut writer = cluster.task(0, "ingest", "{ read -r; echo late; } > a.vis");
    let mut readers =
        [0, 1].map(|node| cluster.task(node, "calibrate", "exec <a.vis; echo open; cat"));
    for reader in &mut readers {
        reader.wait_for_output("open");
        reader.assert_blocked();
    }
    writer.send_line("");
    writer.succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["open\nlate\n"; 2]);
}

#[test]
fn a_second_readers_close_does_not_end_the_file() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let mut writer = cluster.task(0, "ingest", "{ echo one; read -r; echo two; } > a.vis");
    let mut first = cluster.task(1, "calibrate", FOLLOW);
    first.wait_for_output("one\n");
    for node in 0..3 {
        assert_eq!(cluster.task(node, "calibrate", &format!("{FOLLOW} count=3")).succeeds(), "one");
    }
    first.assert_blocked();
    writer.send_line("");
    writer.succeeds();
    assert_eq!(first.succeeds(), "one\ntwo\n");
}

#[test]
fn a_file_of_1000_bytes_has_1000_on_another_node() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let follower = cluster.task(1, "calibrate", "cat a.vis | wc -c");
    cluster.task(0, "ingest", "head -c 1000 /dev/urandom | tee \"$SCRATCH/a\" > a.vis").succeeds();
    assert_eq!(follower.succeeds(), "1000\n");
    let later = cluster.task(2, "calibrate", "cmp a.vis \"$SCRATCH/a\"; stat -c %s a.vis");
    assert_eq!(later.succeeds(), "1000\n");
}

#[test]
fn a_file_of_several_times_the_memory_streams_whole() {
    let cluster = Cluster::builder(WEIR, PIPELINE).memory("32MiB").start();
    let follower = cluster.task(1, "calibrate", "cksum < a.vis");
    let sum = cluster.task(0, "ingest", "head -c 200M /dev/urandom | tee a.vis | cksum").succeeds();
    assert_eq!(follower.succeeds(), sum);
    assert_eq!(cluster.task(2, "calibrate", "cksum < a.vis").succeeds(), sum);
    cluster.wait_healthy();
}

#[test]
fn cp_pread_mmap_and_a_static_program_all_work() {
    const PROGRAM: &str = r#"
        #include <fcntl.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(void) {
            static char whole[3000000], piece[1000];
            int file = open("a.vis", O_RDONLY);
            if (pread(file, piece, sizeof piece, 2000001) != sizeof piece) return 2;
            if (read(file, whole, sizeof whole) != sizeof whole || read(file, piece, 1)) return 3;
            char *mapped = mmap(0, sizeof whole, PROT_READ, MAP_SHARED, open("a.vis", O_RDONLY), 0);
            if (mapped == MAP_FAILED || memcmp(mapped, whole, sizeof whole)) return 4;
            if (memcmp(piece, whole + 2000001, sizeof piece)) return 5;
            return fwrite(whole, sizeof whole, 1, stdout) != 1;
        }"#;
    let cluster = Cluster::start(WEIR, PIPELINE);
    fs::write(cluster.scratch().join("read.c"), PROGRAM).unwrap();
    let prepare = "cd \"$SCRATCH\"; cc -static -o read read.c; head -c 3000000 /dev/urandom > a";
    cluster.shell(0, prepare).succeeds();
    let follower = cluster.task(1, "calibrate", "\"$SCRATCH/read\" | cmp - \"$SCRATCH/a\"");
    cluster.task(0, "ingest", "cp \"$SCRATCH/a\" a.vis").succeeds();
    follower.succeeds();
}
