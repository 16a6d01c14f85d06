//! Writers that go on while the catalog and their second holder do not answer.

use std::process::Command;
use std::time::Duration;

use weir_testkit::{Cluster, Running};

use crate::{EIO, WEIR};

const PIPELINE: &str = r#"
[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["image"]
commit = "close"

[[files]]
path = "raw/*/*.log"
writer = "ingest"

[[files]]
path = "raw/*/*.sum"
writer = "ingest"
readers = ["image"]
commit = { after = ["raw/{1}/{2}.vis"] }

[[directories]]
path = "raw/*"
writer = "ingest"
readers = ["image"]
commit = { files = 2, matching = "*.vis" }
"#;

/// Nobody is retired while a test keeps nodes paused.
fn start() -> Cluster {
    let cluster = Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s").start();
    cluster.task(0, "ingest", "mkdir -p raw/0").succeeds();
    cluster
}

/// A task that has used nothing in the mount, and runs `line` there when it is sent a line.
fn ready(cluster: &Cluster, node: usize, line: &str) -> Running {
    ready_as(cluster, cluster.task_command(node, "ingest"), line)
}

fn ready_as(cluster: &Cluster, mut command: Command, line: &str) -> Running {
    command.args([
        "bash",
        "-ec",
        &format!("echo ready; read -r; cd $WEIR_MOUNT; {line}; echo done"),
    ]);
    let mut task = cluster.spawn(command);
    task.wait_for_output("ready");
    task
}

/// Runs these tasks to their last line while the other two nodes are paused.
fn alone(cluster: &Cluster, tasks: &mut [&mut Running]) {
    (1..3).for_each(|node| cluster.pause(node));
    tasks.iter_mut().for_each(|task| task.send_line(""));
    tasks.iter_mut().for_each(|task| drop(task.wait_for_output("done")));
}

#[test]
fn a_scan_is_written_with_no_other_node_and_commits_when_they_are_back() {
    let cluster = start();
    let mut image = cluster.task(1, "image", "ls raw/1; cat raw/1/*.vis | wc -c");
    let mut shell = ready(&cluster, 0, "mkdir -p raw/1; cd raw/1; head -c 3M /dev/zero > a.vis");
    let python = r#"/usr/bin/python3 -Ic 'import os
os.makedirs("raw/1", exist_ok=True)
with open("raw/1/b.vis", "wb") as file:
    file.write(b"abc"); file.truncate(2); inode = os.fstat(file.fileno()).st_ino
os.chdir("raw/1"); print("done", flush=True); input()
assert os.stat("b.vis").st_ino == inode and os.getcwd().endswith("raw/1")'"#;
    let mut python = ready(&cluster, 0, python);
    alone(&cluster, &mut [&mut shell, &mut python]);
    // Nothing is proven yet.
    shell.assert_blocked();
    (1..3).for_each(|node| cluster.resume(node));
    image.wait_for_output("b.vis");
    python.send_line("");
    shell.succeeds();
    python.succeeds();
    assert_eq!(image.succeeds(), "a.vis\nb.vis\n3145730\n");
}

#[test]
fn what_the_rules_do_not_let_go_ahead_still_waits() {
    let cluster = start();
    let lines = [
        "set -C; echo > raw/0/exclusive.vis",
        "echo > raw/0/unread.log",
        "test ! -e raw/0/asked.vis",
        "mkdir other",
    ];
    let mut tasks = lines.map(|line| ready(&cluster, 0, line));
    let mut synced = ready(&cluster, 0, "echo a | dd of=raw/0/a.vis conv=fsync");
    (1..3).for_each(|node| cluster.pause(node));
    tasks.iter_mut().chain([&mut synced]).for_each(|task| task.send_line(""));
    synced.assert_blocked();
    let printed: Vec<_> = tasks.iter().chain([&synced]).map(Running::stdout).collect();
    (1..3).for_each(|node| cluster.resume(node));
    assert_eq!(printed, ["ready\n"; 5]);
    tasks.into_iter().chain([synced]).for_each(|task| drop(task.succeeds()));
}

/// Node 0 is cut off, and goes ahead with names that another node then takes.
#[test]
fn a_name_that_the_log_finds_taken_fails_the_task_and_harms_nobody() {
    let files = PIPELINE.split("[[directories]]").next().unwrap();
    let cluster = Cluster::builder(WEIR, files).arg("--timeout=120s").separate_networks().start();
    cluster.task(0, "ingest", "mkdir -p raw/0").succeeds();
    let lines = ["echo new >> raw/0/a.vis", "echo new > raw/0/b.vis", "echo new > raw/0/c.vis"];
    let mut tasks = lines.map(|line| ready(&cluster, 0, line));
    let line =
        "cd raw/0; exec 3> b.vis; echo old | tee a.vis c.vis; $WEIR wait a.vis; $WEIR wait c.vis
        echo taken; read -r; echo old >&3";
    let mut other = ready(&cluster, 1, line);
    cluster.network().partition(&[0], &[1, 2]);
    tasks.iter_mut().for_each(|task| task.send_line(""));
    tasks.iter_mut().for_each(|task| drop(task.wait_for_output("done")));
    other.send_line("");
    other.wait_for_output("taken");
    cluster.network().heal();
    let [appender, rival, emptier] = tasks;
    appender.fails_with("created raw/0/a.vis, and the log refused that");
    rival.fails_with("another node is writing it");
    // As on a disk, where it would have emptied the committed file.
    emptier.succeeds();
    other.send_line("");
    other.succeeds();
    assert_eq!(cluster.task(2, "image", "cat raw/0/{a,b,c}.vis").succeeds(), "old\nold\nnew\n");
}

/// Node 0 is cut off, and its tasks make directories that another node then makes first.
#[test]
fn two_tasks_never_both_succeed_with_a_directory_as_their_lock() {
    let cluster =
        Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s").separate_networks().start();
    cluster.task(0, "ingest", "mkdir -p raw/0").succeeds();
    let python = |code: &str| format!("/usr/bin/python3 -Ic 'import os; {code}'");
    let lines = [
        python(r#"os.mkdir("raw/claimed")"#),
        python(r#"os.mkdir("raw/locked"); open("raw/locked/a.vis", "w")"#)
            + "; echo done; read -r; rmdir raw/locked || true",
        python(r#"os.makedirs("raw/scan", exist_ok=True); open("raw/scan/a.vis", "w")"#),
        "mkdir -vp raw/unused".into(),
        python(r#"os.mkdir("raw/won")"#),
    ];
    let mut tasks = lines.map(|line| ready(&cluster, 0, &line));
    let mut plain = ready(&cluster, 0, "echo asking; mkdir raw/plain");
    cluster.network().partition(&[0], &[1, 2]);
    tasks.iter_mut().for_each(|task| task.send_line(""));
    tasks.iter_mut().for_each(|task| drop(task.wait_for_output("done")));
    plain.send_line("");
    plain.wait_for_output("asking");
    plain.assert_blocked();
    cluster.task(1, "ingest", "mkdir -p raw/{claimed,locked,scan,unused,plain}").succeeds();
    cluster.network().heal();
    let [claimer, mut locker, writer, tolerant, winner] = tasks;
    plain.fails_with("File exists");
    claimer.fails_with("made raw/claimed, which another task had made first");
    locker.send_line("");
    locker.fails_with("made raw/locked, which another task had made first");
    drop([writer, tolerant, winner].map(Running::succeeds));
}

#[test]
fn a_closed_file_whose_node_dies_before_its_commit_is_never_whole() {
    let cluster = start();
    let mut writer = ready(&cluster, 0, "echo a > raw/0/a.vis");
    alone(&cluster, &mut [&mut writer]);
    cluster.kill(0);
    (1..3).for_each(|node| cluster.resume(node));
    writer.fails();
    cluster.weir(&["finish", "ingest", "--failed"]).succeeds();
    cluster.task(1, "image", "cat raw/0/a.vis").fails_with(EIO);
}

#[test]
fn a_retry_may_start_with_the_file_that_waits_for_its_other_one() {
    let cluster = start();
    let attempt = |line: &str| {
        let mut command = cluster.weir_command(None);
        command.args(["run", "--step", "ingest", "--node", cluster.name(0), "--task", "a", "--"]);
        command.args(["bash", "-ec", &format!("cd $WEIR_MOUNT/raw/0; {line}")]);
        cluster.spawn(command)
    };
    attempt("exec 3> a.vis 4> a.sum; exit 1").fails();
    let mut retry = attempt("echo sum > a.sum; echo up; read -r; echo vis > a.vis");
    retry.wait_for_output("up");
    retry.assert_blocked();
    retry.send_line("");
    retry.succeeds();
    assert_eq!(cluster.task(1, "image", "cat raw/0/a.{vis,sum}").succeeds(), "vis\nsum\n");
}

/// Python that writes files as zarr does. A name that is asked for twice is rewritten.
const STORE: &str = r#"
import os, sys
def put(name, text):
    with open(f"{name}.partial", "w") as file: file.write(text)
    os.replace(f"{name}.partial", name)
    assert not os.path.exists(f"{name}.partial")
os.mkdir("store"); os.chdir("store")
"#;

fn store(cluster: &Cluster, code: &str) -> Running {
    let mut command = cluster.task_command(0, "any");
    command.args(["/usr/bin/python3", "-uc", &format!("{STORE}{code}")]);
    command.current_dir(cluster.mount(0));
    cluster.spawn(command)
}

#[test]
fn a_series_of_small_files_behaves_as_on_a_disk() {
    let cluster = start();
    let code = r#"
for n in range(600):
    put(str(n), "old" if n % 7 == 0 else str(n))
    if n % 7 == 0: put(str(n), str(n))
    if n % 41 == 0: assert open(str(n)).read() == str(n) and os.stat(str(n)).st_size == len(str(n))
    if n % 43 == 0: put("gone", ""); os.unlink("gone")
    if n % 47 == 0: put("was", ""); os.chmod("was", 0o600); os.rename("was", "../moved")
    if n % 101 == 0: assert len(os.listdir()) == n + 1"#;
    store(&cluster, code).succeeds();
    let check =
        "cd store; for n in {0..599}; do [[ $(< $n) = $n ]]; done; ls | wc -l; stat -c %a ../moved";
    assert_eq!(cluster.task(1, "other", check).succeeds(), "600\n600\n");
}

#[test]
fn a_series_of_small_files_is_seen_in_order_and_fails_with_its_task() {
    let cluster = start();
    let code = "for n in range(600): put(f'{n:03}', 'x')\nprint('written'); input(); sys.exit(1)";
    let mut writer = store(&cluster, code);
    weir_testkit::wait_until("all to be listed", || {
        let names = std::fs::read_dir(cluster.path(1, "store")).into_iter().flatten().flatten();
        let numbers: Vec<usize> =
            names.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect();
        assert!(numbers.iter().all(|&number| number < numbers.len()), "{numbers:?}");
        numbers.len() == 600
    });
    writer.wait_for_output("written");
    writer.send_line("");
    writer.fails();
    cluster.wait_status("them to fail", |status| status.files.failed == 600);
}

/// Writes a chunk every 100 ms, in a new directory every 500 ms, until it is sent a line. It prints
/// each path once it is closed, and then its longest call in milliseconds.
const RECORDER: &str = r#"
import os, select, sys, time
longest, chunk = 0.0, bytes(1 << 18)
def timed(call, *arguments):
    global longest
    began = time.monotonic(); result = call(*arguments)
    longest = max(longest, time.monotonic() - began)
    return result
while not select.select([0], [], [], 0.1 - time.time() % 0.1)[0]:
    tick = int(time.time() * 10); scan = f"raw/{tick // 5}"; path = f"{scan}/{os.getpid()}-{tick}.vis"
    timed(os.makedirs, scan, 0o755, True)
    file = timed(open, path, "wb", 0); timed(file.write, chunk); timed(file.close)
    print(path, flush=True)
print(round(longest * 1000))
"#;

/// Each node in turn leads some shards and holds some second copies. `WEIR_PROGRAM` names another
/// build to measure.
#[test]
#[ignore = "a measurement"]
fn measure_the_longest_call() {
    let weir = std::env::var("WEIR_PROGRAM").unwrap_or(WEIR.into());
    let pipeline = PIPELINE.split("[[directories]]").next().unwrap();
    let measure = |fault: &str, victim: usize| {
        let builder = Cluster::builder(&weir, pipeline).nodes(5).memory("256MiB");
        let cluster = builder.separate_networks().start();
        let others = Vec::from_iter((0..5).filter(|&node| node != victim));
        let record = |node| {
            let mut command = cluster.task_command(node, "ingest");
            command.args(["/usr/bin/python3", "-c", RECORDER]).current_dir(cluster.mount(node));
            cluster.spawn(command)
        };
        cluster.shell(0, "mkdir raw").succeeds();
        let mut writers = Vec::from_iter([&others[..]; 2].concat().into_iter().map(record));
        let doomed = (fault == "killed").then(|| record(victim));
        std::thread::sleep(Duration::from_secs(2));
        match fault {
            "paused" => cluster.pause(victim),
            "killed" => cluster.kill(victim),
            "cut off" => cluster.network().partition(&[victim], &others),
            _ => {}
        }
        std::thread::sleep(Duration::from_secs(5));
        writers.iter_mut().for_each(|writer| writer.send_line(""));
        let longest = |writer: Running| writer.succeeds().lines().last()?.parse::<u64>().ok();
        let longest = writers.into_iter().filter_map(longest).max().unwrap();
        let is_lost = |path: &&str| cluster.state(others[0], path).as_deref() != Some("committed");
        let lost = doomed.map(|doomed| doomed.wait().stdout.lines().filter(is_lost).count());
        if fault == "paused" {
            cluster.resume(victim);
        }
        format!(
            "{longest} ms{}",
            lost.map(|lost| format!(" ({lost} closed, lost)")).unwrap_or_default()
        )
    };
    for fault in ["none", "paused", "killed", "cut off"] {
        let results = std::thread::scope(|scope| {
            let runs = [0, 1, 2, 3, 4].map(|victim| scope.spawn(move || measure(fault, victim)));
            runs.map(|run| run.join().unwrap())
        });
        println!("{fault}: {}", results.join(", "));
    }
}

#[test]
fn the_first_task_with_an_id_goes_ahead_too() {
    let cluster = start();
    let mut command = cluster.weir_command(Some(0));
    command.args(["run", "--step=ingest", "--task=a", "--node", cluster.name(0), "--"]);
    let mut task = ready_as(&cluster, command, "mkdir -p raw/1; echo a > raw/1/a.vis");
    alone(&cluster, &mut [&mut task]);
    (1..3).for_each(|node| cluster.resume(node));
    task.succeeds();
}

#[test]
fn a_reader_that_waits_on_its_node_does_not_hold_up_a_writer() {
    let cluster = start();
    // Its first use of `raw` is to look for the scan, which the kernel does under that one's lock.
    let line = r#"test ! -e other; echo ready; read -r; read -r a < raw/1/a.vis; echo "$a""#;
    let mut image = cluster.task(0, "image", line);
    image.wait_for_output("ready");
    let mut writer = ready(&cluster, 0, "mkdir -p raw/1; echo a > raw/1/a.vis");
    (1..3).for_each(|node| cluster.pause(node));
    image.send_line("");
    image.assert_blocked();
    alone(&cluster, &mut [&mut writer]);
    (1..3).for_each(|node| cluster.resume(node));
    writer.succeeds();
    assert_eq!(image.succeeds(), "ready\na\n");
}

#[test]
fn a_task_in_a_crowd_is_not_told_that_a_name_is_missing_on_anothers_word() {
    let cluster = start();
    let mut last = ready(&cluster, 0, "test ! -e raw/0/a.vis");
    let mut crowd = Vec::from_iter((0..20).map(|_| ready(&cluster, 0, "test ! -e raw/0/a.vis")));
    crowd.iter_mut().for_each(|task| task.send_line(""));
    crowd.into_iter().for_each(|task| drop(task.succeeds()));
    (1..3).for_each(|node| cluster.pause(node));
    last.send_line("");
    last.assert_blocked();
    let printed = last.stdout();
    (1..3).for_each(|node| cluster.resume(node));
    assert_eq!(printed, "ready\n");
    last.succeeds();
}
