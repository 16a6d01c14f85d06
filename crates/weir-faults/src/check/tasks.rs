//! Writers' calls, exit statuses, and waits that never ended.

use nix::libc::EBUSY;

use super::attempt::{Attempt, Attempts};
use super::history::{Call, Handle, History, NEVER, Task, clock};
use super::{Promise, Verdict};
use crate::record::{Fault, Op};
use crate::rules::Step;

pub fn check(history: &History, attempts: &Attempts, verdict: &mut Verdict) {
    for (&id, task) in &history.tasks {
        check_status(history, id, task, verdict);
    }
    for handle in history.handles.values().filter(|handle| handle.is_writing()) {
        let task = history.task_of(handle);
        for call in &handle.calls {
            let is_fair = call.errno().is_none()
                || history.is_excused(handle, call)
                || task.shaken_ns < call.ended_ns
                || task.step == Step::Update
                || may_be_busy(history, attempts, handle, call);
            verdict.require(Promise::HealthyWritersSucceed, is_fair, || {
                history.describe(handle, call)
            });
        }
    }
    for attempt in attempts.all() {
        check_cut_off(history, attempt, verdict);
    }
    for path in &history.given_up {
        let is_homeless = history.troubles.iter().any(|trouble| {
            trouble.healed_ns == NEVER
                && trouble.fault != Fault::Harmless
                && attempts.at(path).all(|attempt| attempt.task.node == trouble.node)
        });
        verdict
            .require(Promise::NoEndlessWait, is_homeless, || format!("{path}: no retry succeeded"));
    }
}

fn check_status(history: &History, id: u64, task: &Task, verdict: &mut Verdict) {
    let Task { step, node, quit, exit, stderr, .. } = task;
    let is_excused = history.excused_from_ns(task) != NEVER;
    let name = || format!("task {id}, {step:?} on {node}, launched at {}", clock(task.launched_ns));
    // A task with no end in the record went down with its machine.
    verdict.require(
        Promise::NoEndlessWait,
        exit.is_some() || (is_excused && !task.overdue),
        || {
            let handles = history.handles.values().filter(|handle| handle.task == id);
            let mut last_calls = handles.filter_map(|handle| Some((handle, handle.calls.last()?)));
            match last_calls.find(|(_, call)| call.outcome.is_none()) {
                Some((handle, call)) => history.describe(handle, call),
                None => format!("{} never ended; its program: {quit:?}", name()),
            }
        },
    );
    if let Some((_, status)) = *exit {
        let own = quit.map(|(_, status, _)| status);
        let tell =
            || format!("{}: its program gave {own:?}, and weir run {status}: {stderr:?}", name());
        // When a ledger's tasks may fail is judged with the ledger.
        let may_fail = is_excused || task.shaken_ns != NEVER || *step == Step::Update;
        verdict.require(
            Promise::TrueStatus,
            own == Some(status) || (may_fail && status != 0),
            tell,
        );
        if task.condemned_ns.min(task.stopped_ns) != NEVER {
            verdict.require(Promise::ErrorFailsTask, status != 0, tell);
        }
    }
}

/// A file is busy while it grows, and until the cluster has given up on its writer's broken node.
fn may_be_busy(history: &History, attempts: &Attempts, handle: &Handle, call: &Call) -> bool {
    let target = match call.op {
        // Churn renames over no file that grows.
        Op::Rename { to } if history.task_of(handle).step != Step::Ingest => {
            history.handles.get(&to)
        }
        _ => None,
    };
    matches!((call.op, call.errno()), (Op::Create | Op::Rename { .. }, Some(EBUSY)))
        && [handle].into_iter().chain(target).flat_map(|name| attempts.at(&name.path)).any(
            |other| {
                other.handle.id != handle.id
                    && history.may_precede(other.create.began_ns, call.ended_ns)
                    && (history.excused_from_ns(other.task) != NEVER
                        || history.may_precede(call.began_ns, other.task.exited_ns()))
            },
        )
}

fn check_cut_off(history: &History, attempt: &Attempt, verdict: &mut Verdict) {
    for trouble in &history.troubles {
        if (trouble.fault, &trouble.node) == (Fault::Silence, &attempt.task.node)
            && history.surely_precedes(trouble.in_force_ns, attempt.met_ns)
            && history.surely_precedes(attempt.met_ns, trouble.healed_ns)
        {
            let committed = history.surely_precedes(attempt.proved_ns, trouble.healed_ns);
            verdict.require(Promise::CutOffCommitsNothing, !committed, || {
                let (path, node) = (&attempt.handle.path, &trouble.node);
                format!(
                    "{path}: committed by {} while {node} was cut off",
                    clock(attempt.proved_ns)
                )
            });
        }
    }
}
