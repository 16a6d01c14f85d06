//! How editions 0 to 2 recognised a repeat by its files. Their logs are replayed so.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Attempt;

const MAX_OUTPUTS: usize = 1 << 14;
/// How many marks the tasks of a step with `tasks` share. Each gets one at least.
const SHARED_MARKS: u64 = 1 << 18;
/// For a step without `tasks`, whose count decides nothing.
const SPARE_MARKS: usize = 1 << 14;
/// What a mark takes in a tree that is filled at random.
const MARK_BYTES: usize = 28;

/// A task with an id leaves its key as a mark. Any other leaves one for each of some of its files,
/// made of its key and the path, and one for its files' signature: see [`signed`].
#[derive(Default, Serialize, Deserialize)]
pub(in crate::root::steps) struct Successes {
    /// Each with the version at which its task first succeeded, which stands for that task.
    marks: BTreeMap<u64, u64>,
    /// The tasks whose last repeat failed.
    undone: BTreeSet<u64>,
}

/// The mark of the files that the attempt with this key and number committed.
pub(in crate::root::steps) fn signed(key: u64, number: u64) -> u64 {
    crate::digest(key, [&number.to_le_bytes()[..]])
}

impl Successes {
    /// How many more marks it may leave. `weir apply` may yet raise `tasks`, or give the step some.
    pub fn spare_room(&self) -> usize {
        usize::from((self.marks.len() as u64) < SHARED_MARKS) * 2
    }

    /// How many marks the next task to succeed may leave.
    pub fn room(&self, tasks: Option<u64>, succeeded: u64) -> usize {
        match tasks {
            Some(tasks) if succeeded < tasks => {
                ((SHARED_MARKS / tasks) as usize).clamp(1, MAX_OUTPUTS)
            }
            Some(_) => 0,
            None => SPARE_MARKS.saturating_sub(self.marks.len()).min(4),
        }
    }

    pub fn add(&mut self, marks: impl Iterator<Item = u64>, version: u64) {
        marks.for_each(|mark| _ = self.marks.entry(mark).or_insert(version));
    }

    pub fn task_of(&self, mark: u64) -> Option<u64> {
        self.marks.get(&mark).copied()
    }

    pub fn has_id(&self, key: u64) -> bool {
        self.marks.contains_key(&key)
    }

    /// Says whether the task with this id had succeeded.
    pub fn forget_id(&mut self, key: u64) -> bool {
        self.marks.remove(&key).is_some()
    }

    /// The task that had left one of these marks before `attempt` started.
    pub fn repeated_by(&self, attempt: Attempt, marks: impl Iterator<Item = u64>) -> Option<u64> {
        let mut tasks = marks.filter_map(|mark| self.marks.get(&mark).copied());
        tasks.find(|&ended_at| ended_at < attempt.number)
    }

    /// Puts a repeat's outcome in the place of `task`'s. Returns whether that was a success.
    pub fn replace(&mut self, task: u64, succeeded: bool) -> bool {
        if succeeded { !self.undone.remove(&task) } else { self.undone.insert(task) }
    }

    pub fn into_marks(self) -> impl Iterator<Item = u64> {
        self.marks.into_keys()
    }

    pub fn heap_bytes(&self) -> usize {
        (self.marks.len() + self.undone.len()) * MARK_BYTES
    }
}
