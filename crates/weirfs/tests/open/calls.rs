//! File calls that do not do what they do on a disk.

use crate::*;

#[test]
fn a_watch_on_a_file_hears_of_an_append_on_its_node() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo line >log").succeeds();
    let found = answer(python_task(
        &cluster,
        0,
        "watch",
        "import ctypes, select
libc, IN_MODIFY = ctypes.CDLL(None), 2
events = libc.inotify_init(); assert libc.inotify_add_watch(events, b'log', IN_MODIFY) > 0
with open('log', 'a') as log: log.write('more')
print(len(select.select([events], [], [], 0)[0]))",
    ));
    let answers = Answers { right: "1", wrong: "0" };
    known_bug("inotify-misses-changes-on-its-own-node", &*found, answers);
}

#[test]
fn the_path_of_an_open_file_outlasts_a_look_at_it() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo data >table").succeeds();
    let found = answer(cluster.task(
        0,
        "edit",
        r#"exec 3<>table; test -e table; basename "$(readlink /proc/self/fd/3)""#,
    ));
    let answers = Answers { right: "table", wrong: "table (deleted)" };
    known_bug("open-file-is-said-to-be-deleted", &*found, answers);
}

#[test]
fn the_position_after_an_append_to_anothers_growing_file_is_its_end() {
    let cluster = Cluster::start(WEIR, "");
    let _first =
        paused(cluster.task(0, "observe", "exec 3>>log; echo one >&3; echo paused; read -r"));
    let append = r#"fd = os.open("log", os.O_RDWR | os.O_APPEND); os.write(fd, b"more")
print(min(os.lseek(fd, 0, os.SEEK_CUR), 1 << 61)); os.close(fd)"#;
    let found = answer(cluster.shell(0, &python(append)));
    let answers = Answers { right: "8", wrong: "2305843009213693952" };
    known_bug("position-is-the-stand-in-size", &*found, answers);
}

#[test]
fn a_write_from_a_bad_buffer_gives_an_error() {
    let cluster = Cluster::start(WEIR, "");
    let found = answer(python_task(
        &cluster,
        0,
        "w",
        "import ctypes
libc = ctypes.CDLL(None)
if not (child := os.fork()):
    fd = os.open('a', os.O_WRONLY | os.O_CREAT)
    for _ in range(20):
        for _ in range(1000): os.write(fd, b'x')
        assert libc.write(fd, 8, 100) == -1
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True); os.remove('a')",
    ));
    let answers = Answers { right: Some("0"), wrong: Some("-11") };
    known_bug("exit-beside-writing-thread-leaves-zeros", found.split(' ').next(), answers);
}

#[test]
fn an_error_in_one_page_of_read_ahead_fails_no_task() {
    let cluster = Cluster::builder(WEIR, "").nodes(5).start();
    cluster.task(0, "w", "head -c 20M /dev/zero > a").succeeds();
    let listing = cluster.weir(&["ls", "a"]).succeeds();
    let holds = |&node: &usize| listing.split([' ', ',', '\n']).any(|it| it == cluster.name(node));
    let (holders, others): (Vec<_>, Vec<_>) = (0..5).partition(holds);
    let code = "fd = os.open('a', os.O_RDONLY); os.read(fd, 1); input('paused')
os.posix_fadvise(fd, 15 << 20, 1, os.POSIX_FADV_WILLNEED); input()";
    let mut reader = paused(python_task(&cluster, others[0], "r", code));
    cluster.kill_together(&holders);
    cluster.wait_status("a lost file", |status| status.files.more["lost"] != 0);
    reader.send_line("");
    wait_until("the error", || cluster.weir(&["why", "a"]).stdout.contains("got EIO"));
    known_error("read-ahead-fails-a-task", &resumed(reader).wait(), "was given an error for a");
}

#[test]
fn a_waiting_program_can_be_killed_while_its_server_has_no_descriptor() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', writer = 'w', readers = ['r'] }]");
    let mut reader = cluster.task(0, "r", "echo $$; exec cat a");
    let pid = reader.wait_for_output("\n").trim().to_owned();
    wait_ended_or_waiting(&cluster, &mut reader, "a");
    let limit = |most| format!("prlimit --pid={} --nofile={most}:", cluster.pid(0));
    script(&cluster, &format!("{}; kill -9 {pid}", limit(3))).succeeds();
    let has_died = || !std::path::Path::new(&format!("/proc/{pid}")).exists();
    known_hang("timer-ends-wait-when-short-of-descriptors", has_died);
    script(&cluster, &limit(1024)).succeeds();
}

