//! When a task fails, and when the files that name no `commit` do.

use weir_testkit::Signal;

use crate::*;

const FAILED: Option<i32> = Some(125);
const CLEAN: &str = "retry = 'clean'";

/// As [`Cluster::task`], with the preloaded library or without.
fn task(cluster: &Cluster, node: usize, step: &str, preload: bool, line: &str) -> Running {
    let mut command = cluster.task_command(node, step);
    command.env("WEIR_NO_PRELOAD", if preload { "0" } else { "1" });
    command.args(["bash", "-c", &format!("cd \"$WEIR_MOUNT\"; {line}")]);
    cluster.spawn(command)
}

/// The outputs commit on close, and without `pipefail` the pipes exit 0.
#[test]
fn what_a_task_makes_of_half_an_input_never_commits() {
    let cluster = start();
    let tools = ["cat", "sed s/1/x/", "awk 1", "cut -c1-", "cat | tr 1 2", "cat | gzip"];
    let mut writer = cluster.task(0, "w", "exec 3> a.stream; seq 200000 >&3; echo pid $$; read -r");
    writer.wait_for_output("\n");
    let mut steps = Vec::new();
    for (tool, preload) in tools.into_iter().flat_map(|tool| [(tool, true), (tool, false)]) {
        let out = format!("{}.whole", steps.len());
        let line = format!("exec < a.stream; echo open; ({tool}) > {out}; echo > late-{out}; true");
        steps.push((out, task(&cluster, 1, "r", preload, &line)));
    }
    steps.iter_mut().for_each(|(_, step)| drop(step.wait_for_output("open")));
    kill(writer);
    for (out, step) in steps {
        let ended = step.wait();
        assert!(ended.stderr.contains("was given an error for a.stream"), "{ended}");
        assert_eq!(ended.status.code(), FAILED, "{ended}");
        cluster.wait_state(2, &out, "failed");
        cluster.wait_state(2, &format!("late-{out}"), "failed");
    }
}

#[test]
fn each_error_for_an_input_fails_a_task_unless_its_step_handles_errors() {
    for (keys, state) in [("", "failed"), ("handles_errors = true", "committed")] {
        let cluster = start_with("r", &format!("sink = true\n{keys}"));
        kill(half_written(&cluster, 0, "a.whole"));
        cluster.task(0, "w", "mkdir -p sets/a; echo > sets/a/a.dat; exit 1").fails();
        cluster.task(0, "w", "echo > a.kept").succeeds();
        cluster.task(1, "r", "cat a.kept").succeeds();
        wait_until("it to be freed", || !cluster.shell(1, "cat a.kept").wait().status.success());
        let meetings = ["cat a.whole", "cat missing.limited", "cat a.kept", "ls sets/a"];
        for (number, meeting) in meetings.into_iter().enumerate() {
            let line = format!("exec 3> {number}.whole; if {meeting}; then exit 9; fi");
            let ended = cluster.task(1, "r", &line).wait();
            assert_eq!(
                ended.status.code(),
                if keys.is_empty() { FAILED } else { Some(0) },
                "{ended}"
            );
            cluster.wait_state(2, &format!("{number}.whole"), state);
        }
    }
}

#[test]
fn a_missing_name_or_a_failed_output_that_is_written_again_fails_no_task() {
    let cluster = start();
    let line = "cat missing || true
        bash -c 'exec 3> a.whole; echo half >&3; kill -9 $$' || echo whole > a.whole
        echo > b.whole";
    cluster.task(0, "w", line).succeeds();
    assert_eq!(cluster.task(1, "r", "cat a.whole b.whole").succeeds(), "whole\n\n");
}

#[test]
fn a_descriptor_that_a_failed_task_inherited_commits_nothing() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.stream");
    let line = r#"exec 3> out
        "$WEIR" run --step r --node n2 -- sh -c 'echo head; cat a.stream' >&3 || true"#;
    let mut outer = cluster.shell(1, line);
    wait_until("the reader to wait", || cluster.weir(&["status"]).succeeds().contains("a.stream"));
    outer.assert_blocked();
    kill(writer);
    outer.wait();
    cluster.wait_state(2, "out", "failed");
}

