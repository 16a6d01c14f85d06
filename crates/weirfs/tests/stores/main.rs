//! `store = true`: a whole tree is growing, committed or failed, and is counted, matched, freed and saved as one.

mod committing;
mod faults;
mod locks;
mod members;
mod reading;
mod saving;
mod undeclared;
mod versions;

use std::path::PathBuf;

use weir_testkit::{Cluster, Running};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// Keys that follow this go to the stores' rule.
const SETS: &str = r#"
[[directories]]
path = "raw/*.ms"
writer = "w"
readers = ["r", "flag"]
store = true
commit = "maker"
"#;

/// The halves of a stand-in for a MeasurementSet, which is made in `$set` with `$text` in each file.
const BEGIN: &str = "mkdir -p $set/ANTENNA $set/EMPTY; echo $text > $set/table.dat";
const FINISH: &str =
    "echo $text | tee $set/table.f0 > $set/ANTENNA/table.dat; ln -s table.f0 $set/link";

/// Prints every name in `$set`, and what each file holds.
const SHOW: &str = "cd $set; find . -mindepth 1 | LC_ALL=C sort | while read -r name; do \
    if [ -f $name ]; then echo $name $(cat $name); else echo $name; fi; done";

fn start(more: &str) -> Cluster {
    Cluster::start(WEIR, &format!("{SETS}{more}"))
}

/// A line for `raw/a.ms`.
fn line(text: &str, script: &str) -> String {
    format!("set=raw/a.ms text={text}; {script}")
}

fn make(cluster: &Cluster, node: usize, text: &str) {
    cluster.task(node, "w", &line(text, &format!("{BEGIN}; {FINISH}"))).succeeds();
}

fn show(cluster: &Cluster, node: usize) -> Running {
    cluster.task(node, "r", &line("", SHOW))
}

/// What [`SHOW`] prints of a whole set.
fn whole(text: &str) -> String {
    format!(
        "./ANTENNA\n./ANTENNA/table.dat {text}\n./EMPTY\n./link {text}\n./table.dat {text}\n./table.f0 {text}\n"
    )
}

fn state(cluster: &Cluster) -> String {
    cluster.state(2, "raw/a.ms").unwrap_or_default()
}

fn results(cluster: &Cluster) -> PathBuf {
    cluster.root().join("results")
}

/// A worker with two slots, whose attempts run a bash line in the mount with their match in `$set`.
fn worker(cluster: &Cluster, node: usize, step: &str, each: &str, line: &str) -> Running {
    let mut command = cluster.weir_command(Some(node));
    command.args(["work", "--node", cluster.name(node), "--step", step, "--each", each]);
    let line = format!(r#"cd "$WEIR_MOUNT"; set=${{1#$WEIR_MOUNT/}}; {line}"#);
    command.args(["--slots", "2", "--", "bash", "-eo", "pipefail", "-c", &line, "-", "{}"]);
    cluster.spawn(command)
}
