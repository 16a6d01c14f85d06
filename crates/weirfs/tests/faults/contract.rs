//! The promises that the recorded workload does not reach: recovery by hand, and rarer rules.

use std::fs;

use weir_testkit::{Cluster, Running, Signal, wait_until};

use crate::{EIO, WEIR};

const PIPELINE: &str = r#"
[steps.counted]
tasks = 2

[[files]]
path = "*.vis"
writer = "ingest"
readers = ["calibrate"]
commit= "close"
stream = true

[[files]]
path = "*.counted"
writer = "counted"
readers = ["calibrate"]
commit= "close"

[[files]]
path = "*.twice"
writer = "ingest"
readers = ["calibrate"]
commit = { closes = 2 }

[[files]]
path = "*.ten"
writer = "ingest"
readers = ["calibrate"]
commit = { bytes = 10 }
stream = true

[[files]]
path = "*.exit"
writer = "ingest"
readers = ["calibrate"]
commit = "exit"
save_to = "results"

[[files]]
path = "*.after"
writer = "ingest"
readers = ["calibrate"]
commit = { after = ["{1}.vis"] }

[steps.calibrate]
sink = true
[[files]]
path = "*.once"
writer = "ingest"
readers = ["calibrate"]
commit= "close"
keep = "until-read"

[[files]]
path = "*.soon"
writer = "ingest"
readers = ["calibrate"]
commit= "close"
wait_limit = "1s"

[[directories]]
path = "scan"
writer = "ingest"
readers = ["calibrate"]
commit = { files = 3, matching = "*" }
"#;

fn start() -> Cluster {
    Cluster::start(WEIR, PIPELINE)
}

#[track_caller]
fn salvage(cluster: &Cluster, path: &str) -> String {
    cluster.weir(&["salvage", path, "salvaged"]).succeeds();
    let salvaged = cluster.root().join("salvaged");
    let text = fs::read_to_string(&salvaged).unwrap();
    fs::remove_file(salvaged).unwrap();
    text
}

#[test]
fn what_was_synced_can_be_salvaged_after_its_node_is_destroyed() {
    let cluster = start();
    let script = "import os; f = os.open('a.vis', os.O_WRONLY | os.O_CREAT); os.write(f, b'synced'); \
                  os.fsync(f); print('done', flush=True); input()";
    let mut writer = cluster.task(0, "ingest", &format!("python3 -c \"{script}\""));
    writer.wait_for_output("done");
    cluster.wipe(0);
    cluster.task(1, "calibrate", "cat a.vis").fails_with(EIO);
    assert_eq!(salvage(&cluster, "a.vis"), "synced");
    assert!(cluster.weir(&["why", "a.vis"]).stdout.contains("n1"));
    wait_until("a log line for the errno", || cluster.logs().contains("a.vis"));
}

#[test]
fn fsync_and_close_do_not_return_with_one_copy() {
    let cluster = start();
    let script = |name, call| {
        format!(
            "python3 -c \"import os; f = os.open('{name}.vis', os.O_WRONLY | os.O_CREAT); os.fsync(f); \
             print('open', flush=True); input(); os.write(f, b'x'); os.{call}(f); print('back', flush=True)\""
        )
    };
    // In a task, `close` is no proof and `weir run`'s status is: see `ahead`.
    let mut writers = [
        cluster.task(0, "ingest", &script("fsync", "fsync")),
        cluster.shell(0, &script("close", "close")),
    ];
    writers.iter_mut().for_each(|writer| _ = writer.wait_for_output("open"));
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    for writer in &mut writers {
        writer.send_line("");
        writer.assert_blocked();
        assert_eq!(writer.stdout(), "open\n");
    }
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    writers.into_iter().for_each(|writer| _ = writer.succeeds());
}

