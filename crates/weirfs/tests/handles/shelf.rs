//! Files that the library takes from its task's shelf behave as if the mount had opened them.

use weir_testkit::{Cluster, wait_until};

use crate::python::Python;
use crate::{WEIR, look, make};

const PIPELINE: &str = r#"
[steps.image]
sink = true

[[files]]
path = "cal/*/*.counted"
writer = "make"
readers = ["image"]
keep = "until-read"

[[files]]
path = "cal/*/*"
writer = "make"
readers = ["image"]
keep = { until = "images/{1}" }

[[files]]
path = "images/*"
writer = "image"
commit = "close"

[[directories]]
path = "cal/short"
writer = "make"
readers = ["image"]
commit = { files = 201, matching = "*" }
at_least = 200
deadline = "1s"

[[directories]]
path = "cal/*"
writer = "make"
readers = ["image"]
commit = { files = 200, matching = "*" }
"#;

/// `stock` returns once the holder has files 0 to 9, and one of the others has been taken. It marks the
/// holder's open files, so that `is_taken` can tell them from the mount's, and adds those that had no mark to `fresh`.
const TOOLS: &str = r#"
import ctypes, glob, time
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
def holders(folder):
    wanted = f"weir\0hold-files\0{os.environ['WEIR_MOUNT']}/{folder}\0".encode()
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            if get(path) == wanted: yield int(path.split("/")[2])
        except OSError: pass
fresh = set()
def mark(folder):
    for pid in holders(folder):
        try: numbers, holder = os.listdir(f"/proc/{pid}/fd"), os.pidfd_open(pid)
        except (FileNotFoundError, ProcessLookupError): continue
        for number in map(int, numbers):
            if number > 2 and (fd := libc.syscall(438, holder, number, 0)) >= 0:
                name = os.readlink(f"/proc/self/fd/{fd}")
                if folder in name and not is_taken(fd):
                    fresh.add(name), fcntl(fd, F_SETFL, os.O_NONBLOCK)
                os.close(fd)
                yield os.path.basename(name)
        os.close(holder)
def is_taken(fd): return bool(fcntl(fd, F_GETFL) & os.O_NONBLOCK)
spares = map(str, range(10, 200))
def take(opener):
    for pause, name in enumerate(spares):
        fd = opener(name)
        assert os.read(fd, 99) == f"chunk {name}".encode()
        if is_taken(fd): return name, fd
        os.close(fd)
        time.sleep(pause / 10)
def await_held(folder, names):
    until = time.monotonic() + 15
    while missing := set(map(str, names)) - set(mark(folder)):
        assert time.monotonic() < until, (len(missing), list(holders(folder)), missing)
        time.sleep(0.02)
def stock(folder):
    os.listdir(folder)
    for _ in range(30): get(f"{folder}/{next(spares)}")
    await_held(folder, [*range(10), *range(40, 200)])
    return take(lambda name: os.open(f"{folder}/{name}", O_RDONLY))
"#;

fn fill(folder: &str) -> String {
    format!(
        "mkdir -p images {folder}; for n in {{0..199}}; do printf \"chunk $n\" > {folder}/$n; done"
    )
}

fn start() -> Cluster {
    Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "0").start()
}

/// An imager on node 1, with one taken file as `name` and `fd`.
fn imager(cluster: &Cluster, folder: &str) -> Python {
    let mut task = Python::with(cluster, 1, "image", &["--task", "image", "--will-read", folder]);
    task.run(TOOLS).run(&format!("name, fd = stock('{folder}')"));
    task
}

fn stocked() -> (Cluster, Python) {
    let cluster = start();
    make(&cluster, &fill("cal/s"));
    let task = imager(&cluster, "cal/s");
    (cluster, task)
}

