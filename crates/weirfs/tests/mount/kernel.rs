//! Ways in which the kernel, or an ordinary program, could take part of a file for the whole.

use crate::*;

#[test]
fn deaths_are_told_from_closes() {
    let cluster = start();
    let cases = [
        (
            "threads",
            "threading.Thread(target=time.sleep, args=[99], daemon=True).start(); os._exit(0)",
            "committed",
        ),
        ("idle_child_killed", "os.fork() or os.kill(os.getpid(), 9); os.wait()", "committed"),
        ("child_execs", r#"subprocess.run("true")"#, "committed"),
        (
            "closed_copies",
            r#"os.close(os.dup(fd)); time.sleep(0.2); os.write(fd, b"x"); os._exit(1)"#,
            "failed",
        ),
        (
            "writing_child_killed",
            r#"os.fork() or (os.write(fd, b"x"), os.kill(os.getpid(), 9)); os.wait()"#,
            "failed",
        ),
        (
            "last_holder_killed",
            "os.fork() or (time.sleep(0.3), os.kill(os.getpid(), 9)); os.close(fd); os.wait()",
            "failed",
        ),
        (
            "killed_while_mapped",
            r#"m = mmap.mmap(fd, 5); m[0] = 0; os.closerange(3, 99); os.kill(os.getpid(), 9)"#,
            "failed",
        ),
    ];
    for (name, ending, state) in cases {
        let code = format!(
            r#"fd = os.open("{name}", os.O_RDWR | os.O_CREAT); os.write(fd, b"hello"); {ending}"#
        );
        cluster.task(0, "w", &python(&code)).wait();
        assert_eq!(cluster.state(0, name).unwrap(), state, "{name}");
    }
}

/// Each prints the file or its size.
const WHOLE_READERS: &[(&str, &str)] = &[
    ("cat $F", "helloworld"),
    ("cat < $F", "helloworld"),
    ("cat $F > $$.copy; cat $$.copy", "helloworld"),
    ("cp $F $$.copy; cat $$.copy", "helloworld"),
    ("cp $F $SCRATCH/$$; cat $SCRATCH/$$", "helloworld"),
    ("cat /dev/stdin < $F", "helloworld"),
    ("dd if=$F status=none", "helloworld"),
    ("tail -c 3 $F", "rld"),
    ("sed '' $F", "helloworld"),
    ("sort $F", "helloworld\n"),
    ("wc -c < $F", "10\n"),
];

const WHOLE_PYTHON: &[(&str, &str)] = &[
    (r#"print(open(F).read())"#, "helloworld\n"),
    (r#"print(os.lseek(os.open(F, os.O_RDONLY), 0, os.SEEK_END))"#, "10\n"),
    (r#"print(os.fstat((f := open(F)).fileno()).st_size)"#, "10\n"),
    (r#"print(os.read(os.open(F, os.O_RDWR | os.O_CREAT), 99).decode())"#, "helloworld\n"),
    (
        r#"f = open(F); print(mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)[:].decode())"#,
        "helloworld\n",
    ),
    (r#"import shutil; shutil.copyfile(F, "copy"); print(open("copy").read())"#, "helloworld\n"),
    ("fd = os.open(F, os.O_RDONLY)\nwhile os.sendfile(1, fd, None, 1 << 20): pass", "helloworld"),
];

fn ways_of_reading(
    cluster: &Cluster,
    node: usize,
    path: &str,
) -> Vec<(Running, String, &'static str)> {
    let lines = WHOLE_READERS.iter().map(|(line, whole)| (line.replace("$F", path), *whole));
    let code = |code: &str| {
        python(
            &format!("F = \"{path}\"\n{code}").replace("copy\"", &format!("{node}{path}.copy\"")),
        )
    };
    let lines = lines.chain(WHOLE_PYTHON.iter().map(|(line, whole)| (code(line), *whole)));
    lines.map(|(line, whole)| (cluster.task(node, "r", &line), line, whole)).collect()
}

#[test]
fn common_readers_get_the_whole_file() {
    let cluster = start();
    for path in ["a.stream", "a.ten", "a.whole"] {
        let writer = half_written(&cluster, 0, path);
        let mut readers: Vec<_> =
            [0, 1].iter().flat_map(|&node| ways_of_reading(&cluster, node, path)).collect();
        readers[0].0.assert_blocked();
        finish(writer);
        for (reader, line, whole) in readers {
            let finished = reader.wait();
            assert_eq!(finished.stdout, whole, "{line}: {}", finished.stderr);
        }
    }
}

#[test]
fn common_readers_get_an_error_from_a_killed_writer() {
    let cluster = start();
    for path in ["a.stream", "a.whole"] {
        let writer = half_written(&cluster, 0, path);
        let mut readers = ways_of_reading(&cluster, 1, path);
        readers[0].0.assert_blocked();
        kill(writer);
        for (reader, line, _) in readers {
            assert!(!reader.wait().status.success(), "{line}");
        }
    }
}

#[test]
fn hundreds_of_blocked_readers_hold_up_nobody() {
    let cluster = start();
    let code = r#"
        got = []
        read = lambda i: got.append(open(f"{i % 50}.stream").read())
        threads = [threading.Thread(target=read, args=[i]) for i in range(400)]
        for thread in threads: thread.start()
        print("up")
        for thread in threads: thread.join()
        print(len(got), set(got))"#;
    let mut readers = cluster.task(0, "r", &python(code));
    readers.wait_for_output("up");
    cluster
        .task(0, "w", "for i in $(seq 0 49); do { printf a; printf b; } > $i.stream; done")
        .succeeds();
    assert_eq!(readers.succeeds(), "up\n400 {'ab'}\n");
}

#[test]
fn shared_mappings_write_and_rewrite() {
    let cluster = start();
    let code = r#"
        with open("a.exit", "w+b") as f:
            f.truncate(3 << 20); m = mmap.mmap(f.fileno(), 0)
        m[:2] = b"ab"; m.close()
        for name in "a.exit", "old":
            with open(name, "r+b") as f, mmap.mmap(f.fileno(), 0) as m: m[-2:] = b"yz""#;
    cluster.shell(1, "printf 0123 > old").succeeds();
    cluster.task(0, "w", &python(code)).succeeds();
    let line = "wc -c < a.exit; tr -d '\\0' < a.exit; cat old";
    assert_eq!(cluster.task(1, "r", line).succeeds(), "3145728\nabyz01yz");
}

#[test]
fn locks_hold_across_a_files_node_ids() {
    let cluster = start();
    let code = r#"
        def free(lock, *how):
            line = f"import fcntl; fcntl.{lock}(open(\"a\", \"r+\"), fcntl.LOCK_EX | fcntl.LOCK_NB, *{how})"
            return subprocess.run([sys.executable, "-c", line], stderr=subprocess.DEVNULL).returncode == 0
        f = open("a"); fcntl.flock(f, fcntl.LOCK_SH); fcntl.lockf(f, fcntl.LOCK_SH, 2, 0)
        print(free("flock"), free("lockf", 1, 1), free("lockf", 1, 2))
        f.close()
        print(free("flock"), free("lockf"))"#;
    cluster.shell(0, "echo hello > a").succeeds();
    assert_eq!(cluster.task(0, "w", &python(code)).succeeds(), "False False True\nTrue True\n");
    let line = "for i in $(seq 20); do flock a sh -c 'mkdir held; rmdir held' & done; wait";
    assert_eq!(cluster.shell(0, line).wait().stderr, "");
}

/// These go through the page cache, whose read-ahead is past the end when the commit comes.
#[test]
fn copies_inside_the_kernel_end_exactly_at_the_commit() {
    let cluster = start();
    let copies = [
        "while os.copy_file_range(source, copy, 1 << 30): pass",
        "while os.sendfile(copy, source, None, 1 << 30): pass",
        "r, w = os.pipe()\nwhile n := os.splice(source, w, 1 << 16): os.write(copy, os.read(r, n))",
    ];
    let sizes = [0, 1, 4096, 128 << 10, (1 << 20) + 100, 6 << 20, (6 << 20) - 4096];
    let mut readers = Vec::new();
    let writers = sizes.map(|size| {
        for (way, copy) in copies.iter().cycle().take(6).enumerate() {
            let open = format!(
                r#"source, copy = os.open("{size}.stream", 0), os.open("{size}.{way}", 65)"#
            );
            readers.push(cluster.task(way % 2, "r", &python(&format!("{open}\n{copy}"))));
        }
        let line = format!("exec 3> {size}.stream; head -c {size} /dev/urandom >&3; echo up; read");
        cluster.task(0, "w", &line)
    });
    readers.iter_mut().rev().take(2).for_each(Running::assert_blocked);
    writers.into_iter().for_each(finish);
    for reader in readers {
        reader.succeeds();
    }
    cluster.shell(2, "for copy in *.?; do cmp $copy ${copy%.?}.stream; done").succeeds();
}

#[test]
fn a_first_fstat_is_never_the_size_so_far() {
    let cluster = start_with("r", CAREFUL);
    let writer = half_written(&cluster, 0, "a.stream");
    let code = r#"
        import ctypes
        libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p
        stream = ctypes.c_void_p(libc.fopen(b"a.stream", b"r")); fd = libc.fileno(stream)
        libc.setvbuf(stream, None, 0, 0) # It calls fstat to choose a buffer.
        told = ["stat", "-L", "--cached=always", "-c", "%s %b", f"/proc/{os.getpid()}/fd/{fd}"]
        size, blocks = map(int, subprocess.check_output(told).split())
        print(size >= 1 << 62, blocks * 512 >= size)
        print(errno_of(lambda: os.pread(fd, 3, size - 3)), os.read(fd, 5))
        print(os.fstat(fd).st_size)"#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.wait_for_output("hello");
    reader.assert_blocked();
    finish(writer);
    assert_eq!(reader.succeeds(), "True True\nESPIPE b'hello'\n10\n");
}

#[test]
fn c_stdio_streams_and_can_seek_to_the_end() {
    let cluster = start();
    let line = "exec 3> a.stream; head -c 100000 /dev/zero >&3; read; printf x >&3";
    let writer = cluster.task(0, "w", line);
    let code = r#"
        import ctypes
        libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p
        file = ctypes.c_void_p(libc.fopen(b"a.stream", b"r"))
        print(libc.fgetc(file)); libc.fseek(file, 0, os.SEEK_END); print(libc.ftell(file))"#;
    let mut reader = cluster.task(0, "r", &python(code));
    reader.wait_for_output("0\n");
    reader.assert_blocked();
    finish(writer);
    assert_eq!(reader.succeeds(), "0\n100001\n");
}

/// `openat2` keeps its flags in memory, so the server must do without, as where it may not look.
#[test]
fn an_open_that_cannot_be_inspected_still_waits() {
    let cluster = start();
    let code = r#"
        import ctypes
        fd = ctypes.CDLL(None).syscall(437, -100, b"deep/x/in", bytes(24), ctypes.c_size_t(24))
        print(os.read(fd, 9))"#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.assert_blocked();
    cluster.task(1, "w", "mkdir -p deep/x; printf a > deep/x/in").succeeds();
    assert_eq!(reader.succeeds(), "b'a'\n");
}

#[test]
fn a_stalled_write_that_a_signal_interrupts_fails_nothing_if_its_step_handles_errors() {
    let pipeline = format!("[steps.w]\n{CAREFUL}\n{PIPELINE}");
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), &pipeline);
    let cluster = builder.memory("32MiB").spill("0").start();
    let code = r#"
        def stop(*_): raise TimeoutError
        signal.signal(signal.SIGALRM, stop)
        written, fd = 0, os.open("a.whole", os.O_WRONLY | os.O_CREAT)
        try:
            while True: signal.alarm(2); written += os.write(fd, bytes(1 << 16))
        except TimeoutError: print(os.fstat(fd).st_size == written)
        os.ftruncate(fd, 3); os.close(fd)"#;
    assert_eq!(cluster.task(0, "w", &python(code)).succeeds(), "True\n");
    assert_eq!(cluster.task(1, "r", "cat a.whole").succeeds(), "\0\0\0");
}

#[test]
fn a_synchronous_write_returns_only_once_a_second_node_has_it() {
    let cluster = start();
    let code = r#"
        fd = os.open("a", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
        os.write(fd, b"a"); print("up")
        sys.stdin.readline()
        os.write(fd, b"b"); print("written")"#;
    let mut writer = cluster.task(0, "w", &python(code));
    writer.wait_for_output("up");
    (1..3).for_each(|node| cluster.pause(node));
    writer.send_line("");
    writer.assert_blocked();
    let printed = writer.stdout();
    (1..3).for_each(|node| cluster.resume(node));
    assert_eq!([printed, writer.succeeds()], ["up\n", "up\nwritten\n"]);
}

#[test]
fn a_file_that_an_unprivileged_program_changes_stops_being_set_user_id() {
    let cluster = start();
    let line = r#"((UID)) || plain="setpriv --bounding-set=-fsetid"
        for change in 'echo b >> a' ': > a' 'truncate -s 1 a'; do
            echo a > a; chmod 6755 a; $plain bash -c "$change"; stat -c %a a
        done"#;
    assert_eq!(cluster.shell(0, line).succeeds(), "755\n".repeat(3));
}

/// The request has the flags of the `open`, and not those of the call.
#[test]
fn a_write_that_sets_o_append_aside_goes_to_its_offset() {
    let code = r#"
        def edit(path):
            for offset in (1, 3):
                fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
                if offset == 1:
                    os.write(fd, b"12345")
                try:
                    os.pwritev(fd, [b"X"], offset, 0x20)
                except OSError:
                    pass  # Before Linux 6.9, on any file.
                os.close(fd)
            return open(path).read()
        assert edit("a") == edit(os.environ["SCRATCH"] + "/a"), open("a").read()"#;
    start().task(0, "w", &python(code)).succeeds();
}
