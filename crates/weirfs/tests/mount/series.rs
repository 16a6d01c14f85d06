//! Long runs of small files and calls, for which the server changes its ways.

use crate::*;

#[test]
fn a_habitual_follower_gets_the_same_answers() {
    let cluster = start_with("r", CAREFUL);
    let [first, second, third] =
        ["a.stream", "b.stream", "c.stream"].map(|path| half_written(&cluster, 0, path));
    cluster.wait_safe_bytes(1, "b.stream", 5);
    let code = r#"
        def follow(path):
            fd = os.open(path, os.O_RDONLY)
            assert os.read(fd, 5) == b"hello"
            return fd
        fds = [follow("a.stream"), follow("b.stream"), follow("b.stream"), follow("c.stream")]
        assert errno_of(lambda: os.open("b.stream/x", os.O_RDONLY)) == "ENOTDIR"
        assert errno_of(lambda: os.stat("d.stream")) == "ENOENT"
        assert os.stat("b.stream").st_size == 5
        follow("a.stream")
        print("following")
        late = follow("d.stream")
        print("found")
        assert [os.read(fd, 99) for fd in fds[:3] + [late]] == [b"world"] * 4
        assert os.lseek(late, 0, os.SEEK_END) == 10
        assert errno_of(lambda: os.read(fds[3], 99)) == "EIO""#;
    let mut reader = cluster.task(1, "r", &python(code));
    reader.wait_for_output("following\n");
    reader.assert_blocked();
    let late = half_written(&cluster, 0, "d.stream");
    reader.wait_for_output("found\n");
    [first, second, late].into_iter().for_each(finish);
    kill(third);
    reader.succeeds();
}

#[test]
fn a_series_is_followed_to_its_last_commit_through_a_flood_of_calls() {
    let cluster = start_with("r", CAREFUL);
    let flood = python(r#"while not os.path.exists("stop"): os.stat(".")"#);
    let floods = [0, 1].map(|node| cluster.shell(node, &flood));
    let read = r#"
        for n in range(600): assert open(f"{n}.stream").read() == str(n) * n
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(0))
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        open("never.stream")
        sys.exit(1)"#;
    let write = r#"
        for n in range(600):
            with open(f"{n}.stream", "w") as file: file.write(str(n) * n)"#;
    let reader = cluster.task(1, "r", &python(read));
    cluster.task(0, "w", &python(write)).succeeds();
    reader.succeeds();
    cluster.shell(0, "touch stop").succeeds();
    for flood in floods {
        flood.succeeds();
    }
}

#[test]
fn estale_is_logged() {
    let cluster = start_with("r", "handles_errors = true");
    cluster.shell(0, "echo x > a").succeeds();
    let code = r#"
        fd = os.open("a", os.O_RDONLY)
        print("open")
        while os.path.exists("a"): time.sleep(0.01)
        print(errno_of(lambda: os.fchmod(fd, 0o600)))"#;
    let mut holder = cluster.task(1, "r", &python(code));
    holder.wait_for_output("open\n");
    cluster.shell(0, "mv a b").succeeds();
    assert_eq!(holder.succeeds(), "open\nESTALE\n");
    wait_logged(&cluster, "another node has moved or removed it");
}
