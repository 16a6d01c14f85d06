//! The record locks of a store's one writer, which its node grants alone.

use weir_testkit::tasks::python_task;
use weir_testkit::wait_until;

use super::*;

/// Runs a Python program in a task, in `raw`.
fn run(cluster: &Cluster, node: usize, step: &str, program: &str) -> Running {
    let start = "import subprocess, sys; from fcntl import *; os.chdir('raw')";
    python_task(cluster, node, step, &format!("{start}\n{program}"))
}

fn start_with_raw(more: &str) -> Cluster {
    let rules = format!("{SETS}{more}");
    let cluster =
        Cluster::builder(WEIR, &rules).env("WEIR_LOG", "warn,weir_catalog::client=trace").start();
    cluster.shell(0, "mkdir raw").succeeds();
    cluster
}

/// How many locks the log has granted, once so many tasks have ended.
fn logged_locks(cluster: &Cluster, tasks: usize) -> usize {
    wait_until("the task's end", || {
        cluster.logs().matches("request=Root(EndTask").count() >= tasks
    });
    cluster.logs().matches(", Lock {").count()
}

#[test]
fn only_the_locks_that_another_task_could_meet_go_to_the_log() {
    let cluster = start_with_raw(
        "[[directories]]\npath = 'raw/*.zarr'\nwriter = 'w'\nstore = true\ncommit = 'exit'",
    );
    let make = |store: &str| {
        format!(
            "os.mkdir('{store}'); file = open('{store}/lock', 'w+'); lockf(file, LOCK_EX); lockf(file, LOCK_UN)"
        )
    };
    run(&cluster, 0, "w", &format!("{}; lockf(file, LOCK_SH)", make("a.ms"))).succeeds();
    assert_eq!(logged_locks(&cluster, 1), 0);
    let change = "open('a.ms/more', 'w').close(); file = open('a.ms/lock', 'r+')";
    run(&cluster, 1, "flag", &format!("{change}; lockf(file, LOCK_SH)")).succeeds();
    assert_eq!(logged_locks(&cluster, 2), 0);
    run(&cluster, 1, "flag", &format!("{change}; lockf(file, LOCK_EX)")).succeeds();
    assert_eq!(logged_locks(&cluster, 3), 1);
    run(&cluster, 0, "w", &make("shared.zarr")).succeeds();
    assert_eq!(logged_locks(&cluster, 4), 2);
}

#[test]
fn a_rank_that_joins_later_is_kept_out() {
    let cluster = start_with_raw("");
    make(&cluster, 0, "one");
    let rank = "import os, sys; from fcntl import *; \
        lockf(open(os.environ['WEIR_MOUNT'] + '/raw/a.ms/table.dat', 'r+'), LOCK_EX | LOCK_NB)";
    let head = format!(
        "open('a.ms/more', 'w').close(); file = open('a.ms/table.dat'); lockf(file, LOCK_SH)
ran = subprocess.run([{WEIR:?}, 'run', '--join', '--node', {:?}, '--', 'sh', '-c', '! python3 -c \"$0\"', {rank:?}])
sys.exit(ran.returncode)",
        cluster.name(1)
    );
    let ended = run(&cluster, 0, "flag", &head).wait();
    assert!(ended.stderr.contains("BlockingIOError"), "{ended:?}");
}

#[test]
fn its_processes_keep_each_other_out_and_see_each_others_changes() {
    let cluster = start_with_raw("");
    make(&cluster, 0, "one");
    let program = "lock = open('a.ms/lock', 'w+'); data = os.open('a.ms/table.f0', os.O_RDWR)
def other(code):
    start = 'from fcntl import *; lock = open(\"a.ms/lock\", \"r+\"); lockf(lock, LOCK_EX | LOCK_NB); '
    return subprocess.run([sys.executable, '-c', start + code], capture_output=True).returncode
lockf(lock, LOCK_EX); print(os.pread(data, 9, 0), other(''))
lockf(lock, LOCK_UN); print(other('print(\"three\", file=open(\"a.ms/table.f0\", \"r+\"), flush=True)'))
lockf(lock, LOCK_SH); print(os.pread(data, 9, 0))";
    assert_eq!(run(&cluster, 1, "flag", program).succeeds(), "b'one\\n' 1\n0\nb'three\\n'\n");
}
