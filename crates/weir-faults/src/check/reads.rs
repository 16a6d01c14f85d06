//! What readers got from `open` and `read`.

use std::collections::BTreeSet;

use nix::libc::{EIO, ENODATA, ENOENT};

use super::attempt::{Attempt, Attempts};
use super::history::{Call, Handle, History, NEVER};
use super::{Promise, Verdict, keeping};
use crate::record::{Fault, Op, Outcome};
use crate::rules::{DECLARED_BYTES, Rule, Step};

/// A read of this size may not fit in one of the kernel's requests.
const SPLIT_BYTES: u64 = 1 << 20;

/// One open file, and the attempts that fit everything that it returned.
pub struct Reading<'a> {
    pub handle: &'a Handle,
    pub fitting: Vec<u64>,
}

/// Checks every byte and every end-of-file, and notes the commits that these prove.
pub fn check_data<'a>(
    history: &'a History,
    attempts: &mut Attempts,
    verdict: &mut Verdict,
) -> Vec<Reading<'a>> {
    let is_reader = |handle: &&Handle| handle.calls.first().is_some_and(|call| call.op == Op::Open);
    let mut readings = Vec::new();
    for handle in history.handles.values().filter(is_reader) {
        let ids: BTreeSet<_> = attempts.at(&handle.path).map(|attempt| attempt.handle.id).collect();
        let mut reading = Reading { handle, fitting: ids.into_iter().collect() };
        let check = |index| reading.check_read(history, attempts, index, verdict);
        if (0..handle.calls.len()).all(check) {
            readings.push(reading);
        }
    }
    readings
}

impl Reading<'_> {
    /// Returns false if no attempt explains this read.
    fn check_read(
        &mut self,
        history: &History,
        attempts: &mut Attempts,
        index: usize,
        verdict: &mut Verdict,
    ) -> bool {
        let (call, later) = (&self.handle.calls[index], &self.handle.calls[index + 1..]);
        let (Op::Read { offset, length: wanted }, Some(Outcome::Data { length, content })) =
            (call.op, &call.outcome)
        else {
            return true;
        };
        let (handle, end, now_ns) = (self.handle, offset + length, call.ended_ns);
        let rule = Rule::of(&handle.path);
        let streams = rule.streams_to(history.task_of(handle).step);
        let is_written = |attempt: &Attempt| {
            attempt.wrote(offset, content) && end <= attempt.size_by(history, now_ns)
        };
        let is_whole = |attempt: &Attempt| attempt.may_be_committed(history, now_ns);
        // The kernel splits a large read, or one through its cache, and returns the pieces that came
        // before an error. That is no end only if the next read and the close both report the error.
        let is_cut_short = (wanted >= SPLIT_BYTES
            || self
                .fitting
                .iter()
                .map(|&id| attempts.get(id))
                .any(|a| is_written(a) && is_whole(a)))
            && matches!(later, [read, close] if read.errno().and(close.errno()).is_some());
        // So it does for a signal, and then the task must fail.
        let task = history.task_of(handle);
        let is_cut_short = is_cut_short
            || (task.interrupted_ns < now_ns && task.exit.is_none_or(|(_, status)| status != 0));
        let ends = *length == 0
            || (*length < wanted && !(streams && rule == Rule::Short) && !is_cut_short)
            || (rule == Rule::Bytes && end == DECLARED_BYTES);

        if *length > 0 {
            let is_right = attempts.at(&handle.path).any(is_written);
            verdict.require(Promise::RightBytes, is_right, || history.describe(handle, call));
            if !is_right {
                return false;
            }
        }
        let mut narrow = |promise, fits: &dyn Fn(&Attempt) -> bool| {
            self.fitting.retain(|&id| fits(attempts.get(id)));
            verdict.require(promise, !self.fitting.is_empty(), || history.describe(handle, call));
            !self.fitting.is_empty()
        };
        let is_explained = (*length == 0 || narrow(Promise::OneGeneration, &is_written))
            && (!ends || narrow(Promise::TrueEnd, &|a| is_whole(a) && a.size() == end))
            && (streams || narrow(Promise::NoEarlyBytes, &is_whole));
        if let (&[id], true) = (self.fitting.as_slice(), ends || !streams) {
            attempts.prove(id, now_ns);
        }
        is_explained
    }
}

