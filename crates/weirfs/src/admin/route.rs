//! Choosing the node that a command goes through.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use weir_core::{FailedTask, NodeId};
use weir_net::DialError;

use super::client::Unanswered;
use super::{Ask, Client, NoQuorum, Overview, Vitals};
use crate::text;

/// How long one node is given before the next is asked too.
const STAGGER: Duration = Duration::from_millis(50);
/// How many nodes may be lost under one question.
const MOST_DETOURS: usize = 3;
/// A node with a long wait is asked this often whether it reaches the catalog, and given as long to answer.
const DOUBT_EVERY: Duration = Duration::from_millis(1500);

impl Client {
    /// Runs `work` through a serving node, and again through another if that one is lost meanwhile.
    /// It must change nothing in the cluster, since the lost node may still carry it out.
    pub async fn through_any<T>(&self, work: impl AsyncFn(NodeId) -> Result<T>) -> Result<T> {
        let mut detours = 0;
        loop {
            let known = self.route.lock().unwrap().take();
            let node = match known {
                Some(node) => node,
                None => self.serving_node().await?,
            };
            match self.while_alive(node, work(node)).await {
                Err(error) if detours < MOST_DETOURS && self.is_lost(node, &error).await => {
                    detours += 1;
                }
                done => {
                    *self.route.lock().unwrap() = Some(node);
                    return done;
                }
            }
        }
    }

    /// Puts a question to the catalog.
    pub async fn query<T: DeserializeOwned>(&self, ask: &Ask) -> Result<T> {
        self.through_any(async |node| self.ask_catalog(node, ask).await).await
    }

    pub async fn any_overview(&self) -> Result<Overview> {
        self.through_any(async |node| self.overview(node).await).await
    }

    /// Whether `error` is the fault of `node`, and not of the question or the catalog.
    async fn is_lost(&self, node: NodeId, error: &anyhow::Error) -> bool {
        let serves = async || {
            self.ask_soon::<Vitals>(node, &Ask::Vitals).await.is_ok_and(|vitals| vitals.serving)
        };
        error.is::<Unanswered>()
            || error.is::<DialError>()
            || error.is::<NoQuorum>() && !serves().await
    }

    /// A member that has just reached the catalog. One that has lost its leader is given a moment.
    pub async fn serving_node(&self) -> Result<NodeId> {
        let search = async {
            loop {
                if let Some(node) = self.find_serving().await? {
                    return Ok(node);
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(Duration::from_secs(10), search).await.or(Err(NoQuorum))?
    }

    async fn find_serving(&self) -> Result<Option<NodeId>> {
        let mut ids: Vec<NodeId> = self.cluster.nodes.iter().map(|node| node.id).collect();
        fastrand::shuffle(&mut ids);
        let (mut asking, mut all_down) = (FuturesUnordered::new(), true);
        while !(ids.is_empty() && asking.is_empty()) {
            asking.extend(ids.pop().map(async |id| (id, self.reaches_catalog(id).await)));
            match timeout(STAGGER, asking.next()).await {
                Ok(Some((id, Ok(true)))) => return Ok(Some(id)),
                Ok(Some((_, Err(error)))) if Self::is_down(&error) => {}
                Ok(Some(_)) => all_down = false,
                Ok(None) | Err(_) => {}
            }
        }
        if all_down {
            bail!(
                "no node of the cluster in {} is running; start it with `weir up`",
                text::path(&self.cluster.dir)
            );
        }
        Ok(None)
    }

    /// A node that is cut off says that it serves until its lease ends, so it is put to the test.
    async fn reaches_catalog(&self, node: NodeId) -> Result<bool> {
        if !self.ask_soon::<Vitals>(node, &Ask::Vitals).await?.serving {
            return Ok(false);
        }
        self.ask_root(node).await.map(|()| true)
    }

    /// Returns once `node` has been slow to reach the catalog, as when it is paused or cut off.
    pub async fn doubt(&self, node: NodeId) {
        sleep(DOUBT_EVERY).await;
        while let Ok(Ok(())) = timeout(DOUBT_EVERY, self.ask_root(node)).await {
            sleep(DOUBT_EVERY).await;
        }
    }

    async fn ask_root(&self, node: NodeId) -> Result<()> {
        let empty_page = Ask::FailedTasks { after: u64::MAX };
        self.ask::<Vec<FailedTask>>(node, &empty_page).await.map(drop)
    }
}
