//! From a host file or a Slurm job to a cluster's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use weir_net::{Cluster, Lookup};
use weir_store::Limits;

use super::{Facts, Launcher, Means, Order, all_or_named, slurm};
use crate::folder::{LEAST_NODES, MOST_NODES, Place, Recipe, Site};
use crate::text;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Several hosts")]
pub struct Args {
    /// Start one server by ssh on each host in this file, which has a [NAME=]HOST[:PORT] on each line,
    /// and may have rack=NAME after it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["nodes", "only"])]
    hostfile: Option<PathBuf>,
    /// The network interface, such as ib0, on which the nodes talk [default: the one that the hosts'
    /// names lead to]
    #[arg(long, value_name = "NAME", conflicts_with = "nodes")]
    interface: Option<String>,
    /// The command that logs in to a host
    #[arg(
        long,
        value_name = "CMD",
        env = "WEIR_SSH",
        default_value = "ssh -o BatchMode=yes -o ConnectTimeout=15"
    )]
    ssh: String,
    /// Where weir is on the hosts [default: where it is here]
    #[arg(long, value_name = "PATH")]
    remote_weir: Option<PathBuf>,
}

/// The hosts that were asked for, before any has been reached.
pub struct Plan {
    launcher: Launcher,
    places: Vec<Place>,
    interface: Option<String>,
}

impl Args {
    /// `None` if no hosts are asked for. A job's are used only if `may_use_job`.
    pub async fn plan(&self, may_use_job: bool) -> Result<Option<Plan>> {
        let (by, places) = match (&self.hostfile, slurm::Job::current().filter(|_| may_use_job)) {
            (Some(file), _) => {
                let ssh = shlex::split(&self.ssh).context("--ssh has an unclosed quote")?;
                (Means::Ssh(ssh), read_hostfile(file)?)
            }
            (None, Some(job)) => (Means::Slurm(job), job_places().await?),
            (None, None) if self.interface.is_some() && may_use_job => {
                bail!("--interface goes with --hostfile, or with a Slurm job")
            }
            (None, None) => return Ok(None),
        };
        let program = self.remote_weir.clone().map_or_else(std::env::current_exe, Ok)?;
        let launcher = Launcher { program, hosts: BTreeMap::new(), by };
        Ok(Some(Plan { launcher, places, interface: self.interface.clone() }))
    }
}

impl Plan {
    /// Makes a cluster on the hosts, once every one of them has answered.
    pub async fn create(
        mut self,
        dir: &Path,
        recipe: &Recipe,
        rules: Option<String>,
    ) -> Result<Cluster> {
        Recipe::check_count(self.places.len())?;
        let hosts: Vec<String> = self.places.iter().map(|place| place.host().into()).collect();
        let (places, site) = self.survey(self.places.clone(), recipe).await?;
        let cluster = recipe.create(dir, places, rules, Some(site))?;
        self.launcher.hosts =
            cluster.nodes.iter().map(|node| node.name.clone()).zip(hosts).collect();
        self.launcher.save(&cluster.dir).map(|()| cluster)
    }

    /// Adds a node to `cluster` for each host that has none.
    pub async fn extend(mut self, cluster: &mut Cluster, recipe: &Recipe) -> Result<()> {
        if let Some(known) = Launcher::load(&cluster.dir)? {
            ensure!(matches!(known.by, Means::Ssh(_)), "this cluster belongs to a Slurm job");
            self.launcher.hosts = known.hosts;
        }
        let mut new = self.places.clone();
        let mut moved = Vec::new();
        for node in &mut cluster.nodes {
            let is_its = |place: &Place| match place.own_name() {
                Some(name) if name == node.name => true,
                _ => place.name.is_none() && place.host() == self.launcher.host_of(node),
            };
            let listed = new.iter().position(is_its).with_context(|| {
                format!(
                    "the host file leaves out {0}; take it out with `weir drain {0}`, or make a new cluster with --cluster",
                    node.name
                )
            })?;
            let place = new.remove(listed);
            self.launcher.hosts.insert(node.name.clone(), place.host().into());
            if std::mem::replace(&mut node.rack, place.rack) != node.rack {
                moved.push(node.name.clone());
            }
        }
        if !moved.is_empty() {
            let names = text::some_of(moved);
            eprintln!(
                "weir: {names}: a node that is running takes its new rack when it is restarted"
            );
        }
        let (places, _) = self.survey(new.clone(), recipe).await?;
        for (place, listed) in places.into_iter().zip(new) {
            let id = place.add_to(cluster)?;
            let name = cluster.node(id).map(|node| node.name.clone());
            self.launcher.hosts.extend(name.map(|name| (name, listed.host().into())));
        }
        cluster.save()?;
        self.launcher.save(&cluster.dir)
    }

