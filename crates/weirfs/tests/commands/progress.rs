//! The table of scans, as `weir progress`, the status, the metrics and the report show it.

use serde_json::{Value, json};
use weir_testkit::tasks::{finish, named, started};
use weir_testkit::{Cluster, wait_for, wait_until};

use crate::servers::{own_loopback, scrape};
use crate::{WEIR, assert_says};

const RULES: &str = r#"
    files = [
        { path = "raw/*/*", writer = "ingest", readers = ["cal"], stream = true, short_reads = true, commit = "close" },
        { path = "cal/*/*", writer = "cal", readers = ["image"] },
        { path = "images/*", writer = "image", commit = "close" },
    ]
    [[directories]]
    path = "cal/*"
    writer = "cal"
    readers = ["image"]
    commit = { files = 2, matching = "*" }"#;

fn rows(cluster: &Cluster, flags: &[&str]) -> Vec<Value> {
    let printed = cluster.weir(&[&["progress", "--json"], flags].concat()).succeeds();
    serde_json::from_str(&printed).unwrap()
}

#[track_caller]
fn row(cluster: &Cluster, path: &str, state: &str) -> Value {
    wait_for(&format!("{path} to be {state}"), || {
        rows(cluster, &[]).into_iter().find(|row| row["path"] == path && row["state"] == state)
    })
}

fn ingest(cluster: &Cluster, scan: &str) {
    let line = format!("mkdir -p images {{raw,cal}}/{scan}; echo | tee raw/{scan}/{{a,b}}");
    cluster.task(0, "ingest", &line).succeeds();
}

fn calibrate(cluster: &Cluster, node: usize, chunk: &str) {
    cluster.task(node, "cal", &format!("cat raw/{chunk} > cal/{chunk}")).succeeds();
}

fn image(cluster: &Cluster, scan: &str) {
    named(cluster, 2, "image", scan, &format!("cat cal/{scan}/* > images/{scan}")).succeeds();
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or_else(|| panic!("{value} is no number"))
}

#[test]
fn a_row_follows_its_scan_and_outlasts_a_death_its_directory_and_a_restart() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
    ingest(&cluster, "1");
    row(&cluster, "cal/1", "empty");
    calibrate(&cluster, 0, "1/a");
    let filling = row(&cluster, "cal/1", "filling");
    assert_eq!(json!([filling["members"], filling["wanted"]]), json!([1, 2]));
    calibrate(&cluster, 1, "1/b");
    row(&cluster, "cal/1", "fired");
    let reader = started(&cluster, 2, "image", "ls cal/1; echo started; read -r; echo > images/1");
    row(&cluster, "cal/1", "reading");
    finish(reader);
    let done = row(&cluster, "cal/1", "done");
    let [member, result] = [&done["last_member"], &done["last_result"]];
    assert_eq!(json!([member["name"], member["node"], result["node"]]), json!(["b", "n2", "n3"]));
    assert!(number(&done["seconds_to_firing"]) < number(&done["seconds_to_result"]));

    cluster.shell(0, "rm -r cal/1").succeeds();
    cluster.kill(1);
    let mut expected = done.clone();
    expected["removed"] = true.into();
    assert_eq!(rows(&cluster, &[]), [expected.clone()]);
    cluster.restart();
    cluster.wait_healthy();
    cluster.down();
    let report = cluster.weir(&["report", "-o", "-"]).succeeds();
    assert_says(&report, &["cal/1", "b on n2"]);
    cluster.restart();
    assert_eq!(rows(&cluster, &[]), [expected]);
    cluster.weir(&["reset"]).succeeds();
    assert_eq!(rows(&cluster, &[]), [Value::Null; 0]);
}

