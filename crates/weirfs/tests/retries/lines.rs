//! A line from `weir retries` does the same work as the task did, or refuses.

use crate::*;

const BROKEN: &str = "test -e $SCRATCH/mended || exit";
/// Only the lines of a step that reads can be run.
const REPEATABLE: &str = r#"files = [{ path = "input", readers = ["w"] }]"#;

#[test]
fn a_line_has_every_variable_of_the_tasks_launcher() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    let mut rank = run(
        &cluster,
        0,
        "w",
        &[],
        &format!("{BROKEN}; echo $SLURM_PROCID/$SLURM_NTASKS >$SCRATCH/rank"),
    );
    rank.envs([("PMI_RANK", "2"), ("SLURM_PROCID", "2"), ("SLURM_NTASKS", "3")]);
    cluster.spawn(rank).fails();
    touch(&cluster, "mended");
    retry_all(&cluster, "export SLURM_PROCID=0").succeeds();
    assert_eq!(std::fs::read_to_string(cluster.scratch().join("rank")).unwrap(), "2/3\n");
}

#[test]
fn a_line_prints_into_the_same_file_on_another_disk() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    cluster
        .shell(
            0,
            &format!("$WEIR run --step w -- sh -ec '{BROKEN}; echo sky' > $SCRATCH/image; true"),
        )
        .fails();
    touch(&cluster, "mended");
    retry_all(&cluster, "").succeeds();
    assert_eq!(std::fs::read_to_string(cluster.scratch().join("image")).unwrap(), "sky\n");
}

#[test]
fn a_line_refuses_to_run_without_its_pipes_or_any_variable() {
    let many = "export $(printf 'MODULE_VARIABLE_%d=1 ' {1..300})";
    for (before, start, end, refusal) in [
        ("", "", "| cat", "--needs stdout"),
        ("", "until [ -e $SCRATCH/began ]; do sleep 0.05; done |", "", "--needs stdin"),
        ("", "", "< <(until [ -e $SCRATCH/began ]; do sleep 0.05; done); true", "--needs stdin"),
        ("mkfifo $SCRATCH/pipe || true", "", "<> $SCRATCH/pipe", "--needs stdin"),
        ("", "TERMS=3", "", "another value of TERMS"),
        (many, "THE_NUMBER_OF_TAYLOR_TERMS=3", "", "letters or more"),
    ] {
        let cluster = Cluster::start(WEIR, REPEATABLE);
        let line = format!(
            "{before}\n{start} $WEIR run --step w -- sh -ec 'touch $SCRATCH/began; {BROKEN}' {end}"
        );
        cluster.shell(0, &line).fails();
        touch(&cluster, "mended");
        retry_all(&cluster, before).fails_with(refusal);
    }
}

#[test]
fn a_line_does_not_wait_for_its_tasks_daemon() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    let line = format!("{BROKEN}; cd /; sleep 300 &");
    cluster.spawn(run(&cluster, 0, "w", &["--daemon", "sleep"], &line)).fails();
    touch(&cluster, "mended");
    retry_all(&cluster, "").succeeds();
}

#[test]
fn a_line_refuses_to_drop_a_result_on_another_disk_or_in_a_loops_pipe() {
    let task = format!("$WEIR run --step w -- sh -ec '{BROKEN}; echo 1'");
    for line in [
        format!("{task} > $SCRATCH/all || {{ echo 2 >> $SCRATCH/all; false; }}"),
        "$WEIR run --step w -- sh -c 'echo 2 >> $SCRATCH/all; false' > $SCRATCH/all; true".into(),
        format!("for i in 1; do {task}; true; done | cat"),
        r#"dash -c '$WEIR run --step w -- sh -c "echo half; false" > $SCRATCH/all; exit $?'"#
            .into(),
        format!("{task} 2>&1 | cat"),
    ] {
        let cluster = Cluster::start(
            WEIR,
            "steps.w.sink = true
                files = [{ path = 'raw', readers = ['w'], keep = 'until-read' }]",
        );
        cluster.shell(0, &line).fails();
        touch(&cluster, "mended");
        retry_all(&cluster, "").fails_with("--needs stdout");
    }
}

