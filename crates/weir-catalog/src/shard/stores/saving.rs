//! The committed versions of stores that a shard owes to `save_to`.

use std::collections::VecDeque;

use crate::shard::Shard;
use crate::shard::unsaved::suffix;
use crate::{DirId, GenId, Generation, Kind, Name, OwedStore, Refusal, State, StorePage, digest};

/// How many stores a shard lists at a time.
const MOST_STORES: usize = 256;

pub(in crate::shard) struct StoreDebt<'a> {
    pub path: &'a Name,
    /// A file of the version that is owed has no holder.
    pub is_lost: bool,
    pub is_deleted: bool,
}

fn copy_key(version: u64, path: &Name, save_to: &str) -> u64 {
    digest(version, [&path[..], save_to.as_bytes()])
}

impl Shard {
    /// Follows any change of a store or of the rules, and says whether a version is owed. One that leaves a
    /// saved path for another that is not stays owed under the first.
    pub(super) fn owe_store(&mut self, top: DirId, whole: &Generation) -> bool {
        let (pipeline, record) = (&self.rules.pipeline, &self.stores.records[&top]);
        if let (State::Committed(_), Some(dir)) = (&whole.state, self.dirs.get(&top))
            && let Some(save_to) = pipeline.store_saved_to(&dir.info.path)
        {
            match record.saved == copy_key(record.version, &dir.info.path, save_to) {
                true => self.stores.owed.remove(&top),
                false => self.stores.owed.insert(top, dir.info.path.clone()),
            };
        }
        if self.stores.owed.get(&top).is_some_and(|it| pipeline.store_saved_to(it).is_none()) {
            self.stores.owed.remove(&top);
        }
        self.stores.owed.contains_key(&top)
    }

    pub(super) fn note_saved(&mut self, top: DirId, version: u64, path: &Name, save_to: &str) {
        let is_asked = self.stores.owed.get(&top) == Some(path)
            && self.rules.pipeline.store_saved_to(path) == Some(save_to);
        if let Some(record) = self.record(top).ok().filter(|it| is_asked && it.version == version) {
            record.saved = copy_key(version, path, save_to);
            self.stores.owed.remove(&top);
            // One that had the path before could no longer be saved there, should its files come back.
            self.strike_off_lost(|at, its| at == path && its < version);
        }
    }

    pub(in crate::shard) fn store_debts(&self) -> impl Iterator<Item = StoreDebt<'_>> {
        self.stores.owed.iter().map(|(top, path)| StoreDebt {
            path,
            is_lost: self.lacks_a_file(*top),
            is_deleted: self.stores.nameless.contains(top),
        })
    }

    /// For `weir status`: the owed versions that have lost a file which no name stands for any more.
    pub(in crate::shard) fn lost_stores(&self) -> Vec<Name> {
        let lost = self.stores.owed.iter().filter_map(|(top, path)| {
            let last = self.stores.records.get(top)?.last.as_ref()?;
            last.files().find(|id| !self.index.lost.contains(id) && self.is_gone(*id))?;
            let suffix = self.stores.nameless.contains(top).then(|| suffix(last.whole.id));
            Some(Name::from(&[&path[..], suffix.unwrap_or_default().as_bytes()].concat()[..]))
        });
        lost.collect()
    }

    /// Strikes off the removed stores at or below `path` that have lost a file, and counts them.
    pub(in crate::shard) fn give_up_stores(&mut self, path: &Name) -> u64 {
        self.strike_off_lost(|at, _| at.is_within(path))
    }

    /// `is_meant` is given each one's path and version.
    fn strike_off_lost(&mut self, is_meant: impl Fn(&Name, u64) -> bool) -> u64 {
        let is_it = |top: &&DirId| {
            let owed = self.stores.owed.get(top).zip(self.stores.records.get(top));
            owed.is_some_and(|(path, it)| is_meant(path, it.version)) && self.lacks_a_file(**top)
        };
        let tops = Vec::from_iter(self.stores.nameless.iter().filter(is_it).copied());
        tops.iter().for_each(|top| drop(self.stores.owed.remove(top)));
        self.stores.touched.extend(&tops);
        tops.len() as u64
    }

    fn lacks_a_file(&self, top: DirId) -> bool {
        self.stores.records.get(&top).is_some_and(|record| match &record.last {
            Some(last) => last.files().any(|id| self.is_gone(id)),
            None => record.unsound.lost > 0,
        })
    }

    fn is_gone(&self, file: GenId) -> bool {
        self.generation(file).is_none_or(|it| it.is_lost())
    }

    pub(in crate::shard) fn owed_stores(&self, save_to: &str) -> Vec<OwedStore> {
        let is_due = |(top, path): &(&DirId, &Name)| {
            self.rules.pipeline.store_saved_to(path) == Some(save_to) && !self.lacks_a_file(**top)
        };
        let owed = self.stores.owed.iter().filter(is_due).filter_map(|(&top, path)| {
            let record = self.stores.records.get(&top)?;
            let whole = record.last.as_ref().map(|it| it.whole.clone()).or(self.stand_in(top))?;
            let is_in_place = self.dirs.get(&top).is_some_and(|it| it.info.path == *path);
            let (version, path) = (record.version, path.clone());
            Some(OwedStore { top, version, path, is_in_place, mark: whole.rare.incomplete.clone() })
        });
        let mut owed = Vec::from_iter(owed);
        // So no store is listed without those that were at its path before it.
        owed.sort_by_key(|it| (it.is_in_place, it.version));
        owed.truncate(MOST_STORES);
        owed
    }

    /// See [`SavingQuery::Store`](crate::SavingQuery::Store).
    pub(in crate::shard) fn store_pages(
        &self,
        top: DirId,
        version: u64,
        (first, mut after): (usize, Option<Name>),
    ) -> Result<Vec<StorePage>, Refusal> {
        let mut room = StorePage::MOST_NAMES;
        let is_committed =
            || self.stand_in(top).is_some_and(|it| matches!(it.state, State::Committed(_)));
        let record = self.stores.records.get(&top).filter(|it| it.last.is_some() || is_committed());
        let record = record.filter(|it| it.version == version).ok_or(Refusal::Changed)?;
        let folders =
            record.last.as_ref().map_or_else(|| self.folders_of(top), |it| it.folders.clone());
        let (mut folders, mut pages) =
            (VecDeque::from_iter(folders.into_iter().skip(first)), Vec::new());
        while let Some((dir, folder, all)) = folders.pop_front().filter(|_| room > 0) {
            let after = after.take();
            let rest = all.iter().skip_while(|(name, _)| Some(name) <= after.as_ref());
            let mut entries = Vec::from_iter(rest.take(room));
            for (_, entry) in &mut entries {
                if let Kind::File(file) = &mut entry.kind
                    && let Some(now) = self.generation(file.current.id)
                {
                    file.current = now;
                }
            }
            room -= entries.len();
            pages.push(StorePage { dir, folder, entries });
        }
        Ok(pages)
    }
}
