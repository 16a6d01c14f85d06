//! Deleting from the overflow what has been freed, deleted or left half written.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use weir_core::{Finding, GenId, NodeId, OverflowAnswer, OverflowQuery, ShardId, Standing, Stowed};
use weir_store::Stored;

use super::{AT_ONCE, LOOK_EVERY, SEERS_SHARD};
use crate::Node;

const JUDGED_AT_ONCE: usize = 512;
/// A file that is renamed on and on while it is sought is left to the next sweep.
const MOST_HOPS: usize = 64;

/// The parts that earlier servers of this node have left, each with the generations that keep it there.
/// One whose table is damaged has no such list, and stays.
type Strays = BTreeMap<u64, Option<Vec<GenId>>>;

impl Node {
    pub(super) async fn sweep_overflow(self) {
        let (overflow, mut strays) = (self.0.store.overflow(), Strays::new());
        let mut is_cleared = false;
        loop {
            let (folder, began) = (self.overflow_folder().await, Instant::now());
            // An error is reported by `overflow_trouble`, and the next sweep tries again.
            drop(self.sweep_parts(folder, &mut strays).await);
            is_cleared = is_cleared || overflow.sweep_scratch(folder).await.is_ok();
            let mut judged = Vec::new();
            for shard in self.shards_in_care() {
                let files = overflow.list(folder, shard).await.unwrap_or_default();
                judged.extend(self.judge(files).await);
                for node in self.removed_nodes().into_iter().filter(|_| shard == SEERS_SHARD) {
                    drop(overflow.remove_parts_of(folder, node).await);
                }
            }
            let rest = (began.elapsed() * 20).clamp(LOOK_EVERY, LOOK_EVERY * 20);
            let settle = |(file, finding)| self.settle_stored(file, finding);
            stream::iter(judged).for_each_concurrent(AT_ONCE / 2, settle).await;
            sleep(rest).await;
        }
    }

    async fn sweep_parts(&self, folder: u32, strays: &mut Strays) -> io::Result<()> {
        let overflow = self.0.store.overflow();
        for part in overflow.sweep_parts(folder).await? {
            if let Entry::Vacant(unread) = strays.entry(part) {
                unread.insert(overflow.generations_in(part).await?);
            }
        }
        // A part is as good as the least whole copy: only a committed file's own makes it needless.
        let as_whole = |id: GenId| {
            let copy = Stowed {
                folder,
                by: id.home,
                number: 0,
                bytes: 0,
                recency: u64::MAX,
                is_damaged: false,
            };
            Stored { id, copy, is_draft: false }
        };
        let ids = BTreeSet::from_iter(strays.values().flatten().flatten().copied());
        let judged = self.judge(ids.into_iter().map(as_whole).collect()).await;
        let mut unwanted = BTreeSet::new();
        for (Stored { id, .. }, _) in judged.into_iter().filter(|(_, it)| *it == Finding::Unwanted)
        {
            // What the overflow has of a failed file may be less than the disk that is away has.
            let found = self.0.shell.locate(id).await;
            unwanted
                .extend(found.is_none_or(|it| it.generation.state.sum().is_some()).then_some(id));
        }
        strays.values_mut().flatten().for_each(|ids| ids.retain(|id| !unwanted.contains(id)));
        let needless = strays.extract_if(.., |_, ids| ids.as_ref().is_some_and(Vec::is_empty));
        let needless = needless.map(|(part, _)| part).collect();
        overflow.remove_parts(needless).await
    }

    fn removed_nodes(&self) -> Vec<NodeId> {
        self.roster(|roster| {
            let removed = roster.members.iter().filter(|(_, it)| it.standing == Standing::Removed);
            removed.map(|(&node, _)| node).collect()
        })
    }

    /// Those of `files` that something is to be done about.
    async fn judge(&self, files: Vec<Stored>) -> Vec<(Stored, Finding)> {
        let (mut sought, mut judged) = (BTreeMap::<ShardId, Vec<_>>::new(), Vec::new());
        files.into_iter().for_each(|file| sought.entry(file.id.shard()).or_default().push(file));
        for _ in 0..MOST_HOPS {
            for (shard, files) in std::mem::take(&mut sought) {
                for files in files.chunks(JUDGED_AT_ONCE) {
                    let query =
                        OverflowQuery::Judge(files.iter().map(|it| (it.id, it.copy)).collect());
                    let answer = self.ask_overflow(shard, query).await;
                    let Some(OverflowAnswer::Findings(findings)) = answer else { continue };
                    for (&file, finding) in files.iter().zip(findings) {
                        match finding {
                            Finding::Wanted => {}
                            Finding::Elsewhere(shard) => {
                                sought.entry(shard).or_default().push(file)
                            }
                            Finding::Unwanted | Finding::Orphaned => judged.push((file, finding)),
                        }
                    }
                }
            }
        }
        judged
    }

    /// A retired server's draft may go: if that is alive after all, it fails to give it its name.
    async fn settle_stored(&self, file: Stored, finding: Finding) {
        let overflow = self.0.store.overflow();
        let is_abandoned = file.is_draft && self.roster(|roster| roster.is_retired(file.copy.by));
        if finding == Finding::Unwanted || is_abandoned {
            drop(overflow.remove(file).await);
        } else if !file.is_draft
            && let Ok(blob) = overflow.open(file.id, file.copy).await
            && blob.check().await.is_ok()
            && overflow.sync_name(file).await.is_ok()
        {
            self.list_stowed(file.id, file.copy, blob.sum(), Vec::new()).await;
        }
    }
}
