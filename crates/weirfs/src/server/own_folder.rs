//! Keeps this host's copy of the cluster's folder up to date.

use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::timeout;
use weir_core::Standing;
use weir_node::Node;

use super::Server;

/// The folder's disk may hang, which must not keep a server from saving its files.
const FOLDER_LIMIT: Duration = Duration::from_secs(3);

/// After `weir down --discard`, the new catalog takes its rules from whichever host leads.
pub(super) async fn keep_rules(node: Node) {
    let (mut changes, mut kept) = (node.roster_changes(), None);
    loop {
        node.serving().await;
        let (rules, date) = node.roster(|roster| (roster.rules.clone(), roster.rules_date()));
        if kept.replace(rules.version) != Some(rules.version) {
            let node = node.clone();
            let write = spawn_blocking(move || node.cluster().keep_rules(&rules.text, date));
            if let Ok(Err(cause)) = write.await {
                tracing::warn!("the cluster's folder keeps the old rules: {cause}");
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

impl Server {
    /// A node that is being drained leaves the folder to that command.
    pub(super) async fn catch_up(&self, discard: bool) {
        let (node, members) = (self.node.clone(), self.node.roster(|it| it.members.clone()));
        if node.is_serving()
            && members.get(&node.spec().id).is_some_and(|it| it.standing == Standing::Up)
        {
            let work =
                spawn_blocking(move || crate::catch_up::with(node.cluster(), &members, discard));
            if let Ok(Ok(Err(cause))) = timeout(FOLDER_LIMIT, work).await {
                tracing::warn!("the cluster's folder stays out of date: {cause:#}");
            }
        }
    }
}
