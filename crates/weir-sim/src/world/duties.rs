//! What a server does when its core asks, beside moving bytes.

use weir_core::{
    Answer, Outcome, OwedFile, Query, Request, SavingOp, SavingQuery, ShardId, ShardOp,
};

use super::Server;
use crate::ms;

impl Server {
    pub async fn alter(&self, shard: ShardId, op: ShardOp) -> Answer {
        self.call(Request::Shard(shard, op)).await
    }

    /// One round of the saver. A file is saved if one of its holders has it.
    pub async fn save(&self) {
        let (shards, rules) = self.core(|core, _| {
            (Vec::from_iter(core.roster().shards()), core.roster().rules.pipeline.clone())
        });
        for (shard, save_to) in shards.into_iter().flat_map(|shard| {
            Vec::from_iter(rules.targets().into_iter().map(|it| (shard, it.to_owned())))
        }) {
            let query = Query::Saving(shard, SavingQuery::Debts { save_to: save_to.clone() });
            let Ok(Outcome::Debts(debts)) = self.call(Request::Query(query)).await else {
                continue;
            };
            self.sim.sleep_up_to(ms(50)).await;
            let is_held = |OwedFile { generation, .. }: &&OwedFile| {
                let has = |holder: &weir_core::Incarnation| {
                    let has =
                        |sum| self.sim.with(|it| it.has_copy(holder.node(), generation.id, sum));
                    generation.state.sum().is_some_and(has)
                };
                generation.holders.iter().any(has)
            };
            let saved = debts.files.iter().filter(is_held).map(|it| (it.generation.id, it.version));
            let (saved, done) =
                (Vec::from_iter(saved), Vec::from_iter(debts.errands.iter().map(|it| it.0)));
            if !saved.is_empty() || !done.is_empty() {
                // If this is refused, they are listed again.
                let report = SavingOp::Report {
                    save_to,
                    saved,
                    done,
                    missed: Vec::new(),
                    fingerprints: Vec::new(),
                };
                self.alter(shard, ShardOp::Saving(report)).await.ok();
            }
        }
    }
}
