//! Making and editing the cluster's folder.

use std::fs::File;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use weir_core::{Config, NodeId};
use weir_net::{Cluster, NodeSpec, Settings};
use weir_store::Limits;

use crate::paths::Mounts;
use crate::{host, mountpoint, private, rules, text};

pub const LEAST_NODES: usize = 3;
/// A file in the cluster's folder, from when a server goes by rules that save anything until `weir down`
/// has found all saved.
pub const MAY_LACK_RESULTS: &str = "may-lack-results";
/// Another, while the hosts of a Slurm job keep its cluster's files because `save_to` may lack some.
pub const KEEPS_RESULTS: &str = "keeps-results";

/// How a wait for `save_to` says that a file has no copy there, and no bytes left to make one from.
pub const FREED_UNSAVED: &str = "was freed before it was saved";
pub const MOST_NODES: usize = 4096;
const LEAST_MEMORY_BYTES: u64 = 32 << 20;
/// Stands in a cluster's settings for the default of whichever host a node is on.
const EACH_HOSTS_OWN: u64 = 0;
const DEFAULT_PORT: u16 = 7744;
/// For hosts whose cluster folder may be on a shared disk.
const LOCAL_DISK: &str = "/var/tmp";

/// What `weir up` and `weir init` make a cluster from.
#[derive(clap::Args)]
pub struct Recipe {
    /// The pipeline file. Without one, nothing is streamed and nobody waits for a missing file
    #[arg(long, value_name = "FILE")]
    pub pipeline: Option<PathBuf>,
    /// Memory for each node, 32MiB at least [default: half of the host's, shared by its nodes]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<u64>,
    /// Disk for each node to spill to [default: half of what is free, shared by the host's nodes]
    #[arg(long, value_name = "SIZE", value_parser = weir_rules::parse_size)]
    spill: Option<u64>,
    // Off by default, since weir cannot know which disk the hosts share. It keeps writers going when
    // the nodes are full, at that disk's speed. Give it wherever a stall costs data. See
    // journal/overflow.md.
    /// A folder on a disk that all hosts share, for what fits in neither memory nor spill
    #[arg(long, value_name = "DIR", value_parser = crate::overflow::parse)]
    pub overflow: Option<PathBuf>,
    // Off by default, since whoever is on the network could read and change files. Four pairs move
    // 3.5 to 4.5 GB/s with it, and 2.4 to 3.1 without (docs/performance.md). Turn it on where only
    // trusted hosts reach the fabric and CPU is short. See journal/the-cost-of-a-byte.md.
    /// Send files' bytes in the clear, on a fabric that you trust. Nodes still authenticate
    #[arg(long)]
    no_encryption: bool,
    // Off by default, since an idle server would then hold all of `--memory`. It spares the first bytes
    // that pass through a node the kernel's work on new pages, which on a virtual machine can cost more
    // than all the rest. Turn it on where that memory is weir's alone. See journal/fresh-memory.md.
    /// Take all of each node's memory as it starts, so that the first scans are as cheap as later ones
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    prefault: Option<bool>,
    /// How long a node may be silent before it counts as lost [default: 10s]
    #[arg(long, value_name = "TIME", value_parser = parse_timeout)]
    timeout: Option<Duration>,
    /// How many parts the catalog has [default: one for every 16 nodes, from 4 to 64]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    shards: Option<u16>,
    /// A folder on each host's own disk, for spill and the catalog [default: the cluster's folder, or
    /// /var/tmp with a host file or in a job]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The folder in which each node gets a mount of its name [default: in the cluster's folder]
    #[arg(long, value_name = "DIR")]
    mount_dir: Option<PathBuf>,
    /// Mount at this same path on every host. It must be on the hosts' own disks
    #[arg(long, value_name = "DIR", conflicts_with = "mount_dir")]
    mount: Option<PathBuf>,
}

/// What the hosts of a new cluster have said about themselves.
pub struct Site {
    pub limits: Limits,
    pub shares_a_machine: bool,
}

/// Where a node is to run: `[NAME=]HOST[:PORT] [rack=RACK]`.
#[derive(Clone)]
pub struct Place {
    pub name: Option<String>,
    pub address: String,
    pub rack: Option<String>,
}

impl Recipe {
    pub fn rules(&self, dir: &Path) -> Result<Option<String>> {
        let given = self.mount.clone().map(Mounts::At).or(self.mount_dir.clone().map(Mounts::In));
        let mounts = given.unwrap_or_else(|| Mounts::of(dir));
        let Some(file) = &self.pipeline else { return Ok(None) };
        let in_use =
            Cluster::load(dir).ok().filter(|it| it.nodes.iter().any(|node| node.data_dir.exists()));
        rules::for_servers(file, dir, &mounts, in_use.as_ref()).map(Some)
    }

    pub fn check_count(nodes: usize) -> Result<()> {
        ensure!(
            nodes >= LEAST_NODES,
            "a cluster needs at least {LEAST_NODES} nodes to survive the loss of one"
        );
        ensure!(nodes <= MOST_NODES, "a cluster has at most {MOST_NODES} nodes");
        Ok(())
    }

