//! The commands that decide a generation's fate, and who holds it.

use std::sync::Arc;

use super::Shard;
use super::index::Judged;
use crate::output::Output;
use crate::{
    Answer, Attempt, Author, DirId, Entry, Failure, File, Following, GenId, Generation,
    Incarnation, Kind, Name, Outcome, Refusal, Roster, Rules, Standing, State, Sum,
};

/// To the retries of any more, a failed file stays failed until one of these has written it again.
const MOST_JOINERS: usize = 64;

/// What is to become of a copy.
#[derive(PartialEq)]
enum Verdict {
    Keep,
    /// It is needed, and not listed yet.
    Claim,
    /// It is good, but two others are listed.
    Surplus,
    Discard,
}

impl Shard {
    pub(super) fn commit(
        &mut self,
        id: GenId,
        sum: Sum,
        [home, second]: [Incarnation; 2],
        mtime_ns: Option<i64>,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let (dir, name, mut entry) = self.place(id).ok_or(Refusal::NotFound)?;
        let declared = growing(home, entry.generation(id))?.shape.declared_bytes;
        if second.node() == home.node() || self.is_retired(second) {
            return Err(Refusal::SecondRetired);
        }
        if let Some(declared) = declared.filter(|&declared| declared != sum.bytes) {
            return Err(Refusal::Invalid(format!(
                "it has {} bytes, and its rule declares {declared}",
                sum.bytes
            )));
        }
        if let Some(mtime_ns) = mtime_ns {
            entry.meta.mtime_ns = mtime_ns;
            entry.meta.ctime_ns = entry.meta.ctime_ns.max(mtime_ns);
        }
        if let Kind::File(file) = &mut entry.kind {
            file.current.state = State::Committed(sum);
            file.current.holders = vec![home, second];
            file.previous = None;
            if let Some(Author::Remains(failed)) = file.current.author {
                return self.accept((dir, name), file.clone(), failed, output);
            }
            file.current.joiners = Vec::new();
            file.current.author.take_if(|author| matches!(author, Author::Task(_)));
        }
        self.replace(dir, &name, Some(entry), output);
        Ok(())
    }

    /// Moves `remains` from the name under which it grew to that of the generation that it is left
    /// of. Until now that has kept its bytes.
    fn accept(
        &mut self,
        from: (DirId, Name),
        remains: File,
        failed: GenId,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let (dir, name, entry) = self.place(failed).ok_or(Refusal::Changed)?;
        self.put(from.0, &from.1, None, output);
        self.replace(dir, &name, Some(Entry { kind: Kind::File(remains), ..entry }), output);
        Ok(())
    }

    pub(super) fn fail(
        &mut self,
        home: Incarnation,
        id: GenId,
        failure: Failure,
        second: Option<Incarnation>,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        growing(home, self.generation(id).as_ref())?;
        let second = second.filter(|&second| second != home && !self.is_retired(second));
        self.edit(id, output, |generation| {
            generation.state = State::Failed(Arc::new(failure));
            generation.holders = [home].into_iter().chain(second).collect();
        });
        Ok(())
    }

    pub(super) fn share(&mut self, id: GenId, output: &mut Output) {
        self.edit(id, output, |generation| {
            generation.author.take_if(|author| matches!(author, crate::Author::Task(_)));
        });
    }

