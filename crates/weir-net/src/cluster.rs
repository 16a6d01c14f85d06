//! The cluster's folder: `cluster.toml`, `secret` and `pipeline.toml`.
//!
//! Servers only read it, so it can be made once and copied to hosts that share no disk.

use std::collections::HashSet;
use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use weir_core::NodeId;

use crate::secret::Secret;
use crate::trust;

const FORMAT: u32 = 1;
const CLUSTER_FILE: &str = "cluster.toml";
const SECRET_FILE: &str = "secret";
const RULES_FILE: &str = "pipeline.toml";
const RULES_DATE_FILE: &str = "pipeline.date";
/// Each `weir apply` adds one to the date, and this copy may have missed some.
const MISSED_CHANGES: u64 = 1 << 24;
/// Marks the files of a cluster that is half made, or half removed, as weir's to replace.
const UNFINISHED_FILE: &str = ".weir-unfinished";

#[derive(Clone, Debug)]
pub struct Cluster {
    /// The folder, as an absolute path.
    pub dir: PathBuf,
    pub settings: Settings,
    pub nodes: Vec<NodeSpec>,
    /// A folder on a shared disk, for what fits in neither memory nor spill.
    pub overflow: Option<PathBuf>,
    /// The pipeline file, as TOML, that the cluster is founded with.
    pub rules: String,
    /// Higher for newer rules. It is 0 for those that the folder was made with.
    pub rules_date: u64,
    pub(crate) secret: Secret,
    /// Above every id that the folder has ever held.
    next_id: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// For each node. In `cluster.toml`, 0 leaves it to the node's host.
    pub memory_bytes: u64,
    /// For each node.
    pub spill_bytes: u64,
    /// Whether files' bytes are encrypted on the wire. Everything else always is.
    pub encryption: bool,
    /// How long a node may be silent before it is retired.
    pub timeout_ms: u64,
    /// How many shards the catalog is founded with.
    pub shards: u16,
    /// Whether each node has the kernel back all its memory as it starts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prefault: bool,
    /// Only 0.10.0 sets this. It implied `prefault`, and now means no more than that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub map_memory: bool,
}

/// One node. In `cluster.toml`, paths inside the folder are relative, so that it can be moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub id: NodeId,
    pub name: String,
    /// `host:port`. The server listens on that address if it is an IP address or `localhost`, and
    /// otherwise on every interface.
    pub address: String,
    pub mount: PathBuf,
    pub data_dir: PathBuf,
    /// Nodes with the same one may fail together.
    pub rack: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    format: u32,
    next_id: NodeId,
    overflow: Option<PathBuf>,
    settings: Settings,
    nodes: Vec<NodeSpec>,
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("there is no cluster in {0:?}; make one with `weir up`, or name one with --cluster")]
    Missing(PathBuf),
    #[error("there is already a cluster in {0:?}")]
    Exists(PathBuf),
    #[error(
        "a new cluster would overwrite {0:?}; give it a folder of its own with --cluster, or put back the cluster.toml that belongs here"
    )]
    InTheWay(PathBuf),
    #[error("{path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path:?}: {cause}")]
    Invalid { path: PathBuf, cause: String },
}

impl Settings {
    pub const DEFAULT_TIMEOUT_MS: u64 = 10_000;

    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }
}

impl Cluster {
    /// Whether `dir` holds a cluster.
    pub fn exists(dir: &Path) -> bool {
        dir.join(CLUSTER_FILE).exists()
    }

    /// Has `write` put a cluster's files in `dir`, unless any that is there has the name of one. Only
    /// what a call that was cut short has left may be replaced.
    pub fn fill<E: From<ClusterError>>(
        dir: &Path,
        write: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let mut paths =
            [SECRET_FILE, RULES_FILE, CLUSTER_FILE].map(|name| dir.join(name)).into_iter();
        let is_unfinished = trust::read_own(&dir.join(UNFINISHED_FILE)).is_ok();
        match paths.find(|path| path.symlink_metadata().is_ok()) {
            Some(path) if !is_unfinished => Err(ClusterError::InTheWay(path).into()),
            _ => unfinished_during(dir, write),
        }
    }