/// Checks that each reader met a current generation, and that each of its errors had a cause.
pub fn check_errors_and_age(
    history: &History,
    attempts: &Attempts,
    readings: &[Reading],
    verdict: &mut Verdict,
) {
    for Reading { handle, fitting } in readings {
        let open = &handle.calls[0];
        let mut met = attempts.current(history, &handle.path, handle, open);
        met.retain(|attempt| fitting.contains(&attempt.handle.id));
        if handle.calls.iter().any(|call| matches!(call.outcome, Some(Outcome::Data { .. }))) {
            verdict.require(Promise::Fresh, !met.is_empty(), || {
                format!("{}, and got attempt {fitting:?}", history.describe(handle, open))
            });
        }
        match handle.calls.iter().find(|call| call.errno().is_some()) {
            Some(call) => check_error(history, attempts, &met, handle, call, verdict),
            None if met.iter().any(|attempt| attempt.proved_ns < open.began_ns) => {
                verdict.require(Promise::CommitsSurvive, true, String::new);
            }
            None => {}
        }
    }
}

/// Checks an error from a call that may have met any of these attempts.
pub fn check_error(
    history: &History,
    attempts: &Attempts,
    met: &[&Attempt],
    handle: &Handle,
    call: &Call,
    verdict: &mut Verdict,
) {
    if history.is_excused(handle, call) || history.is_interrupted(handle, call) {
        return;
    }
    let tell = || {
        let ids: Vec<_> =
            met.iter().map(|attempt| (attempt.handle.id, &attempt.task.node)).collect();
        format!("{}; attempts {ids:?}", history.describe(handle, call))
    };
    if call.errno() == Some(ENOENT) && history.task_of(handle).step == Step::Watch {
        return verdict.require(Promise::Fresh, !attempts.must_exist(history, handle, call), tell);
    }
    if (call.op, call.errno()) == (Op::Open, Some(ENODATA)) {
        let may_be_freed =
            |a: &&Attempt| keeping::may_be_freed(history, attempts, a, call.ended_ns);
        return verdict.require(Promise::FreedByRule, met.iter().any(may_be_freed), tell);
    }
    let has_cause = met.iter().any(|attempt| {
        attempt.may_be_unreadable(history, call.ended_ns)
            || may_be_lost(history, attempts, attempt.handle.id, handle, call)
    });
    let all_committed = !met.is_empty() && met.iter().all(|attempt| attempt.proved_ns != NEVER);
    let promise = if all_committed { Promise::CommitsSurvive } else { Promise::ErrorsHaveCause };
    verdict.require(promise, has_cause, tell);
    if has_cause {
        verdict.require(Promise::FailureIsEio, call.errno() == Some(EIO), tell);
    }
}

/// A file that has lost its name is not repaired, so its open handles go with its two holders.
fn may_be_lost(
    history: &History,
    attempts: &Attempts,
    id: u64,
    handle: &Handle,
    call: &Call,
) -> bool {
    let lost_since = |from_ns| -> BTreeSet<_> {
        let troubles = history.troubles_during(from_ns, call.ended_ns);
        troubles.filter(|t| t.fault != Fault::Harmless).map(|trouble| &trouble.node).collect()
    };
    // A copy moves only off a node that is lost, so the holders of any earlier time are lost too.
    let spares_a_holder = |look: &Handle| match look.calls.as_slice() {
        [locate @ Call { outcome: Some(Outcome::Holders(nodes)), .. }] => {
            let (met, lost) =
                (attempts.current(history, &look.path, look, locate), lost_since(locate.began_ns));
            matches!(met[..], [attempt] if attempt.handle.id == id)
                && nodes.iter().filter(|node| lost.contains(node)).count() < nodes.len().min(2)
        }
        _ => false,
    };
    matches!(call.op, Op::Read { .. })
        && lost_since(handle.calls[0].began_ns).len() > 1
        && attempts.may_be_nameless(history, id, call.ended_ns)
        && !history.handles.values().any(spares_a_holder)
}
