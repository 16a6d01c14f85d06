//! A task is told only a final size, unless it polls. One that polls is never failed for it.

use weir_testkit::{Cluster, Running, wait_until};

use crate::PRELUDE;

const PIPELINE: &str = r#"
[[files]]
path = "*.in"
writer = "w"
readers = ["r", "monitor"]
stream = true
poll = ["monitor"]
"#;

/// Has written "hello", and adds each line that it is sent, until an empty one.
fn writer(cluster: &Cluster, path: &str) -> Running {
    let line = "printf hello; while read -r more && [[ $more ]]; do printf $more; done";
    let writer = cluster.task(0, "w", &format!("exec > {path}; {line}"));
    cluster.wait_safe_bytes(1, path, 5);
    writer
}

fn finish(mut writer: Running, more: &str) {
    writer.send_line(&format!("{more}\n"));
    writer.succeeds();
}

/// Starts a task, and waits until it is blocked.
fn blocked(cluster: &Cluster, step: &str, line: &str) -> Running {
    let mut task = cluster.task(1, step, &format!("{PRELUDE} {line}"));
    task.assert_blocked();
    task
}

#[test]
fn a_task_that_goes_by_stat_gets_the_whole_file() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    // The library answers a process that keeps asking from shared memory.
    let busy = r#"echo > own; python3 -c 'import os
for _ in range(1000): os.stat("own")
print(*{os.stat("a.in").st_size for _ in range(1000)})'"#;
    let mut monitor = cluster.task(1, "monitor", &format!("{}; read -r", busy.replace("own", "m")));
    monitor.wait_for_output("5\n");
    let ways = [
        ("r", "stat -c %s a.in", "10\n"),
        ("other", "stat -c %s a.in", "10\n"),
        ("r", "head -c $(stat -c %s a.in) a.in", "helloworld"),
        ("r", "py read getsize a.in", "helloworld"),
        ("r", "read-c stat-mmap a.in", "helloworld"),
        ("r", busy, "10\n"),
    ];
    let readers = ways.map(|(step, line, _)| blocked(&cluster, step, line));
    wait_until("`weir why` to name the key", || {
        cluster.weir(&["why", "a.in"]).stdout.contains(r#"`poll = ["r"]`"#)
    });
    finish(writer, "world");
    assert_eq!(readers.map(Running::succeeds), ways.map(|(.., whole)| whole));
    monitor.send_line("");
    monitor.succeeds();
}

#[test]
fn a_growing_file_with_no_rule_does_not_pass_for_an_empty_one() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = cluster.task(0, "w", "exec 3> plain; printf hello >&3; echo; read -r");
    writer.wait_for_output("\n");
    let archive = "py read tarfile plain $SCRATCH/tar; tar xOf $SCRATCH/tar";
    let ways = [archive, "find . -name plain -empty -delete; cat plain"];
    let readers = ways.map(|line| blocked(&cluster, "other", line));
    writer.send_line("");
    writer.succeeds();
    assert_eq!(readers.map(Running::succeeds), ["hello"; 2]);
}

#[test]
fn a_failed_file_shows_no_size_to_a_task_that_does_not_poll() {
    let cluster = crate::cluster(PIPELINE).start();
    cluster.task(0, "w", "exec 3> a.in; printf hello >&3; kill -KILL $$").fails();
    cluster.task(1, "other", "stat -c %s a.in").fails_with("Input/output error");
    cluster.task(1, "w", "ls -l").succeeds();
    cluster.task(1, "other", "rm a.in").succeeds();
}

#[test]
fn the_writing_step_and_programs_outside_any_task_do_not_wait() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    for node in [0, 1] {
        assert_eq!(cluster.task(node, "w", "stat -c %s a.in").succeeds(), "5\n");
        assert_eq!(cluster.shell(node, "stat -c %s a.in").succeeds(), "5\n");
    }
    let mut sibling = cluster.task(0, "any", "exec 3> log; echo; read -r");
    sibling.wait_for_output("\n");
    assert_eq!(cluster.task(1, "any", "stat -c %s log").succeeds(), "0\n");
    sibling.send_line("");
    let archivers = ["w", "monitor"].map(|step| blocked(&cluster, step, "tar c a.in | tar xO"));
    finish(writer, "world");
    assert_eq!(archivers.map(Running::succeeds), ["helloworld"; 2]);
}

#[test]
fn a_task_that_polls_may_stop_at_the_last_safe_byte() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = writer(&cluster, "a.in");
    let line = "head -c $(stat -c %s a.in) a.in > so-far";
    cluster.task(1, "monitor", line).succeeds();
    assert_eq!(cluster.shell(2, "cat so-far").succeeds(), "hello");
    let line = "head -c $(getfattr --only-values -n user.weir.safe_bytes a.in) a.in";
    assert_eq!(cluster.task(1, "r", line).succeeds(), "hello");

    // It opens the file anew for each piece, and never reads an end-of-file.
    let line = "at=0; while ((at < 11)); do
        size=$(stat -c %s a.in); ((size > at)) || continue
        head -c $size a.in | tail -c +$((at + 1)) > piece-$at; at=$size; echo $at
    done";
    let mut follower = cluster.task(1, "monitor", line);
    follower.wait_for_output("5\n");
    writer.send_line("big");
    follower.wait_for_output("8\n");
    finish(writer, "end");
    follower.succeeds();
    assert_eq!(cluster.shell(2, "cat piece-*").succeeds(), "hellobigend");
}

