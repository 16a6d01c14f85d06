//! What is true of the queues between any two commands.

use super::Queues;
use super::claims::Slot;
use super::queue::{Queue, Stage};
use crate::Roster;

impl Queues {
    pub fn check_invariants(&self, roster: &Roster) {
        self.0.values().for_each(Queue::check_invariants);
        for worker in self.0.values().flat_map(|queue| queue.workers.keys()) {
            assert!(!roster.is_retired(worker.0.node), "{worker:?} has outlived its node");
        }
        for &task in roster.sealed.keys().filter(|it| !it.is_branch()) {
            let has_claim = self.0.values().any(|queue| queue.key_of(task).is_some());
            assert!(has_claim, "nobody will report the sealed outputs of {task:?}");
        }
    }
}

impl Queue {
    /// Each match is in the one list that its stage names, and no list has anything else.
    fn check_invariants(&self) {
        let (mut waiting, mut claimed, mut blocked, mut spent) = (0, 0, 0, 0);
        for (key, found) in &self.open {
            let (count, is_listed) = match (&found.stage, found.place()) {
                (Stage::Waiting, None) => continue,
                (Stage::Waiting, Some(place)) => {
                    (&mut waiting, self.waiting.get(&place) == Some(key))
                }
                (Stage::Claimed, _) => (&mut claimed, self.claims.contains_key(key)),
                (Stage::Blocked(input), _) => {
                    (&mut blocked, self.blocked.get(input).is_some_and(|it| it.1.contains(key)))
                }
                (Stage::Spent, _) => (&mut spent, true),
            };
            assert!(is_listed, "{} is {:?}, and not listed so", found.seen.path, found.stage);
            *count += 1;
        }
        assert_eq!(self.waiting.len(), waiting);
        assert_eq!(self.claims.len(), claimed);
        assert_eq!(self.blocked.values().map(|it| it.1.len()).sum::<usize>(), blocked);
        assert_eq!(self.spent, spent as u64);
        assert_eq!(self.scans.values().map(|it| it.1).sum::<u64>(), self.open.len() as u64);
        for (&id, load) in self.loads.iter().filter(|_| self.claims.changed.is_empty()) {
            let held = self.claims.of_worker(id).filter(|(_, it)| it.slot == Slot::Held).count();
            let parked = self.claims.of_worker(id).count() - held;
            assert_eq!([load.held, load.parked], [held, parked].map(|it| it as u32), "{id:?}");
        }
        for (&key, claim) in self.claims.iter() {
            let is_found = claim.task.is_none_or(|(task, _)| self.key_of(task) == Some(key));
            assert!(is_found, "the end of {:?} would not free its claim", claim.task);
        }
    }
}
