//! What is done to all of a store's folders at once.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use weir_proto::shard_types::Unsound;

use itertools::Itertools;

use crate::shard::{Shard, freeing};
use crate::{DirId, Entry, GenId, Generation, Incarnation, Kind, Mark, Name, State};
use weir_proto::output::Output;

/// How many of the nodes that hold a store's files its stand-in lists.
const MOST_HOLDERS: usize = 2;

#[derive(Default)]
pub(super) struct Survey {
    pub bytes: u64,
    /// Those with the most bytes, or none if a file is lost.
    pub holders: Vec<Incarnation>,
    pub mark: Option<Mark>,
}

impl Shard {
    /// `top` and the folders below it, with their paths from there, parents first.
    pub(super) fn tree(&self, top: DirId) -> Vec<(DirId, Name)> {
        let (mut all, mut next) = (vec![(top, Name::default())], 0);
        while let Some((dir, path)) = all.get(next).cloned() {
            let entries = self.entries(dir);
            all.extend(entries.whole().iter().filter_map(|(name, entry)| match entry.kind {
                Kind::Dir(child) => Some((child, path.join(&name))),
                _ => None,
            }));
            next += 1;
        }
        all
    }

    pub(super) fn survey(&self, top: DirId, id: GenId) -> Survey {
        let (mut survey, mut held, mut is_lost) = (Survey::default(), BTreeMap::new(), false);
        for (dir, _) in self.tree(top) {
            let Ok(dir) = self.dir(dir) else { continue };
            for (name, entry) in dir.entries.whole().iter() {
                let Some(file) = entry.member() else { continue };
                let bytes = file.state.sum().map_or(0, |sum| sum.bytes);
                survey.bytes = survey.bytes.saturating_add(bytes);
                is_lost |= file.is_lost();
                for &holder in &file.holders {
                    *held.entry(holder).or_insert(0u128) += u128::from(bytes) + 1;
                }
                let mark = file.mark(&dir.info.path.join(&name));
                mark.inspect(|mark| _ = Mark::add(&mut survey.mark, mark));
            }
        }
        let best = held.into_iter().sorted_by_key(|&(_, bytes)| Reverse(bytes)).map(|it| it.0);
        // A store with no file on a node must not pass for lost.
        let holders = best.take(MOST_HOLDERS).pad_using(1, |_| id.home);
        Survey { holders: holders.filter(|_| !is_lost).collect(), ..survey }
    }

    /// For a store's stand-in, its largest file, which is the likeliest to be on a disk. While a version grows, that
    /// is one of the last. Any other id stays.
    pub fn sample(&self, id: GenId) -> GenId {
        let Some((_, _, Entry { kind: Kind::Dir(top), .. })) = self.place(id) else { return id };
        let last = self.stores.records.get(&top).and_then(|it| it.last.as_ref());
        let folders = last.map_or_else(|| self.folders_of(top), |it| it.folders.clone());
        let size =
            |entry: Entry| entry.member().and_then(|it| Some((it.state.sum()?.bytes, it.id)));
        let entries = folders.iter().flat_map(|(.., entries)| entries.whole().values());
        entries.filter_map(size).max().map_or(id, |(_, file)| file)
    }

    /// A writer may begin a version of a freed store, but must leave none of its names as they are.
    pub(super) fn has_freed_file(&self, top: DirId) -> bool {
        let is_freed =
            |entry: Entry| entry.member().is_some_and(|it| matches!(it.state, State::Freed(_)));
        self.folders_of(top).iter().flat_map(|(.., entries)| entries.whole().values()).any(is_freed)
    }

    /// Panics unless each store's record agrees with its tree.
    pub(in crate::shard) fn check_stores(&self) {
        for (&top, record) in &self.stores.records {
            let Some(whole) = self.stand_in(top) else {
                assert!(self.stores.nameless.contains(&top), "a store's record has outlasted it");
                continue;
            };
            let mut unsound = Unsound::default();
            for (dir, _, entries) in self.folders_of(top) {
                entries.iter().for_each(|(_, entry)| unsound.count(Some(&entry), 1));
                let Some(part) = self.dirs.get(&dir).map(|it| it.info.store()) else { continue };
                let is_current = |version| whole.state.sum().is_none() || version == record.version;
                assert!(part.is_some_and(|it| it.top == top && is_current(it.version)), "{part:?}");
            }
            assert_eq!(unsound, record.unsound, "a store's counts have drifted");
            let is_open = unsound.growing + unsound.failed > 0 || record.last.is_some();
            assert!(whole.state.sum().is_none() || !is_open, "half a store has committed");
        }
        assert!(
            self.stores.held.iter().all(|&id| self.places.contains(id)),
            "a version has a hole"
        );
    }

    /// Gives each name in a folder what `change` makes of its entry, and publishes them all at once.
    pub(super) fn rewrite_folder(
        &mut self,
        dir: DirId,
        output: &mut Output,
        change: impl Fn(Entry, &mut Output) -> Option<Entry>,
    ) {
        let first_change = output.changes.len();
        for (name, entry) in self.entries(dir).iter() {
            let changed = change(entry, output);
            self.replace(dir, &name, changed, output);
            output.changes.truncate(first_change);
        }
        self.publish_whole(dir, first_change, output);
    }

    /// Its names stay, as a freed file's does.
    pub(super) fn free_tree(&mut self, top: DirId, whole: &mut Generation, output: &mut Output) {
        let State::Committed(sum) = whole.state else { return };
        for (dir, _) in self.tree(top) {
            self.rewrite_folder(dir, output, |mut entry, output| {
                if let Kind::File(file) = &mut entry.kind {
                    freeing::free(&mut file.current, output);
                }
                Some(entry)
            });
        }
        (whole.state, whole.holders, whole.read_by) = (State::Freed(sum), Vec::new(), Vec::new());
    }
}
