//! Mounts are in the cluster's folder by default, but cannot be replaced in one step on a disk such as NFS.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result};
use weir_net::Cluster;

use super::{can_swap_beside, clear, is_served, parent_of, put_back, short_name};
use crate::{private, text};

/// If the mounts in `usual` could not be replaced there, this has `cluster` mount in `local` instead, and
/// makes `usual` a link to that. It says whether `cluster` has changed.
pub fn move_to_own_disk(cluster: &mut Cluster, usual: &Path, local: &Path) -> Result<bool> {
    let mut mounts = Vec::from_iter(cluster.nodes.iter_mut().map(|node| &mut node.mount));
    mounts.retain(|mount| mount.starts_with(usual));
    let place = if usual.exists() { usual.join(".probe") } else { usual.into() };
    if mounts.is_empty() || can_swap_beside(&place) {
        return Ok(false);
    }
    for mount in &mounts {
        if is_served(mount)? {
            return Ok(false);
        }
    }
    private::make(local)?;
    for mount in mounts {
        put_back(parent_of(mount))?;
        clear(mount)?;
        if let Some((link, _)) = short_name(mount) {
            let _ = (fs::remove_file(link), fs::remove_dir(parent_of(mount)));
        }
        *mount = local.join(mount.strip_prefix(usual)?);
    }
    replace_by_link(usual, local).with_context(|| {
        let (usual, local) = (text::path(usual), text::path(local));
        format!("cannot make {usual} a link to {local}, since no mount is safe on its disk; move it away")
    })?;
    Ok(true)
}

/// `folder` may still have the links of nodes that were drained.
fn replace_by_link(folder: &Path, target: &Path) -> Result<()> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        names => {
            names?.try_for_each(|name| clear(&name?.path()))?;
            fs::remove_dir(folder)?;
        }
    }
    Ok(symlink(target, folder)?)
}
