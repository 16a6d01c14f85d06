//! Servers that come back, under `--supervise` or by `weir restart`, and what goes on through that.

use std::os::unix::fs::MetadataExt;

use weir_testkit::tasks::{named, python_task};

use super::*;

const HANDLES_ERRORS: &str = "steps.ingest = { handles_errors = true, tasks = 1 }";
/// It has `1/b` open while it waits for a line, and reports what its calls give.
const INGEST: &str = r#"
import errno, os, sys
def chunk(name):
    for top in ("raw", "cal"): os.makedirs(f"{top}/{name[0]}", exist_ok=True)
    return os.open(f"raw/{name}.vis", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
def finish(fd, name): os.write(fd, f"{name}\n".encode()); os.close(fd)
finish(chunk("1/a"), "1/a")
held = chunk("1/b"); os.write(held, b"half")
print("open", flush=True); sys.stdin.readline()
for name in ("2/a", "2/b"): finish(chunk(name), name)
try: finish(held, "1/b"); print("written")
except OSError: print("refused")
"#;

fn supervised(rules: &str, timeout: &str) -> Cluster {
    let builder = Cluster::builder(WEIR, &format!("{rules}\n{RULES}")).nodes(4);
    builder.arg("--supervise").arg(&format!("--timeout={timeout}")).start()
}

fn crash(cluster: &Cluster, node: usize) {
    cluster.kill(node);
    cluster.wait_back(node);
}

fn holding(mut task: Running) -> Running {
    task.wait_for_output("open");
    task
}

fn supervisor_of(cluster: &Cluster, node: usize) -> u32 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(node))).unwrap();
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok()).unwrap()
}

fn has_ended(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).ok().is_none_or(|it| it.contains(") Z "))
}

/// The line reaches it while its node is `away`, so that its next call has to wait.
fn loses_only_its_open_chunk(cluster: &Cluster, away: impl FnOnce(&mut Running)) {
    let mut ingest = holding(python_task(cluster, 3, "ingest", INGEST));
    cluster.wait_state(1, "raw/1/a.vis", "committed");
    let reader = cluster.task(1, "cal", "cat raw/2/a.vis raw/2/b.vis");
    await_waiter(cluster, "raw/2");
    away(&mut ingest);
    let ended = ingest.wait();
    assert_eq!(ended.stdout, "open\nrefused\n", "{ended}");
    assert!(ended.stderr.contains("lost raw/1/b.vis with its node"), "{ended}");
    assert_eq!(ended.status.code(), Some(125), "{ended}");
    // Its step has not ended in between, though it is the only task.
    assert_eq!(reader.succeeds(), "2/a\n2/b\n");
    assert_eq!(read(cluster, 0, "raw/1/a.vis"), "1/a\n");
    cluster.task(0, "check", "cat raw/1/b.vis").fails_with("Input/output error");
}

#[test]
fn a_crash_costs_a_task_that_handles_errors_only_its_open_chunk() {
    let cluster = supervised(HANDLES_ERRORS, "10s");
    loses_only_its_open_chunk(&cluster, |ingest| {
        let supervisor = supervisor_of(&cluster, 3);
        weir_testkit::signal(supervisor, weir_testkit::Signal::STOP);
        cluster.kill(3);
        ingest.send_line("");
        cluster.wait_status("the loss", |status| status.files.failed == 1);
        ingest.assert_blocked();
        weir_testkit::signal(supervisor, weir_testkit::Signal::CONT);
        cluster.wait_back(3);
    });
}

#[test]
fn so_does_a_pause_that_retires_its_node() {
    let cluster = supervised(HANDLES_ERRORS, "3s");
    loses_only_its_open_chunk(&cluster, |ingest| {
        cluster.pause(3);
        ingest.send_line("");
        cluster.wait_status("the loss", |status| status.files.failed == 1);
        cluster.resume(3);
    });
}