#[test]
fn a_reader_fails_if_an_operator_removes_the_folder_that_it_stands_in() {
    let rules = "files = [{ path = 'raw/*.vis', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw").succeeds();
    let reader = paused(cluster.task(0, "r", &format!("cd raw; {PAUSE}; cat a.vis || true")));
    cluster.shell(0, "rmdir raw").succeeds();
    cluster.task(0, "w", "mkdir raw; echo sky >raw/a.vis").succeeds();
    let answers = Answers { right: false, wrong: true };
    let has_succeeded = resumed(reader).wait().status.success();
    known_bug("removed-working-folder-gives-a-reader-enoent-and-0", has_succeeded, answers);
}

#[test]
fn a_waiting_stat_gives_no_size_while_its_folders_path_is_vacant() {
    let rules = "files = [{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }]
        steps.w.tasks = 1";
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("mkdir -p raw/1; echo 1 >raw/1/a.vis; {PAUSE}; mv raw/1 old");
    let writer = paused(cluster.task(0, "w", &line));
    let mut reader = cluster.task(1, "r", "stat -c %s raw/1/a.vis || true");
    wait_ended_or_waiting(&cluster, &mut reader, "raw/1/a.vis");
    resumed(writer).succeeds();
    let answers = Answers { right: "", wrong: "2" };
    let size = reader.wait().stdout;
    known_bug("waiting-stat-gives-the-size-of-a-folder-set-aside", size.trim(), answers);
}

#[test]
fn perls_test_for_text_keeps_the_true_size_of_a_stream() {
    let rules = "files = [{ path = 'list', stream = true, writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    let writer = paused(cluster.task(0, "w", &format!("seq 10000 >list; {PAUSE}")));
    let mut reader = cluster.task(1, "r", r#"perl -e 'print -s _ if -T "list"'"#);
    wait_ended_or_waiting(&cluster, &mut reader, "list");
    resumed(writer).succeeds();
    let answers = Answers { right: "48894", wrong: "4611686020574867456" };
    known_bug("perl-file-test-gets-the-stand-in-size", &*answer(reader), answers);
}

#[test]
fn a_child_copies_a_file_that_its_parent_has_open_outside_a_task() {
    let cluster = Cluster::start(WEIR, "");
    let code = r#"import subprocess
lock = os.open("table.lock", os.O_RDWR | os.O_CREAT); os.write(lock, b"rows"); print("paused")
subprocess.run(["cp", "table.lock", "copy"], check=True)"#;
    let mut parent = paused(cluster.shell(0, &python(code)));
    wait_ended_or_waiting(&cluster, &mut parent, "table.lock");
    known_hang("casacore-deep-copy-hangs-outside-a-task", || !parent.is_running());
}

#[test]
fn a_waiting_stat_of_a_published_file_does_not_wait_for_the_next_scan() {
    let rules = "files = [{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    // All run on one node, so each sees at once what the others have done.
    let scan = |line: &str| paused(cluster.task(0, "w", line));
    let publish = "mv raw/now raw/1; echo published; read -r";
    let mut first = scan(&format!("mkdir -p raw/now; echo 1 >raw/now/a.vis; {PAUSE}; {publish}"));
    let look = format!("cd raw/now; {PAUSE}; env -C $WEIR_MOUNT stat -c %s raw/1/a.vis; true");
    let reader = paused(cluster.task(0, "r", &look));
    first.send_line("");
    first.wait_for_output("published");
    let next = scan(&format!("mkdir raw/now; echo 22 >raw/now/a.vis; {PAUSE}"));
    let mut reader = resumed(reader);
    let mut awaits_size_of = |path: &str| {
        wait_until("the reader to end or to wait", || {
            let waits = cluster.status().more["waits"].as_array().cloned().unwrap_or_default();
            !reader.is_running() || waits.iter().any(|it| it["for"] == "size" && it["path"] == path)
        });
        reader.is_running()
    };
    assert!(awaits_size_of("raw/1/a.vis"));
    finish(first);
    let waits_on = awaits_size_of("raw/now/a.vis");
    finish(next);
    assert_eq!(answer(reader), "2");
    let answers = Answers { right: false, wrong: true };
    known_bug("waiting-stat-gives-the-size-of-a-folder-set-aside", waits_on, answers);
}
