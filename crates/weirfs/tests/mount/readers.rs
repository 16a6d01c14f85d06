//! Who sees what of a growing file.

use crate::*;

#[test]
fn a_missing_file_is_awaited_only_by_a_listed_readers_open() {
    let cluster = start();
    let mut early = [0, 1].map(|node| cluster.task(node, "r", "cat a.whole a.stream deep/x/in"));
    early[1].assert_blocked();
    for node in [0, 1] {
        cluster.shell(node, "cat a.whole").fails_with("No such file");
        cluster.task(node, "w", "cat a.whole").fails_with("No such file");
        cluster.task(node, "r", "cat unruled").fails_with("No such file");
        cluster.task(node, "r", "stat a.stream").fails_with("No such file");
    }
    let write = "echo 1 > a.whole; echo 2 > a.stream; mkdir -p deep/x; echo 3 > deep/x/in";
    cluster.task(0, "w", write).succeeds();
    for reader in early {
        assert_eq!(reader.succeeds(), "1\n2\n3\n");
    }
}

#[test]
fn a_reader_may_make_names_that_it_would_otherwise_wait_for() {
    let cluster = start();
    let line = "mkdir deep; mkdir deep/a; mkdir -p deep/b/c; echo x > deep/notes; echo y > a.whole
        set -C; echo z > b.stream; cat deep/notes a.whole b.stream";
    assert_eq!(cluster.task(0, "r", line).succeeds(), "x\ny\nz\n");
    assert_eq!(cluster.shell(0, "ls deep").succeeds(), "a\nb\nnotes\n");
}

#[test]
fn the_writing_task_sees_a_local_disk() {
    let cluster = start();
    let line = "for f in a.stream a.whole a.ten; do
        exec 3> $f; printf hello >&3; stat -c %s $f; cat $f; printf world >&3; done";
    assert_eq!(cluster.task(0, "w", line).succeeds(), "5\nhello".repeat(3));
}

#[test]
fn a_streaming_read_waits_for_its_full_count() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.stream");
    let code = r#"
        fd = os.open("a.stream", os.O_RDONLY)
        for count in 2, 6, 6, 6: print(os.read(fd, count).decode() + ".")"#;
    let mut readers = [0, 1].map(|node| cluster.task(node, "r", &python(code)));
    for reader in &mut readers {
        reader.wait_for_output("he.\n");
        reader.assert_blocked();
    }
    cluster.wait_safe_bytes(1, "a.stream", 5);
    assert_eq!(cluster.task(1, "r", "stat -c %s a.stream").succeeds(), "5\n");
    finish(writer);
    for reader in readers {
        assert_eq!(reader.succeeds(), "he.\nllowor.\nld.\n.\n");
    }
}

#[test]
fn short_reads_return_what_has_arrived() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.short");
    let mut reader = cluster.task(1, "r", "cat a.short");
    reader.wait_for_output("hello");
    reader.assert_blocked();
    finish(writer);
    assert_eq!(reader.succeeds(), "helloworld");
}

#[test]
fn others_wait_for_the_commit_but_can_list() {
    let cluster = start();
    let writers = ["a.stream", "a.whole"].map(|path| half_written(&cluster, 0, path));
    let mut waiting = [
        (cluster.task(1, "r", "stat -c %s a.whole"), "10\n"),
        (cluster.task(1, "r", "wc -c < a.whole"), "10\n"),
        (cluster.task(0, "r", "cat a.whole"), "helloworld"),
        (cluster.shell(0, "head -c 2 a.stream"), "he"),
        (cluster.shell(2, "tar c a.whole | tar xO"), "helloworld"),
        (cluster.shell(2, "tail -c 2 a.stream"), "ld"),
    ];
    waiting.iter_mut().for_each(|(reader, _)| reader.assert_blocked());
    cluster.wait_safe_bytes(2, "a.stream", 5);
    for node in [0, 2] {
        assert_eq!(cluster.shell(node, "stat -c %s a.*").succeeds(), "5\n5\n");
        assert_eq!(cluster.state(node, "a.whole").unwrap(), "growing");
    }
    writers.into_iter().for_each(finish);
    for (reader, expected) in waiting {
        assert_eq!(reader.succeeds(), expected);
    }
}

#[test]
fn a_declared_size_shows_at_once_and_its_last_byte_waits() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.ten");
    let code = r#"
        fd = os.open("a.ten", os.O_RDONLY)
        print(os.stat("a.ten").st_size, os.fstat(fd).st_size, os.lseek(fd, 0, os.SEEK_END))
        print(os.pread(fd, 5, 0), mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:])"#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.wait_for_output("10 10 10\n");
    reader.assert_blocked();
    finish(writer);
    assert_eq!(reader.succeeds(), "10 10 10\nb'hello' b'helloworld'\n");
}

