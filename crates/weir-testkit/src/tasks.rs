//! Starting tasks, and taking them through their lines step by step.

use std::process::Command;

use crate::{Cluster, Running};

pub const EIO: &str = "Input/output error";

/// A line that waits here until its task is [`resumed`].
pub const PAUSE: &str = "echo paused; read -r";

/// `weir run` with these flags, for a bash line that starts in the mount.
pub fn run(cluster: &Cluster, node: usize, step: &str, flags: &[&str], line: &str) -> Command {
    let mut command = cluster.weir_command(Some(node));
    command.args(["run", "--step", step, "--node", cluster.name(node)]).args(flags);
    command.args(["--", "bash", "-eo", "pipefail", "-c", &format!("cd \"$WEIR_MOUNT\"; {line}")]);
    command
}

/// Like [`Cluster::task`], with `--task id`.
pub fn named(cluster: &Cluster, node: usize, step: &str, id: &str, line: &str) -> Running {
    task_with(cluster, node, step, &["--task", id], line)
}

pub fn task_with(
    cluster: &Cluster,
    node: usize,
    step: &str,
    flags: &[&str],
    line: &str,
) -> Running {
    cluster.spawn(run(cluster, node, step, flags, line))
}

/// Returns once the line has come to `{PAUSE}`.
pub fn paused(mut task: Running) -> Running {
    task.wait_for_output("paused");
    task
}

pub fn resumed(mut task: Running) -> Running {
    task.send_line("");
    task
}

/// A shell line that runs Python, with `os` and `sys` imported.
pub fn python(code: &str) -> String {
    format!("/usr/bin/python3 -Iuc 'import os, sys\n{code}'")
}

/// A task that has printed a line, and waits to be sent one.
pub fn started(cluster: &Cluster, node: usize, step: &str, line: &str) -> Running {
    let mut task = cluster.task(node, step, line);
    task.wait_for_output("\n");
    task
}

pub fn finish(mut task: Running) -> String {
    task.send_line("");
    task.succeeds()
}

/// A task that runs Python in the node's mount.
pub fn python_task(cluster: &Cluster, node: usize, step: &str, code: &str) -> Running {
    let start = "import mmap, os, signal, threading, time; os.chdir(os.environ['WEIR_MOUNT'])";
    let mut command = cluster.task_command(node, step);
    command.args(["python3", "-Sc", &format!("{start}\n{code}")]);
    cluster.spawn(command)
}
