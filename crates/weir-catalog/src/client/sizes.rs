//! Reports the sizes of the files growing on this node to their shards.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Client;
use crate::{GenId, GroupId, Progress, ShardId};
use weir_proto::message::{Body, ToLeader};
use weir_proto::outbox::Outbox;

/// Sizes that have not changed are repeated this often, in case a report was lost.
const REPEAT_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Sizes {
    reported: FxHashMap<GenId, Progress>,
    repeated_at: Duration,
}

impl Sizes {
    /// The group's leader may know none of them.
    pub fn forget(&mut self, group: GroupId) {
        self.reported.retain(|id, _| GroupId::Shard(id.shard()) != group);
    }

    /// These have gone to another shard, whose leader knows none of them.
    pub fn forget_moved(&mut self, ids: &[GenId]) {
        ids.iter().for_each(|id| _ = self.reported.remove(id));
    }

    pub fn report(
        &mut self,
        growing: Vec<(GenId, Progress)>,
        client: &mut Client,
        out: &mut Outbox,
    ) {
        if out.every(REPEAT_EVERY, &mut self.repeated_at) {
            self.reported = FxHashMap::default();
        }
        let mut news = BTreeMap::<ShardId, Vec<_>>::new();
        for (id, progress) in growing {
            if self.reported.get(&id).copied().unwrap_or_default() != progress {
                news.entry(id.shard()).or_default().push((id, progress));
            }
        }
        for (shard, sizes) in news {
            if let Some(leader) = client.routes.leader(GroupId::Shard(shard), out) {
                self.reported.extend(sizes.iter().copied());
                out.send(leader, Body::to_shard(shard, ToLeader::Sizes(sizes)));
            }
        }
    }
}
