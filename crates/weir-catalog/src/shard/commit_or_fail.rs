//! The one decision about a growing file: it commits, or it fails.

use std::sync::Arc;

use itertools::Itertools;

use super::Shard;
use crate::{
    Attempt, Author, Copies, DirId, Entry, Failure, File, GenId, Generation, Incarnation, Kind,
    MadeFrom, Name, Refusal, Seconds, State, Sum,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

/// To the retries of any more, a failed file stays failed until one of these has written it again.
const MOST_JOINERS: usize = 64;

/// The nodes that have confirmed a commit's bytes.
pub(super) enum Holders {
    /// This node asks for it, and can find others.
    Asked(Incarnation, Seconds),
    /// Its home was lost after its attempt's success. Repair makes up for the holders that are retired.
    /// If all are, as after `weir down`, it is lost until they bring it back on their disks.
    Sealed(Seconds),
}

impl Shard {
    fn list_holders(&self, holders: Holders, of: &mut Generation) -> Result<(), Refusal> {
        let home = of.id.home;
        let is_member = |it: Incarnation| it.node() != home.node() && !self.is_retired(it);
        let (Holders::Asked(_, seconds) | Holders::Sealed(seconds)) = holders;
        let Seconds { second, third } = seconds;
        if third.is_some() {
            of.raise_copies(Copies::Three);
        }
        let third = third.filter(|third| third.node() != second.node());
        let others = Seconds { second, third }.iter().filter(|&it| is_member(it));
        of.holders = [home].into_iter().chain(others).collect();
        match holders {
            Holders::Sealed(_) if of.holders != [home] => Ok(()),
            Holders::Sealed(_) if self.following.is(Since::SealedOutputsCommit) => Ok(()),
            _ if !is_member(second) => Err(Refusal::SecondRetired),
            _ if of.lacks_holders() => Err(Refusal::ThirdNeeded),
            _ => Ok(()),
        }
    }

    pub(super) fn commit(
        &mut self,
        id: GenId,
        sum: Sum,
        holders: Holders,
        mtime_ns: Option<i64>,
        made_from: Vec<MadeFrom>,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let (dir, name, mut entry) = self.place(id).ok_or(Refusal::NotFound)?;
        let sender = if let Holders::Asked(sender, _) = holders { sender } else { id.home };
        let mut committed = growing(sender, entry.record(id))?.clone();
        let declared = committed.shape.declared_bytes;
        let is_sealed = matches!(holders, Holders::Sealed(_));
        self.list_holders(holders, &mut committed)?;
        let is_safe = is_sealed || committed.holders.len() >= 2;
        assert!(is_safe || !output.checks_invariants, "{committed:?} commits on one node");
        if let Some(declared) = declared.filter(|&declared| declared != sum.bytes) {
            return Err(Refusal::Invalid(format!(
                "it has {} bytes, and its rule declares {declared}",
                sum.bytes
            )));
        }
        committed.state = State::Committed(sum);
        (committed.dates.replaces_freed, committed.dates.replaces_removed) = (false, false);
        committed.dates.follows_ns = self.followed_ns(&entry);
        if !made_from.is_empty() {
            committed.made_from.extend(made_from);
            committed.made_from.sort_unstable();
            committed.made_from.dedup();
        }
        if let Some(rare) = committed.rare.if_any_mut() {
            (rare.start_bytes, rare.brought, rare.behind, rare.has_moved) = Default::default();
            if !matches!(committed.author, Some(Author::Remains(_))) {
                rare.joiners = Vec::new();
            }
        }
        committed.author.take_if(|author| *author == Author::Unrepeatable);
        if let Some(Author::Task(task)) = committed.author {
            committed.author = None;
            committed.signature =
                (self.following.is(Since::CommitsAreSigned)).then(|| task.signature());
        }
        if entry.file().is_some_and(|file| file.current.id != id) {
            self.commit_behind((dir, name), entry, committed, mtime_ns, output);
            return Ok(());
        }
        if let Some(mtime_ns) = mtime_ns {
            entry.meta.mtime_ns = mtime_ns;
            entry.meta.ctime_ns = entry.meta.ctime_ns.max(mtime_ns);
        }
        if let Kind::File(file) = &mut entry.kind {
            *file = File { current: committed, previous: None };
            if let Some(Author::Remains(failed)) = file.current.author {
                return self.accept((dir, name), file.clone(), failed, output);
            }
        }
        self.replace(dir, &name, Some(entry), output);
        Ok(())
    }

    /// Moves `remains` from the name under which it grew to that of the generation that it is left
    /// of. Until now that has kept its bytes.
    fn accept(
        &mut self,
        from: (DirId, Name),
        mut remains: File,
        failed: GenId,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let (dir, name, entry) = self.place(failed).ok_or(Refusal::Changed)?;
        if self.following.is(Since::VersionsBehindAreKept) {
            if entry.keeps_other_versions() || entry.file().is_none_or(|it| it.current.id != failed)
            {
                return Err(Refusal::Changed);
            }
            remains.current.rare.predates_keep =
                entry.generations().any(|it| it.rare.predates_keep);
        }
        remains.current.rare.outdated =
            entry.generations().flat_map(|it| it.rare.outdated.clone()).collect();
        remains.current.rare.incomplete =
            entry.record(failed).and_then(|it| it.rare.incomplete.clone());
        self.put(from.0, &from.1, None, output);
        self.replace(dir, &name, Some(Entry { kind: Kind::File(remains), ..entry }), output);
        Ok(())
    }

    pub(super) fn fail(
        &mut self,
        home: Incarnation,
        id: GenId,
        failure: Failure,
        others: [Option<Incarnation>; 2],
        output: &mut Output,
    ) -> Result<(), Refusal> {
        growing(home, self.generation(id).as_ref())?;
        let others = others.into_iter().flatten().filter(|&other| !self.is_retired(other));
        let holders = [home].into_iter().chain(others).unique().collect();
        self.edit(id, output, |generation| {
            generation.state = State::Failed(Arc::new(failure));
            generation.holders = holders;
        });
        Ok(())
    }

    pub(super) fn share(&mut self, id: GenId, output: &mut Output) {
        self.edit(id, output, |generation| {
            generation.author.take_if(|author| matches!(author, crate::Author::Task(_)));
        });
    }

    pub(super) fn make_unrepeatable(
        &mut self,
        id: GenId,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        self.generation(id).filter(|it| it.state == State::Growing).ok_or(Refusal::Changed)?;
        self.edit(id, output, |generation| generation.author = Some(Author::Unrepeatable));
        Ok(())
    }

    pub(super) fn join(&mut self, id: GenId, joiner: Attempt, output: &mut Output) {
        self.edit(id, output, |Generation { state, rare, .. }| {
            let joiners = &mut rare.joiners;
            if state.sum().is_none() && joiners.len() < MOST_JOINERS && !joiners.contains(&joiner) {
                joiners.push(joiner);
            }
        });
    }

    pub(super) fn reached(
        &mut self,
        id: GenId,
        safe_bytes: u64,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if self.generation(id).is_some_and(|generation| generation.state == State::Growing) {
            return Err(Refusal::Busy { home: id.home });
        }
        self.edit(id, output, |generation| {
            if let State::Failed(failure) = &mut generation.state {
                Arc::make_mut(failure).safe_bytes = failure.safe_bytes.max(safe_bytes);
            }
        });
        Ok(())
    }
}

/// A generation whose fate `sender` may still decide.
fn growing(sender: Incarnation, generation: Option<&Generation>) -> Result<&Generation, Refusal> {
    let generation = generation.ok_or(Refusal::NotFound)?;
    match &generation.state {
        State::Growing if generation.id.home == sender => Ok(generation),
        State::Growing => Err(Refusal::Retired),
        State::Failed(failure) => Err(Refusal::AlreadyFailed(failure.clone())),
        State::Committed(_) | State::Freed(_) => Err(Refusal::Changed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, Shape, ShardId};

    #[test]
    fn a_lost_homes_sealed_output_commits_with_either_other_holder_and_no_other_commit_does() {
        let [home, second, third] = [0, 1, 2].map(|node| Incarnation::new(NodeId(node), 2));
        let listed = |holders, retired: &[Incarnation]| {
            let mut shard = Shard::new(ShardId(0));
            let floor = |it: &Incarnation| (it.node(), ("".into(), Incarnation::new(it.node(), 3)));
            shard.following.floors = retired.iter().map(floor).collect();
            let shape = Shape { copies: Copies::Three, ..Shape::default() };
            let mut file = Generation::growing(GenId { home, serial: 1 << 16 }, shape, None);
            shard.list_holders(holders, &mut file).map(|()| file.holders)
        };
        let both = Seconds { second, third: Some(third) };
        assert_eq!(listed(Holders::Sealed(both), &[second]), Ok(vec![home, third]));
        assert_eq!(listed(Holders::Sealed(both), &[third]), Ok(vec![home, second]));
        assert_eq!(listed(Holders::Sealed(both), &[second, third]), Err(Refusal::SecondRetired));
        assert_eq!(listed(Holders::Asked(home, both), &[second]), Err(Refusal::SecondRetired));
        assert_eq!(listed(Holders::Asked(home, both), &[third]), Err(Refusal::ThirdNeeded));
        for third in [None, Some(second), Some(home)] {
            let asked = Holders::Asked(home, Seconds { second, third });
            assert_eq!(listed(asked, &[]), Err(Refusal::ThirdNeeded));
        }
    }
}