#[test]
fn a_taken_descriptor_is_the_mounts_own() {
    let (_cluster, mut task) = stocked();
    assert_eq!(task.ask("os.fstat(fd) == os.stat(f'cal/s/{name}')"), "True");
    assert_eq!(task.ask("os.getxattr(fd, 'user.weir.state')"), "committed");
    assert_eq!(task.ask("get(f'cal/s/{name}') == os.pread(fd, 99, 0)"), "True");
    assert_eq!(task.ask("os.get_inheritable(fd)"), "False");
    task.run("lowest = os.dup(0); os.close(lowest)");
    task.run("path = lambda name: os.path.abspath(f'cal/s/{name}').encode()");
    task.run("_, fd = take(lambda it: libc.fileno(ctypes.c_void_p(libc.fopen(path(it), b'rb'))))");
    assert_eq!(task.ask("fd == lowest, os.get_inheritable(fd)"), "(True, True)");
    task.run("os.chdir('cal/s'); _, fd = take(lambda name: os.open(name, O_RDONLY))");
    task.exit().succeeds();
}

/// The server does not hear of such a file's `close`, so a ring would outlive it.
#[test]
fn a_taken_file_gives_no_bytes_of_the_last_that_had_its_number() {
    let cluster = start();
    let chunk = "printf \"chunk $n\"";
    let padded = format!("{{ {chunk}; ((n > 9)) || printf %01000d 0 | tr 0 $n; }}");
    make(&cluster, &fill("cal/s").replace(chunk, &padded));
    let mut task = imager(&cluster, "cal/s");
    task.run("def band(fd, at): os.lseek(fd, at, 0); return {os.read(fd, 1) for _ in range(400)}, is_taken(fd), os.close(fd)");
    for n in 0..10 {
        let band = format!("band(os.open('cal/s/{n}', O_RDONLY), {})", 7 + n % 2 * 400);
        assert_eq!(task.ask(&band), format!("({{b'{n}'}}, True, None)"));
    }
    task.exit().succeeds();
}

#[test]
fn files_are_opened_while_their_reader_waits_for_the_directory() {
    let cluster = start();
    make(&cluster, &fill("cal/s").replace("0..199", "1..199"));
    let (mut task, mut watcher) =
        (Python::start(&cluster, 1, "image"), Python::start(&cluster, 1, "w"));
    task.send("all(get(f'cal/s/{it}') == f'chunk {it}'.encode() for it in os.listdir('cal/s'))");
    watcher.run(TOOLS).run("await_held('cal/s', range(1, 200))");
    make(&cluster, "printf 'chunk 0' > cal/s/0");
    assert_eq!(task.answer(), "True");
    task.exit().succeeds();
    watcher.run("while list(holders('cal/s')): time.sleep(0.02)");
}

#[test]
fn a_process_that_has_listed_the_directory_knows_the_shelf_before_its_first_open() {
    let (_cluster, mut task) = stocked();
    let child =
        "import os; os.listdir('cal/s'); exit('weir-shelf' not in open('/proc/self/maps').read())";
    task.run("import subprocess");
    assert_eq!(task.ask(&format!("subprocess.call([sys.executable, '-Ic', {child:?}])")), "0");
    assert_eq!(task.ask("libc.closedir(None)"), "-1");
    task.exit().succeeds();
}

