//! `weir rm`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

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
        let removed = client.while_alive(node, client.ask::<u64>(node, &ask)).await;
        count += removed.with_context(|| format!("cannot remove {}", paths::show(&path)))?;
    }
    println!("Removed {}.", text::count(count, "name"));
    Ok(())
}
