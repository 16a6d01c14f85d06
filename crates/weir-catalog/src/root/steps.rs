//! Tasks, and when their steps have succeeded or failed.
//!
//! A task that was logged without a [`Launch`], as in log formats 1 to 3, has no identity. It is only
//! counted, and any task that starts after its failure is taken for its retry.

mod comebacks;
mod index;
mod invariants;
mod legacy;
mod names;
mod overflow;
mod peers;
mod provisional;
mod rounds;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use self::legacy::Successes;
use self::names::{BY_NAME, Names};
use self::overflow::Overflow;
use self::provisional::Pledge;
use self::rounds::Round;
use super::unmended::Unmended;
use crate::{
    Ending, FailedTask, Launch, MAX_IDLE_STEPS, Member, Prospect, Refusal, StepReport, StepState,
    TaskId,
};

/// For the records of failed tasks: some thousands. Any more are only counted.
const FAILURE_BYTES: usize = 8 << 20;
/// Last words are kept only below this, so that they do not take the room of records, which retries need.
const LAST_WORDS_BYTES: usize = FAILURE_BYTES / 4;
/// Beyond that, for those that [may come back](Prospect::MayComeBack), which none can without its record.
const COMEBACK_BYTES: usize = 2 << 20;
/// For the ids of those that are only counted.
const OVERFLOW_BYTES: usize = 1 << 20;
/// More than can fail in the seconds for which a `weir run` asks how its own task has ended.
const LATELY_FAILED: usize = 1 << 16;
const PAGE_BYTES: usize = 256 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Steps {
    steps: BTreeMap<Arc<str>, Step>,
    running: BTreeMap<TaskId, Arc<str>>,
    /// The number of each running task's attempt, and how it was started.
    #[serde(default, deserialize_with = "crate::added")]
    launches: BTreeMap<TaskId, (u64, Launch)>,
    /// See [`ROOT_EDITION`](crate::ROOT_EDITION).
    #[serde(default, deserialize_with = "crate::added")]
    pub edition: u32,
    /// The success that each of these running tasks has put in doubt, and whether it stood till then.
    #[serde(default, deserialize_with = "crate::added")]
    repeats: BTreeMap<TaskId, (u64, bool)>,
    #[serde(default, deserialize_with = "crate::added")]
    pledges: BTreeMap<TaskId, Pledge>,
    #[serde(default, deserialize_with = "crate::added")]
    unmended: Unmended,
    /// By key, the numbers that the forgotten attempts of a task from edition 0 may have had. Each range
    /// ends with the attempt that answers for them.
    #[serde(default, deserialize_with = "crate::added")]
    inherited: BTreeMap<u64, std::ops::Range<u64>>,
    /// The attempts that failed last, oldest first, whatever has become of their tasks since.
    #[serde(default, deserialize_with = "crate::added")]
    lately_failed: VecDeque<u64>,
    /// By [`Attempt::step`](crate::Attempt::step), the last task that was lost with its node.
    #[serde(default, deserialize_with = "crate::added")]
    lost: BTreeMap<u64, TaskId>,
    /// The tasks with [`crate::Caveats::holds_directories`]. Only those that still have pledges count.
    #[serde(
        default,
        deserialize_with = "crate::added",
        skip_serializing_if = "BTreeSet::is_empty"
    )]
    holding: BTreeSet<TaskId>,
    #[serde(skip)]
    index: index::Index,
}

#[derive(Default, Serialize, Deserialize)]
struct Step {
    running: u64,
    succeeded: u64,
    /// Failed tasks that have no [`Launch`], and in edition 0 those of `overflow` too.
    unlisted: u64,
    /// The failed tasks outside `failures` after which no other has started.
    unreplaced: u64,
    /// The verdict of `weir finish`.
    finished: Option<bool>,
    #[serde(default, deserialize_with = "crate::added")]
    successes: Successes,
    #[serde(default, deserialize_with = "crate::added")]
    failures: Failures,
    /// The version of the last `weir reset`. A task that started before it belongs to another night.
    #[serde(default, deserialize_with = "crate::added")]
    reset_at: u64,
    /// The key of the last task without an id that succeeded.
    #[serde(default, deserialize_with = "crate::added")]
    last_success: Option<u64>,
    /// Up to edition 2, tasks that exited 0 and are not counted, since they may be repeats that found nothing to do.
    #[serde(default, deserialize_with = "crate::added")]
    doubtful: u64,
    /// The numbers of the successes beside which a task that still runs may have run, and their ends.
    #[serde(default, deserialize_with = "crate::added")]
    overlaps: VecDeque<(u64, u64)>,
    #[serde(default, deserialize_with = "crate::added")]
    overflow: Overflow,
    #[serde(default, deserialize_with = "crate::added")]
    names: Names,
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Round::is_first")]
    round: Round,
}

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Failures {
    tasks: Vec<FailedTask>,
    heap_bytes: usize,
}

