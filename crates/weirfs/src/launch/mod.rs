//! Bringing nodes up. Starting a server depends on where it runs; waiting for it does not.

pub mod local;
pub mod ports;

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use weir_net::NodeSpec;

use crate::admin::{Ask, Client, Survey};
use crate::text;

/// Starts those of `nodes` that are not running. They must be this host's.
pub async fn start_here(client: &Client, nodes: &[&NodeSpec]) -> Result<()> {
    let late = "its server runs but does not answer; if it is paused, resume it or kill it";
    for_each(nodes, "did not start", late, async |node| local::start(client, node).await).await
}

/// Returns when the mounts of `nodes` work. Their servers must have started, on whatever host.
pub async fn wait_until_ready(client: &Client, nodes: &[&NodeSpec]) -> Result<()> {
    let late = "it has not joined the cluster, which needs most of its nodes; see `weir status` and the node's log";
    let ready = async |node: &NodeSpec| {
        let answer = client.ask(node.id, &Ask::Ready).await;
        answer.map_err(|error| local::last_words(&client.cluster, node).unwrap_or(error))
    };
    for_each(nodes, "did not come up", late, ready).await?;
    // Seats are still being handed out for a moment. Scripts expect a calm cluster to be healthy.
    let deadline = Instant::now() + Duration::from_secs(5);
    while Survey::take(client).await.is_settling() && Instant::now() < deadline {
        sleep(Duration::from_millis(25)).await;
    }
    Ok(())
}

/// Does `work` for all nodes at once, and names each for which it failed or took too long.
pub async fn for_each(
    nodes: &[&NodeSpec],
    failed: &str,
    late: &str,
    work: impl AsyncFn(&NodeSpec) -> Result<()>,
) -> Result<()> {
    let deadline =
        Instant::now() + Duration::from_secs(45) + Duration::from_millis(500) * nodes.len() as u32;
    let outcomes = join_all(nodes.iter().map(|node| timeout_at(deadline, work(node)))).await;
    let mut names = Vec::new();
    for (node, outcome) in nodes.iter().zip(outcomes) {
        if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("{late}"))) {
            eprintln!("weir: {} {failed}: {error:#}", node.name);
            names.push(&node.name);
        }
    }
    if !names.is_empty() {
        bail!(
            "{} of {} {failed}: {}",
            names.len(),
            text::count(nodes.len(), "node"),
            text::some_of(names)
        );
    }
    Ok(())
}
