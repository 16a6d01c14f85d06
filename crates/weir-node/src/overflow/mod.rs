//! Using the shared disk for what fits in neither memory nor spill.
//!
//! | Module | Its job |
//! |---|---|
//! | This one | Whether the folder may be written, and what an operator is told |
//! | `claim` | Whether it is this cluster's, and on its disk |
//! | `room` | Each node moves its own copies before its writers stall |
//! | `unusable` | One node for each shard moves what no step will read |
//! | `sweep` | The same node deletes what the catalog no longer lists |
//! | `missing` | It also finds what the catalog lists, and is not there. Any node logs the damage that it meets |
//! | `stow` | Copying one generation, and having it listed |

pub mod claim;
mod missing;
mod room;
mod stow;
mod sweep;
mod unusable;

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use weir_core::{
    Name, Outcome, OverflowAnswer, OverflowOp, OverflowQuery, Query, Request, ShardId, ShardOp,
};

use crate::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long the other nodes are given to find the folder, before it is a problem that they have not.
const AGREE_WITHIN: Duration = Duration::from_secs(5);
/// How many files one of this module's loops copies or deletes at once.
const AT_ONCE: usize = 8;
/// The shard that knows which folder each node sees. Its carer also does what belongs to no shard.
const SEERS_SHARD: ShardId = ShardId(0);

#[derive(Default)]
pub(crate) struct Overflowing {
    /// The number of the folder, while it is there and most members see the same.
    folder: watch::Sender<Option<u32>>,
    /// Since when this node has seen a folder that most others do not.
    alone_since: Mutex<Option<Instant>>,
    /// The files whose copies there this node has found damaged.
    damaged: Mutex<Vec<Name>>,
}

/// A disk that hangs is mounted.
async fn is_known_to_be_unmounted(node: Node, root: std::path::PathBuf) -> bool {
    let check = tokio::task::spawn_blocking(move || {
        crate::save::check_is_mounted(&root).is_err()
            || claim::has_left_its_mount_point(node.cluster())
    });
    matches!(tokio::time::timeout(AGREE_WITHIN, check).await, Ok(Ok(true)))
}

impl Node {
    pub(crate) fn start_overflow(&self) {
        if !self.has_overflow() {
            return;
        }
        self.spawn(self.clone().watch_overflow());
        self.spawn(self.clone().make_room());
        self.spawn(self.clone().move_unusable());
        self.spawn(self.clone().sweep_overflow());
        self.spawn(self.clone().seek_missing());
        self.spawn(self.clone().follow_damage());
    }

    /// Whether a write that finds no room can hope for some, whatever fills the node.
    pub fn has_overflow(&self) -> bool {
        self.cluster().overflow.is_some()
    }

    /// The size of the parts that this node's own copies have there.
    pub fn overflow_part_bytes(&self) -> u64 {
        self.0.store.overflow().part_bytes()
    }

    /// Why this node cannot use the overflow now.
    pub fn overflow_trouble(&self) -> Option<String> {
        let is_alone =
            self.0.overflow.alone_since.lock().is_some_and(|it| it.elapsed() > AGREE_WITHIN);
        let alone = "most nodes do not see this folder; it must be on a disk that all hosts share, and \
                     every server must be restarted after --overflow is given";
        let cause = self.0.store.overflow().trouble().or(is_alone.then(|| alone.into()))?;
        let root = self.cluster().overflow_root().map(|it| format!(" {it:?}")).unwrap_or_default();
        Some(format!("cannot use the overflow{root}, so what needs it waits: {cause}"))
    }

    pub(crate) fn overflow_damage(&self) -> Option<String> {
        let damaged = self.0.overflow.damaged.lock();
        Some(format!(
            "the overflow's copy of {} is damaged or missing ({} in all); restore the folder, or write \
             or delete those files",
            damaged.first()?,
            damaged.len()
        ))
    }

