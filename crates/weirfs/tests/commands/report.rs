//! `weir report`, as headless Chromium sees it.

use std::fs;

use serde_json::Value;
use weir_testkit::{Signal, wait_until};

use crate::*;

/// Loads the report in a frame, and prints what the browser has made of it.
const INSPECTOR: &str = r#"<iframe src="weir-report.html" width="1200" height="900"></iframe><script>
onload = () => {
  const frame = frames[0], all = selector => [...frame.document.querySelectorAll(selector)];
  const rows = id => all(`#${id} tr:has(td)`).map(row => [...row.cells].map(cell => cell.textContent));
  document.body.textContent = "SEEN " + encodeURIComponent(JSON.stringify({
    steps: rows("steps"), chain: rows("chain"), failures: rows("failures"), stalls: rows("stalls"),
    gaps: all(".gap").map(gap => gap.textContent),
    saved: all('#saved')[0].textContent,
    active: all("script, img, iframe, link, a, [src], [href], [onerror], [onload]").length,
    painted: all(".timeline path.files").map(path => path.getBBox().height > 0),
    overflows: frame.document.documentElement.scrollWidth > frame.innerWidth,
  })) + " ";
};
</script>"#;

fn in_browser(cluster: &Cluster) -> Value {
    cluster.weir(&["report"]).succeeds();
    let sandbox = cluster.sandbox();
    fs::write(sandbox.root().join("inspector.html"), INSPECTOR).unwrap();
    let mut browser = sandbox.command("chromium");
    browser.env("HOME", sandbox.root()).args([
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND",
        "--allow-file-access-from-files",
        "--user-data-dir=browser",
        "--dump-dom",
    ]);
    browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(sandbox.root().join("inspector.html"));
    let dom = Running::spawn(sandbox, browser).succeeds();
    let encoded = dom.split("SEEN ").nth(1).and_then(|rest| rest.split(' ').next()).expect(&dom);
    serde_json::from_slice(&Vec::from_iter(percent_encoding::percent_decode_str(encoded)))
        .expect(&dom)
}

fn column(table: &Value, index: usize) -> Vec<&str> {
    table.as_array().unwrap().iter().map(|row| row[index].as_str().unwrap()).collect()
}

#[test]
fn a_night_shows_its_chain_overlap_and_failures() {
    let cluster = night();
    assert_says(&cluster.weir(&["report"]).fails(), &["no task or file is on record"]);
    cluster.shell(0, "mkdir -p raw/1 cal/1 images").succeeds();
    let image =
        cluster.task(2, "image", "cat cal/1/* > $SCRATCH/image; cp $SCRATCH/image images/1");
    let each = "for n in a b c; do";
    let calibrate = format!("{each} cat raw/1/$n.vis > cal/1/$n.vis; sleep 1; done");
    let calibrate = cluster.task(1, "calibrate", &calibrate);
    cluster.task(0, "ingest", &format!("{each} echo $n > raw/1/$n.vis; sleep 1; done")).succeeds();
    calibrate.succeeds();
    image.succeeds();
    cluster
        .task(
            1,
            "calibrate",
            "echo half > cal/half; mkdir cal/2; echo half > cal/2/a.vis; rm cal/half; exit 3",
        )
        .fails();
    let _doomed = cluster.task(2, "ingest", "{ echo half; read -r; } > raw/1/d.vis");
    cluster.wait_safe_bytes(0, "raw/1/d.vis", 5);
    let running = in_browser(&cluster);
    assert_eq!(column(&running["steps"], 0), ["ingest", "calibrate", "image"]);
    assert_eq!(column(&running["steps"], 3), ["1", "0", "0"]);
    assert_eq!(running["painted"], serde_json::json!([true, true, true]));
    assert_ne!(running["saved"], "0 ms");
    let waiting: u32 = column(&running["steps"], 7)[2].trim_end_matches('%').parse().unwrap();
    assert!(waiting > 0 && column(&running["steps"], 7)[0] == "0%", "{running}");

    cluster.kill(2);
    cluster.wait_state(0, "raw/1/d.vis", "failed");
    cluster.task(0, "image", "cat cal/1/* > images/2").succeeds();
    let seen = in_browser(&cluster);
    let chain = column(&seen["chain"], 0);
    assert!(
        matches!(chain[..], ["raw/1/c.vis", calibrated, "images/2"] if calibrated.starts_with("cal/1/")),
        "{seen}"
    );
    assert_says(
        &seen["failures"].to_string(),
        &[
            r#""cal/2/a.vis","calibrate","n2""#,
            "exited with status 3",
            r#""raw/1/d.vis","ingest","n3""#,
            "was lost",
        ],
    );

    cluster.weir(&["down", "--discard"]).succeeds();
    assert_eq!(in_browser(&cluster)["chain"], seen["chain"]);
    fs::remove_file(cluster.folder().join("logs/n2.record")).unwrap();
    assert_says(&in_browser(&cluster)["gaps"].to_string(), &["The record of n2 is missing"]);
}

