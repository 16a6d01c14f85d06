//! The tasks that have [ranks](crate::ranks), whose outputs commit on several nodes, all or none.
//!
//! | Stage | Leaves it when | For |
//! |---|---|---|
//! | `Open` | the head's command has exited 0 | `Closed` |
//! | `Closed` | every branch has sealed its outputs, and the head's success is logged | `Succeeded` |
//! | either | the head or a branch fails, is fenced or is lost | `Failed`, which fences all the rest |
//! | `Succeeded` | all have said that their outputs have committed. The roster carries a lost one's to the shards | nothing |
//! | `Failed` | every branch has ended, been ousted or been lost | nothing |

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Root;
use crate::{
    Answer, Ending, Harvest, Launch, Member, Milestone, Outcome, QueueOp, RankOp, Refusal, RootOp,
    Sealed, TaskId,
};
use weir_proto::change::Change;
use weir_proto::output::Output;

/// By their heads.
pub(super) type Families = BTreeMap<TaskId, Family>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Family {
    step: Arc<str>,
    /// The head's [`Launch::key`], if it has an id.
    key: Option<u64>,
    stage: Stage,
    /// Its branches, and from its success on its head too. Each has its outputs once those are sealed.
    members: BTreeMap<TaskId, Option<Vec<Sealed>>>,
    harvest: Harvest,
    /// The ends of its failed branches, as one.
    failed: Option<Ending>,
    /// After its success: why an output could not commit, and whether another has.
    flaw: Option<String>,
    is_any_whole: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Open,
    Closed,
    Succeeded,
    /// Completes "it …".
    Failed(Arc<str>),
}

impl Family {
    fn is_sealed(&self) -> bool {
        self.stage == Stage::Closed && self.members.values().all(Option::is_some)
    }
}

impl Root {
    fn head_of(&self, member: TaskId) -> Option<TaskId> {
        if !member.is_branch() {
            return self.families.contains_key(&member).then_some(member);
        }
        self.families.iter().find(|(_, it)| it.members.contains_key(&member)).map(|it| *it.0)
    }

    /// Carries `op` out if it concerns only a family. A head's end gets what its branches add to it.
    pub(super) fn apply_to_family(
        &mut self,
        op: &mut RootOp,
        output: &mut Output,
    ) -> Option<Answer> {
        let done = match op {
            RootOp::Ranks(head, op) => self.apply_ranks(*head, op.clone()),
            RootOp::EndTask { task, ending, .. } if task.is_branch() => {
                self.end_branch(*task, ending, output);
                Ok(())
            }
            RootOp::EndTask { task, succeeded, ending } => {
                let family = self.families.get(task)?;
                if *succeeded && !family.is_sealed() && !self.roster.fenced.contains_key(task) {
                    return Some(Err(Refusal::Invalid("had a rank that was still running".into())));
                }
                family.failed.as_ref().inspect(|failed| add_causes(ending, failed));
                return None;
            }
            RootOp::Oust { task, .. } if task.is_branch() => {
                let family = self.head_of(*task).and_then(|head| self.families.get_mut(&head));
                let failed = family.filter(|it| matches!(it.stage, Stage::Failed(_)));
                failed.map(|it| it.members.remove(task));
                Ok(())
            }
            RootOp::Fence { task, .. } if task.is_branch() => {
                *task = self.head_of(*task)?;
                return None;
            }
            RootOp::Queue(_, QueueOp::Committed(task, flaw)) => {
                self.note_commits(*task, flaw.clone(), flaw.is_none(), output)?
            }
            RootOp::Queue(_, QueueOp::CommittedInPart(task, flaw)) => {
                self.note_commits(*task, Some(flaw.clone()), true, output)?
            }
            // Its files must have committed before a repeat replaces them.
            RootOp::StartTask { launch: Some(launch), .. }
                if self.families_of(launch).any(|it| it.stage == Stage::Succeeded) =>
            {
                Err(Refusal::Changed)
            }
            _ => return None,
        };
        Some(done.map(|()| Outcome::Done))
    }

    fn families_of(&self, launch: &Launch) -> impl Iterator<Item = &Family> {
        self.families.values().filter(|it| launch.id.is_some() && it.key == Some(launch.key))
    }

