//! Directories that are in heavy use, where creates avoid the kernel's lock.

use crate::*;

/// Runs `code` outside any task, so that each `fork` is a new one. `A` and `B` are two mounts, and
/// `task(f)` runs `f` in a new process and gives a function that waits for its exit status.
pub fn on_two_mounts(cluster: &Cluster, code: &str) {
    let start = format!(
        r#"
        import traceback
        A, B = {:?}, {:?}
        os.chdir("/")
        def task(f):
            if pid := os.fork(): return lambda: os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            try: os._exit(f() or 0)
            except BaseException: traceback.print_exc(); os._exit(99)"#,
        cluster.path(0, "."),
        cluster.path(1, "."),
    );
    cluster.shell(0, &python(&(start + code))).succeeds();
}

#[test]
fn a_new_task_sees_a_polled_directory_renamed_or_made_again() {
    let code = r#"
        def poll():
            while not os.path.exists(B + "/stop"):
                for _ in range(50): os.path.exists(B + "/a/b/c/none")
        def put(path, text):
            with open(path, "w") as file: file.write(text)
        def holds(text):
            with open(B + "/a/b/c/f", "r+") as file: assert file.read() == text
        os.makedirs(A + "/a/b/c")
        poller = task(poll)
        try:
            for round in range(40):
                time.sleep(0.05)
                if round % 2:
                    os.rename(A + "/a/b", A + f"/a/old{round}")
                    assert task(lambda: os.path.exists(B + "/a/b/c"))() == 0
                    os.makedirs(A + "/a/b/c")
                else:
                    for name in os.listdir(A + "/a/b/c"): os.unlink(A + "/a/b/c/" + name)
                    os.rmdir(A + "/a/b/c")
                    os.mkdir(A + "/a/b/c")
                put(A + "/a/b/c/f", str(round))
                assert task(lambda: holds(str(round)))() == 0
        finally: put(A + "/stop", "")
        assert poller() == 0"#;
    on_two_mounts(&start(), &format!("\n        import time{code}"));
}

#[test]
fn crowded_creates_are_as_exact_as_any() {
    let code = r#"
        def fill(me, top):
            wins = 0
            for n in range(100):
                own = os.open(f"{top}/d/{me}-{n}", os.O_CREAT | os.O_WRONLY | os.O_TRUNC, 0o440)
                os.write(own, b"%d" % n)
                assert (os.fstat(own).st_size, os.fstat(own).st_mode & 0o777) == (len(str(n)), 0o440)
                os.close(own)
                try: os.close(os.open(f"{top}/d/only-{n}", os.O_CREAT | os.O_WRONLY | os.O_EXCL))
                except FileExistsError: pass
                else: wins += 1
                shared = lambda: os.close(os.open(f"{top}/d/all-{n}", os.O_CREAT | os.O_WRONLY))
                try: shared()
                except OSError as error: assert error.errno == 16, error
                try: open(f"{top}/sets/a/{me}-{n}.dat", "w")
                except PermissionError: pass
                else: assert False, "a fired directory took a file"
            with open(f"{top}/wins-{me}", "w") as file: file.write(str(wins))
        def check():
            assert sum(int(open(f"{B}/wins-{me}").read()) for me in range(8)) == 100
            assert len(os.listdir(B + "/d")) == 1000 and len(os.listdir(B + "/sets/a")) == 2
            assert all(open(f"{B}/d/{n % 8}-{n}").read() == str(n) for n in range(100))
        assert [end() for end in [task(lambda: fill(me, [A, B][me % 2])) for me in range(8)]] == [0] * 8
        assert task(check)() == 0"#;
    let cluster = start();
    cluster.task(0, "w", "mkdir -p d sets/a; touch sets/a/1.dat sets/a/2.dat").succeeds();
    on_two_mounts(&cluster, code);
}

#[test]
fn a_create_in_a_crowd_gets_the_answer_that_it_would_alone() {
    let cluster = start();
    let code = r#"
        import ctypes, itertools, resource
        libc, CREATE = ctypes.CDLL(None), os.O_CREAT | os.O_WRONLY
        libc.fopen.restype, libc.fclose.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
        os.mkdir("d"), os.mkdir("d/sub"), os.symlink("target", "d/link"), os.umask(0o027)
        with open("d/old", "w") as old: old.write("old")
        numbers = itertools.count()
        def crowded(call):
            for _ in range(3):
                other = threading.Thread(target=lambda: open(f"d/{next(numbers)}", "w").close())
                other.start(), other.join()
            return errno_of(call)
        def without_descriptors():
            limit = resource.prlimit(0, resource.RLIMIT_NOFILE)
            resource.prlimit(0, resource.RLIMIT_NOFILE, (0, limit[1]))
            try: os.open("d/never", CREATE)
            finally: resource.prlimit(0, resource.RLIMIT_NOFILE, limit)
        print(*map(crowded, [
            lambda: os.open("d/plain", CREATE, 0o775),
            lambda: os.open(os.path.abspath("d/read-only"), os.O_CREAT | os.O_RDWR | os.O_TRUNC, 0o444),
            lambda: libc.fclose(libc.fopen(b"d/stdio", b"w")),
            lambda: os.open("d/link", CREATE, 0o600),
            lambda: os.open("d/old", CREATE),
            lambda: os.open("d/sub", CREATE),
            lambda: os.open("d/slash/", CREATE),
            lambda: os.open("d/none/new", CREATE),
            lambda: os.open("d/old", CREATE | os.O_EXCL),
            without_descriptors]))
        print(errno_of(lambda: os.open("d/never", os.O_WRONLY)), os.path.exists("d/slash"), open("d/old").read())
        print(*("%o" % os.stat(f"d/{name}").st_mode for name in ["plain", "read-only", "stdio", "target"]))"#;
    let expected = "None None None None None EISDIR EISDIR ENOENT EEXIST EMFILE\n\
        ENOENT False old\n100750 100440 100640 100600\n";
    assert_eq!(cluster.task(0, "w", &python(code)).succeeds(), expected);
}
