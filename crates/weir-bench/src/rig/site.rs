//! A file system under test: a weir cluster, a plain folder, or a peer's servers.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::process::Process;
use super::{Lab, Side, say};

const STOP_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct ClusterSpec {
    pub nodes: u32,
    pub memory_bytes: u64,
    pub spill_bytes: u64,
    pub encrypted: bool,
    pub preload: bool,
}

/// A mount and its server, as `weir status --json` and a peer's `ready.json` give them.
#[derive(Default, Deserialize)]
struct Node {
    #[serde(default)]
    name: String,
    mount: PathBuf,
    pid: Option<i32>,
    #[serde(default)]
    sent_bytes: u64,
    #[serde(default)]
    disk_written_bytes: u64,
    #[serde(default)]
    spill_bytes: u64,
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<Node>,
    /// A peer's servers that have no mount.
    #[serde(default)]
    other_pids: Vec<i32>,
}

enum Kind {
    Folder(PathBuf),
    Weir { cluster: PathBuf, preload: bool },
    Peer(Process),
}

/// Writers run on the first half of the nodes, and readers on the rest.
pub struct Site<'a> {
    pub(super) lab: &'a Lab,
    kind: Kind,
    status: Status,
}

impl<'a> Site<'a> {
    fn empty(lab: &'a Lab, kind: Kind) -> Self {
        Self { lab, kind, status: Status { nodes: Vec::new(), other_pids: Vec::new() } }
    }

    /// A folder on the scratch disk.
    pub fn disk(lab: &'a Lab) -> Result<Self> {
        Self::folder_in(lab, &lab.scratch)
    }

    pub fn folder_in(lab: &'a Lab, parent: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("weir-").tempdir_in(parent);
        let mount = folder.with_context(|| format!("cannot make a folder in {parent:?}"))?.keep();
        let mut site = Self::empty(lab, Kind::Folder(mount.clone()));
        site.status.nodes.push(Node { mount, ..Node::default() });
        Ok(site)
    }

    pub fn weir(lab: &'a Lab, spec: ClusterSpec, pipeline: &str) -> Result<Self> {
        lab.check_interrupt()?;
        let folder = lab.new_folder("weir")?;
        let (cluster, pipeline_path) = (folder.join("cluster"), folder.join("pipeline.toml"));
        fs::write(&pipeline_path, pipeline)?;
        let mut site =
            Self::empty(lab, Kind::Weir { cluster: cluster.clone(), preload: spec.preload });
        let mut up = lab.weir("up", &cluster);
        up.arg("--pipeline").arg(pipeline_path).arg(format!("--nodes={}", spec.nodes));
        up.args([
            format!("--memory={}", spec.memory_bytes),
            format!("--spill={}", spec.spill_bytes),
        ]);
        up.args((!spec.encrypted).then_some("--no-encryption"));
        // Not interruptible: `weir down` can only stop servers that have finished starting.
        run_weir("up", &mut up, &cluster, lab.stage_limit)?;
        let mut status = lab.weir("status", &cluster);
        let json = run_weir("status", status.arg("--json"), &cluster, lab.stage_limit)?;
        site.take_status(&json).context("cannot use what `weir status --json` printed")?;
        Ok(site)
    }

    /// Starts a peer's servers. `command` gets a folder as its last argument, writes `ready.json`
    /// there once its mounts work, and cleans up when its standard input ends.
    pub fn peer(lab: &'a Lab, name: &str, command: &mut Command) -> Result<Self> {
        let folder = lab.new_folder("peer")?;
        let ready = folder.join("ready.json");
        command.arg(&folder).stdin(Stdio::piped());
        let process = Process::start(name.to_owned(), command, folder.join("peer"))?;
        let mut site = Self::empty(lab, Kind::Peer(process));
        if let Kind::Peer(process) = &mut site.kind {
            lab.wait_until(name, || Ok(process.has_succeeded()? || ready.exists()))?;
        }
        site.take_status(&fs::read_to_string(ready)?)?;
        Ok(site)
    }

    pub fn lab(&self) -> &Lab {
        self.lab
    }

    fn take_status(&mut self, json: &str) -> Result<()> {
        self.status = serde_json::from_str(json)?;
        ensure!(!self.status.nodes.is_empty(), "it lists no nodes");
        Ok(())
    }

    fn node(&self, side: Side, task: u32) -> &Node {
        let nodes = &self.status.nodes;
        let (writers, readers) = nodes.split_at(nodes.len() / 2);
        let choice = match side {
            Side::Writers if !writers.is_empty() => writers,
            Side::Readers => readers,
            Side::OneNode => &nodes[nodes.len() - 1..],
            Side::Writers => nodes,
        };
        &choice[task as usize % choice.len()]
    }

    pub fn mount(&self, side: Side, task: u32) -> &Path {
        &self.node(side, task).mount
    }

