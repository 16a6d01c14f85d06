//! A shard's part of the table of scans. It follows the log, so it outlasts leaders, restarts and the
//! directories themselves, and nobody has to ask the nodes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_rules::{DirCommit, DirRule};

use super::{NAMED_IN_STATS, Shard};
use crate::{
    DirId, DirInfo, Entry, GenId, Incarnation, Last, Passage, RECENT_SCANS, Readers, Scan,
    ScanCounts, ScanPage, ScanQuery, ScanRow, State,
};

/// How many that have fired a shard remembers. Of an older one, its directory still tells the members.
const MOST_FIRED: usize = 2048;
const MOST_FAILED_READERS: usize = 2;
const PAGE_ROWS: usize = 512;
/// A row in its map, with its names.
const ROW_BYTES: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Scans {
    rows: BTreeMap<DirId, Box<Scan>>,
    /// Oldest first.
    fired: VecDeque<DirId>,
}

impl Scans {
    pub fn heap_bytes(&self) -> usize {
        self.rows.len() * ROW_BYTES
    }

    /// Comes after each change of a directory. `had_fired` is false if its count has only now been met.
    /// `marked` counts its members that [are marked](Entry::is_marked), for a row that is new.
    pub fn follow(
        &mut self,
        (id, info): (DirId, &DirInfo),
        rule: Option<&DirRule>,
        had_fired: bool,
        at_ns: i64,
        marked: impl FnOnce() -> usize,
    ) {
        let Some(rule) = rule else { return self.leave(id) };
        if !had_fired && self.rows.get(&id).is_some_and(|row| row.fired_ns.is_some()) {
            if info.fired {
                // It has been renamed, and has met its count again.
                self.rows.entry(id).and_modify(|row| row.is_gone = false);
            } else {
                self.rows.remove(&id);
                self.fired.retain(|&other| other != id);
            }
        }
        if !had_fired && info.is_begun() {
            let new = || Scan { marked: marked() as u64, ..Scan::default() }.into();
            self.rows.entry(id).or_insert_with(new);
        }
        let Some(row) = self.rows.get_mut(&id) else { return };
        row.path = info.path.clone();
        if row.fired_ns.is_none() && info.fired {
            **row = Scan { fired_ns: Some(at_ns), ..describe(std::mem::take(row), info, rule) };
            self.fired.push_back(id);
            if self.fired.len() > MOST_FIRED {
                self.fired.pop_front().and_then(|oldest| self.rows.remove(&oldest));
            }
        }
    }

    /// Comes with each change of a member's entry. A mark outlasts its member once that is freed or has been read.
    pub fn follow_member(&mut self, id: DirId, old: Option<&Entry>, new: Option<&Entry>) {
        let [was, is] = [old, new].map(|entry| entry.is_some_and(Entry::is_marked));
        let Some(row) = (was != is).then(|| self.rows.get_mut(&id)).flatten() else { return };
        match new.and_then(Entry::member).map(|it| &it.state) {
            _ if is => row.marked += 1,
            Some(State::Freed(_)) => {}
            None if row.fired_ns.is_some() => {}
            _ => row.marked = row.marked.saturating_sub(1),
        }
    }

    /// It has been removed, or has no rule.
    pub fn leave(&mut self, id: DirId) {
        match self.rows.get_mut(&id) {
            Some(row) if row.fired_ns.is_some() => row.is_gone = true,
            Some(_) => drop(self.rows.remove(&id)),
            None => {}
        }
    }
}

/// Adds what its directory says. A store is its own one member.
fn describe(scan: Scan, info: &DirInfo, rule: &DirRule) -> Scan {
    let count = if let DirCommit::Files { count, .. } = rule.commit { Some(count) } else { None };
    let store = info.head();
    let members = info.short.as_ref().map_or(info.tally.committed, |short| short.members);
    Scan {
        path: info.path.clone(),
        members: store.map_or(members, |_| info.fired.into()),
        wanted: store.map(|_| 1).or(info.expected_files).or(count),
        marked: store.map_or(scan.marked, |it| it.incomplete.is_some().into()),
        has_readers: !rule.readers.is_empty(),
        is_short: info.short.is_some(),
        fired_ns: info.fired.then_some(0),
        ..scan
    }
}