    async fn watch_overflow(self) {
        let (overflow, mut agreed, mut has_seen) = (self.0.store.overflow(), None, false);
        let root = self.cluster().overflow_root().unwrap_or_default();
        let (path, mut is_logged) =
            (weir_core::digest(0, [root.as_os_str().as_encoded_bytes()]), false);
        loop {
            let Some(lineage) = self.0.shell.with(|state, _| state.core.lineage()) else {
                sleep(LOOK_EVERY / 20).await;
                continue;
            };
            // A folder that has gone may be on a disk that is not mounted, so it is not made again.
            let may_make = !has_seen
                && self.is_nothing_stowed().await
                && self.was_seen_at(path).await == Some(false)
                && !is_known_to_be_unmounted(self.clone(), root.clone()).await;
            let node = self.clone();
            let claim = move || if has_seen { Ok(()) } else { claim::claim(node.cluster()) };
            let found =
                overflow.folder(lineage, may_make, weir_net::trust::check_owner, claim).await.ok();
            has_seen |= found.is_some();
            if has_seen && !is_logged {
                let seen = Request::Shard(SEERS_SHARD, ShardOp::Overflow(OverflowOp::SeenAt(path)));
                is_logged = self.call(seen).await.is_ok();
            }
            if let Some(folder) = found.filter(|_| found != agreed) {
                agreed = self.do_most_see(folder).await.then_some(folder);
                overflow.agree_on(agreed);
            }
            let usable = found.filter(|_| found == agreed);
            self.0.overflow.folder.send_replace(usable);
            self.0.data.set_overflowing(usable.is_some() && overflow.trouble().is_none());
            let since = *self.0.overflow.alone_since.lock();
            let since = (found != usable).then(|| since.unwrap_or_else(Instant::now));
            *self.0.overflow.alone_since.lock() = since;
            let is_starting = since.is_some_and(|it| it.elapsed() < AGREE_WITHIN);
            sleep(if is_starting { LOOK_EVERY / 5 } else { LOOK_EVERY }).await;
        }
    }

    async fn is_nothing_stowed(&self) -> bool {
        self.sync(weir_core::Topic::Roster).await;
        for shard in self.roster(|roster| roster.shards()) {
            let stats = self.call(Request::Query(Query::Stats(shard))).await;
            if !matches!(stats, Ok(Outcome::Stats(stats)) if stats.stowed == 0) {
                return false;
            }
        }
        self.overflow_part_bytes() == 0
    }

    async fn was_seen_at(&self, path: u64) -> Option<bool> {
        let answer = self.ask_overflow(SEERS_SHARD, OverflowQuery::WasSeenAt(path)).await?;
        Some(answer == OverflowAnswer::WasSeen(true))
    }

    /// A folder that only this host sees would be lost with it.
    async fn do_most_see(&self, folder: u32) -> bool {
        let seers = self.ask_overflow(SEERS_SHARD, OverflowQuery::Seers(folder)).await;
        let Some(OverflowAnswer::Seers(mut seers)) = seers else { return false };
        if !seers.contains(&self.spec().id) {
            let sees = Request::Shard(SEERS_SHARD, ShardOp::Overflow(OverflowOp::Sees(folder)));
            if self.call(sees).await.is_err() {
                return false;
            }
            seers.push(self.spec().id);
        }
        let members = self.roster(|roster| Vec::from_iter(roster.staying()));
        2 * members.iter().filter(|it| seers.contains(&it.node())).count() > members.len()
    }

    /// Waits until the overflow may be written.
    async fn overflow_folder(&self) -> u32 {
        let mut folder = self.0.overflow.folder.subscribe();
        let found = folder.wait_for(Option::is_some).await.ok().and_then(|folder| *folder);
        found.expect("the node has the sender")
    }

    /// The shards whose files in the overflow this node looks after. It is harmless if two nodes do.
    fn shards_in_care(&self) -> Vec<ShardId> {
        let me = self.incarnation();
        self.roster(|roster| {
            let members = Vec::from_iter(roster.staying());
            let carers = roster.shards().zip(members.iter().cycle());
            carers.filter(|(_, carer)| Some(**carer) == me).map(|(shard, _)| shard).collect()
        })
    }

    async fn ask_overflow(&self, shard: ShardId, query: OverflowQuery) -> Option<OverflowAnswer> {
        match self.call(Request::Query(Query::Overflow(shard, query))).await {
            Ok(Outcome::Overflow(answer)) => Some(answer),
            _ => None,
        }
    }
}
