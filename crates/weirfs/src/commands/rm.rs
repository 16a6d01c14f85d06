//! `weir rm`.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use weir_core::Name;
use weir_net::Cluster;

use super::wait::node_of_task;
use crate::admin::{Ask, Client};
use crate::{paths, text};

#[derive(clap::Args)]
pub struct Args {
    /// What to remove. Files under save_to that are not saved yet still will be
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Remove directories, with all that is in them
    #[arg(short, long)]
    recursive: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    if args.paths.iter().any(|path| path.is_relative()) {
        paths::check_current_dir(&client.cluster)?;
    }
    let paths = args.paths.iter().map(|path| paths::inside(&client.cluster, path));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    let (node, mut count) = (client.serving_node().await?, 0);
    for path in paths {
        let ask = Ask::Remove { path: path.clone(), recursive: args.recursive };
        let removed = match remove_as_task(&client.cluster, &path, args.recursive) {
            Ok(0) => client.while_alive(node, client.ask::<u64>(node, &ask)).await,
            removed => removed,
        };
        count += removed.with_context(|| format!("cannot remove {}", paths::show(&path)))?;
    }
    println!("Removed {}.", text::count(count, "name"));
    Ok(())
}

/// What a task removes matters to `save_to`, to directory rules and to its retries, and only its mount keeps
/// track of that. Counts the names that went. With none, the server says why.
fn remove_as_task(cluster: &Cluster, path: &Name, recursive: bool) -> Result<u64> {
    let own = node_of_task(cluster).and_then(|own| cluster.nodes.iter().find(|it| it.id == own));
    let Some(own) = own.filter(|_| !path.is_empty()) else { return Ok(0) };
    let path = own.mount.canonicalize()?.join(paths::as_path(path));
    // A link on the way may lead anywhere.
    if !path.parent().is_some_and(|above| above.canonicalize().is_ok_and(|real| real == above)) {
        return Ok(0);
    }
    let mut rm = Command::new("rm");
    rm.arg(if recursive { "-rv" } else { "-v" }).arg(path).stdin(Stdio::null());
    let ran = rm.output().context("cannot run rm")?;
    let count = String::from_utf8_lossy(&ran.stdout).lines().count() as u64;
    ensure!(ran.status.success() || count == 0, "{}", String::from_utf8_lossy(&ran.stderr).trim());
    Ok(count)
}