/// Each wait is made to last for at least its `sleep`.
#[test]
fn the_last_members_time_is_given_to_what_it_waited_for() {
    let cluster = Cluster::start(WEIR, RULES);
    let slow = |scan: &str, stage: &str| {
        let row = row(&cluster, &format!("cal/{scan}"), "fired");
        assert!(number(&row["last_member"]["seconds"][stage]) >= 0.49, "{row:#}");
        row
    };
    ingest(&cluster, "late-task");
    calibrate(&cluster, 0, "late-task/a");
    cluster.shell(0, "sleep 0.5").succeeds();
    calibrate(&cluster, 1, "late-task/b");
    assert!(number(&slow("late-task", "start")["seconds_to_firing"]) >= 0.49);

    ingest(&cluster, "busy");
    calibrate(&cluster, 0, "busy/a");
    cluster.task(1, "cal", "cat raw/busy/b > cal/busy/b; sleep 0.5").succeeds();
    slow("busy", "program");

    cluster.task(0, "ingest", "mkdir {raw,cal}/open; echo > raw/open/a").succeeds();
    calibrate(&cluster, 0, "open/a");
    let mut reader = cluster.task(1, "cal", "cat raw/open/b | tee cal/open/b");
    cluster.wait_status("its wait", |it| it.more["waits"].to_string().contains("raw/open/b"));
    let line = "exec 3> raw/open/b; echo sky >&3; echo started; read -r; sleep 0.5";
    let writer = started(&cluster, 0, "ingest", line);
    reader.wait_for_output("sky");
    cluster.wait_status("its wait", |it| it.more["waits"][0]["for"] == "bytes");
    finish(writer);
    reader.succeeds();
    slow("open", "input");

    let text = cluster.weir(&["progress", "--late=0.4s", "--troubled"]).succeeds();
    let phrases = ["until its task began", "in its program", "waiting for input"];
    assert_says(&text, &phrases);
    assert_eq!(text.matches("its last member was b on n2: ").count(), 3, "{text}");
}

#[test]
fn a_scan_that_takes_twice_the_usual_time_is_late_everywhere() {
    let ip = own_loopback();
    let cluster = Cluster::builder(WEIR, RULES).arg(&format!("--metrics={ip}:9744")).start();
    let mut longest: f64 = 0.0;
    for scan in ["1", "2", "3"] {
        ingest(&cluster, scan);
        calibrate(&cluster, 0, &format!("{scan}/a"));
        let delay = if scan == "3" { 2.0 * longest + 1.1 } else { 0.0 };
        let line = format!("sleep {delay}; cat raw/{scan}/b > cal/{scan}/b");
        cluster.task(1, "cal", &line).succeeds();
        image(&cluster, scan);
        let row = row(&cluster, &format!("cal/{scan}"), "done");
        longest = longest.max(number(&row["seconds_to_firing"]));
    }
    assert_eq!(row(&cluster, "cal/3", "done")["late"], true);
    for command in ["progress", "status", "top --interval=100ms", "report -o -"] {
        let said = cluster.weir(&Vec::from_iter(command.split(' '))).succeeds();
        assert_says(&said, &["cal/3", "done, late", "its last member was b on n2"]);
    }
    wait_until("the metrics", || {
        let page = scrape(&format!("{ip}:9744"));
        page.contains("\nweir_cluster_fired_scans 3")
            && !page.contains("\nweir_cluster_recent_late_scans 0")
            && page.contains(r#"weir_cluster_last_scan_seconds{rule="cal/*",to="result"}"#)
    });
}

#[test]
fn a_short_scan_is_shown_with_what_it_lacks_and_its_name_stays_text() {
    let (ip, rules) = (own_loopback(), format!("{RULES}\nat_least = 1\ndeadline = '1s'"));
    let cluster = Cluster::builder(WEIR, &rules).arg(&format!("--metrics={ip}:9744")).start();
    cluster.task(0, "cal", r"s=cal/$'<b>\e[2J'; mkdir -p $s; echo > $s/$'<i>\n'").succeeds();
    let row = row(&cluster, "cal/<b>\x1b[2J", "fired");
    assert_eq!(json!([row["short"], row["members"], row["wanted"]]), json!([true, 1, 2]));
    assert!(number(&row["seconds_to_firing"]) >= 0.99, "{row}");
    for command in ["progress", "status", "top --interval=100ms", "report -o -"] {
        let said = cluster.weir(&Vec::from_iter(command.split(' '))).succeeds();
        assert_says(&said, &["fired, short", "fired with 1 of 2 files; 1 had not come"]);
        assert!(!said.contains('\x1b'));
        assert!(!command.starts_with("report") || !said.contains("<b>"));
    }
    assert_says(&cluster.weir(&["ls", "cal"]).succeeds(), &["directory, incomplete"]);
    let metrics = || scrape(&format!("{ip}:9744"));
    wait_until("the metrics", || metrics().contains("\nweir_cluster_short_scans 1"));
}

#[test]
fn a_scan_has_failed_until_its_readers_retry_succeeds() {
    let cluster =
        Cluster::builder(WEIR, &format!("steps.image.attempts = 1\n{RULES}")).nodes(4).start();
    for scan in ["1", "2"] {
        ingest(&cluster, scan);
        ["a", "b"].into_iter().for_each(|chunk| calibrate(&cluster, 0, &format!("{scan}/{chunk}")));
    }
    let _lost = named(&cluster, 3, "image", "2", "ls cal/2; read -r");
    row(&cluster, "cal/2", "reading");
    cluster.kill(3);
    assert_eq!(row(&cluster, "cal/2", "failed")["cause"], "a reader was lost with n4");
    named(&cluster, 1, "image", "1", "ls cal/1; exit 3").fails();
    let cause = row(&cluster, "cal/1", "failed")["cause"].to_string();
    assert_says(&cause, &["of image failed on n2: it exited with status 3"]);
    image(&cluster, "1");
    row(&cluster, "cal/1", "done");
    image(&cluster, "2");
    row(&cluster, "cal/2", "done");

    // Its command never looks at the directory.
    let _worker = cluster.spawn_weir(&["work", "--step=image", "--each=cal/3", "--", "false"]);
    ingest(&cluster, "3");
    ["a", "b"].into_iter().for_each(|chunk| calibrate(&cluster, 0, &format!("3/{chunk}")));
    row(&cluster, "cal/3", "failed");
}

#[test]
fn the_report_keeps_the_tasks_of_a_drained_node() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    cluster.task(0, "ingest", "echo > a").succeeds();
    cluster.task(3, "selfcal", "cat a > b").succeeds();
    cluster.weir(&["drain", "n4"]).succeeds();
    let report = cluster.weir(&["report", "-o", "-"]);
    assert_eq!(report.stderr, "");
    assert_says(&report.stdout, &["ingest", "selfcal", "2 files"]);
}

