//! A create, a `mkdir` and a first look get the log's answer, however long that takes.

use std::process::Command;

use crate::*;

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

/// Asserts that these tasks get nowhere while the other two nodes are paused, and then succeed.
fn wait_for_the_log(cluster: &Cluster, mut tasks: Vec<Running>) {
    (1..3).for_each(|node| cluster.pause(node));
    tasks.iter_mut().for_each(|task| task.send_line(""));
    tasks.iter_mut().take(2).for_each(Running::assert_blocked);
    let printed = Vec::from_iter(tasks.iter().map(Running::stdout));
    (1..3).for_each(|node| cluster.resume(node));
    assert_eq!(printed, vec!["ready\n"; tasks.len()]);
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
}

#[test]
fn every_create_waits_for_the_log() {
    let cluster = start();
    let mut image = cluster.task(0, "image", "ls raw/1; cat raw/1/*.vis | wc -c");
    image.assert_blocked();
    let lines = [
        "mkdir -p raw/1; cd raw/1; head -c 3M /dev/zero > a.vis",
        &python(
            r#"os.makedirs("raw/1", exist_ok=True)
with open("raw/1/b.vis", "wb") as file:
    file.write(b"abc"); file.truncate(2); inode = os.fstat(file.fileno()).st_ino
os.chdir("raw/1")
assert os.stat("b.vis").st_ino == inode and os.getcwd().endswith("raw/1")"#,
        ),
        "set -C; echo > raw/0/exclusive.vis",
        "echo > raw/0/unread.log",
        "test ! -e raw/0/asked.vis",
        "mkdir other",
        "echo a | dd of=raw/0/a.vis conv=fsync",
    ];
    let mut tasks = Vec::from(lines.map(|line| ready(&cluster, 0, line)));
    let mut command = cluster.weir_command(Some(0));
    command.args(["run", "--step=ingest", "--task=a", "--node", cluster.name(0), "--"]);
    tasks.push(ready_as(&cluster, command, "mkdir -p raw/2; echo a > raw/2/a.vis"));
    wait_for_the_log(&cluster, tasks);
    assert_eq!(image.succeeds(), "a.vis\nb.vis\n3145730\n");
}

#[test]
fn a_task_in_a_crowd_takes_nothing_on_anothers_word() {
    let cluster = start();
    let lines = ["test ! -e raw/0/a.vis", "if mkdir raw/0; then exit 1; fi"];
    let last = lines.map(|line| ready(&cluster, 0, line));
    let mut crowd = Vec::from_iter((0..20).map(|_| ready(&cluster, 0, "test ! -e raw/0/a.vis")));
    crowd.iter_mut().for_each(|task| task.send_line(""));
    crowd.into_iter().for_each(|task| drop(task.succeeds()));
    wait_for_the_log(&cluster, last.into());
}

