//! What `keep` frees, and what `save_to` saves.

use std::collections::{BTreeMap, BTreeSet};

use super::attempt::{Attempt, Attempts, Opener};
use super::history::{Call, Handle, History, NEVER};
use super::reads::Reading;
use super::{Promise, Verdict};
use crate::record::{Op, Outcome};
use crate::rules::{Rule, Step, frees_any_version, successor};

/// A task that leaves no more than this unread has read a file through.
const UNREAD_BYTES: u64 = 4096;

/// Notes on each attempt when the step that frees it may have read it, and when it surely had.
pub fn note_readings(history: &History, attempts: &mut Attempts, readings: &[Reading]) {
    for Reading { handle, fitting } in readings {
        let task = history.task_of(handle);
        let (Step::Calibrate, Some((quit_ns, 0, _))) = (task.step, task.quit) else { continue };
        let last_read = handle.calls.iter().rev().find_map(|call| match (call.op, &call.outcome) {
            (Op::Read { offset, .. }, Some(Outcome::Data { length, .. })) => {
                Some((offset, *length))
            }
            _ => None,
        });
        let Some((offset, length)) = last_read else { continue };
        for &id in fitting {
            let attempt = attempts.get_mut(id);
            if attempt.size() <= offset + length + UNREAD_BYTES {
                attempt.maybe_read_ns = attempt.maybe_read_ns.min(quit_ns);
            }
            if let (Some((exited_ns, 0)), 0, 1) = (task.exit, length, fitting.len()) {
                attempt.surely_read_ns = attempt.surely_read_ns.min(exited_ns);
            }
        }
    }
}

/// Notes on each attempt that is kept until an output which tasks opened it last.
pub fn note_openers<'a>(history: &History, attempts: &mut Attempts<'a>, readings: &[Reading<'a>]) {
    let mut opened: Vec<_> = (readings.iter())
        .filter(|it| Rule::of(&it.handle.path) == Rule::Until)
        .filter(|it| it.handle.calls[0].errno().is_none())
        .collect();
    opened.sort_by_key(|it| it.handle.calls[0].ended_ns);
    let last: BTreeMap<_, _> =
        opened.into_iter().map(|it| ((it.handle.task, &it.handle.path), it)).collect();
    for &Reading { handle, ref fitting } in last.into_values() {
        let open = &handle.calls[0];
        let current = attempts.current(history, &handle.path, handle, open);
        let met: BTreeSet<_> =
            current.iter().map(|it| it.handle.id).filter(|id| fitting.contains(id)).collect();
        for &id in &met {
            let opener = Opener { task: handle.task, open, is_sure: met.len() == 1 };
            attempts.get_mut(id).openers.push(opener);
        }
    }
}

/// The open of `kept` by the task that made `output`.
fn opener<'k, 'a>(kept: &'k Attempt<'a>, output: &Attempt) -> Option<&'k Opener<'a>> {
    kept.openers.iter().find(|it| it.task == output.handle.task)
}

pub fn may_be_freed(history: &History, attempts: &Attempts, attempt: &Attempt, at_ns: i64) -> bool {
    let path = &attempt.handle.path;
    attempt.may_be_committed(history, at_ns)
        && match Rule::of(path) {
            Rule::Once => history.may_precede(attempt.maybe_read_ns, at_ns),
            Rule::Until if !frees_any_version(path) => attempts.at(&successor(path)).any(|next| {
                next.may_be_committed(history, at_ns)
                    && opener(attempt, next)
                        .is_some_and(|it| history.may_precede(it.open.began_ns, next.met_ns))
            }),
            Rule::Until => attempts.at(&successor(path)).any(|next| {
                // One that was committed before this file had its name was not made from it.
                let settled_ns = next.proved_ns.max(next.task.exited_ns());
                next.may_be_committed(history, at_ns)
                    && !history.surely_precedes(settled_ns, attempt.create.began_ns)
                    && !is_from_predecessor(history, attempts, attempt, next)
            }),
            _ => false,
        }
}

/// The last time that the task which made `output` opened `path`.
fn last_open<'h>(history: &'h History, output: &Attempt, path: &str) -> Option<&'h Call> {
    let own =
        history.handles.values().filter(|it| it.task == output.handle.task && it.path == path);
    let opens = own.filter_map(|it| it.calls.first()).filter(|it| it.op == Op::Open);
    opens.max_by_key(|open| open.ended_ns)
}

/// Whether `output` surely was growing or its task had done opening `kept`'s name, and `kept` surely took the place of a file that could be read.
fn is_from_predecessor(
    history: &History,
    attempts: &Attempts,
    kept: &Attempt,
    output: &Attempt,
) -> bool {
    let (path, &Call { began_ns, ended_ns, .. }) = (&kept.handle.path, kept.create);
    let was_there = |old: &Attempt| {
        history.surely_precedes(old.proved_ns, began_ns)
            && !attempts.may_be_nameless(history, old.handle.id, began_ns - 1)
    };
    let opened_ns = last_open(history, output, path).map_or(NEVER, |open| open.ended_ns);
    history.surely_precedes(output.create.ended_ns.min(opened_ns), began_ns)
        && !attempts.at(&successor(path)).any(|any| any.may_be_committed(history, ended_ns))
        && attempts.at(path).any(was_there)
}

