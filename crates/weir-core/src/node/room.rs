//! What the catalog costs this node in memory, and asking the leaders for no more names.

use super::Core;
use crate::{GroupId, MIN_NODES, TICK};
use weir_proto::message::{Body, ToLeader};

/// What a server keeps for each copy that it holds, here and in its store, beside the file's bytes.
const COPY_BYTES: usize = 900;

/// How many copies of a snapshot there can be while it is stored, sent or loaded.
const SNAPSHOT_COPIES: usize = 3;

/// What the records of files cost one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// Its replicas' part of the catalog, and the records of the copies that it holds.
    pub steady_bytes: usize,
    /// What snapshots may take beside that, for a moment.
    pub burst_bytes: usize,
    /// The root group's part of that. Its records of tasks have limits of their own, and keep no name out.
    root_burst_bytes: usize,
    /// The part of `steady_bytes` that is matches of `weir work`. Only their outputs can make that less.
    backlog_bytes: usize,
    /// Its share of the copies of a node that may be lost. Repair is never refused.
    pub repair_bytes: usize,
    /// [`Config::catalog_bytes`](crate::Config::catalog_bytes).
    pub limit_bytes: usize,
}

impl Footprint {
    /// What counts towards the limit, which a backlog may raise by a third.
    pub fn bytes(&self) -> usize {
        self.steady_bytes + self.burst_bytes - self.root_burst_bytes + self.repair_bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes() - self.backlog_bytes.min(self.limit_bytes / 3) > self.limit_bytes
    }

    /// Whether it is time to forget old freed names.
    pub(super) fn is_nearly_full(&self) -> bool {
        self.bytes() > self.limit_bytes / 4 * 3
    }
}

impl Core {
    /// As of the last tenth of a second.
    pub fn footprint(&self) -> Footprint {
        self.footprint
    }

    pub(super) fn tick_room(&mut self) {
        let shards = || self.groups.values().filter_map(|group| group.shard());
        let replica_bytes: usize = self.groups.values().map(|group| group.heap_bytes()).sum();
        let copy_bytes = self.copies.count() * COPY_BYTES;
        let steady_bytes = replica_bytes + copy_bytes;
        let repair_bytes = copy_bytes / (self.roster().members.len().max(MIN_NODES) - 1);
        let root_bytes = self.groups.get(&GroupId::Root).map_or(0, |root| root.heap_bytes());
        let root_burst_bytes = root_bytes * SNAPSHOT_COPIES;
        let stored_bytes: usize = shards().map(|shard| shard.snapshot_bytes()).sum();
        let burst_bytes = stored_bytes * SNAPSHOT_COPIES + root_burst_bytes;
        let backlog_bytes = self.groups.get(&GroupId::Root).map_or(0, |root| root.backlog_bytes());
        let limit_bytes = self.config.catalog_bytes;
        let was_full = self.footprint.is_full();
        self.footprint = Footprint {
            steady_bytes,
            burst_bytes,
            root_burst_bytes,
            backlog_bytes,
            repair_bytes,
            limit_bytes,
        };
        let is_full = self.footprint.is_full();
        match (was_full, is_full) {
            (false, true) => tracing::error!(
                "the catalog has filled its {} MiB of this node's memory, so new names are refused \
                 until files are deleted",
                limit_bytes >> 20
            ),
            (true, false) => tracing::info!("the catalog has room again"),
            _ => {}
        }
        // Any shard's new file may put a copy here.
        if self.footprint.is_nearly_full() && self.out.every(TICK * 2, &mut self.said_full_at) {
            for shard in self.views.roster().shards() {
                if let Some(to) = self.client.routes.leader(GroupId::Shard(shard), &self.out) {
                    self.out.send(to, Body::to_shard(shard, ToLeader::NearlyFull));
                    if is_full {
                        self.out.send(to, Body::to_shard(shard, ToLeader::Full));
                    }
                }
            }
        }
    }
}
