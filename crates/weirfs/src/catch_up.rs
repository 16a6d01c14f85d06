//! Hosts may have their own copies of the cluster's folder, which commands on other hosts do not change.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_core::{Member, NodeId, Standing};
use weir_net::{Cluster, NodeSpec};

use crate::{folder, sentence};

/// Brings this copy into line with the `members` of a cluster that `weir down` is stopping. That command
/// holds its own copy's lock, and has come here before any server does.
pub fn with(cluster: &Cluster, members: &BTreeMap<NodeId, Member>, discard: bool) -> Result<()> {
    let is = |node: &NodeSpec, test: fn(&Member) -> bool| members.get(&node.id).is_some_and(test);
    for node in cluster.nodes.iter().filter(|node| !discard && is(node, Member::is_live)) {
        sentence::lift(&cluster.dir, node);
    }
    // The next catalog's founders would wait for a node that has been drained.
    let is_gone = |node: &NodeSpec| is(node, |member| member.standing == Standing::Removed);
    if !folder::is_local(cluster) && cluster.nodes.iter().any(is_gone) {
        let mut now = Cluster::load(&cluster.dir)?;
        if now.nodes.extract_if(.., |node| is_gone(node)).count() > 0 {
            now.save()?;
        }
    }
    Ok(())
}