/// Linux drops what a LOOKUP says if it forgets any other inode meanwhile, as it always does on a busy mount.
#[test]
fn a_file_that_was_opened_on_a_busy_mount_is_read_to_its_end_with_no_request() {
    let cluster = start();
    // Each of the holder's lookups makes the kernel forget the inode that the file's writer had.
    cluster.task(1, "make", &fill("cal/s").replace("0..199", "1..199")).succeeds();
    let mut last = cluster.task(0, "make", "exec 3> cal/s/0; echo; read -r");
    last.wait_for_output("\n");
    let [mut task, mut watcher] = ["image", "w"].map(|step| Python::start(&cluster, 1, step));
    task.send("os.listdir('cal/s')");
    watcher.run(TOOLS).run("await_held('cal/s', range(1, 200)); [pid] = holders('cal/s')");
    let is_idle = format!("get(it).startswith(b'{} 0x0 ')", libc::SYS_read);
    let threads =
        "set(glob.glob(f'/proc/{pid}/task/*/syscall')) - {f'/proc/{pid}/task/{pid}/syscall'}";
    watcher.run(&format!("while not all({is_idle} for it in {threads}): time.sleep(0.02)"));
    watcher.run("holder, numbers = os.pidfd_open(pid), map(int, os.listdir(f'/proc/{pid}/fd'))");
    watcher.run("fds = [libc.syscall(438, holder, it, 0) for it in numbers if it > 2]");
    cluster.pause(1);
    assert_eq!(watcher.ask("sum(os.read(fd, 99).startswith(b'chunk') for fd in fds)"), "199");
    cluster.resume(1);
}

#[test]
fn an_output_frees_the_files_that_were_taken_and_no_others() {
    let (cluster, mut task) = stocked();
    task.run("for it in spares: get(f'cal/s/{it}')\nput('images/s', b'image')");
    wait_until("the inputs to be freed", || {
        (10..200).all(|nth| std::fs::read(cluster.path(2, format!("cal/s/{nth}"))).is_err())
    });
    task.exit().succeeds();
    assert_eq!(look(&cluster, "cat cal/s/{0..9} | wc -c"), "70\n");
}

#[test]
fn a_file_whose_reads_are_counted_is_not_opened_ahead() {
    let cluster = start();
    make(&cluster, &format!("{}; echo x > cal/s/a.counted", fill("cal/s")));
    let mut task = imager(&cluster, "cal/s");
    assert_eq!(
        task.ask("'a.counted' in set(mark('cal/s')), len(get('cal/s/a.counted'))"),
        "(False, 2)"
    );
    task.exit().succeeds();
    wait_until("it to be freed", || std::fs::read(cluster.path(2, "cal/s/a.counted")).is_err());
}

#[test]
fn a_task_sees_its_own_changes() {
    let (_cluster, mut task) = stocked();
    assert_eq!(task.ask("os.unlink('cal/s/0') or get('cal/s/0')"), "ENOENT");
    assert_eq!(task.ask("os.rename('cal/s/1', 'cal/s/2') or get('cal/s/2')"), "chunk 1");
    assert_eq!(task.ask("put(f'cal/s/{name}', b'new') or os.pread(fd, 9, 0)"), "new");
    assert_eq!(task.ask("put('cal/s/3', b'new') or get('cal/s/3')"), "new");
    task.exit().succeeds();
}

#[test]
fn a_change_elsewhere_that_stat_has_shown_is_not_undone_by_an_open() {
    let (cluster, mut task) = stocked();
    make(&cluster, "printf new > cal/s/0");
    task.run("while os.stat('cal/s/0').st_size != 3: pass");
    assert_eq!(task.ask("get('cal/s/0')"), "new");
    task.run("old = os.stat('cal/s').st_ino");
    make(&cluster, "mv cal/s cal/t; mkdir cal/s; printf other > cal/s/1");
    wait_until("the new folder", || {
        std::fs::metadata(cluster.path(1, "cal/s/1")).is_ok_and(|it| it.len() == 5)
    });
    assert_eq!(task.ask("get('cal/s/1')"), "other");
    task.exit().succeeds();
}

#[test]
fn a_file_that_has_failed_since_fails_its_reader() {
    let (cluster, mut task) = stocked();
    cluster.task(0, "make", "printf half > cal/s/0; exit 1").fails();
    cluster.wait_state(1, "cal/s/0", "failed");
    assert_eq!(task.ask("get('cal/s/0')"), "EIO");
    task.exit().fails();
}

