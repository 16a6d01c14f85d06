//! `weir rm`.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use weir_core::{Kind, Name, NodeId};

use crate::admin::{Ask, Client, Facts, Listed, in_doubt};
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
    // The server refuses the top of the mount in its own words, but only when its turn comes.
    if paths != [Name::default()] {
        args.paths.iter().try_for_each(|path| refuse_dots(path))?;
    }
    let (node, mut count) = (client.serving_node().await?, 0);
    for path in paths {
        let removed = remove(&client, node, &path, args.recursive).await;
        count += removed.with_context(|| format!("cannot remove {}", paths::show(&path)))?;
    }
    println!("Removed {}.", text::count(count, "name"));
    Ok(())
}

/// As `rm` does, since some shells expand `.*` to these too.
fn refuse_dots(path: &Path) -> Result<()> {
    let last =
        path.as_os_str().as_bytes().rsplit(|&byte| byte == b'/').find(|name| !name.is_empty());
    ensure!(
        !matches!(last, Some(b"." | b"..")),
        "nothing was removed, since {} ends in `.` or `..`; give a folder by its name",
        text::path(path)
    );
    Ok(())
}

/// Counts the names that went.
async fn remove(client: &Client, node: NodeId, path: &Name, recursive: bool) -> Result<u64> {
    if let Some(count) = remove_as_task(client, path, recursive).await? {
        return Ok(count);
    }
    let ask = Ask::Remove { path: path.clone(), recursive };
    client.while_alive(node, client.ask(node, &ask)).await.map_err(in_doubt)
}

/// What a task removes matters to `save_to`, to directory rules and to its retries, and only its mount keeps
/// track of that. The server gives the names, since a listing there may wait for a rule. What the mount refuses
/// stays. Says how many went, or `None` if the server is to deal with `top`.
async fn remove_as_task(client: &Client, top: &Name, recursive: bool) -> Result<Option<u64>> {
    let own = client.node_of_task();
    let own = client.cluster.nodes.iter().find(|it| Some(it.id) == own && !top.is_empty());
    let Some(own) = own else { return Ok(None) };
    let pid = client.while_alive(own.id, async { Ok(client.own_pid(own.id).await) }).await?;
    if !client.ask_catalog::<bool>(own.id, &Ask::KeepCopies { pid }).await? {
        return Ok(None);
    }
    let mut names = Vec::new();
    match client.ask_catalog(own.id, &Ask::Inspect(top.clone())).await? {
        Facts::Leaf(_) => names.push((top.clone(), false)),
        Facts::Dir(_) if recursive => {
            names.push((top.clone(), true));
            let note =
                |path, it: &Listed| names.push((path, matches!(it.entry.kind, Kind::Dir(_))));
            client.walk(own.id, top, true, note).await?;
        }
        Facts::Dir(_) | Facts::Missing => return Ok(None),
    }
    names.sort();
    let mut count = 0;
    for (name, is_dir) in names.into_iter().rev() {
        let path = own.mount.join(paths::as_path(&name));
        match if is_dir { fs::remove_dir(path) } else { fs::remove_file(path) } {
            Ok(()) => count += 1,
            // It has gone meanwhile. Or the task cannot see it, and its folder will then be refused.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound && name != *top => {}
            Err(error) if name == *top => return Err(error.into()),
            Err(error) => return Err(error).context(paths::show(&name)),
        }
    }
    Ok(Some(count))
}
