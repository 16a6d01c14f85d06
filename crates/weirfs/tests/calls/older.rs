//! A handle that is older than a change by its task, or than its task's lock.

use weir_testkit::scripts::*;

use crate::*;

fn run(cluster: &Cluster) -> String {
    format!("$WEIR run --step add --node {} --", cluster.name(0))
}

#[test]
fn a_tasks_write_leaves_a_handle_that_it_has_not_inherited() {
    let cluster = after("echo old > list");
    let rewrite = format!("{} sh -c 'exec 4< list; echo new > list' 3<&-", run(&cluster));
    assert_eq!(cluster.shell(0, &format!("exec 3< list; {rewrite}; cat <&3")).succeeds(), "old\n");
}

#[test]
fn a_lock_shows_an_outsiders_update_through_an_inherited_handle() {
    let cluster = after(": > lock");
    for node in [1, 0] {
        cluster.task(0, "make", "echo old > count").succeeds();
        let line = format!("exec 3< count; {PAUSE}; {} flock lock cat <&3; true", run(&cluster));
        let reader = paused(cluster.shell(0, &line));
        cluster.shell(node, "flock lock sh -c 'echo new > count'").succeeds();
        assert_eq!(answer(resumed(reader)), "new");
    }
}

#[test]
fn a_drivers_loop_outlasts_another_nodes_append_to_its_list() {
    let cluster = after(": > lock; seq 3 > list");
    let each = format!("{} flock lock echo $n", run(&cluster));
    let line = format!("exec 3< list; {PAUSE}; while read -r n; do {each}; done <&3");
    let driver = paused(cluster.shell(0, &line));
    cluster.task(1, "more", "flock lock sh -c 'echo 4 >> list'").succeeds();
    assert_eq!(answer(resumed(driver)), "1 2 3 4");
}

#[test]
fn a_reader_shows_its_tasks_write_whichever_of_the_others_are_closed() {
    let cluster = after(": > lock; for n in {0..7}; do seq 2000 > $n; done");
    let code = "import fcntl
for n in range(8):
    out, lock = os.open(str(n), os.O_RDWR), os.open('lock', os.O_RDONLY)
    readers = [os.open(str(n), os.O_RDONLY) for _ in range(8)]
    fcntl.flock(lock, fcntl.LOCK_EX)
    kept = readers.pop(n)
    for fd in readers: os.close(fd)
    os.unlink(str(n)); os.pwrite(out, b'new', 8893)
    print(os.pread(kept, 9, 8893).decode() or 'nothing'); os.close(lock)";
    assert_eq!(answer(python_task(&cluster, 0, "edit", code)), ["new"; 8].join(" "));
}

#[test]
fn a_handle_from_before_the_commit_shows_a_time_that_is_set() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', commit = 'close' }]");
    let code = "out = os.open('a', os.O_WRONLY | os.O_CREAT); os.write(out, b'x')
fd = os.open('a', os.O_RDONLY); os.close(out); input('paused ')
os.utime(fd, (7, 7)); time.sleep(1.5); print(os.fstat(fd).st_mtime == 7)";
    let task = paused(python_task(&cluster, 0, "make", code));
    cluster.task(0, "check", "cat a").succeeds();
    assert_eq!(answer(resumed(task)), "True");
}

/// The kernel sends just this for an asynchronous `RWF_APPEND` that it has placed before the other's.
#[test]
fn a_write_with_unseen_flags_does_not_go_over_anothers_append() {
    let cluster = after(": > log");
    let code = format!(
        "import ctypes as c, struct
fd, ring, call = os.open('log', os.O_WRONLY), c.c_ulong(), c.CDLL(None).syscall
os.write(fd, b'one\\n'); input('paused ')
line, event = c.create_string_buffer(b'bad\\n'), c.create_string_buffer(32)
write = struct.pack('QIIHhIQQqQII', 0, 0, 0, 1, 0, fd, c.addressof(line), 4, 4, 0, 0, 0)
assert call({}, 1, c.byref(ring)) == 0
assert call({}, ring, c.c_long(1), c.byref(c.c_char_p(write))) == 1
assert call({}, ring, c.c_long(1), c.c_long(1), event, None) == 1
print(struct.unpack('QQqq', event)[2])",
        libc::SYS_io_setup,
        libc::SYS_io_submit,
        libc::SYS_io_getevents
    );
    let append = format!("exec 3>> log; {PAUSE}; echo two >&3");
    let second = paused(cluster.task(0, "second", &append));
    let first = paused(python_task(&cluster, 0, "first", &code));
    resumed(second).succeeds();
    assert_eq!(answer(resumed(first)), format!("-{} (exit status: 125)", libc::ESTALE));
}

