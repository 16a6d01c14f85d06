//! The word that `weir down --discard` leaves in the cluster's folder for a node that it cannot reach.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use weir_net::{Cluster, NodeSpec, trust};
use weir_store::PRIVATE_MODE;

use crate::data_dir::{self, JOINED_NAME, SERVED_NAME};
use crate::{private, text};

/// Leaves word in the cluster's folder that an absent node's files are discarded. Its old catalog
/// could otherwise win an election in the cluster that is founded next.
pub fn condemn(cluster_dir: &Path, node: &NodeSpec) -> Result<()> {
    let path = path_of(cluster_dir, node);
    private::write(&path, &format!("{} {}", fastrand::u64(..), now()))
        .with_context(|| format!("cannot leave word for {} in {}", node.name, text::path(&path)))
}

/// Empties a node's `data_dir`, once for each time that it was condemned. The caller holds its lock.
pub fn serve(cluster: &Cluster, node: &NodeSpec) -> Result<()> {
    let (path, served) = (path_of(&cluster.dir, node), node.data_dir.join(SERVED_NAME));
    let sentence = match trust::read_own(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
        sentence => sentence?,
    };
    let last = match std::fs::read(&served) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        last => Some(last.with_context(|| format!("cannot read {}", text::path(&served)))?),
    };
    if last.as_deref() != Some(sentence.as_bytes()) {
        data_dir::check(cluster, node)?;
        // Two hosts' clocks may differ, so their word alone neither deletes files nor keeps them.
        let date = date_of(&sentence, &path)?;
        let joined = std::fs::read_to_string(node.data_dir.join(JOINED_NAME)).ok();
        let joined = joined.and_then(|joined| humantime::parse_rfc3339(&joined).ok());
        ensure!(
            joined.is_none_or(|joined| joined <= date),
            "they seem newer than the `weir down --discard` that left {}; remove that file to keep \
             them, or {} to delete them",
            text::path(&path),
            text::path(&node.data_dir)
        );
        weir_node::discard(&node.data_dir)?;
        private::write(&served, &sentence)?;
    }
    // Were a cleaning of /var/tmp to take it, the files stored since would be discarded too.
    let _ = std::fs::set_permissions(&served, Permissions::from_mode(PRIVATE_MODE));
    Ok(())
}

fn path_of(cluster_dir: &Path, node: &NodeSpec) -> PathBuf {
    cluster_dir.join(file_name(node))
}

/// The file in the cluster's folder that condemns `node`.
pub fn file_name(node: &NodeSpec) -> String {
    format!("discarded-{}", node.id.0)
}

/// An earlier release's sentence has no date but its file's.
fn date_of(sentence: &str, path: &Path) -> Result<SystemTime> {
    match sentence.split_once(' ') {
        Some((_, date)) => Ok(humantime::parse_rfc3339(date)?),
        None => Ok(path.metadata()?.modified()?),
    }
}

/// Notes the time whenever `node` becomes a member. One that has run on through a discard may have joined
/// the next cluster.
pub async fn note_joins(node: weir_node::Node) {
    let (mut changes, mut noted) = (node.roster_changes(), None);
    loop {
        node.serving().await;
        if std::mem::replace(&mut noted, node.incarnation()) != node.incarnation() {
            let path = node.spec().data_dir.join(JOINED_NAME);
            let note = move || {
                private::write(&path, &now())?;
                anyhow::Ok(std::fs::set_permissions(path, Permissions::from_mode(PRIVATE_MODE))?)
            };
            if let Ok(Err(cause)) = tokio::task::spawn_blocking(note).await {
                tracing::warn!("cannot note that this node has joined: {cause:#}");
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

fn now() -> String {
    humantime::format_rfc3339_nanos(SystemTime::now()).to_string()
}

/// For a member that is about to save its files.
pub fn lift(cluster_dir: &Path, node: &NodeSpec) {
    let _ = std::fs::remove_file(path_of(cluster_dir, node));
}
