//! The operator's word to a catalog that waits because it may lack commits.
//!
//! That catalog cannot log anything, so each server is told by itself.

use std::time::Duration;

use anyhow::{Error, Result, anyhow, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_net::NodeSpec;

use super::{Ask, Client, Overview, Survey, Vitals};

/// Time for the root group and then the shards to be re-formed.
const PATIENCE: Duration = Duration::from_secs(60);
const REPEAT_EVERY: Duration = Duration::from_millis(500);

/// Lets each part of the catalog go on from whatever is left of it.
pub async fn accept(client: &Client) -> Result<()> {
    ensure!(
        tell_until_whole(client, &Ask::AcceptLoss).await,
        "part of the catalog still does not answer; `weir status` shows which nodes it lacks"
    );
    if client.cluster.overflow.is_some() {
        // Should this fail, the servers' own rounds find them.
        drop(timeout(PATIENCE, client.query::<()>(&Ask::SeekMissing)).await);
    }
    Ok(())
}

/// Has the catalog stop waiting for `node`, unless that answers.
pub async fn give_up(client: &Client, node: &NodeSpec) {
    if client.ask_soon::<Vitals>(node.id, &Ask::Vitals).await.is_err() {
        let (ask, nodes) = (Ask::GiveUp(node.id), Vec::from_iter(&client.cluster.nodes));
        let advise = async {
            eprintln!("weir: {}", awaited(client, &nodes).await);
            std::future::pending().await
        };
        tokio::select! {
            _ = tell_until_whole(client, &ask) => {}
            () = advise => {}
        }
    }
}

/// Returns once one of `nodes` says that only the operator's word can bring the catalog back.
pub async fn awaited(client: &Client, nodes: &[&NodeSpec]) -> Error {
    loop {
        sleep(REPEAT_EVERY * 4).await;
        let asked = nodes.iter().map(|node| client.ask_soon::<Vitals>(node.id, &Ask::Vitals));
        if join_all(asked).await.iter().flatten().any(|vitals| vitals.may_lack_commits) {
            return anyhow!(
                "the servers run, but programs wait: most of the catalog's disks are old or empty, \
                 and what is left may lack commits. Put the right disks back, or go on without \
                 those commits with `weir up --accept-loss`"
            );
        }
    }
}

/// False if no server runs, or the catalog does not come back in time.
async fn tell_until_whole(client: &Client, ask: &Ask) -> bool {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let survey = Survey::take(client).await;
        if survey.overview.as_ref().is_some_and(Overview::is_complete) {
            return true;
        } else if survey.answering().next().is_none() || Instant::now() >= deadline {
            return false;
        }
        join_all(survey.answering().map(|(node, _)| client.ask_soon::<()>(node.id, ask))).await;
        sleep(REPEAT_EVERY).await;
    }
}
