//! `weir on-host`: the far end of ssh or `srun`.

use std::fs;
use std::io::{self, BufRead, Write};
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use serde_json::Value;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use weir_net::{Cluster, NodeSpec, trust};

use super::job_end::{Stay, USUAL_KILL_WAIT};
use super::{Envelope, Facts, Nodes, Order, Reply, release};
use crate::admin::Client;
use crate::folder::{self, LEAST_NODES};
use crate::launch::{self, local, ports};
use crate::{kernel, private, record_files, text};

pub async fn run() -> Result<()> {
    let mut line = Vec::new();
    io::stdin().lock().read_until(b'\n', &mut line)?;
    let envelope: Envelope<Value> =
        serde_json::from_slice(&line).context("this command is for `weir up` to run")?;
    let host = envelope.host.clone().or_else(|| std::env::var("SLURMD_NODENAME").ok());
    let host = host.context("Slurm has not said which host this is")?;
    let mut stay = None;
    let outcome = obey(envelope, &host, &mut stay).await.map_err(|error| format!("{error:#}"));
    let line = crate::task::to_line(&Reply { host, outcome })?;
    // A login script may have left a line unfinished. The servers are kept even if nobody listens.
    let told = io::stdout().write_all(&[b"\n", &line[..]].concat());
    match stay {
        Some(stay) => stay.until_job_ends().await,
        None => Ok(told?),
    }
}

async fn obey(envelope: Envelope<Value>, host: &str, stay: &mut Option<Stay>) -> Result<Value> {
    ensure!(
        envelope.release == release(),
        "it has weir {}, and this is weir {}; run one release everywhere",
        release(),
        envelope.release
    );
    match serde_json::from_value(envelope.order)? {
        Order::Describe { interface, data_dir } => {
            return Ok(serde_json::to_value(describe(interface.as_deref(), &data_dir)?)?);
        }
        Order::Start { nodes, files, rules_date, job, kill_wait } => {
            let is_job = job.is_some();
            deliver(&nodes, files, rules_date)?;
            let (cluster, here) = nodes.on(host)?;
            if let Some(job) = job {
                ignore_warnings()?;
                let (client, terminate) =
                    (Client::new(cluster.clone())?, signal(SignalKind::terminate())?);
                let (nodes, servers) = (here.clone(), Vec::new());
                let kill_wait = kill_wait.unwrap_or(USUAL_KILL_WAIT);
                *stay = Some(Stay { client, nodes, servers, job, kill_wait, terminate });
            }
            let client = Client::new(cluster)?;
            let started = try_join_all(here.iter().map(|node| local::start(&client, node, is_job)));
            let started = timeout(launch::PATIENCE, started).await;
            // They are found by their folders, which a discard can wipe as soon as this has been answered.
            if let Some(stay) = stay {
                stay.servers.extend(here.iter().filter_map(local::Process::of));
            }
            started.map_err(|_| anyhow!(launch::SILENT))??;
        }
        Order::Clear { nodes, discard } => {
            let (cluster, here) = nodes.on(host)?;
            let found = local::clear_here(&cluster, &Vec::from_iter(&here), discard).await?;
            return Ok(serde_json::to_value(found)?);
        }
        Order::IsBlank { nodes } => {
            return Ok(nodes.on(host)?.1.iter().all(|node| !node.data_dir.exists()).into());
        }
        Order::Levels { nodes } => {
            let (cluster, here) = nodes.on(host)?;
            let levels = here.iter().filter_map(|node| weir_node::stored_level(&cluster, node));
            return Ok(serde_json::to_value(Vec::from_iter(levels))?);
        }
        Order::TakeNotes { nodes } => {
            let (cluster, _) = nodes.on(host)?;
            let removed = fs::remove_file(cluster.dir.join(folder::MAY_LACK_RESULTS));
            let was_marked = !removed.is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
            return Ok(serde_json::to_value(((cluster.rules_date, cluster.rules), was_marked))?);
        }
    }
    Ok(Value::Null)
}

