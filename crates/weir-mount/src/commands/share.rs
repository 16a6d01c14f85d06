//! A part's wait for its members, which comes before its command, and what its success may free.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::{FutureExt, StreamExt, stream};
use weir_core::{DirView, GenId, Name, Refusal};
use weir_fs::Host as _;
use weir_node::scout::{Fresh, NoShare, await_share};

use crate::commands::parts::{LOCATED_AT_ONCE, Parts};
use crate::tasks::turns::Turn;
use crate::tasks::work::Work;

/// A part gives its slot up to one that has begun in advance. The queue may refuse that, and the two may wait for
/// each other, so it does not go on for ever.
const MOST_YIELDS: usize = 30;
const YIELD_FOR: Duration = Duration::from_secs(1);

/// Does nothing for a task that is no part. After an error, the task has failed.
pub(super) async fn obtain(task: &Parts, turn: &OnceLock<Turn>) -> Result<(), Refusal> {
    let Parts { fs, state, run, pid, .. } = task;
    let Some(part) = run.part() else { return Ok(()) };
    let (fresh, round) = (Fresh::new(&fs.node, false), state.views.round());
    let slot = state.work().filter(|it| !it.is_by_hand).map(|work| await_slot(task, work, turn));
    let (launcher, ended) = (weir_process::life::Life::of(*pid), |cause: &str| {
        Err(NoShare { cause: format!("it {cause}"), failed_input: None })
    });
    let share = tokio::select! {
        biased;
        share = Box::pin(await_share(&fresh, &run.step, part, slot)) => share,
        cause = run.stopped.wait() => ended(cause),
        () = launcher.exited() => ended("lost its `weir run`"),
    };
    let share = share.map_err(|NoShare { cause, failed_input }| {
        if let Some((work, input)) = state.work().zip(failed_input) {
            work.failed_input.get_or_init(|| input);
        }
        state.fail(&format!("was not started, since {cause}"));
        Refusal::Invalid(cause)
    })?;
    fresh.into_synced().for_each(|dir| state.views.note_synced(dir, round));
    if let Some(mark) = &share.mark {
        fs.growing_files.mark_task(state, mark).await;
    }
    state.work().inspect(|work| *work.opened.lock() = Some((share.version, false)));
    run.timing.shares(share.dir, share.part.count.into());
    run.gatherer.is_given(share.dir, &share.names);
    run.share.get_or_init(|| share);
    Ok(())
}

async fn await_slot(task: &Parts, work: &Work, kept: &OnceLock<Turn>) {
    let (node, (turn, advance)) = (&task.fs.node, task.fs.turns.take(&work.step));
    let turn = kept.get_or_init(|| turn);
    if let Some(advance) = advance {
        let (node, state) = (node.clone(), task.state.clone());
        task.fs.runtime.spawn(async move {
            OptionFuture::from(state.work().map(|work| work.resume(&node))).await;
            drop(advance);
        });
        return;
    }
    work.resume(node).await;
    for _ in 0..MOST_YIELDS {
        if turn.come().now_or_never().is_some() {
            return;
        }
        work.give_slot_up(node).await;
        _ = tokio::time::timeout(YIELD_FOR, turn.come()).await;
        work.resume(node).await;
    }
}

/// Leaves out of what a part has `read` all that other parts may still need: whatever lies in a directory that is
/// shared out, and is not its own member. A look at a small file's header reads all of it.
pub(super) async fn own_inputs(task: &Parts, read: Vec<GenId>) -> Vec<GenId> {
    let Parts { fs, state, run, .. } = task;
    let Some(share) = run.share.get().filter(|_| !read.is_empty()) else { return read };
    let ids_of_members = |view: &DirView| {
        let entries = Vec::from_iter(share.names.iter().filter_map(|name| view.get(name)));
        let all = entries.iter().flat_map(|it| it.generations().chain(it.store()));
        HashSet::<_>::from_iter(all.map(|it| it.id))
    };
    let members = &fs.node.look(share.dir, ids_of_members).await;
    let stores =
        &HashMap::<_, _>::from_iter(state.stores.read().into_iter().map(|(at, id)| (id, at)));
    let is_own = |path: Name| {
        let above = || path.ancestors().map(Name::from);
        let is_split =
            |dir: Name| dir == share.part.dir || state.work().is_some_and(|it| it.matches(&dir));
        above().any(|it| share.has(&it))
            || share.part.count == 1 && path.is_within(&share.part.dir)
            || !above().any(is_split)
    };
    let keep_if_own = |id| async move {
        let is_kept = members.contains(&id)
            || match stores.get(&id) {
                Some(path) => is_own(path.clone()),
                None => fs.node.locate(id).await.is_some_and(|it| is_own(it.path)),
            };
        is_kept.then_some(id)
    };
    let kept = stream::iter(read).map(keep_if_own).buffered(LOCATED_AT_ONCE);
    kept.filter_map(std::future::ready).collect().await
}
