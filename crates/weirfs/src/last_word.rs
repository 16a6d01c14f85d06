//! Learning how a task ended, when its server has stopped before it could say.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use weir_net::Cluster;

use crate::admin::{Ask, Client};

const BETWEEN_QUESTIONS: Duration = Duration::from_millis(100);

/// Asks the other nodes. The log has either the task's success, or soon the loss of its node.
pub fn has_succeeded(cluster: &Cluster, attempt: u64) -> Result<bool> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = Client::new(cluster.clone())?;
        let ask = async {
            loop {
                let node = client.serving_node().await?;
                if let Ok(Some(answer)) =
                    client.ask_catalog(node, &Ask::HasSucceeded(attempt)).await
                {
                    return Ok(answer);
                }
                sleep(BETWEEN_QUESTIONS).await;
            }
        };
        timeout(2 * client.catalog_limit(), ask).await.context("no other node has said")?
    })
}