#[test]
fn outside_a_task_an_error_fails_all_that_its_process_writes_from_then_on() {
    let cluster = start();
    kill(half_written(&cluster, 0, "a.whole"));
    let line = "exec 3> during; read -r < a.whole || : > after || true; (echo > other)";
    cluster.shell(1, line).wait();
    cluster.wait_state(2, "during", "failed");
    cluster.wait_state(2, "after", "failed");
    cluster.wait_state(2, "other", "committed");
}

#[test]
fn a_writer_that_fails_halfway_commits_nothing_by_default() {
    let pipeline = "[[files]]\npath = '*.out'\nwriter = 'w'\nreaders = ['r']";
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), pipeline);
    let writers = [
        r#"python3 -c 'import sys
with open(sys.argv[1], "w") as f: f.write("half"); raise ValueError' $out"#,
        "set -o pipefail; sh -c 'echo half; kill -9 $$' | gzip > $out",
        "trap 'exit 0' TERM; echo half > $out; kill -TERM $PPID; while :; do sleep 0.1; done",
        r#"perl -e 'open F, ">", shift; print F "half"; exit 1' $out"#,
    ];
    for (number, writer) in writers.into_iter().enumerate() {
        for (out, preload) in [(format!("{number}.out"), true), (number.to_string(), false)] {
            task(&cluster, 0, "w", preload, &format!("out={out}; {writer}")).fails();
            cluster.task(1, "r", &format!("cat {out}")).fails_with(EIO);
        }
    }
}

#[test]
fn outside_a_task_the_default_is_close() {
    let pipeline = "[[files]]\npath = 'default'\n[[files]]\npath = 'exit'\ncommit = 'exit'";
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), pipeline);
    let shell = cluster.shell(0, "echo > exit; echo > default; echo > unruled; read -r");
    ["default", "unruled"].iter().for_each(|path| cluster.wait_state(1, path, "committed"));
    assert_eq!(cluster.state(1, "exit").as_deref(), Some("growing"));
    finish(shell);
    cluster.wait_state(1, "exit", "committed");
}

#[test]
fn temporary_names_do_not_fire_a_directory() {
    let cluster = start();
    cluster.shell(0, "mkdir -p flows/a").succeeds();
    let mut reader = cluster.task(1, "r", "ls flows/a");
    let line = "cd flows/a; for f in a b c; do echo > $f.tmp; done; echo up; read -r
        for f in a b c; do mv $f.tmp $f.vis; done";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("up");
    reader.assert_blocked();
    finish(writer);
    assert_eq!(reader.succeeds(), "a.vis\nb.vis\nc.vis\n");
}

#[test]
fn a_closed_file_with_no_rule_commits_for_a_task_that_waits_and_for_nobody_else() {
    let cluster = start();
    let line = "mkdir d; for f in here there sized appended listed d/moved; do echo $f > $f; done
        exec 3> open; echo half >&3; echo up; read -r; echo whole >&3; exec 3>&-; read -r; exit 1";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("up");
    cluster.shell(0, "ls -l; mv d e").succeeds();
    cluster.shell(1, "ls -l").succeeds();
    assert_eq!(cluster.task(0, "x", "cat here").succeeds(), "here\n");
    assert_eq!(cluster.task(1, "x", "cat there; stat -c %s sized").succeeds(), "there\n6\n");
    let appended = cluster.task(1, "x", "echo more >> appended; cat appended");
    assert_eq!(appended.succeeds(), "appended\nmore\n");
    let mut reader = cluster.task(2, "x", "cat open");
    reader.assert_blocked();
    writer.send_line("");
    assert_eq!(reader.succeeds(), "half\nwhole\n");
    writer.send_line("");
    assert!(writer.fails().contains("had committed 5 files"));
    ["listed", "e/moved"].iter().for_each(|path| cluster.wait_state(1, path, "failed"));
}

/// Reads ten bytes, which Python's own calls would do again after `EINTR`.
const READ: &str = r#"
import ctypes
libc, buffer = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(8 << 20)
fd = os.open("a.stream", os.O_RDONLY)
"#;

