//! Finding the files that the catalog lists and the overflow lacks, before a reader needs them.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{Level, OverflowAnswer, OverflowQuery, ShardId};

use crate::Node;

/// The least rest between two looks. It is a hundred times the last look if that is longer.
const REST: Duration = Duration::from_secs(30);

impl Node {
    pub(super) async fn seek_missing(self) {
        loop {
            let (folder, began) = (self.overflow_folder().await, Instant::now());
            let mut changes = self.0.shell.roster_changes.subscribe();
            if self.roster(|roster| roster.level) < Level::SETTLED {
                drop(changes.changed().await);
                continue;
            }
            for shard in self.shards_in_care() {
                self.seek_missing_of(folder, shard).await;
            }
            sleep((began.elapsed() * 100).clamp(REST, REST * 100)).await;
        }
    }

    async fn seek_missing_of(&self, folder: u32, shard: ShardId) {
        let mut after = None;
        while let Some(OverflowAnswer::Listed { mut files, next }) =
            self.ask_overflow(shard, OverflowQuery::Listed { after }).await
        {
            files.retain(|(_, copy)| copy.is_copy() && copy.folder == folder);
            for (id, copy) in self.0.store.overflow().absent(files).await.unwrap_or_default() {
                // It may have been freed or deleted since.
                let listed = self.0.shell.locate(id).await.and_then(|it| it.generation.stowed);
                if listed.is_some_and(|it| *it == copy) {
                    self.0.store.overflow().note_damage(id);
                }
            }
            let Some(next) = next else { return };
            after = Some(next);
        }
    }
}
