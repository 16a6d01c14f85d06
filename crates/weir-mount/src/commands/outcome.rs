//! What has become of a task's files, and the rest of a success that left some growing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use weir_core::{Ending, GenId, Query, QueueQuery, Refusal, Request, RootOp, Sealed};
use weir_tasks::by_dir;

use crate::commands::parts::Parts;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::tasks::task::{FailedFile, PATHS_REPORTED, TaskReport, TaskState};

/// Each step of a chain of failures quotes the one before.
const CAUSE_BYTES: usize = 400;

pub(super) fn shortened(mut cause: String) -> String {
    cause.truncate(cause.floor_char_boundary(CAUSE_BYTES));
    cause
}

/// Whether a task that has exited 0 is going to fail for one of its files. `growing` have not ended yet.
pub(super) async fn has_failed_file(
    fs: &Fs,
    state: &TaskState,
    growing: Vec<Arc<GrowingFile>>,
) -> bool {
    for growing in growing.iter().filter(|it| !it.is_excused()) {
        if growing.failure().is_some() {
            growing.ended().await;
        } else if growing.fails_with_its_last_task() {
            return true;
        }
    }
    for failure in state.failed_files() {
        if !is_made_good(fs, state, &failure).await {
            return true;
        }
    }
    false
}

/// Fails a task whose outputs have committed or got their names, if the catalog has since gone back on that.
pub(super) async fn check_commits(fs: &Fs, state: &TaskState) {
    let (mut commits, unremembered, versions) = {
        let names = state.made.names.lock();
        (names.files.clone(), names.unremembered.clone(), names.versions.clone())
    };
    state.failed_files().iter().for_each(|(_, id, ..)| _ = commits.remove(id));
    if fs.node.has_lost_any(Vec::from_iter(commits)).await {
        state.fail("wrote a file whose commit was lost with most of its shard's disks");
    }
    for first in unremembered.into_values() {
        if fs.node.may_have_lost_from(first).await {
            state.fail(
                "wrote files whose commits may have been lost with most of their shard's disks",
            );
        }
    }
    if state.made.rolls_before.get().is_some_and(|&rolls| rolls != fs.node.rolls_answered()) {
        for ((shard, _), version) in versions {
            if fs.node.has_undone(shard, version).await {
                state.fail("changed a name that was lost with most of its shard's disks");
            }
        }
    }
}

/// Comes before a success that frees what the task has `read`. If some of that is on a disk, its outputs go
/// there too, and so do its other readers', or a power cut in the next minute would leave neither. The `ended` ones include those that its
/// shell has opened, and the `sealed` ones those of its ranks.
pub(super) async fn outlast_inputs(
    fs: &Fs,
    state: &TaskState,
    read: &[GenId],
    ended: &[Arc<GrowingFile>],
    sealed: Vec<Sealed>,
) {
    let mut committed = state.made.names.lock().files.clone();
    committed.extend(ended.iter().map(|it| it.id));
    let outputs =
        Vec::from_iter(committed.iter().copied().chain(sealed.iter().map(|it| it.generation)));
    let is_shared = state.step.as_ref().is_some_and(|step| fs.node.pipeline().shares_reading(step));
    let shared = fs.node.bequeath(if is_shared { read } else { &[] }, &outputs).await;
    if (is_shared || !outputs.is_empty()) && state.reads.is_any_on_disk(&fs.node, read).await {
        fs.node.sync_outputs(Vec::from_iter(committed), sealed).await;
        fs.node.protect_heirs(&shared).await;
    }
}

/// Whether a failed file has been deleted or written again.
async fn is_made_good(fs: &Fs, state: &TaskState, failure: &FailedFile) -> bool {
    let (named, generation, _, is_shared) = failure;
    let place = named.place();
    let is_made_good = fs.node.look(place.dir, |view| {
        let entry = view.get(&place.name);
        let current = entry.as_ref().and_then(|entry| Some((entry, entry.file()?)));
        current.map_or(named.unlinked.load(Relaxed), |(entry, file)| {
            // Another writer's retry knows nothing of this task's part.
            file.current.id != *generation && (!is_shared || state.made.has(entry))
        })
    });
    fs.node.is_serving() && is_made_good.await
}

