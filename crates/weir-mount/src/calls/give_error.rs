//! Giving a program an error: it is logged, and may fail the task.

use std::time::SystemTime;

use weir_core::Refusal;
use weir_fs::open::Access;
use weir_rules::FileRule;
use weir_tasks::Pending;

use crate::calls::signals;
use crate::error::{Error, Harm, Logged, Why, describe_rule};
use crate::fs::Fs;

/// Every error leaves through here or its two siblings, before thread `tid` gets it. It is
/// logged, and fails the caller's task if it must. Returns its errno.
pub(crate) fn report(fs: &Fs, tid: u32, error: &Error) -> i32 {
    give(fs, tid, error, error.why.harm())
}

pub(crate) fn report_read(fs: &Fs, tid: u32, error: &Error) -> i32 {
    // The kernel may turn any error into a short count.
    let is_output = matches!(error.why, Why::Output(_));
    give(fs, tid, error, if is_output { Harm::None } else { Harm::LostInput })
}

pub(crate) fn report_open(fs: &Fs, tid: u32, access: Access, error: &Error) -> i32 {
    let harm = error.why.harm();
    let is_diagnostic = || fs.node.pipeline().is_diagnostic(&error.path);
    if harm != Harm::Rival || is_diagnostic() || fs.callers.process(tid).task.has_kin() {
        return give(fs, tid, error, harm);
    }
    let task = &fs.callers.process(tid).task;
    task.missing.note(&error.path);
    if access.appends()
        && !fs.policy(task).handles_errors
        && fs.node.pipeline().file_rule(&error.path).is_some()
    {
        task.missing.note_append(&error.path);
    }
    give(fs, tid, error, Harm::None)
}

fn give(fs: &Fs, tid: u32, error: &Error, harm: Harm) -> i32 {
    let (_runtime, errno, path) = (fs.runtime.enter(), error.errno(), &error.path);
    match error.why {
        Why::Plain(_) => return errno,
        Why::Interrupted if signals::pending_signal(fs, tid) == Pending::Leaving => return errno,
        _ => {}
    }
    let process = fs.callers.process(tid);
    fs.errors.record(Logged {
        at: SystemTime::now(),
        errno,
        path: path.clone(),
        rule: describe_rule(&fs.node.pipeline(), path),
        cause: error.to_string(),
        step: process.task.step.clone(),
        pid: process.pid,
    });
    let is_listed =
        |rule: &FileRule| process.task.step.as_ref().is_some_and(|it| rule.is_reader(it));
    if fs.node.pipeline().file_rule(path).is_some_and(|rule| rule.diagnostic && !is_listed(rule)) {
        return errno;
    }
    if let Some(spared) = process.task.spared().filter(|_| errno == libc::ENODATA) {
        spared.note_freed();
    }
    if let Some((work, spared)) = process.task.work().zip(process.task.spared()) {
        use weir_node::awaiting::Why::{NeverFired, StepFailed, StepTroubled};
        if let Why::Failed(_)
        | Why::Lost
        | Why::MemberFailed
        | Why::Unmet(StepFailed(_) | StepTroubled(_) | NeverFired(_)) = error.why
        {
            work.failed_input.get_or_init(|| path.clone());
        }
        if !matches!(error.why, Why::Failed(_) | Why::Lost | Why::MemberFailed) {
            spared.note_missed(&fs.node, path);
        }
    }
    let fails = match harm {
        Harm::None => false,
        // A read-only disk would refuse a reader's lock file too.
        Harm::LostChange
            if matches!(error.why, Why::Refused(Refusal::Fired) | Why::Undeclared(_)) =>
        {
            let step = process.task.step.as_deref();
            step.is_some_and(|step| !fs.node.pipeline().is_readers_lock(step, path))
        }
        // Outside `weir run` there is no step to say that its programs notice these.
        Harm::Rival | Harm::LostChange => process.task.step.is_some(),
        Harm::LostInput => true,
    };
    // Another rank must not commit a file that lacks this one's part.
    let is_lost_part = harm == Harm::Rival && process.task.has_kin();
    if fails && (is_lost_part || !fs.policy(&process.task).handles_errors) {
        process.task.failed_input.get_or_init(|| path.clone());
        process.task.fail(&format!("was given an error for {path} ({error})"));
    }
    errno
}