#[test]
fn a_line_runs_on_the_node_whose_mount_it_names() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    cluster.task(0, "first", "echo half > raw; exit 1").fails();
    cluster.weir(&["write-off", "--step", "first"]).succeeds();
    let mut command = cluster.task_command(1, "w");
    command.args(["sh", "-c", &format!("cd {}; cat raw | wc > out", cluster.mount(1).display())]);
    cluster.spawn(command).fails();
    retry_all(&cluster, "").fails_with(EIO);
    assert_ne!(cluster.state(2, "out").as_deref(), Some("committed"));
}

#[test]
fn a_line_has_the_tasks_redirections_and_refuses_to_run_without_its_variables() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    let job = format!("sh -c 'read n; {BROKEN}; echo $((n * ${{GAIN:-1}}))'");
    let line =
        format!("echo 2 > $SCRATCH/n; GAIN=3 $WEIR run --step w -- {job} < $SCRATCH/n > out");
    cluster.shell(0, &line).fails();
    touch(&cluster, "mended");
    retry_all(&cluster, "").fails_with("GAIN");
    retry_all(&cluster, "export GAIN=3").succeeds();
    assert_eq!(cluster.task(1, "r", "cat out").succeeds(), "6\n");
}

#[test]
fn a_line_refuses_to_run_without_what_the_task_read_from_a_pipe() {
    let (own, in_loop) = (("", "<<< list"), ("while read -r; do", "; done <<< $'1\\n2'"));
    for (job, (start, end), is_refused) in
        [("cat", own, true), ("true", own, true), ("cat", in_loop, true), ("true", in_loop, false)]
    {
        let cluster = Cluster::start(WEIR, REPEATABLE);
        cluster
            .shell(0, &format!("{start} $WEIR run --step w -- sh -c '{job}; {BROKEN}' {end}"))
            .fails();
        touch(&cluster, "mended");
        retry_all(&cluster, "").fails_with("standard input");
        let retried =
            weir_testkit::scripts::script(&cluster, "weir retries --ignore-pipes | bash -e");
        assert_eq!(retried.wait().stderr.contains("standard input"), is_refused);
        assert_eq!(awaited(&cluster), usize::from(is_refused));
    }
}

#[test]
fn a_line_leaves_the_mount_of_a_node_that_has_been_drained() {
    let cluster = Cluster::builder(WEIR, REPEATABLE).nodes(4).start();
    cluster.shell(0, &format!("$WEIR run --step w -- sh -c '{BROKEN}; echo > a'")).fails();
    touch(&cluster, "mended");
    cluster.weir(&["drain", cluster.name(0)]).succeeds();
    retry_all(&cluster, "").succeeds();
    cluster.weir(&["wait", "a"]).succeeds();
}

