//! `weir down`. Every node saves before any stops, so a full disk is found while nothing is lost.

mod outcome;
mod unsaved;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use rustix::process::Signal;
use tokio::time::timeout;
use weir_net::{Cluster, NodeSpec};

use self::outcome::{Account, Stopping};
use self::unsaved::Results;
use crate::admin::{Ask, Client, NodeState, Refused, Survey, SurveyedNode};
use crate::commands::steer;
use crate::launch::local::{self, Found, Process};
use crate::launch::remote::Launcher;
use crate::{catch_up, data_dir, folder, sentence, text};

/// How long a server is given to save its files and stop, and to discard them.
const STOP_LIMIT: Duration = Duration::from_secs(1800);
const DISCARD_LIMIT: Duration = Duration::from_secs(60);
/// How long one that has done so is given to end.
const GRACE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    // Off by default, since it deletes committed files. It spares the time and the disk that saving
    // takes; that gain was not measured. Give it when all that matters is in `save_to`. See
    // journal/commands-and-launching.md.
    /// Delete every file instead of saving it, unless save_to still lacks some
    #[arg(long)]
    discard: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let _lock = folder::lock(&Cluster::load(dir)?.dir)?;
    let client = Client::load(dir)?;
    let here = folder::nodes_here(&client.cluster);
    let processes =
        Vec::from_iter(here.iter().filter_map(|&node| Some((node, Process::of(node)?))));
    // A paused server may hold the only copy of a file.
    processes.iter().for_each(|(_, process)| process.signal(Signal::CONT));
    let (survey, results) = Results::settle(&client, args.discard).await?;
    if args.discard {
        survey.check_servers_are_own()?;
    }
    steer::remember_rules(&client.cluster, survey.overview.as_ref());
    let running: Vec<&NodeSpec> = survey.answering().map(|(node, _)| node).collect();
    let unheard = unheard(&survey, &here)?;
    here.iter().try_for_each(|node| data_dir::check(&client.cluster, node))?;
    // A script that ends in this command must not delete its results because their disk was full.
    let discard = args.discard && results.are_saved();
    if let Some(overview) = survey.overview.as_ref().filter(|overview| overview.is_complete())
        && let Err(error) = catch_up::with(&client.cluster, &overview.members, discard)
    {
        eprintln!("weir: the cluster's folder stays out of date: {error:#}");
    }
    if survey.overview.as_ref().is_some_and(|it| it.is_complete() && it.has_scans())
        && let Err(error) = client.save_scans().await
    {
        eprintln!("weir: `weir report` will lack the table of scans: {error:#}");
    }
    let mut account = Account::of(&survey, &[]);
    if !discard {
        let failures = tell(&client, &running, &Ask::Persist).await;
        if let Some((node, error)) = failures.iter().find(|(_, error)| error.is::<Refused>()) {
            let first = if results.are_saved() {
                ""
            } else {
                ", once `weir apply` has dropped their save_to"
            };
            bail!(
                "{} cannot save its files: {error}. Nothing was stopped: make room on its disk or delete files, \
                 or give them all up with `weir down --discard`{first}. If that disk is broken, `kill -9` its server \
                 and run this again, which saves the other copies",
                node.name
            );
        }
        let has_saved = |id: &_| failures.iter().all(|(failed, _)| failed.id != *id);
        let saved = Vec::from_iter(running.iter().map(|node| node.id).filter(has_saved));
        account = Account::take(&client, &survey, &saved).await;
    }
    let failures =
        tell(&client, &running, &Ask::Stop { discard, is_all_saved: results.are_saved() }).await;
    let has_failed = |node: &NodeSpec| failures.iter().any(|(failed, _)| failed.id == node.id);
    if !discard && !unheard.is_empty() {
        eprintln!("Waiting for {} to obey SIGTERM", text::count(unheard.len(), "silent server"));
    }
    let done = processes.iter().filter(|(node, _)| running.contains(node) && !has_failed(node));
    join_all(done.map(|(_, process)| process.end(GRACE))).await;
    let mut found = clear_dead(&client.cluster, &survey, &here, discard).await?;
    let stopped_elsewhere = found.iter().filter(|(_, found)| *found != Found::NoServer).count();
    let clear = async |&node| {
        anyhow::Ok((node, local::clear_here(&client.cluster, &[node], discard).await?))
    };
    found.extend(join_all(here.iter().map(clear)).await.into_iter().collect::<Result<Vec<_>>>()?);
    for (node, error) in &failures {
        eprintln!("weir: {} did not stop cleanly: {error:#}", node.name);
    }
    let saving = found.iter().filter(|(_, found)| *found == Found::StillSaving);
    let saving = Vec::from_iter(saving.map(|(node, _)| &node.name));
    ensure!(
        saving.is_empty(),
        "{} may still be saving, and were left running; run this again, or give their files up with `kill -9`",
        text::some_of(saving)
    );
    let is_left_on_hosts = results.conclude(&client.cluster, args.discard)?;
    let absent = survey.nodes.iter().filter(|node| node.vitals.is_err() || has_failed(&node.spec));
    let absent = absent.map(|node| &node.spec).collect();
    let stopped = running.len() + unheard.len() + stopped_elsewhere;
    let is_whole = account.tell(Stopping { stopped, absent, discard });
    let cleared = Vec::from_iter(found.into_iter().map(|(node, _)| node));
    let elsewhere =
        || survey.nodes.iter().filter(|node| cleared.iter().all(|gone| gone.id != node.spec.id));
    let stopped: Vec<_> = elsewhere()
        .filter(|node| node.state == NodeState::Down)
        .map(|node| &node.spec.name)
        .collect();
    // Unknown for a stopped cluster, which may have been discarded before.
    let has_overflowed = survey
        .overview
        .as_ref()
        .is_some_and(|it| it.is_complete())
        .then(|| survey.overflow_totals() != [0; 3]);
    let away = discard.then(|| crate::overflow::missing_root(&client.cluster)).flatten();
    let mut is_left_in_overflow = false;
    if discard {
        weir_node::discard_bookmarks(&client.cluster.dir)?;
        is_left_in_overflow = !crate::overflow::discard(&client.cluster);
        let is_wiped = |node: &&SurveyedNode| node.vitals.is_ok() && !has_failed(&node.spec);
        for node in elsewhere().filter(|node| !is_wiped(node)) {
            sentence::condemn(&client.cluster.dir, &node.spec)?;
        }
    }
    if discard && !stopped.is_empty() {
        eprintln!(
            "weir: {} were not running, and discard their files when next started from this folder; if their hosts have their own copies of it, run this there too",
            text::some_of(stopped)
        );
    }
    let is_left =
        |node: &&SurveyedNode| node.state == NodeState::Unreachable || has_failed(&node.spec);
    let left: Vec<_> = elsewhere().filter(is_left).map(|node| &node.spec.name).collect();
    ensure!(
        left.is_empty(),
        "{} may still be running; run this on their hosts too",
        text::some_of(left)
    );
    ensure!(
        discard == args.discard,
        "nothing was discarded: `weir up` goes on copying to save_to, and running this again gives those files up"
    );
    ensure!(
        discard || !failures.iter().any(|(_, error)| error.is::<Refused>()),
        "not every file was saved"
    );
    ensure!(
        !is_left_on_hosts,
        "what save_to lacks is left on the hosts when this job ends: mend save_to, and run `weir up` and this again before then"
    );
    if let Some(root) = away.filter(|_| has_overflowed != Some(false)) {
        let advice = format!(
            "the overflow's folder {} is not there, so nothing in it was discarded; if its disk is not mounted, mount it and run this again",
            text::path(&root)
        );
        ensure!(has_overflowed.is_none(), advice);
        eprintln!("weir: {advice}");
    }
    ensure!(
        !is_left_in_overflow,
        "the overflow was not emptied; mend its disk, and run this again"
    );
    ensure!(is_whole, "files were lost, or may have been");
    Ok(())
}

