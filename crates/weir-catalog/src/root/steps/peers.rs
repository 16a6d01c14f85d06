//! The tasks that ran beside a successful one. Several may fill one folder, as they do a zarr store.

use std::sync::Arc;

use super::Steps;
use crate::root::Root;
use crate::{Refusal, TaskId};

/// Beyond this many of a step's, the oldest are forgotten.
const MOST_OVERLAPS: usize = 1 << 14;

impl Steps {
    /// See [`Started::beside`](crate::Started::beside).
    pub fn running_beside(&self, task: TaskId) -> Vec<u64> {
        let own = self.launches.get(&task).filter(|(_, launch)| launch.id.is_none());
        let Some((own_number, own)) = own else { return Vec::new() };
        let numbers = self.running_with(own.key).map(|(_, number)| number);
        numbers.take_while(|number| number < own_number).collect()
    }

    /// Notes that the attempt with this number has succeeded at `version`.
    pub(super) fn note_overlap(&mut self, name: &Arc<str>, number: u64, version: u64) {
        let oldest = self.running_in(name).next().map_or(u64::MAX, |(_, number)| number);
        let Some(step) = self.steps.get_mut(name) else { return };
        step.overlaps.push_back((number, version));
        while step.overlaps.len() > MOST_OVERLAPS
            || step.overlaps.front().is_some_and(|&(_, ended_at)| ended_at < oldest)
        {
            step.overlaps.pop_front();
        }
    }

    /// See [`Query::Peers`](crate::Query::Peers).
    pub fn check_peers_over(&self, attempt: u64) -> Result<(), Refusal> {
        let peer = self.steps.iter().find_map(|(name, step)| {
            let &(_, ended_at) = step.overlaps.iter().find(|(number, _)| *number == attempt)?;
            self.running_in(name).find(|&(_, number)| step.reset_at < number && number < ended_at)
        });
        peer.map_or(Ok(()), |(task, _)| Err(Refusal::Busy { home: task.node }))
    }
}

impl Root {
    /// See [`Query::Running`](crate::Query::Running).
    pub fn running_attempts(&self, step: &str) -> Vec<u64> {
        let reset_at = self.steps.steps.get(step).map_or(0, |step| step.reset_at);
        let numbers = self.steps.running_in(step).map(|(_, number)| number);
        let mut numbers = Vec::from_iter(numbers.filter(|&number| number > reset_at));
        numbers.sort_unstable();
        numbers
    }
}