impl Steps {
    /// Returns whether it is a retry.
    pub fn start(
        &mut self,
        task: TaskId,
        name: Arc<str>,
        launch: Option<Launch>,
        version: u64,
    ) -> bool {
        if self.running.insert(task, name.clone()).is_some() {
            return false;
        }
        let step = self.steps.entry(name.clone()).or_default();
        step.running += 1;
        step.unreplaced = step.unreplaced.saturating_sub(1);
        step.finished.take_if(|succeeded| !*succeeded);
        let Some(launch) = launch else { return false };
        let is_retry = match self.edition >= BY_NAME {
            true => step.take_place_by_name(&launch),
            false => step.take_place(&launch),
        };
        self.pledges.retain(|_, pledge| launch.id.is_none() || pledge.launch.key != launch.key);
        self.index.add(task, &name, version, launch.key);
        self.launches.insert(task, (version, launch));
        is_retry
    }

    /// See [`Started::is_new_id`](crate::Started::is_new_id).
    pub fn is_new_id(&self, step: &str, launch: &Launch) -> bool {
        let may_have_had = |step: &Step| {
            step.unlisted > 0
                || step.overflow.may_have(launch)
                || step.successes.has_id(launch.key)
                || step.names.has(launch.key)
                || step.failures.tasks.iter().any(|it| it.launch.key == launch.key)
        };
        launch.id.is_some()
            && !self.steps.get(step).is_some_and(may_have_had)
            && self.running_with(launch.key).next().is_none()
    }

    /// Whether a run with this key may have failed, in any night, and not been made good.
    pub fn may_have_failed(&self, key: u64) -> bool {
        self.unmended.may_have(key)
    }

    /// See [`RootOp::LastWords`](crate::RootOp::LastWords).
    pub fn add_last_words(&mut self, number: u64, words: crate::Name) {
        let used_bytes: usize = self.steps.values().map(|step| step.failures.heap_bytes).sum();
        for Failures { tasks, heap_bytes } in self.steps.values_mut().map(|it| &mut it.failures) {
            let failed = tasks.iter_mut().rfind(|it| it.number == number);
            if let Some(failed) = failed.filter(|_| used_bytes <= LAST_WORDS_BYTES) {
                *heap_bytes -= failed.heap_bytes();
                failed.last_words = Some(words);
                *heap_bytes += failed.heap_bytes();
                return;
            }
        }
    }

    pub fn note_fed(&mut self, task: TaskId) {
        if let Some((_, launch)) = self.launches.get_mut(&task) {
            launch.setting.input = crate::Stdin::Spent;
        }
    }

