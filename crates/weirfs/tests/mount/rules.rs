//! When a file commits, and when it fails.

use crate::*;

#[test]
fn a_bad_exit_fails_open_files_and_not_closed_ones() {
    let cluster = start();
    let line = "echo a > a.whole; exec 3> b.whole; echo b >&3; exit 3";
    let finished = cluster.task(0, "w", line).fails_with("a.whole");
    assert_eq!(finished.status.code(), Some(3));
    assert_eq!(cluster.state(1, "a.whole").unwrap(), "committed");
    cluster.wait_state(1, "b.whole", "failed");
}

#[test]
fn closes_counts_across_tasks_and_fails_when_the_step_ends() {
    let cluster = start();
    cluster.task(0, "w", "echo 1 >> a.twice; echo 1 >> b.twice").succeeds();
    let mut readers = ["a", "b"].map(|name| cluster.task(1, "r", &format!("cat {name}.twice")));
    readers[0].assert_blocked();
    cluster.shell(1, "echo 2 >> a.twice").fails_with("busy");
    cluster.task(0, "w", "echo 2 >> a.twice").succeeds();
    let [whole, short] = readers;
    assert_eq!(whole.succeeds(), "1\n2\n");
    cluster.weir(&["finish", "w"]).succeeds();
    short.fails_with(EIO);
}

#[test]
fn quick_closes_are_all_counted() {
    let cluster = start();
    let line = "for i in $(seq 300); do echo 1 >> $i.twice; echo 2 >> $i.twice; done";
    cluster.task(0, "w", line).succeeds();
    assert_eq!(cluster.status().files.committed, 300);
}

#[test]
fn bytes_commits_while_open_and_refuses_more() {
    let cluster = start();
    let code = r#"
        fd = os.open("a.ten", os.O_WRONLY | os.O_CREAT)
        os.pwrite(fd, b"world", 5); os.pwrite(fd, b"hello", 0); input()
        print(errno_of(lambda: os.pwrite(fd, b"!", 10)), errno_of(lambda: os.pwrite(fd, b"!", 0)))
        os.kill(os.getpid(), 9)"#;
    let mut writer = cluster.task(0, "w", &python(code));
    assert_eq!(cluster.task(1, "r", "cat a.ten").succeeds(), "helloworld");
    writer.send_line("");
    assert_eq!(writer.wait().stdout, "EFBIG EPERM\n");
    assert_eq!(cluster.task(2, "r", "cat a.ten").succeeds(), "helloworld");

    cluster.task(0, "w", "printf 0123456789X > b.ten").fails_with("File too large");
    cluster.task(0, "w", "printf 01234 > c.ten").fails_with("c.ten");
    cluster.shell(0, "printf 01234 > d.ten").succeeds();
    for path in ["b.ten", "c.ten", "d.ten"] {
        cluster.task(1, "r", &format!("cat {path}")).fails_with(EIO);
    }
}

#[test]
fn exit_allows_reopening_and_follows_the_status() {
    let cluster = start();
    let mut writer =
        cluster.task(0, "w", "echo 0 > a.exit; echo 1 > a.exit; echo 2 >> a.exit; read");
    let mut reader = cluster.task(1, "r", "cat a.exit");
    reader.assert_blocked();
    writer.send_line("");
    writer.succeeds();
    assert_eq!(reader.succeeds(), "1\n2\n");

    cluster.task(0, "w", "echo 1 > b.exit; exit 1").fails();
    cluster.shell(0, "echo 1 > c.exit; exit 1").fails();
    cluster.shell(0, "echo 1 > d.exit").succeeds();
    let mut trapping = cluster.task(0, "w", "trap 'exit 0' TERM; echo 1 > e.exit; echo up; read");
    trapping.wait_for_output("up");
    trapping.signal(weir_testkit::Signal::TERM);
    trapping.fails();
    for path in ["b.exit", "c.exit", "e.exit"] {
        cluster.task(1, "r", &format!("cat {path}")).fails_with(EIO);
    }
    assert_eq!(cluster.task(1, "r", "cat d.exit").succeeds(), "1\n");
}

#[test]
fn after_waits_for_its_files_and_fails_with_them() {
    let cluster = start();
    cluster.task(0, "w", "echo 1 > a.after; echo 2 > b.after").succeeds();
    let mut readers = ["a", "b"].map(|name| cluster.task(1, "r", &format!("cat {name}.after")));
    readers[0].assert_blocked();
    let [met, failed] = readers;
    cluster.task(2, "w", "touch a.whole").succeeds();
    assert_eq!(met.succeeds(), "1\n");
    kill(half_written(&cluster, 2, "b.whole"));
    failed.fails_with(EIO);

    cluster.task(0, "w", "echo 3 > c.after; touch c.whole").succeeds();
    assert_eq!(cluster.state(0, "c.after").unwrap(), "committed");
}

