//! When a file commits.

use crate::*;

#[test]
fn a_closed_file_commits_under_a_mended_rule() {
    let rules = "files = [{ path = 'scan', writer = 'ingest', commit = { after = ['misspelt'] } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "echo sky >scan; touch done").succeeds();
    apply(&cluster, &rules.replace("misspelt", "done"));
    known_hang("apply-cannot-mend-a-growing-files-rule", || {
        cluster.state(0, "scan").as_deref() == Some("committed")
    });
}

#[test]
fn a_closed_file_commits_once_another_node_moves_its_folder_into_a_close_rule() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'done/**', commit = 'close' }]");
    cluster.task(0, "prepare", "mkdir -p work/7 done").succeeds();
    let _writer = paused(cluster.task(0, "w", "echo sky >work/7/a; echo paused; read -r"));
    cluster.task(1, "tidy", "mv work/7 done/7").succeeds();
    let mut reader = cluster.task(2, "r", "cat done/7/a");
    known_hang("moved-folders-closed-file-is-never-wanted", || !reader.is_running());
}

#[test]
fn a_read_only_descriptor_that_creates_a_file_is_no_close() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'rows', commit = { closes = 2 } }]");
    let writer = paused(cluster.task(
        0,
        "w",
        "flock rows true; sleep 1; echo a >>rows; echo paused; read -r; echo b >>rows",
    ));
    let reader = settled(&cluster, cluster.task(1, "r", "cat rows"));
    resumed(writer).wait();
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "a" };
    known_bug("flock-counts-as-a-close", &*found, answers);
}

#[test]
fn a_truncate_by_path_is_no_close() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'rows', commit = { closes = 2 } }]");
    cluster.task(0, "make", "echo a >rows").succeeds();
    python_task(&cluster, 0, "size", "os.truncate('rows', 4)").succeeds();
    let reader = settled(&cluster, cluster.task(1, "r", r"tr '\0' 0 <rows"));
    cluster.task(0, "fill", "echo b | dd of=rows bs=2 seek=1 conv=notrunc").wait();
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "a 00" };
    known_bug("flock-counts-as-a-close", &*found, answers);
}

#[test]
fn a_hole_that_is_renamed_does_not_meet_a_bytes_rule() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a.vis', commit = { bytes = 4 } }]");
    cluster.task(0, "size", "truncate -s 4 a.tmp").succeeds();
    let writer = paused(cluster.task(
        0,
        "w",
        "mv a.tmp a.vis; echo paused; read -r; echo sky | dd of=a.vis conv=notrunc",
    ));
    let reader = settled(&cluster, cluster.task(1, "r", r"tr '\0' 0 <a.vis"));
    resumed(writer).wait();
    let found = answer(reader);
    let answers = Answers { right: "sky", wrong: "0000" };
    known_bug("renamed-hole-meets-a-bytes-rule", &*found, answers);
}

#[test]
fn a_task_and_its_repeat_count_as_one_close() {
    let rules = "steps.w.tasks = 2
        files = [{ path = 'scan', writer = 'w', readers = ['r'], commit = { closes = 2 } }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "header", "echo header >scan").succeeds();
    named(&cluster, 0, "w", "header", "echo header >scan").succeeds();
    let reader = settled(&cluster, cluster.task(1, "r", "cat scan"));
    named(&cluster, 0, "w", "data", "echo data >>scan").wait();
    let found = answer(reader);
    let answers = Answers { right: "header data", wrong: "header" };
    known_bug("repeat-makes-up-a-count-of-closes", &*found, answers);
}

#[test]
fn the_reader_of_a_stream_that_is_set_aside_gets_an_error() {
    let rules = "files = [{ path = 'a.vis', writer = 'w', readers = ['r'], stream = true }]";
    let cluster = Cluster::start(WEIR, rules);
    let mut writer = paused(cluster.task(
        0,
        "w",
        "echo half >a.vis; echo paused; read -r; mv a.vis a.bad; echo moved; read -r; exit 1",
    ));
    let mut reader = cluster.task(1, "r", "exec <a.vis; head -c 5; cat");
    reader.wait_for_output("half");
    writer.send_line("");
    writer.wait_for_output("moved");
    let _monitor = cluster.task(2, "monitor", "cat a.bad");
    let reader = settled(&cluster, reader);
    resumed(writer).fails();
    let found = answer(reader);
    let answers = Answers { right: "half (exit status: 1)", wrong: "half" };
    known_bug("set-aside-draft-gives-end-of-file", &*found, answers);
}

#[test]
fn the_fifo_of_a_task_that_fails_is_no_flag() {
    let rules = "files = [{ path = 'raw', commit.after = ['checked'] }, { path = 'checked', writer = 'check' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "echo sky >raw").succeeds();
    cluster.task(1, "check", "mkfifo checked; exit 1").fails();
    let mut reader = settled(&cluster, cluster.task(2, "r", "cat raw"));
    let answers = Answers { right: false, wrong: true };
    known_bug(
        "failed-tasks-pipe-counts-as-a-flag",
        reader.try_wait().is_some_and(|read| read.stdout == "sky\n"),
        answers,
    );
}

#[test]
fn a_dash_script_reads_its_redirected_output_on_another_node() {
    let rules = "files = [{ path = 'a', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let mut job = script(
        &cluster,
        "dash -c 'weir run --node n1 --step w -- echo made >$N1/a
        weir run --node n2 --step r -- cat $N2/a; true'",
    );
    wait_ended_or_waiting(&cluster, &mut job, "a");
    known_hang("dash-script-waits-for-its-own-output", || !job.is_running());
}

#[test]
fn the_longer_of_two_capio_patterns_wins() {
    let cluster = Cluster::start(WEIR, "");
    let rules = r#"{"name": "night", "IO_Graph": [{"name": "r", "input_stream": ["images/final"]},
        {"name": "w", "output_stream": ["images/final"], "streaming": [
            {"name": ["*.dat"], "committed": "on_close", "mode": "no_update"},
            {"dirname": ["images/final"], "committed": "on_termination", "mode": "update"}]}]}"#;
    std::fs::write(cluster.root().join("night.json"), rules).unwrap();
    cluster.weir(&["apply", "night.json"]).succeeds();
    let writer = paused(cluster.task(0, "w", "mkdir -p images/final; cd images/final; echo one >a.dat; echo paused; read -r; echo two >>a.dat"));
    let reader = settled(&cluster, cluster.task(1, "r", "cat images/final/a.dat"));
    resumed(writer).wait();
    let found = answer(reader);
    let answers = Answers { right: "one two", wrong: "one" };
    known_bug("capio-shorter-pattern-wins", &*found, answers);
}
