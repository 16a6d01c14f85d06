//! Making and editing the cluster's folder.

use std::fs::{DirBuilder, File};
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use weir_core::{Config, NodeId};
use weir_net::{Cluster, NodeSpec, Settings};

use crate::commands::check::rules_for_servers;
use crate::{host, text};

pub const LEAST_NODES: usize = 3;
pub const MOST_NODES: usize = 4096;
const LEAST_MEMORY_BYTES: u64 = 32 << 20;
const DEFAULT_PORT: u16 = 7744;

/// What `weir up` and `weir init` make a cluster from.
#[derive(clap::Args)]
pub struct Recipe {
    /// The pipeline file. Without one, files commit on close and nothing is streamed
    #[arg(long, value_name = "FILE")]
    pub pipeline: Option<PathBuf>,
    /// Memory for each node, 32MiB at least [default: half of the host's, shared by its nodes]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<u64>,
    /// Disk for each node to spill to [default: half of what is free, shared by the host's nodes]
    #[arg(long, value_name = "SIZE", value_parser = weir_rules::parse_size)]
    spill: Option<u64>,
    /// Send files' bytes in the clear, on a fabric that you trust. Nodes still authenticate
    #[arg(long)]
    no_encryption: bool,
    /// How long a node may be silent before it counts as lost [default: 10s]
    #[arg(long, value_name = "TIME", value_parser = parse_timeout)]
    timeout: Option<Duration>,
    /// How many parts the catalog has [default: one for every 16 nodes, from 4 to 64]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    shards: Option<u16>,
    /// A folder on each host's own disk, for spill and the catalog [default: the cluster's folder]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The folder in which each node gets a mount of its name [default: in the cluster's folder]
    #[arg(long, value_name = "DIR")]
    mount_dir: Option<PathBuf>,
}

/// Where a node is to run: `[NAME=]HOST[:PORT]`.
#[derive(Clone)]
pub struct Place {
    pub name: Option<String>,
    pub address: String,
}

impl Recipe {
    pub fn rules(&self) -> Result<Option<String>> {
        self.pipeline.as_deref().map(rules_for_servers).transpose()
    }

    /// Makes a cluster in `dir` with one node for each of `places`.
    pub fn create(&self, dir: &Path, places: Vec<Place>, rules: Option<String>) -> Result<Cluster> {
        let count = places.len();
        ensure!(
            count >= LEAST_NODES,
            "a cluster needs at least {LEAST_NODES} nodes to survive the loss of one"
        );
        ensure!(count <= MOST_NODES, "a cluster has at most {MOST_NODES} nodes");
        let dir = &std::path::absolute(dir)?;
        let data_dirs = match &self.data_dir {
            // Two clusters may be given the same scratch folder.
            Some(parent) => {
                std::path::absolute(parent)?.join(format!("weir-{:08x}", fastrand::u32(..)))
            }
            None => dir.join("data"),
        };
        let mounts = self.mount_dir.as_deref().map_or(Ok(dir.join("mnt")), std::path::absolute)?;
        ensure!(
            !mounts.starts_with(&data_dirs),
            "--mount-dir must be outside {}",
            text::path(&data_dirs)
        );
        let sharing = places.iter().filter(|place| place.host() == places[0].host()).count();
        let limits = weir_store::default_limits(&data_dirs, sharing);
        let mut settings = Settings {
            memory_bytes: limits.memory_bytes,
            spill_bytes: limits.spill_bytes,
            encryption: true,
            timeout_ms: Settings::DEFAULT_TIMEOUT_MS,
            shards: Config::default_shards(count),
        };
        self.amend(&mut settings);
        let inside = |folder: &Path| folder.strip_prefix(dir).unwrap_or(folder).to_owned();
        let mut nodes = Vec::new();
        for (index, place) in places.into_iter().enumerate() {
            nodes.push(place.into_node(
                NodeId(index as u16),
                &nodes,
                &inside(&mounts),
                &inside(&data_dirs),
            ));
        }
        Ok(Cluster::create(dir, settings, nodes, rules.unwrap_or_default())?)
    }

    /// Overrides whichever settings were given.
    pub fn amend(&self, settings: &mut Settings) {
        settings.memory_bytes = self.memory.unwrap_or(settings.memory_bytes);
        settings.spill_bytes = self.spill.unwrap_or(settings.spill_bytes);
        settings.encryption &= !self.no_encryption;
        settings.timeout_ms =
            self.timeout.map_or(settings.timeout_ms, |timeout| timeout.as_millis() as u64);
        settings.shards = self.shards.unwrap_or(settings.shards);
    }

