//! Calls that went on waiting when no writer and no fault stood in their way.

use super::attempt::{Attempt, Attempts};
use super::history::{Call, Handle, History, NEVER};
use super::{Promise, Verdict};
use crate::record::Op;
use crate::rules::{DECLARED_BYTES, Rule, Step, members};

pub fn check(history: &History, attempts: &Attempts, verdict: &mut Verdict) {
    for handle in history.handles.values() {
        let node = &history.task_of(handle).node;
        // A ledger's calls wait for whoever has its lock.
        let is_timed = |call: &&Call| {
            history.task_of(handle).step != Step::Update
                && !matches!(call.op, Op::Locate | Op::ReadSaved { .. } | Op::ReadEntries)
        };
        for call in handle.calls.iter().filter(|call| call.outcome.is_some()).filter(is_timed) {
            let mut stall = history.longest_calm(node, call.began_ns, call.ended_ns);
            // Most calls are too short to be worth the search.
            if stall > verdict.longest_stall.min(history.limits.stall) {
                let ready_ns = ready_ns(history, attempts, handle, call).max(call.began_ns);
                stall = history.longest_calm(node, ready_ns, call.ended_ns);
                verdict.longest_stall = verdict.longest_stall.max(stall);
            }
            verdict.require(Promise::NoStall, stall <= history.limits.stall, || {
                format!("{}, of which {stall:.1?} had no cause", history.describe(handle, call))
            });
        }
    }
}

/// When the writers had done all that this call can have waited for.
fn ready_ns(history: &History, attempts: &Attempts, handle: &Handle, call: &Call) -> i64 {
    let step = history.task_of(handle).step;
    let paths = match (step, call.op) {
        _ if handle.is_writing() => return 0,
        (Step::Watch, Op::Stat) | (_, Op::State | Op::Close) => return 0,
        (_, Op::List) => members(&handle.path),
        _ => vec![handle.path.clone()],
    };
    let ready_ns = |attempt: &Attempt| {
        let (rule, calls) = (Rule::of(&attempt.handle.path), &attempt.handle.calls);
        let ends_the_wait = |own: &&Call| match (call.op, own.op) {
            _ if own.errno().is_some() => false,
            (_, Op::Close) => !matches!(rule, Rule::Exit | Rule::After),
            _ if !rule.streams_to(step) => false,
            (Op::Open, Op::Create) => true,
            (Op::Stat, Op::Create) => step.polls() || rule == Rule::Bytes,
            (Op::Read { offset, length }, Op::Write { offset: from, length: written }) => {
                let end = offset + length;
                end <= from + written && (rule != Rule::Bytes || end < DECLARED_BYTES)
            }
            _ => false,
        };
        let quit_ns = attempt.task.quit.map_or(attempt.task.exited_ns(), |(at_ns, ..)| at_ns);
        calls.iter().find(ends_the_wait).map_or(NEVER, |own| own.ended_ns).min(quit_ns)
    };
    let begun = (paths.iter().flat_map(|path| attempts.at(path)))
        .filter(|attempt| history.may_precede(attempt.create.began_ns, call.ended_ns));
    // Only a listed reader waits for a file that nobody has begun.
    begun.map(ready_ns).max().unwrap_or(if step == Step::Watch { 0 } else { NEVER })
}
