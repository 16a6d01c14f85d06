//! Finding running tasks without going through them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Steps;
use crate::TaskId;

/// Of the running tasks that have a [`Launch`](crate::Launch). It is not stored.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Index {
    by_number: BTreeMap<u64, TaskId>,
    /// Keys and numbers.
    by_key: BTreeSet<(u64, u64)>,
    by_step: BTreeMap<Arc<str>, BTreeSet<u64>>,
}

impl Index {
    pub fn add(&mut self, task: TaskId, step: &Arc<str>, number: u64, key: u64) {
        self.by_number.insert(number, task);
        self.by_key.insert((key, number));
        self.by_step.entry(step.clone()).or_default().insert(number);
    }

    pub fn remove(&mut self, step: &str, number: u64, key: u64) {
        self.by_number.remove(&number);
        self.by_key.remove(&(key, number));
        if self.by_step.get_mut(step).is_some_and(|all| all.remove(&number) && all.is_empty()) {
            self.by_step.remove(step);
        }
    }
}

impl Steps {
    /// Comes after a snapshot is read.
    pub fn derive(&mut self) {
        self.index = self.derived_index();
    }

    pub(super) fn derived_index(&self) -> Index {
        let mut index = Index::default();
        for (&task, step) in &self.running {
            if let Some((number, launch)) = self.launches.get(&task) {
                index.add(task, step, *number, launch.key);
            }
        }
        index
    }

    /// The running task whose attempt has this number.
    pub fn running_as(&self, number: u64) -> Option<TaskId> {
        self.index.by_number.get(&number).copied()
    }

    /// Each with its number, oldest first, as in the next.
    pub(super) fn running_in(&self, step: &str) -> impl Iterator<Item = (TaskId, u64)> {
        let numbers = self.index.by_step.get(step).into_iter().flatten();
        numbers.filter_map(|&number| Some((self.running_as(number)?, number)))
    }

    pub(super) fn running_with(&self, key: u64) -> impl Iterator<Item = (TaskId, u64)> {
        let numbers = self.index.by_key.range((key, 0)..=(key, u64::MAX));
        numbers.filter_map(|&(_, number)| Some((self.running_as(number)?, number)))
    }
}
