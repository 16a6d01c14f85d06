//! How a reader waits for another task's retry.

use std::time::Duration;

use futures_util::TryFutureExt;
use weir_core::{DirView, Entry, Generation, Kind, Name, State, StepState};

use crate::awaiting::{self, Place, Source, TROUBLE_LIMIT, Walk, await_rewrite, walk};
use crate::error::{Error, Result, Why};
use crate::inputs::{restored, short};
use crate::{Awaited, Caller, Host};

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// Under `weir run --wait-for-retries`, waits while `path` would give the error of a failed file
/// or step.
pub async fn await_retry(call: &impl Caller, path: &Name) -> Result<()> {
    if !call.identity().waits_for_retries || path.is_empty() {
        return Ok(());
    }
    let (node, source) = (call.node(), Source::of(call.node(), path));
    let is_anothers = |current: &Generation| {
        let is_own = |attempt| {
            Some(attempt) == call.identity().attempt || call.identity().follows(Some(attempt))
        };
        matches!(current.state, State::Failed(_)) && !current.failed_attempts().any(is_own)
    };
    let step_is_open = async || {
        let mut changes = node.roster_changes();
        while source.state(node) == StepState::Failed && changes.changed().await.is_ok() {}
    };
    let retried = async {
        match walk(node, path, true).await? {
            Walk::Missing(_) => step_is_open().await,
            Walk::Found(_, Entry { kind: Kind::Dir(dir), store: None, .. }) => {
                node.sync(weir_core::Topic::Dir(dir)).await;
                let is_sound = |view: &DirView| !view.info().is_broken();
                node.wait_for(dir, None, |view, _| is_sound(view).then_some(())).await;
                if !node.look(dir, |view| view.info().fired).await {
                    step_is_open().await;
                }
            }
            Walk::Found(place, _) => {
                let is_sound = |view: &DirView| {
                    !view.get(&place.name).is_some_and(|it| it.member().is_some_and(is_anothers))
                };
                if node.look(place.dir, is_sound).await {
                    return Ok(());
                }
                let name = Some(&place.name[..]);
                node.wait_for(place.dir, name, |view, _| is_sound(view).then_some(())).await;
                // The retry may have removed its folder too, and the kernel looks a path up again only once.
                if node
                    .pipeline()
                    .file_rule(path)
                    .is_some_and(|it| call.is_step(|step| it.is_reader(step)))
                {
                    drop(Box::pin(awaiting::await_entry(node, path)).await);
                }
            }
        }
        Ok(())
    };
    let retried = async {
        tokio::select! {
            biased;
            retried = retried => retried,
            () = Box::pin(short::has_gone_on(call, path)) => Ok(()),
        }
    };
    let limit = source.limit.or(Some(TROUBLE_LIMIT));
    call.wait_within(path, Awaited::Commit, limit, retried).await
}

/// Runs `wait` again for as long as it ends in a failure whose retry the caller is to wait for. A
/// step that has several failed tasks counts as failed between their retries.
pub async fn through_retries<T, F: Future<Output = Result<T>>>(
    call: &impl Caller,
    path: &Name,
    wait: impl Fn() -> F,
) -> Result<T> {
    let (limit, mut since) = (Source::of(call.node(), path).limit.unwrap_or(TROUBLE_LIMIT), None);
    loop {
        Box::pin(await_retry(call, path)).await?;
        match wait().await {
            Err(Error {
                why:
                    Why::MemberFailed
                    | Why::Unmet(awaiting::Why::StepFailed(_) | awaiting::Why::MemberTaken),
                ..
            }) if call.identity().waits_for_retries
                && call.node().now()
                    < since.get_or_insert(call.node().now()).saturating_add(limit) =>
            {
                call.wait(path, Awaited::Commit, call.node().sleep(BETWEEN_LOOKS)).await?
            }
            ended => return ended,
        }
    }
}

/// Waits until something exists at `path`, or cannot any more.
pub async fn await_entry(call: &impl Caller, path: &Name) -> Result<(Place, Entry)> {
    let (node, limit) = (call.node(), Source::of(call.node(), path).limit);
    let entry = || awaiting::await_entry(node, path).err_into();
    loop {
        let wait = || call.wait_within(path, Awaited::Missing, limit, entry());
        match through_retries(call, path, wait).await {
            Ok((place, entry)) if Box::pin(short::await_member(call, &place, &entry)).await? => {}
            Ok(found) => return Ok(found),
            Err(error) => Box::pin(short::explain_missing(call, path, error)).await?,
        }
    }
}

/// Waits while `entry` is a failed file that another step's workers are going to write again, or one that
/// is [`restored`] for a retry. True if something else has its name now.
pub async fn await_retried(call: &impl Caller, place: &Place, entry: &Entry) -> Result<bool> {
    let node = call.node();
    let Some(current) = entry.file().map(|file| &file.current) else { return Ok(false) };
    for task in restored::awaited_tasks(call, &place.path, current) {
        if restored::await_outcome(call, place, current, task).await? {
            return Ok(true);
        }
    }
    let is_colleagues =
        current.failed_attempt().is_some_and(|it| call.is_step(|step| it.is_of(step)));
    if !matches!(current.state, State::Failed(_)) || is_colleagues {
        return Ok(false);
    }
    let rewritten = async { Ok(await_rewrite(node, place, current).await) };
    call.wait_within(&place.path, Awaited::Commit, Source::of(node, &place.path).limit, rewritten)
        .await
}
