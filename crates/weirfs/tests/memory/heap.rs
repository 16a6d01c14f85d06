//! What a server keeps outside its arena.

use std::time::Duration;

use weir_testkit::{poll, wait_until};

use super::*;

fn assert_within_cap(cluster: &Cluster, memory_mib: u64) {
    for node in 0..cluster.node_count() {
        let peak_mib = peak_mib(cluster, node);
        assert!(peak_mib <= memory_mib + 96, "node {node} peaked at {peak_mib} MiB");
    }
}

fn peak_mib(cluster: &Cluster, node: usize) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(node))).unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    peak.parse::<u64>().unwrap() / 1024
}

/// For a small node that the bug `name` takes past its cap.
#[track_caller]
fn known_excess(name: &str, cluster: &Cluster, node: usize) {
    let answers = weir_testkit::Answers { right: true, wrong: false };
    weir_testkit::known_bug(name, peak_mib(cluster, node) <= 32 + 96, answers);
}

#[test]
fn a_task_for_each_chunk_of_a_scan_stays_within_the_cap() {
    let rules = r#"files = [
        { path = "raw*", writer = "ingest", readers = ["calibrate"], commit = "close", stream = true },
        { path = "cal*", writer = "calibrate" },
    ]"#;
    let cluster = small(rules, "1GiB").start();
    let write = "ulimit -n 2100; for n in {1..2000}; do exec {fd}> raw$n; echo $n >&$fd; done
        echo begun; read";
    let mut writer = cluster.task(0, "ingest", write);
    writer.wait_for_output("begun");
    let copy = r#"cd "$WEIR_MOUNT"; exec dd status=none bs=2 if=raw$0 of=cal$0"#;
    let work = ["work", "--node=n2", "--step=calibrate", "--each=raw*", "--slots=2000", "--"];
    let _worker = cluster.spawn_weir(&[&work[..], &["sh", "-c", copy, "{1}"]].concat());
    for running in (200..=2000).step_by(200) {
        cluster.wait_status("more tasks", |status| {
            status.files.growing >= 2000 + running || peak_mib(&cluster, 1) > 32 + 96
        });
    }
    known_excess("open-inputs-outgrow-memory", &cluster, 1);
}

#[test]
fn scattered_writes_that_go_to_the_overflow_stay_within_the_cap() {
    let cluster = small("", "0").arg("--overflow=shared").start();
    let write = "
table = os.open('table', os.O_WRONLY | os.O_CREAT)
for row in range(1_500_000):
    os.pwrite(table, b'x' * 256, row * 2048)
    if row % 50_000 == 0: print(f'at {row}.', flush=True)";
    let mut writer = python_task(&cluster, 0, "w", write);
    for row in (0..1_500_000).step_by(50_000).take_while(|_| peak_mib(&cluster, 0) <= 32 + 96) {
        writer.wait_for_output(&format!("at {row}."));
    }
    known_excess("overflow-lets-a-server-outgrow-its-memory", &cluster, 0);
}

#[test]
fn the_parts_of_the_program_that_a_server_does_not_run_are_not_resident() {
    let cluster = small("", "1GiB").start();
    cluster.shell(0, "mkdir a; head -c 40M /dev/zero > a/b; cksum a/b; rm -r a").succeeds();
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
    let mapped = status.split_once("RssFile:").unwrap().1.split_whitespace().next().unwrap();
    let mapped_mib = mapped.parse::<u64>().unwrap() / 1024;
    assert!(mapped_mib < 22, "{mapped_mib} MiB are mapped");
}

#[test]
fn thousands_of_calls_wait_within_the_cap() {
    let rules = r#"files = [{ path = "in*", writer = "write", readers = ["read"] }]"#;
    let cluster = small(rules, "1GiB").start();
    let wait = "
threading.stack_size(1 << 18)
for n in range(3000): threading.Thread(target=open, args=[f'in{n}']).start()";
    let _reader = python_task(&cluster, 0, "read", wait);
    cluster.wait_status("all to wait", |it| it.nodes[0].more["waiting_readers"] == 3000);
    assert_within_cap(&cluster, 32);
}

#[test]
fn more_than_fit_are_refused() {
    let rules = r#"files = [{ path = "in*", writer = "write", readers = ["read"] }]"#;
    let cluster = small(rules, "1GiB").start();
    let wait = "
threading.stack_size(1 << 18)
def wait(name):
    try: open(name)
    except OSError as error: print(error.strerror, flush=True)
for n in range(4500): threading.Thread(target=wait, args=[f'in{n}']).start()";
    python_task(&cluster, 0, "read", wait).wait_for_output("Cannot allocate memory");
    assert_within_cap(&cluster, 32);
}

