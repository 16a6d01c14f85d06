//! Killing, pausing, wiping and restarting a cluster's servers.

use std::fs::{self, File};
use std::mem::take;
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::thread;

use crate::server::Server;
use crate::{Cluster, Signal, Status, wait_until};

impl Cluster {
    /// Kills a server with SIGKILL, and returns once it is gone.
    #[track_caller]
    pub fn kill(&self, node: usize) {
        self.kill_together(&[node]);
    }

    /// Stops a server with SIGTERM, and returns once it is gone.
    #[track_caller]
    pub fn stop(&self, node: usize) {
        let server = take(&mut *self.server(node));
        assert!(server.signal(Signal::TERM), "node {node} is not running");
        wait_until("a server to stop", || server.has_ended());
    }

    /// Kills servers at one instant: all are stopped before any dies, so none sees another go.
    #[track_caller]
    pub fn kill_together(&self, nodes: &[usize]) {
        let servers: Vec<_> = nodes.iter().map(|&node| take(&mut *self.server(node))).collect();
        for which in [Signal::STOP, Signal::KILL] {
            for server in &servers {
                server.signal(which);
            }
        }
        wait_until("killed servers to end", || servers.iter().all(Server::has_ended));
    }

    /// Waits until a supervisor has started another server for a node that was killed, and that is up.
    #[track_caller]
    pub fn wait_back(&self, node: usize) {
        let is_back = |status: &Status| {
            let runs = |pid| !Server::new(pid).has_ended();
            status.nodes[node].state == "up" && status.nodes[node].pid.is_some_and(runs)
        };
        self.learn_pids(&self.wait_status("a server to be back", is_back).nodes);
    }

    /// Returns once the server has stopped. Its threads run on until one of them takes the signal.
    #[track_caller]
    pub fn pause(&self, node: usize) {
        let pid = self.pid(node);
        assert!(self.server(node).signal(Signal::STOP), "node {node} is not running");
        wait_until("a server to stop", || {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            let states: String = threads
                .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
                .filter_map(|stat| stat.rsplit_once(") ")?.1.chars().next())
                .collect();
            states.contains('T') && !states.contains('R')
        });
    }

    #[track_caller]
    pub fn resume(&self, node: usize) {
        assert!(self.server(node).signal(Signal::CONT), "node {node} is not running");
    }

    /// Kills a server if it runs, and deletes its `data_dir`.
    #[track_caller]
    pub fn wipe(&self, node: usize) {
        self.kill(node);
        fs::remove_dir_all(self.data_dir(node)).expect("delete a node's data_dir");
    }

    /// Runs `weir down`, and waits for the servers in other namespaces too. To that command they are
    /// on other hosts, so it returns once they have saved their files.
    #[track_caller]
    pub fn down(&self) {
        self.weir(&["down"]).succeeds();
        for node in 0..self.node_count() {
            crate::wait_until("a stopped server to end", || self.server(node).has_ended());
            *self.server(node) = Server::default();
        }
    }

    /// Starts every node that is not running. Use it after `weir down` too.
    #[track_caller]
    pub fn restart(&self) {
        if self.namespaces.is_some() {
            let dead = (0..self.node_count()).filter(|&node| self.server(node).has_ended());
            dead.for_each(|node| self.spawn_node(node, &[]));
        } else {
            self.weir(&["up"]).succeeds();
        }
        let all_run = |status: &Status| {
            status
                .nodes
                .iter()
                .all(|node| node.pid.is_some_and(|pid| !Server::new(pid).has_ended()))
        };
        self.learn_pids(&self.wait_status("every pid", all_run).nodes);
    }

    /// Starts one server with `weir node` and some variables of its own, and returns at once.
    #[track_caller]
    pub fn spawn_node(&self, node: usize, environment: &[(&str, &str)]) {
        let name = format!("n{}", node + 1);
        let log = self.root().join(format!("{name}.log"));
        let log = File::options().create(true).append(true).open(log).expect("open a log");
        let mut command = self.weir_command(Some(node));
        command.args(["node", "--name", &name]).envs(environment.iter().copied());
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).process_group(0);
        let mut server = command.spawn().expect("start weir node");
        *self.server(node) = Server::new(server.id());
        thread::spawn(move || server.wait());
    }

    /// Waits until `weir status` says that the server last started for this node is up.
    #[track_caller]
    pub fn wait_up(&self, node: usize) {
        self.wait_status(&format!("node {node} to be up"), |status| {
            status.nodes[node].state == "up" && status.nodes[node].pid == Some(self.pid(node))
        });
    }

    /// The nodes whose servers have ended without [`Cluster::kill`].
    pub fn crashed_nodes(&self) -> Vec<usize> {
        let has_crashed = |&node: &usize| self.pid(node) != 0 && self.server(node).has_ended();
        (0..self.node_count()).filter(has_crashed).collect()
    }
}
