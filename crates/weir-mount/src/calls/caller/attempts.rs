//! What an attempt notes before it changes a name.

use weir_core::{DirView, Entry, Name, QueueOp, Version};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::guests;
use crate::error::{Result, Why};

/// What an attempt renames to a path that matches is no new match, or its step would never end.
pub(crate) async fn will_move(call: &Call, entry: &Entry, to: &Name) -> Result<()> {
    guests::refuse(call, to).await?;
    let Some(work) = call.process().task.work().filter(|it| it.matches(to)) else {
        return Ok(());
    };
    let own = call.fs.node.tell_queue(&work.step, QueueOp::Own(vec![Version::of(entry)]));
    call.logged(to, own).await?.map(drop).map_err(|refusal| Why::from(refusal).at(to))
}

/// Notes whose failed file the caller is about to write again, if its step has failed tasks.
pub(crate) fn will_write_over(call: &Call, place: &Place) {
    if call.identity().may_mend {
        let failed = |view: &DirView| view.get(&place.name)?.file()?.current.failed_attempt();
        let attempt = call.fs.node.try_look(place.dir, failed).flatten();
        attempt.inspect(|&attempt| call.process().task.others.mends(attempt));
    }
}
