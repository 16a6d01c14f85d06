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
