//! Finding the listed files that are missing or damaged there, and having the catalog say so.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use weir_core::{
    Entry, GenId, Kind, Name, OverflowAnswer, OverflowOp, OverflowQuery, Request, ShardId, ShardOp,
    Stowed,
};

use super::{AGREE_WITHIN, AT_ONCE, LOOK_EVERY};
use crate::Node;

/// The least rest between two looks. It is a hundred times the last look if that is longer.
const REST: Duration = Duration::from_secs(30);
/// So many files are looked for in one call, which has a time limit.
const SOUGHT_AT_ONCE: usize = 64;

impl Node {
    pub(super) async fn seek_missing(self) {
        loop {
            let (_, began) = (self.overflow_folder().await, Instant::now());

            for shard in self.shards_in_care() {
                self.seek_missing_of(shard).await;
            }
            sleep((began.elapsed() * 100).clamp(REST, REST * 100)).await;
        }
    }

    /// For a catalog that has gone back, and may list what has since been swept. It does not wait for a
    /// disk that is away.
    pub async fn seek_all_missing(&self) {
        if self.has_overflow() && timeout(AGREE_WITHIN, self.overflow_folder()).await.is_ok() {
            for shard in self.roster(|roster| roster.shards()) {
                self.seek_missing_of(shard).await;
            }
        }
    }

    /// Looks for the files at or below `path` that are listed there, and says whether any is missing. The
    /// catalog then knows. It does not wait for a disk that is away, which shows no loss.
    pub async fn seek_missing_at(&self, path: &Name) -> bool {
        let overflow = self.0.store.overflow();
        let is_there = self.0.overflow.folder.borrow().is_some() && overflow.trouble().is_none();
        if !is_there {
            return false;
        }
        let mut files = Vec::new();
        let mut note = |entry: Entry| {
            let current = entry.file().map(|file| &file.current);
            files.extend(current.and_then(|it| Some((it.id, **it.rare.stowed.as_ref()?))));
        };
        match self.resolve(path, false).await {
            Ok((_, Entry { kind: Kind::Dir(dir), .. })) => {
                self.walk(dir, |it| note(it.entry)).await
            }
            Ok((_, entry)) => note(entry),
            Err(_) => {}
        }
        files.retain(|(_, copy)| copy.is_copy());
        let mut is_any_missing = false;
        for some in files.chunks(SOUGHT_AT_ONCE) {
            let look = overflow.absent(some.into());
            let Ok(Ok(absent)) = timeout(AGREE_WITHIN, look).await else { break };
            is_any_missing |= !absent.is_empty();
            self.check_each(absent).await;
        }
        is_any_missing
    }

    async fn check_each(&self, files: Vec<(GenId, Stowed)>) {
        let check = async |(id, _)| drop(self.check_stowed(id).await);
        stream::iter(files).for_each_concurrent(AT_ONCE, check).await;
    }

    async fn seek_missing_of(&self, shard: ShardId) {
        let (overflow, mut after) = (self.0.store.overflow(), None);
        while let Some(OverflowAnswer::Listed { mut files, next }) =
            self.ask_overflow(shard, OverflowQuery::Listed { after }).await
        {
            // Their finders may be gone, and somebody must notice when they are put back.
            let known = files.extract_if(.., |(_, copy)| copy.is_damaged);
            known.for_each(|(id, _)| overflow.note_damage(id));
            files.retain(|(_, copy)| copy.is_copy());
            self.check_each(overflow.absent(files).await.unwrap_or_default()).await;
            let Some(next) = next else { return };
            after = Some(next);
        }
    }

    /// Damage is forgotten once its file is gone, or can be read again.
    pub(super) async fn follow_damage(self) {
        let overflow = self.0.store.overflow();
        loop {
            let (began, mut paths) = (Instant::now(), Vec::new());
            for id in overflow.damaged() {
                paths.extend(self.check_stowed(id).await);
            }
            *self.0.overflow.damaged.lock() = paths;
            let rest = (began.elapsed() * 4).clamp(LOOK_EVERY, REST);
            _ = timeout(rest, overflow.more_damage()).await;
        }
    }

    /// Reads back the file that is listed now, and logs any news. Gives its path unless it is sound or gone.
    async fn check_stowed(&self, id: GenId) -> Option<Name> {
        let overflow = self.0.store.overflow();
        let unsound = async {
            let found = self.0.shell.locate(id).await?;
            let listed = *found.generation.rare.stowed.clone()?;
            let is_sound = overflow.check(id, listed).await;
            let copy =
                Stowed { is_damaged: is_sound.map_or(listed.is_damaged, |it| !it), ..listed };
            let op = ShardOp::Overflow(OverflowOp::Checked { generation: id, copy });
            let is_news = copy != listed && found.generation.state.sum().is_some();
            let is_logged = !is_news || self.call(Request::Shard(id.shard(), op)).await.is_ok();
            (is_sound != Some(true) || !is_logged).then_some(found.path)
        };
        let path = unsound.await;
        match path {
            Some(_) => overflow.note_damage(id),
            None => overflow.forget_damage(id),
        }
        path
    }
}
