//! `weir restart`: one server after another becomes the installed program, while the night goes on.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep};
use weir_net::NodeSpec;

use crate::admin::{Ask, Client, Survey, Vitals, next_frame};
use crate::{folder, launch};

const RETRY: Duration = Duration::from_millis(100);
/// A wait is mentioned once it has lasted this long.
const QUIET_FOR: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The nodes to restart
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    /// Restart every node
    #[arg(long)]
    all: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let named = args.nodes.iter().map(|name| folder::node_named(&client.cluster, name));
    let all = client.cluster.nodes.iter().filter(|_| args.all).map(Ok);
    let nodes = named.chain(all).collect::<Result<Vec<_>>>()?;
    for node in &nodes {
        let vitals = client.ask_soon::<Vitals>(node.id, &Ask::Vitals).await;
        vitals.with_context(|| {
            format!("{} does not answer, so none was restarted; see `weir status`", node.name)
        })?;
    }
    for node in &nodes {
        if nodes.len() > 1 {
            wait_until_safe(&client, node).await?;
        }
        restart(&client, node).await.with_context(|| format!("cannot restart {}", node.name))?;
        println!("{} is restarted.", node.name);
    }
    Ok(())
}

/// Until one more node can be lost.
async fn wait_until_safe(client: &Client, next: &NodeSpec) -> Result<()> {
    let mut tell_at = Some(Instant::now() + QUIET_FOR);
    loop {
        let survey = Survey::take(client).await;
        ensure!(survey.answering().next().is_some(), "the cluster has stopped");
        if survey.overview.is_some() && survey.files().under_replicated == 0 && survey.is_healthy()
        {
            return Ok(());
        }
        if tell_at.take_if(|at| *at <= Instant::now()).is_some() {
            eprintln!(
                "{}: waiting until the cluster can do without it; see `weir status`",
                next.name
            );
        }
        sleep(RETRY + Duration::from_millis(2) * survey.nodes.len() as u32).await;
    }
}

async fn restart(client: &Client, node: &NodeSpec) -> Result<()> {
    let old = async {
        let mut conn = client.open(node.id, &Ask::Restart).await?;
        while let Some(obstacle) = next_frame::<Option<String>>(&mut conn).await? {
            eprintln!("{}: waiting for {}", node.name, crate::text::printable(&obstacle));
        }
        // It closes as the server's program is replaced.
        _ = conn.read_u8().await;
        Ok(())
    };
    client.while_alive(node.id, old).await?;
    let answers = async |node: &NodeSpec| {
        while client.ask_soon::<Vitals>(node.id, &Ask::Vitals).await.is_err() {
            sleep(RETRY / 4).await;
        }
        Ok(())
    };
    launch::for_each(&[node], "did not start again", "see its log, and run `weir up`", answers)
        .await?;
    launch::wait_until_ready(client, &[node]).await
}