    /// Makes `dir` a folder without a cluster.
    pub fn remove(dir: &Path) -> Result<(), ClusterError> {
        let remove = |name| match fs::remove_file(dir.join(name)) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(failed(dir)(cause)),
            _ => Ok(()),
        };
        let names = [CLUSTER_FILE, RULES_FILE, RULES_DATE_FILE, SECRET_FILE];
        unfinished_during(dir, || names.into_iter().try_for_each(remove))
    }

    /// Makes the folder, with a new secret. Relative paths in `nodes` start from it.
    pub fn create(
        dir: &Path,
        settings: Settings,
        nodes: Vec<NodeSpec>,
        rules: String,
    ) -> Result<Self, ClusterError> {
        if Self::exists(dir) {
            return Err(ClusterError::Exists(dir.into()));
        }
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(failed(dir))?;
        let dir = fs::canonicalize(dir).map_err(failed(dir))?;
        let secret = Secret::generate().map_err(failed(&dir))?;
        let cluster = Self {
            dir,
            settings,
            nodes,
            overflow: None,
            rules,
            rules_date: 0,
            secret,
            next_id: NodeId(0),
        };
        cluster.check()?;
        Self::fill(&cluster.dir, || {
            cluster.write(SECRET_FILE, &cluster.secret.to_text(), 0o600)?;
            cluster.save()
        })?;
        Self::load(&cluster.dir)
    }

    pub fn load(dir: &Path) -> Result<Self, ClusterError> {
        if matches!(dir.join(CLUSTER_FILE).try_exists(), Ok(false)) {
            return Err(ClusterError::Missing(dir.into()));
        }
        // Another user's link could lead a command to a cluster that it was not meant for.
        let named = PathBuf::from_iter(dir.components()).symlink_metadata();
        named.and_then(|found| trust::check_owner(&found)).map_err(failed(dir))?;
        let dir = fs::canonicalize(dir).map_err(failed(dir))?;
        let Document { settings, mut nodes, next_id, overflow, .. } =
            read(&dir.join(CLUSTER_FILE), parse_document)?;
        let secret = read(&dir.join(SECRET_FILE), |text| {
            Secret::parse(text).ok_or_else(|| "a secret is 64 hexadecimal digits".into())
        })?;
        // It is written after the rules, so it is read before them.
        let rules_date = rules_date_in(&dir);
        let rules = read(&dir.join(RULES_FILE), |text| Ok(text.to_owned()))?;
        for node in &mut nodes {
            // A slash at the end would follow the link that a stopped server leaves.
            node.mount = dir.join(&node.mount).components().collect();
            node.data_dir = dir.join(&node.data_dir).components().collect();
        }
        let cluster = Self { dir, settings, nodes, overflow, rules, rules_date, secret, next_id };
        cluster.check()?;
        Ok(cluster)
    }

    /// Gives a call that reads every mount from the folder, to which `weir add` may have added. It blocks.
    pub fn current_mounts(&self) -> impl FnOnce() -> Result<Vec<PathBuf>, ClusterError> + use<> {
        let dir = self.dir.clone();
        move || Ok(Self::load(&dir)?.nodes.into_iter().map(|node| node.mount).collect())
    }

    /// Writes the settings, nodes and rules back to the folder, each file atomically.
    pub fn save(&self) -> Result<(), ClusterError> {
        self.check()?;
        let mut nodes = self.nodes.clone();
        for path in nodes.iter_mut().flat_map(|node| [&mut node.mount, &mut node.data_dir]) {
            *path = path.strip_prefix(&self.dir).unwrap_or(path).into();
        }
        let document = Document {
            format: FORMAT,
            next_id: self.next_id(),
            overflow: self.overflow.clone(),
            settings: self.settings.clone(),
            nodes,
        };
        let text = toml::to_string(&document).map_err(|cause| self.invalid(cause.to_string()))?;
        self.write(RULES_FILE, &self.rules, 0o644)?;
        self.write(CLUSTER_FILE, &text, 0o644)
    }

    /// Has the folder hold `rules`, which are in force, and changes nothing else there. A catalog that an earlier
    /// release has founded has no `date` for them.
    pub fn keep_rules(&self, rules: &str, date: Option<u64>) -> Result<(), ClusterError> {
        let is_held = read(&self.dir.join(RULES_FILE), |text| Ok(text.to_owned()))? == rules;
        match date {
            Some(date) if !is_held || date != rules_date_in(&self.dir) => {
                self.keep_dated_rules(rules, date)
            }
            None if !is_held => self.choose_rules(rules),
            _ => Ok(()),
        }
    }

    /// Has the folder hold `rules` as of now, so that they go before those of other copies.
    pub fn choose_rules(&self, rules: &str) -> Result<(), ClusterError> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        self.keep_dated_rules(
            rules,
            now.max(rules_date_in(&self.dir).saturating_add(MISSED_CHANGES)),
        )
    }

    /// Has the folder hold the `rules` of another copy, with their `date`.
    pub fn keep_dated_rules(&self, rules: &str, date: u64) -> Result<(), ClusterError> {
        self.write(RULES_FILE, rules, 0o644)?;
        self.write(RULES_DATE_FILE, &date.to_string(), 0o644)
    }

    /// The id for a node that is pushed onto [`Self::nodes`] next. No removed node had it.
    pub fn next_id(&self) -> NodeId {
        self.nodes
            .iter()
            .map(|node| NodeId(node.id.0.saturating_add(1)))
            .fold(self.next_id, Ord::max)
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeSpec> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn node_named(&self, name: &str) -> Option<&NodeSpec> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Tells this cluster from any other. It need not be kept secret.
    pub fn fingerprint(&self) -> u64 {
        let bytes = self.secret.derive("weir fingerprint");
        u64::from_le_bytes(std::array::from_fn(|index| bytes[index]))
    }

    /// Its own folder in the overflow, which other clusters may share.
    pub fn overflow_root(&self) -> Option<PathBuf> {
        Some(self.overflow.as_ref()?.join(format!("weir-{:016x}", self.fingerprint())))
    }

    fn check(&self) -> Result<(), ClusterError> {
        let (mut ids, mut names, mut addresses) = (HashSet::new(), HashSet::new(), HashSet::new());
        for NodeSpec { id, name, address, rack, .. } in &self.nodes {
            let is_word = |text: &str| {
                !text.is_empty() && text.chars().all(|letter| letter.is_ascii_graphic())
            };
            let has_port = |(host, port): (&str, &str)| {
                is_word(host) && port.parse::<u16>().is_ok_and(|port| port != 0)
            };
            let fault = if !is_word(name) {
                "needs a name of printable ASCII characters without spaces"
            } else if !address.rsplit_once(':').is_some_and(has_port) {
                "needs an address of the form host:port"
            } else if !rack.as_deref().is_none_or(is_word) {
                "needs a rack of printable ASCII characters without spaces"
            } else if !(ids.insert(id) && names.insert(name) && addresses.insert(address)) {
                "has the id, name or address of an earlier node"
            } else {
                continue;
            };
            return Err(self.invalid(format!("node {name:?} {fault}")));
        }
        let is_inside = |dir: &PathBuf| self.nodes.iter().any(|it| dir.starts_with(&it.mount));
        if self.overflow.as_ref().is_some_and(|dir| dir.is_relative() || is_inside(dir)) {
            return Err(self.invalid("the overflow needs a full path outside the mounts".into()));
        }
        if self.settings.shards == 0 || self.settings.timeout_ms == 0 {
            return Err(self.invalid("shards and timeout_ms must be above 0".into()));
        }
        Ok(())
    }

    fn invalid(&self, cause: String) -> ClusterError {
        ClusterError::Invalid { path: self.dir.join(CLUSTER_FILE), cause }
    }

    fn write(&self, name: &str, text: &str, mode: u32) -> Result<(), ClusterError> {
        let path = self.dir.join(name);
        let write = || {
            let mut file = tempfile::Builder::new()
                .permissions(fs::Permissions::from_mode(mode))
                .tempfile_in(&self.dir)?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            fs::File::open(&self.dir)?.sync_all()
        };
        write().map_err(failed(&path))
    }
}

