//! Deadlocks through room and a listing: a reader waits for all that a step will write, and that step
//! for the room which the reader would free.

use std::collections::HashSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::NodeId;

/// What keeps a running task from going on, if anything does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskWaits {
    pub step: String,
    /// For how long its node has stood still, if one of its writes waits for room.
    pub stalled_for: Duration,
    pub waits: Vec<StepWait>,
}

/// A wait for what another step writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepWait {
    /// Empty if its rule names none.
    pub step: String,
    /// Whether it lasts until each of that step's tasks has ended. If not, any one may end it.
    pub needs_all: bool,
    /// The request, if it lists a directory that has no rule, or looks for one.
    pub listing: Option<(NodeId, u64)>,
}

/// The tasks that cannot go on before a stalled write does.
pub struct Stuck<'a> {
    stuck: Vec<&'a TaskWaits>,
    free: Vec<&'a TaskWaits>,
}

impl<'a> Stuck<'a> {
    /// Only stalls that have lasted for `least` count.
    pub fn among(tasks: impl Iterator<Item = &'a TaskWaits>, least: Duration) -> Self {
        let (stuck, free) = tasks.partition(|task| task.stalled_for >= least);
        let mut all = Self { stuck, free };
        loop {
            let (is_endless, before) = (all.endless(), all.stuck.len());
            all.stuck.extend(all.free.extract_if(.., |task| task.waits.iter().any(&is_endless)));
            if all.stuck.len() == before {
                return all;
            }
        }
    }

    fn endless(&self) -> impl Fn(&StepWait) -> bool + use<'a> {
        let stuck = HashSet::<&str>::from_iter(self.stuck.iter().map(|&task| &*task.step));
        let free = HashSet::<&str>::from_iter(self.at_work());
        move |wait| match &*wait.step {
            "" => !stuck.is_empty() && free.is_empty(),
            step => stuck.contains(step) && (wait.needs_all || !free.contains(step)),
        }
    }

    /// The steps of the other tasks.
    pub fn at_work(&self) -> impl Iterator<Item = &'a str> {
        self.free.iter().map(|&task| &*task.step)
    }

    /// The listings that wait for stuck tasks, each with its own step.
    pub fn listings(&self) -> Vec<(&'a str, (NodeId, u64))> {
        let (is_endless, mut listings) = (self.endless(), Vec::new());
        for &task in &self.stuck {
            let waits = task.waits.iter().filter(|wait| is_endless(wait));
            listings.extend(waits.filter_map(|wait| Some((&*task.step, wait.listing?))));
        }
        listings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Duration = Duration::from_secs(10);

    fn task(step: &str, stalled_for: Duration) -> TaskWaits {
        TaskWaits { step: step.into(), stalled_for, ..TaskWaits::default() }
    }

    fn waiting(step: &str, writer: &str, needs_all: bool, lists: bool) -> TaskWaits {
        let listing = lists.then_some((NodeId(1), 7));
        let waits = vec![StepWait { step: writer.into(), needs_all, listing }];
        TaskWaits { waits, ..task(step, Duration::ZERO) }
    }

    fn listers(tasks: &[TaskWaits]) -> Vec<&str> {
        Stuck::among(tasks.iter(), LONG).listings().into_iter().map(|(step, _)| step).collect()
    }

    #[test]
    fn a_listing_is_stuck_behind_a_chain_that_ends_in_a_long_stall() {
        let chain = |stalled_for| {
            let image = waiting("image", "calibrate", true, true);
            [image, waiting("calibrate", "ingest", false, false), task("ingest", stalled_for)]
        };
        assert_eq!(listers(&chain(LONG)), ["image"]);
        assert!(listers(&chain(LONG / 2)).is_empty());
    }

    #[test]
    fn a_writer_at_work_may_end_a_wait_for_one_task_but_not_for_all() {
        let (all, one) = (waiting("all", "w", true, true), waiting("one", "w", false, true));
        assert_eq!(listers(&[all, one, task("w", LONG), task("w", Duration::ZERO)]), ["all"]);
    }
}
