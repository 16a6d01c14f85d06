//! Keeps the core, the connections and the log at one level.

use std::io;

use futures_util::future::try_join_all;
use weir_core::{Input, Level};
use weir_net::{Cluster, Lane, Net, NodeSpec};

use crate::Node;

/// Comes before an earlier release's log is converted, since that release could then not read it.
pub(crate) async fn refuse_older_servers(cluster: &Cluster) -> io::Result<()> {
    let net = Net::new(cluster, None)?;
    let check = async |node: &NodeSpec| match net.dial(node.id, Lane::Admin).await {
        Err(cause) if net.speech().is_older(node.id) => Err(io::Error::other(cause)),
        _ => Ok(()),
    };
    try_join_all(cluster.nodes.iter().map(check)).await.map(drop)
}

impl Node {
    /// Says why, once the cluster is known to be past this node's levels. It can then only stop.
    pub async fn left_behind(&self) -> String {
        let speech = self.net().speech();
        let mut reached = speech.reached();
        loop {
            if let Err(cause) = speech.levels.check_reach(*reached.borrow_and_update()) {
                return cause;
            }
            // The sender is in `self`, so this cannot fail.
            let _ = reached.changed().await;
        }
    }

    /// Carries out [`weir_core::Effect::Level`].
    pub(crate) fn reach(&self, level: Level) {
        let speech = self.net().speech();
        speech.reach(level);
        if level <= speech.levels.newest {
            tracing::info!("the cluster is at {level}");
            self.0.log.raise(level);
        }
    }

    /// Tells the core what greetings have shown.
    pub(crate) async fn follow_greetings(self) {
        let mut heard = self.net().speech().heard();
        heard.mark_changed();
        while heard.changed().await.is_ok() {
            self.0.shell.input_later(Input::Level(*heard.borrow_and_update()));
        }
    }
}