    /// Returns its step.
    pub fn end(
        &mut self,
        task: TaskId,
        succeeded: bool,
        ending: Ending,
        pipeline: &Pipeline,
        version: u64,
    ) -> Result<Arc<str>, Refusal> {
        let name = self.running.remove(&task).ok_or(Refusal::Retired)?;
        let step = self.steps.entry(name.clone()).or_default();
        step.running -= 1;
        let Some((number, mut launch)) = self.launches.remove(&task) else {
            step.succeeded += u64::from(succeeded);
            step.count_unlisted(u64::from(!succeeded));
            return Ok(name);
        };
        self.index.remove(&name, number, launch.key);
        if !succeeded {
            self.lately_failed
                .drain(..(self.lately_failed.len() + 1).saturating_sub(LATELY_FAILED));
            self.lately_failed.push_back(number);
        }
        if ending.has_left_input {
            launch.setting.input = crate::Stdin::Empty;
        }
        let follows_a_peer = step.follows_a_peer((number, &launch), &ending);
        let (key, is_tonights) = (launch.key, number > step.reset_at);
        let (doubted, mut success) = (self.repeats.remove(&task), None);
        if is_tonights && self.edition >= BY_NAME {
            if succeeded {
                step.count_by_name(&launch, &ending.mended, tasks_of(&name, pipeline));
            }
        } else if is_tonights {
            let end = (number, &launch, succeeded, &ending);
            success = step.count_by_files(end, doubted, (&name, pipeline), self.edition, version);
            self.pledges.retain(|_, pledge| Some(pledge.success) != success);
        }
        if succeeded && is_tonights {
            let listed = LazyCell::new(|| {
                BTreeSet::from_iter(step.failures.tasks.iter().map(|failed| failed.number))
            });
            self.unmended.mend(step.reset_at, |failed, failed_key| {
                (failed_key == key || ending.mended.contains(&failed)) && !listed.contains(&failed)
            });
        } else if !succeeded && self.edition > 0 {
            self.unmended.add(number, key);
        }
        if succeeded && ending.is_provisional {
            if ending.caveats.holds_directories {
                if self.holding.len() > 2 * self.pledges.len() {
                    self.holding.retain(|task| self.pledges.contains_key(task));
                }
                self.holding.insert(task);
            }
            let (step, success) = (name.clone(), success.unwrap_or(version));
            self.pledges.insert(task, Pledge { step, number, launch, success, sealed: None });
        } else if !succeeded && (is_tonights || self.edition == 0) {
            let Ending { cause, input, at_ns, has_peers, last_words, .. } = ending;
            let running = self.launches.values().map(|(_, other)| other);
            let mut others = running.chain(step.failures.tasks.iter().map(|other| &other.launch));
            let has_peers = launch.id.is_none()
                && self.edition < BY_NAME
                && (has_peers || follows_a_peer || others.any(|other| other.is_like(&launch)));
            let prospect =
                if launch.may_come_back { Prospect::MayComeBack } else { Prospect::Awaited };
            let (step, node) = (name.clone(), task.node.node());
            self.record(FailedTask {
                step,
                number,
                node,
                launch,
                cause,
                input,
                at_ns,
                prospect,
                has_peers,
                last_words,
            });
        }
        let has_peers = tasks_of(&name, pipeline).is_some() && self.edition > 0;
        // In a step that reads what is made from its own files, a peer may be waiting for the reader.
        if succeeded && has_peers && !pipeline.leads_to(&name, &name) {
            self.note_overlap(&name, number, version);
        }
        Ok(name)
    }

    fn record(&mut self, mut failed: FailedTask) {
        let (key, has_id) = (failed.launch.key, failed.launch.id.is_some());
        if has_id && self.running_with(key).any(|(_, number)| number > failed.number) {
            return;
        }
        let used_bytes: usize = self.steps.values().map(|step| step.failures.heap_bytes).sum();
        let id_bytes: usize = self.steps.values().map(|step| step.overflow.heap_bytes()).sum();
        failed.last_words.take_if(|_| used_bytes > LAST_WORDS_BYTES);
        let step = self.steps.entry(failed.step.clone()).or_default();
        step.overflow.forget(&failed.launch);
        step.failures.remove(|other| has_id && other.launch.key == key);
        let reserve = if failed.prospect == Prospect::MayComeBack { COMEBACK_BYTES } else { 0 };
        match (used_bytes + failed.heap_bytes()).saturating_sub(reserve) {
            // Another with its id ran beside it, and has succeeded.
            _ if has_id && step.successes.has_id(key) => {}
            ..=FAILURE_BYTES => step.failures.push(failed),
            _ if self.edition == 0 => step.count_unlisted(1),
            _ => {
                step.overflow.add(&failed.launch, id_bytes < OVERFLOW_BYTES);
                step.unreplaced += 1;
            }
        }
    }

    pub fn finish(&mut self, name: Arc<str>, succeeded: bool) {
        self.steps.entry(name).or_default().finished = Some(succeeded);
    }

    /// The verdict of `weir finish`.
    pub fn finished(&self, name: &str) -> Option<bool> {
        self.steps.get(name)?.finished
    }

    pub fn has_running(&self, name: &str) -> bool {
        self.steps.get(name).is_some_and(|step| step.running > 0)
    }

    /// Starts these steps afresh, or all if none is named.
    pub fn reset(&mut self, names: &[Arc<str>], version: u64) {
        for (name, step) in &mut self.steps {
            if names.is_empty() || names.contains(name) {
                *step = Step { running: step.running, reset_at: version, ..Step::default() };
            }
        }
    }

