//! `weir ls`. It reads the catalog and never a mount, so no rule makes it wait.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Serialize;
use weir_core::{Generation, Kind, Name, State};

use crate::admin::{Ask, Client, Listed, Overview};
use crate::{paths, text};

const MEASURED_AT_ONCE: usize = 1024;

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
    /// Of a failed file, what survives.
    bytes: Option<u64>,
    /// The nodes with a copy, or the one writing it.
    nodes: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<String>,
    /// Whether it is what survived of a failed file.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    cut_short: bool,
    /// Whether its directory has fired short without it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    left_out: bool,
    /// Whether it is in the overflow.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    overflow: bool,
    /// What was missing from its inputs.
    #[serde(skip_serializing_if = "Option::is_none")]
    incomplete: Option<String>,
    /// The part of the catalog that holds a directory's entries.
    #[serde(skip_serializing_if = "Option::is_none")]
    shard: Option<u16>,
    #[serde(skip)]
    failed: Option<Generation>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let top = paths::inside(&client.cluster, args.path.as_deref().unwrap_or(".".as_ref()))?;
    let overview = client.any_overview().await?;
    let is_deep = args.recursive || args.path.is_none();
    let walk = async |node| {
        let mut rows = Vec::new();
        let note = |path, listed: &Listed| rows.push(row(path, listed, &overview));
        client.walk(node, &top, is_deep, note).await.map(|()| rows)
    };
    let mut rows = client.through_any(walk).await?;
    let mut failed: Vec<_> = rows.iter_mut().filter(|row| row.failed.is_some()).collect();
    for page in failed.chunks_mut(MEASURED_AT_ONCE) {
        let ask = Ask::Survivors(page.iter_mut().filter_map(|row| row.failed.take()).collect());
        let sizes: Vec<Option<u64>> = client.query(&ask).await?;
        page.iter_mut().zip(sizes).for_each(|(row, bytes)| row.bytes = bytes);
    }
    let may_fire_short =
        |path: &Name| overview.rules.pipeline.dir_rule(path).is_some_and(|it| it.short.is_some());
    if rows.iter().any(|row| row.shard.is_some() && may_fire_short(&row.path)) {
        let (scans, _) = client.scan_rows().await?;
        let marks = HashMap::<_, _>::from_iter(
            scans.iter().filter_map(|it| Some((&it.scan.path, it.mark.as_ref()?))),
        );
        for row in rows.iter_mut().filter(|row| row.shard.is_some()) {
            row.incomplete = marks.get(&row.path).map(ToString::to_string);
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
        cut_short: false,
        left_out: false,
        overflow: false,
        incomplete: None,
        shard: None,
        failed: None,
    };
    let generation = match &listed.entry.kind {
        Kind::Dir(_) if let Some(whole) = listed.entry.store() => whole,
        Kind::Dir(dir) => return Row { shard: Some(dir.shard().0), ..plain("directory") },
        Kind::Symlink(_) => return plain("symlink"),
        Kind::Pipe if listed.entry.meta.mode & weir_core::Meta::SOCKET != 0 => {
            return plain("socket");
        }
        Kind::Pipe => return plain("pipe"),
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
        State::Failed(failure) => ("failed", 0, Some(failure.cause.clone())),
        State::Freed(sum) => ("freed", sum.bytes, None),
    };
    let nodes = holders.into_iter().map(|holder| overview.name_of(holder.node())).collect();
    let failed = (cause.is_some() && generation.has_copy()).then(|| generation.clone());
    Row {
        bytes: Some(bytes),
        nodes,
        cause,
        failed,
        cut_short: generation.is_cut_short(),
        left_out: generation.rare.is_left_out,
        overflow: generation.is_in_overflow(),
        incomplete: generation.rare.incomplete.as_ref().map(ToString::to_string),
        ..plain(state)
    }
}

fn cells(row: &Row) -> Vec<String> {
    let bytes = row.bytes.map_or("-".into(), |bytes| bytes.to_string());
    let nodes = if row.nodes.is_empty() { "-".into() } else { row.nodes.join(",") };
    let marks = [
        (row.cut_short, ", cut short"),
        (row.incomplete.is_some(), ", incomplete"),
        (row.left_out, ", left out"),
        (row.overflow, ", in the overflow"),
    ];
    let mark: String = marks.into_iter().filter_map(|(has, mark)| has.then_some(mark)).collect();
    vec![format!("{}{mark}", row.state), bytes, nodes, row.path.to_string()]
}

fn lossy<S: serde::Serializer>(path: &Name, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&String::from_utf8_lossy(path))
}
