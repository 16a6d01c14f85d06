//! Which of this node's views are known to be new enough for a task, and how it came to each.
//!
//! A view trails the log, and each does so by itself. A task must see all that happened before it
//! started, before it took a lock, and before any rename of which it has seen one end.

use std::collections::{HashMap, HashSet};
use std::iter::successors;
use std::sync::atomic::AtomicBool;

use parking_lot::{Mutex, MutexGuard};
use weir_core::{DirId, Entry, Kind, Name};
use weir_node::awaiting::Place;

use crate::files::shelved::Shelf;

const DIRECTORIES_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Views {
    /// Many processes may hide behind the task, so that every look is a first one.
    is_forgetful: bool,
    /// One of its programs takes answers from the board, and so does not always look.
    pub uses_board: AtomicBool,
    /// What is on it comes from these views, and goes when they are forgotten.
    pub shelf: Shelf,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    round: Round,
    synced: HashSet<DirId>,
    /// The last [`weir_core::DirInfo::crossed_at`] that it has seen of each.
    crossings: HashMap<DirId, u64>,
    /// The path by which it last came to each. One that it stands in may have been moved since.
    ways: HashMap<DirId, Name>,
    /// How many of those were kept when the rest were last dropped.
    held_ways: usize,
    by_inode: HashMap<u64, DirId>,
    parents: HashMap<DirId, DirId>,
    /// Those of the ways that it has listed whole, or has moved itself.
    taken: HashSet<DirId>,
}

/// Counts the times that all was forgotten. What began before that counts for nothing.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Round(u64);

impl Views {
    pub fn new(remembers: bool, shelf: Shelf) -> Self {
        Self { is_forgetful: !remembers, shelf, ..Self::default() }
    }

    /// If `dir` must be brought up to date, what to give [`Views::note_synced`] afterwards.
    pub fn needs_sync(&self, dir: DirId) -> Option<Round> {
        let known = self.known.lock();
        (!known.synced.contains(&dir)).then_some(known.round)
    }

    /// Its next look at `dir` is a first one again.
    pub fn doubt(&self, dir: DirId) {
        self.known.lock().synced.remove(&dir);
    }

    pub fn round(&self) -> Round {
        self.known.lock().round
    }

    pub fn note_synced(&self, dir: DirId, round: Round) {
        let mut known = self.known.lock();
        if known.synced.len() == DIRECTORIES_REMEMBERED {
            known.synced.clear();
        }
        if known.round == round && !self.is_forgetful {
            known.synced.insert(dir);
        }
    }

    /// Notes a lookup that has found `entry`. A moved directory keeps its old way while the task `holds` it or
    /// one below it, since a relative path may still mean the old place.
    pub fn came_by(&self, place: &Place, entry: &Entry, holds: impl Fn() -> Vec<DirId>) {
        let mut known = self.known.lock();
        if known.ways.len() >= known.held_ways + DIRECTORIES_REMEMBERED {
            // It can come to any other only by a lookup.
            let (mut pending, mut kept) =
                (MutexGuard::unlocked(&mut known, &holds), HashSet::new());
            pending.push(place.dir);
            while let Some(dir) = pending.pop() {
                if kept.insert(dir) {
                    pending.extend(known.parents.get(&dir));
                }
            }
            known.ways.retain(|dir, _| kept.contains(dir));
            known.by_inode.retain(|_, dir| kept.contains(dir));
            known.parents.retain(|dir, _| kept.contains(dir));
            known.taken.retain(|dir| kept.contains(dir));
            known.held_ways = known.ways.len();
        }
        let way = known.ways.entry(place.dir).or_insert_with(|| place.path.split().0.into());
        let Kind::Dir(child) = entry.kind else { return };
        let way = way.join(&place.name);
        known.by_inode.insert(entry.inode, child);
        known.parents.insert(child, place.dir);
        if known.ways.get(&child).is_some_and(|old| *old != way) {
            let held = MutexGuard::unlocked(&mut known, holds);
            // What is remembered from before several renames may lead in a circle.
            let upwards = |dir| successors(dir, |it| known.parents.get(*it)).take(known.ways.len());
            if held.iter().flat_map(|it| upwards(Some(it))).any(|it| *it == child) {
                return;
            }
        }
        known.ways.insert(child, way);
    }

    pub fn dir_with(&self, inode: u64) -> Option<DirId> {
        self.known.lock().by_inode.get(&inode).copied()
    }

    pub fn way_to(&self, dir: DirId) -> Option<Name> {
        self.known.lock().ways.get(&dir).cloned()
    }

    /// The task has what it came to `dir` for, whatever takes that path later.
    pub fn note_taken(&self, dir: DirId) {
        let mut known = self.known.lock();
        if known.ways.contains_key(&dir) {
            known.taken.insert(dir);
        }
    }

    /// Its way to `dir`, if that is no longer the directory's `path`, and it has taken neither that nor one above.
    pub fn lost_way(&self, dir: DirId, path: &[u8]) -> Option<Name> {
        let known = self.known.lock();
        let way = known.ways.get(&dir).filter(|way| way[..] != *path)?;
        let upwards = successors(Some(&dir), |it| known.parents.get(*it));
        let is_taken = upwards.take(way.ancestors().count()).any(|it| known.taken.contains(it));
        (!is_taken).then(|| way.clone())
    }

    /// Its next look at any directory is a first one again.
    pub fn forget(&self) {
        self.known.lock().forget();
        self.shelf.lock().end();
    }

    /// Notes a look at `dir`. True if that may have shown one end of a rename, so that the next
    /// look at any other directory is a first one again.
    pub fn saw(&self, dir: DirId, crossed_at: u64) -> bool {
        if crossed_at == 0 {
            return false;
        }
        let mut known = self.known.lock();
        if known.crossings.len() == DIRECTORIES_REMEMBERED {
            known.crossings.clear();
        }
        let is_news = known.crossings.insert(dir, crossed_at) != Some(crossed_at);
        if is_news {
            let own = known.synced.take(&dir);
            known.forget();
            known.synced.extend(own);
            self.shelf.lock().end();
        }
        is_news
    }
}

impl Known {
    fn forget(&mut self) {
        self.round.0 += 1;
        self.synced.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_way_to_a_held_directory_outlasts_any_number_of_others() {
        let (views, id) = (Views::default(), |nth: u64| DirId { serial: nth << 16, ..DirId::ROOT });
        for nth in 1..DIRECTORIES_REMEMBERED as u64 + 9 {
            let name = Name::from(&*nth.to_string());
            let entry = Entry {
                inode: nth,
                version: 0,
                meta: Default::default(),
                kind: Kind::Dir(id(nth)),
                maker: None,
                store: None,
            };
            views.came_by(&Place { dir: DirId::ROOT, path: name.clone(), name }, &entry, || {
                vec![id(1)]
            });
        }
        assert_eq!([1, 2].map(|nth| views.way_to(id(nth))), [Some("1".into()), None]);
    }
}
