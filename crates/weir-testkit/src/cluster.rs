//! A running cluster: its mounts, its commands, and the faults of its nodes.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::{
    Builder, Finished, NodeStatus, PATIENCE, Running, Sandbox, Signal, Status, poll, signal,
    wait_until,
};

/// Nodes are numbered from 0, in the order of `weir status`.
pub struct Cluster {
    settings: Builder,
    nodes: Vec<NodeStatus>,
    pids: Vec<AtomicU32>,
    sandbox: Sandbox,
}

impl Cluster {
    /// Starts three nodes. `weir` is the program, usually `env!("CARGO_BIN_EXE_weir")`.
    #[track_caller]
    pub fn start(weir: impl Into<PathBuf>, pipeline: &str) -> Cluster {
        Cluster::builder(weir, pipeline).start()
    }

    pub fn builder(weir: impl Into<PathBuf>, pipeline: &str) -> Builder {
        Builder::new(weir.into(), pipeline)
    }

    #[track_caller]
    pub(crate) fn launch(settings: Builder) -> Cluster {
        let sandbox = Sandbox::new(settings.lifetime);
        let mut cluster = Cluster { settings, nodes: Vec::new(), pids: Vec::new(), sandbox };
        let Builder { pipeline, nodes, memory, spill, arguments, .. } = &cluster.settings;
        fs::create_dir(cluster.scratch()).expect("make the scratch folder");
        fs::write(cluster.root().join("pipeline.toml"), pipeline).expect("write the pipeline file");

        let mut up = cluster.command(&cluster.settings.weir);
        up.args(["up", "--pipeline", "pipeline.toml", "--nodes", &nodes.to_string()]);
        up.args(["--memory", memory, "--spill", spill]).args(arguments);
        cluster.spawn(up).succeeds();

        cluster.nodes = cluster.wait_healthy().nodes;
        cluster.pids = cluster.nodes.iter().map(|node| node.pid.unwrap_or(0).into()).collect();
        cluster
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn name(&self, node: usize) -> &str {
        &self.nodes[node].name
    }

    pub fn mount(&self, node: usize) -> &Path {
        &self.nodes[node].mount
    }

    /// Where `path` is in a node's mount.
    pub fn path(&self, node: usize, path: impl AsRef<Path>) -> PathBuf {
        self.mount(node).join(path)
    }

    pub fn data_dir(&self, node: usize) -> &Path {
        &self.nodes[node].data_dir
    }

    /// The server's pid, or 0 after [`Cluster::kill`].
    pub fn pid(&self, node: usize) -> u32 {
        self.pids[node].load(Ordering::Relaxed)
    }

    /// Where `weir` commands run, and `pipeline.toml` is.
    pub fn root(&self) -> &Path {
        self.sandbox.root()
    }

    /// The cluster folder: `$WEIR_CLUSTER`.
    pub fn folder(&self) -> PathBuf {
        self.root().join("cluster")
    }

    /// A folder on ordinary disk for the test's own files: `$SCRATCH`.
    pub fn scratch(&self) -> PathBuf {
        self.root().join("scratch")
    }

    pub fn sandbox(&self) -> &Sandbox {
        &self.sandbox
    }

    /// The text of all the servers' logs.
    pub fn logs(&self) -> String {
        self.sandbox.logs().into_iter().map(|(_, text)| text).collect()
    }
}

/// Running programs.
impl Cluster {
    /// Any program, with `$WEIR` (the program), `$WEIR_CLUSTER` and `$SCRATCH` set.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.sandbox.command(program);
        command.env("WEIR", &self.settings.weir).env("WEIR_CLUSTER", self.folder());
        command.env("SCRATCH", self.scratch()).env("LC_ALL", "C");
        command.envs(self.settings.environment.iter().cloned());
        command
    }

    #[track_caller]
    pub fn spawn(&self, command: Command) -> Running {
        Running::spawn(&self.sandbox, command)
    }

    /// Starts `weir ARGUMENTS…` on this cluster.
    #[track_caller]
    pub fn spawn_weir(&self, arguments: &[&str]) -> Running {
        let mut command = self.command(&self.settings.weir);
        command.args(arguments);
        self.spawn(command)
    }

    /// Runs `weir ARGUMENTS…` to its end.
    #[track_caller]
    pub fn weir(&self, arguments: &[&str]) -> Finished {
        self.spawn_weir(arguments).wait()
    }

    /// `weir run --step STEP --node NODE --`, to which the caller adds a program and arguments.
    pub fn task_command(&self, node: usize, step: &str) -> Command {
        let mut command = self.command(&self.settings.weir);
        command.args(["run", "--step", step, "--node", self.name(node), "--"]);
        command
    }

