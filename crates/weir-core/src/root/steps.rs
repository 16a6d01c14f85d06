//! Tasks, and when their steps have succeeded or failed.
//!
//! A task that was logged without a [`Launch`], as in log formats 1 to 3, has no identity. It is only
//! counted, and any task that starts after its failure is taken for its retry.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use super::successes::Successes;
use crate::{
    Attempt, Ending, FailedTask, Launch, MAX_IDLE_STEPS, Member, Prospect, Refusal, StepReport,
    StepState, TaskId,
};

/// For the records of failed tasks: about 12,000. Any more are only counted.
const FAILURE_BYTES: usize = 8 << 20;
const PAGE_BYTES: usize = 256 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Steps {
    steps: BTreeMap<Arc<str>, Step>,
    running: BTreeMap<TaskId, Arc<str>>,
    /// The number of each running task's attempt, and how it was started.
    #[serde(default, deserialize_with = "crate::added")]
    launches: BTreeMap<TaskId, (u64, Launch)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Step {
    running: u64,
    succeeded: u64,
    /// Failed tasks that are not among `failures`.
    unlisted: u64,
    /// Those of them after which no other has started.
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
        let step = self.steps.entry(name).or_default();
        step.running += 1;
        step.unreplaced = step.unreplaced.saturating_sub(1);
        step.finished.take_if(|succeeded| !*succeeded);
        let Some(launch) = launch else { return false };
        let is_retry = step.take_place(&launch);
        self.launches.insert(task, (version, launch));
        is_retry
    }

    /// See [`Started::is_new_id`](crate::Started::is_new_id).
    pub fn is_new_id(&self, step: &str, launch: &Launch) -> bool {
        let may_have_had = |step: &Step| {
            step.unlisted > 0
                || step.successes.has_id(launch.key)
                || step.failures.tasks.iter().any(|it| it.launch.key == launch.key)
        };
        launch.id.is_some()
            && !self.steps.get(step).is_some_and(may_have_had)
            && self.launches.values().all(|(_, running)| running.key != launch.key)
    }

    /// A failed task that was started like this one, with the very same command line.
    pub fn failed_like(&self, step: &str, launch: &Launch) -> Option<&FailedTask> {
        let mut failed = self.steps.get(step)?.failures.tasks.iter();
        failed.find(|it| it.launch.key == launch.key && it.launch.command == launch.command)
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
        let Some((number, launch)) = self.launches.remove(&task) else {
            step.succeeded += u64::from(succeeded);
            step.count_unlisted(u64::from(!succeeded));
            return Ok(name);
        };
        let follows_a_peer = step.follows_a_peer((number, &launch), &ending);
        if number > step.reset_at {
            // A script may give each task a step of its own, and those steps are many.
            let room = match tasks_of(&name, pipeline) {
                None if !pipeline.step_names().contains(&*name) => 0,
                tasks => step.successes.room(tasks, step.succeeded),
            };
            step.count((number, &launch), succeeded, &ending, room, version);
        }
        if !succeeded {
            let Ending { cause, input, at_ns, has_peers, .. } = ending;
            let running = self.launches.values().map(|(_, other)| other);
            let mut others = running.chain(step.failures.tasks.iter().map(|other| &other.launch));
            let has_peers = launch.id.is_none()
                && (has_peers || follows_a_peer || others.any(|other| other.key == launch.key));
            let (step, node, prospect) = (name.clone(), task.node.node(), Prospect::Awaited);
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
            });
        }
        Ok(name)
    }

    fn record(&mut self, failed: FailedTask) {
        let (key, has_id) = (failed.launch.key, failed.launch.id.is_some());
        let is_repeat =
            |(number, launch): &(u64, Launch)| launch.key == key && *number > failed.number;
        if has_id && self.launches.values().any(is_repeat) {
            return;
        }
        let used_bytes: usize = self.steps.values().map(|step| step.failures.heap_bytes).sum();
        let step = self.steps.entry(failed.step.clone()).or_default();
        step.failures.remove(|other| has_id && other.launch.key == key);
        match used_bytes + failed.heap_bytes() {
            // Another with its id ran beside it, and has succeeded.
            _ if has_id && step.successes.has_id(key) => {}
            ..=FAILURE_BYTES => step.failures.push(failed),
            _ => step.count_unlisted(1),
        }
    }

    pub fn finish(&mut self, name: Arc<str>, succeeded: bool) {
        self.steps.entry(name).or_default().finished = Some(succeeded);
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

    /// Fails the tasks of `member`'s retired incarnations.
    pub fn lose(&mut self, member: &Member, pipeline: &Pipeline, version: u64) {
        let (node, floor) = (member.incarnation.node(), member.floor());
        let lost = self.running.keys().filter(|task| task.node.node() == node && task.node < floor);
        for task in lost.copied().collect::<Vec<_>>() {
            let cause = format!("its node {} was lost", member.host.name);
            let ending = Ending { cause, at_ns: member.since_ns, ..Ending::default() };
            drop(self.end(task, false, ending, pipeline, version));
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
                failed: step.unlisted + step.failures.tasks.len() as u64,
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

    /// See [`Query::Attempt`](crate::Query::Attempt).
    pub fn check_over(&self, attempt: u64) -> Result<(), crate::Refusal> {
        if let Some((task, _)) = self.launches.iter().find(|(_, launch)| launch.0 == attempt) {
            return Err(crate::Refusal::Busy { home: task.node });
        }
        let mut failures = self.steps.values().flat_map(|step| &step.failures.tasks);
        let failed = failures.find(|it| it.number == attempt && it.prospect == Prospect::Awaited);
        failed.map_or(Ok(()), |failed| Err(crate::Refusal::Invalid(failed.cause.clone())))
    }

    pub fn heap_bytes(&self) -> usize {
        self.steps.values().map(|step| step.successes.heap_bytes() + step.failures.heap_bytes).sum()
    }
}

fn tasks_of(name: &str, pipeline: &Pipeline) -> Option<u64> {
    pipeline.steps.get(name)?.tasks
}

impl Step {
    /// Puts a task that starts in the place of the one that it repeats, where that shows already.
    /// Returns whether it is a retry.
    fn take_place(&mut self, launch: &Launch) -> bool {
        let failures = &mut self.failures;
        let alike = failures.tasks.iter_mut().filter(|failed| failed.launch.key == launch.key);
        match alike.min_by_key(|failed| failed.prospect != Prospect::Awaited) {
            // Only what it writes will show whose retry it is.
            Some(failed) if failed.has_peers => {
                if failed.prospect == Prospect::Awaited {
                    failed.prospect = Prospect::MaybeRetried;
                }
                return true;
            }
            Some(&mut FailedTask { number, .. }) => {
                failures.remove(|failed| failed.number == number);
                return true;
            }
            None => {}
        }
        if launch.id.is_some() && self.successes.forget_id(launch.key) {
            self.succeeded -= 1;
        } else if let Some(failed) = (failures.tasks.iter_mut())
            .find(|failed| failed.prospect == Prospect::Awaited && launch.may_be(&failed.launch))
        {
            failed.prospect = Prospect::MaybeRetried;
        }
        launch.id.is_some()
    }

    /// Whether a task with this one's key has ended, and this one is no repeat of it.
    fn follows_a_peer(&self, (number, launch): (u64, &Launch), ending: &Ending) -> bool {
        let key = launch.key;
        let marks = ending.outputs.iter().map(|path| key ^ path);
        self.last_success == Some(key)
            && self.successes.repeated_by(Attempt { key, number, step: 0 }, marks).is_none()
    }

    /// Brings `succeeded` up to date. A new success may leave `room` marks.
    fn count(
        &mut self,
        (number, launch): (u64, &Launch),
        succeeded: bool,
        ending: &Ending,
        room: usize,
        version: u64,
    ) {
        let (key, has_id) = (launch.key, launch.id.is_some());
        let paths = if has_id { &[0] } else { &ending.outputs[..] };
        let marks = || paths.iter().map(|path| key ^ path);
        let repeated = self.successes.repeated_by(Attempt { key, number, step: 0 }, marks());
        match repeated {
            _ if has_id && self.successes.has_id(key) => {}
            Some(task) => {
                self.succeeded -= u64::from(self.successes.replace(task, succeeded));
                self.succeeded += u64::from(succeeded);
            }
            None if succeeded => {
                self.succeeded += 1;
                self.successes.add(marks().take(room), version);
            }
            None => {}
        }
        if succeeded && !has_id {
            self.last_success = Some(key);
        }
        self.failures.remove(|failed| {
            let has_mended = ending.mended.contains(&failed.number);
            match failed.launch.key == key {
                true => has_mended || has_id && succeeded,
                false => has_mended && succeeded && launch.may_be(&failed.launch),
            }
        });
    }

    fn count_unlisted(&mut self, failures: u64) {
        self.unlisted += failures;
        self.unreplaced += failures;
    }

    fn state(&self, tasks: Option<u64>) -> StepState {
        let except =
            |prospect| self.failures.tasks.iter().filter(move |failed| failed.prospect != prospect);
        let ended =
            || self.succeeded + self.unlisted + except(Prospect::MaybeRetried).count() as u64;
        match (self.finished, tasks) {
            (Some(true), _) => StepState::Succeeded,
            (Some(false), _) => StepState::Failed,
            (None, Some(tasks)) if self.succeeded >= tasks => StepState::Succeeded,
            (None, Some(tasks)) if self.running == 0 && ended() >= tasks => StepState::Failed,
            _ if self.unreplaced > 0 || except(Prospect::WrittenOff).next().is_some() => {
                StepState::Troubled
            }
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
