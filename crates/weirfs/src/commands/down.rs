//! `weir down`. Every node saves before any stops, so a full disk is found while nothing is lost.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};
use weir_net::{Cluster, NodeSpec};

use crate::admin::{Ask, Client, NodeState, Refused, Seen, Survey, Vitals};
use crate::commands::steer;
use crate::launch::local::{self, Process};
use crate::launch::remote::Launcher;
use crate::{data_dir, folder, text};

/// How long `save_to` copies are waited for while none of them finishes.
const SAVE_PATIENCE: Duration = Duration::from_secs(600);
/// The same, when copies are known to be failing or to have no source.
const FAILING_SAVE_PATIENCE: Duration = Duration::from_secs(5);
/// How long a server that does not answer has to save its files. It may only be overloaded.
const SILENCE_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Delete every file instead of saving it, unless save_to still lacks some
    #[arg(long)]
    discard: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let _lock = folder::lock(&Cluster::load(dir)?.dir)?;
    let client = Client::load(dir)?;
    let here = folder::nodes_here(&client.cluster);
    let processes: Vec<Process> = here.iter().filter_map(|node| Process::of(node)).collect();
    // A paused server may hold the only copy of a file.
    processes.iter().for_each(|process| process.signal(Signal::CONT));
    let survey = finish_save_to(&client).await;
    steer::remember_rules(&client.cluster, survey.overview.as_ref());
    let running: Vec<&NodeSpec> = survey.answering().map(|(node, _)| node).collect();
    let unheard = unheard(&survey, &here)?;
    here.iter().try_for_each(|node| data_dir::check(&client.cluster, node))?;
    // A script that ends in this command must not delete its results because their disk was full.
    let discard = args.discard && survey.files().unsaved == 0 && !survey.may_hide_unsaved();
    if !args.discard {
        let failures = tell(&client, &running, &Ask::Persist).await;
        if let Some((node, error)) = failures.iter().find(|(_, error)| error.is::<Refused>()) {
            bail!(
                "{} cannot save its files: {error}. Nothing was stopped: make room on its disk or delete files, \
                 or give them all up with `weir down --discard`",
                node.name
            );
        }
    }
    let failures = tell(&client, &running, &Ask::Stop { discard }).await;
    if !discard && !unheard.is_empty() {
        eprintln!("Waiting for {} to obey SIGTERM", text::count(unheard.len(), "silent server"));
        unheard.iter().for_each(|process| process.signal(Signal::TERM));
    }
    let grace = if discard { Duration::from_secs(3) } else { SILENCE_PATIENCE };
    join_all(processes.iter().map(|process| process.end(grace))).await;
    local::clear_here(&client.cluster, &here, discard).await?;
    for (node, error) in &failures {
        eprintln!("weir: {} did not stop cleanly: {error:#}", node.name);
    }
    let is_whole = summarize(&survey, running.len() + unheard.len(), &failures, discard);
    let cleared = [clear_dead(&client.cluster, &survey, &here, discard).await?, here].concat();
    let elsewhere =
        || survey.nodes.iter().filter(|node| cleared.iter().all(|gone| gone.id != node.spec.id));
    let stopped: Vec<_> = elsewhere()
        .filter(|node| node.state == NodeState::Down)
        .map(|node| &node.spec.name)
        .collect();
    if discard {
        let is_wiped = |node: &&Seen| {
            node.vitals.is_ok() && failures.iter().all(|(failed, _)| failed.id != node.spec.id)
        };
        for node in elsewhere().filter(|node| !is_wiped(node)) {
            data_dir::condemn(&client.cluster.dir, &node.spec)?;
        }
    }
    if discard && !stopped.is_empty() {
        eprintln!(
            "weir: {} were not running, and discard their files when next started from this folder; if their hosts have their own copies of it, run this there too",
            text::some_of(stopped)
        );
    }
    let is_left = |node: &&Seen| {
        node.state == NodeState::Unreachable
            || failures.iter().any(|(failed, _)| failed.id == node.spec.id)
    };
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

/// Removes what dead servers have left on hosts that ssh or Slurm can reach, and returns their nodes.
async fn clear_dead<'s>(
    cluster: &Cluster,
    survey: &'s Survey,
    here: &[&NodeSpec],
    discard: bool,
) -> Result<Vec<&'s NodeSpec>> {
    let Some(launcher) = Launcher::load(&cluster.dir)? else { return Ok(Vec::new()) };
    // A silent server may hold files that nobody else has.
    let is_dead = |node: &&Seen| node.state == NodeState::Down || discard && node.vitals.is_err();
    let dead = survey.nodes.iter().filter(is_dead).map(|node| &node.spec);
    let dead: Vec<_> = dead.filter(|node| !here.contains(node)).collect();
    Ok(launcher.clear(cluster, &dead, discard).await)
}

