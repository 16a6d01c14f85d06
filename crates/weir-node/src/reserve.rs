//! Keeps the store's [reserve](weir_store::Reserve) for the oldest scan up to date.
//!
//! No write waits for this. A node that is mostly empty looks at nothing, and any other looks only as it
//! takes bytes, unless the scans are so large that it has a reserve.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_core::{DirId, DirView, GenId, State};
use weir_rules::{DirCommit, Pipeline};
use weir_store::Reserve;
use weir_store::admission::{self, Need, Scan, Tally};

use crate::Node;
use crate::files::{Oldest, ScanFolders};
use crate::rank::OldestRanks;

const REST: Duration = Duration::from_millis(100);
/// A part of the catalog that is slower than this to show a directory is tried again.
const LOOK_LIMIT: Duration = Duration::from_secs(5);
/// An oldest scan that stands still for this long may never be finished, and has no more room kept for it.
const KEPT_FOR: Duration = Duration::from_secs(30);

impl Node {
    pub(crate) async fn admit_by_scan(self) {
        let store = &self.0.store;
        let (mut seen, mut changed_at) = (Vec::new(), Instant::now());
        loop {
            let (room, began) = (self.room(), Instant::now());
            store.ring_after(admission::step_bytes(&room));
            // With an overflow no stall is hopeless.
            if !admission::is_worth_judging(&room) || self.has_overflow() {
                store.set_reserve(None);
            } else if let Ok((reserve, scans)) = timeout(LOOK_LIMIT, self.judge_scans()).await {
                if std::mem::replace(&mut seen, scans) != seen {
                    changed_at = began;
                }
                store.set_reserve(reserve.filter(|_| changed_at.elapsed() < KEPT_FOR));
            }
            let rest = REST.max(began.elapsed() * 10);
            tokio::select! {
                () = store.rung() => {}
                () = sleep(rest), if self.room().reserve.is_some() => {}
            }
        }
    }

    /// The strictest reserve that any oldest scan asks for, and the scans that it is kept for.
    async fn judge_scans(&self) -> (Option<Reserve>, Vec<Scan>) {
        let (pipeline, mut reserves, mut all) = (self.pipeline(), Vec::new(), Vec::new());
        for oldest in self.oldest_unfired(&pipeline).await {
            reserves.extend(self.reserve_for(&pipeline, &oldest, &mut all).await);
        }
        (reserves.into_iter().min_by_key(|it| it.limit_bytes), all)
    }

    async fn reserve_for(
        &self,
        pipeline: &Pipeline,
        oldest: &Oldest,
        kept_for: &mut Vec<Scan>,
    ) -> Option<Reserve> {
        let ranks = OldestRanks::of(pipeline, &oldest.rule)?;
        let (mut held, mut all) = (Vec::new(), Vec::new());
        for ScanFolders { dirs, is_later } in &oldest.series {
            let (mut scan, mut ids) = (Scan::default(), Vec::new());
            for dir in dirs {
                scan.folders.push(self.tally(*dir, &mut ids).await);
            }
            if let (Some(&Some(dir)), DirCommit::Files { count, .. }) =
                (dirs.first(), &oldest.rule.commit)
            {
                let members = |view: &DirView| {
                    (!view.info().fired).then(|| view.info().expected_files.unwrap_or(*count))
                };
                scan.members = self.look(dir, members).await;
            }
            held.extend(ids.into_iter().filter(|_| !is_later));
            all.push(scan);
        }
        let nodes = self.roster(|roster| roster.staying().count().max(1)) as u64;
        let need = Need {
            ranks: ranks.least()..=ranks.members,
            peak_bytes: admission::peak_bytes(&all) / nodes,
            held_bytes: self.room_taken_by(held.into_iter()),
        };
        let judged = all.into_iter().zip(&oldest.series);
        kept_for.extend(judged.filter(|(_, it)| !it.is_later).map(|(scan, _)| scan));
        admission::reserve(&self.room(), &need)
    }

    /// Adds the folder's generations to `ids`.
    async fn tally(&self, dir: Option<DirId>, ids: &mut Vec<GenId>) -> Tally {
        let Some(dir) = dir else { return Tally::default() };
        let (view, mut tally) = (self.look(dir, DirView::snapshot).await, Tally::default());
        let mut growing = Vec::new();
        for (_, entry) in view.entries() {
            let Some(it) = entry.file().map(|file| &file.current) else { continue };
            let copies = it.shape.copies.count() as u64;
            match it.state {
                State::Committed(sum) | State::Freed(sum) => tally.add(sum.bytes, copies, true),
                State::Growing => growing.push((it.id, copies)),
                State::Failed(_) => continue,
            }
            ids.push(it.id);
        }
        let sizes = |view: &DirView| {
            Vec::from_iter(growing.iter().map(|&(id, copies)| (view.progress(id), copies)))
        };
        for (progress, copies) in self.look(dir, sizes).await {
            tally.add(progress.written_bytes, copies, false);
        }
        tally
    }
}