#[test]
fn a_failed_rewrite_keeps_the_old_generation_for_open_handles_and_salvage() {
    let cluster = start();
    cluster.task(0, "ingest", "echo old > a.vis").succeeds();
    let mut holder = cluster.task(2, "calibrate", "exec 3<a.vis; echo open; read -r; cat <&3");
    holder.wait_for_output("open");
    cluster.task(1, "ingest", "exec 3>a.vis; kill -KILL $$").fails();
    cluster.task(0, "calibrate", "cat a.vis").fails_with(EIO);
    cluster.weir(&["salvage", "a.vis", "salvaged"]).succeeds();
    assert_eq!(fs::read_to_string(cluster.root().join("salvaged")).unwrap(), "old\n");

    cluster.task(1, "ingest", "echo new > a.vis; echo more >> a.vis").succeeds();
    assert_eq!(cluster.task(0, "calibrate", "cat a.vis").succeeds(), "new\nmore\n");
    holder.assert_blocked();
    holder.send_line("");
    assert_eq!(holder.succeeds(), "open\nold\n");
}

#[test]
fn a_committed_file_outlives_a_rename_to_a_rule_that_is_never_met() {
    let cluster = Cluster::builder(WEIR, PIPELINE).nodes(4).start();
    let sum = cluster.task(0, "ingest", "head -c 9M /dev/urandom | tee a | cksum").succeeds();
    let mut renamer = cluster.task(0, "ingest", "mv a a.exit; echo moved; read -r");
    renamer.wait_for_output("moved");
    let mut reader = cluster.task(1, "calibrate", "cksum < a.exit");
    reader.assert_blocked();
    cluster.wipe(0);
    reader.fails_with(EIO);
    cluster.restart();
    cluster.wait_healthy();
    let saved = cluster.root().join("results/a.exit");
    assert!(!saved.exists(), "it was saved under a rule that it has not met");

    cluster.weir(&["salvage", "--restore", "a.exit"]).succeeds();
    assert_eq!(cluster.task(2, "calibrate", "cksum < a.exit").succeeds(), sum);
    wait_until("the restored file to be saved", || saved.exists());
    assert_eq!(cluster.shell(3, &format!("cksum < {}", saved.display())).succeeds(), sum);
}

#[test]
fn a_night_goes_on_without_a_lost_nodes_chunk() {
    let cluster = start();
    cluster.task(1, "ingest", "mkdir scan; echo > scan/a; echo > scan/b").succeeds();
    let mut lost = cluster.task(0, "ingest", "exec 3>scan/c; echo open; read -r");
    lost.wait_for_output("open");
    let mut lister = cluster.task(2, "calibrate", "ls scan");
    lister.assert_blocked();
    cluster.wipe(0);
    assert_eq!(lister.fails_with(EIO).stdout, "a\nb\nc\n");

    cluster.task(1, "ingest", "rm scan/c").succeeds();
    let mut lister = cluster.task(2, "calibrate", "ls scan");
    lister.assert_blocked();
    cluster.weir(&["expect", "scan", "--files", "2"]).succeeds();
    assert_eq!(lister.succeeds(), "a\nb\n");
    cluster.task(1, "ingest", "echo > scan/late").fails();
}

#[test]
fn no_wait_outlasts_its_writer_step_or_its_limit() {
    let cluster = start();
    cluster.task(1, "calibrate", "cat a.soon").fails();
    let mut interrupted = cluster.task(1, "calibrate", "cat a.vis");
    interrupted.assert_blocked();
    interrupted.signal_group(Signal::TERM);
    interrupted.fails();

    cluster.task(1, "ingest", "mkdir scan").succeeds();
    let mut waits =
        ["cat a.vis", "ls scan", "cat a.twice"].map(|line| cluster.task(2, "calibrate", line));
    cluster.task(1, "ingest", "echo once > a.twice").succeeds();
    waits.iter_mut().for_each(|wait| wait.assert_blocked());
    cluster.weir(&["finish", "ingest"]).succeeds();
    waits.into_iter().for_each(|wait| _ = wait.fails());
}

#[test]
fn a_step_fails_with_a_lost_node_and_a_retry_reopens_it() {
    let cluster = start();
    let mut reader = cluster.task(2, "calibrate", "cat b.counted");
    cluster.task(1, "counted", "echo a > a.counted").succeeds();
    let mut lost = cluster.task(0, "counted", "echo running; read -r");
    lost.wait_for_output("running");
    reader.assert_blocked();
    cluster.kill(0);
    reader.fails();

    let mut retry = cluster.task(1, "counted", "echo running; read -r; echo b > b.counted");
    retry.wait_for_output("running");
    let mut reader = cluster.task(2, "calibrate", "cat b.counted");
    reader.assert_blocked();
    retry.send_line("");
    retry.succeeds();
    assert_eq!(reader.succeeds(), "b\n");
}