    /// Asks the hosts for their nodes' addresses and for their sizes.
    async fn survey(&self, mut places: Vec<Place>, recipe: &Recipe) -> Result<(Vec<Place>, Site)> {
        let hosts: BTreeSet<String> = places.iter().map(|place| place.host().into()).collect();
        let order = Order::Describe { interface: self.interface.clone(), data_dir: recipe.disk()? };
        let outcomes = self.launcher.send::<Facts>(&hosts, &order).await?;
        let mut facts = all_or_named(outcomes, "cannot run a node")?;
        let mut sharing = BTreeMap::<String, u64>::new();
        let mut limits = Limits { memory_bytes: u64::MAX, spill_bytes: u64::MAX };
        for place in &mut places {
            let facts =
                facts.get_mut(place.host()).context("a host answered under another name")?;
            let nodes = sharing.entry(facts.machine.clone()).or_default();
            *nodes += 1;
            limits.memory_bytes = limits.memory_bytes.min(facts.memory_bytes / *nodes);
            limits.spill_bytes = limits.spill_bytes.min(facts.spill_bytes / *nodes);
            // Jobs share hosts, so theirs cannot be a port that is known beforehand.
            let free =
                facts.free_ports.pop().filter(|_| matches!(self.launcher.by, Means::Slurm(_)));
            let (host, port) = place.address.rsplit_once(':').context("an address needs a port")?;
            let port = free.map_or_else(|| port.parse(), Ok).context("an address needs a port")?;
            let address = match facts.ip {
                Some(ip) => SocketAddr::new(ip, port).to_string(),
                None => format!("{host}:{port}"),
            };
            let is_alone = *nodes == 1;
            let name = place.name.as_deref().or(place.own_name().filter(|_| is_alone));
            let rack = place.rack.clone().or(facts.rack.take());
            *place = Place { name: name.map(Into::into), address, rack };
        }
        let lookups = Vec::from_iter(places.iter().map(|place| Lookup::of(&place.address)));
        for (place, lookup) in places.iter().zip(lookups) {
            let host = text::safe(place.host());
            let advice = || format!("cannot look up {host}; name a network with --interface");
            lookup.best().await.with_context(advice)?;
        }
        Ok((places, Site { limits, shares_a_machine: sharing.values().any(|nodes| *nodes > 1) }))
    }
}

/// It also takes the files of MPI and PBS, which have words after a host, or repeat it.
fn read_hostfile(file: &Path) -> Result<Vec<Place>> {
    let shown = text::path(file);
    let lines = std::fs::read_to_string(file).with_context(|| format!("cannot read {shown}"))?;
    let (mut seen, mut places) = (BTreeSet::new(), Vec::new());
    for (index, line) in
        lines.trim_start_matches('\u{feff}').replace("\r\n", "\n").split(['\n', '\r']).enumerate()
    {
        let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
        if let Some(host) = words.next().map(without_slots).filter(|host| seen.insert(*host)) {
            // A rack that is misspelt must not pass for one of MPI's words.
            let ours: Vec<&str> =
                words.filter(|word| word.to_lowercase().starts_with("rack")).collect();
            let place = format!("{host} {}", ours.join(" ")).parse();
            places.push(place.with_context(|| format!("{shown}:{}", index + 1))?);
            ensure!(places.len() <= MOST_NODES, "a cluster has at most {MOST_NODES} nodes");
        }
    }
    let hosts = text::count(places.len(), "host");
    Recipe::check_count(places.len())
        .with_context(|| format!("{shown} names {hosts}, one on each line"))?;
    Ok(places)
}

/// MPICH writes a host's number of processes where weir has a port. Only root may use a port so low.
fn without_slots(word: &str) -> &str {
    match word.split_once(':') {
        Some((host, slots)) if !host.contains('=') && matches!(slots.parse(), Ok(..1024_u16)) => {
            host
        }
        _ => word,
    }
}

async fn job_places() -> Result<Vec<Place>> {
    let hosts = slurm::hosts().await?;
    if hosts.len() < LEAST_NODES {
        eprintln!(
            "weir: this job has {}, so {} runs most of the {LEAST_NODES} nodes, and the cluster stops without it",
            text::count(hosts.len(), "host"),
            text::some_of(hosts.first())
        );
    }
    hosts.iter().cycle().take(hosts.len().max(LEAST_NODES)).map(|host| host.parse()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses(lines: &str) -> Result<Vec<String>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, lines)?;
        Ok(read_hostfile(file.path())?.into_iter().map(|place| place.address).collect())
    }

    #[test]
    fn a_rack_is_found_among_other_words_and_a_bad_one_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "a slots=4 rack=r1\nb:4 rack=r2 # rack=no\nc\n").unwrap();
        let racks = read_hostfile(file.path()).unwrap().into_iter().map(|place| place.rack);
        assert_eq!(Vec::from_iter(racks), [Some("r1".into()), Some("r2".into()), None]);
        for line in ["c rack=", "c rack=a/b", "c rack=a rack=b", "rack=a", "c Rack=a", "c rack = a"]
        {
            let error = format!("{:#}", addresses(&format!("a\nb\n{line}\n")).unwrap_err());
            assert!(error.contains(":3: a host may be followed"), "{error}");
        }
    }

    #[test]
    fn a_count_of_processes_is_not_a_port() {
        let found =
            addresses("\u{feff}a:4\r\na:2\nb slots=4\rc:7000\nlow=d:700\nfd00::1\n").unwrap();
        assert_eq!(found, ["a:7744", "b:7744", "c:7000", "d:700", "[fd00::1]:7744"]);
        assert!(
            addresses("a b c\n")
                .unwrap_err()
                .to_string()
                .contains("names 1 host, one on each line")
        );
    }
}
