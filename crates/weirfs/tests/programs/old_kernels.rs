//! What only goes wrong for an ordinary user under Yama, or before Linux 6.6.

mod deaths;
mod unknown;

use weir_testkit::Running;

use crate::PRELUDE;

const PIPELINE: &str = r#"
[[files]]
path = "*.stream"
writer = "w"
readers = ["r"]
stream = true

[steps.r]
sink = true
[[files]]
path = "*.once"
writer = "w"
readers = ["r"]
keep = "until-read"

[[files]]
path = "*.whole"
writer = "w"
readers = ["r"]
"#;

#[test]
fn programs_that_check_their_input_first_wait_for_it() {
    let cluster = crate::cluster(PIPELINE).start();
    let ways = [
        "sort a.stream",
        "cp a.stream $SCRATCH/copy; cat $SCRATCH/copy",
        "diff a.stream <(echo hello) && echo hello",
        "tar c a.stream | tar xO",
    ];
    let mut readers = ways.map(|line| cluster.task(1, "r", line));
    readers.iter_mut().for_each(Running::assert_blocked);
    cluster.task(0, "w", "echo hello > a.stream").succeeds();
    assert_eq!(readers.map(Running::succeeds), ["hello\n"; 4]);
}

#[test]
fn stdio_and_python_stream_while_a_programs_own_fstat_waits() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = cluster.task(0, "w", "exec 3> a.stream; seq 100000 >&3; echo; read -r");
    writer.wait_for_output("\n");
    let start = |line| cluster.task(1, "r", &format!("{PRELUDE} {line} a.stream"));
    let mut followers = ["read-c stdio-fread", "py read lines"].map(start);
    let measurer = start("read-c print-size");
    followers.iter_mut().for_each(|follower| drop(follower.wait_for_output("\n1000\n")));
    writer.send_line("");
    assert_eq!(measurer.succeeds(), "588895\n");
    assert_eq!(followers.map(|follower| follower.succeeds().len()), [588_895; 2]);
}

#[test]
fn a_committed_file_can_be_mapped() {
    let cluster = crate::cluster(PIPELINE).start();
    let map = |path| cluster.task(1, "r", &format!("{PRELUDE} read-c mmap-shared {path}"));
    let mut early = map("b.whole");
    early.assert_blocked();
    cluster.task(0, "w", "for f in a.once a.whole b.whole; do seq 10000 > $f; done").succeeds();
    let sizes = [early, map("a.once"), map("a.whole")].map(|reader| reader.succeeds().len());
    assert_eq!(sizes, [48_894; 3]);
}

/// The kernel reads ahead for a file that passes through its page cache.
#[test]
fn a_look_at_the_start_of_a_small_file_does_not_free_it() {
    let cluster = crate::cluster(PIPELINE).start();
    cluster.task(0, "w", "head -c 15000 /dev/zero > a.once").succeeds();
    cluster.task(1, "r", "head -c 10 a.once").succeeds();
    assert_eq!(cluster.task(1, "r", "cat a.once").succeeds().len(), 15_000);
    cluster.task(2, "r", "cat a.once").fails_with("No data available");
}

#[test]
fn a_direct_read_of_an_input_gets_all_of_it() {
    let cluster = crate::cluster(PIPELINE).start();
    cluster.task(0, "w", "head -c 100000 /dev/zero > a.once").succeeds();
    let read = "dd if=a.once iflag=direct bs=64K status=none | wc -c";
    assert_eq!(cluster.task(1, "r", read).succeeds(), "100000\n");
}

#[test]
fn a_task_has_read_a_file_through_though_another_read_it_at_the_same_time() {
    let cluster = crate::cluster(PIPELINE).start();
    cluster.task(0, "w", "head -c 1000000 /dev/zero > a.once").succeeds();
    let mut reader = cluster.task(1, "r", "exec 3< a.once; echo; read -r; cat <&3 | wc -c");
    reader.wait_for_output("\n");
    cluster.task(1, "r", "cat a.once > /dev/null; exit 1").fails();
    reader.send_line("");
    assert_eq!(reader.succeeds(), "\n1000000\n");
    cluster.task(2, "r", "cat a.once").fails_with("No data available");
}

