//! Starting servers on other hosts. ssh or Slurm runs `weir on-host` there, which reads one
//! [`Order`] from its input and prints one [`Reply`]. So no user's text passes through a remote
//! shell, the secret is on no command line, and the hosts need share no disk.

pub mod agent;
pub mod hosts;
mod job_end;
pub mod ownership;
pub mod slurm;
mod ssh;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_core::Level;
use weir_net::{Cluster, NodeSpec, trust};

use crate::launch::local::Found;
use crate::{folder, private, sentence, text};

const FILE_NAME: &str = "launch.toml";
/// What a server needs of the cluster's folder. The file that makes it a cluster comes last.
const DELIVERED: [&str; 4] = ["secret", "pipeline.toml", "servers.toml", "cluster.toml"];
/// Longer than a host gives its own server, so that the host's reason arrives.
const PATIENCE: Duration = Duration::from_secs(75);

/// How a cluster's hosts are reached. Its folder remembers this for later commands.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Launcher {
    /// `weir` on the hosts.
    program: PathBuf,
    /// Each node's host, as ssh or Slurm knows it.
    hosts: BTreeMap<String, String>,
    pub by: Means,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Means {
    Ssh(Vec<String>),
    Slurm(slurm::Job),
}

/// `release`, `host` and [`Reply`] keep their form, so that any two releases can refuse each other.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    release: String,
    /// Slurm sends all hosts the same input, and tells each its name.
    host: Option<String>,
    order: T,
}

#[derive(Serialize, Deserialize)]
enum Order {
    /// [`Facts`].
    Describe { interface: Option<String>, data_dir: PathBuf },
    /// `()`, once this host's servers answer.
    Start {
        nodes: Nodes,
        files: Vec<(String, String)>,
        rules_date: u64,
        job: Option<slurm::Job>,
        kill_wait: Option<Duration>,
    },
    /// `()`, once they are gone with their mounts.
    Clear { nodes: Nodes, discard: bool },
    /// What servers have left in this host's copy of the folder: the rules' date, the rules, and whether
    /// results may be unsaved. That mark is taken away.
    TakeNotes { nodes: Nodes },
    /// Whether this host keeps nothing of these.
    IsBlank { nodes: Nodes },
    /// The levels of their logs.
    Levels { nodes: Nodes },
}

#[derive(Serialize, Deserialize)]
struct Nodes {
    dir: PathBuf,
    fingerprint: u64,
    /// Each node's name and host.
    hosts: Vec<(String, String)>,
}

#[derive(Serialize, Deserialize)]
struct Facts {
    /// The same for two names of one machine.
    machine: String,
    /// On the interface that was asked for.
    ip: Option<std::net::IpAddr>,
    free_ports: Vec<u16>,
    /// In Slurm's topology.
    rack: Option<String>,
    /// The defaults for a node that has the host to itself.
    memory_bytes: u64,
    spill_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Reply<T> {
    host: String,
    outcome: Result<T, String>,
}

type Outcomes<T> = BTreeMap<String, Result<T>>;

impl Launcher {
    pub fn load(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE_NAME);
        let read = || match trust::read_own(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            text => Ok(Some(toml::from_str(&text?)?)),
        };
        read().with_context(|| format!("cannot read {}", text::path(&path)))
    }

    fn save(&self, dir: &Path) -> Result<()> {
        private::write(&dir.join(FILE_NAME), &toml::to_string(self)?)
    }

    /// Starts `nodes`, and names each that does not start.
    pub async fn start(&self, cluster: &Cluster, nodes: &[&NodeSpec]) -> Result<()> {
        let read = |name: String| Some((trust::read_own(&cluster.dir.join(&name)).ok()?, name));
        let rules_date = Cluster::load(&cluster.dir)?.rules_date;
        let sentences = nodes.iter().map(|node| sentence::file_name(node));
        let files = sentences.chain(DELIVERED.map(String::from)).filter_map(read);
        let order = Order::Start {
            nodes: self.nodes(cluster, nodes),
            files: files.map(|(content, name)| (name, content)).collect(),
            rules_date,
            job: match &self.by {
                Means::Slurm(job) => Some(job.clone()),
                Means::Ssh(_) => None,
            },
            kill_wait: match &self.by {
                Means::Slurm(_) => slurm::kill_wait().await,
                Means::Ssh(_) => None,
            },
        };
        let hosts = nodes.iter().map(|node| self.host_of(node)).collect();
        all_or_named(self.send::<()>(&hosts, &order).await?, "did not start").map(drop)
    }

    /// Ends what is left of `nodes` and removes their mounts. Returns what was found on the hosts that answered.
    pub async fn clear<'n>(
        &self,
        cluster: &Cluster,
        nodes: &[&'n NodeSpec],
        discard: bool,
    ) -> Vec<(&'n NodeSpec, Found)> {
        let order = Order::Clear { nodes: self.nodes(cluster, nodes), discard };
        let hosts = nodes.iter().map(|node| self.host_of(node)).collect();
        let outcomes = self.send::<Found>(&hosts, &order).await.unwrap_or_default();
        let found = |&node| Some((node, *outcomes.get(&self.host_of(node))?.as_ref().ok()?));
        nodes.iter().filter_map(found).collect()
    }