#[test]
fn more_open_inputs_than_fit_are_refused_until_some_are_closed() {
    let cluster = small("", "1GiB").start();
    cluster.task(0, "w", "echo sky | tee in{0..199}").succeeds();
    let open = "
held = 0
try:
    for held in range(1000): os.open(f'in{held % 200}', os.O_RDONLY)
except OSError as error: assert error.errno == 23
print(held, flush=True), input()";
    let mut tasks = Vec::from_iter((0..20).map(|_| python_task(&cluster, 1, "r", open)));
    let counts = tasks.iter_mut().map(|it| it.wait_for_output("\n").trim().parse::<u64>().unwrap());
    let held = counts.sum::<u64>();
    assert!((12_000..17_000).contains(&held), "{held} are open");
    tasks.iter_mut().for_each(|task| task.send_line(""));
    tasks.into_iter().for_each(|task| drop(task.wait()));
    wait_until("room", || cluster.task(1, "again", "cat in0").wait().stdout == "sky\n");
}

#[test]
fn open_files_are_refused_before_they_outgrow_the_cap() {
    let rules = r#"files = [{ path = "*/*", writer = "w", readers = ["r"], commit = "close", stream = true }]"#;
    let cluster = small(rules, "1GiB").memory("128MiB").start();
    let open = "
files = []
os.mkdir(str(os.getpid()))
try:
    for n in range(1000): files.append(os.open(f'{os.getpid()}/{n}', os.O_WRONLY | os.O_CREAT))
except OSError as error: assert error.errno == 28
for file in files: os.write(file, bytes(16384))
print(len(files), flush=True), input()";
    let mut tasks = Vec::from_iter((0..22).map(|_| python_task(&cluster, 0, "w", open)));
    let counts = tasks.iter_mut().map(|it| it.wait_for_output("\n").trim().parse::<u64>().unwrap());
    assert!(counts.sum::<u64>() >= 12_000);
    assert_within_cap(&cluster, 128);
}

/// Taking a replica in the root group can take 30 MiB at once, with no warning.
#[test]
fn a_busy_server_with_little_spill_leaves_room_for_a_snapshot_that_it_cannot_foresee() {
    let rules = r#"files = [{ path = "*/*", writer = "w", commit = "close" }]"#;
    let cluster = small(rules, "128MiB").memory("64MiB").start();
    cluster.task(0, "w", "head -c 70M /dev/zero > raw").succeeds();
    let open = "
os.mkdir(str(os.getpid()))
for n in range(400): os.write(os.open(f'{os.getpid()}/{n}', os.O_WRONLY | os.O_CREAT), b'x')
print(flush=True), input()";
    let mut tasks = Vec::from_iter((0..20).map(|_| python_task(&cluster, 0, "w", open)));
    tasks.iter_mut().for_each(|task| drop(task.wait_for_output("\n")));
    // The program's pages come and go, and are 14 MiB at least.
    let is_too_near = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
        let own = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
        (own.parse::<u64>().unwrap() / 1024 > 160 - 40 - 14).then_some(())
    };
    wait_until("room to be left", || poll(Duration::from_secs(3), is_too_near).is_none());
}

/// Its store can give up no memory for them.
#[test]
fn a_full_node_with_all_the_open_files_that_it_takes_stays_within_the_cap() {
    let rules = r#"files = [
        { path = "raw", writer = "ingest", readers = ["w"] },
        { path = "*/*", writer = "w", readers = ["r"], commit = "close", stream = true },
    ]"#;
    let cluster = small(rules, "64MiB").start();
    cluster.task(0, "ingest", "head -c 56M /dev/zero > raw").succeeds();
    let open = "
os.mkdir(str(os.getpid()))
try:
    for n in range(510): os.write(os.open(f'{os.getpid()}/{n}', os.O_WRONLY | os.O_CREAT), b'x')
except OSError as error: assert error.errno == 28
print(flush=True), input()";
    let mut tasks = Vec::from_iter((0..20).map(|_| python_task(&cluster, 0, "w", open)));
    tasks.iter_mut().for_each(|task| drop(task.wait_for_output("\n")));
    assert_within_cap(&cluster, 32);
    // They all commit at once.
    tasks.iter_mut().for_each(|task| task.send_line(""));
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
    assert_within_cap(&cluster, 32);
}

#[test]
fn a_full_node_with_all_the_locks_that_it_takes_stays_within_the_cap() {
    let rules = r#"files = [{ path = "raw", writer = "ingest", readers = ["w"] }, { path = "out", writer = "w" }]"#;
    let cluster = small(rules, "64MiB").start();
    cluster.task(0, "ingest", "head -c 56M /dev/zero > raw").succeeds();
    cluster.shell(0, "touch lock{0..29}").succeeds();
    let lock = "
import errno, fcntl
file, taken = os.open(input(), os.O_RDONLY), 0
for turn in range(6):
    try:
        for _ in range(200): fcntl.lockf(file, fcntl.LOCK_SH, 1, 2 * taken); taken += 1
    except OSError as error: assert error.errno == errno.ENOLCK
    os.write(1, f'turn {turn} {taken}\\n'.encode())
input()";
    let mut lockers = Vec::from_iter((0..30).map(|_| python_task(&cluster, 0, "w", lock)));
    lockers.iter_mut().zip(0..).for_each(|(locker, n)| locker.send_line(&format!("lock{n}")));
    let mut taken = 0;
    for turn in 0..6 {
        let said = lockers.iter_mut().map(|it| it.wait_for_output(&format!("turn {turn} ")));
        taken = said.map(|it| it.split_whitespace().last().unwrap().parse::<u64>().unwrap()).sum();
    }
    lockers.iter_mut().for_each(|locker| locker.send_line(""));
    lockers.into_iter().for_each(|locker| drop(locker.wait()));
    let take_all = "
import fcntl
for n in range(30): fcntl.lockf(os.open(f'lock{n}', os.O_RDWR), fcntl.LOCK_EX)";
    python_task(&cluster, 1, "other", take_all).succeeds();
    assert_within_cap(&cluster, 32);
    assert!((20_000..36_000).contains(&taken), "{taken} locks were taken");
}