/// Under Yama, an ordinary user's server cannot see the calls of a program outside `weir run`.
#[test]
fn an_unseen_write_that_sets_o_append_aside_never_appends() {
    let cluster = crate::cluster("").start();
    for (path, start) in [("fresh", "os.write(fd, b'12345')"), ("committed", "pass")] {
        cluster.shell(0, "printf 12345 > committed").succeeds();
        let open = format!("fd = os.open('{path}', os.O_WRONLY | os.O_CREAT | os.O_APPEND)");
        let code = format!("import os; {open}; {start}; os.pwritev(fd, [b'X'], 1, 0x20)");
        let edit = cluster.shell(0, &format!("/usr/bin/python3 -Sc \"{code}\"")).wait();
        let read = cluster.shell(1, &format!("cat {path}")).wait();
        match edit.status.success() {
            true => assert_eq!(read.stdout, "1X345"),
            false => assert!(!read.status.success() || read.stdout == "12345", "{read}"),
        }
    }
}

#[test]
fn unseen_appenders_that_opened_a_file_apart_are_not_refused() {
    let cluster = crate::cluster("").start();
    cluster.shell(0, "echo 0 > log").succeeds();
    let line = "exec 3>> log 4>> log; for fd in 3 4 3 3 4; do echo $fd >&$fd; echo - >> log; done";
    cluster.shell(0, line).succeeds();
    assert_eq!(cluster.shell(1, "tr -d '\\n' < log").succeeds(), "03-4-3-3-4-");
}

/// Such a program's `read` cannot be told from a refill of its buffer, which would be cut at the size so far.
#[test]
fn an_unseen_read_after_a_look_gets_its_full_count_or_an_error() {
    let cluster = crate::cluster("").start();
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    let code =
        r#"$| = 1; stat "a"; print "\n"; open F, "a"; print sysread(F, $_, 4096) // die($!), "\n""#;
    let mut reader = cluster.shell(1, &format!("perl -e '{code}'"));
    reader.wait_for_output("\n");
    writer.send_line("");
    writer.succeeds();
    let read = reader.wait();
    assert!(read.stdout == "\n4096\n" || read.stderr.contains("Input/output error"), "{read}");
}

/// A hidden Python's look waits for the commit, and any other's read must wait for its count.
#[test]
fn pythons_read_after_a_look_gets_its_full_count_or_an_error() {
    let cluster = crate::cluster("").start();
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    let code = "import os; os.stat('a'); print(len(os.read(os.open('a', 0), 4096)))";
    let mut reader = cluster.shell(1, &format!("/usr/bin/python3 -Suc \"{code}\""));
    weir_testkit::operator::wait_ended_or_waiting(&cluster, &mut reader, "a");
    writer.send_line("");
    writer.succeeds();
    let read = reader.wait();
    assert!(read.stdout == "4096\n" || read.stderr.contains("Input/output error"), "{read}");
}

/// The first program's second call looks like the remainder of a short read, asked for in the right place.
#[test]
fn no_program_turns_the_guard_of_io_uring_off_for_the_next() {
    let cluster = crate::cluster(PIPELINE).start();
    let follow = |path: &str, program: &str| {
        let write = format!("exec 3> {path}; echo; read -r; echo hello >&3");
        let mut writer = cluster.task(0, "w", &write);
        writer.wait_for_output("\n");
        let mut reader = cluster.task(1, "r", &format!("{PRELUDE} {program}"));
        reader.assert_blocked();
        writer.send_line("");
        writer.succeeds();
        reader.succeeds()
    };
    follow("a.stream", "uring-late a.stream");
    assert_eq!(follow("b.stream", "uring b.stream 4096 1 direct"), "hello\nhello\n");
}