fn unfinished_during<E: From<ClusterError>>(
    dir: &Path,
    change: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    let mark = dir.join(UNFINISHED_FILE);
    let made = fs::File::options().create(true).append(true).mode(0o600).open(&mark);
    made.map_err(failed(&mark))?;
    change()?;
    Ok(fs::remove_file(&mark).map_err(failed(&mark))?)
}

fn rules_date_in(dir: &Path) -> u64 {
    let text = trust::read_own(&dir.join(RULES_DATE_FILE)).unwrap_or_default();
    text.trim().parse().unwrap_or(0)
}

fn failed(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |cause| ClusterError::Io { path: path.into(), cause }
}

fn read<T>(path: &Path, parse: fn(&str) -> Result<T, String>) -> Result<T, ClusterError> {
    let text = trust::read_own(path).map_err(failed(path))?;
    parse(&text).map_err(|cause| ClusterError::Invalid { path: path.into(), cause })
}

fn parse_document(text: &str) -> Result<Document, String> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }
    match toml::from_str(text).map_err(|cause| cause.to_string())? {
        Versioned { format: FORMAT } => toml::from_str(text).map_err(|cause| cause.to_string()),
        Versioned { format } => {
            Err(format!("it has format {format}, and this weir reads only format {FORMAT}"))
        }
    }
}
