//! Ending a task for the log while its programs still run, because another node has [fenced](RootOp::Fence) it.
//!
//! The log's end of a task is its node's word that it changes nothing more. A repeat waits for that.

use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{Ending, Request, RootOp, TaskId};

use crate::fs::Fs;
use crate::tasks::task::{ENDED_AT_ONCE, TaskState};

pub(super) struct Fence {
    /// Whether the task's end is logged. Whoever is ending it holds the lock.
    pub is_logged: Arc<Mutex<bool>>,
    _watch: AbortOnDropHandle<()>,
}

impl Fence {
    pub fn watch(fs: &Arc<Fs>, state: &Arc<TaskState>, task: TaskId) -> Self {
        let is_logged = Arc::<Mutex<bool>>::default();
        let watch = fs.runtime.spawn(obey(fs.clone(), state.clone(), task, is_logged.clone()));
        Self { is_logged, _watch: AbortOnDropHandle::new(watch) }
    }
}

async fn obey(fs: Arc<Fs>, state: Arc<TaskState>, task: TaskId, is_logged: Arc<Mutex<bool>>) {
    let cause = fs.node.fence_of(task).await;
    state.fail(&cause);
    let mut is_logged = is_logged.lock().await;
    stop(&fs, &state, task, &cause).await;
    *is_logged = true;
}

/// Logs the task's failure once it can change nothing more, and its files' ends are logged.
pub(super) async fn stop(fs: &Fs, state: &Arc<TaskState>, task: TaskId, cause: &str) {
    state.fail(cause);
    state.gate.shut().await;
    state.conclude(|| Some(cause.to_string()));
    fs.growing_files.clone().end_resting(state.clone()).await;
    let ids = [state.growing_files(usize::MAX), state.borrowed_files()].concat();
    for some in ids.chunks(ENDED_AT_ONCE) {
        let files = Vec::from_iter(some.iter().filter_map(|&id| fs.growing_files.get(id)));
        join_all(files.iter().map(|growing| growing.conclude(&fs.node))).await;
    }
    let (cause, at_ns) = (format!("it {cause}"), weir_node::wall_ns());
    let ending = Ending { cause, at_ns, ..Ending::default() };
    // A refusal means that it has been counted as lost.
    drop(fs.node.call(Request::Root(RootOp::EndTask { task, succeeded: false, ending })).await);
}
