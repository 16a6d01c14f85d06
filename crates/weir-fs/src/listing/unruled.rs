//! A directory with no rule for the caller. If another step fills it with the caller's inputs, it is
//! listed only once they have all come.

use weir_core::{DirId, DirView, Name, Query, Refusal, Request, Topic};
use weir_rules::{Inflow, Pipeline};

use crate::awaiting::Why::{Endless, StepFailed, Unfilled};
use crate::awaiting::{Place, are_over, await_inflows, await_rewrite};
use crate::error::{Error, Result, Why};
use crate::inputs::unfinished::is_writer;
use crate::inputs::{missing, retry};
use crate::listing::in_place::while_in_place;
use crate::listing::snapshot::Snapshot;
use crate::{Awaited, Caller, Host};

/// Waits for the caller's [`inflows`], which were `first` when it began. If they have ended badly, it gives
/// the names so far, and the error that is to follow them.
pub async fn await_filled(
    call: &impl Caller,
    dir: DirId,
    path: &Name,
    first: &[Inflow],
) -> Result<Option<(Snapshot, Error)>> {
    let node = call.node();
    let inflows = |pipeline: &Pipeline| inflows(call, pipeline, path);
    let filled = || {
        let filled = async {
            while check_whole(call, dir, path).await.is_err() {
                if !Box::pin(await_makers_retry(call, dir, path)).await {
                    check_whole(call, dir, path).await?;
                    break;
                }
            }
            await_inflows(node, path, inflows).await?;
            check_whole(call, dir, path).await
        };
        let filled = while_in_place(node, dir, path, filled);
        call.wait_within(path, Awaited::Directory, missing::longest_wait(first), filled)
    };
    match retry::through_retries(call, path, filled).await {
        Err(end @ Error { why: Why::MemberFailed | Why::Unmet(StepFailed(_) | Endless), .. }) => {
            Ok(Some((call.look(dir, path, Snapshot::of).await?, end)))
        }
        ended => ended.map(|()| None),
    }
}

/// For a listing that cannot wait: an error unless they have all come.
pub async fn check_filled(call: &impl Caller, dir: DirId, path: &Name) -> Result<()> {
    let node = call.node();
    match are_over(node, path, &inflows(call, &node.pipeline(), path)).await? {
        true => check_whole(call, dir, path).await,
        false => Err(Unfilled.at(path).into()),
    }
}

pub fn inflows(call: &impl Caller, pipeline: &Pipeline, path: &Name) -> Vec<Inflow> {
    call.step().map_or_else(Vec::new, |step| pipeline.inflows_to_listing(step, path))
}

/// Waits while another step's workers are going to write again a file that the directory's maker has left
/// failed. True if they have.
async fn await_makers_retry(call: &impl Caller, dir: DirId, path: &Name) -> bool {
    let first_failed = |view: &DirView| {
        let maker = view.info().last_maker()?;
        let mut files =
            view.entries().filter_map(|(name, it)| Some((name, it.file()?.current.clone())));
        Some((maker, files.find(|(_, file)| file.failed_attempt() == Some(maker))?))
    };
    match call.node().look(dir, first_failed).await {
        Some((maker, (name, file))) if !call.is_step(|step| maker.is_of(step)) => {
            await_rewrite(call.node(), &Place { dir, path: path.join(&name), name }, &file).await
        }
        _ => false,
    }
}

/// Brings this node's view of the directory up to date. An error if that shows that inputs are gone, or that
/// the task that made it has left it unfinished.
async fn check_whole(call: &impl Caller, dir: DirId, path: &Name) -> Result<()> {
    let (node, pipeline) = (call.node(), call.node().pipeline());
    node.sync(Topic::Dir(dir)).await;
    let info = node.look(dir, |view| view.info().clone()).await;
    // It would look as if the inputs that are freed and forgotten had never come.
    if info.forgotten.is_some() {
        return Err(Why::Freed.at(path));
    }
    if info.work.missing > 0 && !info.fired {
        return Err(Why::MayLackMembers.at(path));
    }
    let Some(maker) = info.last_maker() else { return Ok(()) };
    let is_whole =
        |step: &str| pipeline.whole_input(step, path).is_some_and(|it| is_writer(call, it, maker));
    let has_failed_file = |view: &DirView| {
        view.entries().any(|(name, entry)| {
            entry.file().is_some_and(|file| file.current.failed_attempt() == Some(maker))
                && call.is_step(|step| pipeline.is_input(step, &path.join(&name)))
        })
    };
    let is_unfinished = node.look(dir, has_failed_file).await
        || call.is_step(is_whole)
            && matches!(
                node.call(Request::Query(Query::Maker(maker))).await,
                Err(Refusal::Invalid(_))
            );
    if is_unfinished { Err(Why::MemberFailed.at(path)) } else { Ok(()) }
}
