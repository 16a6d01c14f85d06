//! A committed file costs few requests, and what the kernel keeps of it is never out of date.

use crate::*;

/// A stopped server answers nothing.
#[test]
fn a_small_file_that_is_open_is_read_and_closed_without_its_server() {
    let cluster = start();
    cluster.task(0, "w", "seq 20000 > a.whole").succeeds();
    let code = r#"
        fd = os.open("a.whole", os.O_RDONLY); print("open"); input()
        print(len(os.read(fd, 100000)), os.pread(fd, 6, 108888)); os.close(fd); print("closed"); input()"#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.wait_for_output("open");
    assert!(weir_testkit::signal(cluster.pid(1), weir_testkit::Signal::STOP));
    reader.send_line("");
    reader.wait_for_output("closed");
    assert!(weir_testkit::signal(cluster.pid(1), weir_testkit::Signal::CONT));
    reader.send_line("");
    assert_eq!(reader.succeeds(), "open\n100000 b'20000\\n'\nclosed\n");
}

#[test]
fn a_new_task_sees_a_change_from_another_node_at_once() {
    let cluster = start();
    cluster.task(0, "w", "echo 0 > a.whole").succeeds();
    let inode = cluster.shell(0, "stat -c %i a.whole").succeeds();
    let mut busy = cluster.task(
        1,
        "r",
        &python(
            r#"
        old = os.open("a.whole", os.O_RDONLY); print("open")
        while not os.path.exists("done"): os.stat("a.whole")
        print(os.read(old, 99), os.fstat(old).st_size, os.fstat(old).st_ino)"#,
        ),
    );
    busy.wait_for_output("open");
    for round in 2..12 {
        let mode = 600 + round % 2 * 44;
        cluster.task(0, "w", &format!("seq {round} > a.whole")).succeeds();
        cluster.task(1, "r", "cat a.whole").succeeds();
        cluster.task(0, "w", &format!("chmod {mode} a.whole")).succeeds();
        let seen = cluster.shell(1, "tail -1 a.whole; stat -c '%a %i' a.whole").succeeds();
        assert_eq!(seen, format!("{round}\n{mode} {inode}"));
    }
    cluster.shell(1, "touch done").succeeds();
    assert_eq!(busy.succeeds(), format!("open\nb'0\\n' 2 {inode}"));
}

#[test]
fn closing_a_small_file_frees_its_record_lock() {
    let cluster = start();
    cluster.task(0, "w", "echo 0 > a.whole").succeeds();
    let code = r#"
        fd = os.open("a.whole", os.O_RDONLY); fcntl.lockf(fd, fcntl.LOCK_SH); os.close(fd)
        print("closed"); input()"#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.wait_for_output("closed");
    let lock = r#"fcntl.lockf(os.open("a.whole", os.O_RDWR), fcntl.LOCK_EX)"#;
    cluster.task(1, "w", &python(lock)).succeeds();
    reader.send_line("");
    reader.succeeds();
}

/// Before Linux 6.6, every committed file goes through the page cache.
#[test]
fn a_step_whose_reads_have_become_large_leaves_the_page_cache_again() {
    let cluster = start();
    cluster.task(0, "w", "for n in 1 2 3 4; do head -c 40M /dev/zero > $n.whole; done").succeeds();
    let code = r#"
        import ctypes
        def is_cached(name, size, calls):
            fd, found = os.open(name, os.O_RDONLY), ctypes.create_string_buffer(1)
            for n in range(calls): assert len(os.pread(fd, size, n * size)) == size
            page = ctypes.c_char.from_buffer(mmap.mmap(fd, 4096, access=mmap.ACCESS_COPY))
            assert ctypes.CDLL(None).mincore(ctypes.byref(page), ctypes.c_size_t(4096), found) == 0
            return found.raw[0] & 1
        first = is_cached("1.whole", 4096, 200)
        print(is_cached("2.whole", 4096, 10000), is_cached("3.whole", 1 << 20, 40))
        print(is_cached("4.whole", 1 << 20, 1) == first)"#;
    assert_eq!(cluster.task(0, "r", &python(code)).succeeds(), "1 1\nTrue\n");
}
