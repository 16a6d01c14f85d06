//! A file that its program closes on the way out from an error is not whole.

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "*.close", writer = "w", readers = ["r"], commit = "close" },
    { path = "*.default", writer = "w", readers = ["r"] },
]
"#;

/// Has `line` write half of `path` and fail, while a reader waits.
fn half_is_not_read(cluster: &Cluster, is_task: bool, path: &str, line: &str) {
    let line = format!("export F={path}; {line}");
    let mut writer = if is_task { cluster.task(0, "w", &line) } else { cluster.shell(0, &line) };
    writer.wait_for_output("\n");
    let mut reader = cluster.task(1, "r", &format!("cat {path}"));
    reader.assert_blocked();
    writer.send_line("");
    writer.fails();
    reader.fails_with(EIO);
}

#[test]
fn a_python_exception_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let half = r#"file.write("half"); print(); input()"#;
    let ways = [
        format!(r#"with open(os.environ["F"], "w") as file: {half}; raise ValueError"#),
        format!(r#"with open(os.environ["F"], "w") as file: {half}; os.kill(os.getpid(), 2)"#),
        format!(r#"file = open(os.environ["F"], "w"); {half}; raise ValueError"#),
    ];
    std::thread::scope(|scope| {
        for (number, way) in ways.iter().enumerate() {
            let signals = "import signal; signal.signal(2, signal.default_int_handler)";
            let (cluster, line) = (&cluster, python(&format!("{signals}\n{way}")));
            scope.spawn(move || {
                for (is_task, end) in
                    [(true, "close"), (true, "unruled"), (false, "default"), (false, "outside")]
                {
                    half_is_not_read(cluster, is_task, &format!("{number}.{end}"), &line);
                }
            });
        }
    });
}

#[test]
fn a_file_that_python_drops_on_its_way_out_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let ways = [
        r#"file = open(sys.argv[1], "w"); file.write("half"); raise ValueError"#,
        r#"def save(): file = open(sys.argv[1], "w"); file.write("half"); sys.exit("bad")
save()"#,
        r#"import pickle; pickle.dump([bytes(200000), lambda: 0], open(sys.argv[1], "wb"))"#,
        r#"open(sys.argv[1], "w").writelines(["half", None])"#,
        r#"import gzip; file = gzip.open(sys.argv[1], "wb"); file.write(b"half"); raise ValueError"#,
        r#"import zipfile; file = zipfile.ZipFile(sys.argv[1], "w"); raise ValueError"#,
        r#"open(sys.argv[1], "wb", 0).writelines([b"half", None])"#,
    ];
    for (number, way) in ways.iter().enumerate() {
        for handler in ["default_int_handler", "SIG_IGN"] {
            let code = format!("import signal; signal.signal(2, signal.{handler})\n{way}");
            let path = format!("{number}-{handler}.close");
            cluster.task(0, "w", &format!("{} {path}", python(&code))).fails();
            cluster.task(1, "r", &format!("cat {path}")).fails_with(EIO);
        }
    }
}

#[test]
fn a_file_that_python_drops_commits_when_the_program_goes_on() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"open("a.close", "w").write("whole"); input(); raise ValueError"#;
    let mut writer = cluster.task(0, "w", &python(code));
    assert_eq!(cluster.task(1, "r", "cat a.close").succeeds(), "whole");
    writer.send_line("");
    writer.fails_with("ValueError");
}

#[test]
fn a_file_that_python_drops_commits_though_the_program_only_naps() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import time; open("a.close", "w").write("whole")
for _ in range(1500): time.sleep(0.002)
os._exit(1)"#;
    cluster.task(0, "w", &python(code)).fails();
    assert_eq!(cluster.task(1, "r", "cat a.close").succeeds(), "whole");
}

#[test]
fn a_compressed_file_that_python_drops_for_an_exception_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for module in ["gzip", "bz2", "lzma"] {
        let code = format!(
            r#"import {module}, pickle; pickle.dump([bytes(200000), lambda: 0], {module}.open("{module}.close", "wb"))"#
        );
        cluster.task(0, "w", &python(&code)).fails();
        cluster.task(1, "r", &format!("cat {module}.close")).fails_with(EIO);
    }
}

#[test]
fn a_compressed_file_that_is_closed_on_purpose_commits_whatever_follows() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import gzip, signal; signal.signal(2, signal.default_int_handler)
gzip.open("/dev/null", "wb").write(b"dropped")
with gzip.open("a.close", "wb") as file: file.write(b"a")
gzip.open("/dev/null", "wb").write(b"dropped")
file = gzip.open("b.close", "wb"); file.write(b"b"); file.close(); raise ValueError"#;
    cluster.task(0, "w", &python(code)).fails();
    assert_eq!(cluster.task(1, "r", "gzip -dc < a.close; gzip -dc < b.close").succeeds(), "ab");
}