    /// Starts a bash line as a task of `step`, in the node's mount, with `-e -o pipefail`.
    #[track_caller]
    pub fn task(&self, node: usize, step: &str, line: &str) -> Running {
        let mut command = self.task_command(node, step);
        command.arg("bash");
        self.spawn_bash(command, line)
    }

    /// Like [`Cluster::task`], but outside any task.
    #[track_caller]
    pub fn shell(&self, node: usize, line: &str) -> Running {
        let mut command = self.command("bash");
        command.env("WEIR_MOUNT", self.mount(node));
        self.spawn_bash(command, line)
    }

    #[track_caller]
    fn spawn_bash(&self, mut bash: Command, line: &str) -> Running {
        bash.args(["-eo", "pipefail", "-c", &format!("cd \"$WEIR_MOUNT\"; {line}")]);
        self.spawn(bash)
    }
}

/// Looking and waiting.
impl Cluster {
    /// `weir status --json`, or what it printed in place of that.
    pub fn try_status(&self) -> Result<Status, String> {
        let finished = self.weir(&["status", "--json"]);
        serde_json::from_str(&finished.stdout).map_err(|error| format!("{error}: {finished}"))
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        self.try_status().expect("weir status --json")
    }

    #[track_caller]
    pub fn wait_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        match poll(PATIENCE, || self.try_status().ok().filter(&holds)) {
            Some(status) => status,
            None => panic!("waited {PATIENCE:?} in vain for: {what}\n{:?}", self.try_status()),
        }
    }

    #[track_caller]
    pub fn wait_healthy(&self) -> Status {
        self.wait_status("a healthy cluster", |status| status.healthy)
    }

    /// An extended attribute of a file, as this node sees it.
    pub fn attribute(&self, node: usize, path: &str, name: &str) -> std::io::Result<String> {
        let mut value = [0; 256];
        let length = rustix::fs::getxattr(self.path(node, path), name, &mut value)?;
        Ok(String::from_utf8_lossy(&value[..length]).into_owned())
    }

    /// `growing`, `committed` or `failed`; `None` if there is no such file.
    pub fn state(&self, node: usize, path: &str) -> Option<String> {
        self.attribute(node, path, "user.weir.state").ok()
    }

    #[track_caller]
    pub fn wait_state(&self, node: usize, path: &str, state: &str) {
        poll(PATIENCE, || self.state(node, path).filter(|found| found == state));
        assert_eq!(self.state(node, path).as_deref(), Some(state), "{path} on node {node}");
    }

    /// Waits until this node knows that `bytes` of a growing file can be read.
    #[track_caller]
    pub fn wait_safe_bytes(&self, node: usize, path: &str, bytes: u64) {
        wait_until(&format!("{bytes} safe bytes of {path} on node {node}"), || {
            let safe = self.attribute(node, path, "user.weir.safe_bytes").unwrap_or_default();
            safe.parse::<u64>().is_ok_and(|safe| safe >= bytes)
        });
    }
}

/// Faults.
impl Cluster {
    /// Kills a server with SIGKILL, and returns once it is gone.
    #[track_caller]
    pub fn kill(&self, node: usize) {
        self.kill_together(&[node]);
    }

    /// Kills servers at one instant: all are stopped before any dies, so none sees another go.
    #[track_caller]
    pub fn kill_together(&self, nodes: &[usize]) {
        let pids: Vec<_> = nodes.iter().map(|&n| self.pids[n].swap(0, Ordering::Relaxed)).collect();
        for which in [Signal::STOP, Signal::KILL] {
            for &pid in &pids {
                signal(pid, which);
            }
        }
        wait_until("killed servers to end", || pids.iter().all(|&pid| has_ended(pid)));
    }

    #[track_caller]
    pub fn pause(&self, node: usize) {
        assert!(signal(self.pid(node), Signal::STOP), "node {node} is not running");
    }

    #[track_caller]
    pub fn resume(&self, node: usize) {
        assert!(signal(self.pid(node), Signal::CONT), "node {node} is not running");
    }

    /// Kills a server if it runs, and deletes its `data_dir`.
    #[track_caller]
    pub fn wipe(&self, node: usize) {
        self.kill(node);
        fs::remove_dir_all(self.data_dir(node)).expect("delete a node's data_dir");
    }

    /// Starts every node that is not running, with `weir up`. Use it after `weir down` too.
    #[track_caller]
    pub fn restart(&self) {
        self.weir(&["up"]).succeeds();
        let all_run = |status: &Status| {
            status.nodes.iter().all(|node| node.pid.is_some_and(|pid| !has_ended(pid)))
        };
        for (pid, node) in self.pids.iter().zip(self.wait_status("every pid", all_run).nodes) {
            pid.store(node.pid.unwrap_or(0), Ordering::Relaxed);
        }
    }
}

/// Whether a process has gone, or is a zombie with no thread left.
fn has_ended(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .map_or(true, |status| status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
}