#[test]
fn a_refused_write_or_a_gap_fails_a_file() {
    let cluster = start();
    let python = |line| {
        format!(
            "python3 -c \"import os; f = os.open('a.vis', os.O_WRONLY | os.O_CREAT | os.O_TRUNC); {line}\" || true"
        )
    };
    for (path, line) in [
        ("a.ten", "printf 12345 > a.ten".to_owned()),
        ("b.ten", "{ printf 12345; printf 678901 || true; } > b.ten".to_owned()),
        ("a.vis", python("os.write(f, b'abc'); os.pwrite(f, b'x', 1)")),
        ("a.vis", python("os.write(f, b'abc'); os.pwrite(f, b'x', 9); os.close(f)")),
    ] {
        let mut task = cluster.task(0, "ingest", &line);
        wait_until("the task to end", || !task.is_running());
        cluster.task(1, "calibrate", &format!("cat {path}")).fails_with(EIO);
    }
}

#[test]
fn a_signalled_task_has_failed_whatever_its_status() {
    let cluster = start();
    let line =
        "trap 'exit 0' TERM; echo > a.vis; echo > a.exit; echo ready; while :; do sleep 0.05; done";
    let mut writer = cluster.task(0, "ingest", line);
    writer.wait_for_output("ready");
    writer.signal(Signal::TERM);
    assert!(writer.fails().contains("a.vis"), "weir run names what it had committed");
    cluster.task(1, "calibrate", "cat a.exit").fails_with(EIO);
    cluster.task(1, "calibrate", "cat a.vis").succeeds();
}

#[test]
fn a_file_follows_the_fate_of_the_one_it_comes_after() {
    let cluster = start();
    let mut good = cluster.task(0, "ingest", "{ echo open >&2; read -r; } 2>&1 > a.vis");
    let mut lost = cluster.task(2, "ingest", "{ echo open >&2; read -r; } 2>&1 > b.vis");
    good.wait_for_output("open");
    lost.wait_for_output("open");
    let _writer = cluster.task(1, "ingest", "echo a > a.after; echo b > b.after");
    let [mut a, mut b] =
        ["cat a.after", "cat b.after"].map(|line| cluster.task(0, "calibrate", line));
    a.assert_blocked();
    b.assert_blocked();
    cluster.kill(2);
    b.fails_with(EIO);
    good.send_line("");
    assert_eq!(a.succeeds(), "a\n");
}

#[test]
fn a_second_node_cannot_write_a_growing_file() {
    let cluster = start();
    let mut writer = cluster.task(0, "ingest", "{ echo mine; read -r; } > a.vis");
    cluster.wait_safe_bytes(1, "a.vis", 5);
    cluster.task(1, "ingest", "echo theirs > a.vis").fails_with("busy");
    cluster.task(1, "ingest", "echo theirs >> a.vis").fails_with("busy");
    writer.send_line("");
    writer.succeeds();
    assert_eq!(cluster.task(2, "calibrate", "cat a.vis").succeeds(), "mine\n");
}

#[test]
fn only_a_reader_that_succeeds_frees_a_file() {
    let cluster = start();
    cluster.task(0, "ingest", "echo data > a.once").succeeds();
    cluster.task(1, "calibrate", "cat a.once; exit 1").fails();
    let mut lost = cluster.task(2, "calibrate", "cat a.once; read -r");
    lost.wait_for_output("data");
    cluster.kill(2);
    assert_eq!(cluster.task(1, "calibrate", "cat a.once").succeeds(), "data\n");
    wait_until("the file to be freed", || {
        !cluster.task(0, "calibrate", "cat a.once").wait().status.success()
    });
}

#[test]
fn a_file_is_saved_even_if_its_writers_node_dies_right_after_the_commit() {
    let cluster = start();
    cluster.task(0, "ingest", "head -c 30M /dev/urandom | tee \"$SCRATCH/a\" > a.exit").succeeds();
    cluster.wipe(0);
    let saved = cluster.root().join("results/a.exit");
    wait_until("the saved copy", || saved.exists());
    assert!(fs::read(saved).unwrap() == fs::read(cluster.scratch().join("a")).unwrap());
}

