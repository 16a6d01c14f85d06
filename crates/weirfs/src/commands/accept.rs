//! `weir accept`: going on with what survives of files that cannot be written again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use weir_core::{File, Name, NodeId, State};

use crate::admin::{Ask, Client, DRAFT, Facts, Listed, NodeState, Survey, SurveyedNode};
use crate::{paths, text};

/// How long a lost node's second copies may go without any of them being claimed.
const CLAIM_WAIT: Duration = Duration::from_secs(3);
const FILES_IN_ONE_ASK: usize = 256;
const ASKS_AT_ONCE: usize = 32;
const REFUSALS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Failed files, or directories with failed files anywhere below them
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    // Off by default, since an absent node may hold more of the file. It ends the wait for that
    // node, and gains no speed. Give it when the node will not come back. See
    // journal/bugs/accept-drops-synced-bytes.md.
    /// Go on without the nodes that are away, and give up whatever they have of these files
    #[arg(long)]
    force: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let tops = args.paths.iter().map(|path| paths::inside(&client.cluster, path));
    let tops = tops.collect::<Result<Vec<_>>>()?;
    let look = async |node| Ok((node, settled_failures(&client, node, &tops).await?));
    let (node, failed) = client.through_any(look).await?;
    if !args.force {
        check_away(&client, &failed).await?;
    }
    // Each is copied on a node that has it.
    let mut by_node = BTreeMap::<NodeId, Vec<Name>>::new();
    for (path, file) in failed {
        let holder = file.current.holders.first().map_or(node, |holder| holder.node());
        by_node.entry(holder).or_default().push(path);
    }
    let batches = by_node
        .iter()
        .flat_map(|(&node, paths)| paths.chunks(FILES_IN_ONE_ASK).map(move |paths| (node, paths)));
    let ask = async |(node, paths): (NodeId, &[Name])| {
        let ask = Ask::Accept { paths: paths.to_vec(), force: args.force };
        let answers = client.while_alive(node, client.ask(node, &ask)).await;
        let answers = answers.unwrap_or_else(|error| vec![Err(format!("{error:#}")); paths.len()]);
        paths.iter().cloned().zip(answers).collect::<Vec<(_, Result<u64, String>)>>()
    };
    let answers = stream::iter(batches).map(ask).buffered(ASKS_AT_ONCE).concat().await;
    let sizes: Vec<u64> = answers.iter().filter_map(|(_, size)| size.clone().ok()).collect();
    let (files, bytes) = (text::count(sizes.len(), "failed file"), sizes.iter().sum());
    println!("Accepted {files} as cut short, with {} in all.", text::size(bytes));
    if let empty @ 1.. = sizes.iter().filter(|&&bytes| bytes == 0).count() {
        println!("Nothing survived of {empty} of them.");
    }
    let refusals = answers.iter().filter_map(|(path, size)| Some((path, size.as_ref().err()?)));
    for (path, cause) in refusals.take(REFUSALS_SHOWN) {
        eprintln!("weir: {path}: {}", text::printable(cause));
    }
    let refused = answers.len() - sizes.len();
    ensure!(refused == 0, "{} could not be accepted", text::count(refused, "file"));
    remove_drafts(&client, &tops).await?;
    accept_folders(&client, tops).await
}

/// Those that an earlier run left half made, of files that have since been written again or deleted.
async fn remove_drafts(client: &Client, tops: &[Name]) -> Result<()> {
    let (node, mut drafts) = (client.serving_node().await?, Vec::new());
    for top in tops {
        let note = |path: Name, listed: &Listed| {
            let current = listed.entry.file().map(|file| &file.current);
            let is_failed =
                current.is_some_and(|it| matches!(it.state, State::Failed(_)) && it.is_cut_short());
            drafts.extend((is_failed && listed.name.starts_with(DRAFT.as_bytes())).then_some(path));
        };
        client.walk(node, top, true, note).await?;
    }
    for path in drafts {
        client.ask_catalog::<u64>(node, &Ask::Remove { path, recursive: false }).await?;
    }
    Ok(())
}

async fn accept_folders(client: &Client, tops: Vec<Name>) -> Result<()> {
    let mut paths = Vec::new();
    for top in tops {
        if let Facts::Dir(_) = client.query(&Ask::Inspect(top.clone())).await? {
            paths.push(top);
        }
    }
    let (node, ask) = (client.serving_node().await?, Ask::Accept { paths, force: false });
    let counts: Vec<Result<u64, String>> = client.while_alive(node, client.ask(node, &ask)).await?;
    let folders = counts.into_iter().sum::<Result<u64, _>>().map_err(anyhow::Error::msg)?;
    if folders > 0 {
        println!("Accepted {} that failed tasks left unfinished.", text::count(folders, "folder"));
    }
    Ok(())
}

/// When a node is lost, the others claim what they have of its files a moment after those fail.
async fn settled_failures(
    client: &Client,
    node: NodeId,
    tops: &[Name],
) -> Result<BTreeMap<Name, File>> {
    let mut unclaimed_before = usize::MAX;
    loop {
        let mut failed = BTreeMap::new();
        for top in tops {
            client
                .walk(node, top, true, |path, listed| {
                    // These are copies that an earlier run left half made.
                    let is_draft = |file: &File| {
                        matches!(file.current.author, Some(weir_core::Author::Remains(_)))
                    };
                    let file = listed.entry.file().filter(|file| !is_draft(file));
                    let file = file.filter(|file| matches!(file.current.state, State::Failed(_)));
                    failed.extend(file.map(|file| (path, file.clone())));
                })
                .await?;
        }
        let unclaimed = failed.values().filter(|file| !file.current.has_copy()).count();
        if unclaimed == 0 {
            return Ok(failed);
        }
        if unclaimed >= std::mem::replace(&mut unclaimed_before, unclaimed) {
            return Ok(failed);
        }
        tokio::time::sleep(CLAIM_WAIT).await;
    }
}

/// Synced bytes are on a file's home and on one other node, which may be any. So one that has lost its
/// home needs the word of every other.
async fn check_away(client: &Client, failed: &BTreeMap<Name, File>) -> Result<()> {
    let homeless = failed.values().map(|file| &file.current);
    let homeless = homeless.filter(|it| !it.holders.contains(&it.id.home));
    let homes = BTreeSet::from_iter(homeless.map(|it| it.id.home.node()));
    if homes.is_empty() {
        return Ok(());
    }
    let is_away = |node: &&SurveyedNode| {
        !matches!(node.state, NodeState::Up | NodeState::Draining)
            && homes.iter().any(|&home| home != node.spec.id)
    };
    let survey = Survey::take(client).await;
    let away = text::some_of(survey.nodes.iter().filter(is_away).map(|node| &node.spec.name));
    ensure!(
        away.is_empty(),
        "nothing is accepted yet: {away} may have more of these files; bring them back, or give that up with --force"
    );
    Ok(())
}
