//! Successes that may yet be taken back: by a repeat that has begun to change their files, or by the
//! failure of a file that was left growing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Step, Steps};
use crate::root::successes::signed;
use crate::{Ending, FailedTask, Launch, Prospect, TaskId};

/// A task that has succeeded, and has files that are still growing.
#[derive(Serialize, Deserialize)]
pub(super) struct Pledge {
    pub step: Arc<str>,
    pub number: u64,
    pub launch: Launch,
    /// What stands for its task among the step's successes.
    pub success: u64,
}

impl Steps {
    pub fn reset_at(&self, step: &str) -> u64 {
        self.steps.get(step).map_or(0, |step| step.reset_at)
    }

    /// See [`RootOp::Repeat`](crate::RootOp::Repeat). Returns the task's step.
    pub fn repeat(&mut self, task: TaskId, earlier: u64) -> Option<Arc<str>> {
        let (name, (number, launch)) = self.running.get(&task).zip(self.launches.get(&task))?;
        let step = self.steps.get_mut(name)?;
        let success = step.successes.task_of(signed(launch.key, earlier))?;
        if success < *number && !self.repeats.contains_key(&task) {
            let had_succeeded = step.set_outcome(success, false);
            self.repeats.insert(task, (success, had_succeeded));
        }
        Some(name.clone())
    }

    /// See [`RootOp::Settle`](crate::RootOp::Settle). Returns its step, unless a repeat or a reset has
    /// put an end to its pledge.
    pub fn settle(&mut self, task: TaskId, succeeded: bool, ending: Ending) -> Option<Arc<str>> {
        let Pledge { step: name, number, launch, success } = self.pledges.remove(&task)?;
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
            });
        }
        Some(name)
    }
}

impl Step {
    /// Says how the task that `success` stands for has now ended. Returns whether it had succeeded.
    pub(super) fn set_outcome(&mut self, success: u64, succeeded: bool) -> bool {
        let had_succeeded = self.successes.replace(success, succeeded);
        self.succeeded = self.succeeded + u64::from(succeeded) - u64::from(had_succeeded);
        had_succeeded
    }
}
