//! What a server says and does about disks that are hung, old or lost.

use std::io;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use weir_core::{
    GenId, GroupId, Input, NodeId, Obstacle, Outcome, Query, Request, ShardId, ShardStats,
};

use crate::Node;

/// Saving may go on with nothing written for three timeouts, within these bounds.
const SAVE_PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));

const LOCATED_AT_ONCE: usize = 64;

impl Node {
    /// Lets groups that have lost their majority go on from what is left, for the next few seconds.
    pub fn accept_loss(&self) {
        self.0.shell.input(Input::AcceptLoss);
    }

    /// Whether a re-formed shard has undone any of these commits of this node's. It asks nothing unless a
    /// roll has been called since they began.
    pub async fn has_lost_any(&self, mut commits: Vec<GenId>) -> bool {
        self.0.shell.with(|state, _| commits.retain(|&id| state.core.is_doubted(id)));
        let is_lost = async |id: GenId| match self.0.shell.locate(id).await {
            Some(found) => found.generation.state.sum().is_none(),
            // The release of one that has just been deleted may be on its way.
            None => {
                self.stats_of(id.shard()).await.is_none_or(|it| it.reformed_ns.is_some())
                    && self.may_be_forgotten(id)
            }
        };
        stream::iter(commits)
            .map(is_lost)
            .buffer_unordered(LOCATED_AT_ONCE)
            .any(std::future::ready)
            .await
    }

    /// Whether a re-formed shard may have undone this commit of this node's, or a later one.
    pub async fn may_have_lost_from(&self, first: GenId) -> bool {
        self.0.shell.with(|state, _| state.core.is_doubted(first))
            && self.stats_of(first.shard()).await.is_none_or(|it| it.reformed_ns.is_some())
    }

    /// Whether a re-formed shard has undone its change of this version.
    pub async fn has_undone(&self, shard: ShardId, version: u64) -> bool {
        let stats = self.stats_of(shard).await;
        stats.is_none_or(|it| it.lost_versions.iter().any(|lost| lost.contains(&version)))
    }

    async fn stats_of(&self, shard: ShardId) -> Option<Box<ShardStats>> {
        match self.call(Request::Query(Query::Stats(shard))).await {
            Ok(Outcome::Stats(stats)) => Some(stats),
            _ => None,
        }
    }

    /// See [`weir_core::Core::rolls_answered`].
    pub fn rolls_answered(&self) -> u64 {
        self.0.shell.state.lock().core.rolls_answered()
    }

    /// Has no group wait for `node`, until that is heard from.
    pub fn give_up(&self, node: NodeId) {
        self.0.shell.input(Input::GiveUp(node));
    }

    /// Whether a group waits for [`Self::accept_loss`] here.
    pub fn may_lack_commits(&self) -> bool {
        let obstacles = self.0.shell.state.lock().core.obstacles();
        obstacles.iter().any(|(_, obstacle)| *obstacle == Obstacle::MayLackCommits)
    }

    /// Whether nothing here shows that there has ever been a catalog.
    pub fn is_blank(&self) -> bool {
        self.0.shell.state.lock().core.is_blank()
    }

    pub(crate) fn disk_problems(&self) -> Vec<String> {
        let (stalled_for, mut obstacles) = {
            let core = &self.0.shell.state.lock().core;
            (core.stalled_for(), core.obstacles())
        };
        let hung = stalled_for.map(|span| {
            format!(
                "its disk has finished no write for {} s, so it has no vote in the catalog; mend \
                 the disk, or drain the node",
                span.as_secs()
            )
        });
        obstacles.dedup_by(|one, other| one.1 == other.1);
        let waits = obstacles.into_iter().map(|(group, obstacle)| self.describe(group, obstacle));
        self.0.log.problem().or(hung).into_iter().chain(waits).collect()
    }

    fn describe(&self, group: GroupId, obstacle: Obstacle) -> String {
        let name = |&id: &NodeId| {
            self.cluster().node(id).map_or_else(|| format!("node {}", id.0), |it| it.name.clone())
        };
        match obstacle {
            Obstacle::Silent(nodes) => format!(
                "part of the catalog ({group:?}) waits for {}, which may have commits that the \
                 rest lack; start them, or `weir drain --force` any that is gone for good",
                Vec::from_iter(nodes.iter().take(8).map(name)).join(", ")
            ),
            Obstacle::MayLackCommits => format!(
                "part of the catalog ({group:?}) waits, because most of its disks are old or empty \
                 and what is left may lack commits; put the right disks back, or go on without \
                 those commits with `weir up --accept-loss`"
            ),
        }
    }

    /// Returns once the disk has long finished no write, which while saving means that it hangs.
    pub async fn disk_hangs(&self) -> io::Error {
        let patience =
            (self.cluster().settings.timeout() * 3).clamp(SAVE_PATIENCE.0, SAVE_PATIENCE.1);
        let mut written = None;
        while written.replace(self.usage().disk_written_bytes) != written {
            sleep(patience).await;
        }
        let span = patience.as_secs();
        io::Error::new(
            io::ErrorKind::TimedOut,
            format!("its disk has finished no write for {span} s"),
        )
    }
}
