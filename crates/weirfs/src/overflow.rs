//! What commands do with `--overflow`. The shared disk may hang, so they give each call a limit.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use weir_net::Cluster;

use crate::text;

const CALL_LIMIT: Duration = Duration::from_secs(5);

pub fn parse(text: &str) -> Result<PathBuf> {
    let path = std::path::absolute(text)?;
    ensure!(path.to_str().is_some(), "cluster.toml can hold only paths in UTF-8");
    Ok(path.components().collect())
}

/// Makes the folder if need be, and refuses one that cannot be written.
pub fn check(dir: &Path) -> Result<()> {
    let path = dir.to_owned();
    let checked = with_limit(move |_| {
        std::fs::create_dir_all(&path)?;
        Ok(rustix::fs::access(&path, rustix::fs::Access::WRITE_OK)?)
    });
    checked.with_context(|| format!("cannot use {} as the overflow", text::path(dir)))
}

/// Deletes all that a stopped cluster has there. If that fails, its servers do once they next run.
pub fn discard(cluster: &Cluster) {
    let Some(root) = cluster.overflow_root() else { return };
    let path = root.clone();
    if let Err(error) = with_limit(move |got_on| remove_tree(&path, got_on)) {
        eprintln!("weir: cannot empty the overflow, so delete {}: {error}", text::path(&root));
    }
}

fn remove_tree(dir: &Path, got_on: &dyn Fn()) -> std::io::Result<()> {
    let unless_gone = |removed: std::io::Result<()>| match removed {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    unless_gone(dir.read_dir().and_then(|entries| {
        for entry in entries {
            let entry = entry?;
            match entry.file_type()?.is_dir() {
                true => remove_tree(&entry.path(), got_on)?,
                false => unless_gone(std::fs::remove_file(entry.path()))?,
            }
            got_on();
        }
        std::fs::remove_dir(dir)
    }))
}

/// Gives up on `work` once it has not said for a while that it has got on.
fn with_limit(work: impl FnOnce(&dyn Fn()) -> std::io::Result<()> + Send + 'static) -> Result<()> {
    let (tell, news) = mpsc::channel();
    std::thread::spawn(move || tell.send(Some(work(&|| drop(tell.send(None))))));
    loop {
        let heard =
            news.recv_timeout(CALL_LIMIT).map_err(|_| anyhow!("its disk does not answer"))?;
        if let Some(outcome) = heard {
            return Ok(outcome?);
        }
    }
}
