//! Keeps the store's [reserve](weir_store::Reserve) for the oldest scan up to date.
//!
//! A node that is mostly empty looks at nothing, and any other looks only as it takes bytes, unless the
//! scans are so large that it has a reserve. A write waits for this only if the node fills faster than it can look.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{DirId, DirView, GenId, Name, State};
use weir_rules::{DirCommit, Pipeline};
use weir_store::Reserve;
use weir_store::admission::{self, Scan, Seen, Tally, Verdict};

use crate::Node;
use crate::files::{Oldest, ScanFolders, Short, least_oldest_rank};
use crate::rank::OldestRanks;

const REST: Duration = Duration::from_millis(100);
/// A part of the catalog that is slower than this to show a directory is tried again.
const LOOK_LIMIT: Duration = Duration::from_secs(5);
/// Writers are not held for a look that takes longer than this.
const HELD_FOR: Duration = Duration::from_millis(200);
/// A scan that stands still for this long may never be finished, and has no more room kept for it.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// By its ruled directory, how each scan last looked, and since when.
type Sightings = HashMap<Name, (Scan, Instant)>;

#[derive(Default)]
struct Judgement {
    /// The strictest that any oldest scan asks for.
    reserve: Option<Reserve>,
    findings: Findings,
    sightings: Sightings,
}

/// What others need to know of the last judgement.
#[derive(Default)]
pub(crate) struct Findings {
    /// The ruled directories of the scans that have the reserve's `next_bytes`.
    admitted: Vec<Name>,
    /// A sentence on an oldest scan that seems not to fit at all.
    too_large: Option<String>,
}

impl Node {
    pub(crate) async fn admit_by_scan(self) {
        let (store, mut sightings) = (&self.0.store, Sightings::new());
        let (mut rules, mut rank) = (None, 0);
        loop {
            let (room, began, taken_bytes) = (self.room(), Instant::now(), store.taken_bytes());
            let pipeline = self.pipeline();
            if rules.replace(pipeline.clone()).is_none_or(|it| !Arc::ptr_eq(&it, &pipeline)) {
                // With an overflow no stall is hopeless.
                rank = if self.has_overflow() { 0 } else { least_oldest_rank(&pipeline) };
            }
            let mut judged = Some(Judgement::default());
            if rank > 0 && admission::is_worth_judging(&room) {
                let unhold = async {
                    sleep(HELD_FOR).await;
                    store.set_judged(0, 0);
                    sleep(LOOK_LIMIT).await;
                };
                judged = tokio::select! {
                    judged = self.judge_scans(&pipeline, &sightings) => Some(judged),
                    () = unhold => None,
                };
            }
            if let Some(judged) = judged {
                let told = judged.findings.too_large.clone();
                let before = std::mem::replace(&mut *self.0.scans.lock(), judged.findings);
                told.filter(|_| before.too_large.is_none()).inspect(|it| tracing::warn!("{it}"));
                sightings = judged.sightings;
                store.set_reserve(judged.reserve);
            }
            store.set_judged(rank, taken_bytes + admission::unjudged_bytes(&room));
            let rest = REST.max(began.elapsed() * 10);
            tokio::select! {
                () = store.has_taken(taken_bytes + admission::step_bytes(&room)) => {}
                () = sleep(rest), if self.room().reserve.is_some() => {}
            }
        }
    }

    /// It is an estimate, so no write is refused for it.
    pub(crate) fn scan_problem(&self) -> Option<String> {
        self.0.scans.lock().too_large.clone()
    }

    /// Whether a scan that has the reserve's `next_bytes` needs the file.
    pub fn is_for_next_scan(&self, all: &[Arc<Oldest>], pipeline: &Pipeline, file: &Short) -> bool {
        let admitted = self.0.scans.lock().admitted.clone();
        all.iter().any(|oldest| {
            let mut later = oldest.series.iter().filter(|it| it.is_later);
            later.any(|it| {
                admitted.contains(&it.path) && oldest.is_needed_by(&it.path, pipeline, file)
            })
        })
    }

    async fn judge_scans(&self, pipeline: &Pipeline, before: &Sightings) -> Judgement {
        let (mut all, mut reserves) = (Judgement::default(), Vec::new());
        let nodes = self.roster(|roster| roster.staying().count().max(1)) as u64;
        for oldest in self.oldest_unfired(pipeline).await {
            let Some(ranks) = OldestRanks::of(pipeline, &oldest.rule) else { continue };
            let mut scans = Vec::new();
            for folders in oldest.series.iter().rev() {
                let mut seen = self.see(&oldest, folders).await;
                let same = before.get(&folders.path).filter(|(scan, _)| *scan == seen.scan);
                // Behind a scan that is awaited, it may only have been held back.
                let same = same.filter(|_| !scans.iter().any(|it: &Seen| it.is_awaited));
                let since = same.map_or_else(Instant::now, |(_, since)| *since);
                all.sightings.insert(folders.path.clone(), (seen.scan.clone(), since));
                seen.is_awaited &= since.elapsed() < KEPT_FOR;
                let shortfall = admission::shortfall(&self.room(), &seen.scan, nodes);
                if let Some((bytes, room_bytes)) = shortfall.filter(|_| folders.path == oldest.path)
                {
                    all.findings.too_large = Some(format!(
                        "{} is read only when complete, and will take about {} MiB with its copies, where \
                         the cluster has {} MiB; add nodes, or give them more memory, spill or an overflow",
                        oldest.path,
                        bytes >> 20,
                        room_bytes >> 20
                    ));
                }
                scans.push(seen);
            }
            let verdict =
                admission::judge(&self.room(), ranks.least()..=ranks.members, &scans, nodes);
            let admitted = verdict.as_ref().map_or(scans.len(), |it| it.admitted);
            all.findings
                .admitted
                .extend(oldest.series.iter().rev().take(admitted).map(|it| it.path.clone()));
            reserves.extend(verdict.map(|Verdict { reserve, .. }| reserve));
        }
        all.reserve = reserves.into_iter().min_by_key(|it| it.limit_bytes);
        all.findings.admitted.retain(|_| all.reserve.is_some());
        all
    }

    async fn see(&self, oldest: &Oldest, folders: &ScanFolders) -> Seen {
        let (mut scan, mut ids) = (Scan::default(), Vec::new());
        for dir in &folders.dirs {
            scan.folders.push(self.tally(*dir, &mut ids).await);
        }
        let info = |view: &DirView| (view.info().fired, view.info().expected_files);
        let (has_fired, expected) = match folders.dirs[0] {
            Some(dir) => self.look(dir, info).await,
            None => (false, None),
        };
        if let (false, DirCommit::Files { count, .. }) = (has_fired, &oldest.rule.commit) {
            scan.members = Some(expected.unwrap_or(*count));
        }
        let is_awaited = !has_fired && (folders.is_later || folders.path == oldest.path);
        Seen { scan, held_bytes: self.room_taken_by(ids.into_iter()), is_awaited }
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