/// Takes the ends of the task's files that have been logged since the last call.
pub(super) async fn report(fs: &Fs, state: &TaskState) -> TaskReport {
    let (mut report, failures) = state.take_settled();
    let mut failed = Vec::new();
    for failure @ (named, _, cause, _) in &failures {
        if !is_made_good(fs, state, failure).await {
            report.failed_count += 1;
            failed.push((named.path(), cause.to_string()));
        }
    }
    report.failed = by_dir(failed);
    report.failed.truncate(PATHS_REPORTED);
    report
}

/// Waits until a task's `unfinished` files have committed, or says which has failed. The root group takes the success
/// back itself if this node is lost.
///
/// The first `own_count` hold its step's directories. Its script has the rest open, and may be waiting for those.
pub(super) async fn await_unfinished(
    Parts { fs, state, run, .. }: &Parts,
    unfinished: &[Arc<GrowingFile>],
    own_count: usize,
    read: &mut Vec<GenId>,
) -> Option<String> {
    let ends = unfinished
        .iter()
        .enumerate()
        .map(|(nth, it)| it.ended().map(move |()| (nth < own_count, it)));
    let mut ends = FuturesUnordered::from_iter(ends);
    let (mut failed, mut holding) = (None, own_count);
    while failed.is_none()
        && let Some((is_own, ended)) = ends.next().await
    {
        failed = report(fs, state).await.failed.first().map(ToString::to_string);
        // Nothing has taken the inputs' place.
        if !ended.keeps_work_of(state)
            && !fs.node.pipeline().is_diagnostic(&ended.named.path())
            && !std::mem::take(read).is_empty()
        {
            let path = ended.named.path();
            tracing::warn!(
                "{path} was removed or replaced before it committed, so its task's inputs stay"
            );
        }
        // The report has only the files that the task has opened itself.
        if !ended.has_task(|it| it.key == state.key) && !ended.is_excused() {
            failed = failed.or(ended.failure().map(|why| why.at(&ended.named.path()).to_string()));
        }
        holding -= usize::from(is_own);

        if is_own && holding == 0 && failed.is_none() && !ends.is_empty() {
            let ending = Ending { is_provisional: true, ..Ending::default() };
            let task = run.task;
            drop(
                fs.node.call(Request::Root(RootOp::Settle { task, succeeded: true, ending })).await,
            );
        }
    }
    failed
}

/// Logs that a provisional success is final, unless a file has `failed`. True if it stands. It may then free what is left of `read`.
pub(super) async fn settle(
    Parts { fs, run, .. }: &Parts,
    failed: Option<String>,
    read: &mut Vec<GenId>,
) -> bool {
    let task = run.task;
    let (succeeded, at_ns) = (failed.is_none(), weir_node::wall_ns());
    let settle = |ending| fs.node.call(Request::Root(RootOp::Settle { task, succeeded, ending }));
    let settled = match failed {
        Some(failed) => {
            let cause = shortened(format!("{} {failed}", weir_core::FailedTask::TAKEN_BACK));
            settle(Ending { cause, at_ns, ..Ending::default() }).await
        }
        None => loop {
            match settle(Ending { read: read.clone(), ..Ending::default() }).await {
                Err(Refusal::Busy { .. }) => {
                    let ask = Request::Query(Query::Queue(QueueQuery::Repeated(task)));
                    while fs.node.call(ask.clone()).await == Err(Refusal::Changed) {}
                }
                // A repeat has failed, and its retry needs the inputs.
                Err(Refusal::NotFound) if !read.is_empty() => read.clear(),
                settled => break settled,
            }
        },
    };
    succeeded && settled.is_ok()
}
