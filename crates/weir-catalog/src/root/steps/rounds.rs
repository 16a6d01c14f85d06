//! A step's success speaks only for the tasks that it knew of.
//!
//! A new task that starts after it begins another *round*, as when nobody has run `weir reset` before the next
//! night. The step is then open until `tasks` more have succeeded, or until `weir finish`.

use serde::{Deserialize, Serialize};

use super::Steps;
use crate::Launch;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Round {
    /// The failures of attempts before this number no longer count, since the step has succeeded without them.
    pub since: u64,
    /// How many of the step's successes, had or to come, are those of earlier rounds' tasks.
    pub earlier_tasks: u64,
}

impl Round {
    pub fn is_first(&self) -> bool {
        *self == Self::default()
    }
}

impl Steps {
    /// Comes before the start of a task at `version`. Returns whether it begins another round.
    pub fn enter_round(
        &mut self,
        name: &str,
        launch: &Launch,
        has_succeeded: bool,
        version: u64,
    ) -> bool {
        let Some(step) =
            self.steps.get(name).filter(|step| has_succeeded || !step.round.is_first())
        else {
            return false;
        };
        if step.names.has(launch.name())
            || launch.id.is_some() && self.running_with(launch.key).next().is_some()
        {
            return false;
        }
        let failures = step.failures.tasks.iter();
        let (round, is_new) =
            match failures.clone().find(|failed| failed.launch.name() == launch.name()) {
                Some(retried) => {
                    let earlier_tasks =
                        step.round.earlier_tasks + u64::from(retried.number < step.round.since);
                    (Round { earlier_tasks, ..step.round }, false)
                }
                None if has_succeeded => {
                    let running = self.running_in(name).map(|(_, number)| number);
                    let running = Vec::from_iter(running.filter(|&number| number > step.reset_at));
                    let since = running.iter().copied().min().unwrap_or(version);
                    let to_come =
                        running.len() + failures.filter(|failed| failed.number >= since).count();
                    (Round { since, earlier_tasks: step.succeeded + to_come as u64 }, true)
                }
                None => return false,
            };
        if let Some(step) = self.steps.get_mut(name) {
            step.round = round;
            step.finished.take_if(|_| is_new);
        }
        is_new
    }

    /// `weir finish` at `version` does without the tasks that have failed, and not without those that will.
    pub fn forgive_failures(&mut self, name: &str, version: u64) {
        if let Some(step) = self.steps.get_mut(name) {
            step.round.since = version;
        }
    }
}
