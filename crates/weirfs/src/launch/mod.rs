//! Bringing nodes up. Starting a server depends on where it runs; waiting for it does not.

pub mod local;
mod login;
pub mod ports;
pub mod remote;

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use weir_net::NodeSpec;

use crate::admin::{Ask, Client, Survey};
use crate::folder::is_local;
use crate::text;

const PATIENCE: Duration = Duration::from_secs(45);
const SILENT: &str = "its server runs but does not answer; if it is paused, resume it or kill it";

/// Starts those of `nodes` that are not running. They must be this host's.
pub async fn start_here(client: &Client, nodes: &[&NodeSpec]) -> Result<()> {
    for_each(nodes, "did not start", SILENT, async |node| local::start(client, node, false).await)
        .await
}

/// Returns when the mounts of `nodes` work. Their servers must have started, on whatever host.
pub async fn wait_until_ready(client: &Client, nodes: &[&NodeSpec]) -> Result<()> {
    let late = "it has not joined the cluster, which needs most of its nodes; see `weir status` and the node's log";
    let ready = async |node: &NodeSpec| {
        let answer = client.ask(node.id, &Ask::Ready).await;
        answer.map_err(|error| local::last_words(&client.cluster, node).unwrap_or(error))
    };
    for_each(nodes, "did not come up", late, ready).await?;
    // Were each host to survey all the others, a thousand would make a million connections.
    if nodes.len() < client.cluster.nodes.len() && !is_local(&client.cluster) {
        return Ok(());
    }
    // Replicas are still being handed out for a moment. Scripts expect a calm cluster to be healthy.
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
    let deadline = Instant::now() + PATIENCE + Duration::from_millis(500) * nodes.len() as u32;
    let outcomes = join_all(nodes.iter().map(|node| timeout_at(deadline, work(node)))).await;
    let failures = nodes.iter().zip(outcomes).filter_map(|(node, outcome)| {
        Some((node.name.clone(), outcome.unwrap_or_else(|_| Err(anyhow!("{late}"))).err()?))
    });
    name_failures(failures.collect(), &text::count(nodes.len(), "node"), failed)
}

/// Prints each failure with its cause, and sums them up as an error.
fn name_failures(failures: Vec<(String, anyhow::Error)>, all: &str, failed: &str) -> Result<()> {
    for (name, error) in &failures {
        eprintln!("weir: {name} {failed}: {error:#}");
    }
    let names = text::some_of(failures.iter().map(|(name, _)| name));
    ensure!(failures.is_empty(), "{} of {all} {failed}: {names}", failures.len());
    Ok(())
}
