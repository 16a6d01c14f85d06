//! When a file commits.

use crate::*;

#[test]
fn a_hole_between_scattered_writes_does_not_meet_a_bytes_rule() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a.vis', commit.bytes = 3999 }]");
    let code = "fd = os.open('a.tmp', os.O_WRONLY | os.O_CREAT)
for at in range(0, 4000, 2): os.pwrite(fd, b'x', at)";
    python_task(&cluster, 0, "size", code).succeeds();
    let is_committed = cluster.task(0, "w", "mv a.tmp a.vis").wait().status.success();
    let answers = Answers { right: false, wrong: true };
    known_bug("renamed-hole-meets-a-bytes-rule", is_committed, answers);
}

#[test]
fn a_descriptor_that_dies_in_a_socket_fails_its_file_without_the_library() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', commit = 'close' }]");
    let code = r#"import socket
(ours, theirs), (go, says_go) = socket.socketpair(), os.pipe()
if not os.fork(): os.read(go, 1); os.kill(os.getpid(), 9)
theirs.close(); fd = os.open("a", os.O_WRONLY | os.O_CREAT); os.write(fd, b"half")
socket.send_fds(ours, [b"x"], [fd]); os.close(fd); os.write(says_go, b"x"); os.wait()"#;
    task_with(&cluster, 0, "w", &["--no-preload"], &python(code)).wait();
    let found = cluster.task(1, "look", "cat a").wait().stdout;
    known_bug("descriptor-in-a-socket-commits-half", &*found, Answers { right: "", wrong: "half" });
}

#[test]
fn a_dash_script_reads_its_redirected_output_on_another_host() {
    let rules = "files = [{ path = 'a', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    // As after `ssh`, the reader is no descendant of the script, which waits for it through a pipe.
    script(&cluster, "mkfifo $SCRATCH/back").succeeds();
    let mut job = paused(script(
        &cluster,
        "dash -c 'weir run --node n1 --step w -- echo made >$N1/a
        echo paused; cat $SCRATCH/back; true'",
    ));
    let _reader = cluster.task(1, "r", "cat a >$SCRATCH/back");
    wait_ended_or_waiting(&cluster, &mut job, "a");
    known_hang("dash-script-waits-for-its-own-output", || !job.is_running());
}

#[test]
fn a_file_that_is_closed_for_a_caught_exception_outlasts_a_later_failure() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', commit = 'close' }]");
    let code = "try:
    with open('a', 'w') as out: out.write('whole'); raise KeyError
except KeyError: pass
os._exit(1)";
    python_task(&cluster, 0, "w", code).fails();
    known_error(
        "caught-exception-fails-a-workers-file",
        &cluster.task(1, "r", "cat a").wait(),
        EIO,
    );
}

#[test]
fn a_dash_script_waits_for_its_redirected_output_with_weir_wait() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', writer = 'w', commit = 'exit' }]");
    let line =
        "dash -c 'weir run --node n1 --step w -- echo made >$N1/a; echo paused; weir wait a; true'";
    let mut job = paused(script(&cluster, line));
    known_hang("dash-script-waits-for-its-own-output", || !job.is_running());
}

#[test]
fn a_follower_keeps_a_draft_that_is_set_aside_before_its_close() {
    let rules = "[[files]]
        path = '*.vis'
        commit = 'close'
        stream = true
        writer = 'w'
        readers = ['r']";
    let cluster = Cluster::start(WEIR, rules);
    let again = "mv a.vis bad; exec 3>&-; echo whole >a.vis";
    let write = format!("exec 3>a.vis; echo draft >&3; {PAUSE}; {again}");
    let writer = paused(cluster.task(0, "w", &write));
    let reader = paused(cluster.task(1, "r", &format!("exec 3<a.vis; {PAUSE}; cat <&3")));
    resumed(writer).succeeds();
    let plain = weir_testkit::scripts::in_plain_folder(
        &cluster,
        &format!("exec 3>a.vis 4<a.vis; echo draft >&3; {again}; cat <&4"),
    );
    weir_testkit::shared_limit(
        "read-write-reader-keeps-a-draft-set-aside",
        [&*answer(resumed(reader)), &plain],
        "draft",
    );
}

#[test]
fn a_clean_retry_does_not_append_again_to_what_a_success_that_was_taken_back_had_committed() {
    let rules = "steps.w.retry = 'clean'
        files = [{ path = 'curve', writer = 'w' }, { path = 'late', writer = 'w', commit.after = 'flag' }, { path = 'flag', writer = 'flagger' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "monday", "echo monday > curve").succeeds();
    let line = "echo tuesday >> curve; echo x > late";
    named(&cluster, 0, "w", "tuesday", line).succeeds();
    cluster.task(1, "check", "echo > flag; exit 1").fails();
    wait_until("the success to be taken back", || awaited(&cluster) == 2);
    cluster.shell(1, "rm flag; touch flag").succeeds();
    named(&cluster, 1, "w", "tuesday", line).wait();
    let found = answer(cluster.task(2, "r", "cat curve"));
    let answers = Answers { right: "monday tuesday", wrong: "monday tuesday tuesday" };
    known_bug("clean-retry-doubles-rows-of-a-half-committed-task", &*found, answers);
}

#[test]
fn a_program_that_closes_its_flag_as_it_fails_commits_nothing_that_waits_for_that() {
    let rules = "files = [{ path = 'a', commit.after = 'flag' }, { path = 'flag', writer = 'w', commit = 'close' }]";
    let cluster = Cluster::start(WEIR, rules);
    let dies = r#"perl -e 'open my $a, ">a"; open my $flag, ">flag"; print $a "half"; die'"#;
    cluster.task(0, "w", dies).fails();
    let found = answer(cluster.task(1, "r", "cat a"));
    let answers = Answers { right: "(exit status: 1)", wrong: "half" };
    known_bug("killed-task-fails-a-closed-after-file", &*found, answers);
}
