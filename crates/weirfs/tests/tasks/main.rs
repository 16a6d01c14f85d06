//! Directories fire, inputs are freed and commands report success only on what really happened.

mod cancelling;
mod circles;
mod endings;
mod fencing;
mod firing;
mod folder_times;
mod freeing;
mod going_back;
mod helpers;
mod repeats;
mod retries;
mod stale;
mod time_limits;
mod waits;

use std::process::Command;

use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const EIO: &str = "Input/output error";

/// `weir run` with these flags, for a bash line that starts in the mount.
fn run(cluster: &Cluster, node: usize, step: &str, flags: &[&str], line: &str) -> Command {
    let mut command = cluster.weir_command(Some(node));
    command.args(["run", "--step", step, "--node", cluster.name(node)]).args(flags);
    command.args(["--", "bash", "-eo", "pipefail", "-c", &format!("cd \"$WEIR_MOUNT\"; {line}")]);
    command
}

/// Like [`Cluster::task`], with `--task id`.
fn named(cluster: &Cluster, node: usize, step: &str, id: &str, line: &str) -> Running {
    cluster.spawn(run(cluster, node, step, &["--task", id], line))
}

/// Returns once the line has come to `{PAUSE}`.
fn paused(mut task: Running) -> Running {
    task.wait_for_output("paused");
    task
}

const PAUSE: &str = "echo paused; read -r";

fn resumed(mut task: Running) -> Running {
    task.send_line("");
    task
}

/// A step's state, and how many of its tasks have succeeded.
fn step(cluster: &Cluster, name: &str) -> (String, u64) {
    let status = cluster.status();
    let mut steps = status.more["steps"].as_array().into_iter().flatten();
    let step = steps.find(|step| step["name"] == name).expect("the step");
    (step["state"].as_str().unwrap().into(), step["succeeded"].as_u64().unwrap())
}

/// How many tasks `weir retries` lists.
fn awaited(cluster: &Cluster) -> usize {
    cluster.weir(&["retries", "--json"]).succeeds().matches("\"number\"").count()
}

/// `weir retries | bash -e`, after `before`.
fn retry_all(cluster: &Cluster, before: &str) -> Running {
    let mut bash = cluster.command("bash");
    let line = format!("PATH=${{WEIR%/*}}:$PATH; {before}\nweir retries | bash -e");
    bash.args(["-eo", "pipefail", "-c", &line]);
    cluster.spawn(bash)
}

fn apply(cluster: &Cluster, rules: &str) {
    std::fs::write(cluster.root().join("new.toml"), rules).unwrap();
    cluster.weir(&["apply", "new.toml"]).succeeds();
}

fn is_freed(cluster: &Cluster, path: &str) -> bool {
    cluster.weir(&["ls", path]).succeeds().contains("freed")
}

fn touch(cluster: &Cluster, name: &str) {
    std::fs::write(cluster.scratch().join(name), "").unwrap();
}
