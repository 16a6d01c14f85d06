//! A handle that is a task's standard output, and that the process which started the task has opened.
//!
//! Such a file fails with the task, if it has no bytes but the task's. A script's own output is each of its
//! tasks' too, and must not fail with one that the script has dealt with. Nor must the log that tells why.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_process::exit::{Exit, mishap};

use crate::processes::process::Process;

#[derive(Default)]
pub(crate) struct Redirection(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Unmarked,
    /// By this `weir run` alone.
    Marked {
        run: Arc<Process>,
        /// Whether all that is written until its end is the task's.
        was_empty: bool,
        /// Whether it is the task's standard error too.
        is_log: bool,
        /// How it has ended, and the file's size then.
        end: Option<(Exit, u64)>,
    },
    /// Several tasks have had it, so it is their script's.
    Shared,
}

impl Redirection {
    pub fn begin(&self, run: &Arc<Process>, was_empty: bool, is_log: bool) {
        let state = &mut *self.0.lock();
        *state = match state {
            State::Unmarked => State::Marked { run: run.clone(), was_empty, is_log, end: None },
            _ => State::Shared,
        };
    }

    pub fn closed_by(&self, process: &Arc<Process>, exit: Exit, bytes: u64) {
        if let State::Marked { run, end, .. } = &mut *self.0.lock()
            && exit != Exit::Running
            && Arc::ptr_eq(run, process)
        {
            *end = Some((exit, bytes));
        }
    }

    /// Its only `weir run`, if that has ended badly and the file's `bytes` are all its result.
    pub fn failure(&self, bytes: u64) -> Option<(Arc<Process>, Exit)> {
        let State::Marked { run, was_empty, is_log, end } = &*self.0.lock() else { return None };
        let (exit, bytes_then) = (*end)?;
        let is_bad = match exit {
            Exit::With(status) => mishap(status).is_some(),
            _ => exit == Exit::Hidden { is_killed: true },
        };
        let is_result = bytes == 0 || *was_empty && !is_log && bytes == bytes_then;
        (is_bad && is_result).then(|| (run.clone(), exit))
    }

    /// Whether its only `weir run` has exited 0, and the file's `bytes` are all that task's.
    pub fn has_succeeded(&self, bytes: u64) -> bool {
        matches!(&*self.0.lock(), State::Marked { was_empty: true, end: Some((Exit::With(status), then)), .. }
            if status.success() && *then == bytes)
    }
}
