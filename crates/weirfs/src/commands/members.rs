//! `weir add` and `weir drain`: changing the set of nodes while a night runs.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_core::{Name, RootOp};
use weir_net::{Cluster, NodeSpec};

use crate::admin::{Ask, Client, NodeState, Overview, Survey, SurveyedNode};
use crate::commands::up;
use crate::folder::{self, LEAST_NODES, Place};
use crate::launch::local::{self, Process};
use crate::launch::ports::Ports;
use crate::{data_dir, host, launch, text};

const RETRY: Duration = Duration::from_millis(200);
/// How long a node that has been removed is given to empty its disk.
const DISMISS_LIMIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct AddArgs {
    /// Where the node runs. "HOST rack=NAME" names its rack [default: here, in a cluster that is all on this host]
    #[arg(long, value_name = "[NAME=]HOST[:PORT]")]
    host: Option<Place>,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The node to take out
    #[arg(value_name = "NAME")]
    node: String,
    // Off by default, since it can drop a file's last copy. It ends the wait for a dead or hung
    // node, and gains no speed. Give it for a node that will not come back. See
    // journal/when-a-copy-may-go.md and journal/bugs/drain-cannot-end-lost-majority.md.
    /// Do not wait for its tasks, which fail, and give up what no other node can be shown to have
    #[arg(long)]
    force: bool,
}

pub async fn add(dir: &Path, args: AddArgs) -> Result<()> {
    let mut ports = Ports::default();
    check_is_newest(dir).await?;
    let (cluster, id) = folder::edit(dir, |cluster| {
        ensure!(
            args.host.is_some() || folder::is_local(cluster),
            "say where the node runs, with --host"
        );
        let place = args
            .host
            .map_or_else(|| ports.next(&up::addresses(cluster)).map(Place::unnamed), Ok)?;
        place.add_to(cluster)
    })?;
    let client = Client::new(cluster)?;
    let node = client.cluster.node(id).context("the node is not in the cluster's folder")?;
    if !host::owns(&node.address) {
        println!(
            "Added {}. Give its host this cluster folder as it is now, and run `weir up` there.",
            node.name
        );
    } else if Survey::take(&client).await.answering().next().is_none() {
        println!("Added {}. `weir up` starts it with the others.", node.name);
    } else {
        launch::start_here(&client, &[node]).await?;
        launch::wait_until_ready(&client, &[node]).await?;
        println!("{} is up, mounted at {}", node.name, text::path(&node.mount));
    }
    Ok(())
}

/// Refuses a copy of the cluster's folder that would give a new node the number of a running one.
async fn check_is_newest(dir: &Path) -> Result<()> {
    let Some(overview) = Survey::take(&Client::load(dir)?).await.overview else { return Ok(()) };
    // Another command may have added to this copy meanwhile.
    let newer = overview.members.range(Cluster::load(dir)?.next_id()..);
    let newer = Vec::from_iter(newer.map(|(_, member)| text::safe(&member.host.name)));
    ensure!(
        newer.is_empty(),
        "this copy of the cluster's folder lacks {}; run this where the last node was added, or copy the folder from there",
        text::some_of(newer)
    );
    Ok(())
}