    /// Refuses folders other than those that `cluster` was made with.
    pub fn check_folders(&self, cluster: &Cluster) -> Result<()> {
        let all_under = |folder: &Option<PathBuf>, path: fn(&NodeSpec) -> &PathBuf| {
            let folder = folder.as_deref().and_then(|folder| std::path::absolute(folder).ok());
            folder.is_none_or(|folder| {
                cluster.nodes.iter().all(|node| path(node).starts_with(&folder))
            })
        };
        ensure!(
            all_under(&self.data_dir, |node| &node.data_dir)
                && all_under(&self.mount_dir, |node| &node.mount),
            "this cluster's nodes keep their folders; to use others, make a new cluster with --cluster"
        );
        Ok(())
    }
}

impl Place {
    pub fn unnamed(address: String) -> Self {
        Self { name: None, address }
    }

    fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or("", |(host, _)| host)
    }

    /// Adds a node here to `cluster`, with its folders beside those of the last node.
    pub fn add_to(self, cluster: &mut Cluster) -> Result<NodeId> {
        ensure!(cluster.nodes.len() < MOST_NODES, "a cluster has at most {MOST_NODES} nodes");
        let last = cluster.nodes.last().context("the cluster has no nodes")?;
        let (mounts, data_dirs) = (last.mount.with_file_name(""), last.data_dir.with_file_name(""));
        let mut node = self.into_node(cluster.next_id(), &cluster.nodes, &mounts, &data_dirs);
        if cluster.nodes.iter().all(|other| other.mount == last.mount) {
            node.mount = last.mount.clone();
        }
        cluster.nodes.push(node);
        Ok(cluster.nodes[cluster.nodes.len() - 1].id)
    }

    /// A node takes its host's name unless that is an IP address or another node has it.
    fn into_node(
        self,
        id: NodeId,
        others: &[NodeSpec],
        mounts: &Path,
        data_dirs: &Path,
    ) -> NodeSpec {
        let host = self.host();
        let is_usable = is_name(host)
            && host.parse::<IpAddr>().is_err()
            && others.iter().all(|node| node.name != host);
        let name = self
            .name
            .clone()
            .unwrap_or_else(|| if is_usable { host.into() } else { format!("n{}", id.0 + 1) });
        NodeSpec {
            id,
            mount: mounts.join(&name),
            data_dir: data_dirs.join(&name),
            name,
            address: self.address,
        }
    }
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, host) =
            text.split_once('=').map_or((None, text), |(name, host)| (Some(name), host));
        ensure!(
            name.is_none_or(is_name),
            "a node's name has letters and digits, with dots, dashes or underscores inside"
        );
        let address = match host.parse::<IpAddr>() {
            Ok(ip) => std::net::SocketAddr::new(ip, DEFAULT_PORT).to_string(),
            Err(_) if host.contains(':') && !host.ends_with(']') => host.into(),
            Err(_) => format!("{host}:{DEFAULT_PORT}"),
        };
        Ok(Self { name: name.map(Into::into), address })
    }
}

/// Names become parts of paths and of command lines.
fn is_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-".contains(letter))
}

/// Keeps other commands from changing the cluster until it is dropped. A folder that is read-only
/// cannot be changed, and needs no lock.
pub fn lock(dir: &Path) -> Result<Option<File>> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| format!("cannot make the cluster's folder {}", text::path(dir)))?;
    Ok(File::create(dir.join("lock")).ok().filter(|file| file.lock().is_ok()))
}

/// Changes the folder under its lock.
pub fn edit<T>(dir: &Path, change: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<(Cluster, T)> {
    let _lock = lock(&Cluster::load(dir)?.dir)?;
    let mut cluster = Cluster::load(dir)?;
    let result = change(&mut cluster)?;
    cluster.save()?;
    Ok((cluster, result))
}

pub fn node_named<'c>(cluster: &'c Cluster, name: &str) -> Result<&'c NodeSpec> {
    cluster.node_named(name).ok_or_else(|| {
        let names = text::some_of(cluster.nodes.iter().map(|node| &node.name));
        anyhow!("there is no node named {}; the nodes are {names}", text::safe(name))
    })
}

/// The nodes whose addresses are this host's.
pub fn nodes_here(cluster: &Cluster) -> Vec<&NodeSpec> {
    cluster.nodes.iter().filter(|node| host::owns(&node.address)).collect()
}

fn parse_memory(text: &str) -> Result<u64> {
    let bytes = weir_rules::parse_size(text)?;
    ensure!(bytes >= LEAST_MEMORY_BYTES, "a node needs at least 32MiB of memory");
    Ok(bytes)
}

fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = parse_time(text)?;
    ensure!((1..=3600).contains(&timeout.as_secs()), "the timeout is from 1s to 1h");
    Ok(timeout)
}

/// A time such as `90s` or `10min`. A bare number counts seconds.
pub fn parse_time(text: &str) -> Result<Duration> {
    match text.parse::<f64>() {
        Ok(seconds) => Ok(Duration::try_from_secs_f64(seconds)?),
        Err(_) => Ok(humantime::parse_duration(text)?),
    }
}
