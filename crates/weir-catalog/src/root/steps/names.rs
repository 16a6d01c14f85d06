//! Counting a step's tasks by their [names](Launch::name). What a task reads or writes counts for nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use super::{Step, Steps};
use crate::{FailedTask, Launch, Prospect, TaskId};

/// The first edition of the root group that counts so.
pub(super) const BY_NAME: u32 = 3;
/// How many names a step keeps, unless it has more `tasks`.
const MOST_NAMES: u64 = 1 << 18;
/// Beyond this many, a reset forgets the names of the nights before the one that it ends.
const MOST_EARLIER_NAMES: usize = 1 << 14;
/// What a name takes in a tree that is filled at random.
const NAME_BYTES: usize = 28;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Names {
    /// How many successes have each. Only runs without an id that overlapped can share one.
    successes: BTreeMap<u64, u32>,
    /// Successes from an earlier edition, whose names are unknown. Any run without an id may repeat one.
    unknown: u64,
    /// See [`StepReport::unnamed_repeats`](crate::StepReport::unnamed_repeats).
    pub unnamed_repeats: u64,
    /// See [`Started::had_success`](crate::Started::had_success).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    before_reset: BTreeSet<u64>,
}

impl Names {
    pub fn has(&self, name: u64) -> bool {
        self.successes.contains_key(&name)
    }

    pub fn heap_bytes(&self) -> usize {
        (self.successes.len() + self.before_reset.len()) * NAME_BYTES
    }
}

impl Steps {
    /// Takes over what earlier editions have counted. They kept an id's name among their marks.
    pub fn go_by_names(&mut self) {
        for step in self.steps.values_mut() {
            let marks = std::mem::take(&mut step.successes).into_marks();
            step.names.successes.extend(marks.map(|mark| (mark, 1)));
            step.names.unknown = step.last_success.take().map_or(0, |_| step.succeeded);
            step.names.unnamed_repeats = std::mem::take(&mut step.doubtful);
        }
    }

    /// As [`Self::reset`]. A step that `remembers` keeps the names of its successes, and those from before
    /// its last reset if there is room.
    pub fn reset_remembering(
        &mut self,
        names: &[Arc<str>],
        version: u64,
        remembers: impl Fn(&str) -> bool,
    ) {
        let mut kept = Vec::new();
        for (name, step) in &mut self.steps {
            if (names.is_empty() || names.contains(name)) && remembers(name) {
                let mut all = std::mem::take(&mut step.names.before_reset);
                if all.len() + step.names.successes.len() > MOST_EARLIER_NAMES
                    && !step.names.successes.is_empty()
                {
                    all.clear();
                }
                all.extend(step.names.successes.keys());
                kept.push((name.clone(), all));
            }
        }
        self.reset(names, version);
        for (name, all) in kept {
            self.steps.entry(name).and_modify(|step| step.names.before_reset = all);
        }
    }

    pub fn had_success(&self, step: &str, launch: &Launch) -> bool {
        self.steps.get(step).is_some_and(|step| step.names.before_reset.contains(&launch.name()))
    }

    /// Whether a task that started so would take the place of a success.
    pub fn has_success(&self, step: &str, launch: &Launch) -> bool {
        self.id_has_success(step, launch.name())
    }

    /// The same by the key of a task with an id, which is its name.
    pub fn id_has_success(&self, step: &str, key: u64) -> bool {
        self.steps.get(step).is_some_and(|step| step.names.has(key))
    }

    /// Whether a running task has no id, and another run with its name may count towards `tasks` beside it.
    pub fn may_count_twice(&self, task: TaskId, pipeline: &Pipeline) -> bool {
        let Some((step, (number, launch))) = self.running.get(&task).zip(self.launches.get(&task))
        else {
            return false;
        };
        launch.id.is_none()
            && super::tasks_of(step, pipeline).is_some()
            && (self.has_success(step, launch)
                || self.running_with(launch.key).any(|(_, other)| other > *number))
    }
}

impl Step {
    /// Takes back a success that `launch` may have had, if there is one.
    pub(super) fn take_success(&mut self, launch: &Launch) -> bool {
        let (name, Names { successes, unknown, .. }) = (launch.name(), &mut self.names);
        match successes.get_mut(&name) {
            Some(1) => _ = successes.remove(&name),
            Some(count) => *count -= 1,
            None if launch.id.is_none() && *unknown > 0 => *unknown -= 1,
            None => return false,
        }
        self.succeeded = self.succeeded.saturating_sub(1);
        true
    }

    /// Puts a task that starts in the place of the one that it repeats, and returns whether it is a
    /// retry. Of a success and a failure with its name it takes the success, so that none counts twice.
    pub(super) fn take_place_by_name(&mut self, launch: &Launch) -> bool {
        self.overflow.forget(launch);
        let name = launch.name();
        let is_namesake = |it: &FailedTask| it.launch.key == launch.key && it.launch.name() == name;
        let namesakes = self.failures.tasks.iter().filter(|it| is_namesake(it));
        let retried = namesakes.min_by_key(|it| it.prospect != Prospect::Awaited);
        if let Some(number) = retried.map(|it| it.number).filter(|_| !self.names.has(name)) {
            self.failures.remove(|failed| failed.number == number);
            return true;
        }
        let is_repeat = self.take_success(launch);
        self.names.unnamed_repeats += u64::from(is_repeat && launch.id.is_none());
        // A step does not fail for a task that may have been run again under another name.
        let may_be_retried = |it: &&mut FailedTask| {
            it.prospect == Prospect::Awaited
                && (is_namesake(it) || !is_repeat && launch.may_be(&it.launch))
        };
        if let Some(failed) = self.failures.tasks.iter_mut().find(may_be_retried) {
            failed.prospect = Prospect::MaybeRetried;
        }
        launch.id.is_some()
    }

    /// Counts a success. Past its room for them, a step with `tasks` counts no more.
    pub(super) fn count_by_name(&mut self, launch: &Launch, mended: &[u64], tasks: Option<u64>) {
        let (name, successes) = (launch.name(), &mut self.names.successes);
        let room = tasks.unwrap_or(0).max(MOST_NAMES);
        let is_kept = (successes.len() as u64) < room || successes.contains_key(&name);
        if is_kept {
            *successes.entry(name).or_default() += 1;
        }
        self.succeeded += u64::from(is_kept || tasks.is_none());
        self.overflow.forget(launch);
        self.failures.remove(|failed| {
            match launch.id.is_some() && failed.launch.key == launch.key {
                true => true,
                // No retry is awaited for files that have been written again.
                false => mended.contains(&failed.number) && launch.may_be(&failed.launch),
            }
        });
    }
}