impl Shard {
    fn is_scan(&self, id: DirId) -> bool {
        self.dirs
            .get(&id)
            .is_some_and(|dir| self.rules.pipeline.scan_rule(&dir.info.path).is_some())
    }

    /// The row of a directory that has not fired.
    fn filling_scan(&mut self, id: DirId) -> Option<&mut Scan> {
        self.dirs.get(&id).filter(|dir| !dir.info.fired)?;
        if !self.scans.rows.contains_key(&id) && !self.is_scan(id) {
            return None;
        }
        Some(&mut **self.scans.rows.entry(id).or_default()).filter(|row| row.fired_ns.is_none())
    }

    /// Comes after a commit, and before the firing that it may bring.
    pub(super) fn note_passage(&mut self, id: GenId, second: Incarnation, passage: Passage) {
        let Some((dir, name, _)) = self.place(id) else { return };
        let (dir, name) = match self.store_around(dir).map(|top| (top, self.store_entry(top))) {
            Some((_, Some((parent, name, _)))) if self.is_scan(parent) => (parent, name),
            Some((top, _)) => (top, name),
            None => (dir, name),
        };
        let Some(row) = self.filling_scan(dir) else { return };
        row.input_ns = row.input_ns.max(passage.from_ns);
        row.last = Some(Last { name, node: id.home.node(), second: Some(second.node()), passage });
    }

    /// See [`ShardOp::Readers`](crate::ShardOp::Readers).
    pub(super) fn note_readers(&mut self, id: DirId, sender: Incarnation, news: Readers) {
        self.filling_scan(id);
        let Some(mut row) = self.scans.rows.remove(&id) else { return };
        // A later result is taken for the retry of a reader that was lost.
        row.readers.retain(|&it| it != sender && !(news.result.is_some() && self.is_retired(it)));
        row.readers.extend(news.are_at_work.then_some(sender));
        row.readers.shrink_to_fit();
        for failed in news.failed {
            row.failed.retain(|it| !it.attempt.precedes(failed.attempt));
            row.failed.push(failed);
        }
        row.failed.retain(|it| !news.retries.iter().any(|&retry| it.attempt.precedes(retry)));
        row.failed.truncate(MOST_FAILED_READERS);
        news.finished.into_iter().for_each(|it| it.add_to(&mut row.finished));
        let results = row.result.take().into_iter().chain(news.result);
        row.result = results.max_by_key(|it| it.passage.end_ns());
        self.scans.rows.insert(id, row);
    }

    pub fn scans(&self, query: ScanQuery) -> ScanPage {
        match query {
            ScanQuery::Summary(since_ns) => self.scan_summary(since_ns),
            ScanQuery::All(since_ns, after) => {
                let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                let gone = self.scans.rows.range(range);
                let gone = gone.filter(|it| it.1.fired_ns >= Some(since_ns)).map(|it| *it.0);
                let ids = self.dirs.range(range).map(|it| *it.0).merge(gone).dedup();
                let ids = Vec::from_iter(ids.take(PAGE_ROWS));
                let rows = ids.iter().filter_map(|&id| self.scan_row(id)).collect();
                let next = ids.get(PAGE_ROWS - 1).copied();
                ScanPage { rows, next, counts: ScanCounts::default() }
            }
        }
    }

