//! Measuring what takes room though no step will read it.

use std::time::Duration;

use tokio::time::timeout;
use weir_core::State;

use super::Server;
use crate::admin::{Pile, Unusable};

/// Status does not wait longer than this for silent holders, or for a long list.
const LIMIT: Duration = Duration::from_millis(500);
const MOST_NAMED: usize = 100;

impl Server {
    pub(super) async fn unusable(&self) -> Unusable {
        let Unusable { mut remains, mut given_up } = Unusable::default();
        let (all_remains, all_given_up) = tokio::join!(
            timeout(LIMIT, self.measure_remains(&mut remains)),
            timeout(
                LIMIT,
                self.node.visit_given_up(|path, generation| {
                    given_up.bytes += generation.state.sum().map_or(0, |sum| sum.bytes);
                    given_up.paths.extend((given_up.paths.len() < MOST_NAMED).then_some(path));
                })
            )
        );
        (remains.is_complete, given_up.is_complete) = (all_remains.is_ok(), all_given_up.is_ok());
        Unusable { remains, given_up }
    }

    async fn measure_remains(&self, pile: &mut Pile) {
        for shard in self.node.roster(|roster| roster.shards()) {
            let mut after = None;
            while let mut page = self.node.unusable_in(shard, after).await
                && let Some(last) = page.last()
            {
                after = Some(last.id);
                page.retain(|generation| matches!(generation.state, State::Failed(_)));
                pile.bytes += self.survivors(&page).await.into_iter().flatten().sum::<u64>();
            }
        }
    }
}
