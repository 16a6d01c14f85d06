//! A host's weir server, which runs from the host's own copy of the cluster's folder.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::plan::Plan;
use crate::rig::{Lab, Process};

/// The cluster's folder within a night's.
pub const CLUSTER: &str = "cluster";
const METRICS_PORT: u16 = 7747;
const MOST_WARNINGS: usize = 40;
const WARNING_CHARS: usize = 300;
const PAUSE: Duration = Duration::from_millis(300);

pub struct Server<'a> {
    lab: &'a Lab,
    cluster: PathBuf,
    name: String,
    log: PathBuf,
    pub process: Process,
    pub mount: PathBuf,
}

impl<'a> Server<'a> {
    /// Returns once its mount works, and it has taken its memory if it is to.
    pub fn start(plan: &Plan, night: &Path, host: u32, lab: &'a Lab) -> Result<Self> {
        let (cluster, name) = (lab.new_folder(CLUSTER)?, format!("h{host}"));
        lab.time(Command::new("cp").arg("-rT").arg(night.join(CLUSTER)).arg(&cluster))?;
        lab.time(Command::new("chmod").args(["-R", "go="]).arg(&cluster))?;
        set_memory(&cluster.join("cluster.toml"), plan.memory_bytes(host))?;
        let log = cluster.with_file_name("server.log");
        let mut node = lab.weir("node", &cluster);
        node.args(["--name", &name, "--metrics", &METRICS_PORT.to_string(), "--log-file"]);
        let process = lab.start("the server", node.arg(&log))?;
        let mut server = Self { lab, cluster, name, log, process, mount: PathBuf::new() };
        lab.wait_until("the server to start", || {
            std::thread::sleep(PAUSE);
            ensure!(!server.process.has_succeeded()?, "the server has stopped");
            Ok(server.metrics().is_ok_and(|metrics| metrics.get("serving") == Some(&1.0)))
        })?;
        let mount =
            lab.output(server.task("run", "ready").args(["--", "printenv", "WEIR_MOUNT"]))?;
        server.mount = mount.trim_end().into();
        let (process, mut pages) = (procfs::process::Process::new(server.process.id())?, 0);
        lab.wait_until("the server to take its memory", || {
            std::thread::sleep(PAUSE);
            let before = std::mem::replace(&mut pages, process.statm()?.resident);
            Ok(pages <= before + (1 << 20) / procfs::page_size())
        })?;
        Ok(server)
    }

    /// `weir run` or `weir work`, for a step on this node.
    pub fn task(&self, verb: &str, step: &str) -> Command {
        let mut command = self.lab.weir(verb, &self.cluster);
        command.args(["--node", &self.name, "--step", step]);
        command
    }

    pub fn await_health(&self) -> Result<()> {
        self.lab.wait_until("the cluster to be healthy", || {
            let json = self.lab.output(self.lab.weir("status", &self.cluster).arg("--json"))?;
            Ok(serde_json::from_str::<serde_json::Value>(&json)?["healthy"] == true)
        })
    }

    /// Its own metrics, without their prefix or suffix, and summed over their labels.
    pub fn metrics(&self) -> Result<BTreeMap<String, f64>> {
        let mut link = TcpStream::connect((Ipv4Addr::LOCALHOST, METRICS_PORT))?;
        link.set_read_timeout(Some(Duration::from_secs(30)))?;
        link.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        let (mut page, mut metrics) = (String::new(), BTreeMap::new());
        link.read_to_string(&mut page)?;
        for line in page.lines().filter_map(|line| line.strip_prefix("weir_")) {
            let name = line.split(['{', ' ']).next().unwrap_or(line).trim_end_matches("_total");
            let figure: f64 = line.rsplit(' ').next().unwrap_or(line).parse()?;
            if figure.is_finite() {
                *metrics.entry(name.to_owned()).or_default() += figure;
            }
        }
        Ok(metrics)
    }

    pub fn warnings(&self) -> Vec<String> {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines = log.lines().filter(|line| line.contains("WARN") || line.contains("ERROR"));
        lines.take(MOST_WARNINGS).map(|line| line.chars().take(WARNING_CHARS).collect()).collect()
    }
}

impl Drop for Server<'_> {
    /// Its files are not wanted, and any gentler signal would have it write them to disk.
    fn drop(&mut self) {
        self.process.signal(Signal::KILL);
        let mounts = procfs::process::Process::myself().and_then(|own| own.mountinfo());
        for mount in mounts.into_iter().flatten().map(|mount| mount.mount_point) {
            if mount.starts_with(&self.cluster) || mount == self.mount {
                let _ = Command::new("umount").args(["--lazy", "-c"]).arg(mount).output();
            }
        }
    }
}

/// No command gives hosts different amounts, short of starting their servers in the background.
fn set_memory(path: &Path, bytes: u64) -> Result<()> {
    let text = fs::read_to_string(path)?;
    let parts = text.split_once("\nmemory_bytes = 0\n");
    let (before, after) =
        parts.with_context(|| format!("{path:?} leaves no memory to its hosts"))?;
    Ok(fs::write(path, format!("{before}\nmemory_bytes = {bytes}\n{after}"))?)
}