#[test]
fn a_short_directory_marks_its_reader_and_keeps_its_members() {
    let cluster = start();
    make(&cluster, &fill("cal/short"));
    let mut task = imager(&cluster, "cal/short");
    make(&cluster, "printf late > cal/short/late");
    cluster.wait_state(1, "cal/short/late", "committed");
    assert_eq!(task.ask("get('cal/short/late')"), "ENOENT");
    task.run("put('images/short', b'image')");
    task.exit().succeeds();
    look(&cluster, "python3 -c \"import os; os.getxattr('images/short', 'user.weir.incomplete')\"");
}

#[test]
fn a_lock_on_a_taken_file_holds_between_nodes_and_ends_with_its_close() {
    let (cluster, mut task) = stocked();
    let name = task.run("flock(fd, LOCK_EX)").ask("name");
    assert_eq!(task.ask("list(holders('cal/s'))"), "[]");
    let mut rival = Python::start(&cluster, 2, "look");
    rival.run(&format!("fd = os.open('cal/s/{name}', O_RDONLY)"));
    assert_eq!(rival.ask("flock(fd, LOCK_EX | LOCK_NB)"), "EAGAIN");
    task.run("os.close(fd)");
    rival.run("flock(fd, LOCK_EX)");
}

#[test]
fn a_directory_lock_that_the_library_has_not_seen_is_refused_though_the_file_is_on_the_shelf() {
    let (_cluster, mut task) = stocked();
    task.run("folder = os.open('cal/s', O_RDONLY)");
    assert_eq!(task.ask(&format!("libc.syscall({}, folder, LOCK_EX)", libc::SYS_flock)), "0");
    assert_eq!(task.ask("get('cal/s/0')"), "ENOLCK");
    task.exit().fails();
}

#[test]
fn a_writers_older_handle_follows_a_file_that_is_on_another_tasks_shelf() {
    for (change, bytes) in [("os.truncate('cal/s/0', 2)", "ch"), ("os.write(out, b'T')", "Thunk 0")]
    {
        let cluster = start();
        make(&cluster, &fill("cal/s"));
        let mut writer = Python::start(&cluster, 1, "image");
        writer.run("old = os.open('cal/s/0', O_RDONLY); out = os.open('cal/s/0', os.O_WRONLY)");
        let _task = imager(&cluster, "cal/s");
        assert_eq!(writer.run(&format!("_ = {change}")).ask("os.pread(old, 99, 0)"), bytes);
        writer.exit().succeeds();
    }
}

#[test]
fn a_task_that_has_been_fenced_opens_nothing_more() {
    let (cluster, mut task) = stocked();
    task.run("import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN)");
    Python::with(&cluster, 2, "image", &["--task", "image"]).exit().succeeds();
    assert_eq!(task.ask("get('cal/s/0')"), "ENOTCONN");
    task.exit().fails();
}

#[test]
fn nothing_is_taken_once_a_paused_servers_lease_has_lapsed() {
    let (cluster, mut task) = stocked();
    let mut locker = Python::start(&cluster, 1, "w");
    locker.run("flock(os.open('cal/s/199', O_RDONLY), LOCK_EX)");
    cluster.pause(1);
    // It gets the lock once the node has been retired.
    make(&cluster, "flock cal/s/199 true; printf new > cal/s/0");
    task.send("get('cal/s/0')");
    task.assert_blocked();
    cluster.resume(1);
    assert_eq!(task.answer(), "ENOTCONN");
}

#[test]
fn a_shelf_is_filled_again_after_its_nodes_views_have_lapsed() {
    let cluster = start();
    make(&cluster, &fill("cal/s").replace("0..199", "1..199"));
    let mut last = cluster.task(0, "make", "exec 3> cal/s/0; echo; read -r");
    last.wait_for_output("\n");
    let [mut task, mut watcher] = ["image", "w"].map(|step| Python::start(&cluster, 1, step));
    task.run(TOOLS).send("os.listdir('cal/s'); take(lambda it: os.open(f'cal/s/{it}', O_RDONLY))");
    watcher.run(TOOLS).run("await_held('cal/s', range(1, 200)); fresh.clear()");
    // Longer than a view is trusted without its leader's word.
    (0..3).for_each(|node| cluster.pause(node));
    std::thread::sleep(std::time::Duration::from_millis(3100));
    (0..3).for_each(|node| cluster.resume(node));
    watcher.run("while not fresh: list(mark('cal/s')); time.sleep(0.02)");
    make(&cluster, "printf new > cal/s/1");
    watcher.send("while True: list(mark('cal/s')); time.sleep(0.02)");
    last.send_line("");
    last.succeeds();
    assert_eq!(task.answer(), "None");
    assert_eq!(task.ask("get('cal/s/1')"), "new");
    task.exit().succeeds();
}

