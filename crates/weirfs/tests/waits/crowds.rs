//! Many calls in one folder. The kernel lets one in at a time, and each needs the log's answer.

use super::*;

/// Stands for a long queue of programs that are about to make folders, and so makes any others a crowd.
const COMPANY: &str = "
def company():
    os.getxattr('.', 'user.weir.mkdir2:never'), ready.wait(), time.sleep(600)
ready = threading.Barrier(17)
for _ in range(16): threading.Thread(target=company, daemon=True).start()
ready.wait(), time.sleep(0.6)";

#[test]
fn a_call_looks_once_for_locks_on_a_directory_that_is_open_many_times() {
    const HANDLES: u64 = 60;
    let cluster = small("", "1GiB").start();
    let reads = || -> u64 {
        let counts = std::fs::read_to_string(format!("/proc/{}/io", cluster.pid(0))).unwrap();
        counts.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse().unwrap()
    };
    cluster.task(0, "w", "mkdir d; touch d/f").succeeds();
    let before = reads();
    let list = format!("for each in [os.scandir('d') for _ in range({HANDLES})]: list(each)");
    python_task(&cluster, 0, "r", &list).succeeds();
    let reads = reads() - before;
    assert!(reads < 10 * HANDLES * HANDLES, "{reads} reads");
}

#[test]
fn inotify_hears_of_the_folders_that_a_few_threads_make() {
    let cluster = small("", "1GiB").start();
    let watch = "
import ctypes
libc, IN_CREATE = ctypes.CDLL(None), 0x100
libc.inotify_add_watch(events := libc.inotify_init1(os.O_NONBLOCK), b'.', IN_CREATE)
def make(thread):
    for n in range(10): os.mkdir(f'dir-{thread}-{n}')
makers = [threading.Thread(target=make, args=[thread]) for thread in range(16)]
for maker in makers: maker.start()
for maker in makers: maker.join()
print(os.read(events, 1 << 20).count(b'dir-'))";
    assert_eq!(python_task(&cluster, 0, "work", watch).succeeds(), "160\n");
}

#[test]
fn inotify_hears_of_a_folder_that_is_made_in_a_long_queue() {
    let cluster = small("", "1GiB").start();
    let watch = format!(
        "import ctypes
libc, IN_CREATE = ctypes.CDLL(None), 0x100
libc.inotify_add_watch(events := libc.inotify_init1(os.O_NONBLOCK), b'.', IN_CREATE)
os.mkdir('dir-alone')
{COMPANY}
os.mkdir('dir-queued'), os.stat('dir-queued')
print(os.read(events, 1 << 20).count(b'dir-'))"
    );
    assert_eq!(python_task(&cluster, 0, "work", &watch).succeeds(), "2\n");
}

#[test]
fn a_crowd_that_makes_and_enters_one_folder_keeps_it_and_is_heard_of_once() {
    let cluster = small("", "1GiB").start();
    let race = format!(
        "import ctypes
libc, IN_CREATE, CLONE_FS = ctypes.CDLL(None), 0x100, 0x200
libc.inotify_add_watch(events := libc.inotify_init1(os.O_NONBLOCK), b'.', IN_CREATE)
{COMPANY}
def enter(name):
    libc.unshare(CLONE_FS), os.chdir(top), os.makedirs(name, exist_ok=True), os.chdir(name)
    for _ in range(20): os.getcwd(), time.sleep(0.0002)
top = os.getcwd()
with __import__('concurrent.futures').futures.ThreadPoolExecutor(8) as pool:
    for n in range(50): list(pool.map(enter, [f'dir-{{n}}'] * 8))
print(os.read(events, 1 << 20).count(b'dir-'))"
    );
    assert_eq!(python_task(&cluster, 0, "work", &race).succeeds(), "50\n");
}

#[test]
fn a_queue_of_mkdirs_ends_within_five_seconds() {
    let cluster = small("", "1GiB").start();
    let crowd = "
threading.stack_size(1 << 18)
gate = threading.Barrier(3001)
def make(name): gate.wait(), os.mkdir(name)
makers = [threading.Thread(target=make, args=[str(n)], daemon=True) for n in range(3000)]
for maker in makers: maker.start()
gate.wait()
deadline = time.monotonic() + 5
for maker in makers: maker.join(max(0, deadline - time.monotonic()))
print(sum(maker.is_alive() for maker in makers), flush=True), input()";
    assert_eq!(python_task(&cluster, 0, "work", crowd).wait_for_output("\n"), "0\n");
}