async fn finish_save_to(client: &Client) -> Survey {
    let (mut fewest, mut since, mut has_said) = (u64::MAX, Instant::now(), false);
    // When the whole catalog last answered. A shard that is electing a leader counts no files.
    let mut heard = since;
    loop {
        let survey = Survey::take(client).await;
        let files = survey.files();
        let is_hidden = survey.may_hide_unsaved();
        if files.unsaved < fewest && !is_hidden {
            (fewest, since) = (files.unsaved, Instant::now());
        }
        if !is_hidden {
            heard = Instant::now();
        }
        let any_node = |is: fn(&Vitals) -> bool| survey.answering().any(|(_, vitals)| is(vitals));
        let is_failing = files.unsaved <= files.lost || any_node(|vitals| vitals.cannot_save);
        let patience = if is_failing { FAILING_SAVE_PATIENCE } else { SAVE_PATIENCE };
        let may_be_heard = is_hidden
            && any_node(|vitals| vitals.serving)
            && heard.elapsed() < client.catalog_limit();
        if !may_be_heard && (files.unsaved == 0 || since.elapsed() > patience) {
            return survey;
        }
        if !is_hidden
            && since.elapsed() > Duration::from_secs(2)
            && !std::mem::replace(&mut has_said, true)
        {
            eprintln!("Waiting for {} to be copied to save_to", text::count(files.unsaved, "file"));
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Asks all of `nodes` at once, and returns those that failed.
async fn tell<'n>(
    client: &Client,
    nodes: &[&'n NodeSpec],
    ask: &Ask,
) -> Vec<(&'n NodeSpec, anyhow::Error)> {
    let tell = async |node: &&'n NodeSpec| {
        let answer = client.while_alive(node.id, client.ask::<()>(node.id, ask)).await;
        answer.err().map(|error| (*node, error))
    };
    join_all(nodes.iter().map(tell)).await.into_iter().flatten().collect()
}

/// Returns false if a committed file may be gone that was not meant to go.
fn summarize(
    survey: &Survey,
    running: usize,
    failures: &[(&NodeSpec, anyhow::Error)],
    discard: bool,
) -> bool {
    let files = survey.files();
    if files.unsaved > 0 {
        let unsaved = text::count(files.unsaved, "file");
        eprintln!(
            "weir: {unsaved} could not be copied to save_to, and will be after `weir up`; the nodes' logs say why"
        );
    } else if survey.may_hide_unsaved() {
        eprintln!("weir: part of the catalog did not answer, so save_to may lack some files");
    }
    let stopped = if running == 0 {
        "No node was running".into()
    } else {
        format!("Stopped {}", text::count(running, "node"))
    };
    if discard {
        println!("{stopped}. All files are discarded.");
        return true;
    }
    let silent = survey.nodes.iter().filter(|node| node.vitals.is_err()).map(|node| &node.spec);
    let absent: Vec<_> =
        silent.chain(failures.iter().map(|(node, _)| *node)).map(|node| &node.name).collect();
    let was_clean = running == 0 && survey.nodes.iter().all(|node| node.state == NodeState::Down);
    let is_doubtful = absent.len() > 1 && !was_clean;
    if is_doubtful {
        eprintln!(
            "weir: {} confirmed no save, so files that only they held in memory may be lost",
            text::some_of(absent)
        );
    }
    if let Some(overview) = survey.overview.as_ref().filter(|_| files.lost > 0) {
        let (lost, paths) =
            (text::count(files.lost, "committed file"), text::some_of(overview.lost_paths()));
        eprintln!("weir: no running node held {lost}: {paths}");
    }
    if files.growing > 0 {
        eprintln!(
            "weir: {} had not been committed, and will have failed",
            text::count(files.growing, "growing file")
        );
    }
    match survey.overview.as_ref().filter(|overview| overview.is_complete()) {
        Some(_) => println!(
            "{stopped}. {} will be back after `weir up`.",
            text::count(files.committed - files.lost, "committed file")
        ),
        None => println!("{stopped}."),
    }
    !is_doubtful && files.lost == 0
}
