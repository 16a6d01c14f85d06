//! What is true of the tasks and their counts between any two commands.

use itertools::Itertools;

use super::Steps;
use crate::Roster;

impl Steps {
    pub fn check_invariants(&self, roster: &Roster) {
        let running = self.running.values().counts();
        assert!(running.keys().all(|&name| self.steps.contains_key(name)), "a task has no step");
        for (name, step) in &self.steps {
            let count = running.get(name).map_or(0, |&count| count as u64);
            assert_eq!(step.running, count, "the running tasks of {name} are miscounted");
        }
        for task in self.running.keys().chain(self.unsealed_pledges()) {
            assert!(!roster.is_retired(task.node), "{task:?} has outlived its node");
        }
        for &task in self.launches.keys() {
            assert!(self.is_running(task), "the launch of {task:?} has outlived it");
        }
        assert_eq!(self.index, self.derived_index(), "the index has drifted from the tasks");
    }
}