    /// The branches that earlier runs with `launch`'s id still have.
    pub(super) fn earlier_branches(&self, launch: &Launch) -> Vec<TaskId> {
        self.families_of(launch).flat_map(|it| it.members.keys().copied()).collect()
    }

    fn apply_ranks(&mut self, head: TaskId, op: RankOp) -> Result<(), Refusal> {
        let ended = || Refusal::Invalid("has ended".into());
        if let Some(cause) = self.roster.fenced.get(&head) {
            return Err(Refusal::Invalid(cause.to_string()));
        }
        let (step, number, launch) = self.steps.launch_of(head).ok_or_else(ended)?;
        let (step, key) = (step.clone(), launch.id.as_ref().map(|_| launch.key));
        // Its own node cannot tell whether its ranks are slow or waiting.
        self.anchor(number)?;
        let family = self.families.entry(head).or_insert(Family { step, key, ..Family::default() });
        match (op, &family.stage) {
            (RankOp::Join(branch), _) if self.roster.is_retired(branch.node) => {
                return Err(Refusal::Retired);
            }
            (RankOp::Join(branch), Stage::Open) => _ = family.members.insert(branch, None),
            (RankOp::Close, Stage::Open) => family.stage = Stage::Closed,
            (RankOp::Seal(branch, harvest), Stage::Closed) => {
                *family.members.get_mut(&branch).ok_or(Refusal::Retired)? =
                    Some(harvest.sealed.clone());
                family.harvest.add(*harvest);
            }
            _ => return Err(ended()),
        }
        Ok(())
    }

    fn end_branch(&mut self, branch: TaskId, ending: &Ending, output: &mut Output) {
        if self.roster.fenced.contains_key(&branch) {
            self.change(Change::Fenced(branch, None), output);
        }
        let Some(head) = self.head_of(branch) else { return };
        let Some(family) = self.families.get_mut(&head).filter(|it| it.stage != Stage::Succeeded)
        else {
            return;
        };
        family.members.remove(&branch);
        add_causes(family.failed.get_or_insert_default(), ending);
        let node = self.roster.members.get(&branch.node.node()).map_or("", |it| &it.host.name);
        let cause = ending.cause.strip_prefix("it ").unwrap_or("has failed");
        self.fence(head, format!("had a rank on {node} that {cause}").into(), output);
    }

    /// For a task whose success is being logged. True if it has ranks.
    pub(super) fn succeed_with_ranks(&mut self, head: TaskId, ending: &Ending) -> bool {
        let Some(family) = self.families.get_mut(&head) else { return false };
        let own = ending.attempt.as_ref().map(|it| it.sealed.clone()).unwrap_or_default();
        (family.stage, family.harvest) = (Stage::Succeeded, Harvest::default());
        family.members.insert(head, Some(own));
        true
    }

    /// `None` unless `member` is of a family that has succeeded.
    fn note_commits(
        &mut self,
        member: TaskId,
        flaw: Option<String>,
        is_any_whole: bool,
        output: &mut Output,
    ) -> Option<Result<(), Refusal>> {
        let head = self.head_of(member)?;
        let family = self.families.get_mut(&head).filter(|it| it.stage == Stage::Succeeded)?;
        let sealed = family.members.remove(&member).flatten().unwrap_or_default();
        family.is_any_whole |= is_any_whole && !sealed.is_empty();
        family.flaw = family.flaw.take().or(flaw);
        if self.roster.sealed.contains_key(&member) {
            self.change(Change::Sealed(member, Vec::new()), output);
        }
        Some(Ok(()))
    }

    /// Comes before the change that retires `member`'s earlier incarnations.
    pub(super) fn lose_branches(&mut self, member: &Member, output: &mut Output) {
        let (node, floor) = (member.incarnation.node(), member.floor());
        let is_lost = |task: &TaskId| task.node.node() == node && task.node < floor;
        let (mut orphans, mut bereft) = (Vec::new(), Vec::new());
        let heads = self.families.keys().copied().filter(is_lost);
        // No scout sees to the sealed outputs of a head without a claim, so they pass for a branch's.
        for head in Vec::from_iter(heads.filter(|&it| !self.holds_claim(it))) {
            let Some(Family { members, .. }) = self.families.get_mut(&head) else { continue };
            if let Some(own) = members.get_mut(&head).and_then(Option::take) {
                members.insert(head.for_branch(), Some(own));
            }
        }
        for (&head, family) in &mut self.families {
            for task in Vec::from_iter(family.members.keys().copied().filter(is_lost)) {
                self.steps.note_lost(&family.step, task);
                match family.members[&task].clone().filter(|it| !it.is_empty()) {
                    Some(sealed) if family.stage == Stage::Succeeded => {
                        orphans.push(Change::Sealed(task, sealed))
                    }
                    _ => {
                        family.members.remove(&task);
                        bereft.push(head);
                    }
                }
            }
        }
        orphans.into_iter().for_each(|change| self.change(change, output));
        for head in bereft {
            let cause = format!("had a rank on {}, and that node was lost", member.host.name);
            self.fence(head, cause.into(), output);
        }
    }