/// After `prepare`, has eight threads make `call` with their `n` while the catalog cannot answer, and then
/// gives `check` a count of the calls that wait for it about paths that start with `path`.
fn held_up(prepare: &str, call: &str, path: &str, check: impl FnOnce(&dyn Fn() -> usize)) {
    // Nobody is retired, however long the pause turns out to be.
    let cluster = small("", "1GiB").arg("--timeout=120s").start();
    cluster.shell(0, "mkdir -p top/out").succeeds();
    let crowd = format!(
        "{prepare}
print('ready', flush=True), input()
gate = threading.Barrier(8)
def act(n): gate.wait(), {call}
with __import__('concurrent.futures').futures.ThreadPoolExecutor(8) as pool: list(pool.map(act, range(8)))"
    );
    let mut task = python_task(&cluster, 0, "work", &crowd);
    task.wait_for_output("ready");
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    task.send_line("");
    check(&|| {
        let waits = cluster.status().more["waits"].as_array().cloned().unwrap_or_default();
        waits.iter().filter(|wait| wait["path"].as_str().unwrap().starts_with(path)).count()
    });
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    task.succeeds();
}

#[test]
fn a_crowd_of_mkdirs_waits_for_the_log_together() {
    held_up(COMPANY, "os.mkdir(f'dir{n}')", "dir", |waiting| {
        wait_until("all to reach the server", || waiting() == 8);
    });
}

#[test]
fn a_crowd_of_creates_takes_its_first_look_together() {
    // Other threads keep the folder's name crowded. Unlike `stat`, `access` does not look inside.
    let prepare = "
def look():
    while True: os.access('top/out', 0), time.sleep(0.002)
for _ in range(2): threading.Thread(target=look, daemon=True).start()
os.access('top/out', 0)";
    held_up(prepare, "open(f'top/out/{n}', 'w').close()", "top/out", |waiting| {
        wait_until("several to reach the server", || waiting() > 1);
    });
}

#[test]
fn a_crowd_of_creates_in_the_working_directory_waits_outside_the_kernels_lock() {
    // No import may take the task's first look there.
    let prepare = "__import__('sys').path.remove(''), os.chdir('top/out')";
    held_up(prepare, "open(f'{n}', 'w').close()", "top/out/", |waiting| {
        wait_until("all to reach the server", || waiting() == 8);
    });
}

#[test]
fn a_crowd_of_streams_is_made_outside_the_kernels_lock() {
    let prepare = "import ctypes
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
def make(n):
    mode, access = [(b'w', os.O_WRONLY), (b'wb+e', os.O_RDWR)][n % 2]
    stream = ctypes.c_void_p(libc.fopen(b'%d' % n, mode))
    fd, F_GETFL = libc.fileno(stream), 3
    assert (libc.fcntl(fd, F_GETFL) & 3, os.get_inheritable(fd)) == (access, mode == b'w')
    libc.fputs(b'whole', stream), libc.fclose(stream)
    assert (open(str(n)).read(), os.stat(str(n)).st_mode & 0o777) == ('whole', 0o640)
__import__('sys').path.remove(''), os.umask(0o027), os.chdir('top/out')";
    held_up(prepare, "make(n)", "top/out/", |waiting| {
        wait_until("all to reach the server", || waiting() == 8);
    });
}

#[test]
fn a_crowd_of_renames_waits_for_the_log_together() {
    let prepare = "for n in range(8): os.symlink('anything', f'old{n}')";
    held_up(prepare, "os.rename(f'old{n}', f'new{n}')", "new", |waiting| {
        wait_until("the first to reach the server", || waiting() > 0);
        let answers = weir_testkit::Answers { right: 8, wrong: 1 };
        let all_wait = || (waiting() == answers.right).then_some(());
        weir_testkit::poll(std::time::Duration::from_millis(500), all_wait);
        weir_testkit::known_bug("slowed-node-queues-mkdirs", waiting(), answers);
    });
}

#[test]
fn a_mkdir_in_a_crowd_gets_the_answer_that_it_would_alone() {
    let rules = r#"directories = [{ path = "set", writer = "fill", commit = "exit" }]"#;
    let cluster = small(rules, "1GiB").start();
    let race = "
os.umask(0o027)
def make(name):
    try: os.mkdir(name, 0o775), os.write(1, f'{name} {os.stat(name).st_mode:o}\\n'.encode())
    except FileExistsError: os.stat(name)
print('ready', flush=True), input()
for n in range(50):
    makers = [threading.Thread(target=make, args=[f'dir{n}']) for _ in range(4)]
    for maker in makers: maker.start()
    for maker in makers: maker.join()";
    let mut racers =
        [0, 1].map(|node| python_task(&cluster, node, "work", &format!("{COMPANY}{race}")));
    racers.iter_mut().for_each(|racer| drop(racer.wait_for_output("ready")));
    racers.iter_mut().for_each(|racer| racer.send_line(""));
    let told = racers.map(Running::succeeds).concat();
    let mut winners = Vec::from_iter(told.lines().filter(|line| *line != "ready"));
    let mut expected = Vec::from_iter((0..50).map(|n| format!("dir{n} 40750")));
    winners.sort_unstable();
    expected.sort_unstable();
    assert_eq!(winners, expected);

    cluster.task(0, "fill", "mkdir set; echo > set/one").succeeds();
    cluster.weir(&["finish", "fill"]).succeeds();
    cluster.weir(&["wait", "set"]).succeeds();
    let late = format!("os.chdir('set'){COMPANY}\nos.mkdir('late')");
    python_task(&cluster, 1, "work", &late).fails_with("PermissionError");
}

