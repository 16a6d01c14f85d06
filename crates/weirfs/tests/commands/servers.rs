//! Logs, metrics, and who may reach a server.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use weir_testkit::Cluster;

use crate::*;

const ALERTS: &str = include_str!("../../../../examples/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../examples/dashboard.json");

pub fn scrape(address: &str) -> String {
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

pub fn own_loopback() -> String {
    format!("127.{}.{}.{}", fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255))
}

#[test]
fn metrics_follow_the_work_and_have_all_that_the_alerts_and_the_dashboard_use() {
    let ip = own_loopback();
    let cluster = Cluster::builder(WEIR, NIGHT).arg(&format!("--metrics={ip}:9744")).start();
    cluster.kill(1);
    cluster.restart();
    cluster.task(1, "a \"step\"", "echo 1234 > f").succeeds();
    cluster.wait_healthy();
    let page = scrape(&format!("{ip}:9745"));
    let samples = [
        r#"weir_written_bytes_total{step="a \"step\""} 5"#,
        r#"weir_cluster_files{state="committed"} 1"#,
    ];
    assert_says(&page, &samples);
    let examples = [ALERTS, DASHBOARD].concat();
    let words = examples.split(|letter: char| !(letter.is_alphanumeric() || letter == '_'));
    let used: Vec<_> = words.filter(|word| word.starts_with("weir_")).collect();
    assert!(used.len() > 5);
    for name in used {
        assert!(
            page.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "{name} is not in:\n{page}"
        );
    }
}

#[test]
fn promtool_fires_the_alerts_and_parses_the_dashboards_queries() {
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let queries = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules = Vec::from_iter(queries.enumerate().map(|(nth, query)| {
        serde_json::json!({ "record": format!("query_{nth}"), "expr": query["expr"] })
    }));
    let sandbox = weir_testkit::Sandbox::new(weir_testkit::Sandbox::TEST_LIFETIME);
    let file = serde_json::json!({ "groups": [{ "name": "dashboard", "rules": rules }] });
    std::fs::write(sandbox.root().join("queries.yml"), file.to_string()).unwrap();
    let promtool = |arguments: [&str; 3]| {
        let mut command = sandbox.command("promtool");
        command.args(arguments);
        weir_testkit::Running::spawn(&sandbox, command).succeeds()
    };
    assert_says(&promtool(["check", "rules", "queries.yml"]), &[&format!("{} rules", rules.len())]);
    promtool([
        "test",
        "rules",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/alerts-test.yml"),
    ]);
}

#[test]
fn json_logs_stay_within_their_size() {
    let cluster =
        Cluster::builder(WEIR, NIGHT).arg("--log-format=json").arg("--log-size=4KiB").start();
    cluster
        .task(
            0,
            "calibrate",
            "mkdir -p cal/1; for i in $(seq 100); do echo > cal/1/$i.vis; done; exit 1",
        )
        .fails();
    cluster.task(0, "image", "cat cal/1/{1..100}.vis").fails();
    cluster.weir(&["down"]).succeeds();
    let mut files = cluster.sandbox().files_under(&cluster.folder().join("logs"));
    files.retain(|file| file.file_name().unwrap().to_str().unwrap().starts_with("n1.log"));
    let log: String = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let longest = log.lines().map(str::len).max().unwrap();
    assert!(
        files.len() == 4 && log.len() <= 4096 + 4 * (longest + 1),
        "{} bytes in {files:?}",
        log.len()
    );
    for line in log.lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["message"].is_string());
    }
}

#[test]
fn only_the_owner_can_reach_a_nodes_files_and_socket() {
    let cluster = night();
    let (folder, data_dir) = (cluster.folder(), cluster.data_dir(0));
    for path in [
        folder.join("secret"),
        folder.join("logs"),
        data_dir.to_owned(),
        data_dir.join("control.sock"),
    ] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}
