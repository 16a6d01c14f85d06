//! Successes that may yet be taken back, by the failure of a file that was left growing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Steps;
use crate::{Ending, FailedTask, GenId, Launch, Prospect, Refusal, TaskId};

/// A task that has succeeded, and has files that are still growing.
#[derive(Serialize, Deserialize)]
pub(super) struct Pledge {
    pub step: Arc<str>,
    pub number: u64,
    pub launch: Launch,
    /// What stands for its task among the step's successes.
    pub success: u64,
    /// What it has read through, if it is an attempt whose outputs are sealed. Those commit even if its
    /// node is lost, so only [`QueueOp::Committed`](crate::QueueOp::Committed) settles it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealed: Option<Vec<GenId>>,
}

impl Steps {
    pub fn reset_at(&self, step: &str) -> u64 {
        self.steps.get(step).map_or(0, |step| step.reset_at)
    }

    /// The step and the launch of a task whose success is provisional.
    pub fn pledged(&self, task: TaskId) -> Option<(&Arc<str>, &Launch)> {
        self.pledges.get(&task).map(|pledge| (&pledge.step, &pledge.launch))
    }

    /// What a task that runs, or whose success is provisional, is noted as in the files that it has read.
    pub fn reader(&self, task: TaskId, level: crate::Level) -> Option<Arc<str>> {
        let running = self.running.get(&task).zip(self.launches.get(&task).map(|it| &it.1));
        running.or(self.pledged(task)).map(|(step, launch)| launch.reader(step, level))
    }

    /// The provisional successes that the loss of their node takes back.
    pub fn unsealed_pledges(&self) -> impl Iterator<Item = &TaskId> {
        self.pledges.iter().filter(|(_, pledge)| pledge.sealed.is_none()).map(|(task, _)| task)
    }

    /// Refuses a provisional success whose place a repeat with no id has taken, unless that has succeeded too.
    pub fn check_not_replaced(&self, task: TaskId) -> Result<(), Refusal> {
        let Some(Pledge { step, number, launch, .. }) = self.pledges.get(&task) else {
            return Ok(());
        };
        if launch.id.is_some() || self.has_success(step, launch) {
            return Ok(());
        }
        let is_repeat =
            |later: u64, other: &Launch| later > *number && other.name() == launch.name();
        let mut failed = self.steps.get(step).into_iter().flat_map(|it| &it.failures.tasks);
        match self
            .running_with(launch.key)
            .find(|(it, later)| is_repeat(*later, &self.launches[it].1))
        {
            Some((repeat, _)) => Err(Refusal::Busy { home: repeat.node }),
            None if failed.any(|it| is_repeat(it.number, &it.launch)) => Err(Refusal::NotFound),
            None => Ok(()),
        }
    }

    /// See [`Pledge::sealed`].
    pub fn note_sealed(&mut self, task: TaskId, read: Vec<GenId>) {
        self.pledges.entry(task).and_modify(|pledge| pledge.sealed = Some(read));
    }

    pub fn take_sealed(&mut self, task: TaskId) -> Option<Vec<GenId>> {
        self.pledges.get_mut(&task)?.sealed.take()
    }

    /// How many of a step's failed tasks the operator has written off.
    pub fn written_off(&self, step: &str) -> u64 {
        let failed = self.steps.get(step).into_iter().flat_map(|step| &step.failures.tasks);
        failed.filter(|it| it.prospect == Prospect::WrittenOff).count() as u64
    }

    /// Forgets the failure of a task with an id that never started its command, and that nobody awaits.
    pub fn excuse(&mut self, step: &str, key: u64) {
        if let Some(step) = self.steps.get_mut(step) {
            step.failures.remove(|failed| failed.launch.key == key);
        }
    }

    pub fn let_directories_fire(&mut self, task: TaskId) {
        self.holding.remove(&task);
    }

    /// What `Roster::provisional` is to say of `step`.
    pub fn provisional(&self, step: &str) -> Option<bool> {
        let reset_at = self.reset_at(step);
        let own = self
            .pledges
            .iter()
            .filter(|(_, pledge)| *pledge.step == *step && pledge.number > reset_at);
        own.map(|(task, _)| self.holding.contains(task)).max()
    }

    /// See [`RootOp::Settle`](crate::RootOp::Settle). Returns its step, unless a repeat or a reset has
    /// put an end to its pledge.
    pub fn settle(&mut self, task: TaskId, succeeded: bool, ending: Ending) -> Option<Arc<str>> {
        let Pledge { step: name, number, launch, success, .. } = self.pledges.remove(&task)?;
        let step = self.steps.get_mut(&name)?;
        if !succeeded {
            self.unmended.add(number, launch.key);
        }
        if !succeeded && number > step.reset_at {
            match launch.id {
                _ if self.edition >= super::BY_NAME => _ = step.take_success(&launch),
                Some(_) => step.succeeded -= u64::from(step.successes.forget_id(launch.key)),
                None => _ = step.set_outcome(success, false),
            }
            let Ending { cause, input, at_ns, .. } = ending;
            self.record(FailedTask {
                step: name.clone(),
                number,
                node: task.node.node(),
                launch,
                cause,
                input,
                at_ns,
                prospect: Prospect::Awaited,
                has_peers: false,
                last_words: None,
            });
        }
        Some(name)
    }
}
