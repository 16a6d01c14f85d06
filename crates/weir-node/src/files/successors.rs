//! Under `keep = { until = … }`, keeping what is made from one file from freeing the next of that name.

use weir_core::{
    GenId, Generation, Inputs, MOST_MADE_FROM, MOST_OWN_INPUTS, MadeFrom, Name, Refusal, Request,
    ShardOp, State,
};

use crate::Node;
use crate::awaiting::{Walk, walk};

impl Node {
    /// The generations under a name, the current one first. With `sync`, as the log has them.
    pub async fn versions(&self, path: &Name, sync: bool) -> Vec<Generation> {
        match Box::pin(walk(self, path, sync)).await {
            Ok(Walk::Found(_, entry)) => entry.generations().cloned().collect(),
            _ => Vec::new(),
        }
    }

    /// Whether the log has committed bytes under a name.
    pub async fn has_had_commit(&self, path: &Name) -> bool {
        self.versions(path, true).await.iter().any(|it| matches!(it.state, State::Committed(_)))
    }

    /// Comes before the file at `path` loses that name. What grows at `awaited` may be made from it.
    pub async fn will_vacate(&self, path: &Name, awaited: &Name) -> Result<(), Refusal> {
        let outputs = self.versions(awaited, true).await;
        match outputs.iter().find(|it| it.state == State::Growing && !it.has_lost_input(path)) {
            Some(output) if self.has_had_commit(path).await => {
                self.lose_input(output.id, path).await
            }
            _ => Ok(()),
        }
    }

    /// Keeps `output`, which is to be committed `at` this path, from freeing the files that have taken
    /// the places of its `inputs`. Those that come later see for themselves that it was there first.
    pub async fn spare_successors(
        &self,
        output: GenId,
        at: &Name,
        inputs: Inputs,
    ) -> Result<(), Refusal> {
        let Inputs { opened, mut made_from, latest, has_forgotten } = inputs;
        let key = MadeFrom::key(at);
        made_from.sort_unstable();
        made_from.dedup();
        if made_from.len() > MOST_MADE_FROM {
            made_from.retain(|it| it.until == key);
        }
        // A part could lack the very version that it is to free.
        if made_from.len() > MOST_OWN_INPUTS {
            made_from.clear();
        }
        made_from.sort_by_cached_key(|it| latest.iter().take_while(|&other| other != it).count());
        if made_from.is_empty() {
            made_from = latest;
        }
        if has_forgotten {
            tracing::warn!("{at} frees none of its inputs: its task has opened too many since");
            made_from = vec![MadeFrom::unknown(key)];
        }
        if !made_from.is_empty() {
            self.call(Request::Shard(output.shard(), ShardOp::MadeFrom(output, made_from))).await?;
        }
        let mut synced_dir = None;
        for (path, versions) in &opened {
            let dir = Some(path.split().0);
            let now = self.versions(path, std::mem::replace(&mut synced_dir, dir) != dir).await;
            let is_opened = |it: &Generation| versions.contains(&it.id);
            if now
                .first()
                .is_some_and(|it| is_opened(it) && matches!(it.state, State::Committed(_)))
            {
                continue;
            }
            self.lose_input(output, path).await?;
            if let Some(successor) =
                self.versions(path, true).await.first().filter(|it| !is_opened(it))
            {
                let outdate = ShardOp::Outdate(successor.id, vec![output]);
                self.call(Request::Shard(successor.id.shard(), outdate)).await?;
            }
        }
        Ok(())
    }

    async fn lose_input(&self, output: GenId, path: &Name) -> Result<(), Refusal> {
        let lose = ShardOp::LoseInput(output, path.clone());
        self.call(Request::Shard(output.shard(), lose)).await.map(drop)
    }
}
