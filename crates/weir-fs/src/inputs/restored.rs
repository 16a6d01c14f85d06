//! An input that a clean retry has had restored is an older version, and not what its readers are waiting for.

use std::time::Duration;

use weir_core::{Attempt, DirView, Generation, Name, Refusal, Topic};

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
    let (retry, pipeline) = (*version.restored_for.as_deref()?, node.pipeline());
    let writer = pipeline.steps.keys().find(|step| retry.is_of(step))?;
    let is_tonights = retry.number > node.roster(|roster| roster.night_began(writer));
    (is_tonights && !caller.is_some_and(|it| it.is_of(writer))).then_some(retry)
}

/// The retry for which this was restored, if the caller is to wait for it.
pub fn awaited_retry(call: &impl Caller, path: &Name, current: &Generation) -> Option<Attempt> {
    let retry = others_retry(call.node(), current, call.identity().attempt)?;
    let pipeline = call.node().pipeline();
    let of_dir = pipeline.dir_rule(path.split().0);
    let is_reader = |step: &str| {
        call.identity().waits_for_retries
            || pipeline.file_rule(path).is_some_and(|rule| rule.is_reader(step))
            || pipeline.input_around(step, path).is_some()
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
            "it is an older version, restored for a retry that has failed too; \
                 run that task again, or take this version with `weir reset`"
                .into(),
        ),
        Err(refusal) => refusal.into(),
    };
    Err(why.at(&place.path))
}
