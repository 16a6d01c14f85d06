//! Whether the folder at the overflow's path is this cluster's to use.
//!
//! A copy of a cluster has the original's secret, and so the same folder there, in which each would delete the
//! other's files. So that folder names the disks of the cluster that uses it.
//!
//! A discard deletes it, and a bare mount point looks like the empty folder that is then left. So the cluster's own
//! folder keeps where the overflow's disk was mounted.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::Path;

use weir_net::{Cluster, NodeSpec};

use crate::save::mount_point_of;

/// In the cluster's folder in the overflow.
pub const CLAIM_NAME: &str = "used-by";
/// In the cluster's own folder.
const MOUNT_POINT_NAME: &str = "overflow.mount";

/// What stands before the paths of a cluster on one host.
fn this_host() -> String {
    format!("local to {}:", rustix::system::uname().nodename().to_string_lossy())
}

/// The lines by which a node is known. Its port may change, and so may its path on a host with a copy of the folder.
fn lines_for(NodeSpec { address, data_dir, .. }: &NodeSpec) -> Vec<String> {
    let disk = data_dir.to_string_lossy().replace('\n', " ");
    let host = address.rsplit_once(':').map_or("", |(host, _)| host);
    match host == "localhost" || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback()) {
        true => vec![format!("{}{disk}", this_host())],
        false => vec![address.clone(), format!("{host}:{disk}")],
    }
}

/// Refuses a folder that only other disks have claimed, unless those were on this host and are gone.
/// Gives this cluster's claim, if the folder has another.
pub fn check_claim(cluster: &Cluster) -> io::Result<Option<String>> {
    let Some(path) = cluster.overflow_root().map(|root| root.join(CLAIM_NAME)) else {
        return Ok(None);
    };
    let claim = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        read => read?,
    };
    let own = BTreeSet::from_iter(cluster.nodes.iter().flat_map(lines_for));
    let here = this_host();
    let is_gone = |line: &&str| {
        line.strip_prefix(&here).is_some_and(|it| matches!(std::fs::exists(it), Ok(false)))
    };
    let other = claim.lines().find(|line| !is_gone(line));
    if let Some(other) = other.filter(|_| !claim.lines().any(|line| own.contains(line))) {
        return Err(io::Error::other(format!(
            "it belongs to a copy of this cluster, at {other:?}, and each would delete the other's files. Copy \
             the folder, and give this cluster an --overflow of its own. Remove {CLAIM_NAME:?} from that copy, \
             or from this folder if the other cluster will never run again"
        )));
    }
    let own = String::from_iter(own.iter().map(|line| format!("{line}\n")));
    Ok((own != claim).then_some(own))
}

/// Leaves this cluster's claim, unless the folder is another's.
pub(super) fn claim(cluster: &Cluster) -> io::Result<()> {
    let Some((root, claim)) = cluster.overflow_root().zip(check_claim(cluster)?) else {
        return Ok(());
    };
    let draft = root.join(format!(".tmp{:016x}", weir_archive::random::random()));
    std::fs::write(&draft, claim)?;
    std::fs::rename(draft, root.join(CLAIM_NAME))
}

fn site_of(overflow: &Path) -> String {
    format!("{}\n{}\n", overflow.display(), mount_point_of(overflow).unwrap_or_default())
}

/// Comes before a discard deletes the cluster's folder in the overflow.
pub fn note_mount_point(cluster: &Cluster) -> io::Result<()> {
    let Some(overflow) = &cluster.overflow else { return Ok(()) };
    std::fs::write(cluster.dir.join(MOUNT_POINT_NAME), site_of(overflow))
}

/// Whether the overflow is no longer where the last discard left it.
pub(super) fn has_left_its_mount_point(cluster: &Cluster) -> bool {
    let noted = std::fs::read_to_string(cluster.dir.join(MOUNT_POINT_NAME)).unwrap_or_default();
    let is_noted = |overflow: &&Path| noted.starts_with(&format!("{}\n", overflow.display()));
    cluster.overflow.as_deref().filter(is_noted).is_some_and(|overflow| site_of(overflow) != noted)
}
