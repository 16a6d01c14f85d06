//! How editions 0 to 2 told tasks apart, by what they wrote. Their logs are replayed so.

use std::sync::Arc;

use weir_rules::Pipeline;

use super::successes::signed;
use crate::root::steps::{Step, Steps, tasks_of};
use crate::{Attempt, Ending, FailedTask, Launch, Prospect, TaskId};

/// The marks by which a task that has ended so would be another's repeat, its paths' first.
fn marks_of(launch: &Launch, ending: &Ending) -> impl Iterator<Item = u64> {
    let (key, paths) = (launch.key, if launch.id.is_some() { &[0] } else { &ending.outputs[..] });
    let signatures = ending.rewrote.iter().map(move |&earlier| signed(key, earlier));
    paths.iter().map(move |path| key ^ path).chain(signatures)
}

impl Step {
    /// Puts a task that starts in the place of the one that it repeats, where that shows already.
    /// Returns whether it is a retry.
    pub(in crate::root::steps) fn take_place(&mut self, launch: &Launch) -> bool {
        self.overflow.forget(launch);
        let failures = &mut self.failures;
        let first = |is_like: bool, is_awaited: bool| {
            failures.tasks.iter().position(|failed| {
                failed.launch.key == launch.key
                    && (failed.prospect == Prospect::Awaited) == is_awaited
                    && (!is_like || launch.is_like(&failed.launch))
            })
        };
        let best_first = [(true, true), (true, false), (false, true), (false, false)];
        let best = best_first.into_iter().find_map(|(like, awaited)| first(like, awaited));
        match best.map(|place| &mut failures.tasks[place]) {
            // Only what it writes will show whose retry it is.
            Some(failed) if failed.has_peers || !launch.is_like(&failed.launch) => {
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
    pub(in crate::root::steps) fn follows_a_peer(
        &self,
        (number, launch): (u64, &Launch),
        ending: &Ending,
    ) -> bool {
        let key = launch.key;
        let marks = marks_of(launch, ending);
        self.last_success == Some(key)
            && self.successes.repeated_by(Attempt { key, number, step: 0 }, marks).is_none()
    }

    /// Brings `succeeded` up to date, and returns what stands for the task among the successes.
    pub(in crate::root::steps) fn count_by_files(
        &mut self,
        (number, launch, succeeded, ending): (u64, &Launch, bool, &Ending),
        doubted: Option<(u64, bool)>,
        (name, pipeline): (&str, &Pipeline),
        edition: u32,
        version: u64,
    ) -> Option<u64> {
        // What it changed was another task's, as when a queue's worker removes an earlier one's file.
        if let Some((success, true)) = doubted.filter(|_| succeeded) {
            self.set_outcome(success, true);
        }
        // A script may give each task a step of its own, and those steps are many.
        let room = match tasks_of(name, pipeline) {
            None if !pipeline.step_names().contains(name) => 0,
            tasks => self.successes.room(tasks, self.succeeded),
        };
        let spare = (edition > 0).then(|| self.successes.spare_room());
        let (key, has_id) = (launch.key, launch.id.is_some());
        let (attempt, room) =
            (Attempt { key, number, step: 0 }, if room > 0 { room } else { spare.unwrap_or(0) });
        let repeated = self.successes.repeated_by(attempt, marks_of(launch, ending));
        let seen = ending.saw.iter().map(|&earlier| signed(key, earlier));
        let mut seen = seen.filter_map(|mark| self.successes.task_of(mark));
        // Two that wrote under one command line are workers of a queue, and this is one more.
        let is_idle_repeat =
            seen.next().is_some_and(|first| first < number && seen.all(|other| other == first));
        let success = match repeated {
            _ if has_id && self.successes.has_id(key) => None,
            Some(success) => {
                self.set_outcome(success, succeeded);
                Some(success)
            }
            None if succeeded && is_idle_repeat => {
                self.doubtful += 1;
                None
            }
            None if succeeded => {
                self.succeeded += 1;
                Some(version)
            }
            None => None,
        };
        if let Some(success) = success.filter(|_| repeated.is_none() || spare.is_some()) {
            let is_signed = spare.is_some() && !has_id && !ending.outputs.is_empty();
            let signature = is_signed.then(|| signed(key, number));
            let paths = marks_of(launch, ending).take(ending.outputs.len().max(1));
            self.successes.add(signature.into_iter().chain(paths).take(room), success);
        }
        if succeeded {
            self.overflow.forget(launch);
        }
        if succeeded && !has_id {
            self.last_success = Some(key);
        }
        self.failures.remove(|failed| {
            let has_mended = ending.mended.contains(&failed.number);
            let was_revoked = || {
                repeated.is_some() && self.successes.task_of(signed(key, failed.number)) == repeated
            };
            match failed.launch.key == key {
                true => has_mended || succeeded && (has_id || was_revoked()),
                false => has_mended && succeeded && launch.may_be(&failed.launch),
            }
        });
        success
    }

    /// Says how the task that `success` stands for has now ended. Returns whether it had succeeded.
    pub(in crate::root::steps) fn set_outcome(&mut self, success: u64, succeeded: bool) -> bool {
        let had_succeeded = self.successes.replace(success, succeeded);
        self.succeeded = self.succeeded + u64::from(succeeded) - u64::from(had_succeeded);
        had_succeeded
    }
}

impl Steps {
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
}