    /// `weir VERB` on this cluster.
    pub fn command(&self, verb: &str) -> Result<Command> {
        let Kind::Weir { cluster, .. } = &self.kind else { anyhow::bail!("it is no weir cluster") };
        Ok(self.lab.weir(verb, cluster))
    }

    /// A command that runs `program` as a task of `step`.
    pub(super) fn launch(
        &self,
        program: &Path,
        step: &str,
        side: Side,
        task: u32,
        will_read: &[PathBuf],
    ) -> Command {
        let Kind::Weir { cluster, preload } = &self.kind else { return Command::new(program) };
        let mut run = self.lab.weir("run", cluster);
        run.args(["--step", step, "--node", &self.node(side, task).name]);
        will_read.iter().for_each(|path| _ = run.arg("--will-read").arg(path));
        run.args((!preload).then_some("--no-preload")).arg("--").arg(program);
        run
    }

    /// Fills most of each node's memory and frees it again. The first touch of a page costs many
    /// times a later one, and a real night pays that only in its first seconds.
    pub fn warm_up(&self, memory_bytes: u64) -> Result<()> {
        let block = vec![1; 1 << 20];
        let paths =
            self.status.nodes.iter().map(|node| node.mount.join(format!("warm-{}", node.name)));
        for path in paths.clone() {
            let mut file = fs::File::create(&path)?;
            // Two fifths, since each node takes about as much again in second copies.
            for _ in 0..memory_bytes * 2 / 5 / block.len() as u64 {
                self.lab.check_interrupt()?;
                file.write_all(&block)?;
            }
            weir_telescope::files::close(file)?;
        }
        Ok(paths.into_iter().try_for_each(fs::remove_file)?)
    }

    /// One figure from each server.
    fn probe<T>(
        &self,
        read: fn(procfs::process::Process) -> procfs::ProcResult<T>,
    ) -> Result<Vec<T>> {
        let Status { nodes, other_pids } = &self.status;
        let pids = nodes.iter().filter_map(|node| node.pid).chain(other_pids.iter().copied());
        pids.map(|pid| {
            let figure = procfs::process::Process::new(pid).and_then(read);
            figure.with_context(|| format!("the server with pid {pid} is gone"))
        })
        .collect()
    }

    /// The CPU time so far of the servers, and of all tasks that have ended.
    pub(super) fn cpu_s(&self) -> Result<f64> {
        let servers = self.probe(|server| server.stat().map(|stat| stat.utime + stat.stime))?;
        let own = procfs::process::Process::myself()?.stat()?;
        let ticks = servers.iter().sum::<u64>() as f64 + (own.cutime + own.cstime) as f64;
        Ok(ticks / procfs::ticks_per_second() as f64)
    }

    /// The resident memory of the largest server.
    pub fn resident_bytes(&self) -> Result<u64> {
        let pages = self.probe(|server| Ok(server.statm()?.resident))?;
        Ok(pages.into_iter().max().unwrap_or(0) * procfs::page_size())
    }

    /// What weir's servers have sent each other of files so far.
    pub fn sent_bytes(&self) -> Result<u64> {
        self.total(|node| node.sent_bytes)
    }

    /// What weir's servers have spilled to disk so far.
    pub fn spilled_bytes(&self) -> Result<u64> {
        self.total(|node| node.disk_written_bytes)
    }

    /// What they hold there now.
    pub fn bytes_on_disk(&self) -> Result<u64> {
        self.total(|node| node.spill_bytes)
    }

    fn total(&self, counter: fn(&Node) -> u64) -> Result<u64> {
        let Kind::Weir { cluster, .. } = &self.kind else { return Ok(0) };
        let mut status = self.lab.weir("status", cluster);
        let json = run_weir("status", status.arg("--json"), cluster, self.lab.stage_limit)?;
        Ok(serde_json::from_str::<Status>(&json)?.nodes.iter().map(counter).sum())
    }

    fn stop(&mut self) -> Result<()> {
        match &mut self.kind {
            Kind::Folder(folder) => Ok(fs::remove_dir_all(folder)?),
            Kind::Weir { cluster, .. } if !cluster.exists() => Ok(()),
            Kind::Weir { cluster, .. } => {
                let mut down = self.lab.weir("down", cluster);
                run_weir("down", down.arg("--discard"), cluster, STOP_LIMIT).map(drop)
            }
            Kind::Peer(process) => {
                process.close_input();
                process.finish(STOP_LIMIT).map(drop)
            }
        }
    }
}

impl Drop for Site<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.stop() {
            say(format_args!("weir: cannot clean up: {error:#}"));
            self.lab.keep_scratch.set(true);
        }
    }
}

fn run_weir(verb: &str, command: &mut Command, cluster: &Path, limit: Duration) -> Result<String> {
    Process::start(format!("`weir {verb}`"), command, cluster.with_file_name(verb))?.finish(limit)
}