#[test]
fn a_handler_runs_once_the_call_has_returned_in_full() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.stream");
    let mut readers = ["True", "False"].map(|interrupts| {
        let code = format!(
            "{READ}ran = []
for number in signal.SIGALRM, signal.SIGUSR1:
    signal.signal(number, lambda number, _: ran.append(number))
    signal.siginterrupt(number, {interrupts})
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01); print(os.getpid())
got = libc.read(fd, buffer, 10); signal.setitimer(signal.ITIMER_REAL, 0)
print(got, buffer.value, len(set(ran)))"
        );
        cluster.task(1, "r", &python(&code))
    });
    for reader in &mut readers {
        weir_testkit::signal(reader.wait_for_output("\n").trim().parse().unwrap(), Signal::USR1);
        reader.assert_blocked();
    }
    finish(writer);
    readers.into_iter().for_each(|it| assert!(it.succeeds().ends_with("\n10 b'helloworld' 2\n")));
}

/// The kernel splits the large read, and returns the earlier pieces as if the file ended there.
#[test]
fn a_read_that_a_signal_interrupts_or_cuts_short_fails_its_task() {
    let cluster = start_with("r", "interrupts = ['ALRM']");
    let mut writer = cluster.task(0, "w", "exec 3> a.stream; head -c 3M /dev/zero >&3; read -r");
    cluster.wait_safe_bytes(1, "a.stream", 3 << 20);
    let ways = [("TERM", "3 << 20", "-1"), ("ALRM", "3 << 20", "-1"), ("INT", "0", "1")];
    for (signal, offset, sign) in ways {
        let code = format!(
            r#"{READ}signal.signal(signal.SIG{signal}, lambda *_: None)
os.lseek(fd, {offset}, 0); out = open("{signal}.whole", "w"); print(os.getpid())
print(min(libc.read(fd, buffer, 8 << 20), 1)); errno_of(out.close)"#
        );
        let mut reader = cluster.task(1, "r", &python(&code));
        let pid = reader.wait_for_output("\n");
        wait_until("its read to wait", || {
            cluster.weir(&["why", "a.stream"]).stdout.contains(" has waited ")
        });
        reader.assert_blocked();
        cluster.shell(0, &format!("kill -{signal} {pid}")).succeeds();
        let ended = reader.wait();
        assert_eq!((ended.status.code(), &ended.stdout), (FAILED, &format!("{pid}{sign}\n")));
        cluster.wait_state(2, &format!("{signal}.whole"), "failed");
    }
    writer.send_line("");
    writer.succeeds();
}

#[test]
fn a_timer_leaves_no_gap_in_a_stalled_writers_stdio() {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), PIPELINE);
    let cluster = builder.memory("32MiB").spill("0").start();
    let mut ballast = cluster.task(0, "w", "echo $$; exec cat /dev/zero > ballast.whole");
    let pid = ballast.wait_for_output("\n").trim().parse().unwrap();
    wait_until("a stall", || cluster.weir(&["status"]).succeeds().contains("stalled"));
    let code = r#"
        import ctypes
        libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p
        file = ctypes.c_void_p(libc.fopen(b"a.whole", b"w"))
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01); print("up")
        for line in range(400000): libc.fprintf(file, b"%09d\n", line)
        libc.fclose(file); signal.setitimer(signal.ITIMER_REAL, 0)"#;
    let mut writer = cluster.task(0, "w", &python(code));
    writer.wait_for_output("up");
    // For longer than a brief wait is spared.
    (0..4).for_each(|_| writer.assert_blocked());
    weir_testkit::signal(pid, Signal::KILL);
    ballast.fails();
    cluster.shell(0, "rm ballast.whole").succeeds();
    writer.succeeds();
    cluster.task(1, "r", "seq -f %09.0f 0 399999 | cmp - a.whole").succeeds();
}

#[test]
fn a_program_may_exit_while_one_of_its_threads_waits() {
    let cluster = start();
    let code = r#"
        threading.Thread(target=lambda: open("never.whole"), daemon=True).start()
        open("out", "w").close(); input(); os._exit(0)"#;
    let reader = cluster.task(1, "r", &python(code));
    wait_until("it to wait", || cluster.weir(&["status"]).succeeds().contains("never.whole"));
    finish(reader);
}

#[test]
fn any_signal_ends_a_wait_for_a_lock_and_fails_nothing() {
    let cluster = start();
    let mut holder = cluster.shell(0, ": > lock; flock lock sh -c 'echo held; read -r _'");
    holder.wait_for_output("held");
    cluster.task(0, "w", "flock -w 0.3 lock true || echo gave up > a.whole").succeeds();
    finish(holder);
}

