//! Where a server's [record](crate::server::record) is kept.

use std::fs;
use std::path::{Path, PathBuf};

use weir_net::{Cluster, NodeSpec};

use crate::folder::log_path;

/// A record's name in a `data_dir`, and its extension among the logs.
pub const NAME: &str = "record";
const DRAINED: &str = "-drained.record";

/// Beside the log of a node that `weir up` started, where it outlasts a job. Else in the `data_dir`.
pub fn path(cluster: &Cluster, node: &NodeSpec, has_log_file: bool) -> PathBuf {
    let beside_log = log_path(cluster, node, NAME);
    let is_usable = has_log_file && beside_log.with_file_name("").is_dir();
    if is_usable { beside_log } else { node.data_dir.join(NAME) }
}

/// The files of the record at `path`, oldest first.
pub fn parts(path: &Path) -> [PathBuf; 2] {
    [path.with_added_extension("1"), path.into()]
}

pub fn delete(path: &Path) {
    parts(path).into_iter().for_each(|part| _ = fs::remove_file(part));
}

/// Deletes the records that an earlier cluster left in the folder `dir`.
pub fn delete_all(dir: &Path) {
    let paths =
        fs::read_dir(dir.join("logs")).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension() == Some(NAME.as_ref())).for_each(|path| delete(&path));
}

/// Under a name that no later node can get.
pub fn keep_drained(cluster: &Cluster, node: &NodeSpec, record: &[u8]) -> anyhow::Result<()> {
    let path = drained_path(cluster, node);
    fs::create_dir_all(path.with_file_name(""))?;
    crate::private::write(&path, &String::from_utf8_lossy(record))
}

/// Comes once a drained node has stopped. A later node of its name must not add to the record beside its log.
pub fn delete_if_kept(cluster: &Cluster, node: &NodeSpec) {
    if drained_path(cluster, node).exists() {
        delete(&log_path(cluster, node, NAME));
    }
}

fn drained_path(cluster: &Cluster, node: &NodeSpec) -> PathBuf {
    log_path(cluster, node, &format!("{}{DRAINED}", node.id.0))
}

/// Each of a node that has left the cluster, with its name.
pub fn drained(cluster: &Cluster) -> Vec<(String, PathBuf)> {
    let named = |entry: fs::DirEntry| {
        let file = entry.file_name();
        let (name, id) = file.to_str()?.strip_suffix(DRAINED)?.rsplit_once('.')?;
        cluster
            .node(weir_core::NodeId(id.parse().ok()?))
            .is_none()
            .then(|| (name.into(), entry.path()))
    };
    fs::read_dir(cluster.dir.join("logs"))
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(named)
        .collect()
}