#[test]
fn a_closed_file_whose_node_dies_before_its_commit_is_never_whole() {
    let cluster = start();
    let line = "exec 3> raw/0/a.vis; echo open; read -r; echo a >&3; exec 3>&-; echo done";
    let mut writer = cluster.task(0, "ingest", line);
    writer.wait_for_output("open");
    (1..3).for_each(|node| cluster.pause(node));
    writer.send_line("");
    writer.wait_for_output("done");
    writer.assert_blocked();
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

#[test]
fn a_listing_through_an_open_descriptor_has_all_of_the_tasks_files() {
    let code = r#"
for round in range(5):
    os.mkdir(str(round)); folder = os.open(str(round), os.O_RDONLY)
    for n in range(100): open(f"{round}/{n}", "w").close()
    assert len(os.listdir(folder)) == 100"#;
    store(&start(), code).succeeds();
}

/// Node 0 is cut off while another node takes the names that its tasks are about to use.
mod as_root {
    use super::*;

    fn start() -> Cluster {
        let files = PIPELINE.split("[[directories]]").next().unwrap();
        let builder = Cluster::builder(WEIR, files).arg("--timeout=120s");
        let cluster = builder.separate_networks().start();
        cluster.task(0, "ingest", "mkdir -p raw/0").succeeds();
        cluster
    }

    fn cut_off(cluster: &Cluster, tasks: &mut [Running], meanwhile: impl FnOnce()) {
        cluster.network().partition(&[0], &[1, 2]);
        tasks.iter_mut().for_each(|task| task.send_line(""));
        tasks[0].assert_blocked();
        meanwhile();
        tasks.iter().for_each(|task| assert_eq!(task.stdout(), "ready\n"));
        cluster.network().heal();
    }

    #[test]
    fn a_name_that_is_taken_gets_the_answer_that_any_later_caller_would() {
        let cluster = start();
        let lines = ["a", "b", "c", "d"].map(|name| match name {
            "a" => "echo new >> raw/0/a.vis".into(),
            _ => format!("echo new > raw/0/{name}.vis"),
        });
        let mut tasks = lines.map(|line| ready(&cluster, 0, &line));
        let line = "cd raw/0; exec 3> b.vis; echo old | tee {a,c,d}.vis
            for name in a c d; do $WEIR wait $name.vis; done; ln d.vis e.vis
            echo taken; read -r; echo old >&3";
        let mut other = ready(&cluster, 1, line);
        cut_off(&cluster, &mut tasks, || {
            other.send_line("");
            other.wait_for_output("taken");
        });
        let [appender, rival, emptier, splitter] = tasks;
        rival.fails_with("Device or resource busy");
        splitter.fails_with("Operation not permitted");
        drop([appender, emptier].map(Running::succeeds));
        other.send_line("");
        other.succeeds();
        let all = cluster.task(2, "image", "cat raw/0/{a,b,c,d}.vis").succeeds();
        assert_eq!(all, "old\nnew\nold\nnew\nold\n");
    }

    #[test]
    fn only_one_task_is_told_that_it_made_a_directory() {
        let cluster = start();
        let lines = [
            python(r#"os.mkdir("raw/claimed"); open("raw/claimed/a.vis", "w")"#),
            "mkdir raw/plain".into(),
            python(r#"os.makedirs("raw/scan", exist_ok=True); open("raw/scan/a.vis", "w")"#),
            "mkdir -p raw/unused".into(),
            python(r#"os.mkdir("raw/won")"#),
        ];
        let mut tasks = lines.map(|line| ready(&cluster, 0, &line));
        cut_off(&cluster, &mut tasks, || {
            cluster.task(1, "ingest", "mkdir raw/{claimed,scan,unused,plain}").succeeds();
        });
        let [claimer, plain, writer, tolerant, winner] = tasks;
        drop([claimer, plain].map(|loser| loser.fails_with("File exists")));
        drop([writer, tolerant, winner].map(Running::succeeds));
    }

    #[test]
    fn a_writer_does_not_follow_a_folder_that_was_moved_before_it_looked() {
        let cluster = start();
        cluster.task(1, "ingest", "mkdir raw/1; echo first > raw/1/a.vis").succeeds();
        cluster.task(0, "look", "ls raw").succeeds();
        let mut tasks = [ready(&cluster, 0, "echo second > raw/1/a.vis")];
        cluster.network().partition(&[0], &[1, 2]);
        cluster.task(1, "tidy", "mv raw/1 raw/old; mkdir raw/1").succeeds();
        cut_off(&cluster, &mut tasks, || {});
        drop(tasks.map(Running::succeeds));
        assert_eq!(cluster.task(2, "image", "cat raw/{old,1}/a.vis").succeeds(), "first\nsecond\n");
    }
}

#[test]
fn a_unix_socket_joins_the_programs_of_one_node() {
    let cluster = Cluster::start(WEIR, "");
    let code = r#"import multiprocessing, os, socket, stat
with multiprocessing.Manager() as manager:
    queue = manager.Queue()
    child = multiprocessing.Process(target=queue.put, args=(42,))
    child.start(); child.join()
    print(queue.get())
server = socket.socket(socket.AF_UNIX); server.bind("first"); server.listen()
os.chmod("first", 0o600); os.rename("first", "plug")
socket.socket(socket.AF_UNIX).connect("plug")"#;
    let line = format!("mkdir tmp; TMPDIR=$PWD/tmp python3 -c '{code}'");
    assert_eq!(cluster.task(0, "job", &line).succeeds(), "42\n");
    let line = "find . -type s; stat -c %A plug; rm plug; ls -A . tmp";
    assert_eq!(cluster.task(1, "job", line).succeeds(), "./plug\nsrw-------\n.:\ntmp\n\ntmp:\n");
}
