//! What a task's earlier attempts have left, and what they took away that no restore can put back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use weir_proto::shard_types::{LeftoverOp, LeftoverPage, LeftoverQuery, Taken};

use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{Attempt, DirId, Entry, Kind, Name, Refusal};
use weir_proto::output::Output;

/// The most names, and the most directories, in one answer.
const PAGE: usize = 64;
/// Beyond this many attempts in a shard, the oldest is forgotten, and counts as having taken anything.
const MOST_TAKERS: usize = 4096;
/// What a name costs in an index, or a record without its path.
const RECORD_BYTES: usize = 128;

/// The names that have an [`Entry::left_by`], by [`Attempt::key`].
#[derive(Debug, Default, PartialEq)]
pub(super) struct Left(BTreeSet<(u64, DirId, Name)>);

impl Left {
    /// Follows the change of one name's entry.
    pub fn update(
        &mut self,
        (dir, name): (DirId, &Name),
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) {
        let of = |entry: Option<&Entry>| {
            entry.map(Entry::left_by).into_iter().flatten().map(|it| (it.key, dir, name.clone()))
        };
        of(old).for_each(|gone| _ = self.0.remove(&gone));
        self.0.extend(of(new));
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.len() * RECORD_BYTES
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Takers {
    /// By the attempt's key and number.
    taken: BTreeMap<(u64, u64), Vec<Taken>>,
    /// See [`LeftoverPage::forgotten`].
    forgotten: u64,
}

impl Takers {
    fn add(&mut self, by: Attempt, taken: Taken) {
        self.taken.entry((by.key, by.number)).or_default().push(taken);
        if self.taken.len() > MOST_TAKERS
            && let Some(&oldest) = self.taken.keys().min_by_key(|(_, number)| number)
        {
            self.taken.remove(&oldest);
            self.forgotten = self.forgotten.max(oldest.1);
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.taken.len() * 4 * RECORD_BYTES
    }
}

impl Shard {
    pub(super) fn apply_leftover(
        &mut self,
        op: LeftoverOp,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        match op {
            LeftoverOp::Take(by, taken) => self.takers.add(by, taken),
            LeftoverOp::Forget(Attempt { key, number, .. }) => {
                self.takers.taken.extract_if((key, 0)..=(key, number), |_, _| true).for_each(drop)
            }
            LeftoverOp::RemoveLink { dir, name, inode } => {
                let is_it = |it: Entry| {
                    it.inode == inode && matches!(it.kind, Kind::Symlink(_) | Kind::Pipe)
                };
                if !self.entry(dir, &name).is_ok_and(is_it) {
                    return Err(Refusal::Changed);
                }
                self.remove(dir, &name, true, output)
            }
            LeftoverOp::UndoFor { dir, name, failed, retry } => {
                self.undo(dir, name, failed, Some(retry), output)?
            }
            LeftoverOp::Spare { dir, name, by, is_by_writer } => {
                self.spare((dir, &name), by, is_by_writer, output)?
            }
            LeftoverOp::LetGo(ids) => ids.into_iter().for_each(|id| self.let_go(id, output)),
        }
        Ok(())
    }

    pub fn leftovers(&self, query: &LeftoverQuery) -> LeftoverPage {
        let (attempt, mut next) = (query.attempt, query.clone());
        let (dir, name) = query.after_name.clone().unwrap_or((DirId::ROOT, Name::default()));
        let names = self.index.left.0.range((Excluded((attempt.key, dir, name)), Unbounded));
        let names =
            names.take_while(|(key, ..)| *key == attempt.key).filter_map(|(_, dir, name)| {
                let info = Some(&self.dirs.get(dir)?.info).filter(|info| info.exists)?;
                let entry = self.entry(*dir, name).ok()?;
                let is_earlier = entry.left_by().iter().any(|it| it.precedes(attempt));
                is_earlier.then(|| (*dir, info.path.join(name), entry))
            });
        let names = Vec::from_iter(names.take(PAGE));
        let directories = self.dirs.range((query.after_dir.map_or(Unbounded, Excluded), Unbounded));
        let directories = directories.filter_map(|(&id, dir)| {
            let maker = dir.info.maker.filter(|it| it.precedes(attempt) && dir.info.exists)?;
            Some((id, dir.info.path.clone(), maker))
        });
        let directories = Vec::from_iter(directories.take(PAGE));
        let last_name = names.last().map(|(dir, path, _)| (*dir, path.split().1.into()));
        next.after_name = last_name.or(next.after_name);
        next.after_dir = directories.last().map(|(dir, ..)| *dir).or(next.after_dir);
        let taken = self.takers.taken.range((attempt.key, 0)..(attempt.key, attempt.number));
        let taken = taken.flat_map(|(&(_, by), all)| all.iter().map(move |it| (by, it.clone())));
        LeftoverPage {
            next: (names.len() == PAGE || directories.len() == PAGE).then_some(next),
            stores: match *query == LeftoverQuery::before(attempt) {
                true => self.stores_left_by(attempt),
                false => Vec::new(),
            },
            names,
            directories,
            taken: taken.collect(),
            forgotten: self.takers.forgotten,
            floors: self.following.floors(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Attempt, DirId, Name, Refusal, ShardId};
    use crate::{Incarnation, Meta, NodeId, Outcome, ShardOp, Symlink};

    fn attempt(key: u64, number: u64) -> Attempt {
        Attempt { key, number, step: 0 }
    }

    fn apply(shard: &mut Shard, version: u64, op: ShardOp) -> crate::Answer {
        let mut output = Output { version, ..Output::default() };
        shard.apply(Some(Incarnation::new(NodeId(0), 2)), op, &mut output)
    }

    fn link(name: &str, maker: Attempt) -> ShardOp {
        let link = Symlink { maker: Some(maker), .."x".into() };
        ShardOp::Symlink { dir: DirId::ROOT, name: name.into(), meta: Meta::default(), link }
    }

    #[test]
    fn the_pages_have_all_that_earlier_attempts_left_and_nothing_else() {
        let mut shard = Shard::new(ShardId(0));
        for nth in 1..=150 {
            for (prefix, maker) in
                [("a", attempt(7, 1)), ("b", attempt(7, 2)), ("c", attempt(8, 1))]
            {
                apply(&mut shard, nth, link(&format!("{prefix}{nth}"), maker)).unwrap();
            }
            let dir = DirId { serial: nth << 16, ..DirId::ROOT };
            let maker = Some(attempt(7, 1 + nth % 2));
            apply(
                &mut shard,
                nth,
                ShardOp::MakeDir { dir, path: "d".into(), made_at: 0, maker, is_held: false },
            )
            .unwrap();
        }
        let (mut names, mut directories) = (BTreeSet::new(), 0);
        let mut next = Some(LeftoverQuery::before(attempt(7, 2)));
        while let Some(page) = next.map(|query| shard.leftovers(&query)) {
            page.names.into_iter().for_each(|(_, path, _)| assert!(names.insert(path)));
            (directories, next) = (directories + page.directories.len(), page.next);
        }
        assert_eq!((names.len(), directories), (150, 75));
        assert!(names.iter().all(|path| path.starts_with(b"a")));
    }

    #[test]
    fn a_late_restore_leaves_a_newer_attempts_link_alone() {
        let (mut shard, dir, name) = (Shard::new(ShardId(0)), DirId::ROOT, Name::from("l"));
        let Ok(Outcome::Entry(old)) = apply(&mut shard, 1, link("l", attempt(7, 1))) else {
            panic!()
        };
        let remove = ShardOp::Leftover(LeftoverOp::RemoveLink { dir, name, inode: old.inode });
        assert_eq!(apply(&mut shard, 2, remove.clone()), Ok(Outcome::Done));
        apply(&mut shard, 3, link("l", attempt(7, 3))).unwrap();
        assert_eq!(apply(&mut shard, 4, remove), Err(Refusal::Changed));
    }

    #[test]
    fn what_was_taken_is_known_until_a_success_and_is_never_silently_forgotten() {
        let mut shard = Shard::new(ShardId(0));
        let take =
            |by| ShardOp::Leftover(LeftoverOp::Take(by, Taken { path: "f".into(), inode: None }));
        let seen = |shard: &Shard| {
            let page = shard.leftovers(&LeftoverQuery::before(attempt(7, 9)));
            (Vec::from_iter(page.taken.iter().map(|it| it.0)), page.forgotten)
        };
        for number in [1, 3, 9] {
            apply(&mut shard, 1, take(attempt(7, number))).unwrap();
        }
        assert_eq!(seen(&shard), (vec![1, 3], 0));
        apply(&mut shard, 1, ShardOp::Leftover(LeftoverOp::Forget(attempt(7, 2)))).unwrap();
        assert_eq!(seen(&shard), (vec![3], 0));
        for number in 1..MOST_TAKERS as u64 {
            apply(&mut shard, 1, take(attempt(8, 100 + number))).unwrap();
        }
        assert_eq!(seen(&shard), (vec![], 3));
    }
}
