//! `weir up`.

use std::path::Path;

use anyhow::{Result, ensure};
use futures_util::future::OptionFuture;
use futures_util::future::join_all;
use weir_core::Levels;
use weir_net::{Cluster, NodeSpec};

use crate::admin::{Ask, Client, Survey, Vitals, loss};
use crate::commands::steer;
use crate::folder::{self, LEAST_NODES, Place, Recipe, is_local};
use crate::launch::ports::{self, Ports};
use crate::launch::remote::{self, Launcher, Means};
use crate::launch::{self, local};
use crate::{data_dir, mountpoint, server, text};

const OTHERS_ASKED: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to run on this host [default: 3, or as many as the cluster has]
    #[arg(long, value_name = "N", value_parser = parse_nodes)]
    nodes: Option<usize>,
    /// Start only this node of an existing cluster
    #[arg(long = "node", value_name = "NAME", conflicts_with = "nodes")]
    only: Vec<String>,
    // Off by default, since it can undo commits. It ends the wait for a newer catalog, and gains no
    // speed. Give it only when the nodes that `weir status` waits for are lost for good. See
    // journal/old-disks.md.
    /// If most of the catalog's disks are old or lost, go on from what is left. Deleted and older
    /// files may come back
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    hosts: remote::hosts::Args,
    #[command(flatten)]
    server: server::Options,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let rules = args.recipe.rules(dir)?;
    args.recipe.overflow.as_deref().map_or(Ok(()), crate::overflow::check)?;
    let lock = folder::lock(dir)?;
    remote::ownership::succeed_last_job(dir, rules.is_some()).await?;
    let mut ports = Ports::default();
    let is_new = !Cluster::exists(dir) && args.only.is_empty();
    let levels = args.server.levels()?;
    if !is_new && levels != Levels::SPOKEN {
        // Once it is remembered, a hold that is too late keeps every server from starting.
        let (client, launcher) = (Client::load(dir)?, Launcher::load(dir)?);
        let on_hosts = launcher.as_ref().map(|it| it.stored_levels(&client.cluster));
        client.check_hold(levels, OptionFuture::from(on_hosts)).await?;
    }
    // One that it has had, and that is missing, may be on a disk that is not mounted.
    let known = Cluster::load(dir).ok().and_then(|it| it.overflow);
    let new_overflow = args.recipe.overflow.as_deref().filter(|&it| Some(it) != known.as_deref());
    let cluster = prepare(dir, &args, is_new, rules.as_ref(), &mut ports).await?;
    new_overflow.map_or(Ok(()), crate::overflow::make)?;
    args.server.remember(&cluster.dir)?;
    let (client, launcher) = (Client::new(cluster)?, Launcher::load(dir)?);
    let nodes = chosen(&client.cluster, &args.only, launcher.is_some())?;
    // Hosts that share the folder start their own nodes at the same time.
    let lock = lock.filter(|_| is_local(&client.cluster) || launcher.is_some());
    match &launcher {
        Some(launcher) => {
            start_elsewhere(&client, launcher, &nodes, is_new).await?;
            folder::mark_if_saving(&client.cluster, &client.cluster.rules);
        }
        None => start_here(&client, &nodes, is_new).await?,
    }
    drop((lock, ports));
    if args.accept_loss {
        loss::accept(&client).await?;
    } else if nodes.len() < client.cluster.nodes.len() && lacks_founders(&client, &nodes).await {
        println!(
            "Started {}. Programs will wait until the other nodes are started too.",
            names(&nodes)
        );
        ensure!(
            rules.is_none_or(|rules| rules == client.cluster.rules),
            "the new rules are not in force, since the catalog is not up; start the other nodes, and give the file to the last `weir up` or to `weir apply`"
        );
        return Ok(());
    }
    tokio::select! {
        ready = launch::wait_until_ready(&client, &nodes) => ready?,
        error = loss::awaited(&client, &nodes) => return Err(error),
    }
    if let Some(rules) = rules.filter(|_| !is_new) {
        let rules_differ = rules != client.cluster.rules;
        steer::put_in_force(&client, rules).await?;
        if rules_differ {
            steer::remember(&client).await?;
        }
    } else {
        crate::rules::outdated(&client.cluster.rules).for_each(|line| eprintln!("weir: {line}"));
    }
    announce(&client.cluster, &nodes);
    // Only an earlier release's catalog has no date for its rules.
    if !is_new
        && let Ok(overview) = client.any_overview().await
        && overview.rules_date.is_none()
        && let Some(warning) = crate::rules::folders_warning(&overview.rules.text)
    {
        eprintln!("weir: {warning}");
    }
    if let Some(Launcher { by: Means::Slurm(job), .. }) = launcher {
        println!(
            "The cluster and its files end with job {}. Only save_to copies outlast it.",
            job.id
        );
    }
    Ok(())
}