#[test]
fn a_stall_is_shown_with_its_cause() {
    let cluster = Cluster::builder(WEIR, "").memory("32MiB").spill("0").start();
    let writer = cluster.task(0, "flood", "head -c 200000000 /dev/zero > big");
    wait_until("a stall", || cluster.weir(&["status"]).succeeds().contains("for room in memory"));
    assert_says(&in_browser(&cluster)["gaps"].to_string(), &["Stalled now: flood"]);
    writer.signal_group(Signal::KILL);
    writer.fails();
    wait_until("its record", || {
        cluster.weir(&["report", "-o", "-"]).succeeds().contains("id=\"stalls")
    });
    assert_says(
        &in_browser(&cluster)["stalls"].to_string(),
        &[r#""flood","n1","for room in memory or spill to write big""#],
    );
}

#[test]
fn hostile_names_stay_text() {
    let cluster = Cluster::start(WEIR, "");
    let long = "W".repeat(255);
    let names = [
        ("<img src=x onerror=alert(1)>", "<img src=x onerror=alert(1)>"),
        ("\"'><script>alert(1)<!--", "\"'><script>alert(1)<!--"),
        ("&lt;b&gt; &amp;", "&lt;b&gt; &amp;"),
        ("line\nbreak\u{202e}gpj\x1b[2J", r"line\nbreak\u{202e}gpj\u{1b}[2J"),
        (&long, &long),
    ];
    let step = "\"></svg></td><script>alert(1)</script>";
    for (name, _) in names {
        let mut task = cluster.task_command(0, step);
        task.args(["bash", "-c", r#"exec 3> "$WEIR_MOUNT/$1"; exit 1"#, "-", name]);
        cluster.spawn(task).fails();
    }
    cluster.task(0, step, r"echo > $'not\xffUTF-8<b>'").succeeds();
    let seen = in_browser(&cluster);
    let failed = column(&seen["failures"], 1);
    assert!(names.iter().all(|(_, shown)| failed.contains(shown)), "{seen}");
    assert_eq!(column(&seen["steps"], 0), [step]);
    assert_eq!(column(&seen["chain"], 0), [r"not\xffUTF-8<b>"]);
    assert_eq!((&seen["active"], &seen["overflows"]), (&0.into(), &false.into()));
}

#[test]
fn time_in_weir_wait_is_not_work_and_a_reset_begins_another_night() {
    let cluster = night();
    cluster.task(0, "yesterday", "mkdir -p cal/1; echo > old").succeeds();
    cluster.weir(&["reset"]).succeeds();
    let image = cluster.task(1, "image", "$WEIR wait cal/1/a.vis");
    for command in [&["top", "--once"][..], &["why", "cal/1/a.vis"]] {
        wait_until("the wait to show", || cluster.weir(command).succeeds().contains("image (pid"));
    }
    cluster.task(0, "calibrate", "sleep 4; echo > cal/1/a.vis").succeeds();
    image.succeeds();
    let seen = in_browser(&cluster);
    assert_eq!(column(&seen["steps"], 0), ["calibrate", "image"]);
    let waiting: u32 = column(&seen["steps"], 7)[1].trim_end_matches('%').parse().unwrap();
    assert!(waiting > 50, "{seen}");
}
