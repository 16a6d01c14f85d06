//! A status, call or stack that weir cannot see is never taken for the harmless case.

use weir_testkit::operator::wait_ended_or_waiting;
use weir_testkit::tasks::{EIO, paused, python, resumed};
use weir_testkit::{Signal, signal, wait_until};

const PIPELINE: &str = r#"files = [
    { path = "*.close", commit = "close" },
    { path = "*.after", commit = { after = ["done"] } },
    { path = "cal/*.ms/*", writer = "w", readers = ["r"] },
    { path = "image", writer = "r" },
    { path = "done", writer = "flagger" },
]"#;

/// It works and sleeps on its way out.
const RAISE_IN_WITH: &str = r#"import time
try:
    with open(sys.argv[1], "w") as out: out.write("half"); os.write(2, b"KeyError"); raise KeyError
finally:
    end = time.process_time() + 0.6
    while time.process_time() < end: pass
    time.sleep(0.5)"#;
/// The file is closed as Python shuts down, which then takes a while.
const LEAVE_OPEN: &str = r#"import time
class Writer:
    def __del__(self, sleep=time.sleep): self.out.close(); sleep(1)
writer = Writer(); writer.out = open(sys.argv[1], "w"); writer.out.write("half"); raise KeyError"#;
const DROP_AND_FAIL: &str = r#"out = open(sys.argv[1], "w"); out.write("half"); os.write(2, b"KeyError"); del out; os._exit(1)"#;

#[test]
fn an_exception_fails_its_file_though_a_shell_reaps_python() {
    let cluster = crate::cluster(PIPELINE).start();
    for (path, code) in
        [("with.close", RAISE_IN_WITH), ("open.close", DROP_AND_FAIL), ("left.close", LEAVE_OPEN)]
    {
        cluster.task(0, "w", &format!("{} {path}; true", python(code))).fails_with("KeyError");
        cluster.task(1, "look", &format!("cat {path}")).fails_with(EIO);
    }
    let healthy = python(r#"open("good.close", "w").write("whole")"#);
    cluster.task(0, "w", &format!("{healthy}; true")).succeeds();
    assert_eq!(cluster.task(1, "look", "cat good.close").succeeds(), "whole");
}

#[test]
fn an_exception_fails_its_file_though_python_is_hidden() {
    let cluster = crate::cluster(PIPELINE).start();
    // This parent leaves it a zombie, whose status every kernel shows.
    let mut parent =
        cluster.shell(0, &format!("{} a.close 2>&1 & exec cat", python(RAISE_IN_WITH)));
    parent.wait_for_output("KeyError");
    cluster.task(1, "look", "cat a.close").fails_with(EIO);
}

#[test]
fn a_closed_file_commits_after_its_flag_though_a_shell_reaps_its_writer() {
    let cluster = crate::cluster(PIPELINE).start();
    cluster.task(0, "w", "echo sky > staged").succeeds();
    cluster.shell(0, "cp staged copied.after; mv staged moved.after; sleep 3; : > done").succeeds();
    assert_eq!(cluster.shell(1, "cat copied.after moved.after").succeeds(), "sky\nsky\n");
}

#[test]
fn a_hidden_pythons_tarfile_waits_for_the_commit() {
    let cluster = crate::cluster("").start();
    let writer =
        paused(cluster.task(0, "w", "exec 3> a; echo 1 >&3; echo paused; read -r; echo 2 >&3"));
    let pack = python(
        r#"import tarfile
with tarfile.open(os.environ["SCRATCH"] + "/a.tar", "w") as archive: archive.add("a")"#,
    );
    let mut packer = cluster.shell(0, &format!("{pack}; tar xOf $SCRATCH/a.tar"));
    wait_ended_or_waiting(&cluster, &mut packer, "a");
    resumed(writer).succeeds();
    assert_eq!(packer.succeeds(), "1\n2\n");
}

#[test]
fn an_input_to_come_is_not_missing_while_weir_run_is_paused() {
    let cluster = crate::cluster(PIPELINE).start();
    cluster.task(0, "w", "mkdir cal").succeeds();
    // The pause outlasts the two seconds for which a look at a caller's memory may block.
    let line =
        "echo paused; read -r; (sleep 4; echo > $SCRATCH/later) & test -e cal/7.ms/flags; wait";
    let reader = paused(cluster.task(1, "r", line));
    signal(reader.pid(), Signal::STOP);
    let reader = resumed(reader);
    wait_until("the pause is over", || cluster.scratch().join("later").exists());
    signal(reader.pid(), Signal::CONT);
    cluster.task(0, "w", "mkdir cal/7.ms; echo 3 > cal/7.ms/flags").succeeds();
    reader.succeeds();
}
