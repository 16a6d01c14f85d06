//! What no step will read, and so no `keep` rule will free: what survives of failed files, members that
//! were left out of their directories, and inputs that `weir work` has given up or that were read with no result.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use weir_core::{
    Entry, GenId, Generation, Kind, Name, Outcome, OverflowAnswer, OverflowQuery, Query, Request,
    ShardId, State,
};

use super::{AT_ONCE, LOOK_EVERY, SEERS_SHARD};
use crate::{Node, wall_ns};

/// A retry is likely to replace a failed file within this time, and its holders have then all claimed it.
const FAILED_FOR: Duration = Duration::from_secs(3);

impl Node {
    pub(super) async fn move_unusable(self) {
        loop {
            let (folder, began) = (self.overflow_folder().await, Instant::now());
            let mut copying = Duration::ZERO;
            for shard in self.shards_in_care() {
                copying += self.move_due(folder, shard).await;
                if shard == SEERS_SHARD {
                    let mut inputs = Vec::new();
                    self.visit_given_up(|_, generation| inputs.push(generation)).await;
                    copying += self.stow_all(folder, inputs).await;
                }
            }
            let looking = began.elapsed().saturating_sub(copying);
            sleep((looking * 10).clamp(LOOK_EVERY, LOOK_EVERY * 10)).await;
        }
    }

    /// Says how long the copying took, as does the next.
    async fn move_due(&self, folder: u32, shard: ShardId) -> Duration {
        let (mut after, mut copying) = (None, Duration::ZERO);
        while let mut due = self.unusable_in(shard, after).await
            && let Some(last) = due.last()
        {
            after = Some(last.id);
            due.retain(|it| match &it.state {
                State::Failed(it) => {
                    Duration::from_nanos(wall_ns().abs_diff(it.at_ns)) > FAILED_FOR
                }
                _ => true,
            });
            copying += self.stow_all(folder, due).await;
        }
        copying
    }

    /// See [`OverflowQuery::Due`].
    pub async fn unusable_in(&self, shard: ShardId, after: Option<GenId>) -> Vec<Generation> {
        match self.ask_overflow(shard, OverflowQuery::Due { after }).await {
            Some(OverflowAnswer::Due(due)) => due,
            _ => Vec::new(),
        }
    }

    async fn stow_all(&self, folder: u32, generations: Vec<Generation>) -> Duration {
        let began = Instant::now();
        let stow = |generation: Generation| async move {
            if self.0.store.overflow().trouble().is_none() {
                self.stow(folder, &generation).await;
            }
        };
        stream::iter(generations).for_each_concurrent(AT_ONCE, stow).await;
        began.elapsed()
    }

    /// Shows `visit` the committed files that nodes still hold, at and below the matches that were given up.
    pub async fn visit_given_up(&self, mut visit: impl FnMut(Name, Generation)) {
        let (mut after, mut seen) = (Name::default(), rustc_hash::FxHashSet::default());
        let mut note = |path: Name, entry: Entry| {
            if let Kind::File(file) = entry.kind
                && matches!(file.current.state, State::Committed(_))
                && !file.current.holders.is_empty()
                && seen.insert(file.current.id)
            {
                visit(path, file.current);
            }
        };
        while let Ok(Outcome::Names(paths)) =
            self.call(Request::Query(Query::GivenUp { after })).await
            && let Some(last) = paths.last()
        {
            after = last.clone();
            for path in paths {
                match self.resolve(&path, false).await {
                    Ok((_, Entry { kind: Kind::Dir(dir), .. })) => {
                        self.walk(dir, |found| note(path.join(&found.path), found.entry)).await
                    }
                    Ok((_, entry)) => note(path, entry),
                    Err(_) => {}
                }
            }
        }
    }
}
