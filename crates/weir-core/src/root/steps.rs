//! Tasks, and when their steps have succeeded or failed.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use crate::{Incarnation, MAX_IDLE_STEPS, NodeId, Refusal, StepReport, StepState, TaskId};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Steps {
    steps: BTreeMap<Arc<str>, Step>,
    running: BTreeMap<TaskId, Arc<str>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Step {
    running: u64,
    succeeded: u64,
    failed: u64,
    /// Failed tasks after which no other has started.
    unreplaced: u64,
    /// The verdict of `weir finish`.
    finished: Option<bool>,
}

impl Steps {
    pub fn start(&mut self, task: TaskId, name: Arc<str>) {
        if self.running.insert(task, name.clone()).is_none() {
            let step = self.steps.entry(name).or_default();
            step.running += 1;
            step.unreplaced = step.unreplaced.saturating_sub(1);
            step.finished.take_if(|succeeded| !*succeeded);
        }
    }

    /// Returns its step.
    pub fn end(&mut self, task: TaskId, succeeded: bool) -> Result<Arc<str>, Refusal> {
        let name = self.running.remove(&task).ok_or(Refusal::Retired)?;
        self.steps.entry(name.clone()).or_default().count(succeeded);
        Ok(name)
    }

    pub fn finish(&mut self, name: Arc<str>, succeeded: bool) {
        self.steps.entry(name).or_default().finished = Some(succeeded);
    }

    /// Fails the tasks of `node`'s incarnations below `floor`.
    pub fn lose(&mut self, node: NodeId, floor: Incarnation) {
        for (_, name) in
            self.running.extract_if(.., |task, _| task.node.node() == node && task.node < floor)
        {
            self.steps.entry(name).or_default().count(false);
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
        let tasks = pipeline.steps.get(name).and_then(|declared| declared.tasks);
        self.steps.get(name).map_or(StepState::Open, |step| step.state(tasks))
    }

    pub fn reports(&self, pipeline: &Pipeline) -> BTreeMap<Arc<str>, StepReport> {
        let report = |(name, step): (&Arc<str>, &Step)| {
            let state = self.state(name, pipeline);
            (
                name.clone(),
                StepReport {
                    state,
                    running: step.running,
                    succeeded: step.succeeded,
                    failed: step.failed,
                },
            )
        };
        self.steps.iter().map(report).collect()
    }
}

impl Step {
    fn count(&mut self, succeeded: bool) {
        self.running -= 1;
        self.succeeded += u64::from(succeeded);
        self.failed += u64::from(!succeeded);
        self.unreplaced += u64::from(!succeeded);
    }

    fn state(&self, tasks: Option<u64>) -> StepState {
        match (self.finished, tasks) {
            (Some(true), _) => StepState::Succeeded,
            (Some(false), _) => StepState::Failed,
            (None, Some(tasks)) if self.succeeded >= tasks => StepState::Succeeded,
            (None, Some(tasks)) if self.succeeded + self.failed >= tasks && self.running == 0 => {
                StepState::Failed
            }
            _ if self.unreplaced > 0 => StepState::Troubled,
            _ => StepState::Open,
        }
    }
}