/// Makes the cluster's folder, or brings it into line with the flags.
async fn prepare(
    dir: &Path,
    args: &Args,
    is_new: bool,
    rules: Option<&String>,
    ports: &mut Ports,
) -> Result<Cluster> {
    let plan = args.hosts.plan(is_new && args.nodes.is_none()).await?;
    if !is_new {
        let mut cluster = revise(Cluster::load(dir)?, args, rules, ports).await?;
        if let Some(plan) = plan {
            plan.extend(&mut cluster, &args.recipe).await?;
        }
        return Ok(cluster);
    }
    if let Some(plan) = plan {
        return plan.create(dir, &args.recipe, rules.cloned()).await;
    }
    let places =
        (0..args.nodes.unwrap_or(LEAST_NODES)).map(|_| ports.next(&[]).map(Place::unnamed));
    args.recipe.create(dir, places.collect::<Result<_>>()?, rules.cloned(), None)
}

async fn is_any_running(client: &Client) -> bool {
    Survey::take(client).await.answering().next().is_some()
}

async fn start_here(client: &Client, nodes: &[&NodeSpec], is_new: bool) -> Result<()> {
    let started = launch::start_here(client, nodes).await;
    if started.is_err() && is_new {
        // The cause of the failure comes first. What is not this cluster's stays.
        if let Err(error) = local::clear_here(&client.cluster, nodes, true).await {
            eprintln!("weir: {error:#}");
        }
    }
    started
}

/// A new cluster that does not start is taken away, so that other hosts can be tried.
async fn start_elsewhere(
    client: &Client,
    launcher: &Launcher,
    nodes: &[&NodeSpec],
    is_new: bool,
) -> Result<()> {
    let mut stopped = nodes.to_vec();
    if !is_new {
        let survey = Survey::take(client).await;
        let staying = || survey.answering().filter(|(_, vitals)| !vitals.is_stopping);
        stopped.retain(|node| staying().all(|(running, _)| running.id != node.id));
    }
    let started = async {
        launcher.start(&client.cluster, &stopped).await?;
        // This finds a firewall between the hosts.
        if is_new { launch::wait_until_ready(client, nodes).await } else { Ok(()) }
    };
    let started = started.await;
    if started.is_err() && is_new {
        launcher.clear(&client.cluster, nodes, true).await;
        remote::forget(&client.cluster.dir)?;
    }
    started
}

/// Brings an existing cluster's folder into line with the flags.
async fn revise(
    mut cluster: Cluster,
    args: &Args,
    rules: Option<&String>,
    ports: &mut Ports,
) -> Result<Cluster> {
    let before = cluster.clone();
    let is_running = |node: &NodeSpec| data_dir::is_in_use(&node.data_dir);
    let has_catalog = cluster.nodes.iter().any(|node| node.data_dir.exists());
    let is_blank = is_local(&cluster) && !has_catalog;
    args.recipe.check_folders(&cluster)?;
    args.recipe.amend(&mut cluster.settings);
    let is_inside = args.recipe.overflow.as_ref().is_some_and(|it| cluster.mount_of(it).is_some());
    ensure!(!is_inside, "the overflow needs a full path outside the mounts");
    cluster.overflow = args.recipe.overflow.clone().or(cluster.overflow);
    // Only a new catalog takes its rules from the folder.
    cluster.rules = rules.filter(|_| !has_catalog).unwrap_or(&cluster.rules).clone();
    let (old, new) = (&before.settings, &cluster.settings);
    let has_changed = old != new || before.overflow != cluster.overflow;
    let may_run_elsewhere = !is_local(&cluster) && has_changed;
    let is_stopped = !(cluster.nodes.iter().any(is_running)
        || may_run_elsewhere && is_any_running(&Client::new(before.clone())?).await);
    if !is_blank && old.shards != new.shards {
        let launcher = Launcher::load(&cluster.dir)?;
        let until = match is_local(&cluster) || launcher.is_some() {
            true => "`weir down --discard`",
            false => "`weir init` makes a new cluster",
        };
        let is_blank = OptionFuture::from(launcher.as_ref().map(|it| it.is_blank(&before))).await;
        ensure!(
            is_blank == Some(true),
            "the catalog keeps its {} shards until {until}",
            old.shards
        );
    }
    ensure!(
        is_stopped || (old.encryption, old.timeout_ms) == (new.encryption, new.timeout_ms),
        "all nodes must agree on encryption and the timeout; run `weir down` before changing them"
    );
    ensure!(
        is_stopped || before.overflow.is_none() || before.overflow == cluster.overflow,
        "all nodes must agree on the overflow; run `weir down`, and move its weir-… folder, before changing it"
    );
    if !is_stopped && has_changed {
        eprintln!(
            "weir: nodes that are running keep their memory, spill and overflow until they are restarted"
        );
    }
    let count = args.nodes.unwrap_or(cluster.nodes.len());
    if count != cluster.nodes.len() {
        let now = text::count(cluster.nodes.len(), "node");
        ensure!(
            is_local(&cluster),
            "this cluster has {now} on named hosts; use `weir add --host` or `weir drain`"
        );
        ensure!(
            is_blank || count > cluster.nodes.len(),
            "this cluster has {now}; take one out with `weir drain NAME`"
        );
        cluster.nodes.truncate(count);
    }
    // With --node, the others may be running from copies of the folder.
    let is_all_down = is_stopped && is_local(&cluster) && args.only.is_empty();
    if is_all_down && !cluster.nodes.iter().all(|node| ports::is_free(&node.address)) {
        move_to_free_ports(&mut cluster, ports)?;
    }
    if is_stopped {
        folder::keep_mounts_safe(&mut cluster)?;
    }
    if is_local(&cluster) {
        part_mounts(&mut cluster, &args.only)?;
    }
    while cluster.nodes.len() < count {
        Place::unnamed(ports.next(&addresses(&cluster))?).add_to(&mut cluster)?;
    }
    if !has_catalog {
        crate::rules::check_nodes(&cluster.rules, &cluster.nodes, cluster.settings.shards)?;
    }
    if has_changed || (&cluster.nodes, &cluster.rules) != (&before.nodes, &before.rules) {
        cluster.save()?;
    }
    // Other hosts may have rules that are newer than this copy's were.
    if let Some(rules) = rules.filter(|_| !has_catalog && !is_local(&cluster))
        && let Err(error) = cluster.choose_rules(rules)
    {
        eprintln!("weir: an empty cluster may start with another host's rules: {error}");
    }
    Ok(cluster)
}

