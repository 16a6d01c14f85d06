//! An attempt's outputs commit only with its success, and their readers wait through its failures.

use super::*;

#[test]
fn nothing_commits_before_its_attempt_has_succeeded_and_waiters_get_the_retry() {
    let cluster = start("[[files]]\npath = 'sized'\ncommit = { bytes = 2 }");
    let outputs = ["cal/1/a.vis", "cal/1/b.vis", "sized", "plain"];
    let line = format!(
        "for o in {}; do echo $try > $o; done; note written; await go$try; [ $try = 2 ]",
        outputs.join(" ")
    );
    let worker = calibrator(&cluster, 1, 1, &line);
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "written", 1);
    let lines = [
        "cat cal/1/a.vis",
        "cat $(ls -d cal/1/*) | uniq",
        "stat -c %s cal/1/b.vis",
        "cat sized",
        "cat plain",
    ];
    let readers = lines.map(|line| cluster.task(2, "image", line));
    let waiter = cluster.spawn_weir(&["wait", "cal/1"]);
    outputs.iter().for_each(|path| await_waiter(&cluster, path));
    for attempt in 1..=2 {
        await_notes(&cluster, "written", attempt);
        for path in outputs {
            assert_eq!(cluster.state(1, path).as_deref(), Some("growing"), "{path}");
        }
        release(&cluster, &format!("go{attempt}"));
    }
    assert_eq!(readers.map(Running::succeeds), ["2\n"; 5]);
    waiter.succeeds();
    finish(&cluster, "ingest");
    exits(worker, 0);
}

#[test]
fn one_output_that_cannot_commit_fails_them_all() {
    let cluster =
        start("steps.cal.attempts = 1\n[[files]]\npath = 'sized'\ncommit = { bytes = 9 }");
    let worker = calibrator(&cluster, 1, 1, &format!("{COPY}; echo x > plain; echo short > sized"));
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    assert!(exits(worker, 1).contains("6 of 9 bytes"));
    for path in ["cal/1/a.vis", "plain", "sized"] {
        assert_eq!(cluster.state(1, path).as_deref(), Some("failed"), "{path}");
    }
}

#[test]
fn a_clean_retry_starts_from_scratch_and_frees_its_input() {
    let rules = RULES.replace("stream = true", "stream = true\nkeep = 'until-read'");
    let cluster = Cluster::start(WEIR, &format!("steps.cal.retry = 'clean'\n{rules}"));
    let worker = calibrator(
        &cluster,
        1,
        1,
        r#"mkdir tmp; cat "$1" >> tmp/part; cat tmp/part >> cal/$2/$3.vis; [ $try = 3 ]"#,
    );
    ingest(&cluster, 0, "1/a");
    assert_eq!(cluster.task(2, "image", "cat cal/1/a.vis").succeeds(), "1/a\n");
    finish(&cluster, "ingest");
    exits(worker, 0);
    wait_until("the freeing", || cluster.weir(&["ls", "raw/1/a.vis"]).succeeds().contains("freed"));
}

#[test]
fn an_attempt_writes_neither_through_another_mount_nor_with_another_task() {
    let cluster = start("[steps.cal]\nhandles_errors = true");
    let mut other = cluster.task(1, "other", "echo first > log; echo ready; read -r");
    other.wait_for_output("ready");
    let elsewhere = cluster.mount(2).display();
    let line = format!(
        "for o in {elsewhere}/far log; do (echo x >> $o) 2>> $NOTES/errors || true; done; {COPY}"
    );
    let worker = calibrator(&cluster, 1, 1, &line);
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    exits(worker, 0);
    let errors = notes(&cluster, "errors");
    assert!(errors[0].ends_with("not permitted") && errors[1].ends_with("busy"), "{errors:?}");
    other.send_line("");
    other.succeeds();
    assert_eq!(cluster.task(0, "check", "test ! -e far; cat log").succeeds(), "first\n");
}

#[test]
fn thousands_of_outputs_commit_together() {
    let cluster = start("");
    let worker =
        calibrator(&cluster, 1, 1, "mkdir many; for n in {1..1500}; do echo $n > many/$n; done");
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    exits(worker, 0);
    assert_eq!(cluster.status().files.committed, 1501);
}

const STREAMED: &str = r#"files = [
    { path = "raw/*/*.vis", writer = "ingest", readers = ["cal"] },
    { path = "open", writer = "cal", readers = ["image"], stream = true },
    { path = "sized", writer = "cal", readers = ["image"], stream = true, commit = { bytes = 4 } },
]"#;

/// The first attempt writes `first` to two streams and fails. The second writes a half of each and stays.
fn stream_twice(cluster: &Cluster, first: &str) -> Running {
    let line = format!(
        "exec 3> open 4> sized; say() {{ printf \"$1\" >&3; printf \"$1\" >&4; note written; }}
        if [ $try = 1 ]; then say '{first}'; await fail; exit 1; fi; say 'a\\n'; await go; say 'b\\n'"
    );
    let worker = calibrator(cluster, 1, 1, &line);
    ingest(cluster, 0, "1/a");
    await_notes(cluster, "written", 1);
    worker
}

#[test]
fn a_reader_of_a_stream_that_fails_while_empty_streams_its_retry() {
    let cluster = Cluster::start(WEIR, STREAMED);
    let _worker = stream_twice(&cluster, "");
    let mut readers = [(2, "open"), (1, "sized")].map(|(node, path)| {
        let reader = cluster.task(node, "image", &format!("dd if={path} bs=2 status=none"));
        await_waiter(&cluster, path);
        reader
    });
    release(&cluster, "fail");
    readers.iter_mut().for_each(|reader| _ = reader.wait_for_output("a"));
    release(&cluster, "go");
    assert_eq!(readers.map(Running::succeeds), ["a\nb\n"; 2]);
}

#[test]
fn a_reader_whose_first_read_of_a_stream_has_not_returned_gets_its_retry() {
    let cluster = Cluster::start(WEIR, STREAMED);
    let _worker = stream_twice(&cluster, "x");
    let mut reader = cluster.task(2, "image", "exec < open; echo ready; cat");
    reader.wait_for_output("ready");
    await_waiter(&cluster, "open");
    ["fail", "go"].into_iter().for_each(|name| release(&cluster, name));
    let ended = reader.wait();
    assert!(!ended.stdout.contains('x'), "{ended}");
    let bug = "first-read-of-a-stream-misses-its-retry";
    weir_testkit::known_error(bug, &ended, "Input/output error");
}