/// Each stage may be repeated, so a drain that was interrupted is finished by running it again.
pub async fn drain(dir: &Path, DrainArgs { node: name, force }: DrainArgs) -> Result<()> {
    let client = Client::load(dir)?;
    let node = folder::node_named(&client.cluster, &name)?;
    if host::owns(&node.address) {
        data_dir::check(&client.cluster, node)?;
    }
    if force && is_unfounded(&client, node).await {
        return drop_founder(&client, node).await;
    } else if force {
        crate::admin::loss::give_up(&client, node).await;
    }
    client.serving_node().await?;
    let survey = Survey::take(&client).await;
    survey.check_servers_are_own()?;
    let up = survey.nodes.iter().filter(|it| it.spec.id != node.id && it.state == NodeState::Up);
    let staying = Vec::from_iter(up.map(|it| it.spec.id));
    ensure!(
        staying.len() >= LEAST_NODES,
        "only {} would stay up, and a cluster needs {LEAST_NODES}; `weir add` one first",
        text::count(staying.len(), "node")
    );
    if let Some(Err(why)) = survey.overview.as_ref().map(|it| it.check_copies(&staying)) {
        bail!("too few would stay up: {why}; `weir add` one first");
    }
    let seen = survey.nodes.iter().find(|seen| seen.spec.id == node.id);
    if seen.is_some_and(is_member) {
        client.change(&Ask::Change(RootOp::Drain { node: node.id })).await?;
    }
    if !force {
        wait_while(&client, node, |survey, seen| Ok(work_left(survey, seen))).await?;
    }
    let obstacle = |survey: &Survey, seen: &SurveyedNode| {
        Ok(work_left(survey, seen).filter(|_| !force).or(copies_left(survey, seen, force)?))
    };
    // No `weir up` may start it again until it is out of the folder. One may have, just before.
    let _lock = loop {
        // A node that does not answer has no mount to close.
        let _ = client.ask_soon::<()>(node.id, &Ask::Unmount).await;
        wait_while(&client, node, obstacle).await?;
        hand_over(&client, node, force).await?;
        let lock = folder::lock(&client.cluster.dir)?;
        let survey = Survey::take(&client).await;
        let seen = survey.nodes.iter().find(|seen| seen.spec.id == node.id);
        if seen.map_or(Ok(None), |seen| obstacle(&survey, seen))?.is_none() {
            if let Some(seen) = seen {
                // Without it, the report says that it is missing.
                drop(super::report::keep_record(&client, seen).await);
            }
            break lock;
        }
    };
    remove(&client, node).await?;
    dismiss(&client, node).await?;
    crate::record_files::delete_if_kept(&client.cluster, node);
    // A server that was starting may have joined since.
    remove(&client, node).await?;
    let mut cluster = Cluster::load(dir)?;
    cluster.nodes.retain(|other| other.id != node.id);
    cluster.save()?;
    println!("{name} is drained and out of the cluster.");
    Ok(())
}

/// Whether all the other nodes run, and none has ever had a catalog. A new one waits for its founders.
async fn is_unfounded(client: &Client, absent: &NodeSpec) -> bool {
    Survey::take(client).await.nodes.iter().all(|node| match &node.vitals {
        Ok(vitals) => vitals.is_blank && node.spec.id != absent.id,
        Err(_) => node.spec.id == absent.id,
    })
}

/// The others read the list of founders only when they start.
async fn drop_founder(client: &Client, node: &NodeSpec) -> Result<()> {
    let (cluster, ()) = folder::edit(&client.cluster.dir, |cluster| {
        cluster.nodes.retain(|other| other.id != node.id);
        ensure!(
            cluster.nodes.len() >= LEAST_NODES,
            "a cluster needs {LEAST_NODES} nodes; `weir add` one first"
        );
        crate::rules::check_nodes(&cluster.rules, &cluster.nodes, cluster.settings.shards)
    })?;
    let stop = Ask::Stop { discard: false, is_all_saved: false };
    let stop = |other: &NodeSpec| client.while_alive(other.id, client.ask::<()>(other.id, &stop));
    try_join_all(cluster.nodes.iter().map(stop))
        .await
        .context("run `weir down`, and then `weir up`")?;
    println!(
        "{} is out. The cluster had not begun, and is stopped: run `weir up` with this folder.",
        node.name
    );
    Ok(())
}

/// Follows the repairs. The catalog's counts do not say what is on a disk, or what is left of failed
/// files. So the node itself makes sure of each copy. If it cannot, the others save what may have taken
/// a copy's place.
async fn hand_over(client: &Client, node: &NodeSpec, force: bool) -> Result<()> {
    let (mut fewest, mut since) = (u64::MAX, Instant::now());
    loop {
        let survey = Survey::take(client).await;
        let seen = survey.nodes.iter().find(|seen| seen.spec.id == node.id);
        let obstacle = match seen.map(|seen| seen.state) {
            Some(NodeState::Up | NodeState::Draining) => {
                let left = client.while_alive(node.id, client.ask(node.id, &Ask::HandOver)).await;
                left.and_then(|(count, path): (u64, Option<Name>)| {
                    if count < fewest {
                        (fewest, since) = (count, Instant::now());
                    }
                    let such = path.map(|path| format!(", such as {path},")).unwrap_or_default();
                    let files = text::count(count, "file");
                    ensure!(
                        count == 0,
                        "no other node has been shown to keep {files}{such} as safely"
                    );
                    Ok(())
                })
            }
            // It will answer again, or be retired.
            Some(_) if !force && seen.is_some_and(is_member) => Err(anyhow!("it does not answer")),
            _ => {
                seen.filter(|_| !force).map_or(Ok(()), |seen| check_remains(&survey, seen))?;
                save_repairs(client, &survey, node).await
            }
        };
        match obstacle {
            Err(_) if since.elapsed() < 2 * client.catalog_limit() => sleep(RETRY).await,
            Err(error) if !force => {
                bail!("{error:#}. Nothing was deleted: run this again, or add --force")
            }
            _ => return Ok(()),
        }
    }
}

