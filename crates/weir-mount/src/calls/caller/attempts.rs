//! What an attempt notes before it changes a name.

use weir_core::{DirView, Entry, GenId, Name, QueueOp, Version};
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

/// Comes before a rename's `copy` takes the place of its `original`, so that no queue takes it for a new match.
pub(crate) async fn will_replace(
    call: &Call,
    path: &Name,
    original: GenId,
    copy: GenId,
) -> Result<()> {
    let (node, [original, copy]) = (&call.fs.node, [original, copy].map(Version::of_file));
    for step in node.roster(|it| it.worked.clone()) {
        let told = node.tell_queue(&step, QueueOp::Copied { original, copy });
        call.logged(path, told).await?.map_err(|refusal| Why::from(refusal).at(path))?;
    }
    Ok(())
}

/// Notes whose failed file the caller is about to write again, if its step has failed tasks.
pub(crate) fn will_write_over(call: &Call, place: &Place) {
    if call.identity().may_mend {
        let failed = |view: &DirView| view.get(&place.name)?.file()?.current.failed_attempt();
        let attempt = call.fs.node.try_look(place.dir, failed).flatten();
        attempt.inspect(|&attempt| call.process().task.others.mends(attempt));
    }
}
