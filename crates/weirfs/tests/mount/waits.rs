//! How a wait ends without what it waited for.

use weir_testkit::Signal;

use crate::*;

#[test]
fn a_failed_step_ends_waits_until_a_retry_reopens_it() {
    let cluster = start();
    let mut reader = cluster.task(1, "r", "cat a.once");
    reader.assert_blocked();
    cluster.task(0, "once", "exit 1").fails();
    reader.fails_with(EIO);
    let mut retry = cluster.task(0, "once", "echo up; read; echo a > a.once");
    retry.wait_for_output("up");
    let mut reader = cluster.task(1, "r", "cat a.once");
    reader.assert_blocked();
    finish(retry);
    assert_eq!(reader.succeeds(), "a\n");
}

#[test]
fn wait_limit_ends_every_kind_of_wait() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.limited");
    let waits = [
        cluster.task(1, "r", "cat missing.limited"),
        cluster.task(1, "r", "cat a.limited"),
        cluster.shell(1, "cat a.limited"),
    ];
    for wait in waits {
        wait.fails_with("timed out");
    }
    finish(writer);
    assert_eq!(cluster.task(1, "r", "cat a.limited").succeeds(), "helloworld");
}

#[test]
fn every_wait_can_be_killed() {
    let cluster = start();
    let writers = ["a.stream", "a.whole"].map(|path| half_written(&cluster, 0, path));
    cluster.shell(0, "mkdir -p sets/a flows/a").succeeds();
    let lines =
        ["cat b.whole", "cat a.stream", "cat a.whole", "stat a.whole", "ls sets/a", "ls flows/a"];
    for signal in [Signal::TERM, Signal::INT, Signal::KILL] {
        let mut readers = lines.map(|line| cluster.task(1, "r", &format!("echo $$; exec {line}")));
        readers[0].assert_blocked();
        for mut reader in readers {
            weir_testkit::signal(reader.wait_for_output("\n").trim().parse().unwrap(), signal);
            reader.fails();
        }
    }
    writers.into_iter().for_each(finish);
}

#[test]
fn a_stopped_reader_goes_on_where_it_was() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.stream");
    let mut reader = cluster.task(1, "r", "echo $$; exec cat a.stream");
    let pid = reader.wait_for_output("\n").trim().parse().unwrap();
    reader.assert_blocked();
    weir_testkit::signal(pid, Signal::STOP);
    reader.assert_blocked();
    weir_testkit::signal(pid, Signal::CONT);
    finish(writer);
    assert_eq!(reader.succeeds(), format!("{pid}\nhelloworld"));
}

#[test]
fn a_lost_writer_node_fails_its_readers_and_spares_committed_files() {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE).nodes(4).start();
    cluster.task(0, "w", "seq 1000000 > a.whole").succeeds();
    let writer = half_written(&cluster, 0, "a.stream");
    let mut reader = cluster.task(1, "r", "cat a.stream");
    reader.assert_blocked();
    cluster.kill(0);
    reader.fails_with(EIO);
    drop(writer);
    for node in 1..4 {
        cluster.shell(node, "seq 1000000 | cmp - a.whole").succeeds();
    }
}

#[test]
fn wait_limit_holds_for_a_program_with_a_timer() {
    let cluster = start_with("r", CAREFUL);
    let writer = half_written(&cluster, 0, "a.limited");
    let waits = r#"
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        for restarts in [False, True]:
            signal.siginterrupt(signal.SIGALRM, not restarts)
            print(errno_of(lambda: open("missing.limited")))
            print(errno_of(lambda: os.read(os.open("a.limited", os.O_RDONLY), 100)))
        signal.setitimer(signal.ITIMER_REAL, 0)"#;
    assert_eq!(cluster.task(1, "r", &python(waits)).succeeds(), "ETIMEDOUT\n".repeat(4));
    finish(writer);
}

/// The kernel splits these reads, and returns the earlier pieces if a later one is interrupted.
#[test]
fn a_timer_does_not_cut_reads_short_while_their_bytes_keep_coming() {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE).nodes(4).start();
    let reads = r#"
        import ctypes
        libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(8 << 20)
        fd = os.open("a.stream", os.O_RDONLY | os.O_DIRECT)
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        print("up")
        print({libc.read(fd, buffer, 8 << 20) for _ in range(4)})
        signal.setitimer(signal.ITIMER_REAL, 0)"#;
    let writes = r#"
        fd = os.open("a.stream", os.O_WRONLY | os.O_CREAT)
        sys.stdin.readline()
        for _ in range(64): os.write(fd, bytes(1 << 19)); time.sleep(0.01)"#;
    let writer = cluster.task(0, "w", &python(writes));
    let mut follower = cluster.task(1, "r", &python(reads));
    follower.wait_for_output("up");
    finish(writer);
    assert_eq!(follower.succeeds(), "up\n{8388608}\n");
    for node in 2..4 {
        assert_eq!(cluster.task(node, "r", &python(reads)).succeeds(), "up\n{8388608}\n");
    }
}

#[test]
fn a_change_that_the_catalog_cannot_answer_can_be_killed() {
    let cluster = start();
    let changes = [
        r#"os.mkdir("new")"#,
        r#"os.rmdir("empty")"#,
        r#"os.unlink("old")"#,
        r#"os.rename("old", "new")"#,
        r#"os.chmod("old", 0o600)"#,
        r#"open("new", "w")"#,
    ];
    let mut changers: Vec<_> = (changes.iter().enumerate())
        .map(|(number, change)| {
            let code = format!(
                r#"os.mkdir("{number}"); os.chdir("{number}"); os.mkdir("empty"); os.listdir("empty")
open("old", "w").close(); open("old").read(); print(os.getpid()); sys.stdin.readline(); {change}"#
            );
            cluster.shell(0, &python(&code))
        })
        .collect();
    let pids: Vec<_> = changers.iter_mut().map(|it| it.wait_for_output("\n")).collect();
    (1..3).for_each(|node| cluster.pause(node));
    changers.iter_mut().for_each(|changer| changer.send_line(""));
    changers[0].assert_blocked();
    for (changer, pid) in changers.into_iter().zip(pids) {
        weir_testkit::signal(pid.trim().parse().unwrap(), Signal::KILL);
        changer.fails();
    }
    (1..3).for_each(|node| cluster.resume(node));
    cluster.wait_status("no file to be left growing", |it| it.healthy && it.files.growing == 0);
}
