//! What a branch has to show at its task's end, and what the head makes of all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::future::try_join_all;
use weir_core::{GenId, Harvest, MadeFrom, Name, Refusal, Request, Sealed, ShardOp, TaskId};
use weir_fs::Host as _;

use crate::fs::Fs;
use crate::growing::incomplete::final_mark;
use crate::tasks::task::TaskState;

/// Adds to a branch's `harvest` all that its end has not found on the way.
pub(super) async fn complete(
    fs: &Fs,
    branch: &Arc<TaskState>,
    harvest: Harvest,
) -> Result<Harvest, Refusal> {
    let Some(work) = branch.work() else { return Ok(harvest) };
    Ok(Harvest {
        mark: final_mark(&fs.node, std::slice::from_ref(branch)).await?,
        sealed: sealed_by(branch),
        sources: branch.sources.all(),
        opened: Vec::from_iter(work.opened.lock().map(|(version, _)| version)),
        other_matches: Vec::from_iter(work.other_matches.lock().clone()),
        ..harvest
    })
}

pub(super) fn sealed_by(task: &TaskState) -> Vec<Sealed> {
    task.work().map(|it| it.sealed.borrow().values().cloned().collect()).unwrap_or_default()
}

/// For a head whose command has exited 0. Waits until all its ranks have sealed their outputs, or fails it.
pub(super) async fn gather(fs: &Fs, head: &Arc<TaskState>, id: TaskId) -> Option<Harvest> {
    match fs.node.close_ranks(id).await {
        Ok(harvest) => {
            take_over(fs, head, &harvest).await;
            return Some(harvest);
        }
        Err(Refusal::Invalid(cause)) => head.fail(&cause),
        Err(refusal) => head.fail(&format!("was counted as lost: {refusal}")),
    }
    None
}

/// Comes before the head's own files end. It has had whatever its ranks have.
async fn take_over(fs: &Fs, head: &Arc<TaskState>, harvest: &Harvest) {
    if let Some(mark) = &harvest.mark {
        fs.growing_files.mark_task(head, mark).await;
    }
    let Some(work) = head.work() else { return };
    work.other_matches.lock().extend(harvest.other_matches.iter().cloned());
    for &version in &harvest.opened {
        work.note_version(version);
    }
}

/// Comes before the head's success. Ranks pass bytes to each other outside weir, so each sealed output
/// gets the marks of all, and counts as made from what any has opened.
pub(super) async fn share_out(
    fs: &Fs,
    head: &Arc<TaskState>,
    harvest: &Harvest,
) -> Result<(), Refusal> {
    let node = &fs.node;
    if let Some(mark) = final_mark(node, std::slice::from_ref(head)).await? {
        let log = |it: &Sealed| {
            let op = ShardOp::Incomplete(it.generation, mark.clone());
            node.call(Request::Shard(it.generation.shard(), op))
        };
        try_join_all(harvest.sealed.iter().map(log)).await?;
    }
    let mut sources = BTreeMap::<Name, (Vec<GenId>, Vec<MadeFrom>)>::new();
    for (until, id, made_from) in harvest.sources.iter().cloned().chain(head.sources.all()) {
        sources.entry(until).or_default().extend([(id, made_from)]);
    }
    let sources = &sources;
    let note = async |output: Sealed| {
        let path = node.locate(output.generation).await.map(|it| it.path);
        let Some((ids, inputs)) = path.and_then(|path| sources.get(&path)) else { return Ok(()) };
        node.log_inputs(output.generation, inputs).await?;
        if node.is_any_on_disk(ids.clone()).await {
            node.sync_outputs(Vec::new(), vec![output]).await;
        }
        Ok(())
    };
    let outputs = sealed_by(head).into_iter().chain(harvest.sealed.iter().cloned());
    try_join_all(outputs.filter(|_| !sources.is_empty()).map(note)).await.map(drop)
}

pub(super) fn merged<T: Ord + Clone>(own: &[T], ranks: &[T]) -> Vec<T> {
    BTreeSet::from_iter(own.iter().chain(ranks)).into_iter().cloned().collect()
}