/// Ways to run `save(name)` in another process, which passes any exception on.
const POOLS: [&str; 3] = [
    "with futures.ProcessPoolExecutor(1) as pool: list(pool.map(save, [name]))",
    "with futures.ProcessPoolExecutor(1) as pool: pool.submit(save, name).result()",
    "pool = multiprocessing.Pool(1); job = pool.apply_async(save, [name]); pool.close(); pool.join(); job.get()",
];

fn pooled(job: &str, pool: &str, name: &str) -> String {
    python(&format!(
        "import concurrent.futures as futures, gzip, multiprocessing\nname = sys.argv[1]\ndef save(name):\n {job}\n{pool}"
    )) + " "
        + name
}

#[test]
fn a_job_that_fails_in_any_way_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let left_open = r#"file = open(name, "w"); file.write("half"); 1 / 0"#;
    let wrapped = r#"file = gzip.open(name, "wb"); file.write(b"half"); 1 / 0"#;
    let stopped = r#"with open(name, "w") as file: file.write("half"); next(iter([]))"#;
    let exited = r#"with open(name, "w") as file: file.write("half"); sys.exit("bad")"#;
    let cases = [left_open, wrapped, stopped].map(|job| POOLS.map(|pool| (job, pool)));
    for (number, (job, pool)) in cases.concat().into_iter().chain([(exited, POOLS[1])]).enumerate()
    {
        cluster.task(0, "w", &pooled(job, pool, &format!("{number}.close"))).fails();
        let read = cluster.task(1, "r", &format!("cat {number}.close > /dev/null")).wait();
        assert!(read.stderr.contains(EIO), "{job}\n{pool}");
    }
}

#[test]
#[ignore = "takes 11 minutes"]
fn no_timer_commits_a_failed_jobs_file() {
    let long = std::time::Duration::from_secs(650);
    let cluster = Cluster::builder(WEIR, PIPELINE).lifetime(2 * long).start();
    let job = r#"with open(name, "w") as file: file.write("half"); 1 / 0"#;
    let pool = "pool = multiprocessing.Pool(1); job = pool.apply_async(save, [name]); job.wait()
print(); input(); job.get()";
    let mut owner = started(&cluster, 0, "w", &pooled(job, pool, "a.close"));
    std::thread::sleep(long);
    owner.send_line("");
    owner.fails();
    cluster.task(1, "r", "cat a.close").fails_with(EIO);
}

#[test]
fn a_task_that_the_owner_waits_for_reads_a_kept_file_but_takes_up_no_other() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let job = r#"try:
  with open(name, "w") as file: file.write("text"); next(iter([]))
 except StopIteration: assert name == "good.close""#;
    let pool = r#"import subprocess; pool = multiprocessing.Pool(1)
jobs = [pool.apply_async(save, [it]) for it in (name, "bad.close")]; [job.wait() for job in jobs]; print(); input()
subprocess.run("$WEIR run --step r --node n2 -- sh -c \"cat \\$WEIR_MOUNT/good.close\"", shell=True, check=True)
jobs[1].get()"#;
    let mut owner = started(&cluster, 0, "w", &pooled(job, pool, "good.close"));
    let mut early = cluster.task(2, "r", "cat bad.close");
    wait_ended_or_waiting(&cluster, &mut early, "bad.close");
    owner.send_line("");
    owner.wait_for_output("text");
    owner.fails_with("AssertionError");
    early.fails_with(EIO);
}

#[test]
fn a_job_that_catches_its_exception_commits_while_its_pools_owner_runs() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let job = r#"try:
  with open(name, "w") as file: file.write("whole"); next(iter([]))
 except StopIteration: pass"#;
    let pool = "pool = multiprocessing.Pool(1); pool.apply(save, [name]); print(); input()";
    let owner = started(&cluster, 0, "w", &pooled(job, pool, "a.close"));
    let mut reader = cluster.task(1, "r", "cat a.close");
    let has_ended = || (!reader.is_running()).then_some(());
    let ended = weir_testkit::poll(std::time::Duration::from_secs(15), has_ended);
    let bug = "pool-jobs-caught-stopiteration-holds-a-good-file";
    weir_testkit::known_bug(bug, ended, weir_testkit::Answers { right: Some(()), wrong: None });
    finish(owner);
    assert_eq!(reader.succeeds(), "whole");
}