#[test]
fn a_reader_waits_for_all_of_a_steps_retries() {
    let rules = r#"steps.w.tasks = 2
        directories = [{ path = "cal", writer = "w", readers = ["r"], commit = "exit" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    for id in ["a", "b"] {
        named(&cluster, 0, "w", id, "mkdir -p cal; exit 1").fails();
    }
    let mut reader = cluster.spawn(run(&cluster, 1, "r", &["--wait-for-retries"], "ls cal"));
    for id in ["a", "b"] {
        reader.assert_blocked();
        let retry = paused(named(&cluster, 0, "w", id, &format!("{PAUSE}; mkdir cal/{id}")));
        reader.assert_blocked();
        resumed(retry).succeeds();
    }
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_clean_retry_does_not_find_the_random_temporary_name_that_it_left() {
    let cluster = Cluster::start(WEIR, "steps.w.retry = 'clean'");
    let ways = [
        ("file", "t=$(mktemp a.XXXX)", ""),
        ("folder", "t=$(mktemp -d tmp.XXXXXX)/a", "rmdir ${t%/a};"),
        ("uuid", "t=$(cat /proc/sys/kernel/random/uuid).tmp", ""),
    ];
    for (id, choose, tidy) in ways {
        let broken = BROKEN.replace("mended", id);
        let job = format!("cd {id}; {choose}; echo 1 > $t; {broken}; mv $t a; {tidy} ls");
        cluster.shell(0, &format!("mkdir {id}")).succeeds();
        named(&cluster, 0, "w", id, &job).fails();
        touch(&cluster, id);
        assert_eq!(named(&cluster, 0, "w", id, &job).succeeds(), "a\n");
    }
}

#[test]
fn a_temporary_name_does_not_excuse_another_workers_failed_result() {
    let cluster = Cluster::start(WEIR, "");
    let job =
        "read n; t=$(mktemp part_XXXX); echo $n > $t; mv $t part_000$n; [ $n != 1 ]; cat part*";
    for number in ["1", "2"] {
        let mut worker = cluster.task(0, "w", job);
        worker.send_line(number);
        worker.fails();
    }
}

#[test]
fn a_retry_starts_clean_after_such_a_rename_under_a_lock() {
    let cluster = Cluster::start(WEIR, "steps.w.retry = 'clean'");
    cluster.task(0, "prep", "echo old > f").succeeds();
    let other = paused(named(&cluster, 0, "w", "a", &format!("echo other > f; {PAUSE}")));
    named(&cluster, 0, "w", "b", "echo bad > new; flock lock mv new f; exit 1").fails();
    resumed(other).succeeds();
    assert_eq!(named(&cluster, 1, "w", "b", "cat f; echo good > f").succeeds(), "other\n");
}

const SCANS: &str =
    r#"files = [{ path = "cal/*/**", writer = "w", readers = ["r"], separate = true }]"#;

#[test]
fn a_listing_with_no_directory_rule_can_wait_for_a_retry() {
    let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 1\n{SCANS}"));
    let job = "mkdir -p cal/7; echo 1 > cal/7/a; test -e $SCRATCH/mended";
    cluster.task(0, "w", job).fails();
    let mut reader = cluster.spawn(run(&cluster, 1, "r", &["--wait-for-retries"], "cat cal/7/*"));
    reader.assert_blocked();
    touch(&cluster, "mended");
    cluster.task(2, "w", job).succeeds();
    assert_eq!(reader.succeeds(), "1\n");
}

#[test]
fn a_stat_that_waits_for_a_retry_outlasts_its_drafts() {
    let cluster = Cluster::start(WEIR, SCANS);
    named(&cluster, 0, "w", "a", "mkdir -p cal/7; echo 1 > cal/7/a; exit 1").fails();
    let mut reader =
        cluster.spawn(run(&cluster, 1, "r", &["--wait-for-retries"], "stat -c %s cal/7/a"));
    reader.assert_blocked();
    let job = format!("echo 22 > cal/7/a; {PAUSE}; echo 333 > cal/7/new; mv cal/7/new cal/7/a");
    let retry = paused(named(&cluster, 2, "w", "a", &job));
    reader.assert_blocked();
    resumed(retry).succeeds();
    assert_eq!(reader.succeeds(), "4\n");
}

#[test]
fn a_line_needs_a_pipe_that_was_empty_at_first_only_if_that_was_written_to() {
    let cluster = Cluster::builder(WEIR, REPEATABLE).nodes(4).start();
    let needs = || cluster.weir(&["retries"]).succeeds().matches("--needs stdin").count();
    let start = |id| paused(named(&cluster, 3, "w", id, &format!("{PAUSE}; false")));
    let mut closed = start("closed");
    closed.close_input();
    closed.fails();
    assert_eq!(needs(), 0);

    resumed(start("fed")).fails();
    assert_eq!(needs(), 1);

    // Its `weir run` learns of the write, the close and the end at once.
    let line = format!("{PAUSE}; cat; touch $SCRATCH/read; false");
    let mut late = paused(named(&cluster, 3, "w", "late", &line));
    late.signal(weir_testkit::Signal::STOP);
    late.send_line("");
    late.close_input();
    wait_until("the read", || cluster.scratch().join("read").exists());
    late.signal(weir_testkit::Signal::CONT);
    late.fails();
    assert_eq!(needs(), 2);
}

#[test]
fn the_line_of_a_lost_task_needs_the_pipe_that_it_was_fed_through() {
    let cluster = Cluster::builder(WEIR, REPEATABLE)
        .nodes(4)
        .env("WEIR_LOG", "weir_mount::commands::run=debug")
        .start();
    let _idle = paused(named(&cluster, 3, "w", "idle", PAUSE));
    let line = format!("{PAUSE}; sleep 600");
    let _fed = resumed(paused(named(&cluster, 3, "w", "fed", &line)));
    wait_until("the log to hear of it", || cluster.logs().contains("has been fed"));
    cluster.kill(3);
    wait_until("their loss", || awaited(&cluster) == 2);
    let script = cluster.weir(&["retries", "--ignore-pipes"]).succeeds();
    assert_eq!(script.matches("--needs stdin").count(), 1);
}

#[test]
fn a_line_needs_a_socket_unless_that_had_been_shut_before_its_task_began() {
    for (before, after, is_needed) in
        [("", r#"ours.send(b"row\n")"#, true), ("ours.shutdown(socket.SHUT_WR)", "", false)]
    {
        let cluster = Cluster::start(WEIR, REPEATABLE);
        let caller = format!(
            r#"import socket, subprocess
ours, its = socket.socketpair()
{before}
task = subprocess.Popen([os.environ["WEIR"], "run", "--step", "w", "sh", "-c", "echo; read x; false"], stdin=its, stdout=-1)
task.stdout.readline()
{after}
task.wait()"#
        );
        cluster.shell(0, &weir_testkit::tasks::python(&caller)).succeeds();
        assert_eq!(cluster.weir(&["retries"]).succeeds().contains("--needs stdin"), is_needed);
    }
}

#[test]
fn a_line_adds_to_a_scripts_log_that_was_empty_at_its_tasks_start() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    let task = format!("$WEIR run --step w -- sh -ec '{BROKEN}; echo sky' 2>/dev/null");
    cluster.shell(0, &format!("exec >$SCRATCH/log 2>&1; {task} || echo failed")).succeeds();
    touch(&cluster, "mended");
    retry_all(&cluster, "").succeeds();
    assert_eq!(std::fs::read_to_string(cluster.scratch().join("log")).unwrap(), "failed\nsky\n");
}

#[test]
fn a_script_fails_if_there_was_no_room_to_list_every_failed_task() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    // Each word of a command takes room in its record.
    let fail = "seq 170 | xargs -P8 -I{} $WEIR run --step w --task {} -- false $(yes x | head -1900) || true";
    cluster.shell(0, &format!("set +o pipefail; {fail}")).succeeds();
    assert!(awaited(&cluster) < 170);
    cluster.weir(&["write-off", "--step", "w"]).succeeds();
    retry_all(&cluster, "").fails_with("of which no record is kept");
}

#[test]
fn a_line_has_the_file_or_device_that_its_task_had_yet_to_read() {
    for (input, read) in [("$SCRATCH/list", "abc"), ("/dev/zero", "\0\0\0")] {
        let cluster = Cluster::start(WEIR, REPEATABLE);
        let task = format!("$WEIR run --step w -- sh -ec '{BROKEN}; head -c3 >out' <{input}");
        cluster.shell(0, &format!("echo abc >$SCRATCH/list; {task}")).fails();
        touch(&cluster, "mended");
        retry_all(&cluster, "").succeeds();
        assert_eq!(cluster.task(1, "r", "cat out").succeeds(), read);
    }
}

#[test]
fn a_line_does_not_name_the_mount_of_a_node_that_has_been_drained() {
    let cluster = Cluster::builder(WEIR, REPEATABLE).nodes(4).start();
    let line = format!("{BROKEN}; echo sky | tee {}/$0 | cat", cluster.mount(3).display());
    let mut plain = cluster.task_command(3, "w");
    plain.args(["sh", "-c", &line, "b"]);
    cluster.spawn(run(&cluster, 3, "w", &["--task", "a"], &line.replace("$0", "a"))).fails();
    cluster.spawn(plain).fails();
    touch(&cluster, "mended");
    cluster.weir(&["drain", cluster.name(3)]).succeeds();
    retry_all(&cluster, "").fails();
    assert_eq!(cluster.task(1, "r", "cat a").succeeds(), "sky\n");
    assert_eq!(awaited(&cluster), 1);
}

#[test]
fn a_line_does_not_need_the_list_of_a_loop_that_had_ended_before_its_task_began() {
    let cluster = Cluster::start(WEIR, REPEATABLE);
    let task = format!("read -r <$SCRATCH/go; exec $WEIR run --step w -- sh -c '{BROKEN}'");
    let each = format!("while read -r; do ({task}) & done <$SCRATCH/list");
    let line =
        format!("echo >$SCRATCH/list; mkfifo $SCRATCH/go; {each}; echo >$SCRATCH/go; wait $!");
    cluster.shell(0, &line).fails();
    assert_eq!(awaited(&cluster), 1);
    touch(&cluster, "mended");
    retry_all(&cluster, "").succeeds();
}

/// The one line that there is has `--needs` for `word`, unless the operator says that pipes do not matter.
#[track_caller]
fn assert_needs_a_declaration(cluster: &Cluster, word: &str) {
    wait_until("the failure", || awaited(cluster) == 1);
    let needs = format!("--needs {word}");
    assert!(cluster.weir(&["retries"]).succeeds().contains(&needs));
    retry_all(cluster, "").fails_with("weir retries --ignore-pipes");
    assert!(!cluster.weir(&["retries", "--ignore-pipes"]).succeeds().contains(&needs));
}

#[test]
fn the_line_of_a_task_that_was_fed_just_before_its_loss_refuses() {
    let rules = "files = [{ path = 'raw', readers = ['w'] }]";
    let cluster = Cluster::builder(WEIR, rules).nodes(4).start();
    let mut task = started(&cluster, 3, "w", "echo; read -r; echo fed; read -r");
    cluster.pause(3);
    task.send_line("row");
    task.wait_for_output("fed");
    cluster.kill(3);
    assert_needs_a_declaration(&cluster, "stdin");
}

#[test]
fn a_line_has_or_needs_every_input_of_its_task() {
    for (line, word) in [
        (
            "echo row | { until read -t0; do sleep 0.01; done; $WEIR run --step w -- false; true; }",
            "stdin",
        ),
        ("echo row >$SCRATCH/list; $WEIR run --step w -- false 3<$SCRATCH/list", "descriptors"),
        ("$WEIR run --step w -- false <(echo row)", "descriptors"),
    ] {
        let cluster = Cluster::start(WEIR, "files = [{ path = 'raw', readers = ['w'] }]");
        cluster.shell(0, line).wait();
        assert_needs_a_declaration(&cluster, word);
    }
}

#[test]
fn a_writers_line_refuses_to_drop_what_it_printed_into_two_pipes() {
    let rules = "files = [{ path = 'raw', readers = ['w'], keep = 'until-read' }, { path = 'cal', writer = 'w' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "$WEIR run --step w -- false 2>&1 | cat").fails();
    assert_needs_a_declaration(&cluster, "stdout");
}
