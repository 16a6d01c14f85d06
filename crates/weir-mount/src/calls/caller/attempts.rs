//! What `weir work` means for file calls: its attempts' own, and those that meet their outputs.

use weir_core::{Entry, Name, QueueOp, State, Version};
use weir_node::awaiting::{Place, Source, await_rewrite};

use crate::calls::call::Call;
use crate::calls::caller::{guests, restored};
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// Waits while `entry` is a failed file that another step's workers are going to write again, or one that
/// is [`restored`] for a retry. True if something else has its name now.
pub(crate) async fn await_retried(call: &Call, place: &Place, entry: &Entry) -> Result<bool> {
    let node = &call.fs.node;
    let Some(current) = entry.file().map(|file| &file.current) else { return Ok(false) };
    if let Some(retry) = restored::awaited_retry(call, &place.path, current) {
        return restored::await_outcome(call, place, current, retry).await;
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

/// What an attempt renames to a path that matches is no new match, or its step would never end.
pub(crate) async fn will_move(call: &Call, entry: &Entry, to: &Name) -> Result<()> {
    guests::refuse(call, to).await?;
    let Some(work) = call.process().task.work().filter(|it| it.matches(to)) else {
        return Ok(());
    };
    let own = call.fs.node.tell_queue(&work.step, QueueOp::Own(vec![Version::of(entry)]));
    call.logged(to, own).await?.map(drop).map_err(|refusal| Why::from(refusal).at(to))
}
