//! Giving a program an error: it is logged, and may fail the task.

use std::time::SystemTime;

use weir_tasks::{Pending, Policy};

use crate::error::{Error, Logged, Why};
use crate::state::Fs;
use crate::state::tasks::TaskState;

impl Fs {
    pub fn policy(&self, task: &TaskState) -> Policy {
        Policy::of(&self.node.pipeline(), task.step.as_deref())
    }

    /// Every error leaves through here or [`Fs::report_read`], before thread `tid` gets it. It is
    /// logged, and fails the caller's task if it must. Returns its errno.
    pub fn report(&self, tid: u32, error: &Error) -> i32 {
        self.give(tid, error, false)
    }

    pub fn report_read(&self, tid: u32, error: &Error) -> i32 {
        self.give(tid, error, true)
    }

    fn give(&self, tid: u32, error: &Error, is_read: bool) -> i32 {
        let (_runtime, errno, path) = (self.runtime.enter(), error.errno(), &error.path);
        match error.why {
            Why::Plain(_) => return errno,
            Why::Interrupted if self.pending_signal(tid) == Pending::Leaving => return errno,
            _ => {}
        }
        let process = self.callers.process(tid);
        self.errors.record(Logged {
            at: SystemTime::now(),
            errno,
            path: path.clone(),
            rule: self.describe_rule(path),
            cause: error.to_string(),
            step: process.task.step.clone(),
            pid: process.pid,
        });
        let is_output = matches!(error.why, Why::Output(_));
        // No disk would refuse these, so a script may not notice that its change is missing.
        // Outside `weir run` there is no step to say that it does.
        let is_unexpected = process.task.step.is_some()
            && matches!(error.why, Why::Linked | Why::Refused(weir_core::Refusal::Fired));
        if !is_output && self.policy(&process.task).fails_on(errno, is_read || is_unexpected) {
            process.task.failed_input.get_or_init(|| path.clone());
            process.task.fail(&format!("was given an error for {path} ({error})"));
        }
        errno
    }
}
