//! No answer rests on a guess: a call waits, tells the truth, or fails its task.

mod creates;
mod declared;
mod errors;
mod interpreters;
mod listings;
mod missing;
mod passing;
mod reads;
mod renames;
mod scripts;
mod seals;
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
