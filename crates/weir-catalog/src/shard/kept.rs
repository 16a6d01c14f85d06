//! The committed generations that are kept behind one that has not committed, and going back to them.
//!
//! A rewrite keeps the version that it replaces. A rename keeps the versions at both of its ends: the
//! target's is what a retry sees under the name, and the source's is *brought* along. All go with the
//! next commit under that name, or with the name.

use super::Shard;
use crate::{
    Answer, Attempt, Dates, DirId, Entry, File, Former, GenId, Generation, Kind, Name, Refusal,
    State,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

#[derive(Default)]
pub(super) struct Kept {
    pub previous: Option<Box<Generation>>,
    brought: Vec<Generation>,
    /// See [`SpecialCases::behind`](crate::SpecialCases::behind).
    pub unfinished: Vec<Generation>,
    replaces_freed: bool,
    replaces_removed: bool,
}

impl Kept {
    pub fn behind(self, mut current: Generation) -> File {
        let Self { previous, brought, unfinished, replaces_freed, replaces_removed } = self;
        let replaces_removed = replaces_removed || current.dates.replaces_removed;
        let dates = Dates { replaces_freed, replaces_removed, ..current.dates };
        if (&current.rare.brought, &current.rare.behind) != (&brought, &unfinished) {
            (current.rare.brought, current.rare.behind) = (brought, unfinished);
        }
        File { current: Generation { dates, ..current }, previous }
    }
}

impl Shard {
    /// Before edition 2, a rename kept one generation, and none kept its attributes.
    pub(super) fn keeps_all(&self) -> bool {
        self.following.is(Since::RenameKeepsAll)
    }

    /// What is to be kept of the entry at `name`, which an unfinished generation is to succeed.
    pub(super) fn kept_of(&self, dir: DirId, name: &Name, entry: &Entry) -> Kept {
        let Some(File { mut current, previous }) = entry.file().cloned() else {
            return Kept::default();
        };
        let brought = std::mem::take(&mut current.rare.brought);
        if !matches!(current.state, State::Committed(_)) {
            let replaces_freed = current.dates.replaces_freed
                || matches!(current.state, State::Freed(_))
                    && self.following.is(Since::RewritesRecallFreeing);
            let mut unfinished = std::mem::take(&mut current.rare.behind);
            unfinished.retain(|it| it.state == State::Growing || it.is_nobodys());
            let replaces_removed = current.dates.replaces_removed;
            return Kept { previous, brought, unfinished, replaces_freed, replaces_removed };
        }
        let place = self.dir(dir).is_ok_and(|dir| dir.info.exists).then(|| (dir, name.clone()));
        current.rare.former = self.keeps_all().then(|| Box::new(Former::at(place, entry.meta)));
        Kept { previous: Some(Box::new(current)), brought, ..Kept::default() }
    }

    /// What is kept after a rename of `source` over `target`.
    pub(super) fn keep_both(&self, source: Kept, target: Kept, output: &mut Output) -> Kept {
        let mut brought = Vec::from_iter(source.previous.map(|previous| *previous));
        brought.extend(source.brought);
        if brought.is_empty() {
            // Otherwise these are overwritten by a file that is as safe, and a loop of renames
            // would pile them up.
            brought = target.brought;
        }
        // None of them has met the rule whose `save_to` would publish it. Before edition 4, the first was
        // saved all the same if the name was free.
        let has_previous = target.previous.is_some() && self.following.is(Since::RenameKeepsTarget);
        let owed = usize::from(!self.following.is(Since::BroughtIsNotSaved) && !has_previous);
        brought.iter_mut().skip(owed).for_each(|generation| generation.saved = true);
        let mut previous = target.previous.filter(|_| self.following.is(Since::RenameKeepsTarget));
        if previous.is_none() && !brought.is_empty() {
            previous = Some(Box::new(brought.remove(0)));
        }
        if !self.keeps_all() {
            brought.drain(..).for_each(|source| output.release(&source));
        }
        Kept {
            previous,
            brought,
            unfinished: target.unfinished,
            replaces_freed: source.replaces_freed || target.replaces_freed,
            replaces_removed: source.replaces_removed || target.replaces_removed,
        }
    }

    /// Puts the previous generation back in place of a failed one. A renamed file goes back to the
    /// name that it came from, if that is free, and is otherwise kept on.
    pub(super) fn restore(
        &mut self,
        dir: DirId,
        name: Name,
        retry: Option<Attempt>,
        output: &mut Output,
    ) -> Answer {
        let failed = self.entry(dir, &name)?;
        let current = &failed.file().ok_or(Refusal::IsDir)?.current;
        if !matches!(current.state, State::Failed(_)) {
            return Err(Refusal::Invalid("it has not failed".into()));
        }
        check_settled(current)?;
        check_repeatable(current)?;
        let mut brought = current.rare.brought.clone();
        let former = failed.file().and_then(|it| it.previous.as_ref()?.rare.former.clone());
        let ways_back = former.iter().chain(brought.first().and_then(|it| it.rare.former.as_ref()));
        for (dir, name) in ways_back.filter_map(|former| former.place.as_ref()) {
            self.check_known(*dir, name, None)?;
        }
        let mut entry = (failed.rolled_back())
            .ok_or_else(|| Refusal::Invalid("it has no earlier generation".into()))?;
        if let Kind::File(File { current, .. }) = &mut entry.kind {
            current.rare.restored_for = retry.map(Box::new);
            // It may be a draft that was moved here, and that has never met this name's rule.
            if self.following.is(Since::RestoredVersionsFreeNothing) {
                current.made_from = Vec::new();
                current.dates.written_at = current.dates.written_at.min(1);
            }
        }
        if let Some(former) =
            former.filter(|it| it.was_changed && it.place != Some((dir, name.clone())))
        {
            let (from_dir, from) = self.way_back(&former).ok_or_else(|| {
                let why = "its earlier version had another name, and cannot get that back";
                Refusal::Invalid(format!("{why}; `weir salvage` without --restore copies it"))
            })?;
            if let Kind::File(File { current, .. }) = &mut entry.kind {
                (current.saved, current.rare.brought) = (false, brought);
            }
            self.take_failed(dir, &name, None, output)?;
            self.note_crossing(dir, from_dir, output);
            return self.enter(from_dir, &from, entry, output);
        }
        let origin = brought.first().and_then(|source| self.way_back(source.rare.former.as_ref()?));
        let source = origin.is_some().then(|| brought.remove(0));
        if let Kind::File(File { current, .. }) = &mut entry.kind {
            (current.saved, current.rare.brought) = (false, brought);
        }
        let Some(((from_dir, from), source)) = origin.zip(source) else {
            return self.enter(dir, &name, entry, output);
        };
        let old = self.take_failed(dir, &name, Some(entry), output)?;
        let meta = source.rare.former.as_ref().map_or(old.meta, |former| former.meta);
        let mut current = Generation { saved: false, ..source };
        current.rare.former = None;
        let (inode, kind) = (self.new_inode(output), Kind::File(File { current, previous: None }));
        self.put(
            from_dir,
            &from,
            Some(Entry { inode, version: 0, maker: None, store: None, meta, kind }),
            output,
        );
        self.note_crossing(dir, from_dir, output);
        self.entry(dir, &name).map(crate::Outcome::Entry)
    }

    /// As `replace`, which would release the committed generations that are only moving.
    fn take_failed(
        &mut self,
        dir: DirId,
        name: &Name,
        entry: Option<Entry>,
        output: &mut Output,
    ) -> Result<Entry, Refusal> {
        let old = self.put(dir, name, entry, output).ok_or(Refusal::Leaving)?;
        old.generations().filter(|it| it.state.sum().is_none()).for_each(|it| output.release(it));
        Ok(old)
    }

    fn way_back(&self, former: &Former) -> Option<(DirId, Name)> {
        let (dir, name) = former.place.clone()?;
        matches!(self.vacancy(dir, &name, true), Ok(None)).then_some((dir, name))
    }

    pub(super) fn undo(
        &mut self,
        dir: DirId,
        name: Name,
        failed: GenId,
        retry: Option<Attempt>,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let entry = self.entry(dir, &name).map_err(|_| Refusal::Changed)?;
        let file = entry.file().filter(|file| file.current.id == failed).ok_or(Refusal::Changed)?;
        check_settled(&file.current)?;
        match (&file.current.state, &file.previous) {
            (State::Failed(_), Some(_)) => self.restore(dir, name, retry, output).map(drop),
            (State::Failed(_), None) => self.unlink((dir, name), None, false, output).map(drop),
            _ => Err(Refusal::Changed),
        }
    }
}

/// What came before `failed` is not known while something grows behind it.
fn check_settled(failed: &Generation) -> Result<(), Refusal> {
    failed.growing_behind().map_or(Ok(()), |growing| Err(Refusal::Busy { home: growing.home }))
}

/// Only its removal may take the bytes of a failed file that nothing could make again.
pub(super) fn check_repeatable(file: &Generation) -> Result<(), Refusal> {
    if matches!(file.state, State::Failed(_)) && file.author == Some(crate::Author::Unrepeatable) {
        let why = "it has failed, and holds what tasks printed whose inputs have been freed; \
            keep that with `weir accept`, or copy it with `weir salvage --partial` and remove it";
        return Err(Refusal::Invalid(why.into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Create, Failure, Incarnation, NodeId, Over, ShardId, ShardOp};
    use crate::{DirId, GenId, Name, Refusal};

    const HOME: Incarnation = Incarnation::new(NodeId(0), 2);

    #[test]
    fn undoing_a_failure_leaves_its_successor_alone() {
        let mut shard = Shard::new(ShardId(0));
        let mut apply = |op| shard.apply(Some(HOME), op, &mut Output::default()).map(drop);
        let [first, second] = [1, 2].map(|nth| GenId { home: HOME, serial: nth << 16 });
        let (dir, name) = (DirId::ROOT, Name::from("f"));
        for generation in [first, second] {
            let create = Create::new(dir, name.clone(), generation, Over::Anything);
            apply(ShardOp::Create(create)).unwrap();
            let failure = Failure { cause: "killed".into(), at_ns: 0, safe_bytes: 0 };
            apply(ShardOp::Fail { generation, failure, second: None, third: None }).unwrap();
        }
        let undo = |failed| ShardOp::Undo { dir, name: name.clone(), failed };
        assert_eq!(apply(undo(first)), Err(Refusal::Changed));
        assert_eq!(apply(undo(second)), Ok(()));
        assert_eq!(shard.entry(dir, &name), Err(Refusal::NotFound));
    }
}