#[test]
fn open_handles_keep_a_generation_that_is_replaced() {
    let cluster = Cluster::builder(WEIR, PIPELINE).nodes(4).start();
    let sum = cluster.task(0, "ingest", "head -c 20M /dev/urandom | tee a.vis | cksum").succeeds();
    let hold =
        |node| cluster.task(node, "calibrate", "exec 3<a.vis; echo open; read -r; cksum <&3");
    let mut holders = [0, 1, 2, 3].map(hold);
    holders.iter_mut().for_each(|holder| _ = holder.wait_for_output("open"));
    cluster.task(0, "ingest", "echo new > a.vis").succeeds();
    for mut holder in holders {
        holder.assert_blocked();
        holder.send_line("");
        assert_eq!(holder.succeeds(), format!("open\n{sum}"));
    }
}

#[test]
fn open_handles_keep_a_file_that_is_gone_through_the_loss_of_either_holder() {
    let removals = ["rm a.vis", "echo new > a.vis", "echo new > b; mv b a.vis"];
    for (removal, is_silent) in removals.into_iter().zip([false, true, false]) {
        let cluster = Cluster::builder(WEIR, PIPELINE).nodes(6).start();
        let line = "head -c 20M /dev/urandom | tee a.vis | cksum";
        let sum = cluster.task(0, "ingest", line).succeeds();
        // Some read from the home, some from the second, and the last from a relay.
        let line = "exec 3<a.vis; echo open; read -r; cksum <&3";
        let mut readers = [1, 2, 3, 4, 5].map(|node| cluster.task(node, "calibrate", line));
        readers.iter_mut().for_each(|reader| _ = reader.wait_for_output("open"));
        cluster.task(1, "ingest", removal).succeeds();
        readers[0].assert_blocked();
        if is_silent {
            cluster.pause(0)
        } else {
            cluster.kill(0)
        }
        readers.iter_mut().for_each(|reader| reader.send_line(""));
        for reader in readers {
            assert_eq!(reader.succeeds(), format!("open\n{sum}"), "after {removal}");
        }
    }
}

/// The writer's node shows sizes that it has not yet reported to anybody.
#[test]
fn a_size_does_not_shrink_on_a_writers_node_that_is_retired() {
    let cluster = Cluster::builder(WEIR, PIPELINE).arg("--timeout=3s").start();
    let _writer = cluster.task(0, "ingest", "while echo more; do sleep 0.002; done > a.vis");
    cluster.wait_state(0, "a.vis", "growing");
    let watch = r#"python3 -u -c '
import os
most, has_failed = 0, False
print("watching")
while not has_failed:
    has_failed = os.getxattr("a.vis", "user.weir.state") == b"failed"
    size = os.stat("a.vis").st_size
    assert size >= most, (size, most)
    most = size
print(most)'"#;
    let mut watcher = cluster.shell(0, watch);
    watcher.wait_for_output("watching");
    watcher.assert_blocked();
    cluster.pause(0);
    cluster.wait_state(1, "a.vis", "failed");
    cluster.resume(0);
    let most: u64 = watcher.succeeds().lines().last().unwrap().parse().unwrap();

    // Nothing on that node has to remember it.
    let size = |node| fs::metadata(cluster.path(node, "a.vis")).unwrap().len();
    wait_until("the last size, on another node", || size(1) >= most);
    cluster.kill(0);
    cluster.restart();
    assert!(size(0) >= most);
}

/// `tar` never opens a file whose size is 0.
#[test]
fn a_failed_file_is_never_taken_for_an_empty_one() {
    let cluster = start();
    cluster.task(0, "ingest", "exec 3>a.vis; kill -KILL $$").fails();
    for step in ["calibrate", "counted"] {
        cluster.task(1, step, "tar cf \"$SCRATCH/a.tar\" a.vis").fails_with(EIO);
    }
}

