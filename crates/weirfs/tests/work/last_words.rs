//! A failed attempt keeps the end of its standard error.

use serde_json::Value;
use weir_testkit::operator::assert_says;

use crate::*;

const ONCE: &str = "[steps.cal]\nattempts = 1";

fn kept(cluster: &Cluster) -> Vec<String> {
    let tasks: Value = cluster.weir(&["tasks", "--json"]).succeeds().parse().unwrap();
    let words = tasks.as_array().unwrap().iter().map(|task| task["stderr"].as_str().unwrap());
    let mut words = Vec::from_iter(words.map(String::from));
    words.sort();
    words
}

#[test]
fn each_attempt_keeps_its_own_last_lines_and_the_worker_prints_them_all() {
    let cluster = start(ONCE);
    // Both have printed before either ends.
    let line = r#"seq 50000 >&2; printf '\033[2J<b>\377 no solution for %s\n' $3 >&2
        note $3 x; await a; await b; exit 3"#;
    let worker = calibrator(&cluster, 1, 2, line);
    ingest(&cluster, 0, "1/a 1/b");
    finish(&cluster, "ingest");
    let printed = exits(worker, 1);
    assert!(printed.len() > 2 * 288_894, "{}", printed.len());
    let words = kept(&cluster);
    assert_eq!(words.len(), 2);
    for (words, chunk) in words.iter().zip(["a", "b"]) {
        assert!(words.ends_with(&format!("50000\n\x1b[2J<b>\u{fffd} no solution for {chunk}")));
        assert!(words.starts_with("498") && words.len() < 1030, "{words}");
    }
    for command in [&["tasks"][..], &["why", "cal/1/a.vis"]] {
        let said = cluster.weir(command).succeeds();
        assert_says(&said, &["| 50000\n", "[2J<b>", "no solution for a\n"]);
        assert!(!said.contains('\x1b'));
    }
}

#[test]
fn a_daemon_that_outlives_its_attempt_can_still_print() {
    let cluster = start("");
    let daemon = r#"cp /bin/bash $NOTES/lingerer; export -f await note; cd /
        $NOTES/lingerer -c 'note begun x; await go; echo still here >&2; note printed x' & await begun"#;
    let mut command = work(&cluster, 1, "cal", RAW, 1);
    command.env("WEIR_DAEMONS", "lingerer");
    command.args(["bash", "-ec", &format!("{PRELUDE}{COPY}; {daemon}"), "-", "{}", "{1}", "{2}"]);
    let mut worker = cluster.spawn(command);
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    wait_until("the worker's end", || !worker.is_running());
    release(&cluster, "go");
    await_notes(&cluster, "printed", 1);
    wait_until("its line", || worker.stderr().contains("still here"));
}

#[test]
fn a_task_whose_standard_error_is_a_file_keeps_only_what_was_added_to_it() {
    let cluster = start("");
    let line = r#"exec 2> $SCRATCH/log; echo an older line >&2; cd /
        "$WEIR" run --step cal -- sh -c 'echo no flux scale >&2; exit 1'"#;
    cluster.shell(0, line).fails();
    assert_eq!(kept(&cluster), ["no flux scale"]);
}

const SINK: &str = r#"
    steps.ingest.tasks = 1
    steps.count = { sink = true, attempts = 1 }
    files = [{ path = "*.raw", writer = "ingest", readers = ["count"], keep = "until-read" }]"#;
const COUNT: &str = r#""$WEIR" work --step count --each '*.raw' -- cat {}"#;

#[test]
fn an_attempt_whose_output_finds_its_disk_full_fails_and_frees_nothing() {
    let cluster = Cluster::start(WEIR, SINK);
    cluster.task(0, "ingest", "echo rows > a.raw").succeeds();
    let worker = cluster.shell(0, &format!("cd /; {COUNT} > /dev/full 2>&1")).wait();
    assert_eq!(worker.status.code(), Some(1), "{worker}");
    assert_says(&kept(&cluster)[0], &["cannot write its output: No space left"]);
    assert_eq!(read(&cluster, 1, "a.raw"), "rows\n");
}

#[test]
fn a_worker_goes_on_though_the_disk_of_its_log_is_full() {
    let cluster = Cluster::start(WEIR, SINK);
    cluster.task(0, "ingest", "echo rows > a.raw").succeeds();
    assert_eq!(cluster.shell(0, &format!("cd /; {COUNT} 2> /dev/full")).succeeds(), "rows\n");
}

/// The pipe is left unread until it is full.
#[test]
fn no_output_is_dropped_for_a_pipe_that_does_not_block() {
    let cluster = Cluster::start(WEIR, SINK);
    cluster.task(0, "ingest", "seq -f 'row %g' 100000 > a.raw").succeeds();
    let line = format!(
        r#"cd /; python3 - {COUNT} <<'END'
import fcntl, os, select, subprocess, sys, time
out, into = os.pipe()
os.set_blocking(into, False)
fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 4096)
worker = subprocess.Popen(sys.argv[1:], stdin=subprocess.DEVNULL, stdout=into, stderr=into)
while select.select([], [into], [], 0)[1]: time.sleep(0.01)
time.sleep(0.2)
os.close(into)
print(sum(line.startswith("row ") for line in open(out)), worker.wait())
END"#
    );
    assert_eq!(cluster.shell(0, &line).succeeds(), "100000 0\n");
}

#[test]
fn an_attempt_that_is_cancelled_keeps_its_last_lines_too() {
    let cluster = start(ONCE);
    let line = r"printf 'stuck in \342\200\256fft\n' >&2; note hung x; sleep 100";
    let _worker = calibrator(&cluster, 1, 1, line);
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "hung", 1);
    let tasks: Value = cluster.weir(&["tasks", "--json"]).succeeds().parse().unwrap();
    cluster.weir(&["cancel", &tasks[0]["number"].to_string()]).succeeds();
    let said = || cluster.weir(&["tasks"]).succeeds();
    wait_until("its last words", || said().contains(r"| stuck in \u{202e}fft"));
}