    /// Comes after every request that has taken effect.
    pub(super) fn follow_families(&mut self, output: &mut Output) {
        let (mut fences, mut committed) = (Vec::new(), Vec::new());
        self.families.retain(|&head, family| {
            let is_running = self.steps.is_running(head);
            let cause = self.roster.fenced.get(&head).cloned();
            if let Stage::Open | Stage::Closed = family.stage
                && let Some(cause) = cause.or((!is_running).then(|| "has failed".into()))
            {
                let cause_for_ranks = Arc::<str>::from(format!("was part of a task that {cause}"));
                fences.extend(family.members.keys().map(|&it| (it, cause_for_ranks.clone())));
                (family.stage, family.harvest) = (Stage::Failed(cause), Harvest::default());
            }
            let is_over = !is_running && family.members.is_empty();
            if is_over && family.stage == Stage::Succeeded {
                committed.push((head, std::mem::take(family)));
            }
            !is_over
        });
        for (branch, cause) in fences {
            self.change(Change::Fenced(branch, Some(cause)), output);
        }
        for (head, Family { step, flaw, is_any_whole, .. }) in committed {
            let attempts =
                if is_any_whole { 1 } else { self.roster.rules.pipeline.attempts(&step) };
            if self.end_commits(&step, head, flaw.clone(), attempts, output).is_err() {
                self.settle_sealed(head, flaw, output);
            }
        }
    }

    /// See [`QueueQuery::Ranks`](crate::QueueQuery::Ranks).
    pub(super) fn check_milestone(
        &self,
        head: TaskId,
        asker: TaskId,
        awaited: Milestone,
    ) -> Result<(), Refusal> {
        // Its sealed outputs may be committing without it, so it must not be told that they have failed.
        if self.roster.is_retired(asker.node) {
            return Err(Refusal::Retired);
        }
        let Some(family) = self.families.get(&head) else {
            return (awaited == Milestone::Over)
                .then_some(())
                .ok_or(Refusal::Invalid("has ended".into()));
        };
        let is_reached = match (awaited, &family.stage) {
            (Milestone::Over, _) => family.members.is_empty(),
            (_, Stage::Failed(cause)) => return Err(Refusal::Invalid(cause.to_string())),
            (Milestone::Closed, stage) => *stage != Stage::Open,
            (Milestone::Sealed, _) => family.is_sealed(),
            (Milestone::Succeeded, stage) => *stage == Stage::Succeeded,
            (Milestone::Committed, _) => match family.members.keys().all(|&it| it == head) {
                true => return family.flaw.clone().map_or(Ok(()), |it| Err(Refusal::Invalid(it))),
                false => false,
            },
        };
        is_reached.then_some(()).ok_or(Refusal::Changed)
    }

    pub(super) fn answer_ranks(&self, head: TaskId, asker: TaskId, awaited: Milestone) -> Answer {
        self.check_milestone(head, asker, awaited)?;
        let family = self.families.get(&head).filter(|_| awaited == Milestone::Sealed);
        Ok(family.map_or(Outcome::Done, |it| Outcome::Harvest(it.harvest.clone().into())))
    }
}

/// Gives `ending` what a failed branch knows of the cause.
fn add_causes(ending: &mut Ending, failed: &Ending) {
    ending.input = ending.input.take().or(failed.input.clone());
    ending.last_words = ending.last_words.take().or(failed.last_words.clone());
    if let Some(input) = failed.attempt.as_ref().and_then(|it| it.failed_input.clone()) {
        ending.attempt.get_or_insert_default().failed_input.get_or_insert(input);
    }
}