#[test]
fn a_node_whose_open_files_all_end_while_it_is_cut_off_stays_within_the_cap() {
    let rules = r#"files = [{ path = "*/*", writer = "w", readers = ["r"], commit = "close", stream = true }]"#;
    let cluster = small(rules, "1GiB").arg("--timeout=120s").start();
    let open = "
os.mkdir(str(os.getpid()))
for n in range(500): os.write(os.open(f'{os.getpid()}/{n}', os.O_WRONLY | os.O_CREAT), b'x')
print(flush=True), input()";
    let mut tasks = Vec::from_iter((0..20).map(|_| python_task(&cluster, 0, "w", open)));
    tasks.iter_mut().for_each(|task| drop(task.wait_for_output("\n")));
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    tasks.iter_mut().for_each(|task| task.send_line(""));
    poll(Duration::from_secs(10), || (cluster.resident_bytes(0) > 129 << 20).then_some(()));
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
    assert_within_cap(&cluster, 32);
}

#[test]
fn folders_that_tasks_make_and_remove_leave_nothing_in_memory() {
    const ROUND: u64 = 1000;
    const WINDOW: usize = 3;
    let cluster = small(r#"files = [{ path = "images/*", save_to = "results" }]"#, "1GiB").start();
    let churn = "
os.mkdir(top := str(os.getpid()))
for n in range(50): os.mkdir(f'{top}/{n}'), os.rmdir(f'{top}/{n}')
os.rmdir(top)";
    let mut sizes = Vec::new();
    // The catalog's log takes about ten rounds to reach its full size. A leak never levels off.
    let levels_off = (0..30).any(|_| {
        let tasks = Vec::from_iter((0..ROUND / 50).map(|_| python_task(&cluster, 0, "w", churn)));
        tasks.into_iter().for_each(|task| drop(task.succeeds()));
        sizes.push(cluster.resident_bytes(0));
        let rounds = sizes.windows(2).map(|pair| pair[1].saturating_sub(pair[0]));
        let flat = rounds.rev().take_while(|&grown| grown < 500 * ROUND);
        flat.count() >= WINDOW
    });
    assert!(levels_off, "the server keeps growing: {sizes:?}");
}

#[test]
fn a_column_of_small_writes_stays_within_the_cap() {
    let cluster = small("", "1GiB").start();
    let write = "
file = os.open('table', os.O_WRONLY | os.O_CREAT)
for row in range(800_000): os.pwrite(file, b'12345678', row * 16)";
    python_task(&cluster, 0, "write", write).wait_within(Duration::from_secs(300)).succeeds();
    assert_within_cap(&cluster, 32);
    cluster.kill(0);
    let check = "assert open('table', 'rb').read() == ((b'12345678' + bytes(8)) * 800_000)[:-8]";
    python_task(&cluster, 1, "read", check).succeeds();
}

#[test]
fn scattered_writes_read_back_as_written() {
    let cluster = small("", "1GiB").start();
    let write = |seed| {
        format!(
            "
import random
dice, model = random.Random({seed}), bytearray()
file = os.open('{seed}', os.O_RDWR | os.O_CREAT)
for phase in range(25):
    at, stride, size = dice.randrange(3 << 20), dice.choice([9, 16, 100, 900, -40]), dice.choice([1, 8, 30])
    for _ in range(1000):
        at, data = max(0, at + stride), dice.randbytes(size)
        os.pwrite(file, data, at)
        model.extend(bytes(max(0, at + size - len(model))))
        model[at : at + size] = data
    if phase % 7 == 3: os.ftruncate(file, at), model.__delitem__(slice(at, None))
    if phase % 6 == 5: open(f'{seed}-{{phase}}', 'wb').write(bytes(12 << 20))
    if phase % 4 == 0: assert os.pread(file, len(model) + 1, 0) == model
open(os.environ['SCRATCH'] + '/{seed}', 'wb').write(model)"
        )
    };
    let tasks = [0, 1, 2, 3].map(|seed| python_task(&cluster, 0, "write", &write(seed)));
    tasks.into_iter().for_each(|task| drop(task.wait_within(Duration::from_secs(300)).succeeds()));
    cluster.kill(0);
    cluster.task(1, "read", "for n in 0 1 2 3; do cmp $n $SCRATCH/$n; done").succeeds();
}
