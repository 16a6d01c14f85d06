//! What a server does when its core asks, beside moving bytes.

use weir_core::{
    Answer, ERRANDS_SHARD, GenId, Name, Outcome, Query, Request, ShardId, ShardOp, Sum,
};

use super::Server;
use crate::ms;

impl Server {
    pub async fn alter(&self, shard: ShardId, op: ShardOp) -> Answer {
        self.call(Request::Shard(shard, op)).await
    }

    pub async fn save(&self, generation: GenId, sum: Sum, path: Name) {
        self.sim.sleep_up_to(ms(200)).await;
        if self.sim.with(|world| world.has_copy(self.pid.node, generation, sum)) {
            // If this is refused, the save is asked for again.
            self.alter(generation.shard(), ShardOp::MarkSaved { generation, path }).await.ok();
        }
    }

    pub async fn run_errands(&self) {
        if let Ok(Outcome::Errands(next)) = self.call(Request::Query(Query::Errands)).await {
            let done = ShardOp::ErrandsDone(next.into_iter().map(|(id, _)| id).collect());
            self.alter(ERRANDS_SHARD, done).await.ok();
        }
    }
}
