//! Successes that may yet be taken back, by the failure of a file that was left growing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Steps;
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