    fn scan_summary(&self, since_ns: i64) -> ScanPage {
        let infos = || self.dirs.iter().map(|(&id, dir)| (id, &dir.info));
        let unfired = infos().filter(|&(id, it)| !it.fired && it.is_begun() && self.is_scan(id));
        let unfired = Vec::from_iter(unfired.map(|(id, it)| (it.times.filling_since_ns, id)));
        let broken = infos().filter(|(_, it)| it.fired && it.is_flawed()).map(|it| it.0);
        let fired = self.scans.fired.iter().map(|id| (*id, &*self.scans.rows[id]));
        let fired = Vec::from_iter(fired.filter(|(_, row)| row.fired_ns >= Some(since_ns)));
        let those = |is_wanted: fn(&Scan) -> bool| {
            fired.iter().filter(move |(_, row)| is_wanted(row)).map(|it| it.0)
        };
        let ids = (unfired.iter().k_smallest(NAMED_IN_STATS).map(|it| it.1))
            .chain(broken.take(RECENT_SCANS))
            .chain(those(|_| true).rev().take(RECENT_SCANS))
            .chain(those(Scan::is_incomplete).rev().take(RECENT_SCANS))
            .chain(those(|row| !row.failed.is_empty()).rev().take(RECENT_SCANS))
            .chain(those(|row| !row.is_finished()).take(RECENT_SCANS));
        let counts = ScanCounts {
            unfired: unfired.len() as u64,
            fired: fired.len() as u64,
            short: those(Scan::is_incomplete).count() as u64,
        };
        let rows = ids.sorted().dedup().filter_map(|id| self.scan_row(id)).collect();
        ScanPage { rows, counts, next: None }
    }

    fn scan_row(&self, id: DirId) -> Option<ScanRow> {
        let kept = self.scans.rows.get(&id).map(|row| Scan::clone(row));
        let info = self.dirs.get(&id).map(|dir| &dir.info).filter(|info| info.exists);
        let ruled = info.and_then(|it| Some((it, self.rules.pipeline.scan_rule(&it.path)?)));
        let scan = match (kept, ruled) {
            (Some(scan), _) if scan.fired_ns.is_some() => scan,
            (kept, Some((info, rule))) => describe(kept.unwrap_or_default(), info, rule),
            (_, None) => return None,
        };
        let mark = info.and_then(|it| Some(it.short.as_ref()?.mark.clone()));
        let info = ruled.map(|it| it.0).filter(|it| !it.fired || it.is_flawed());
        Some(ScanRow { scan, mark, info: info.cloned().map(Box::new) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tally;

    #[test]
    fn a_long_night_keeps_only_its_latest_scans_whether_or_not_they_are_removed() {
        let rules = "directories = [{ path = '*', commit = { files = 1, matching = '*' } }]";
        let pipeline = crate::Rules::try_from((1, rules.into())).unwrap().pipeline;
        let mut shard = Shard::new(crate::ShardId(0));
        for nth in 1..=36_000 {
            let id = DirId { serial: nth, ..DirId::ROOT };
            let (path, tally) = (nth.to_string(), Tally { committed: 1, ..Tally::default() });
            let info = DirInfo { path: path[..].into(), fired: true, tally, ..DirInfo::default() };
            shard.scans.follow((id, &info), pipeline.dir_rule(&info.path), false, nth as i64, || 0);
            (nth % 2 == 0).then(|| shard.scans.leave(id));
        }
        assert_eq!(shard.scans.heap_bytes(), 1 << 20);
        assert!(size_of::<Scan>() + 128 <= ROW_BYTES);
        let summary = shard.scans(ScanQuery::Summary(35_001));
        assert_eq!((summary.counts.fired, summary.rows.len()), (1000, RECENT_SCANS));
        let (mut paths, mut page) = (Vec::new(), shard.scans(ScanQuery::All(0, None)));
        while let Some(next) = page.next {
            paths.extend(page.rows.into_iter().map(|row| row.scan.path.to_string()));
            page = shard.scans(ScanQuery::All(0, Some(next)));
        }
        paths.extend(page.rows.into_iter().map(|row| row.scan.path.to_string()));
        assert_eq!(paths, Vec::from_iter((33_953..=36_000).map(|nth| nth.to_string())));
    }
}