#[test]
fn a_mkdir_that_never_reaches_the_kernel_gets_a_disks_answer() {
    let cluster = small("", "1GiB").start();
    let compare = "
def answer(path):
    try: os.mkdir(path)
    except OSError as error: return error.errno
def answers(top, start):
    os.makedirs(f'{top}/a/b'), os.chdir(top), open('a/file', 'w').close(), os.symlink('b', 'a/link')
    paths = 'a a/ a//b/ a/b/. a/file a/file/x a/link a/link/x a/link/x/y/z a/no/x/ a/no/./x//y no/x no/.. no/../a a/new a/new'
    return [answer(start + path) for path in paths.split()]
tops = [os.getcwd(), os.environ['SCRATCH']]
for here, there in [answers(f'{it}/1', '') for it in tops], [answers(f'{it}/2', f'{it}/2/') for it in tops]:
    assert here == there, (here, there)";
    python_task(&cluster, 0, "work", compare).succeeds();
}

#[test]
fn a_crowd_makes_its_directories_and_files_while_a_node_dies() {
    let cluster = small("", "1GiB").nodes(4).start();
    let crowd = |node: usize| {
        let script = format!(
            "os.umask(0o027)
def write(n):
    for scan in range(12):
        os.makedirs(f'raw/{{scan}}', exist_ok=True)
        with open(f'raw/{{scan}}/{node}-{{n}}', 'w') as file: print(file.name, file=file)
        if (scan, n) == (2, 0): print('under way', flush=True)
with __import__('concurrent.futures').futures.ThreadPoolExecutor(16) as pool: list(pool.map(write, range(16)))"
        );
        python_task(&cluster, node, "work", &script)
    };
    let mut crowds = [0, 1].map(crowd);
    crowds[0].wait_for_output("under way");
    cluster.kill(2);
    crowds.into_iter().for_each(|crowd| drop(crowd.succeeds()));
    let read = |line| cluster.task(3, "work", line).succeeds();
    let names = read("find raw -type f -perm 640 | sort");
    assert_eq!((names.lines().count(), read("cat raw/*/* | sort")), (2 * 16 * 12, names.clone()));
}

/// A signal's handler may run between an announcement and its `open`.
#[test]
fn a_thread_that_has_announced_a_create_still_waits_for_its_input() {
    let rules = r#"files = [{ path = "input", writer = "w", readers = ["r"] }]"#;
    let cluster = small(rules, "1GiB").start();
    let read = "
def announce():
    try: return os.getxattr('.', 'user.weir.create:644output') == b''
    except OSError: return False
while not announce(): (rival := threading.Thread(target=announce)).start(), rival.join()
print(open('input').read(), end='')";
    let mut reader = python_task(&cluster, 0, "r", read);
    wait_ended_or_waiting(&cluster, &mut reader, "input");
    cluster.task(1, "w", "echo sky > input").succeeds();
    assert_eq!(reader.succeeds(), "sky\n");
}

#[test]
fn a_create_that_ends_in_another_file_system_leaves_no_name_in_the_mount() {
    let cluster = small("", "1GiB").start();
    let write = "
import ctypes
libc, NEW_USERS_AND_MOUNTS = ctypes.CDLL(None), 0x10020000
os.mkdir('out'), open(os.environ['SCRATCH'] + '/log', 'w').close()
covered, MS_BIND = os.open('out', os.O_RDONLY), 0x1000
assert libc.unshare(NEW_USERS_AND_MOUNTS) == 0
assert libc.mount(os.environb[b'SCRATCH'], b'out', None, MS_BIND, None) == 0
def write(): open('out/log', 'w').close()
for _ in range(50):
    (rival := threading.Thread(target=write)).start(), rival.join(), time.sleep(0.01), write()
    assert libc.openat(covered, b'log', os.O_WRONLY) == -1";
    python_task(&cluster, 0, "work", write).succeeds();
}

#[test]
fn a_create_in_a_crowd_follows_a_link_that_has_just_taken_its_name() {
    let cluster = small("", "1GiB").start();
    // It does what the library would. The second announcement makes a crowd.
    let race = "
import errno, os, sys
from concurrent.futures import ThreadPoolExecutor
def announce(n):
    try: return os.getxattr('.', f'user.weir.create:644{n}') == b''
    except OSError as error: assert error.errno == errno.ENODATA
with ThreadPoolExecutor(1) as other:
    for n in range(100):
        other.submit(announce, 'never').result()
        if announce(n):
            link = other.submit(os.symlink, '/dev/null', f'{sys.argv[1]}/{n}')
            for _ in range(n % 20): os.stat('.')
            os.close(os.open(str(n), os.O_WRONLY | os.O_TRUNC))
            assert os.path.islink(str(n)) == (link.exception() is None)";
    std::fs::write(cluster.scratch().join("race.py"), race).unwrap();
    let line = format!("python3 $SCRATCH/race.py {}", cluster.mount(1).display());
    cluster.shell(0, &line).succeeds();
}