#[test]
fn a_store_is_a_member_of_its_scan_or_else_a_scan_and_shows_its_failure() {
    let rules = r#"
        files = [{ path = "images/*", writer = "image" }]
        directories = [
            { path = "**/*.ms", writer = "cal", readers = ["image"], store = true, commit = "maker" },
            { path = "cal/*", writer = "cal", readers = ["image"], commit = { files = 2, matching = "*.ms" } },
        ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let make = |node, set: &str, end: &str| {
        let line = format!("mkdir -p images {set}/ANTENNA; echo > {set}/ANTENNA/table; {end}");
        named(&cluster, node, "cal", set, &line)
    };
    make(0, "cal/1/a.ms", "true").succeeds();
    make(1, "cal/1/b.ms", "true").succeeds();
    cluster.task(2, "image", "cat cal/1/{a,b}.ms/ANTENNA/table > images/1").succeeds();
    let last = &row(&cluster, "cal/1", "done")["last_member"];
    assert_eq!(json!([last["name"], last["node"]]), json!(["b.ms", "n2"]));
    make(0, "lone.ms", "true").succeeds();
    cluster.task(2, "image", "cat lone.ms/ANTENNA/table > images/lone").succeeds();
    assert!(number(&row(&cluster, "lone.ms", "done")["seconds_to_result"]) > 0.0);
    assert_eq!(rows(&cluster, &[]).len(), 2);

    for set in ["cal/2/a.ms", "bad.ms"] {
        make(0, set, "echo no solution >&2; exit 3").fails();
    }
    assert_says(&row(&cluster, "bad.ms", "failed")["cause"].to_string(), &["status 3"]);
    assert_says(&row(&cluster, "cal/2", "stuck")["cause"].to_string(), &["1 failed"]);
    let chain = ["cal/2 has not fired", "cal/2/a.ms is a store that failed", "| no solution"];
    crate::why::why(&cluster, "images/2", &chain);
}

#[test]
fn a_scan_is_short_by_its_members_alone_and_why_follows_them() {
    let rules = RULES.replace(r#"matching = "*""#, r#"matching = "?""#);
    let cluster = Cluster::start(WEIR, &rules);
    let cut_short = |step, path| {
        cluster.task(0, step, &format!("exec > {path}; echo; sync {path}; exit 1")).fails();
        cluster.weir(&["accept", path]).succeeds();
    };
    let cal = |line: &str| drop(cluster.task(0, "cal", line).succeeds());
    cal("mkdir -p images raw/1 cal/{accepted,made,noted,redone,removed}");
    cut_short("ingest", "raw/1/a");
    cut_short("cal", "cal/accepted/a");
    cal("cat raw/1/a | tee cal/{made/a,noted/note,redone/a,removed/a}");
    cal("rm cal/removed/a; echo | tee cal/{noted,redone,removed}/a");
    cal("echo | tee cal/{accepted,made,noted,redone,removed}/b");
    crate::why::why(&cluster, "cal/made", &["incomplete members: a", "raw/1/a"]);
    for scan in ["accepted", "made", "noted", "redone", "removed"] {
        let is_short = ["accepted", "made"].contains(&scan);
        assert_eq!(row(&cluster, &format!("cal/{scan}"), "fired")["short"], is_short, "{scan}");
    }
    // To clear up after its image changes nothing, as it would before that.
    image(&cluster, "made");
    cal("rm cal/{made,noted}/a");
    assert_eq!(row(&cluster, "cal/made", "done")["short"], true);
    row(&cluster, "cal/noted", "failed");
    cal("echo whole > cal/accepted/a");
    assert_eq!(row(&cluster, "cal/accepted", "fired")["short"], false);
    cal("rm -r cal/accepted");
    assert_says(&cluster.weir(&["progress", "--late=1h"]).succeeds(), &["fired, removed"]);
}

/// Waits until its readers' news has come, which `--late=0` makes the table tell.
#[track_caller]
fn still_reading(cluster: &Cluster, cause: &str) {
    wait_until(cause, || {
        let row = &rows(cluster, &["--late=0"])[0];
        row["state"] == "reading" && row["cause"].as_str().is_some_and(|it| it.ends_with(cause))
    });
}

#[test]
fn a_scan_is_not_done_while_a_part_is_left_nor_after_its_failure_and_a_reset() {
    let cluster = Cluster::start(WEIR, &format!("steps.image.attempts = 1\n{RULES}"));
    ingest(&cluster, "1");
    ["1/a", "1/b"].into_iter().for_each(|chunk| calibrate(&cluster, 0, chunk));
    let first = cluster.scratch().join("first");
    let work = ["work", "--step=image", "--each=cal/*", "--parts=2", "--slots=1", "--", "sh", "-c"];
    let line = r#"if mkdir "$0"; then echo > "$1"; else
        until [ -e "$0/go" ]; do sleep 0.02; done; echo no flux >&2; exit 3; fi"#;
    let more = [line, first.to_str().unwrap(), "{mount}/images/{part}", "{files}"];
    let worker = cluster.spawn_weir(&[&work[..], &more].concat());
    still_reading(&cluster, "1 of the 2 parts of image are known to have finished");
    std::fs::write(first.join("go"), "").unwrap();
    cluster.weir(&["finish", "cal"]).succeeds();
    worker.wait().fails();
    row(&cluster, "cal/1", "failed");
    crate::why::why(&cluster, "cal/1", &["| no flux", "weir retries"]);
    cluster.weir(&["reset"]).succeeds();
    assert_eq!(rows(&cluster, &[])[0]["state"], "failed");
}

#[test]
fn a_scan_is_not_done_until_each_listed_step_that_runs_tonight_has_read_it() {
    let cluster = Cluster::start(WEIR, &RULES.replace(r#"["image"]"#, r#"["image", "check"]"#));
    ingest(&cluster, "1");
    ["1/a", "1/b"].into_iter().for_each(|chunk| calibrate(&cluster, 0, chunk));
    let imager = started(&cluster, 2, "image", "echo started; read -r; cat cal/1/* > images/1");
    cluster.task(1, "check", "cat cal/1/*").succeeds();
    still_reading(&cluster, "step image has yet to finish with it");
    finish(imager);
    row(&cluster, "cal/1", "done");
}