    pub fn write_off(&mut self, mut numbers: Vec<u64>) {
        numbers.sort_unstable();
        for failed in self.steps.values_mut().flat_map(|step| &mut step.failures.tasks) {
            if numbers.binary_search(&failed.number).is_ok() {
                failed.prospect = Prospect::WrittenOff;
            }
        }
    }

    /// The attempts with `launch`'s id that still run.
    pub fn earlier(&self, launch: &Launch) -> Vec<TaskId> {
        if launch.id.is_none() || self.edition < BY_NAME {
            return Vec::new();
        }
        self.running_with(launch.key).map(|(task, _)| task).collect()
    }

    /// See [`Started::lost`](crate::Started::lost).
    pub fn last_lost(&self, step: &str) -> Option<crate::Incarnation> {
        self.lost.get(&step_key(step)).map(|task| task.node)
    }

    /// See [`Self::last_lost`].
    pub fn note_lost(&mut self, step: &str, task: TaskId) {
        self.lost.insert(step_key(step), task);
    }

    /// The step, the number and the launch of a task that runs.
    pub fn launch_of(&self, task: TaskId) -> Option<(&Arc<str>, u64, &Launch)> {
        let (number, launch) = self.launches.get(&task)?;
        Some((self.running.get(&task)?, *number, launch))
    }

    pub fn is_running(&self, task: TaskId) -> bool {
        self.running.contains_key(&task)
    }

    /// Fails the tasks of `member`'s retired incarnations.
    pub fn lose(&mut self, member: &Member, pipeline: &Pipeline, version: u64) {
        let (node, floor) = (member.incarnation.node(), member.floor());
        let lost = self.running.keys().filter(|task| task.node.node() == node && task.node < floor);
        for task in lost.copied().collect::<Vec<_>>() {
            self.lost.insert(step_key(&self.running[&task]), task);
            let cause = format!("its node {} {}", member.host.name, FailedTask::LOST);
            let ending = Ending { cause, at_ns: member.since_ns, ..Ending::default() };
            drop(self.end(task, false, ending, pipeline, version));
        }
        let lost =
            self.unsealed_pledges().filter(|task| task.node.node() == node && task.node < floor);
        for task in lost.copied().collect::<Vec<_>>() {
            let cause =
                format!("its node {} was lost {}", member.host.name, FailedTask::LOST_TOO_SOON);
            self.settle(task, false, Ending { cause, at_ns: member.since_ns, ..Ending::default() });
        }
    }

    /// The steps that no rule names and that have no task running.
    pub fn idle(&self, pipeline: &Pipeline) -> Vec<Arc<str>> {
        let named = pipeline.step_names();
        let idle =
            self.steps.iter().filter(|(name, step)| step.running == 0 && !named.contains(&***name));
        idle.map(|(name, _)| name.clone()).collect()
    }

    /// A script may give each task a step of its own.
    pub fn are_too_many(&self, pipeline: &Pipeline) -> bool {
        self.steps.len() > MAX_IDLE_STEPS && self.idle(pipeline).len() > MAX_IDLE_STEPS
    }

    pub fn forget(&mut self, name: &str) {
        self.steps.remove(name);
        self.lost.remove(&step_key(name));
        self.pledges.retain(|_, pledge| *pledge.step != *name);
    }

    pub fn state(&self, name: &str, pipeline: &Pipeline) -> StepState {
        self.steps.get(name).map_or(StepState::Open, |step| step.state(tasks_of(name, pipeline)))
    }

    /// Whether anything that the step has achieved so far will count towards its next success.
    pub fn has_credit(&self, name: &str) -> bool {
        self.steps.get(name).is_some_and(|step| step.succeeded > 0 || step.finished == Some(true))
    }

    pub fn reports(&self, pipeline: &Pipeline) -> BTreeMap<Arc<str>, StepReport> {
        let report = |(name, step): (&Arc<str>, &Step)| {
            let report = StepReport {
                state: self.state(name, pipeline),
                running: step.running,
                succeeded: step.succeeded,
                failed: step.unlisted
                    + step.overflow.distinct()
                    + step.overflow.unsure()
                    + step.failures.tasks.len() as u64,
                unnamed_repeats: step.names.unnamed_repeats,
                workers: None,
            };
            (name.clone(), report)
        };
        self.steps.iter().map(report).collect()
    }

