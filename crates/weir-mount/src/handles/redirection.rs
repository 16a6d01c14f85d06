//! A handle that is a task's standard output, and that the process which started the task has opened.
//!
//! A task that fails before its first write has left no other trace on the file. But a script's own output
//! is each of its tasks' too, and must not fail with one that the script has dealt with.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_process::exit::{Exit, mishap};

use crate::processes::process::Process;
use crate::weak_collections::push_pruning;

/// `changes` is how many there have been through the handle's node id.
#[derive(Default)]
pub(crate) struct Redirection(Mutex<State>);

#[derive(Default)]
struct State {
    /// The `weir run`s that have it.
    runs: Vec<Arc<Process>>,
    /// The last that has ended badly, with the changes by then.
    failed: Option<(Arc<Process>, Exit, u64)>,
}

impl Redirection {
    pub fn begin(&self, run: &Arc<Process>) {
        let mut state = self.0.lock();
        push_pruning(&mut state.runs, run.clone(), |it| it.life.is_running());
        state.failed = None;
    }

    pub fn closed_by(&self, process: &Arc<Process>, exit: Exit, changes: u64) {
        let is_bad = match exit {
            Exit::With(status) => mishap(status).is_some(),
            _ => exit == Exit::Hidden { is_killed: true },
        };
        let mut state = self.0.lock();
        if is_bad && state.runs.iter().any(|run| Arc::ptr_eq(run, process)) {
            state.failed = Some((process.clone(), exit, changes));
        }
    }

    /// The `weir run` that has ended badly, if nothing has been written or started since.
    pub fn failure(&self, changes: u64) -> Option<(Arc<Process>, Exit)> {
        let (run, exit, _) = self.0.lock().failed.take().filter(|it| it.2 == changes)?;
        Some((run, exit))
    }
}