    pub(super) fn join(&mut self, id: GenId, joiner: Attempt, output: &mut Output) {
        self.edit(id, output, |Generation { state, joiners, .. }| {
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

    pub(super) fn mark_read(
        &mut self,
        generations: &[GenId],
        step: &Arc<str>,
        output: &mut Output,
    ) {
        for &id in generations {
            if self.generation(id).is_some_and(|generation| {
                matches!(generation.state, State::Committed(_))
                    && !generation.read_by.contains(step)
            }) {
                self.edit(id, output, |generation| generation.read_by.push(step.clone()));
            }
        }
    }

    pub(super) fn free_awaited(&mut self, generations: &[GenId], output: &mut Output) {
        for &id in generations {
            let Some((dir, name, mut entry)) = self.place(id) else { continue };
            let Ok(parent) = self.dir(dir) else { continue };
            let judged = Judged::new(&self.rules.pipeline, &self.following, &parent.info, &name);
            if let Kind::File(file) = &mut entry.kind
                && file.current.id == id
                && !self.is_leaving(dir, &name)
                && judged.awaited_by(&file.current).is_some()
            {
                free(&mut file.current, output);
                self.replace(dir, &name, Some(entry), output);
            }
        }
    }

    pub(super) fn condense(&mut self, generations: &[GenId], output: &mut Output) {
        for &id in generations {
            if let Some((dir, name, entry)) = self.place(id)
                && let Some(condensed) = entry.condensed(dir, &name)
            {
                self.replace(dir, &name, Some(condensed), output);
            }
        }
    }

    /// Whether this shard has acted on all that `roster` says.
    pub fn is_following(&self, roster: &Roster) -> bool {
        let wanted = Following::of(roster, 0, 0);
        let ours = &self.following;
        (&ours.floors, &ours.draining, ours.rules_version, ours.edition)
            == (&wanted.floors, &wanted.draining, wanted.rules_version, wanted.edition)
            && ours.racks == wanted.racks
    }

    pub(super) fn follow(
        &mut self,
        following: Following,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if following.version <= self.following.version {
            return Ok(());
        }
        let new_rules = following.rules_version != self.rules.version;
        let mut is_judged_anew = false;
        if new_rules {
            let rules = Rules::try_from((following.rules_version, following.rules.clone()));
            let old = std::mem::replace(&mut self.rules, rules.map_err(Refusal::Invalid)?);
            is_judged_anew = !self.is_judged_as_by(&old.pipeline);
            self.touched.extend(self.dirs.keys());
        }
        let old = std::mem::replace(&mut self.following, following);
        if is_judged_anew {
            self.reindex();
        } else if old.draining != self.following.draining || old.racks != self.following.racks {
            let entries = self.dirs.values().flat_map(|dir| dir.entries.whole().values());
            self.index.judge_holders_anew(&self.following, entries);
        }
        if new_rules {
            self.drop_all_settled(output);
        }
        if old.floors != self.following.floors {
            self.retire(output);
        }
        Ok(())
    }

    /// Fails the growing files of retired incarnations, frees their locks, and strikes them from all
    /// holders.
    pub(super) fn retire(&mut self, output: &mut Output) {
        self.free_retired_locks(output.version);
        self.edit_all(output, |shard, old| {
            let is_orphan = old.state == State::Growing && shard.is_retired(old.id.home);
            let is_hit = is_orphan || old.holders.iter().any(|&holder| shard.is_retired(holder));
            let mut new = is_hit.then(|| old.clone())?;
            new.holders.retain(|&holder| !shard.is_retired(holder));
            if is_orphan {
                let (name, _) = shard.following.floors.get(&old.id.home.node())?;
                let cause = format!("its writer's node {name} was lost");
                let at_ns = shard.following.at_ns;
                new.state = State::Failed(Arc::new(Failure { cause, at_ns, safe_bytes: 0 }));
            }
            Some(new)
        });
    }

    /// Any fate, claim or release may have been lost. So growing files fail, copies must be claimed
    /// again, and every view is replaced.
    pub fn reform(&mut self, at_ns: i64, output: &mut Output) {
        let cause = "its part of the catalog lost most of its disks".into();
        let failure = Arc::new(Failure { cause, at_ns, safe_bytes: 0 });
        self.edit_all(output, |_, old| {
            let state = match old.state {
                State::Growing => State::Failed(failure.clone()),
                _ => old.state.clone(),
            };
            Some(Generation { state, holders: Vec::new(), ..old.clone() })
        });
        self.touched.clear();
        for dir in self.dirs.values_mut() {
            (dir.version, dir.info.removed_at) = (output.version, output.version);
        }
        (self.dropped_at, self.reformed_ns) = (output.version, Some(at_ns));
    }

    fn verdict(&self, holder: Incarnation, id: GenId, held: Option<Sum>) -> Verdict {
        let Some(generation) = self.generation(id) else { return Verdict::Discard };
        let is_replaced = generation.holders.iter().any(|other| other.node() == holder.node());
        let is_needed = self.following.staying(&generation).count() < 2
            || self.index.together.contains(&id)
                && self.following.apart_from(holder, &generation).is_some();
        match generation.state {
            _ if generation.holders.contains(&holder) => Verdict::Keep,
            State::Growing => Verdict::Keep,
            State::Freed(_) => Verdict::Discard,
            State::Committed(sum) if held != Some(sum) => Verdict::Discard,
            // Any of them may be the one with the most.
            State::Failed(_) if self.following.edition > 0 => Verdict::Claim,
            _ if is_replaced || (is_needed && !self.following.draining.contains(&holder)) => {
                Verdict::Claim
            }
            _ => Verdict::Surplus,
        }
    }

    pub fn audit(&self, holder: Incarnation, copies: &[(GenId, Option<Sum>)]) -> Answer {
        if self.is_retired(holder) {
            return Err(Refusal::Retired);
        }
        let (mut claim, mut surplus, mut discard, mut growing) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut elsewhere = Vec::new();
        for &(id, held) in copies {
            if let Some(shard) = self.elsewhere(id) {
                elsewhere.push((id, shard));
                continue;
            }
            match self.verdict(holder, id, held) {
                Verdict::Keep
                    if self.generation(id).is_some_and(|kept| kept.state == State::Growing) =>
                {
                    growing.push(id)
                }
                Verdict::Keep => {}
                Verdict::Claim => claim.push(id),
                Verdict::Surplus => surplus.push(id),
                Verdict::Discard => discard.push(id),
            }
        }
        let floors = self.following.floors();
        Ok(Outcome::Verdicts { claim, surplus, discard, growing, floors, elsewhere })
    }

    pub(super) fn claim(
        &mut self,
        holder: Incarnation,
        copies: &[(GenId, Option<Sum>)],
        output: &mut Output,
    ) {
        for &(id, held) in copies {
            let Some(mut generation) = self.generation(id) else { continue };
            if self.verdict(holder, id, held) != Verdict::Claim {
                continue;
            }
            let following = &self.following;
            generation.holders.retain(|other| other.node() != holder.node());
            generation.holders.push(holder);
            let staying: Vec<Incarnation> = following.staying(&generation).collect();
            match following.apart_from(holder, &generation) {
                Some(other) if staying.len() > 2 && self.index.together.contains(&id) => {
                    generation.holders = vec![other, holder]
                }
                _ if staying.len() >= 2 => generation.holders = staying,
                _ => {}
            }
            self.edit(id, output, |old| *old = generation);
        }
    }

    /// Refused while the file grows, because a commit that names `holder` may still be on its way.
    pub(super) fn disown(
        &mut self,
        holder: Incarnation,
        id: GenId,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        match self.generation(id) {
            Some(generation) if generation.state == State::Growing => {
                return Err(Refusal::Busy { home: id.home });
            }
            Some(generation) if generation.holders.contains(&holder) => {
                self.edit(id, output, |generation| {
                    generation.holders.retain(|&other| other != holder)
                });
            }
            _ => {}
        }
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

/// Drops a committed generation's bytes, and keeps its name.
pub(super) fn free(generation: &mut Generation, output: &mut Output) {
    if let State::Committed(sum) = generation.state {
        generation.state = State::Freed(sum);
        generation.read_by = Vec::new();
        output.releases.extend(
            std::mem::take(&mut generation.holders)
                .into_iter()
                .map(|holder| (holder.node(), generation.id)),
        );
    }
}

impl Following {
    /// As [`Roster::floors`].
    pub(super) fn floors(&self) -> u64 {
        self.floors.values().fold(0, |sum, (_, floor)| floor.0.wrapping_add(sum))
    }

    pub(super) fn of(roster: &Roster, version: u64, at_ns: i64) -> Self {
        let draining =
            roster.members.values().filter(|member| member.standing == Standing::Draining);
        Self {
            version,
            floors: roster
                .members
                .iter()
                .map(|(&node, member)| (node, (member.host.name.clone(), member.floor())))
                .collect(),
            draining: draining.map(|member| member.incarnation).collect(),
            rules_version: roster.rules.version,
            rules: roster.rules.text.clone(),
            at_ns,
            edition: 1,
            racks: roster.racks(),
        }
    }
}