    /// The next few failed tasks, by number.
    pub fn failed_tasks(&self, after: u64) -> Vec<FailedTask> {
        let all = self.steps.values().flat_map(|step| &step.failures.tasks);
        let mut later: Vec<_> = all.filter(|failed| failed.number > after).collect();
        later.sort_unstable_by_key(|failed| failed.number);
        let mut bytes = 0;
        let fits = |failed: &&FailedTask| {
            bytes += failed.heap_bytes();
            bytes <= PAGE_BYTES
        };
        later.into_iter().take_while(fits).cloned().collect()
    }

    /// See [`Query::OwnEnd`](crate::Query::OwnEnd).
    pub fn check_own_end(&self, attempt: u64) -> Result<(), Refusal> {
        match self.running_as(attempt) {
            Some(task) => Err(Refusal::Busy { home: task.node }),
            None if self.lately_failed.contains(&attempt)
                || self.unmended.key_of(attempt).is_some() =>
            {
                Err(Refusal::Invalid("it has failed".into()))
            }
            None => Ok(()),
        }
    }

    /// See [`Query::Attempt`](crate::Query::Attempt).
    pub fn check_over(&self, attempt: u64) -> Result<(), crate::Refusal> {
        let key = self.unmended.key_of(attempt);
        let retry = || Some(self.running_with(key?).find(|&(_, number)| number > attempt)?.0);
        if let Some(task) = self.running_as(attempt).or_else(retry) {
            return Err(Refusal::Busy { home: task.node });
        }
        let mut failures = self.steps.values().flat_map(|step| &step.failures.tasks);
        match failures.find(|it| it.number == attempt) {
            Some(failed) => Err(Refusal::Invalid(failed.cause.clone())),
            None if key.is_some() => Err(Refusal::Invalid("no retry of it has succeeded".into())),
            None => Ok(()),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let bytes = |step: &Step| {
            step.successes.heap_bytes()
                + step.names.heap_bytes()
                + step.failures.heap_bytes
                + step.overflow.heap_bytes()
        };
        self.steps.values().map(bytes).sum()
    }
}

fn step_key(name: &str) -> u64 {
    crate::digest(0, [name.as_bytes()])
}

fn tasks_of(name: &str, pipeline: &Pipeline) -> Option<u64> {
    pipeline.steps.get(name)?.tasks
}

impl Step {
    fn count_unlisted(&mut self, failures: u64) {
        self.unlisted += failures;
        self.unreplaced += failures;
    }

    fn state(&self, tasks: Option<u64>) -> StepState {
        let tasks = tasks.map(|tasks| tasks.saturating_add(self.round.earlier_tasks));
        let failures =
            self.failures.tasks.iter().filter(|failed| failed.number >= self.round.since);
        let except = |prospect| failures.clone().filter(move |failed| failed.prospect != prospect);
        let is_troubled = || except(Prospect::WrittenOff).next().is_some();
        let counted = self.succeeded + self.unlisted + self.overflow.distinct();
        let gone =
            || except(Prospect::MaybeRetried).filter(|it| it.prospect != Prospect::MayComeBack);
        let ended = || counted + gone().count() as u64;
        let may_have_ended =
            || (ended() + self.overflow.unsure()).max(self.succeeded + self.doubtful);
        match (self.finished, tasks) {
            (Some(true), _) if !self.round.is_first() && is_troubled() => StepState::Troubled,
            (Some(true), _) => StepState::Succeeded,
            (Some(false), _) => StepState::Failed,
            (None, Some(tasks)) if self.succeeded >= tasks => StepState::Succeeded,
            (None, Some(tasks)) if self.running == 0 && ended() >= tasks => StepState::Failed,
            (None, Some(tasks)) if self.running == 0 && may_have_ended() >= tasks => {
                StepState::Troubled
            }
            _ if self.unreplaced > 0 || is_troubled() => StepState::Troubled,
            _ => StepState::Open,
        }
    }
}

impl Failures {
    fn push(&mut self, failed: FailedTask) {
        self.heap_bytes += failed.heap_bytes();
        self.tasks.push(failed);
    }

    fn remove(&mut self, is_replaced: impl Fn(&FailedTask) -> bool) {
        for failed in self.tasks.extract_if(.., |failed| is_replaced(failed)) {
            self.heap_bytes -= failed.heap_bytes();
        }
    }
}

#[cfg(test)]
mod tests;
