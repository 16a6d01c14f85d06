//! Asking servers.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use weir_core::{Kind, Name, NodeId};
use weir_net::{Cluster, Conn, DialError, Lane, Net, read_frame, write_frame};

use super::{Ask, FRAME_BYTES, Facts, Listed, Overview, Vitals};
use crate::text;

/// How long a server may take to say how it is.
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// Each waits for a few round trips, to bring the server's view up to date.
const LISTINGS_AT_ONCE: usize = 16;

pub struct Client {
    pub cluster: Cluster,
    pub(super) net: Net,
    /// The node that [`Client::through_any`] has last gone through.
    pub(super) route: Mutex<Option<NodeId>>,
}

impl Client {
    /// Returns once `node` has found every result in `save_to`, by the check of `weir wait --saved`. A freed
    /// file with no copy is passed over, since it has nothing to lose.
    pub async fn confirm_saved(&self, node: NodeId) -> Result<()> {
        let (path, ancestors) = Default::default();
        let ask = Ask::Wait { path, saved: true, is_top: false, pid: None, ancestors };
        match self.while_alive(node, self.ask(node, &ask)).await {
            Err(error) if error.to_string().contains(crate::folder::FREED_UNSAVED) => Ok(()),
            answer => answer,
        }
    }

    pub fn new(cluster: Cluster) -> Result<Self> {
        Ok(Self { net: Net::new(&cluster, None)?, cluster, route: Mutex::default() })
    }

    pub fn load(dir: &Path) -> Result<Self> {
        Self::new(Cluster::load(dir)?)
    }

    /// Sends `ask`, and leaves the reading of the frames to the caller. In a task, a change goes to the
    /// task's own node in place of `node`.
    pub async fn open(&self, node: NodeId, ask: &Ask) -> Result<Conn> {
        let mut conn = match self.node_for_change(ask)? {
            Some(own) => Box::pin(self.dial_as_task(own)).await?,
            None => self.net.dial(node, Lane::Admin).await?,
        };
        write_frame(&mut conn, ask).await.context(Unanswered::HungUp)?;
        Ok(conn)
    }

    /// Waits as long as the server takes.
    pub async fn ask<T: DeserializeOwned>(&self, node: NodeId, ask: &Ask) -> Result<T> {
        next_frame(&mut self.open(node, ask).await?).await
    }

    /// For what a server answers from its own memory.
    pub async fn ask_soon<T: DeserializeOwned>(&self, node: NodeId, ask: &Ask) -> Result<T> {
        let limit = ANSWER_LIMIT + Duration::from_millis(2) * self.cluster.nodes.len() as u32;
        self.net.look_up(node).await?;
        timeout(limit, self.ask(node, ask)).await.or(Err(Unanswered::Within(limit)))?
    }

    /// Runs `work`, which may take long, but gives it up if `node` stops answering.
    pub async fn while_alive<T>(
        &self,
        node: NodeId,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let silence = async {
            let mut misses = 0;
            loop {
                sleep(ANSWER_LIMIT).await;
                match self.ask_soon::<Vitals>(node, &Ask::Vitals).await {
                    Ok(_) => misses = 0,
                    // A server that is stopping has closed its port, and will answer or hang up.
                    Err(error) if misses >= 2 && !Self::is_down(&error) => return error,
                    Err(_) => misses += 1,
                }
            }
        };
        tokio::select! {
            done = work => done,
            error = silence => Err(error),
        }
    }