#[test]
fn one_that_has_lost_nothing_succeeds_after_several_crashes_and_counts_once() {
    let cluster = supervised(HANDLES_ERRORS, "10s");
    let line =
        "mkdir -p raw/1; for c in a b c; do echo $c > raw/1/$c.vis; echo open $c; read; done";
    let mut ingest = named(&cluster, 3, "ingest", "band", line);
    for chunk in ["a", "b", "c"] {
        ingest.wait_for_output(&format!("open {chunk}"));
        cluster.wait_state(1, &format!("raw/1/{chunk}.vis"), "committed");
        let comebacks = ingest.stderr().matches("goes on").count();
        crash(&cluster, 3);
        wait_until("it to go on", || ingest.stderr().matches("goes on").count() > comebacks);
        ingest.send_line("");
    }
    ingest.succeeds();
    assert_eq!(read(&cluster, 3, "raw/1/*"), "a\nb\nc\n");
    let step = &cluster.status().more["steps"].to_string();
    assert!(step.contains(r#""succeeded":1"#) && step.contains(r#""failed":0"#), "{step}");
}

fn does_not_go_on(rules: &str, line: &str, meanwhile: impl FnOnce(&Cluster)) {
    does_not_go_on_in(supervised(rules, "10s"), line, meanwhile);
}

/// Node 3 crashes after `line`, and `meanwhile` comes before it is back.
fn does_not_go_on_in(cluster: Cluster, line: &str, meanwhile: impl FnOnce(&Cluster)) {
    let line = format!("mkdir -p raw/1; {line}; echo open; read; echo late > raw/1/late.vis");
    let mut ingest = holding(named(&cluster, 3, "ingest", "band", &line));
    let supervisor = supervisor_of(&cluster, 3);
    weir_testkit::signal(supervisor, weir_testkit::Signal::STOP);
    cluster.kill(3);
    meanwhile(&cluster);
    ingest.send_line("");
    weir_testkit::signal(supervisor, weir_testkit::Signal::CONT);
    cluster.wait_back(3);
    ingest.fails();
    assert_eq!(cluster.shell(3, "ls raw/1 | grep -c late || true").succeeds(), "0\n");
}

#[test]
fn a_task_that_does_not_handle_errors_changes_nothing_more() {
    does_not_go_on("", "true", |_| ());
}

#[test]
fn nor_does_one_that_held_a_lock() {
    does_not_go_on(HANDLES_ERRORS, "exec 9> lock; flock 9", |_| ());
}

#[test]
fn nor_one_whose_repeat_has_started() {
    let rules = "steps.ingest.handles_errors = true";
    does_not_go_on(rules, "true", |cluster| {
        _ = named(cluster, 0, "ingest", "band", "true").succeeds()
    });
}

#[test]
fn nor_one_whose_step_has_been_finished() {
    does_not_go_on(HANDLES_ERRORS, "true", |cluster| finish(cluster, "ingest"));
}

#[test]
fn nor_one_that_has_read_an_incomplete_file() {
    let cluster = supervised(HANDLES_ERRORS, "10s");
    cluster.task(0, "cut", "exec 3> part; echo half >&3; sync part; kill -9 $$").fails();
    cluster.weir(&["accept", "--force", "part"]).succeeds();
    does_not_go_on_in(cluster, "cat part > /dev/null", |_| ());
}

const STORES: &str = r#"
steps.ingest.handles_errors = true
[[directories]]
path = "*.ms"
writer = "maker"
store = true
commit = "maker"
"#;

fn with_a_store() -> Cluster {
    let cluster = supervised(STORES, "10s");
    cluster.task(0, "maker", "mkdir a.ms; echo old | tee a.ms/A > a.ms/B").succeeds();
    cluster
}

/// The next server would not know which version it must go on seeing.
#[test]
fn nor_one_that_has_read_a_store() {
    does_not_go_on_in(with_a_store(), "cat a.ms/A > /dev/null", |_| ());
}

#[test]
fn one_that_has_lost_a_store_fails_though_no_file_of_it_was_growing() {
    let cluster = with_a_store();
    let mut ingest = holding(cluster.task(3, "ingest", "rm a.ms/A; echo open; read"));
    crash(&cluster, 3);
    wait_until("it to go on", || ingest.stderr().contains("goes on"));
    ingest.send_line("");
    assert!(exits(ingest, 125).contains("lost a.ms with its node"));
}

#[test]
fn a_lock_that_was_given_up_is_no_obstacle() {
    let cluster = supervised(HANDLES_ERRORS, "10s");
    cluster.shell(0, "touch lock").succeeds();
    let line =
        "exec 9< lock; flock 9; flock -u 9; exec 9<&-; sleep 1; echo open; read; echo on > later";
    let mut ingest = holding(cluster.task(3, "ingest", line));
    crash(&cluster, 3);
    ingest.send_line("");
    ingest.succeeds();
    assert_eq!(read(&cluster, 0, "later"), "on\n");
}

#[test]
fn what_the_kernel_has_cached_for_the_last_server_is_not_read_as_a_later_version() {
    let cluster = supervised("", "10s");
    cluster.shell(0, "echo old > file; echo other > other").succeeds();
    let line = "exec 3< file 4< other; cat file; echo open; read; cat file; cat other; cat <&4 || echo refused";
    let mut reader = holding(cluster.shell(3, line));
    crash(&cluster, 3);
    cluster.shell(0, "echo new > file; echo OTHER > other").succeeds();
    reader.send_line("");
    let read = reader.succeeds();
    let old_handle = read.strip_prefix("old\nopen\nnew\nOTHER\n");
    assert!(matches!(old_handle, Some("other\nrefused\n" | "refused\n")), "{read}");
}

#[test]
fn a_worker_goes_on_after_a_crash_and_its_attempt_is_run_again() {
    let cluster = supervised("", "10s");
    let line = format!("if [ $name$try = 1-a1 ]; then note held; await never; fi; {COPY}");
    let worker = calibrator(&cluster, 3, 2, &line);
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "held", 1);
    crash(&cluster, 3);
    ingest(&cluster, 0, "1/b");
    finish(&cluster, "ingest");
    assert!(exits(worker, 0).contains("2 tasks succeeded"));
    assert_eq!(read(&cluster, 3, "cal/1/*"), "1/a\n1/b\n");
}

#[test]
fn a_server_that_is_stopped_stays_so_and_its_supervisor_and_workers_end() {
    let cluster = supervised("", "10s");
    crash(&cluster, 2);
    let supervisors = [0, 1, 2, 3].map(|node| supervisor_of(&cluster, node));
    let worker = calibrator(&cluster, 3, 1, COPY);
    ingest(&cluster, 0, "1/a");
    cluster.wait_state(0, "cal/1/a.vis", "committed");
    cluster.stop(3);
    wait_until("its supervisor to end", || has_ended(supervisors[3]));
    exits(worker, 125);
    cluster.restart();
    // The cluster has remembered the flag.
    crash(&cluster, 3);
    let last = supervisor_of(&cluster, 3);
    cluster.down();
    assert!(supervisors.into_iter().chain([last]).all(has_ended));
}

fn restarts_every_server_under_workers(cluster: &Cluster) {
    let workers = [1, 2].map(|node| calibrator(cluster, node, 1, COPY));
    ingest(cluster, 0, "1/a 1/b");
    assert_eq!(cluster.task(0, "image", "cat $(ls -d cal/1/*)").succeeds(), "1/a\n1/b\n");
    let mut shell = holding(cluster.shell(1, "echo open; read; cat cal/1/a.vis"));
    let marks = || {
        Vec::from_iter((0..cluster.node_count()).map(|node| {
            let socket = cluster.data_dir(node).join("control.sock").metadata().unwrap();
            (socket.ctime(), socket.ctime_nsec())
        }))
    };
    let before = marks();
    cluster.weir(&["restart", "--all"]).succeeds();
    assert!(before.iter().zip(marks()).all(|(before, now)| *before != now));
    assert_eq!(cluster.crashed_nodes(), [0; 0]);
    // It stands in the mount.
    shell.send_line("");
    assert_eq!(shell.succeeds(), "open\n1/a\n");
    ingest(cluster, 0, "2/a 2/b");
    finish(cluster, "ingest");
    workers.into_iter().for_each(|it| assert!(exits(it, 0).contains("4 tasks succeeded")));
    assert_eq!(read(cluster, 2, "cal/2/*"), "2/a\n2/b\n");
}

#[test]
fn workers_carry_on_while_every_server_is_restarted() {
    restarts_every_server_under_workers(&start(""));
}

#[test]
fn so_they_do_under_supervisors_which_still_mend_a_crash() {
    let cluster = supervised("", "10s");
    restarts_every_server_under_workers(&cluster);
    crash(&cluster, 1);
    assert_eq!(read(&cluster, 1, "cal/1/*"), "1/a\n1/b\n");
}

#[test]
fn a_restart_moves_attempts_and_names_the_tasks_that_it_waits_for() {
    let cluster = start("steps.cal = { retry = 'clean', attempts = 2 }");
    let line = format!("if [ $NODE$name = 11-a ]; then note held; await never; fi; {COPY}");
    let first = calibrator(&cluster, 1, 2, &line);
    let mut other = holding(named(&cluster, 1, "monitor", "watch", "echo open; read"));
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "held", 1);
    let second = calibrator(&cluster, 2, 1, &line);
    let restart = cluster.spawn_weir(&["restart", cluster.name(1)]);
    wait_until("the task's name", || restart.stderr().contains("1 task: watch of monitor"));
    ingest(&cluster, 0, "1/b");
    assert_eq!(cluster.task(0, "image", "cat $(ls -d cal/1/*)").succeeds(), "1/a\n1/b\n");
    assert_eq!(notes(&cluster, "tries-1-b"), ["2"]);
    other.send_line("");
    other.succeeds();
    restart.succeeds();
    finish(&cluster, "ingest");
    [first, second].into_iter().for_each(|it| drop(exits(it, 0)));
}

#[test]
fn a_restart_that_is_interrupted_lets_the_workers_back() {
    let cluster = start("");
    let worker = calibrator(&cluster, 1, 1, COPY);
    let _other = holding(cluster.task(1, "monitor", "echo open; read"));
    let restart = cluster.spawn_weir(&["restart", cluster.name(1)]);
    wait_until("its wait", || restart.stderr().contains("waiting for"));
    restart.signal(weir_testkit::Signal::TERM);
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    assert!(exits(worker, 0).contains("1 task succeeded"));
}

#[test]
fn a_restart_needs_nodes_that_exist_and_answer() {
    let cluster = start("");
    cluster.spawn_weir(&["restart"]).fails_with("--all");
    cluster.spawn_weir(&["restart", "n9"]).fails_with("n9");
    cluster.kill(2);
    cluster.spawn_weir(&["restart", "--all"]).fails_with("none was restarted");
}
