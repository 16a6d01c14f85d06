//! The `weir` commands, run as an operator would on real clusters.

mod accepting;
mod as_root;
mod destroying;
mod folders;
mod hosts;
mod levels;
mod looking;
mod lost_nodes;
mod members;
mod mounts;
mod nights;
mod odd_names;
mod progress;
mod recovery;
mod report;
mod run;
mod scans;
mod servers;
mod starting;
mod steering;
mod stop_causes;
mod strangers;
mod up_and_down;
mod upgrade;
mod why;

use weir_testkit::operator::assert_says;
use weir_testkit::tasks::named;
use weir_testkit::{Cluster, Finished, Running, Sandbox};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

const NIGHT: &str = r#"
[[files]]
path    = "raw/*/*.vis"
writer  = "ingest"
readers = ["calibrate"]
commit  = "close"
stream  = true

[[files]]
path    = "cal/*/*.vis"
writer  = "calibrate"
readers = ["image"]
commit  = "exit"

[[directories]]
path    = "cal/*"
writer  = "calibrate"
readers = ["image"]
commit  = { files = 3, matching = "*" }

[[files]]
path    = "images/*"
writer  = "image"
commit  = "close"
save_to = "results"
"#;

fn night() -> Cluster {
    Cluster::start(WEIR, NIGHT)
}

fn sandbox() -> Sandbox {
    Sandbox::new(Sandbox::TEST_LIFETIME)
}

/// Starts `weir` with the words of `line`, for tests that make their own cluster or need none.
fn spawn(sandbox: &Sandbox, line: &str) -> Running {
    let mut command = sandbox.command(WEIR);
    command.env_remove("WEIR_CLUSTER").args(line.split(' '));
    Running::spawn(sandbox, command)
}

fn weir(sandbox: &Sandbox, line: &str) -> Finished {
    spawn(sandbox, line).wait()
}

/// Writes `count` random files through `node`, and their checksums to `$SCRATCH/sums`.
fn write_files(cluster: &Cluster, node: usize, prefix: &str, count: usize) {
    let each = format!(
        "head -c $((i * 70001)) /dev/urandom | tee {prefix}$i | md5sum | sed s/-$/{prefix}$i/"
    );
    cluster
        .task(node, "any", &format!("for i in $(seq {count}); do {each}; done >> $SCRATCH/sums"))
        .succeeds();
}

fn check_files(cluster: &Cluster, node: usize) {
    cluster.task(node, "any", "md5sum --quiet -c $SCRATCH/sums").succeeds();
}

fn is_alive(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !status.contains("State:\tZ"))
}

/// Runs a line of bash in the sandbox, where `weir` is the program and `up` makes a small cluster.
fn bash(sandbox: &Sandbox, line: &str) -> Finished {
    let start = r#"weir() { "$WEIR" "$@"; }; up() { weir up --memory 64MiB --spill 100MB "$@" >/dev/null; }"#;
    let mut command = sandbox.command("bash");
    command.env_remove("WEIR_CLUSTER").env("LC_ALL", "C");
    command.env("WEIR", std::env::var_os("WEIR_TEST_PROGRAM").unwrap_or(WEIR.into()));
    command.args(["-eo", "pipefail", "-c", &format!("{start}\n{line}")]);
    Running::spawn(sandbox, command).wait()
}
