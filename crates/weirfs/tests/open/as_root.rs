//! Bind mounts and injected errors, which need root.

use crate::*;

#[test]
fn a_file_that_is_bound_elsewhere_can_be_appended_to() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "echo one >log; touch $SCRATCH/log").succeeds();
    let finished = cluster
        .task(
            0,
            "add",
            "unshare --mount sh -ec 'mount --bind log $SCRATCH/log; echo two >>$SCRATCH/log'",
        )
        .wait();
    known_error("file-bound-into-a-container-gives-eio", &finished, "Input/output error");
}

#[test]
fn root_writes_below_a_mount_that_it_has_just_detached() {
    let cluster = Cluster::start(WEIR, "");
    cluster.pause(0);
    let line = "umount --lazy --no-canonicalize --internal-only $N1; echo lost >$N1/result && echo written";
    let found = script(&cluster, line).wait().stdout;
    cluster.resume(0);
    let plain = weir_testkit::scripts::in_plain_folder(
        &cluster,
        "mkdir m disk; unshare --mount sh -ec 'mount --bind disk m; umount --lazy m; echo lost >m/result && echo written'",
    );
    weir_testkit::shared_limit(
        "lazily-unmounted-folder-takes-writes",
        [found.trim(), &plain],
        "written",
    );
}

#[test]
fn a_container_cannot_write_below_the_mount_after_a_restart() {
    let cluster = Cluster::start(WEIR, "");
    let line = format!("unshare --mount bash -c 'cd /; {PAUSE}; echo sky >$N1/a && echo written'");
    let container = paused(script(&cluster, &line));
    cluster.kill(0);
    cluster.restart();
    let found = (resumed(container).wait().stdout.contains("written"), cluster.state(1, "a"));
    let answers = Answers { right: (false, None), wrong: (true, None) };
    known_bug("container-writes-below-the-mount", found, answers);
}

const BLIND: &str = "setpriv --bounding-set=-sys_ptrace";

/// Node 0 may not inspect a program that is not dumpable.
fn with_a_blind_node(rules: &str) -> Cluster {
    let cluster = Cluster::start(WEIR, rules);
    cluster.kill(0);
    cluster.shell(1, &format!("cd /; {BLIND} \"$WEIR\" up")).succeeds();
    cluster.restart();
    cluster
}

#[test]
fn a_hidden_write_that_declines_to_append_is_not_appended_after_anothers() {
    let cluster = with_a_blind_node("");
    cluster.task(0, "make", "printf aaaa >a").succeeds();
    let code = python(
        r#"import ctypes; ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
fd, NOAPPEND = os.open("a", os.O_RDWR | os.O_APPEND), 0x20
input("paused"); os.write(fd, b"c")
try: os.pwritev(fd, [b"XX"], 6, NOAPPEND)
except OSError: pass
print("", os.fstat(fd).st_size); os.close(fd)"#,
    );
    let patcher = paused(cluster.shell(0, &format!("{BLIND} {code}")));
    let _other =
        paused(cluster.task(0, "add", &format!("exec 3>>a; printf bbbbbbbb >&3; {PAUSE}")));
    let answers = Answers { right: "13", wrong: "15" };
    known_bug("hidden-calls-can-be-misplaced", &*answer(resumed(patcher)), answers);
}

#[test]
fn a_hidden_pythons_exception_fails_its_file_though_it_opens_another() {
    let cluster = with_a_blind_node("files = [{ path = 'a', commit = 'close' }]");
    let code = python(
        r#"import ctypes; ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
try:
    with open("a", "w") as out: out.write("half"); raise KeyError
finally: report = open("report", "w"); input("paused")"#,
    );
    let _writer = paused(cluster.shell(0, &format!("{BLIND} {code}")));
    let end = || cluster.state(1, "a").filter(|state| state != "growing");
    let answers = Answers { right: None, wrong: Some("committed".into()) };
    known_bug("hidden-python-is-taken-for-harmless", poll(Duration::from_secs(30), end), answers);
}
