//! A handle that is a task's standard output, and that the process which started the task has opened.
//!
//! A task that fails before its first write has left no other trace on the file. But a script's own output
//! is each of its tasks' too, and must not fail with one that the script has dealt with.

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
    /// By this `weir run` alone, with how it has ended, if badly.
    Marked(Arc<Process>, Option<Exit>),
    /// Several tasks have had it, so it is their script's.
    Shared,
}

impl Redirection {
    pub fn begin(&self, run: &Arc<Process>) {
        let state = &mut *self.0.lock();
        *state = match state {
            State::Unmarked => State::Marked(run.clone(), None),
            _ => State::Shared,
        };
    }

    pub fn closed_by(&self, process: &Arc<Process>, exit: Exit) {
        let is_bad = match exit {
            Exit::With(status) => mishap(status).is_some(),
            _ => exit == Exit::Hidden { is_killed: true },
        };
        if let State::Marked(run, end) = &mut *self.0.lock()
            && is_bad
            && Arc::ptr_eq(run, process)
        {
            *end = Some(exit);
        }
    }

    /// Its only `weir run`, if that has ended badly.
    pub fn failure(&self) -> Option<(Arc<Process>, Exit)> {
        let State::Marked(run, end) = &*self.0.lock() else { return None };
        Some((run.clone(), (*end)?))
    }
}