/// Slurm sends a job's `--signal` to every process of every step. The servers inherit this.
fn ignore_warnings() -> Result<()> {
    use libc::{SIGALRM, SIGHUP, SIGINT, SIGIO, SIGPROF, SIGPWR, SIGQUIT};
    use libc::{SIGUSR1, SIGUSR2, SIGVTALRM, SIGXCPU};
    let usual = [SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGXCPU];
    let rare =
        [SIGIO, SIGPROF, SIGPWR, SIGVTALRM].into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX());
    Ok(usual.into_iter().chain(rare).try_for_each(crate::host::ignore)?)
}

fn describe(interface: Option<&str>, data_dir: &Path) -> Result<Facts> {
    kernel::check()?;
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let limits = weir_store::default_limits(data_dir, 1);
    let mut ports: Vec<u16> = ports::RANGE.collect();
    fastrand::shuffle(&mut ports);
    let is_free = |port: &u16| TcpListener::bind((Ipv4Addr::UNSPECIFIED, *port)).is_ok();
    Ok(Facts {
        machine: format!("{boot}{}", fs::read_link("/proc/self/ns/mnt")?.display()),
        ip: interface.map(address_on).transpose()?,
        free_ports: ports.into_iter().filter(is_free).take(LEAST_NODES).collect(),
        rack: super::slurm::rack(),
        memory_bytes: limits.memory_bytes,
        spill_bytes: limits.spill_bytes,
    })
}

fn address_on(interface: &str) -> Result<IpAddr> {
    let usable = |found: nix::ifaddrs::InterfaceAddress| {
        let address = found.address?;
        let v6 =
            address.as_sockaddr_in6().map(|v6| v6.ip()).filter(|ip| !ip.is_unicast_link_local());
        let ip = address.as_sockaddr_in().map(|v4| IpAddr::V4(v4.ip())).or(v6.map(IpAddr::V6))?;
        Some((found.interface_name, ip))
    };
    let all: Vec<_> = nix::ifaddrs::getifaddrs()?.filter_map(usable).collect();
    let own = all.iter().filter(|(name, _)| name == interface).map(|(_, ip)| *ip);
    own.min_by_key(IpAddr::is_ipv6).with_context(|| {
        let others = text::some_of(all.iter().map(|(name, ip)| format!("{name} {ip}")));
        format!("it has no address on {}, only {others}", text::safe(interface))
    })
}

/// Brings this host's copy of the folder up to date. On a shared disk there is nothing to do.
fn deliver(nodes: &Nodes, mut files: Vec<(String, String)>, rules_date: u64) -> Result<()> {
    if let Ok(other) = Cluster::load(&nodes.dir)
        && other.fingerprint() != nodes.fingerprint
    {
        ensure!(
            !other.nodes.iter().any(|node| node.data_dir.exists()),
            "its {} holds another cluster; run `weir down --discard` there, or choose a folder with --cluster",
            text::path(&nodes.dir)
        );
        super::forget(&nodes.dir)?;
        record_files::delete_all(&nodes.dir);
    }
    private::make(&nodes.dir)?;
    // The sender's copy learns nothing of commands that are run on the hosts.
    if Cluster::load(&nodes.dir).is_ok_and(|held| held.rules_date > rules_date) {
        files.retain(|(name, _)| name != "pipeline.toml");
    }
    let is_held = |(name, content): &(String, String)| {
        trust::read_own(&nodes.dir.join(name)).is_ok_and(|held| held == *content)
    };
    let write = || {
        let mut lacking = files.iter().filter(|file| !is_held(file));
        lacking.try_for_each(|(name, content)| private::write(&nodes.dir.join(name), content))
    };
    let is_ours = files.iter().any(|file| file.0 == "secret" && is_held(file));
    if is_ours { write() } else { Cluster::fill(&nodes.dir, write) }?;
    let held = Cluster::load(&nodes.dir)?;
    if held.rules_date < rules_date {
        held.keep_dated_rules(&held.rules, rules_date)?;
    }
    Ok(())
}

impl Nodes {
    fn on(&self, host: &str) -> Result<(Cluster, Vec<NodeSpec>)> {
        let cluster = Cluster::load(&self.dir)?;
        ensure!(cluster.fingerprint() == self.fingerprint, "it holds another cluster");
        let names = self.hosts.iter().filter(|(_, other)| other == host);
        let nodes = names.map(|(name, _)| folder::node_named(&cluster, name).cloned());
        nodes.collect::<Result<_>>().map(|nodes| (cluster, nodes))
    }
}