    /// Whether `error` says that no server is listening, rather than that one did not answer.
    pub fn is_down(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(DialError::Refused(_)))
    }

    /// Asks the catalog through `node`, and does not wait for ever for a group without a leader.
    pub async fn ask_catalog<T: DeserializeOwned>(&self, node: NodeId, ask: &Ask) -> Result<T> {
        timeout(self.catalog_limit(), self.ask(node, ask)).await.or(Err(NoQuorum))?
    }

    /// Like [`Client::ask_catalog`], for a change, whose fate is unknown if no answer comes.
    pub async fn change(&self, ask: &Ask) -> Result<()> {
        let node = self.serving_node().await?;
        // It has taken part in the change, so its view shows it.
        *self.route.lock().unwrap() = Some(node);
        self.ask_catalog(node, ask).await.map_err(in_doubt)
    }

    pub async fn overview(&self, node: NodeId) -> Result<Overview> {
        let limit = ANSWER_LIMIT * 3 / 2;
        self.net.look_up(node).await?;
        let answer = timeout(limit, self.ask(node, &Ask::Overview)).await;
        answer.or(Err(Unanswered::Within(limit))).context(NoQuorum)?
    }

    /// The entries of directory `path`, by name.
    pub async fn list(&self, node: NodeId, path: &Name) -> Result<Vec<Listed>> {
        let mut conn = self.open(node, &Ask::List(path.clone())).await?;
        let mut all = Vec::new();
        loop {
            let page: Vec<Listed> =
                timeout(self.catalog_limit(), next_frame(&mut conn)).await.or(Err(NoQuorum))??;
            if page.is_empty() {
                all.sort_by(|a: &Listed, b| a.name.cmp(&b.name));
                return Ok(all);
            }
            all.extend(page);
        }
    }

    /// Shows `visit` the file at `top`, or the names in the directory there, and with `is_deep` all below.
    pub async fn walk(
        &self,
        node: NodeId,
        top: &Name,
        is_deep: bool,
        visit: impl FnMut(Name, &Listed),
    ) -> Result<()> {
        self.walk_where(node, top, |_| is_deep, visit).await
    }

    /// The same, but it goes into the directories below `top` that `enters` chooses.
    pub async fn walk_where(
        &self,
        node: NodeId,
        top: &Name,
        enters: impl Fn(&Name) -> bool,
        mut visit: impl FnMut(Name, &Listed),
    ) -> Result<()> {
        let mut dirs = Vec::new();
        match self.ask_catalog(node, &Ask::Inspect(top.clone())).await? {
            Facts::Missing => bail!("{top} does not exist; `weir why` says whether it is expected"),
            Facts::Leaf(listed) => visit(top.clone(), &listed),
            Facts::Dir(_) => dirs.push(top.clone()),
        }
        let mut listings = FuturesUnordered::new();
        let list = async |dir: Name| match self.list(node, &dir).await {
            // It has been removed or renamed since its parent was listed.
            Err(error) if error.is::<Refused>() && dir != *top => Ok((dir, Vec::new())),
            listed => listed.map(|entries| (dir, entries)),
        };
        loop {
            let room = LISTINGS_AT_ONCE - listings.len();
            listings.extend(std::iter::from_fn(|| dirs.pop()).take(room).map(&list));
            let Some((dir, entries)) = listings.next().await.transpose()? else { return Ok(()) };
            for listed in entries {
                let path = dir.join(&listed.name);
                if matches!(listed.entry.kind, Kind::Dir(_)) && enters(&path) {
                    dirs.push(path.clone());
                }
                visit(path, &listed);
            }
        }
    }

    /// Time for a silent leader to be noticed and replaced.
    pub fn catalog_limit(&self) -> Duration {
        self.cluster.settings.timeout() + Duration::from_secs(5)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the cluster does not answer; `weir status` shows which nodes it lacks")]
pub struct NoQuorum;

/// One server's silence, which says nothing of the others.
#[derive(Debug, thiserror::Error)]
pub(super) enum Unanswered {
    #[error("no answer within {}", text::span(*.0))]
    Within(Duration),
    #[error("the server hung up")]
    HungUp,
}

/// The server's refusal, as opposed to a broken connection.
#[derive(Debug, thiserror::Error)]
#[error("{}", text::printable(.0))]
pub struct Refused(String);

/// Says so if `error` leaves it open whether a change was made.
pub fn in_doubt(error: anyhow::Error) -> anyhow::Error {
    if error.is::<NoQuorum>() || error.is::<Unanswered>() {
        return error.context("the change may or may not take effect");
    }
    error
}

pub async fn next_frame<T: DeserializeOwned>(conn: &mut Conn) -> Result<T> {
    let frame: Result<T, String> =
        read_frame(conn, FRAME_BYTES).await.context(Unanswered::HungUp)?;
    Ok(frame.map_err(Refused)?)
}