/// Without namespaces, a mount that shares its parent would be a bare folder while its server starts.
fn part_mounts(cluster: &mut Cluster, only: &[String]) -> Result<()> {
    let needs_parent = |node: &&mut NodeSpec| {
        (only.is_empty() || only.contains(&node.name))
            && node.mount.ends_with(&node.name)
            && mountpoint::short_name(&node.mount).is_none()
            && !data_dir::is_in_use(&node.data_dir)
    };
    let nodes = Vec::from_iter(cluster.nodes.iter_mut().filter(needs_parent));
    if nodes.is_empty() || mountpoint::can_exchange().is_ok() {
        return Ok(());
    }
    for node in nodes {
        if let Some(mount) = mountpoint::move_to_own_parent(&node.mount)? {
            node.mount = mount;
        }
    }
    Ok(())
}

/// Another program has taken a port while the whole cluster was down.
fn move_to_free_ports(cluster: &mut Cluster, ports: &mut Ports) -> Result<()> {
    let old = addresses(cluster);
    for node in &mut cluster.nodes {
        node.address = ports.next(&old)?;
    }
    Ok(())
}

pub fn addresses(cluster: &Cluster) -> Vec<String> {
    cluster.nodes.iter().map(|node| node.address.clone()).collect()
}

fn chosen<'c>(
    cluster: &'c Cluster,
    only: &[String],
    can_reach_all: bool,
) -> Result<Vec<&'c NodeSpec>> {
    if !only.is_empty() {
        return only.iter().map(|name| folder::node_named(cluster, name)).collect();
    }
    let nodes =
        if can_reach_all { cluster.nodes.iter().collect() } else { folder::nodes_here(cluster) };
    ensure!(
        !nodes.is_empty(),
        "no node has an address of this host; run `weir up` on the nodes' hosts, or name one with --node"
    );
    Ok(nodes)
}

/// Whether waiting would be in vain: no node serves, and some have not been started. A thousand
/// hosts may be asking at once, so each asks only its own nodes and a few others.
async fn lacks_founders(client: &Client, own: &[&NodeSpec]) -> bool {
    let others = client.cluster.nodes.iter().filter(|node| !own.contains(node));
    let asked =
        fastrand::choose_multiple(others, OTHERS_ASKED).into_iter().chain(own.iter().copied());
    let answers =
        join_all(asked.map(|node| client.ask_soon::<Vitals>(node.id, &Ask::Vitals))).await;
    answers.iter().any(Result::is_err) && answers.iter().flatten().all(|vitals| !vitals.serving)
}

fn names(nodes: &[&NodeSpec]) -> String {
    text::some_of(nodes.iter().map(|node| &node.name))
}

fn announce(cluster: &Cluster, nodes: &[&NodeSpec]) {
    let (memory, spill) =
        (text::size(folder::memory_here(cluster)), text::size(cluster.settings.spill_bytes));
    println!(
        "{} up, each with {memory} of memory and {spill} of spill",
        text::count(nodes.len(), "node")
    );
    if let [first, _, ..] = nodes
        && nodes.iter().all(|node| node.mount == first.mount)
    {
        return println!("  {} on {}", text::path(&first.mount), names(nodes));
    }
    for node in nodes.iter().take(8) {
        println!("  {}  {}", node.name, text::path(&node.mount));
    }
    if nodes.len() > 8 {
        println!("  `weir status` lists the rest");
    }
}

fn parse_nodes(text: &str) -> Result<usize> {
    let count = text.parse()?;
    Recipe::check_count(count).map(|()| count)
}