#[test]
fn a_job_that_ends_well_commits_while_its_pools_owner_runs() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let dropped = r#"file = open(name, "w"); file.write("whole")
 try: 1 / 0
 except ZeroDivisionError: pass"#;
    let tried_again = r#"for text in [None, "whole"]:
  try:
   with open(name, "w") as file: file.write("part"); file.seek(0); file.write(text)
  except TypeError: pass"#;
    let cases = [dropped, tried_again].map(|job| POOLS.map(|pool| (job, pool)));
    for (number, (job, pool)) in cases.concat().into_iter().enumerate() {
        let name = format!("{number}.close");
        let mut owner =
            cluster.task(0, "w", &pooled(job, &format!("{pool}\ninput(); 1 / 0"), &name));
        assert_eq!(cluster.task(1, "r", &format!("cat {name}")).succeeds(), "whole");
        owner.send_line("");
        owner.fails();
    }
}

#[test]
fn an_exception_in_a_pools_worker_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for kind in ["Thread", "Process"] {
        let code = format!(
            r#"import concurrent.futures as futures
def save(name):
    with open(name, "w") as file: file.write("half"); raise ValueError
with futures.{kind}PoolExecutor(1) as pool: list(pool.map(save, sys.argv[1:]))"#
        );
        cluster.shell(0, &format!("{} {kind}", python(&code))).fails_with("ValueError");
        cluster.task(1, "r", &format!("cat {kind}")).fails_with(EIO);
    }
}

/// A thread's stack is mapped just below Python's newest objects, so this also comes about by chance.
#[test]
fn an_exception_that_lies_just_above_its_threads_stack_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import ctypes as c, signal; signal.signal(2, signal.default_int_handler)
libc, size, M_MMAP_THRESHOLD = c.CDLL(None), 1 << 18, -3
libc.mallopt(M_MMAP_THRESHOLD, 4 * size)
class Large(Exception): __slots__ = [f"s{n}" for n in range(4000)]
pairs = [(c.create_string_buffer(size), Large()) for _ in range(100)]
stack, error = next(it for it in pairs if 0 < id(it[1]) - c.addressof(it[0]) - size < 256)
@c.CFUNCTYPE(None)
def save():
    with open("a.close", "w") as file: file.write("half"); raise error
options, thread = c.create_string_buffer(128), c.c_ulong()
libc.pthread_attr_init(options); libc.pthread_attr_setstack(options, stack, c.c_size_t(size))
assert libc.pthread_create(c.byref(thread), options, save, None) == 0
libc.pthread_join(thread, None); sys.exit("joined")"#;
    cluster.task(0, "w", &python(code)).fails_with("joined");
    cluster.task(1, "r", "cat a.close").fails_with(EIO);
}

#[test]
fn an_exception_that_leaves_an_async_with_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import asyncio
class Output:
    async def __aenter__(self): self.file = open("a", "w"); return self.file
    async def __aexit__(self, *exception): self.file.close()
async def save():
    async with Output() as file: file.write("half"); raise ValueError
asyncio.run(save())"#;
    let signals = "import signal; signal.signal(2, signal.default_int_handler)";
    cluster.shell(0, &python(&format!("{signals}\n{code}"))).fails_with("ValueError");
    cluster.task(1, "r", "cat a").fails_with(EIO);
}

#[test]
fn an_exception_in_a_fork_servers_worker_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing
with multiprocessing.get_context("forkserver").Pool(1) as pool:
    pool.apply(exec, ["with open(name, name[0]) as file: file.write(name); 1 / 0", dict(name="w")])"#;
    cluster.shell(0, &python(code)).fails_with("ZeroDivisionError");
    cluster.task(1, "r", "cat w").fails_with(EIO);
}

#[test]
fn so_it_is_with_the_fork_servers_command_line_of_python_3_14() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing, multiprocessing.util as util
spawn = util.spawnv_passfds
def newer(path, words, fds): return spawn(path, [*words[:-1], "import sys; " + words[-1]], fds)
util.spawnv_passfds = newer
with multiprocessing.get_context("forkserver").Pool(1) as pool:
    job = pool.apply_async(exec, ["with open(name, name[0]) as file: file.write(name); 1 / 0", dict(name="w")])
    pool.close(); pool.join(); job.get()"#;
    cluster.shell(0, &python(code)).fails_with("ZeroDivisionError");
    cluster.task(1, "r", "cat w").fails_with(EIO);
}

#[test]
fn an_exception_that_a_slow_job_holds_back_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writers = ["Thread", "Process"].map(|kind| {
        let code = format!(
            r#"import concurrent.futures as futures, time
def save(name):
    if not name: return time.sleep(13)
    with open(name, "w") as file: file.write("half"); raise ValueError
with futures.{kind}PoolExecutor(2) as pool: list(pool.map(save, ["", sys.argv[1]]))"#
        );
        (kind, cluster.shell(0, &format!("{} {kind}", python(&code))))
    });
    for (kind, writer) in writers {
        writer.fails_with("ValueError");
        cluster.task(1, "r", &format!("cat {kind}")).fails_with(EIO);
    }
}

