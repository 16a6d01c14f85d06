//! What is true of the root group between any two commands.

use super::Root;

impl Root {
    /// Panics unless the state is sound. `version` is that of its last command.
    pub fn check_invariants(&self, version: u64) {
        assert!(self.version <= version, "the roster is ahead of the log");
        for (&node, member) in &self.roster.members {
            assert_eq!(member.incarnation.node(), node, "{member:?} is listed as another node");
            assert!(member.incarnation.ordinal() <= version, "{member:?} is ahead of the log");
        }
        for &task in self.roster.fenced.keys() {
            assert!(!self.roster.is_retired(task.node), "the repeat of {task:?} waits in vain");
        }
        for (step, report) in self.step_reports() {
            assert_eq!(self.roster.step(&step), report.state, "nodes are misled about {step}");
        }
        self.steps.check_invariants(&self.roster);
        self.queues.check_invariants(&self.roster);
    }
}
