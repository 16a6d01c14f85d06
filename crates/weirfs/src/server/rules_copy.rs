//! Keeps the rules in force in this host's copy of the cluster's folder. After `weir down --discard`,
//! the new catalog takes them from whichever host leads.

use weir_node::Node;

pub(super) async fn keep(node: Node) {
    let (mut changes, mut kept) = (node.roster_changes(), None);
    loop {
        node.serving().await;
        let rules = node.roster(|roster| roster.rules.clone());
        if kept.replace(rules.version) != Some(rules.version) {
            let node = node.clone();
            let write = tokio::task::spawn_blocking(move || node.cluster().keep_rules(&rules.text));
            if let Ok(Err(cause)) = write.await {
                tracing::warn!("the cluster's folder keeps the old rules: {cause}");
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
