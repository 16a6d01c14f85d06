//! The word that `weir down --discard` leaves in the cluster's folder for a node that it cannot reach.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use weir_net::{Cluster, NodeSpec, trust};

use crate::data_dir::{self, SERVED_NAME};
use crate::{private, text};

/// Leaves word in the cluster's folder that an absent node's files are discarded. Its old catalog
/// could otherwise win an election in the cluster that is founded next.
pub fn condemn(cluster_dir: &Path, node: &NodeSpec) -> Result<()> {
    let path = path_of(cluster_dir, node);
    private::write(
        &path,
        &format!("{} {}", fastrand::u64(..), humantime::format_rfc3339_nanos(SystemTime::now())),
    )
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
        ensure!(
            weir_node::first_used(&node.data_dir).is_none_or(|used| used <= date),
            "they seem newer than the `weir down --discard` that left {}; remove that file to keep \
             them, or {} to delete them",
            text::path(&path),
            text::path(&node.data_dir)
        );
        weir_node::discard(&node.data_dir)?;
        private::write(&served, &sentence)?;
    }
    // Were a cleaning of /var/tmp to take it, the files stored since would be discarded too.
    let _ = std::fs::set_permissions(&served, Permissions::from_mode(weir_store::PRIVATE_MODE));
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

/// Removes the sentences of nodes that have joined since. Their hosts may have other copies of the
/// folder, and this one may yet be copied there.
pub async fn forget_spent(node: weir_node::Node, mut pending: Vec<(NodeSpec, String)>) {
    let mut changes = node.roster_changes();
    while !pending.is_empty() {
        node.serving().await;
        let has_joined = |(other, _): &mut (NodeSpec, String)| {
            node.roster(|roster| roster.members.get(&other.id).is_some_and(|it| it.is_live()))
        };
        for (other, sentence) in Vec::from_iter(pending.extract_if(.., has_joined)) {
            let path = path_of(&node.cluster().dir, &other);
            if tokio::fs::read_to_string(&path).await.is_ok_and(|now| now == sentence) {
                let _ = tokio::fs::remove_file(path).await;
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

/// Those that the folder holds now.
pub fn all(cluster: &Cluster) -> Vec<(NodeSpec, String)> {
    let read =
        |node: &NodeSpec| Some((node.clone(), trust::read_own(&path_of(&cluster.dir, node)).ok()?));
    cluster.nodes.iter().filter_map(read).collect()
}