#[test]
fn a_lock_on_another_file_shows_no_old_bytes_of_one_that_was_changed_and_removed() {
    let cluster = after(": > lock; mkdir done");
    for (change, seen) in [
        ("echo done > job; rm job", "(exit status: 1)"),
        ("mv job done; echo done > done/job; rm done/job", "(exit status: 1)"),
        ("ln job twin; rm job twin", "todo"),
        ("rm job", "todo"),
        ("echo other > new; mv new job", "todo"),
    ] {
        cluster.task(0, "make", "echo todo > job").succeeds();
        let line = format!("exec 3< job; {PAUSE}; flock lock cat <&3");
        let second = paused(cluster.task(0, "read", &line));
        cluster.task(1, "work", &format!("flock lock sh -c '{change}'")).succeeds();
        assert_eq!(answer(resumed(second)), seen, "{change}");
    }
}

#[test]
fn a_drivers_loop_outlasts_a_task_that_appends_to_its_list_and_fails() {
    let cluster = after("seq 3 > list");
    let fail = format!("{} sh -c 'echo 9 >> list; exit 1'", run(&cluster));
    let line = format!("while read -r n; do test $n != 2 || {fail} || true; echo $n; done < list");
    assert_eq!(answer(cluster.shell(0, &line)), "1 2 3");
}

#[test]
fn a_read_past_the_end_of_a_file_that_its_task_has_cut_gives_nothing() {
    for cut in ["open('list', 'w').write('a')", "os.truncate('list', 1)"] {
        let cluster = after("seq 10000 > list");
        let code = format!(
            "fd = os.open('list', os.O_RDONLY); os.read(fd, 20000); {cut}
print(len(os.read(fd, 100)), len(os.pread(fd, 100, 900000)), len(os.pread(fd, 100, 0)))"
        );
        assert_eq!(answer(python_task(&cluster, 0, "edit", &code)), "0 0 1");
    }
}

#[test]
fn a_read_past_the_end_of_a_file_that_the_last_holder_has_cut_gives_nothing() {
    let cluster = after("seq 10000 > list");
    let code = "import fcntl
fd = os.open('list', os.O_RDONLY); os.read(fd, 20000); input('paused')
fcntl.flock(fd, fcntl.LOCK_SH); print('', len(os.read(fd, 100)), len(os.pread(fd, 100, 0)))";
    let reader = paused(python_task(&cluster, 0, "read", code));
    cluster.task(1, "cut", "flock list truncate -s 1 list").succeeds();
    assert_eq!(answer(resumed(reader)), "0 1");
}

#[test]
fn a_read_past_the_end_of_a_file_that_its_task_has_added_to_gives_nothing() {
    let cluster = after("seq 10000 > list");
    let code = "fd = os.open('list', os.O_RDONLY); os.read(fd, 20000)
log = open('list', 'ab', 0); log.write(b'a')
for at in 48895, 49152, 900000:
    os.lseek(fd, at, 0); print(len(os.read(fd, 100)), os.copy_file_range(fd, os.open('to', 65), 9))";
    assert_eq!(answer(python_task(&cluster, 0, "edit", code)), "0 0 0 0 0 0");
}

#[test]
fn rewrites_of_another_file_do_not_end_a_loop_over_a_removed_list() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'count.*', commit = 'close' }]");
    cluster.task(0, "make", "seq 3 > list; : > lock").succeeds();
    let count = "for f in count.{1..20}; do for i in {1..55}; do echo $i > $f; done & done; wait";
    cluster.task(1, "count", count).succeeds();
    let line = format!("while read -r n <&3; do echo $n; {PAUSE}; flock lock true; done 3< list");
    let mut reader = paused(cluster.task(0, "loop", &line));
    cluster.task(1, "remove", "flock lock rm list").succeeds();
    reader.send_line("");
    reader.wait_for_output("2\npaused");
    cluster.task(1, "count", count).succeeds();
    reader.send_line("");
    assert_eq!(answer(resumed(reader)), "1 2 3");
}
