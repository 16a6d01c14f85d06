//! io_uring asks for the rest of a short read by itself.

use crate::PRELUDE;

#[test]
fn reads_of_any_size_and_depth_end_where_the_file_does() {
    let rules = "[[files]]\npath = '*'\nreaders = ['r']\nstream = true\ncommit = 'close'";
    let cluster = crate::cluster(rules).start();
    let shapes =
        ["4096 1", "100000 8", "1048576 1", "4194304 1", "3000000 4", "2000000 2 nonblock"];
    for size in [100, 300_000, 1 << 21, 5_000_001] {
        let write = format!(
            "head -c {size} /dev/urandom > $SCRATCH/{size}; exec 3> {size}; echo; read -r; cat $SCRATCH/{size} >&3"
        );
        let mut writer = cluster.task(0, "w", &write);
        writer.wait_for_output("\n");
        let read = |shape| {
            let line = format!("uring {size} {shape} | cmp - <(cat $SCRATCH/{size}{{,}})");
            cluster.task(1, "r", &format!("{PRELUDE} {line}"))
        };
        let mut followers = shapes.map(read);
        followers[5].assert_blocked();
        writer.send_line("");
        writer.succeeds();
        followers.into_iter().chain(shapes.map(read)).for_each(|reader| drop(reader.succeeds()));
    }
}

/// The only reader of a small file goes past the kernel's cache.
#[test]
fn a_small_file_is_read_twice_with_large_calls() {
    let cluster = crate::cluster("").start();
    for size in [100, 300_000] {
        for (name, shape) in [("a", "1048576 1"), ("b", "4194304 1"), ("c", "3000000 4")] {
            let path = format!("{name}{size}");
            let write = format!("head -c {size} /dev/urandom | tee $SCRATCH/{path} > {path}");
            cluster.task(0, "w", &write).succeeds();
            let line = format!("uring {path} {shape} | cmp - <(cat $SCRATCH/{path}{{,}})");
            cluster.task(1, "r", &format!("{PRELUDE} {line}")).succeeds();
        }
    }
}

/// Whether these work depends on the kernel.
#[test]
fn calls_at_the_files_position_are_right_or_refused() {
    let cluster = crate::cluster("").start();
    let whole = "aabbccdd";
    cluster.shell(0, &format!("printf '{whole}%64s' > in")).succeeds();
    let run = |words| cluster.task(0, "w", &format!("{PRELUDE} uring-position {words}")).wait();
    for calls in ["uuuu", "--uu", "-u--", "oooo", "-o--", "wwww", "-w--", "-x--", "uu--"] {
        let (read, written) =
            (run(format!("read {calls} 0<> in")), run(format!("write {calls} > out{calls}")));
        assert!(whole.starts_with(&read.stdout), "{calls} read {}", read.stdout);
        assert_eq!(read.status.success(), read.stdout == whole);
        if written.status.success() {
            assert_eq!(cluster.shell(1, &format!("cat out{calls}")).succeeds(), whole);
        } else {
            cluster.wait_state(1, &format!("out{calls}"), "failed");
            assert!(written.stderr.contains("give each call an offset"), "{}", written.stderr);
        }
    }
}

/// Each entry's place has been used again before its call reaches the mount.
#[test]
fn calls_with_offsets_work_although_their_entries_are_gone() {
    let cluster = crate::cluster("").start();
    let run = |words| cluster.task(0, "w", &format!("{PRELUDE} uring-position {words}")).succeeds();
    run("write eeee > file");
    assert_eq!(run("read eeee 0<> file"), "aabbccdd");
}
