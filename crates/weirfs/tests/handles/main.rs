//! What open files show, and which updates survive, when several handles or tasks share a file.

mod appends;
mod as_root;
mod failed;
mod kernel;
mod locks;
mod lost_locks;
mod mappings;
mod model;
mod names;
mod older;
mod outsiders;
mod python;
mod shelf;
mod sizes;

use python::Python;
use weir_testkit::Cluster;

/// Any other name has no rule.
const PIPELINE: &str = r#"
[steps.make]
raw_closes = false

[[files]]
path = "*.close"
commit = "close"

[[files]]
path = "*.exit"
commit = "exit"

[[files]]
path = "*.after"
commit = { after = ["go"] }

[[files]]
path = "*.bytes"
commit = { bytes = 65536 }

[[files]]
path = "*.polled"
poll = ["watch"]

[[files]]
path = "*.listed"
readers = ["work"]

[[directories]]
path = "scan"
writer = "make"
readers = ["work"]
commit = { files = 2, matching = "*" }
stream = true
[[files]]
path = "go"
writer = "flagger"
"#;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const EIO: &str = "Input/output error";

fn start() -> Cluster {
    Cluster::start(WEIR, PIPELINE)
}

/// Even in a run of the suite that has it off.
fn with_library() -> Cluster {
    Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "0").start()
}

/// Runs a task of step `make` on node 0.
fn make(cluster: &Cluster, line: &str) {
    cluster.task(0, "make", line).succeeds();
}

/// What a task prints on node 2, where no other runs.
fn look(cluster: &Cluster, line: &str) -> String {
    cluster.task(2, "look", line).succeeds()
}

/// Compiles C, and returns the program's path for a line of bash.
fn compile(cluster: &Cluster, source: &str) -> &'static str {
    std::fs::write(cluster.scratch().join("program.c"), source).unwrap();
    cluster.shell(0, "cd $SCRATCH; cc -O1 -pthread -o program program.c").succeeds();
    "$SCRATCH/program"
}