#[test]
fn a_file_that_another_node_deleted_is_not_named_as_committed() {
    let cluster = start();
    let mut writer = cluster.task(0, "w", "echo half > a.exit; echo up; read -r; exit 3");
    writer.wait_for_output("up");
    cluster.shell(1, "rm a.exit").succeeds();
    writer.send_line("");
    let said = writer.fails();
    assert!(!said.contains("committed"), "{said}");
}

fn limit_descriptors(cluster: &Cluster, node: usize, most: usize) {
    let mut prlimit = cluster.command("prlimit");
    prlimit.args([format!("--pid={}", cluster.pid(node)), format!("--nofile={most}:")]);
    cluster.spawn(prlimit).succeeds();
}

#[test]
fn a_server_short_of_descriptors_refuses_tasks_and_serves_those_that_it_has() {
    let cluster = start();
    cluster.task(0, "w", "mkdir -p sets/a; echo > sets/a/1.dat").succeeds();
    limit_descriptors(&cluster, 1, 192);
    let mut listers = Vec::new();
    let refused = loop {
        let mut lister = cluster.task(1, "r", "echo up; ls sets/a | wc -l");
        wait_until("it to start", || !lister.is_running() || lister.stdout().contains("up"));
        match lister.try_wait() {
            Some(ended) => break ended,
            None => listers.push(lister),
        }
    };
    assert!(refused.stderr.contains("short of file descriptors"), "{refused}");
    assert!(listers.len() > 60, "only {} tasks fit", listers.len());
    cluster.task(0, "w", "echo > sets/a/2.dat").succeeds();
    listers.into_iter().for_each(|lister| assert_eq!(lister.succeeds(), "up\n2\n"));
}

/// Python's `glob` takes an error for an empty directory.
#[test]
fn a_caller_that_cannot_be_identified_gets_an_error_and_its_task_fails() {
    let cluster = start();
    cluster.task(0, "w", "mkdir -p sets/a; echo > sets/a/1.dat").succeeds();
    let line = r#"cd /; echo up; read -r
        python3 -Ic 'import glob, sys; print(glob.glob(sys.argv[1]))' "$WEIR_MOUNT/sets/a/*"; true"#;
    let mut lister = cluster.task(1, "r", line);
    lister.wait_for_output("up");
    limit_descriptors(&cluster, 1, 3);
    lister.send_line("");
    lister.wait_for_output("[]");
    limit_descriptors(&cluster, 1, 1024);
    lister.fails_with("cannot tell which task");
}

#[test]
fn processes_that_have_ended_cost_no_descriptors_while_their_files_wait() {
    let cluster = start();
    let count = || std::fs::read_dir(format!("/proc/{}/fd", cluster.pid(0))).unwrap().count();
    let before = count();
    let mut writer =
        cluster.task(0, "w", "for n in {1..300}; do tee $n <<< x; done; echo up; read");
    writer.wait_for_output("up");
    wait_until("its descriptors to be closed", || count() < before + 100);
    finish(writer);
}

fn named(cluster: &Cluster, id: &str, line: &str) -> Running {
    let mut command = cluster.weir_command(None);
    command.args([
        "run",
        "--step",
        "w",
        "--node",
        cluster.name(0),
        "--task",
        id,
        "--",
        "bash",
        "-ec",
    ]);
    command.arg(format!("cd $WEIR_MOUNT; {line}"));
    cluster.spawn(command)
}

#[test]
fn a_retry_never_drops_what_another_task_added_to_its_file() {
    let cluster = start_with("w", CLEAN);
    cluster.shell(0, "echo 0 | tee left stayed blind").succeeds();
    let line =
        "exec 3>> left 4>> blind; echo b >&4; echo b | tee -a stayed >&3; echo up; read -r; false";
    let mut first = named(&cluster, "b", line);
    first.wait_for_output("up");
    // Its lines cannot be kept without the other's, whether it has looked at the file or not.
    named(&cluster, "a", "test -s left; echo a >> left; echo a >> blind").succeeds();
    let mut staying = named(&cluster, "c", "echo c >> stayed; echo up; read -r");
    staying.wait_for_output("up");
    first.send_line("");
    first.fails();
    named(&cluster, "b", "echo b >> left").fails_with(EIO);
    named(&cluster, "b", "echo b >> blind").fails_with(EIO);
    for name in ["left", "blind"] {
        assert_eq!(cluster.state(1, name).as_deref(), Some("failed"));
    }
    // Nor does the retry of a task that came later, and failed too.
    for (id, line) in [("d", "echo d > F; false"), ("e", "echo e > e; mv e F; false")] {
        for name in ["left", "blind"] {
            named(&cluster, id, &line.replace('F', name)).fails();
            named(&cluster, id, &format!("echo more >> {name}")).fails_with(EIO);
        }
    }
    named(&cluster, "b", "echo b > stayed").succeeds();
    staying.send_line("");
    staying.fails_with("stayed failed");
}