#[test]
fn a_file_that_is_saved_while_an_exception_is_handled_commits() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import signal; signal.signal(2, signal.default_int_handler)
try:
    with open("/dev/null"): int("bad")
except ValueError:
    with open("a.close", "w") as file: file.write("whole")
    sys.exit(1)"#;
    cluster.task(0, "w", &python(code)).fails();
    assert_eq!(cluster.task(1, "r", "cat a.close").succeeds(), "whole");
}

#[test]
fn an_hdf5_file_fails_for_its_own_exception_and_not_for_another_files() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import h5py, signal; signal.signal(2, signal.default_int_handler)
try:
    with open("/dev/null"): int("bad")
except ValueError:
    with h5py.File("a.close", "w") as file: file["gain"] = 1
    with h5py.File("b.close", "w") as file: file["gain"] = 1; raise"#;
    cluster.task(0, "w", &python(code)).fails_with("ValueError");
    cluster.task(1, "r", "cat a.close > /dev/null").succeeds();
    cluster.task(1, "r", "cat b.close").fails_with(EIO);
}

#[test]
fn an_exception_that_a_pools_worker_catches_fails_no_file() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing, signal
saved = multiprocessing.Event()
def save():
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    try:
        with open("a", "w") as file: file.write("whole"); raise StopIteration
    except StopIteration: saved.set()
    signal.pause()
worker = multiprocessing.get_context("fork").Process(target=save); worker.start()
saved.wait(); worker.terminate(); worker.join()"#;
    cluster.shell(0, &python(code)).succeeds();
    assert_eq!(cluster.task(1, "r", "cat a").succeeds(), "whole");
}

#[test]
fn a_file_that_a_pools_worker_drops_commits_though_the_worker_is_terminated() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing, signal
def save():
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    open("a", "w").write("whole")
    os.kill(os.getpid(), signal.SIGTERM)
worker = multiprocessing.get_context("fork").Process(target=save); worker.start(); worker.join()"#;
    cluster.shell(0, &python(code)).succeeds();
    assert_eq!(cluster.task(1, "r", "cat a").succeeds(), "whole");
}

#[test]
fn a_parent_reads_the_file_whose_loop_its_worker_has_ended_by_an_exception() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing
def save():
    try:
        with open("a", "w") as file: file.write("whole"); next(iter([]))
    except StopIteration: pass
worker = multiprocessing.get_context("fork").Process(target=save); worker.start(); worker.join()
print(open("a").read())"#;
    assert_eq!(cluster.shell(0, &python(code)).succeeds(), "whole\n");
}

#[test]
fn a_parent_reads_the_file_that_its_worker_has_kept_after_an_error() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing
def save():
    try:
        with open("a", "w") as file: file.write("whole"); raise EOFError
    except EOFError: pass
worker = multiprocessing.get_context("fork").Process(target=save); worker.start(); worker.join()
print(open("a").read())"#;
    assert_eq!(cluster.shell(0, &python(code)).succeeds(), "whole\n");
}

#[test]
fn a_worker_that_is_terminated_for_its_exception_commits_nothing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"import multiprocessing
def save(name):
    with open(name, "w") as file: file.write("half"); raise ValueError
with multiprocessing.get_context("fork").Pool(1) as pool: pool.map(save, ["a"])"#;
    cluster.shell(0, &python(code)).fails_with("ValueError");
    cluster.task(1, "r", "cat a").fails_with(EIO);
}

#[test]
fn a_file_with_no_rule_is_not_committed_by_any_program_that_dies_after_its_close() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let line = r#"exec perl -e '$| = 1; open F, ">", $ENV{F}; print F "half"; print "\n"; <STDIN>;
        close F; die'"#;
    half_is_not_read(&cluster, true, "a", line);
}

#[test]
fn a_close_that_is_meant_commits_whatever_follows() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let code = r#"try:
    with open("/dev/null"): raise KeyError
except KeyError: pass
with open("a.close", "w") as file: file.write("whole")
raise ValueError"#;
    let signals = "import signal; signal.signal(2, signal.default_int_handler)";
    cluster.task(0, "w", &python(&format!("{signals}\n{code}"))).fails();
    let code = r#"import signal; signal.signal(2, signal.SIG_IGN)
open("/dev/null").read()
file = open("c.close", "w"); file.write("whole"); file.close(); raise ValueError"#;
    cluster.task(0, "w", &python(code)).fails();
    assert_eq!(cluster.task(1, "r", "cat c.close").succeeds(), "whole");
    let code = r#"with open("b.close", "w") as file: file.write("whole"); sys.exit(0)"#;
    cluster.task(0, "w", &python(code)).succeeds();
    assert_eq!(cluster.task(1, "r", "cat a.close b.close").succeeds(), "wholewhole");
}
