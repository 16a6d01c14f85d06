//! A listed reader of a ruled directory gets the end of its listing only when the rule has fired.

use futures_util::TryFutureExt;
use weir_core::{DirId, DirView, Name};
use weir_rules::DirRule;

use crate::awaiting::await_fired;
use crate::error::{Error, Result, Why};
use crate::inputs::retry;
use crate::listing::in_place::while_in_place;
use crate::listing::snapshot::Snapshot;
use crate::{Awaited, Caller};

/// Gives the members, and what is to follow them: the end, or the error of one that has failed.
/// [`Why::Gone`] means that `dir` has left `path`.
pub async fn await_members(
    call: &impl Caller,
    dir: DirId,
    path: &Name,
    rule: &DirRule,
) -> Result<(Snapshot, Result<()>)> {
    call.look(dir, path, DirView::will_list).await?;
    let fired = || {
        let fired = await_fired(call.node(), dir, path, rule).err_into();
        let fired = while_in_place(call.node(), dir, path, fired);
        call.wait_within(path, Awaited::Directory, rule.wait_limit, fired)
    };
    let end = match retry::through_retries(call, path, fired).await {
        end @ (Ok(()) | Err(Error { why: Why::MemberFailed, .. })) => end,
        Err(error) => return Err(error),
    };
    let look = |view: &DirView| (Snapshot::of_members(view), view.info().has_lost_members());
    let (names, has_lost_members) = call.look(dir, path, look).await?;
    Ok((names, if has_lost_members { Err(Why::MemberFailed.at(path)) } else { end }))
}
