//! Files that tasks update in turn, under a lock.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Call, Handle, History, NEVER};
use super::{Promise, Verdict};
use crate::record::{Op, Outcome};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut ledgers: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for handle in history.handles.values() {
        if handle.calls.first().is_some_and(|call| matches!(call.op, Op::Lock | Op::ReadEntries)) {
            ledgers.entry(&handle.path).or_default().push(handle);
        }
    }
    for handles in ledgers.values() {
        let ledger = Ledger { history, handles };
        for handle in handles {
            ledger.check_entries(handle, verdict);
            ledger.check_alone(handle, verdict);
        }
        ledger.check_errors(verdict);
    }
}

struct Ledger<'a> {
    history: &'a History,
    handles: &'a [&'a Handle],
}

fn call_of(handle: &Handle, op: Op) -> Option<&Call> {
    handle.calls.iter().find(|call| call.op == op)
}

impl Ledger<'_> {
    fn succeeded(&self, handle: &Handle) -> bool {
        matches!(self.history.task_of(handle).exit, Some((_, 0)))
    }

    /// A reader finds only entries that were made, once each, and all that were confirmed.
    fn check_entries(&self, reader: &Handle, verdict: &mut Verdict) {
        let history = self.history;
        let Some(read) = call_of(reader, Op::ReadEntries) else { return };
        let Some(Outcome::Entries(entries)) = &read.outcome else { return };
        let entered = self.handles.iter().filter_map(|&h| Some((h, call_of(h, Op::Enter)?)));
        let made: BTreeSet<_> = (entered.clone())
            .filter(|(_, enter)| history.may_precede(enter.began_ns, read.ended_ns))
            .map(|(writer, _)| writer.id)
            .collect();
        let found = BTreeSet::from_iter(entries.iter().copied());
        let is_right = found.len() == entries.len() && found.is_subset(&made);
        verdict.require(Promise::RightBytes, is_right, || history.describe(reader, read));

        // A holder whose node is cut off may have lost its lock, and then its task fails.
        if history.is_excused(reader, read) && !self.succeeded(reader) {
            return;
        }
        for (writer, enter) in entered.filter(|(writer, _)| self.succeeded(writer)) {
            let exited_ns = history.task_of(writer).exited_ns();
            let is_due = match call_of(reader, Op::Lock) {
                Some(_) => history.surely_precedes(enter.ended_ns, read.began_ns),
                None => history.surely_precedes(exited_ns, history.task_of(reader).launched_ns),
            };
            if is_due && !history.disaster_between(enter.began_ns, NEVER, read.ended_ns) {
                verdict.require(Promise::NoLostUpdate, found.contains(&writer.id), || {
                    let (read, enter) =
                        (history.describe(reader, read), history.describe(writer, enter));
                    format!("{read}, though {enter}")
                });
            }
        }
    }

    /// No two tasks that succeeded held the lock at once.
    fn check_alone(&self, holder: &Handle, verdict: &mut Verdict) {
        let history = self.history;
        let held = |handle| {
            let (lock, unlock) = (call_of(handle, Op::Lock)?, call_of(handle, Op::Unlock)?);
            self.succeeded(handle).then_some((lock, unlock.began_ns))
        };
        let Some((lock, until_ns)) = held(holder) else { return };
        let overlaps = |(other, other_until_ns): (&Call, i64)| {
            history.surely_precedes(other.ended_ns, until_ns)
                && history.surely_precedes(lock.ended_ns, other_until_ns)
        };
        let mut others = self.handles.iter().filter(|h| h.id != holder.id).filter_map(|h| held(h));
        verdict.require(Promise::NoLostUpdate, !others.any(overlaps), || {
            format!("{}, and another had it too", history.describe(holder, lock))
        });
    }

    /// On one healthy node, tasks that nobody kills get what they would on a disk.
    fn check_errors(&self, verdict: &mut Verdict) {
        let history = self.history;
        let updaters = self.handles.iter().filter(|handle| call_of(handle, Op::Lock).is_some());
        let tasks: Vec<_> = updaters.clone().map(|handle| history.task_of(handle)).collect();
        let is_as_on_disk = tasks.iter().all(|task| {
            task.node == tasks[0].node
                && history.excused_from_ns(task) == NEVER
                && task.quit.is_some_and(|(_, _, on_purpose)| !on_purpose)
        });
        for handle in updaters.filter(|_| is_as_on_disk) {
            let last = &handle.calls[handle.calls.len() - 1];
            verdict.require(Promise::HealthyWritersSucceed, self.succeeded(handle), || {
                format!("{}: {:?}", history.describe(handle, last), history.task_of(handle).stderr)
            });
        }
    }
}
