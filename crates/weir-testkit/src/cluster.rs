//! A running cluster: its mounts, its commands, and its state.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, MutexGuard};

use crate::network::{self, Namespaces};
use crate::server::Server;
use crate::{
    Builder, Finished, Network, NodeStatus, PATIENCE, Reserved, Running, Sandbox, Status, poll,
    wait_until,
};

/// Nodes are numbered from 0, in the order of `weir status`.
pub struct Cluster {
    settings: Builder,
    nodes: Vec<NodeStatus>,
    servers: Vec<Mutex<Server>>,
    pub(crate) namespaces: Option<Namespaces>,
    sandbox: Sandbox,
    /// They stay its own while every server is down.
    ports: Vec<Reserved>,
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
        let count = settings.nodes;
        let namespaces = settings.separate_networks.then(|| Namespaces::new(&sandbox, count));
        let servers = (0..count).map(|_| Mutex::default()).collect();
        let mut cluster = Cluster {
            settings,
            nodes: Vec::new(),
            servers,
            namespaces,
            sandbox,
            ports: Vec::new(),
        };
        let Builder { pipeline, memory, spill, arguments, .. } = &cluster.settings;
        fs::create_dir(cluster.scratch()).expect("make the scratch folder");
        fs::write(cluster.root().join("pipeline.toml"), pipeline).expect("write the pipeline file");

        let mut make = cluster.weir_command(None);
        if cluster.namespaces.is_some() {
            let host = |node| {
                let rack = cluster.settings.rack_size.map(|size| format!(" rack=r{}", node / size));
                format!(
                    "--host=n{}={}:7400{}",
                    node + 1,
                    network::address(node),
                    rack.unwrap_or_default()
                )
            };
            make.arg("init").args((0..count).map(host));
        } else {
            make.args(["up", "--nodes", &count.to_string()]);
        }
        make.args(["--pipeline", "pipeline.toml", "--memory", memory, "--spill", spill]);
        make.args(arguments);
        cluster.spawn(make).succeeds();
        if cluster.namespaces.is_some() {
            (0..count).for_each(|node| cluster.spawn_node(node, &[]));
        }
        cluster.nodes = cluster.wait_healthy().nodes;
        cluster.learn_pids(&cluster.nodes);
        let addresses = cluster.nodes.iter().filter_map(|node| node.more["address"].as_str());
        cluster.ports.extend(addresses.filter_map(|address| Reserved::new(address.parse().ok()?)));
        cluster
    }

    pub(crate) fn learn_pids(&self, nodes: &[NodeStatus]) {
        for (node, status) in (0..self.servers.len()).zip(nodes) {
            *self.server(node) = Server::new(status.pid.unwrap_or(0));
        }
    }

    pub(crate) fn server(&self, node: usize) -> MutexGuard<'_, Server> {
        self.servers[node].lock().unwrap_or_else(std::sync::PoisonError::into_inner)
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
        self.server(node).pid
    }

    /// How much memory the server has resident.
    #[track_caller]
    pub fn resident_bytes(&self, node: usize) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid(node)));
        let kib = status.ok().and_then(|status| {
            status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        });
        kib.expect("a running server") << 10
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

    /// The links between the nodes of a cluster built with [`Builder::separate_networks`].
    #[track_caller]
    pub fn network(&self) -> Network<'_> {
        let namespaces = self.namespaces.as_ref().expect("a cluster with separate networks");
        Network { sandbox: &self.sandbox, namespaces }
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

    /// The `weir` program with no arguments yet, on a node's network or on one that reaches all.
    pub fn weir_command(&self, node: Option<usize>) -> Command {
        let Some(namespaces) = &self.namespaces else { return self.command(&self.settings.weir) };
        let mut command = self.command("nsenter");
        command.args(namespaces.entering(node)).arg(&self.settings.weir);
        command
    }

    #[track_caller]
    pub fn spawn(&self, command: Command) -> Running {
        Running::spawn(&self.sandbox, command)
    }

    /// Starts `weir ARGUMENTS…` on this cluster.
    #[track_caller]
    pub fn spawn_weir(&self, arguments: &[&str]) -> Running {
        let mut command = self.weir_command(None);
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
        let mut command = self.weir_command(Some(node));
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
        let probe = || {
            if !self.crashed_nodes().is_empty() {
                self.assert_no_panic();
            }
            self.try_status().ok().filter(&holds)
        };
        match poll(PATIENCE, probe) {
            Some(status) => status,
            None => panic!("waited {PATIENCE:?} in vain for: {what}\n{}", self.weir(&["status"])),
        }
    }

    #[track_caller]
    pub fn assert_no_panic(&self) {
        let logs = self.logs();
        assert_eq!(logs.lines().find(|line| line.contains("panicked at")), None, "a server's log");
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