#[test]
fn a_failed_file_gives_eio_until_it_is_written_again() {
    let cluster = start();
    for path in ["a.stream", "a.whole", "a.ten", "a.exit"] {
        let writer = half_written(&cluster, 0, path);
        let read = format!("cat {path}");
        let mut blocked = [cluster.task(1, "r", &read), cluster.shell(0, &read)];
        blocked[0].assert_blocked();
        kill(writer);
        for reader in blocked.into_iter().chain([cluster.task(2, "r", &read)]) {
            reader.fails_with(EIO);
        }
        cluster.shell(1, &format!("ls -l {path}; echo more >> {path}")).fails_with(EIO);
        assert_eq!(cluster.state(1, path).unwrap(), "failed");
        cluster.task(2, "w", &format!("printf 0123456789 > {path}")).succeeds();
        assert_eq!(cluster.task(1, "r", &read).succeeds(), "0123456789");
    }
    wait_logged(&cluster, "was killed by signal 9");
}

#[test]
fn an_open_handle_stays_on_its_generation() {
    let cluster = start_with("r", CAREFUL);
    let writer = half_written(&cluster, 0, "a.stream");
    cluster.shell(0, "head -c 100000 /dev/zero > b").succeeds();
    let code = r#"
        failing, old = os.open("a.stream", os.O_RDONLY), os.open("b", os.O_RDONLY)
        mapped = mmap.mmap(old, 0, prot=mmap.PROT_READ)
        print(os.read(failing, 2), len(os.read(old, 10))); input()
        print(errno_of(lambda: os.read(failing, 8)), errno_of(lambda: os.close(failing)))
        print(os.fstat(old).st_size, os.read(old, 200000) == bytes(99990), set(mapped[:]))
        print(open("b").read())"#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.wait_for_output("\n");
    kill(writer);
    cluster.task(1, "w", "printf 0123456789 > a.stream; printf new > b").succeeds();
    reader.send_line("");
    assert_eq!(reader.succeeds(), "b'he' 10\nEIO EIO\n100000 True {0}\nnew\n");
}

#[test]
fn tar_and_gzip_are_followed_across_nodes() {
    let cluster = start();
    let sources = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
    cluster.shell(0, &format!("tar cf $SCRATCH/tar -C {sources} .")).succeeds();
    let follow = |path: &str| {
        let mut reader = cluster.task(1, "r", &format!("gzip -dc {path} | stdbuf -oL tar t"));
        let line = format!(
            "echo pid $$; exec 3<&0; exec gzip > {path} < <(cat $SCRATCH/tar; read -r <&3)"
        );
        let writer = cluster.task(0, "w", &line);
        reader.wait_for_output(".rs\n");
        (reader, writer)
    };
    let (reader, writer) = follow("a.stream");
    finish(writer);
    assert_eq!(reader.succeeds(), cluster.shell(0, "tar tf $SCRATCH/tar").succeeds());
    let (reader, writer) = follow("b.stream");
    kill(writer);
    reader.fails_with(EIO);
}

#[test]
fn until_read_frees_a_file_after_a_whole_read_by_a_task_that_succeeds() {
    let cluster = start_with("r", "sink = true");
    cluster.task(0, "w", "head -c 1000000 /dev/urandom > a.kept").succeeds();
    cluster.shell(1, "cat a.kept > /dev/null").succeeds();
    cluster.task(1, "r", "head -c 10 a.kept > /dev/null").succeeds();
    cluster.task(1, "r", "cat a.kept > /dev/null; exit 1").fails();
    assert_eq!(cluster.task(1, "r", "cat a.kept | wc -c").succeeds(), "1000000\n");
    cluster.task(2, "r", "cat a.kept").fails_with("No data available");
    cluster.shell(0, "rm a.kept").succeeds();
}

#[test]
fn cp_and_ls_may_start_before_their_input_exists() {
    let cluster = start();
    let mut copy =
        cluster.task(1, "r", "cp deep/x/in a.stream $SCRATCH; cat $SCRATCH/{in,a.stream}");
    let list = cluster.task(1, "r", "ls sets/a");
    copy.assert_blocked();
    cluster.task(1, "r", "ls a.stream").fails_with("No such file");
    let line = "mkdir -p deep/x sets/a; echo 1 > deep/x/in; touch sets/a/{1,2}.dat";
    cluster.task(0, "w", line).succeeds();
    copy.assert_blocked();
    finish(half_written(&cluster, 0, "a.stream"));
    assert_eq!(
        (copy.succeeds(), list.succeeds()),
        ("1\nhelloworld".into(), "1.dat\n2.dat\n".into())
    );
}

