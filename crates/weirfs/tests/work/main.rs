//! `weir work`: each match has one success at most, whose outputs commit all or none, whatever fails.

mod comebacks;
mod costs;
mod endings;
mod faults;
mod last_words;
mod matches;
mod moving;
mod night;
mod outputs;
mod parts;
mod ranks;
mod slots;
mod stuck;
mod waits;

use std::process::Command;

use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const RAW: &str = "raw/*/*.vis";

const RULES: &str = r#"
[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["cal"]
commit = "close"
stream = true

[[files]]
path = "cal/*/*.vis"
writer = "cal"
readers = ["image"]
commit = "close"

[[directories]]
path = "cal/*"
writer = "cal"
readers = ["image"]
commit = { files = 2, matching = "*.vis" }
"#;

/// What every attempt's script starts with. It gets its match as `$1`, and the wildcards' names after that.
/// `$try` counts the starts of its match, `note` adds to a list outside the mount, and `await` waits for one.
const PRELUDE: &str = r#"
    note() { echo "${*:2}" >> "$NOTES/$1"; }
    await() { until [ -s "$NOTES/$1" ]; do sleep 0.02; done; }
    cd "$WEIR_MOUNT"; name=$2${3:+-$3}; note "tries-$name" "$NODE"; try=$(wc -l < "$NOTES/tries-$name")
"#;
const COPY: &str = r#"cat "$1" > cal/$2/$3.vis"#;

fn start(more_rules: &str) -> Cluster {
    Cluster::start(WEIR, &format!("{more_rules}\n{RULES}"))
}

fn work(cluster: &Cluster, node: usize, step: &str, each: &str, slots: u32) -> Command {
    let mut command = cluster.weir_command(Some(node));
    command.args(["work", "--node", cluster.name(node), "--step", step, "--each", each]);
    command.args(["--slots", &slots.to_string(), "--"]);
    command.env("NOTES", cluster.scratch()).env("NODE", node.to_string());
    command
}

/// A worker whose attempts run a bash line after [`PRELUDE`].
fn worker(
    cluster: &Cluster,
    node: usize,
    (step, each): (&str, &str),
    slots: u32,
    line: &str,
) -> Running {
    let mut command = work(cluster, node, step, each, slots);
    command.args(["bash", "-eo", "pipefail", "-c", &format!("{PRELUDE}{line}"), "-", "{}"]);
    command.args((1..=each.matches('*').count()).map(|nth| format!("{{{nth}}}")));
    cluster.spawn(command)
}

fn calibrator(cluster: &Cluster, node: usize, slots: u32, line: &str) -> Running {
    worker(cluster, node, ("cal", RAW), slots, line)
}

/// Writes `raw/SCAN/CHUNK.vis` for each `SCAN/CHUNK`, with that as its text.
fn ingest(cluster: &Cluster, node: usize, chunks: &str) {
    let each = r#"mkdir -p raw/${c%/*} cal/${c%/*}; echo $c > raw/$c.vis"#;
    cluster.task(node, "ingest", &format!("for c in {chunks}; do {each}; done")).succeeds();
}

fn finish(cluster: &Cluster, step: &str) {
    cluster.weir(&["finish", step]).succeeds();
}

fn notes(cluster: &Cluster, name: &str) -> Vec<String> {
    let text = std::fs::read_to_string(cluster.scratch().join(name)).unwrap_or_default();
    text.lines().map(Into::into).collect()
}

#[track_caller]
fn await_notes(cluster: &Cluster, name: &str, count: usize) -> Vec<String> {
    wait_until(&format!("{count} lines in {name}"), || notes(cluster, name).len() >= count);
    notes(cluster, name)
}

fn release(cluster: &Cluster, name: &str) {
    std::fs::write(cluster.scratch().join(name), "go\n").unwrap();
}

#[track_caller]
fn read(cluster: &Cluster, node: usize, paths: &str) -> String {
    cluster.task(node, "check", &format!("cat {paths}")).succeeds()
}

/// Returns once a call on some node waits for `path`.
#[track_caller]
fn await_waiter(cluster: &Cluster, path: &str) {
    cluster.wait_status("a waiter", |status| status.more["waits"].to_string().contains(path));
}

/// Waits for its end, and gives what it said.
#[track_caller]
fn exits(worker: Running, status: i32) -> String {
    let finished = worker.wait();
    assert_eq!(finished.status.code(), Some(status), "{finished}");
    finished.stderr
}
