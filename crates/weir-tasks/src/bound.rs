//! Deadlocks through room: files that fill a node, and cannot go before a write that they stall.
//!
//! A task's files under `"exit"` commit, and those that it has read are freed, only when it ends.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use weir_core::{GenId, Name};

use crate::listers::TaskWaits;

/// What one node says of its tasks that have waited for a while.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standstill {
    /// Whether it found itself full of bound files, the last time that it looked.
    pub is_bound: bool,
    pub tasks: Vec<Binding>,
    /// Of all its running tasks.
    pub progress: Vec<TaskWaits>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Binding {
    /// Whether one of its writes waits for room.
    pub is_stalled: bool,
    /// Whether it waits for a second copy that no node has room for.
    pub lacks_second: bool,
    /// The files whose bytes or commits it waits for.
    pub awaits: Vec<Name>,
    /// The files that it has open for writing.
    pub writes: Vec<Name>,
    /// The generations that stay until it goes on.
    pub keeps: Vec<GenId>,
}

/// The generations that stay until stalled writes end, on the nodes for which `counts` holds.
pub fn bound(nodes: &[Standstill], counts: impl Fn(&Standstill) -> bool) -> HashSet<GenId> {
    let mut free = Vec::new();
    let is_full = |node: &Standstill| counts(node) || node.tasks.iter().any(|it| it.lacks_second);
    let are_all_full = nodes.iter().all(is_full);
    for node in nodes {
        let is_stalled =
            |task: &Binding| task.is_stalled && counts(node) || task.lacks_second && are_all_full;
        free.extend(node.tasks.iter().map(|task| (is_stalled(task), task)));
    }
    let (mut stuck_paths, mut kept) = (HashSet::new(), HashSet::new());
    loop {
        let is_stuck = |(is_stalled, task): &mut (bool, &Binding)| {
            *is_stalled || task.awaits.iter().any(|path| stuck_paths.contains(path))
        };
        let stuck = Vec::from_iter(free.extract_if(.., is_stuck));
        if stuck.is_empty() {
            return kept;
        }
        for (_, task) in stuck {
            stuck_paths.extend(&task.writes);
            kept.extend(&task.keeps);
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;

    #[test]
    fn only_tasks_that_wait_for_a_stalled_write_bind_files() {
        let id = |serial| GenId { home: Incarnation(1), serial };
        let task = |serial, awaits: &str, writes: &str| Binding {
            is_stalled: awaits.is_empty(),
            lacks_second: false,
            awaits: vec![awaits.as_bytes().into()],
            writes: vec![writes.as_bytes().into()],
            keeps: vec![id(serial)],
        };
        let tasks = vec![task(0, "cal", "sum"), task(1, "raw", "cal"), task(2, "other", "log")];
        let stalled = Standstill { tasks: vec![task(3, "", "raw")], ..Standstill::default() };
        let nodes = [Standstill { is_bound: true, tasks, ..Standstill::default() }, stalled];
        assert_eq!(bound(&nodes, |_| true), HashSet::from([0, 1, 3].map(id)));
        assert_eq!(bound(&nodes, |node| node.is_bound), HashSet::new());
    }
}
