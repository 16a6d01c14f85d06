//! What the catalog costs this node in memory, and asking the leaders for no more names.

use super::Core;
use crate::message::{Body, ToLeader};
use crate::{GroupId, TICK};

/// What a server keeps for each copy that it holds, here and in its store, beside the file's bytes.
const COPY_BYTES: usize = 512;

/// How many copies of a snapshot there can be while it is stored, sent or loaded.
const SNAPSHOT_COPIES: usize = 3;

/// What the records of files cost one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// Its seats' part of the catalog, and the records of the copies that it holds.
    pub steady_bytes: usize,
    /// What snapshots may take beside that, for a moment.
    pub burst_bytes: usize,
    /// Whether the two have reached [`Config::catalog_bytes`](crate::Config::catalog_bytes).
    pub is_full: bool,
}

impl Core {
    /// As of the last tenth of a second.
    pub fn footprint(&self) -> Footprint {
        self.footprint
    }

    pub(super) fn tick_room(&mut self) {
        let shards = || self.groups.values().filter_map(|group| group.shard());
        let seat_bytes: usize = shards().map(|shard| shard.heap_bytes()).sum();
        let steady_bytes = seat_bytes + self.copies.count() * COPY_BYTES;
        let burst_bytes = shards().map(|shard| shard.snapshot_bytes() * SNAPSHOT_COPIES).sum();
        let is_full = steady_bytes + burst_bytes >= self.config.catalog_bytes;
        match (self.footprint.is_full, is_full) {
            (false, true) => tracing::error!(
                "the catalog has filled its {} MiB of this node's memory, so new names are refused \
                 until files are deleted",
                self.config.catalog_bytes >> 20
            ),
            (true, false) => tracing::info!("the catalog has room again"),
            _ => {}
        }
        self.footprint = Footprint { steady_bytes, burst_bytes, is_full };
        // Any shard's new file may put a copy here.
        if is_full && self.out.every(TICK * 2, &mut self.said_full_at) {
            for shard in self.views.roster().shards() {
                if let Some(to) = self.client.routes.leader(GroupId::Shard(shard), &self.out) {
                    self.out.send(to, Body::to_shard(shard, ToLeader::Full));
                }
            }
        }
    }
}
