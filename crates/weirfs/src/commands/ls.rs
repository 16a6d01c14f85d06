//! `weir ls`. It reads the catalog and never a mount, so no rule makes it wait.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use weir_core::{Kind, Name, State};

use crate::admin::{Ask, Client, Facts, Listed, Overview, Refused};
use crate::{paths, text};

/// Each waits for a few round trips, to bring the server's view up to date.
const LISTINGS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// A file or directory [default: every file in the mount]
    path: Option<PathBuf>,
    /// List what is in subdirectories too
    #[arg(long, short = 'R')]
    recursive: bool,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row {
    #[serde(serialize_with = "lossy")]
    path: Name,
    state: &'static str,
    bytes: Option<u64>,
    /// The nodes with a copy, or the one writing it.
    nodes: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<String>,
    /// The part of the catalog that holds a directory's entries.
    #[serde(skip_serializing_if = "Option::is_none")]
    shard: Option<u16>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let top = paths::inside(&client.cluster, args.path.as_deref().unwrap_or(".".as_ref()))?;
    let node = client.serving_node().await?;
    let overview = client.overview(node).await?;
    let (mut rows, mut dirs) = (Vec::new(), Vec::new());
    match client.ask_catalog(node, &Ask::Inspect(top.clone())).await? {
        Facts::Missing => bail!("{top} does not exist; `weir why` says whether it is expected"),
        Facts::Leaf(listed) => rows.push(row(top.clone(), &listed, &overview)),
        Facts::Dir(_) => dirs.push(top.clone()),
    }
    let mut listings = FuturesUnordered::new();
    let list = async |dir: Name| match client.list(node, &dir).await {
        // It has been removed or renamed since its parent was listed.
        Err(error) if error.is::<Refused>() && dir != top => Ok((dir, Vec::new())),
        listed => listed.map(|entries| (dir, entries)),
    };
    loop {
        let room = LISTINGS_AT_ONCE - listings.len();
        listings.extend(std::iter::from_fn(|| dirs.pop()).take(room).map(&list));
        let Some((dir, entries)) = listings.try_next().await? else { break };
        for listed in entries {
            let path = dir.join(&listed.name);
            if matches!(listed.entry.kind, Kind::Dir(_)) && (args.recursive || args.path.is_none())
            {
                dirs.push(path.clone());
            }
            rows.push(row(path, &listed, &overview));
        }
    }
    rows.sort_by(|a, b| a.path.cmp(&b.path));
    if args.json {
        println!("{}", serde_json::to_string_pretty(&rows)?);
    } else if !rows.is_empty() {
        println!("{}", text::table(&["STATE", "BYTES", "NODES", "PATH"], rows.iter().map(cells)));
    }
    Ok(())
}

fn row(path: Name, listed: &Listed, overview: &Overview) -> Row {
    let plain = |state| Row {
        path: path.clone(),
        state,
        bytes: None,
        nodes: Vec::new(),
        cause: None,
        shard: None,
    };
    let generation = match &listed.entry.kind {
        Kind::Dir(dir) => return Row { shard: Some(dir.shard().0), ..plain("directory") },
        Kind::Symlink(_) => return plain("symlink"),
        Kind::File(file) => &file.current,
    };
    let mut holders = generation.holders.clone();
    let (state, bytes, cause) = match &generation.state {
        State::Growing => {
            holders = vec![generation.id.home];
            ("growing", listed.progress.written_bytes, None)
        }
        State::Committed(sum) => {
            (if generation.is_lost() { "lost" } else { "committed" }, sum.bytes, None)
        }
        State::Failed(failure) => ("failed", failure.safe_bytes, Some(failure.cause.clone())),
        State::Freed(sum) => ("freed", sum.bytes, None),
    };
    let nodes = holders.into_iter().map(|holder| overview.name_of(holder.node())).collect();
    Row { bytes: Some(bytes), nodes, cause, ..plain(state) }
}

fn cells(row: &Row) -> Vec<String> {
    let bytes = row.bytes.map_or("-".into(), |bytes| bytes.to_string());
    let nodes = if row.nodes.is_empty() { "-".into() } else { row.nodes.join(",") };
    vec![row.state.into(), bytes, nodes, row.path.to_string()]
}

fn lossy<S: serde::Serializer>(path: &Name, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&String::from_utf8_lossy(path))
}
