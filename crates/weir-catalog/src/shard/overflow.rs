//! Files that have moved to the shared disk: listing them in place of their holders, finding those
//! that are to move, and saying which files there may be deleted.
//!
//! A file in the overflow is synced before it has its name there, and it never changes. Its holders are
//! released only by the entry that lists it. It is [`Finding::Unwanted`] only for a reason that
//! stays true, so a sweeper that is paused for any time deletes nothing that is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use weir_proto::shard_types::{Finding, OverflowAnswer, OverflowOp, OverflowQuery};

use super::Shard;
use crate::{GenId, Generation, Incarnation, NodeId, Refusal, State, Stowed};
use weir_proto::output::Output;

/// The most generations that are looked at for one answer.
const PAGE: usize = 256;

/// The folder that each node last said it sees at the overflow's path. Only the first shard has any.
pub(super) type Seers = BTreeMap<NodeId, u32>;
/// The digests of the paths at which the cluster's folder has been. Those too are the first shard's.
pub(super) type Paths = BTreeSet<u64>;

impl Shard {
    pub(super) fn apply_overflow(
        &mut self,
        sender: Incarnation,
        op: OverflowOp,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let (id, copy, sum, matched) = match op {
            OverflowOp::Stow { generation, copy, sum, matched } => (generation, copy, sum, matched),
            OverflowOp::Sees(folder) => {
                self.seers.insert(sender.node(), folder);
                return Ok(());
            }
            OverflowOp::SeenAt(path) => {
                self.overflow_paths.insert(path);
                return Ok(());
            }
            OverflowOp::Checked { generation, copy } => {
                return self.note_check(generation, copy, output);
            }
        };
        let mut generation = self.staying_generation(id)?;
        match generation.state {
            State::Committed(committed) if sum == Some(committed) => {
                output.release(&generation);
                generation.holders = Vec::new();
            }
            State::Failed(_) if generation.holders.iter().all(|it| matched.contains(it)) => {
                let holders = std::mem::take(&mut generation.holders);
                output.released_remains.extend(holders.into_iter().map(|holder| (holder, id)));
            }
            State::Failed(_) => {}
            State::Committed(_) | State::Growing | State::Freed(_) => return Err(Refusal::Changed),
        }
        if generation.rare.stowed.as_ref().is_none_or(|listed| listed.worth() < copy.worth()) {
            generation.rare.stowed = Some(Box::new(copy));
        }
        self.edit(id, output, |old| *old = generation);
        Ok(())
    }

    fn note_check(&mut self, id: GenId, copy: Stowed, output: &mut Output) -> Result<(), Refusal> {
        let Generation { state, rare, .. } = self.staying_generation(id)?;
        if matches!(state, State::Committed(_))
            && rare.stowed.as_ref().is_some_and(|it| it.is_same_file(&copy))
        {
            self.edit(id, output, |it| it.rare.stowed = Some(Box::new(copy)));
        }
        Ok(())
    }

    fn staying_generation(&self, id: GenId) -> Result<Generation, Refusal> {
        self.check_here(id)?;
        if self.elsewhere(id).is_some() {
            return Err(Refusal::Leaving);
        }
        self.generation(id).ok_or(Refusal::NotFound)
    }

    pub fn answer_overflow(&self, query: &OverflowQuery) -> OverflowAnswer {
        match query {
            OverflowQuery::WasSeenAt(path) => {
                OverflowAnswer::WasSeen(self.overflow_paths.contains(path))
            }
            OverflowQuery::Seers(folder) => {
                let seers = self.seers.iter().filter(|(_, seen)| *seen == folder);
                OverflowAnswer::Seers(seers.map(|(&node, _)| node).collect())
            }
            OverflowQuery::Due { after } => {
                let start = after.map_or(Bound::Unbounded, Bound::Excluded);
                let later = (start, Bound::Unbounded);
                let unusable =
                    self.index.unusable.range(later).filter_map(|&id| self.generation(id));
                let left = self.read_without_result();
                let left = left.range(later).filter_map(|&id| self.generation(id));
                let left = left.filter(|it| !it.holders.is_empty());
                let due = unusable.take(PAGE).chain(left.take(PAGE)).map(|it| (it.id, it));
                OverflowAnswer::Due(BTreeMap::from_iter(due).into_values().take(PAGE).collect())
            }
            OverflowQuery::Listed { after } => {
                let first = after.map(super::places::key).unwrap_or_default();
                let ids = self.places.ids_from(&first).filter(|&id| Some(id) != *after);
                let ids = Vec::from_iter(ids.take(if self.index.stowed > 0 { PAGE } else { 0 }));
                let files = ids
                    .iter()
                    .filter_map(|&id| Some((id, **self.generation(id)?.rare.stowed.as_ref()?)));
                OverflowAnswer::Listed { files: files.collect(), next: ids.get(PAGE - 1).copied() }
            }
            OverflowQuery::Judge(files) => OverflowAnswer::Findings(
                files.iter().map(|(id, copy)| self.judge_stowed(*id, copy)).collect(),
            ),
        }
    }

    fn judge_stowed(&self, id: GenId, copy: &Stowed) -> Finding {
        let Some(generation) = self.generation(id) else {
            return match self.transfers.forward(id) {
                Some(shard) => Finding::Elsewhere(shard),
                None if self.absent(&[id]).is_empty() => Finding::Wanted,
                None => Finding::Unwanted,
            };
        };
        match (generation.state, generation.rare.stowed.as_ref()) {
            (State::Freed(_), _) => Finding::Unwanted,
            (_, Some(listed)) if listed.is_same_file(copy) => Finding::Wanted,
            (_, Some(listed)) if listed.worth() >= copy.worth() => Finding::Unwanted,
            _ => Finding::Orphaned,
        }
    }
}