#[test]
fn a_task_that_outlives_weir_down_gets_errors_and_no_local_folder() {
    let cluster = start();
    let line =
        "cd /; echo ready; read -r; mkdir -p \"$WEIR_MOUNT/scan\"; echo > \"$WEIR_MOUNT/scan/a\"";
    let mut late = cluster.task(0, "ingest", &format!("{line}; echo written"));
    late.wait_for_output("ready");
    cluster.weir(&["down"]).succeeds();
    if late.is_running() {
        late.send_line("");
    }
    assert_eq!(late.wait().stdout, "ready\n");
}

/// A task's child first uses the mount once `fault` has failed the task. It may be refused or killed.
fn a_late_child_commits_nothing(fault: fn(&Cluster, &Running)) {
    let cluster = start();
    let wait = r#"until [ -e "$SCRATCH/go" ]; do sleep 0.05; done"#;
    let write = r#"sh -c 'echo half > "$WEIR_MOUNT/a.exit"'"#;
    let line = format!("cd /; ({wait}; {write}) > /dev/null 2>&1 & echo $! ready; wait");
    let mut task = cluster.task(0, "ingest", &line);
    let child = task.wait_for_output("ready").split(' ').next().unwrap().to_owned();
    fault(&cluster, &task);
    fs::write(cluster.scratch().join("go"), "").unwrap();
    wait_until("the child to end", || {
        fs::read(format!("/proc/{child}/cmdline")).unwrap_or_default().is_empty()
    });
    task.fails();
    wait_until("its file to settle", || cluster.state(0, "a.exit").as_deref() != Some("growing"));
    assert_ne!(cluster.state(0, "a.exit").as_deref(), Some("committed"));
}

#[test]
fn a_task_that_outlives_its_server_commits_nothing_on_the_next() {
    a_late_child_commits_nothing(|cluster, _| {
        cluster.kill(0);
        cluster.restart();
    });
    a_late_child_commits_nothing(|cluster, _| {
        cluster.weir(&["down"]).succeeds();
        cluster.restart();
    });
}

#[test]
fn a_task_that_outlives_weir_run_commits_nothing() {
    a_late_child_commits_nothing(|_, task| task.signal(Signal::KILL));
}

#[test]
fn only_what_is_left_of_a_failed_task_is_refused() {
    let cluster = start();
    for (status, answer) in [(0, "0\n"), (1, "2\n")] {
        let (go, result) = (format!("go{status}"), cluster.scratch().join(format!("end{status}")));
        let wait = format!(r#"until [ -e "$SCRATCH/{go}" ]; do sleep 0.05; done"#);
        let list = format!(r#"set +e; env -i ls "$WEIR_MOUNT"; echo $? > {result:?}"#);
        let line = format!("cd /; ({wait}; {list}) > /dev/null 2>&1 & exit {status}");
        let mut task = cluster.task_command(0, "ingest");
        task.env("WEIR_DAEMONS", "bash").args(["bash", "-c", &line]);
        cluster.spawn(task).wait();
        fs::write(cluster.scratch().join(go), "").unwrap();
        let read = || fs::read_to_string(&result).unwrap_or_default();
        wait_until("the child to end", || !read().is_empty());
        assert_eq!(read(), answer);
    }
}

/// The reader's node hears nothing between its open and the replacement of what it opened.
#[test]
fn a_handle_keeps_its_generation_through_a_short_pause() {
    let cluster = Cluster::builder(WEIR, PIPELINE).nodes(5).start();
    let write = "{ echo first; read -r; head -c 20M /dev/urandom; } | tee a.vis | cksum";
    let mut writer = cluster.task(0, "ingest", write);
    let hold =
        |node| cluster.task(node, "calibrate", "exec 3<a.vis; echo open; read -r; cksum <&3");
    let mut holders = [1, 2, 3, 4].map(hold);
    holders.iter_mut().for_each(|holder| _ = holder.wait_for_output("open"));
    cluster.pause(4);
    writer.send_line("");
    let sum = writer.succeeds();
    cluster.task(0, "ingest", "echo new > a.vis").succeeds();
    cluster.resume(4);
    for mut holder in holders {
        holder.send_line("");
        assert_eq!(holder.succeeds(), format!("open\n{sum}"));
    }
}
