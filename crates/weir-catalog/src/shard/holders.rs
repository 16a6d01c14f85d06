//! Who holds a generation: judging the copies that a node has, and listing or striking it.

use std::cmp::Reverse;

use itertools::Itertools;

use super::Shard;
use crate::{Answer, GenId, Generation, Incarnation, Outcome, Refusal, ShardId, State, Sum};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

/// What is to become of a copy.
#[derive(PartialEq)]
enum Verdict {
    Keep,
    /// It is needed, and not listed yet.
    Claim,
    /// It is good, but enough others are listed.
    Surplus,
    Discard,
}

impl Shard {
    pub(super) fn needs_copy_on(&self, node: Incarnation, of: &Generation) -> bool {
        self.following.is_short(of) || self.following.is_spread_by(node, of)
    }

    fn verdict(&self, holder: Incarnation, id: GenId, held: Option<Sum>) -> Verdict {
        let Some(generation) = self.generation(id) else { return Verdict::Discard };
        let is_replaced = generation.holders.iter().any(|other| other.node() == holder.node());
        let is_needed = || self.needs_copy_on(holder, &generation);
        match generation.state {
            _ if generation.holders.contains(&holder) => Verdict::Keep,
            State::Growing => Verdict::Keep,
            State::Freed(_) => Verdict::Discard,
            State::Committed(sum) if held != Some(sum) => Verdict::Discard,
            // The overflow may have lost it since.
            State::Committed(_) if generation.rare.stowed.is_some() => Verdict::Surplus,
            // Any of them may be the one with the most.
            State::Failed(_) if self.following.is(Since::AnyoneHoldsRemains) => Verdict::Claim,
            _ if is_replaced || (is_needed() && !self.following.draining.contains(&holder)) => {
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
            let verdict = self.verdict(holder, id, held);
            if self.reformed_ns.is_some() && matches!(verdict, Verdict::Claim | Verdict::Discard) {
                elsewhere.push((id, ShardId::ANY));
            }
            match verdict {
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
        let has_failed = |id: &GenId| {
            self.generation(*id).is_some_and(|it| matches!(it.state, State::Failed(_)))
        };
        // The holders that a failure names never claim. Its home watches over their copies until it is lost.
        let orphans = copies.iter().map(|&(id, _)| id).filter(|id| self.is_retired(id.home));
        let failed = claim.iter().copied().chain(orphans).filter(has_failed).unique().collect();
        let is_freed =
            |id: &GenId| self.generation(*id).is_some_and(|it| matches!(it.state, State::Freed(_)));
        let freed = discard.iter().copied().filter(is_freed).collect();
        Ok(Outcome::Verdicts { claim, surplus, discard, growing, floors, elsewhere, failed, freed })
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
            let (copies, others) = (generation.shape.copies, following.staying(&generation));
            let is_moved = self.index.together.contains(&id)
                && !following.is_short(&generation)
                && following.is_spread_by(holder, &generation);
            let choices = others.combinations(copies.count() - 1).update(|it| it.push(holder));
            let best = choices.min_by_key(|it| Reverse(following.racks.most_apart(it, copies)));
            generation.holders.push(holder);
            if let Some(best) = best.filter(|_| is_moved) {
                generation.holders = best;
            } else if !following.is_short(&generation) {
                generation.holders = following.staying(&generation).collect();
            }
            self.edit(id, output, |old| *old = generation);
        }
    }

    /// Whether `taker` may be listed in place of `giver`. The copies then lie as far apart as before.
    pub(super) fn may_take_over(
        &self,
        generation: &Generation,
        giver: Incarnation,
        taker: Incarnation,
    ) -> bool {
        let (before, copies) = (&generation.holders, generation.shape.copies);
        let after = Vec::from_iter(before.iter().map(|&it| if it == giver { taker } else { it }));
        let racks = &self.following.racks;
        matches!(generation.state, State::Committed(_))
            && before.len() == copies.count()
            && before.contains(&giver)
            && before.iter().all(|it| it.node() != taker.node())
            && before.iter().chain([&taker]).all(|it| !self.following.draining.contains(it))
            && racks.most_apart(&after, copies) >= racks.most_apart(before, copies)
    }

    /// Each giver's copy is then surplus, and goes once its successors have proved as safe.
    pub(super) fn take_over(
        &mut self,
        taker: Incarnation,
        copies: &[(GenId, Sum, Incarnation)],
        output: &mut Output,
    ) {
        for &(id, sum, giver) in copies {
            let is_allowed = self.generation(id).is_some_and(|generation| {
                generation.state == State::Committed(sum)
                    && self.may_take_over(&generation, giver, taker)
            });
            if is_allowed {
                self.edit(id, output, |generation| {
                    generation.holders.retain(|&holder| holder != giver);
                    generation.holders.push(taker);
                });
            }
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