#[test]
fn a_program_under_another_name_is_not_misled() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    let start = |(program, arguments): (&str, &str)| {
        let copy = format!("$SCRATCH/my-{program}");
        let line = format!("cp $(type -P {program}) {copy}; echo; {copy} {arguments}");
        let mut reader = cluster.task(1, "r", &line);
        reader.wait_for_output("\n");
        reader.assert_blocked();
        reader
    };
    let ways = [("wc", "-c < a.in"), ("tail", "-c 3 a.in"), ("tar", "c a.in | tar xO")];
    let readers = ways.map(start);
    finish(writer, "world");
    assert_eq!(readers.map(Running::succeeds), ["\n10\n", "\nrld", "\nhelloworld"]);
}

#[test]
fn tar_under_another_name_does_not_take_an_unfinished_file_for_empty() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = cluster.task(0, "w", "exec 3> a.in; echo; read -r; printf late >&3");
    writer.wait_for_output("\n");
    let line = "cp $(type -P tar) $SCRATCH/pack; echo; $SCRATCH/pack c a.in | tar xO";
    let mut reader = cluster.shell(1, line);
    reader.wait_for_output("\n");
    reader.assert_blocked();
    writer.send_line("");
    writer.succeeds();
    assert_eq!(reader.succeeds(), "\nlate");
}

#[test]
fn only_code_that_is_opening_the_file_gets_a_stand_in() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    let ways = [
        r#"python3 -c 'import os; print(os.fstat(os.open("a.in", 0)).st_size)'"#,
        r#"python3 -c 'import os; print(os.stat(os.open("a.in", 0)).st_size)'"#,
        r#"/usr/bin/python3 -c 'import os; print(10 * os.path.isfile(os.open("a.in", 0)))'"#,
        r#"python3 -c 'import mmap, os; print(len(mmap.mmap(os.open("a.in", 0), 0, prot=1)))'"#,
        "inquire a.in | sed -n 1p",
        r#"perl -le 'print -s STDIN' < a.in"#,
        r#"perl -le 'open F, "a.in"; print -s F'"#,
        "read-static print-size a.in",
        "cp $BIN/read-c $SCRATCH/cat; $SCRATCH/cat print-size a.in",
        "cp $BIN/read-c $SCRATCH/perl; $SCRATCH/perl print-size a.in",
    ];
    let readers = ways.map(|line| blocked(&cluster, "monitor", line));
    finish(writer, "world");
    assert_eq!(readers.map(Running::succeeds), ["10\n"; 10]);
}

/// The kernel drops an answer that another has overtaken, and goes by the other.
#[test]
fn a_waiting_seek_to_the_end_is_not_overtaken_by_a_stand_in() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    let mut seeker = cluster.task(1, "r", &format!("{PRELUDE} read-c print-end a.in"));
    seeker.wait_for_output("\n");
    seeker.assert_blocked();
    let descriptor = seeker.stdout();
    let mut onlooker = cluster.shell(1, "python3 -c 'import os; os.stat(input())'");
    onlooker.send_line(descriptor.trim());
    onlooker.assert_blocked();
    finish(writer, "world");
    assert_eq!(seeker.succeeds(), descriptor + "10\n");
}

#[test]
fn gfortran_waits_for_the_size_even_in_a_step_that_polls() {
    let cluster = crate::cluster(PIPELINE).start();
    let write = "exec 3> a.in; seq 100000 >&3; echo; read -r; kill -KILL $$";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    let mut reader = cluster.task(1, "monitor", &format!("{PRELUDE} fortran read-text a.in > sum"));
    wait_until("it to wait for the commit", || {
        cluster.weir(&["why", "a.in"]).stdout.contains("for the commit")
    });
    reader.assert_blocked();
    writer.send_line("");
    reader.fails();
    cluster.wait_state(2, "sum", "failed");
}

#[test]
fn gfortran_streams_under_a_bytes_rule_and_fails_with_its_writer() {
    let cluster = crate::cluster(&format!("{PIPELINE}commit = {{ bytes = 1000000 }}")).start();
    let write = "exec 3> a.in; seq 100000 >&3; echo; read -r; kill -KILL $$";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    let read = format!("{PRELUDE} fortran read-text a.in > sum || true");
    let mut reader = cluster.task(1, "monitor", &read);
    wait_until("it to wait for more bytes", || {
        cluster.weir(&["why", "a.in"]).stdout.contains("for more bytes")
    });
    reader.assert_blocked();
    writer.send_line("");
    // Its task exits 0, as it does where a formatted `read` takes the error for the end.
    reader.fails_with("was given an error for a.in");
    cluster.wait_state(2, "sum", "failed");
}

/// The kernel returns the pieces that it has, and drops the error for the next.
#[test]
fn a_large_read_that_is_cut_short_by_its_writers_death_fails_its_task() {
    let cluster = crate::cluster(PIPELINE).start();
    let write = "exec 3> a.in; head -c 3000000 /dev/zero >&3; echo; read -r; kill -KILL $$";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    let read =
        r#"python3 -c 'import os; print(len(os.read(os.open("a.in", 0), 8 << 20)))' > count"#;
    let reader = cluster.task(1, "r", read);
    wait_until("it to wait for more bytes", || {
        cluster.weir(&["why", "a.in"]).stdout.contains("for more bytes")
    });
    writer.send_line("");
    reader.fails();
    cluster.wait_state(2, "count", "failed");
}