    /// Where hosts that are launched from here will spill.
    pub fn disk(&self) -> Result<PathBuf> {
        Ok(std::path::absolute(self.data_dir.as_deref().unwrap_or(LOCAL_DISK.as_ref()))?)
    }

    /// Makes a cluster in `dir` with one node for each of `places`. Without a `site`, each host
    /// sets its own memory, and its disk is taken to be like this one's.
    pub fn create(
        &self,
        dir: &Path,
        places: Vec<Place>,
        rules: Option<String>,
        site: Option<Site>,
    ) -> Result<Cluster> {
        Self::check_count(places.len())?;
        let dir = &std::path::absolute(dir)?;
        private::check(dir)?;
        let scratch = scratch_name();
        let home = site.as_ref().map_or(dir.clone(), |_| Path::new(LOCAL_DISK).join(&scratch));
        let data_dirs = match &self.data_dir {
            Some(parent) => std::path::absolute(parent)?.join(&scratch),
            None => home.join("data"),
        };
        let is_one_path = self.mount.is_some()
            || self.mount_dir.is_none() && site.as_ref().is_some_and(|site| !site.shares_a_machine);
        // A mount that is alone in its folder can be replaced in one step on any host.
        let usual = home.join(if is_one_path { "mnt/weir" } else { "mnt" });
        let mounts = self.mount.as_deref().or(self.mount_dir.as_deref());
        let mounts = mounts.map_or(Ok(usual), std::path::absolute)?;
        ensure!(
            !(mounts.starts_with(&data_dirs) || is_one_path && data_dirs.starts_with(&mounts)),
            "the mounts must be apart from {}",
            text::path(&data_dirs)
        );
        let sharing = places.iter().filter(|place| place.host() == places[0].host()).count();
        ensure!(
            !is_one_path
                || sharing == 1 && !site.as_ref().is_some_and(|site| site.shares_a_machine),
            "nodes that share a host need a mount each; use --mount-dir in place of --mount"
        );
        let (memory_bytes, spill_bytes) = match site {
            Some(Site { limits, .. }) => {
                (limits.memory_bytes.max(LEAST_MEMORY_BYTES), limits.spill_bytes)
            }
            None => (EACH_HOSTS_OWN, weir_store::default_limits(&data_dirs, sharing).spill_bytes),
        };
        let mut settings = Settings {
            memory_bytes,
            spill_bytes,
            encryption: true,
            timeout_ms: Settings::DEFAULT_TIMEOUT_MS,
            shards: Config::default_shards(places.len()),
            prefault: false,
            map_memory: false,
        };
        self.amend(&mut settings);
        let inside = |folder: &Path| folder.strip_prefix(dir).unwrap_or(folder).to_owned();
        let (mounts, data_dirs, mut nodes) = (inside(&mounts), inside(&data_dirs), Vec::new());
        let needs_own_parent = !is_one_path && mountpoint::can_exchange().is_err();
        for (index, place) in places.into_iter().enumerate() {
            let mut node = place.into_node(NodeId(index as u16), &nodes, &mounts, &data_dirs);
            if is_one_path {
                node.mount = mounts.clone();
            } else if needs_own_parent {
                node.mount = mountpoint::with_own_parent(&node.mount);
            }
            nodes.push(node);
        }
        let rules = rules.unwrap_or_default();
        rules::check_nodes(&rules, &nodes, settings.shards)?;
        let mut cluster = Cluster::create(dir, settings, nodes, rules)?;
        cluster.overflow.clone_from(&self.overflow);
        if keep_mounts_safe(&mut cluster)? || cluster.overflow.is_some() {
            cluster.save().inspect_err(|_| drop(Cluster::remove(dir)))?;
        }
        Ok(cluster)
    }

    /// Overrides whichever settings were given.
    pub fn amend(&self, settings: &mut Settings) {
        settings.memory_bytes = self.memory.unwrap_or(settings.memory_bytes);
        settings.spill_bytes = self.spill.unwrap_or(settings.spill_bytes);
        settings.prefault = self.prefault.unwrap_or(settings.prefault);
        settings.map_memory &= self.prefault.is_none();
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
                && all_under(&self.mount_dir, |node| &node.mount)
                && all_under(&self.mount, |node| &node.mount),
            "this cluster's nodes keep their folders; to use others, make a new cluster with --cluster"
        );
        Ok(())
    }
}

/// Two clusters may be given the same scratch folder.
fn scratch_name() -> String {
    format!("weir-{:08x}", fastrand::u32(..))
}

/// Moves the mounts out of a stopped cluster's folder if its disk cannot hold them, and says whether it has.
pub fn keep_mounts_safe(cluster: &mut Cluster) -> Result<bool> {
    let local = Path::new(LOCAL_DISK).join(scratch_name()).join("mnt");
    mountpoint::move_to_own_disk(cluster, &cluster.dir.join("mnt"), &local)
}

impl Place {
    pub fn unnamed(address: String) -> Self {
        Self { name: None, address, rack: None }
    }

    pub fn host(&self) -> &str {
        host_in(&self.address)
    }