/// This host's servers that run and have not answered. One that has refused to is well, and is
/// not to be killed with its files.
fn unheard(survey: &Survey, here: &[&NodeSpec]) -> Result<Vec<Process>> {
    let nodes =
        survey.nodes.iter().filter(|node| node.vitals.is_err() && here.contains(&&node.spec));
    let running: Vec<_> = nodes.filter_map(|node| Some((node, Process::of(&node.spec)?))).collect();
    if let Some(error) = running.iter().find_map(|(node, _)| node.rejection()) {
        let pids: Vec<_> =
            running.iter().filter_map(|(node, _)| Some(node.pid()?.to_string())).collect();
        bail!(
            "{error}. Nothing was stopped: use the release that started the servers, or `kill {}`, \
             on which they save their files",
            pids.join(" ")
        );
    }
    Ok(running.into_iter().map(|(_, process)| process).collect())
}

/// Clears up after the servers that refuse connections, on hosts that ssh or Slurm can reach. One
/// that is saving does so, and so does a firewall.
async fn clear_dead<'s>(
    cluster: &Cluster,
    survey: &'s Survey,
    here: &[&NodeSpec],
    discard: bool,
) -> Result<Vec<(&'s NodeSpec, Found)>> {
    let Some(launcher) = Launcher::load(&cluster.dir)? else { return Ok(Vec::new()) };
    // A silent server may hold files that nobody else has.
    let is_dead =
        |node: &&SurveyedNode| node.state == NodeState::Down || discard && node.vitals.is_err();
    let dead = survey.nodes.iter().filter(is_dead).map(|node| &node.spec);
    let dead: Vec<_> = dead.filter(|node| !here.contains(node)).collect();
    Ok(launcher.clear(cluster, &dead, discard).await)
}

/// Asks all of `nodes` at once, and returns those that failed.
async fn tell<'n>(
    client: &Client,
    nodes: &[&'n NodeSpec],
    ask: &Ask,
) -> Vec<(&'n NodeSpec, anyhow::Error)> {
    let tell = async |node: &&'n NodeSpec| {
        let is_discard = matches!(ask, Ask::Stop { discard: true, .. });
        let limit = if is_discard { DISCARD_LIMIT } else { STOP_LIMIT };
        let answer = client.while_alive(node.id, client.ask::<()>(node.id, ask));
        let late = |_| Err(anyhow!("its disk has not answered within {}", text::span(limit)));
        let answer = timeout(limit, answer).await.unwrap_or_else(late);
        answer.err().map(|error| (*node, error))
    };
    join_all(nodes.iter().map(tell)).await.into_iter().flatten().collect()
}
