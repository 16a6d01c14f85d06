//! Giving a program an error: it is logged, and may fail the task.

use std::time::SystemTime;

use weir_tasks::Pending;

use crate::calls::signals;
use crate::error::{Error, Logged, Why, describe_rule};
use crate::fs::Fs;

/// Every error leaves through here or [`report_read`], before thread `tid` gets it. It is
/// logged, and fails the caller's task if it must. Returns its errno.
pub(crate) fn report(fs: &Fs, tid: u32, error: &Error) -> i32 {
    give(fs, tid, error, false)
}

pub(crate) fn report_read(fs: &Fs, tid: u32, error: &Error) -> i32 {
    give(fs, tid, error, true)
}

fn give(fs: &Fs, tid: u32, error: &Error, is_read: bool) -> i32 {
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
    let is_output = matches!(error.why, Why::Output(_));
    // No disk would refuse these, so a script may not notice that its change is missing.
    // Outside `weir run` there is no step to say that it does.
    let is_unexpected = process.task.step.is_some()
        && matches!(error.why, Why::Linked | Why::Refused(weir_core::Refusal::Fired));
    if !is_output && fs.policy(&process.task).fails_on(errno, is_read || is_unexpected) {
        process.task.failed_input.get_or_init(|| path.clone());
        process.task.fail(&format!("was given an error for {path} ({error})"));
    }
    errno
}