    /// The name that was given, or else the host's unless that is an IP address.
    pub fn own_name(&self) -> Option<&str> {
        let host =
            Some(self.host()).filter(|host| is_name(host) && host.parse::<IpAddr>().is_err());
        self.name.as_deref().or(host)
    }

    /// Adds a node here to `cluster`, with its folders beside those of the last node.
    pub fn add_to(self, cluster: &mut Cluster) -> Result<NodeId> {
        ensure!(cluster.nodes.len() < MOST_NODES, "a cluster has at most {MOST_NODES} nodes");
        let last = cluster.nodes.last().context("the cluster has no nodes")?;
        let short_name = mountpoint::short_name(&last.mount).map(|(link, _)| link);
        let mounts = short_name.as_ref().unwrap_or(&last.mount).with_file_name("");
        let data_dirs = last.data_dir.with_file_name("");
        let mut node = self.into_node(cluster.next_id(), &cluster.nodes, &mounts, &data_dirs);
        if cluster.nodes.iter().all(|other| other.mount == last.mount) {
            node.mount = last.mount.clone();
        } else if short_name.is_some() {
            node.mount = mountpoint::with_own_parent(&node.mount);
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
        let is_free =
            |name: &&str| self.name.is_some() || others.iter().all(|node| node.name != *name);
        let name =
            self.own_name().filter(is_free).map_or_else(|| format!("n{}", id.0 + 1), Into::into);
        NodeSpec {
            id,
            mount: mounts.join(&name),
            data_dir: data_dirs.join(&name),
            name,
            address: self.address,
            rack: self.rack,
        }
    }
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut words = text.split_whitespace();
        let text = words.next().unwrap_or_default();
        let rack = words.next().map(|word| word.strip_prefix("rack=").unwrap_or_default());
        ensure!(
            rack.is_none_or(is_name) && words.next().is_none() && !text.starts_with("rack="),
            "a host may be followed by a space and one rack=NAME, as in \"node7 rack=r1\", where the \
             name has letters and digits, with dots, dashes or underscores inside"
        );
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
        let bare = host_in(&address);
        ensure!(
            is_name(bare) || bare.parse::<IpAddr>().is_ok(),
            "{} is no host's name or address; a user's name goes in ssh's configuration",
            text::safe(bare)
        );
        Ok(Self { name: name.map(Into::into), address, rack: rack.map(Into::into) })
    }
}

pub fn host_in(address: &str) -> &str {
    address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
}

/// Names become parts of paths and of command lines.
fn is_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-".contains(letter))
}

/// Keeps other commands from changing the cluster until it is dropped. A folder that is read-only
/// cannot be changed, and needs no lock.
pub fn lock(dir: &Path) -> Result<Option<File>> {
    private::make(dir)?;
    let file = private::file().append(true).open(dir.join("lock"));
    Ok(file.ok().filter(|file| file.lock().is_ok()))
}

/// Changes the folder under its lock.
pub fn edit<T>(dir: &Path, change: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<(Cluster, T)> {
    let _lock = lock(&Cluster::load(dir)?.dir)?;
    let mut cluster = Cluster::load(dir)?;
    let result = change(&mut cluster)?;
    cluster.save()?;
    Ok((cluster, result))
}

/// Leaves [`MAY_LACK_RESULTS`] if `rules` save anything. No server may be running from this copy.
pub fn mark_if_saving(cluster: &Cluster, rules: &str) {
    let saves = weir_rules::Pipeline::reread(rules).is_ok_and(|it| !it.targets().is_empty());
    if saves && let Err(error) = private::write(&cluster.dir.join(MAY_LACK_RESULTS), "") {
        eprintln!("weir: cannot note that results may be unsaved: {error:#}");
    }
}

pub fn node_named<'c>(cluster: &'c Cluster, name: &str) -> Result<&'c NodeSpec> {
    cluster.node_named(name).ok_or_else(|| {
        let names = text::some_of(cluster.nodes.iter().map(|node| &node.name));
        anyhow!("there is no node named {}; the nodes are {names}", text::safe(name))
    })
}

/// The nodes whose addresses are this host's.
pub fn nodes_here(cluster: &Cluster) -> Vec<&NodeSpec> {
    host::own_among(&cluster.nodes)
}

/// The memory cap of each of this host's nodes.
pub fn memory_here(cluster: &Cluster) -> u64 {
    match cluster.settings.memory_bytes {
        EACH_HOSTS_OWN => {
            weir_store::default_limits(&cluster.dir, nodes_here(cluster).len()).memory_bytes
        }
        bytes => bytes,
    }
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

/// Whether the whole cluster is on one host.
pub fn is_local(cluster: &Cluster) -> bool {
    cluster.nodes.iter().all(|node| is_loopback(&node.address))
}

fn is_loopback(address: &str) -> bool {
    address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

/// Where a node that `weir up` started writes its `log`, and its `stderr`.
pub fn log_path(cluster: &Cluster, node: &NodeSpec, kind: &str) -> PathBuf {
    cluster.dir.join("logs").join(format!("{}.{kind}", node.name))
}
