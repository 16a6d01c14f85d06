//! Ending a task for the log while its programs still run, because another node has [fenced](RootOp::Fence) it.
//!
//! The log's end of a task is its node's word that it changes nothing more. A repeat waits briefly for
//! that, and then has the shards refuse the task instead.

use std::sync::Arc;

use futures_util::future::join_all;
use weir_core::{Ending, Request, RootOp, TaskId};

use crate::commands::parts::Parts;
use crate::fs::Fs;
use crate::tasks::task::{ENDED_AT_ONCE, TaskState};

pub(super) async fn obey(task: Arc<Parts>) {
    let Parts { fs, state, run, is_logged, .. } = &*task;
    let cause = fs.node.fence_of(run.task).await;
    state.fail(&cause);
    let mut is_logged = is_logged.lock().await;
    stop(fs, state, run.task, &cause).await;
    *is_logged = true;
    // Its worker has been given other work for its slot.
    if state.work().is_some_and(|it| !it.is_by_hand) && run.first.get().is_none() {
        drop(run.stopped.set(cause));
    }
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
    state.end_stores(&fs.node, Some(cause)).await;
    let (cause, at_ns) = (format!("it {cause}"), weir_node::wall_ns());
    let ending = Ending { cause, at_ns, ..Ending::default() };
    // A refusal means that it has been counted as lost.
    drop(fs.node.call(Request::Root(RootOp::EndTask { task, succeeded: false, ending })).await);
}