    /// Moves what servers have left in their hosts' own copies of the folder to this one.
    pub async fn gather_notes(&self, cluster: &Cluster) -> Result<()> {
        let order = Order::TakeNotes { nodes: self.nodes(cluster, &[]) };
        let hosts = cluster.nodes.iter().map(|node| self.host_of(node)).collect();
        let outcomes = self.send::<((u64, String), bool)>(&hosts, &order).await.unwrap_or_default();
        let (rules, marks): (Vec<_>, Vec<_>) = outcomes.into_values().flatten().unzip();
        if marks.contains(&true) {
            private::write(&cluster.dir.join(folder::MAY_LACK_RESULTS), "")?;
        }
        // A host that was away may have missed a change. Earlier releases left no dates.
        let count = |one: &str| rules.iter().filter(|(_, it)| it == one).count();
        let newest = rules.iter().max_by_key(|(date, one)| (date, count(one)));
        let is_news =
            |(date, it): &&(u64, String)| *date >= cluster.rules_date && *it != cluster.rules;
        if let Some((date, rules)) = newest.filter(is_news) {
            cluster.keep_dated_rules(rules, *date)?;
        }
        Ok(())
    }

    /// Whether every host says that it keeps nothing of the cluster.
    pub async fn is_blank(&self, cluster: &Cluster) -> bool {
        let order = Order::IsBlank { nodes: self.nodes(cluster, &Vec::from_iter(&cluster.nodes)) };
        let hosts: BTreeSet<_> = cluster.nodes.iter().map(|node| self.host_of(node)).collect();
        let outcomes = self.send::<bool>(&hosts, &order).await.unwrap_or_default();
        outcomes.into_values().flatten().filter(|&is_blank| is_blank).count() == hosts.len()
    }

    /// Those of the logs on the hosts that answer.
    pub async fn stored_levels(&self, cluster: &Cluster) -> Vec<Level> {
        let order = Order::Levels { nodes: self.nodes(cluster, &Vec::from_iter(&cluster.nodes)) };
        let hosts = cluster.nodes.iter().map(|node| self.host_of(node)).collect();
        let outcomes = self.send::<Vec<Level>>(&hosts, &order).await.unwrap_or_default();
        outcomes.into_values().flatten().flatten().collect()
    }

    /// A node that `weir add` made is reached at its address.
    fn host_of(&self, node: &NodeSpec) -> String {
        self.hosts.get(&node.name).cloned().unwrap_or_else(|| folder::host_in(&node.address).into())
    }

    fn nodes(&self, cluster: &Cluster, nodes: &[&NodeSpec]) -> Nodes {
        let hosts = nodes.iter().map(|node| (node.name.clone(), self.host_of(node))).collect();
        Nodes { dir: cluster.dir.clone(), fingerprint: cluster.fingerprint(), hosts }
    }

    async fn send<T: DeserializeOwned>(
        &self,
        hosts: &BTreeSet<String>,
        order: &Order,
    ) -> Result<Outcomes<T>> {
        match &self.by {
            _ if hosts.is_empty() => Ok(Outcomes::new()),
            Means::Ssh(ssh) => Ok(ssh::send(ssh, &self.program, hosts, order).await),
            Means::Slurm(job) => job.send(&self.program, hosts, order).await,
        }
    }
}

/// Makes `dir` a folder without a cluster. Its logs stay.
pub fn forget(dir: &Path) -> Result<()> {
    Cluster::remove(dir)?;
    for name in
        DELIVERED.iter().chain([&FILE_NAME, &folder::MAY_LACK_RESULTS, &folder::KEEPS_RESULTS])
    {
        let _ = std::fs::remove_file(dir.join(name));
    }
    Ok(())
}

fn release() -> String {
    format!("{} ({})", env!("CARGO_PKG_VERSION"), weir_core::Levels::SPOKEN)
}

impl Order {
    fn to_line(&self, host: Option<&str>) -> Result<Vec<u8>> {
        let envelope = Envelope { release: release(), host: host.map(Into::into), order: self };
        Ok(crate::task::to_line(&envelope)?)
    }
}

impl<T: DeserializeOwned> Reply<T> {
    /// A login script may print lines of its own, and Slurm puts a label before each.
    fn parse(line: &[u8]) -> Option<(String, Result<T>)> {
        let start = line.iter().position(|byte| *byte == b'{')?;
        let Self { host, outcome } = serde_json::from_slice(&line[start..]).ok()?;
        Some((host, outcome.map_err(|cause| anyhow!(text::printable(&cause)))))
    }
}

/// Every host's answer, or else each failure on standard error.
fn all_or_named<T>(outcomes: Outcomes<T>, failed: &str) -> Result<BTreeMap<String, T>> {
    let (count, mut answers, mut failures) = (outcomes.len(), BTreeMap::new(), Vec::new());
    for (host, outcome) in outcomes {
        match outcome {
            Ok(answer) => drop(answers.insert(host, answer)),
            Err(error) => failures.push((text::safe(host).to_string(), error)),
        }
    }
    super::name_failures(failures, &text::count(count, "host"), failed).map(|()| answers)
}

/// The end of what a program said before it failed, on one line.
fn last_words<'a>(lines: impl DoubleEndedIterator<Item = &'a str>) -> Option<anyhow::Error> {
    let mut last: Vec<_> =
        lines.map(str::trim).filter(|line| !line.is_empty()).rev().take(2).collect();
    last.reverse();
    (!last.is_empty()).then(|| anyhow!(text::printable(&last.join("; "))))
}