fn is_member(node: &SurveyedNode) -> bool {
    node.member.as_ref().is_some_and(|member| member.is_live())
}

/// For a node that is no member, and so is not listed for what it has of failed files.
fn check_remains(survey: &Survey, node: &SurveyedNode) -> Result<()> {
    let (name, is_here) = (&node.spec.name, host::owns(&node.spec.address));
    let has_no_failure = |it: &Overview| it.is_complete() && it.files().failed == 0;
    // On another host, the disk of one that does not answer is left as it is.
    if survey.overview.as_ref().is_some_and(has_no_failure) || !is_here && node.vitals.is_err() {
        return Ok(());
    }
    ensure!(
        node.state == NodeState::Down,
        "{name} is {}, and may have what survives of failed files; bring it back so that it can pass that on, or add --force",
        node.state.word()
    );
    // A disk that cannot be read is the usual reason for a drain.
    let parts = weir_node::count_remains(&node.spec.data_dir).unwrap_or(0);
    ensure!(
        parts == 0,
        "{name}'s disk holds what survives of {}; start it so that it can pass that on, or add --force",
        text::count(parts, "unfinished file")
    );
    Ok(())
}

async fn save_repairs(client: &Client, survey: &Survey, but: &NodeSpec) -> Result<()> {
    let save = async |(node, _): (&NodeSpec, _)| {
        let saved = client.while_alive(node.id, client.ask::<()>(node.id, &Ask::SaveRepairs)).await;
        saved.with_context(|| format!("{} cannot save the copies that it was given", node.name))
    };
    let others = survey.answering().filter(|(node, _)| node.id != but.id);
    try_join_all(others.map(save)).await.map(drop)
}

/// Takes `node` off the roster, if it is there.
async fn remove(client: &Client, node: &NodeSpec) -> Result<()> {
    let overview = client.overview(client.serving_node().await?).await?;
    let remove = Ask::Change(RootOp::Remove { node: node.id });
    // Asked through the node itself, this can take effect and be refused too.
    if overview.members.contains_key(&node.id) && client.change(&remove).await.is_err() {
        client.change(&remove).await?;
    }
    Ok(())
}

/// Waits until `obstacle` finds none, and says now and then what it is.
async fn wait_while(
    client: &Client,
    node: &NodeSpec,
    obstacle: impl Fn(&Survey, &SurveyedNode) -> Result<Option<String>>,
) -> Result<()> {
    let (mut said, mut said_at) = (String::new(), Instant::now());
    loop {
        let survey = Survey::take(client).await;
        ensure!(
            survey.answering().next().is_some(),
            "the cluster has stopped; run this again after `weir up`"
        );
        let Some(seen) = survey.nodes.iter().find(|seen| seen.spec.id == node.id) else {
            return Ok(());
        };
        let Some(obstacle) = obstacle(&survey, seen)? else { return Ok(()) };
        if seen.state == NodeState::Up {
            // It has joined again since the drain began, as a member that stays.
            client.change(&Ask::Change(RootOp::Drain { node: node.id })).await?;
        }
        if obstacle != said && said_at.elapsed() > Duration::from_secs(2) {
            eprintln!("{}: waiting for {obstacle}", node.name);
            (said, said_at) = (obstacle, Instant::now());
        }
        sleep(Duration::from_millis(100 + 2 * survey.nodes.len() as u64)).await;
    }
}