#[test]
fn streamed_bytes_are_final_and_may_leave_no_hole() {
    let cluster = start();
    let code = r#"
        fd = os.open("a.stream", os.O_WRONLY | os.O_CREAT); os.write(fd, b"hello")
        print(errno_of(lambda: os.pwrite(fd, b"j", 0)), errno_of(lambda: os.close(fd)))
        for name in "b.stream", "b.whole":
            fd = os.open(name, os.O_WRONLY | os.O_CREAT); os.pwrite(fd, b"x", 3); os.close(fd)"#;
    assert_eq!(cluster.task(0, "w", &python(code)).fails_with("b.stream").stdout, "EPERM EIO\n");
    cluster.task(1, "r", "cat a.stream").fails_with(EIO);
    cluster.task(1, "r", "cat b.stream").fails_with(EIO);
    assert_eq!(cluster.task(1, "r", "cat b.whole").succeeds(), "\0\0\0x");
    wait_logged(&cluster, "stream = false");
}

#[test]
fn a_rewrite_is_a_new_generation_and_an_idle_handle_starts_none() {
    let cluster = start();
    cluster.task(0, "w", "printf hello > a.stream").succeeds();
    let code = r#"
        fd = os.open("a.stream", os.O_RDWR | os.O_CREAT); print(os.read(fd, 9)); input()
        os.pwrite(fd, b"j", 0); print(os.pread(fd, 9, 0)); input()"#;
    let mut editor = cluster.task(1, "w", &python(code));
    editor.wait_for_output("hello");
    assert_eq!(cluster.shell(2, "touch a.stream; cat a.stream").succeeds(), "hello");
    editor.send_line("");
    editor.wait_for_output("jello");
    cluster.shell(2, "echo x > a.stream").fails_with("busy");
    finish(editor);
    assert_eq!(cluster.shell(2, "printf ! >> a.stream; cat a.stream").succeeds(), "jello!");
}

#[test]
fn an_idle_read_write_handle_delays_no_commit() {
    let cluster = start();
    let mut writer =
        cluster.task(0, "w", "exec 3> a.whole 4<> a.whole; echo x >&3; exec 3>&-; read");
    assert_eq!(cluster.task(1, "r", "cat a.whole").succeeds(), "x\n");
    writer.send_line("");
    writer.succeeds();
}

#[test]
fn a_renamed_file_is_judged_by_its_new_name() {
    let cluster = start();
    let mut readers =
        ["a.whole", "b.exit", "c.stream"].map(|path| cluster.task(1, "r", &format!("cat {path}")));
    let line = "echo a > t; mv t a.whole; echo b > t; mv t b.exit
        exec 3> t; echo c >&3; mv t c.stream; echo moved; read; echo d >&3";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("moved");
    readers[1].assert_blocked();
    readers[2].assert_blocked();
    let [first, second, third] = readers;
    assert_eq!(first.succeeds(), "a\n");
    finish(writer);
    assert_eq!((second.succeeds(), third.succeeds()), ("b\n".into(), "c\nd\n".into()));
    let line = "echo too long for ten > t; mv t t.ten || test ! -e t || echo stays";
    assert_eq!(cluster.task(0, "w", line).fails_with("File too large").stdout, "stays\n");
}

#[test]
fn nodes_take_turns_at_a_file_straight_after_each_close() {
    let cluster = start();
    let (one, two) = (cluster.mount(0).display(), cluster.mount(1).display());
    let line = format!(
        "touch log; for i in $(seq 40); do cat <<< a >> {one}/log; (echo b >> {two}/log); done"
    );
    cluster.shell(0, &line).succeeds();
    assert_eq!(cluster.shell(2, "cat log").succeeds(), "a\nb\n".repeat(40));
}

#[test]
fn a_retry_does_not_inherit_a_failed_tasks_closes() {
    let cluster = start();
    cluster.task(0, "w", "echo old > a.twice; exit 1").fails();
    let mut retry = cluster.task(0, "w", "echo 1 > a.twice; echo up; read; echo 2 >> a.twice");
    retry.wait_for_output("up");
    let mut reader = cluster.task(1, "r", "cat a.twice");
    reader.assert_blocked();
    finish(retry);
    assert_eq!(reader.succeeds(), "1\n2\n");
}