#[test]
fn a_holder_ends_with_its_server() {
    let (cluster, _task) = stocked();
    let mut watcher = Python::start(&cluster, 2, "w");
    watcher.run(TOOLS).run(&format!("os.environ['WEIR_MOUNT'] = {:?}", cluster.mount(1)));
    assert_eq!(watcher.ask("len(list(holders('cal/s')))"), "1");
    cluster.kill(1);
    watcher.run("while list(holders('cal/s')): time.sleep(0.02)");
}

#[test]
fn a_holder_that_is_killed_or_stopped_costs_only_time() {
    for signal in ["SIGKILL", "SIGSTOP"] {
        let (_cluster, mut task) = stocked();
        task.run(&format!(
            "import signal\nfor pid in holders('cal/s'): os.kill(pid, signal.{signal})"
        ));
        let all = "all(get(f'cal/s/{it}') == f'chunk {it}'.encode() for it in range(200))";
        assert_eq!(task.ask(all), "True");
        task.run("flock(fd, LOCK_EX)");
        task.exit().succeeds();
    }
}

mod old_kernels {
    use super::*;

    /// On an emulated processor a session may lapse, and the next listing begins another. A file that the mount has
    /// opened stays off the shelf for the rest of its session, so one that has none of `names` left is ended.
    const TAKE_IN_THE_END: &str = r#"
import contextlib
def take_in_the_end(opener, names):
    names = set(map(str, names))
    untried = set(names)
    while True:
        os.listdir("cal/s")
        for it in range(180, 200): get(f"cal/s/{it}")
        for name in set(mark("cal/s")) & names:
            fd = opener(name)
            assert os.read(fd, 99) == f"chunk {name}".encode()
            if is_taken(fd): return name, fd
            os.close(fd), untried.discard(name)
        if not untried:
            for pid in holders("cal/s"):
                with contextlib.suppress(ProcessLookupError): os.kill(pid, 9)
            untried = set(names)
        time.sleep(0.2)
path = lambda it: os.path.abspath(f"cal/s/{it}").encode()
taken = dict([
    take_in_the_end(lambda it: os.open(f"cal/s/{it}", O_RDONLY), range(10, 90)),
    take_in_the_end(lambda it: libc.fileno(ctypes.c_void_p(libc.fopen(path(it), b"rb"))), range(90, 180)),
])
"#;

    /// Under Yama, an ordinary user's task may copy only from a holder that has allowed it.
    #[test]
    fn an_ordinary_user_takes_files_and_they_are_freed() {
        let cluster = start();
        make(&cluster, &fill("cal/s"));
        let mut task = Python::start(&cluster, 0, "image");
        task.run(TOOLS).run(TAKE_IN_THE_END);
        let are_same = "[os.fstat(fd) == os.stat(path(name)) for name, fd in taken.items()]";
        assert_eq!(task.ask(are_same), "[True, True]");
        for name in task.run("put('images/s', b'image')").ask("' '.join(taken)").split(' ') {
            let path = cluster.path(2, format!("cal/s/{name}"));
            wait_until("it to be freed", || std::fs::read(&path).is_err());
        }
        task.exit().succeeds();
        assert_eq!(look(&cluster, "cat cal/s/1"), "chunk 1");
    }
}