fn work_left(survey: &Survey, node: &SurveyedNode) -> Option<String> {
    // A silent node's tasks go on when it answers again, unless it has been retired.
    if node.state == NodeState::Unreachable && (is_member(node) || survey.overview.is_none()) {
        return Some("it to answer, or to be retired (--force fails its tasks)".into());
    }
    let usage = node.vitals.as_ref().ok()?.usage;
    let (tasks, files) =
        (text::count(usage.tasks, "task"), text::count(usage.growing_files, "growing file"));
    (usage.tasks + usage.growing_files > 0)
        .then(|| format!("its {tasks} and {files} to end (--force fails them)"))
}

fn copies_left(survey: &Survey, node: &SurveyedNode, force: bool) -> Result<Option<String>> {
    let Some(overview) = survey.overview.as_ref().filter(|overview| overview.is_settled()) else {
        return Ok(Some("the catalog to settle".into()));
    };
    let files = overview.files();
    ensure!(
        files.lost == 0 || force,
        "{} lost, and a copy may be on this node's disk; start it or delete them, or add --force",
        text::count(files.lost, "file")
    );
    // A shard that has not heard of the drain counts nothing as short of a copy.
    let copies = overview.answered().flat_map(|shard| &shard.copies);
    let listed = copies.filter(|(holder, _)| holder.node() == node.spec.id).map(|it| it.1).sum();
    Ok(if node.state == NodeState::Up {
        Some("the drain to begin".into())
    } else if let short @ 1.. =
        (files.under_replicated - files.lost).max(listed).max(survey.exposed_files())
    {
        let has_problems = survey.answering().any(|(_, vitals)| !vitals.problems.is_empty());
        let hint = if has_problems { " (`weir status` shows what may hold that up)" } else { "" };
        Some(format!("{} to be copied to other nodes{hint}", text::count(short, "file")))
    } else {
        overview
            .replicas
            .values()
            .flatten()
            .any(|id| *id == node.spec.id)
            .then(|| "its replicas in the catalog to move".into())
    })
}

/// Stops a node that has been removed, and empties its disk.
async fn dismiss(client: &Client, node: &NodeSpec) -> Result<()> {
    let process = Process::of(node);
    let stop = client.while_alive(
        node.id,
        client.ask::<()>(node.id, &Ask::Stop { discard: true, is_all_saved: false }),
    );
    let Ok(stopped) = timeout(DISMISS_LIMIT, stop).await else {
        let (name, data_dir) = (&node.name, text::path(&node.data_dir));
        eprintln!("weir: {name}'s disk does not answer; stop its server, and delete {data_dir}");
        return Ok(());
    };
    if let Some(process) = process {
        process.end(Duration::from_secs(3)).await?;
    }
    if host::owns(&node.address) {
        local::clear_here(&client.cluster, &[node], true).await?;
    } else if stopped.is_err() {
        eprintln!(
            "weir: {} did not answer; stop it on its host, and delete {}",
            node.name,
            text::path(&node.data_dir)
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use weir_core::{Incarnation, NodeId, ShardStats};

    use super::*;

    #[test]
    fn a_shard_that_has_not_heard_of_the_drain_holds_it_up() {
        let (name, address, mount, data_dir, rack) = Default::default();
        let spec = NodeSpec { id: NodeId(3), name, address, mount, data_dir, rack };
        let vitals = Err(anyhow::anyhow!("not asked"));
        let node = SurveyedNode { spec, state: NodeState::Draining, vitals, member: None };
        let obstacle = |listed_for: u16| {
            let copies = [(Incarnation::new(NodeId(listed_for), 1), 7)].into();
            let shards = vec![Some(ShardStats { settled: true, copies, ..ShardStats::default() })];
            let (members, replicas, rules) = Default::default();
            let steps = Some(Default::default());
            let overview = Overview {
                rules_date: None,
                slow: Default::default(),
                scans: Vec::new(),
                reset_ns: Default::default(),
                members,
                replicas,
                rules,
                steps,
                is_root_settled: true,
                shards,
                level: Default::default(),
            };
            copies_left(
                &Survey {
                    nodes: Vec::new(),
                    overview: Some(overview),
                    overflow: None,
                    unusable: Default::default(),
                },
                &node,
                false,
            )
            .unwrap()
        };
        assert_eq!(obstacle(3).as_deref(), Some("7 files to be copied to other nodes"));
        assert_eq!(obstacle(4), None);
    }
}
