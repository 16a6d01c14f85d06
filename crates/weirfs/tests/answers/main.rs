//! No answer rests on a guess: a call waits, tells the truth, or fails its task.

mod creates;
mod declared;
mod errors;
mod interpreters;
mod listings;
mod loops;
mod missing;
mod reads;
mod renames;
mod side_files;
mod sizes;
mod unwinding;

use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const EIO: &str = "Input/output error";

/// A shell line that runs Python, with `os` and `sys` imported.
fn python(code: &str) -> String {
    format!("/usr/bin/python3 -Iuc 'import os, sys\n{code}'")
}

/// A task that has printed a line, and waits to be sent one.
fn started(cluster: &Cluster, node: usize, step: &str, line: &str) -> Running {
    let mut task = cluster.task(node, step, line);
    task.wait_for_output("\n");
    task
}

fn finish(mut task: Running) -> String {
    task.send_line("");
    task.succeeds()
}

/// Returns once `task` has ended, or some task waits for `path`.
fn wait_ended_or_waiting(cluster: &Cluster, task: &mut Running, path: &str) {
    wait_until("it to end or to wait", || {
        !task.is_running() || cluster.weir(&["why", path]).stdout.contains(" has waited ")
    });
}

/// Starts a task of step `r`, and returns once one more call waits for `path`.
fn waiting_reader(cluster: &Cluster, path: &str, line: &str) -> Running {
    let waits = || {
        let status = cluster.status();
        let all = status.more["waits"].as_array().into_iter().flatten();
        Vec::from_iter(all.filter(|wait| wait["path"] == path).map(|wait| wait["pid"].clone()))
    };
    let (before, mut reader) = (waits(), cluster.task(1, "r", line));
    wait_until("it to wait", || {
        assert!(reader.is_running(), "{line} has not waited: {}", reader.stderr());
        waits().iter().any(|pid| !before.contains(pid))
    });
    reader
}

fn end_step(cluster: &Cluster, step: &str) {
    cluster.weir(&["finish", step]).succeeds();
}