#[test]
fn a_task_that_succeeds_commits_the_closed_file_that_it_joined_if_it_has_no_rule() {
    let cluster = start_with("w", CLEAN);
    let mut first =
        named(&cluster, "b", "echo b >> log; echo up; read -r; echo lost >> log; false");
    first.wait_for_output("up");
    named(&cluster, "a", "echo a >> log").succeeds();
    first.send_line("");
    first.fails();
    named(&cluster, "b", "echo again >> log").succeeds();
    assert_eq!(cluster.task(1, "r", "cat log").succeeds(), "b\na\nagain\n");
}

#[test]
fn a_retry_never_drops_what_another_task_wrote_in_a_file_that_it_renamed_over() {
    let cluster = start_with("w", CLEAN);
    for book in ["book.exit", "book"] {
        cluster.shell(0, &format!("echo 0 > {book}; touch lock")).succeeds();
        let add = format!("flock lock sh -c 'echo a >> {book}'; echo up; read -r");
        let mut first = named(&cluster, "a", &add);
        first.wait_for_output("up");
        let update = format!("flock lock sh -ec 'cat {book} > new; echo b >> new; mv new {book}'");
        named(&cluster, "b", &format!("{update}; false")).fails();
        first.send_line("");
        first.succeeds();
        assert_eq!(cluster.state(1, book).as_deref(), Some("failed"));
        named(&cluster, "b", &update).succeeds();
        assert_eq!(cluster.task(1, "r", &format!("cat {book}")).succeeds(), "0\na\nb\n");
    }
}

#[test]
fn the_retries_of_all_who_wrote_a_failed_file_start_clean_in_any_order() {
    let cluster = start_with("w", CLEAN);
    for (path, order) in [("1.exit", ["a", "b"]), ("2.exit", ["b", "a"])] {
        named(&cluster, path, &format!("echo 0 > {path}")).succeeds();
        let append = |id: &str, then: &str| {
            named(&cluster, &format!("{id}{path}"), &format!("echo {id} >> {path}; {then}"))
        };
        let mut first = append("a", "echo up; read -r");
        first.wait_for_output("up");
        append("b", "false").fails();
        first.send_line("");
        first.fails_with(&format!("{path} failed"));
        named(&cluster, "stranger", &format!("echo c >> {path}")).fails_with(EIO);
        order.into_iter().for_each(|id| drop(append(id, "").succeeds()));
        let read = cluster.task(1, "r", &format!("xargs < {path}")).succeeds();
        assert_eq!(read, format!("0 {}\n", order.join(" ")));
    }
}

#[test]
fn a_name_that_a_fired_directory_refuses_fails_the_task() {
    let cluster = start();
    cluster.task(0, "w", "mkdir -p sets/a; echo | tee sets/a/{1,2}.dat").succeeds();
    cluster.task(0, "w", "echo > sets/a/3.dat || true").fails_with("the task has failed");
}

#[test]
fn a_task_that_fails_between_two_closes_does_not_keep_other_nodes_out() {
    let cluster = start();
    cluster.task(0, "w", "echo 1 > a.twice; exit 1").fails();
    cluster.task(1, "w", "echo 2 > a.twice; echo 3 >> a.twice").succeeds();
    assert_eq!(cluster.task(2, "r", "cat a.twice").succeeds(), "2\n3\n");
}

#[test]
fn a_refused_change_to_a_file_with_two_names_fails_the_task() {
    let cluster = start();
    cluster.task(0, "w", "echo old > a").succeeds();
    cluster.task(0, "w", "ln a b; echo new >> b || true").fails_with("the task has failed");
}