pub fn check(history: &History, attempts: &Attempts, readings: &[Reading], verdict: &mut Verdict) {
    for reading in readings {
        check_not_overdue(history, attempts, readings, reading, verdict);
    }
    let mut settled: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for handle in history.handles.values() {
        let [call @ Call { op: Op::ReadSaved { settled: is_settled }, .. }] = &handle.calls[..]
        else {
            continue;
        };
        if let Some(Outcome::Data { .. }) = call.outcome {
            let is_whole = attempts.at(&handle.path).any(|attempt| is_copy(history, attempt, call));
            verdict.require(Promise::SavedWhole, is_whole, || history.describe(handle, call));
        }
        if *is_settled && call.outcome.is_some() {
            settled.entry(&handle.path).or_default().push((handle, call));
        }
    }
    settled.values().for_each(|looks| check_saved(history, attempts, looks, verdict));
}

/// A file that could still be read must not have been due to be freed long before.
fn check_not_overdue(
    history: &History,
    attempts: &Attempts,
    readings: &[Reading],
    reading: &Reading,
    verdict: &mut Verdict,
) {
    let (handle, &[id]) = (reading.handle, reading.fitting.as_slice()) else { return };
    let due_ns = match Rule::of(&handle.path) {
        Rule::Once => attempts.get(id).surely_read_ns,
        Rule::Until if !frees_any_version(&handle.path) => {
            let (kept, awaited) = (attempts.get(id), successor(&handle.path));
            let is_made_from_it = |next: &&Attempt| {
                opener(kept, next).is_some_and(|it| {
                    it.is_sure && history.may_precede(it.open.ended_ns, next.met_ns)
                })
            };
            let first = attempts.at(&awaited).filter(is_made_from_it).map(|it| it.proved_ns).min();
            first.unwrap_or(NEVER).max(kept.proved_ns)
        }
        Rule::Until => {
            let (kept, awaited) = (attempts.get(id), successor(&handle.path));
            let named_ns = kept.create.ended_ns;
            let replaces = (attempts.at(&handle.path))
                .any(|old| old.handle.id != id && old.may_be_committed(history, named_ns));
            // An output may be made from the version that this replaces: if it was already growing, or
            // if its task opened the name only before, and got no byte that shows it to be this version.
            let has_opened_earlier = |next: &Attempt| {
                let is_own = |it: &&Reading| {
                    it.handle.task == next.handle.task
                        && it.handle.path == handle.path
                        && it.handle.calls[0].errno().is_none()
                };
                let is_earlier = |it: &Reading| {
                    history.may_precede(it.handle.calls[0].ended_ns, named_ns)
                        && it.fitting.iter().any(|&other| other != id)
                };
                let mut own = readings.iter().filter(is_own).peekable();
                own.peek().is_some() && own.all(is_earlier)
            };
            let is_later = |next: &&Attempt| match replaces {
                true => {
                    history.surely_precedes(named_ns, next.create.began_ns)
                        && !has_opened_earlier(next)
                }
                false => !next.may_be_committed(history, named_ns),
            };
            let first = attempts.at(&awaited).filter(is_later).map(|next| next.proved_ns).min();
            first.unwrap_or(NEVER).max(kept.proved_ns)
        }
        _ => return,
    };
    if handle.calls.iter().any(|call| matches!(call.outcome, Some(Outcome::Data { .. }))) {
        let open = &handle.calls[0];
        let late = history.longest_calm(&history.task_of(handle).node, due_ns, open.began_ns);
        verdict.require(Promise::FreedByRule, late <= history.limits.stall, || {
            format!("{}, though it was due to be freed", history.describe(handle, open))
        });
    }
}

/// Machines may each have a folder of their own, so one look that finds the last commit is enough.
fn check_saved(
    history: &History,
    attempts: &Attempts,
    looks: &[(&Handle, &Call)],
    verdict: &mut Verdict,
) {
    let Some(&(handle, last)) = looks.iter().max_by_key(|(_, call)| call.began_ns) else { return };
    let met = attempts.current(history, &handle.path, handle, last);
    let is_due = |attempt: &&Attempt| {
        history.surely_precedes(attempt.proved_ns, history.task_of(handle).launched_ns)
            && !attempt.may_be_unreadable(history, last.ended_ns)
    };
    if !met.is_empty() && met.iter().all(is_due) {
        let is_found = looks.iter().any(|(_, look)| met.iter().any(|a| is_copy(history, a, look)));
        verdict.require(Promise::SavedWhole, is_found, || history.describe(handle, last));
    }
}

fn is_copy(history: &History, attempt: &Attempt, look: &Call) -> bool {
    matches!(&look.outcome, Some(Outcome::Data { length, content })
        if *length == attempt.size()
            && attempt.wrote(0, content)
            && attempt.may_be_committed(history, look.ended_ns))
}
