//! An input that a clean retry has had restored is an older version, and not what its readers are waiting for.
//! Nor need a member of a ruled directory be that an earlier release has committed before its task ended.

use std::num::NonZeroU64;
use std::time::Duration;

use weir_core::{Attempt, DirView, Generation, Name, Query, Refusal, Request, Topic, digest};

use crate::awaiting::{Place, Source, TROUBLE_LIMIT};
use crate::error::{Result, Why};
use crate::inputs::unfinished::await_end;
use crate::{Awaited, Caller, Fs, Host};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

/// Tonight's retry for which `version` was restored, unless that is of the step of the `caller`.
pub fn others_retry(
    node: &Fs<impl Host>,
    version: &Generation,
    caller: Option<Attempt>,
) -> Option<Attempt> {
    let (retry, pipeline) = (*version.rare.restored_for.as_deref()?, node.pipeline());
    let writer = pipeline.steps.keys().find(|step| retry.is_of(step))?;
    let is_tonights = retry.number > node.roster(|roster| roster.night_began(writer));
    (is_tonights && !caller.is_some_and(|it| it.is_of(writer))).then_some(retry)
}

/// The numbers of the tasks that had yet to end when `version`, or the one that it is an edit of, committed.
fn unfinished_tasks(version: &Generation) -> impl Iterator<Item = u64> {
    let flaws = version.shape.flaws;
    let last = version.signature.filter(|_| flaws.is_early).map(|it| it.number);
    flaws.begun_by.map(NonZeroU64::get).into_iter().chain(last)
}

/// What the caller's edit of `version` has as [`begun_by`](weir_core::Flaws::begun_by): the first other task of tonight
/// that may not be done with it.
pub async fn begun_by(call: &impl Caller, version: &Generation) -> Option<NonZeroU64> {
    let (node, own) = (call.node(), call.identity().attempt.map(|it| it.number));
    let began = node.roster(|roster| roster.night_began(call.step().unwrap_or_default()));
    for task in unfinished_tasks(version).filter(|&task| task > began && Some(task) != own) {
        if node.call(Request::Query(Query::Attempt(task))).await.is_err() {
            return NonZeroU64::new(task);
        }
    }
    None
}

/// Those of tonight, if this is a part of the caller's input. Their keys are not known.
fn early_writers(call: &impl Caller, path: &Name, current: &Generation) -> Option<Vec<Attempt>> {
    let step = call.step().filter(|_| current.is_tentative())?;
    let pipeline = call.node().pipeline();
    let rule = pipeline.fired_by(path).filter(|rule| rule.is_reader(step))?;
    let writer =
        Some(rule.writer.as_deref().unwrap_or_default()).filter(|&writer| writer != step)?;
    let (began, step) =
        (call.node().roster(|roster| roster.night_began(writer)), digest(0, [writer.as_bytes()]));
    let tonights = unfinished_tasks(current).filter(|&number| number > began);
    Some(tonights.map(|number| Attempt { key: 0, number, step }).collect())
}

/// Why `version` is not to be had before some task's success.
pub fn doubt(version: &Generation) -> &'static str {
    match version.rare.restored_for {
        Some(_) => "it is an older version, restored for a retry",
        None => "it was committed early, for a task",
    }
}

/// The retry for which this was restored, or the tasks that may not be done with it, if the caller is to wait for those.
pub fn awaited_tasks(call: &impl Caller, path: &Name, current: &Generation) -> Vec<Attempt> {
    match current.rare.restored_for {
        Some(_) => Vec::from_iter(awaited_retry(call, path, current)),
        None => early_writers(call, path, current).unwrap_or_default(),
    }
}

fn awaited_retry(call: &impl Caller, path: &Name, current: &Generation) -> Option<Attempt> {
    let retry = others_retry(call.node(), current, call.identity().attempt)?;
    let pipeline = call.node().pipeline();
    let of_dir = pipeline.dir_rule(path.split().0);
    let is_reader = |step: &str| {
        call.identity().waits_for_retries
            || pipeline.file_rule(path).is_some_and(|rule| rule.is_reader(step))
            || of_dir.is_some_and(|rule| rule.is_reader(step))
    };
    call.is_step(is_reader).then_some(retry)
}

/// Waits until the file is written again, which gives true, or its task has succeeded without that.
pub(super) async fn await_outcome(
    call: &impl Caller,
    place: &Place,
    restored: &Generation,
    retry: Attempt,
) -> Result<bool> {
    let (node, waits_on) = (call.node(), call.identity().waits_for_retries);
    let limit = Source::of(node, &place.path).limit.or(waits_on.then_some(TROUBLE_LIMIT));
    let outcome = outcome(node, place, restored, retry, waits_on);
    call.wait_within(&place.path, Awaited::Commit, limit, outcome).await
}

/// With `waits_on`, a failure of `retry` does not end the wait.
pub async fn outcome(
    node: &Fs<impl Host>,
    place: &Place,
    restored: &Generation,
    retry: Attempt,
    waits_on: bool,
) -> Result<bool> {
    let is_replaced = |view: &DirView| {
        view.get(&place.name).and_then(|it| Some(it.file()?.current.id)) != Some(restored.id)
    };
    let ended = async {
        loop {
            match await_end(node, retry).await {
                Err(Refusal::Invalid(_)) if waits_on => node.sleep(BETWEEN_LOOKS).await,
                end => return end,
            }
        }
    };
    let replaced = |view: &DirView, _: &_| is_replaced(view).then_some(());
    let end = tokio::select! {
        biased;
        () = node.wait_for(place.dir, Some(&place.name), replaced) => return Ok(true),
        end = ended => end,
    };
    node.sync(Topic::Dir(place.dir)).await;
    let why = match end {
        _ if node.look(place.dir, is_replaced).await => return Ok(true),
        Ok(()) => return Ok(false),
        Err(Refusal::Invalid(_)) => Why::Failed(
            format!(
                "{} that has failed; run that task again, or take this version with `weir reset`",
                doubt(restored)
            )
            .into(),
        ),
        Err(refusal) => refusal.into(),
    };
    Err(why.at(&place.path))
}