#[test]
fn a_polled_size_never_shrinks() {
    let cluster = start();
    let code = r#"
        for i in range(100):
            last = 0
            while last < 3000:
                size = os.stat(f"{i}.stream").st_size if last or os.path.exists(f"{i}.stream") else 0
                assert size >= last, (i, last, size); last = size"#;
    let pollers = [0, 1].map(|node| cluster.task(node, "r", &python(code)));
    let code = r#"
        for i in range(100):
            with open(f"{i}.stream", "wb", 0) as f:
                for _ in range(3): f.write(bytes(1000)); time.sleep(0.01)"#;
    cluster.task(0, "w", &python(code)).succeeds();
    for poller in pollers {
        poller.succeeds();
    }
}

#[test]
fn a_failed_file_never_passes_for_an_empty_one() {
    let cluster = start();
    cluster.task(0, "w", "exec 3> a.stream 4> a.whole; kill -KILL $$").fails();
    for path in ["a.stream", "a.whole"] {
        let archive = format!("tar cf $SCRATCH/tar {path}");
        cluster.task(1, "r", &archive).fails_with(EIO);
        cluster.shell(1, &archive).fails_with(EIO);
        cluster.shell(1, &format!("ls -l; cp /bin/true {path}; cmp /bin/true {path}")).succeeds();
    }
}

#[test]
fn getfattr_answers_a_reader_that_does_not_stream() {
    let cluster = start();
    let ask = || cluster.task(1, "r", "getfattr --only-values -n user.weir.state a.whole");
    let writer = half_written(&cluster, 0, "a.whole");
    assert_eq!(ask().succeeds(), "growing");
    kill(writer);
    assert_eq!(ask().succeeds(), "failed");
}

#[test]
fn a_look_for_a_missing_input_waits_for_it() {
    let cluster = start();
    let glob = python(r#"import pathlib; print(len(list(pathlib.Path("sets/a").glob("*.dat"))))"#);
    let enter = python(r#"os.chdir("sets/a"); print(len(os.listdir()))"#);
    let ways = [
        "if [ -e a.whole ]; then wc -l < a.whole; fi",
        "if [ -r deep/x/in ]; then cat deep/x/in; fi",
        "find sets/a -type f | wc -l",
        &glob,
        &enter,
        "make -sf <(echo 'all: ; echo $(words $(wildcard a.whole deep/x/in))')",
    ];
    let mut readers = ways.map(|line| cluster.task(1, "r", line));
    readers.iter_mut().for_each(Running::assert_blocked);
    let write =
        "seq 2 > a.whole; mkdir -p deep/x sets/a; echo 2 > deep/x/in; touch sets/a/{1,2}.dat";
    cluster.task(0, "w", write).succeeds();
    assert_eq!(readers.map(Running::succeeds), ["2\n"; 6]);
}

#[test]
fn a_reader_is_told_at_once_of_a_name_that_it_polls_for_or_that_cannot_come() {
    let cluster = start();
    let line = "for f in a.stream unruled deep/x/other; do test ! -e $f; done; rm -f a.whole";
    cluster.task(1, "r", line).succeeds();
    let mut reader = cluster.task(1, "r", "test ! -e a.once");
    reader.assert_blocked();
    cluster.task(0, "once", "true").succeeds();
    reader.succeeds();
}

#[test]
fn an_awaited_name_that_comes_as_a_symbolic_link_is_followed() {
    let cluster = start();
    let mut readers = [0, 1].map(|node| cluster.task(node, "r", "cat a.whole"));
    readers.iter_mut().for_each(Running::assert_blocked);
    let line =
        "exec 3> target; echo hello >&3; ln -s target a.whole; echo; read -r; echo world >&3";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("\n");
    readers.iter_mut().for_each(Running::assert_blocked);
    finish(writer);
    assert_eq!(readers.map(Running::succeeds), ["hello\nworld\n"; 2]);
}

/// While a rename between directories is under way, the kernel cannot move any other directory.
#[test]
fn readers_wait_below_directories_that_appear_one_by_one() {
    let cluster = start();
    let code = r#"
        os.mkdir("p"); os.mkdir("q"); os.mkdir("p/d"); print("moving")
        while not os.path.exists("done"): os.rename("p/d", "q/d"); os.rename("q/d", "p/d")"#;
    let mut mover = cluster.shell(1, &python(code));
    mover.wait_for_output("moving");
    let mut readers = Vec::new();
    for next in ["mkdir deep", "mkdir deep/x", "echo hello > deep/x/in"] {
        readers.extend((0..4).map(|_| cluster.task(1, "r", "cat deep/x/in")));
        readers.last_mut().unwrap().assert_blocked();
        cluster.task(0, "w", next).succeeds();
    }
    readers.into_iter().for_each(|reader| assert_eq!(reader.succeeds(), "hello\n"));
    cluster.shell(0, "touch done").succeeds();
    mover.succeeds();
}
