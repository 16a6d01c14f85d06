//! A name that only one caller can make may be a lock: a directory, a link, or a file with `O_EXCL`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures_util::future::join_all;
use weir_core::Topic;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::Result;

/// Follows the making of such a name. Its maker must see all that was done before its last removal, in any
/// directory. The log's answer has shown only the new name, so its own directory's view may trail too.
pub(crate) async fn taken(call: &Call, place: &Place) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    // The leader pushes the change as it answers, so waiting for that asks nothing of it.
    let has_lost_names = node.wait_for(place.dir, None, |view, _| {
        let has_lost_names = view.info().removed_at != 0 || !view.info().exists;
        (has_lost_names || !view.is_ahead_at(&place.name)).then_some(has_lost_names)
    });
    if !call.logged(&place.path, has_lost_names).await? {
        return Ok(());
    }
    call.logged(&place.path, node.sync(Topic::Dir(place.dir))).await?;
    task.views.forget();
    task.views.needs_sync(place.dir).inspect(|&round| task.views.note_synced(place.dir, round));
    *task.locks.made_name_at.lock() = Some(Instant::now());
    // `mkdir` leaves the lock to its shell.
    if task.step.is_none() {
        if let Ok((_, shell @ 2..)) = weir_process::family(call.process().pid) {
            *call.fs.callers.process(shell).task.locks.made_name_at.lock() = Some(Instant::now());
        }
        let outsiders = call.fs.callers.outsiders();
        let others = outsiders.iter().filter(|it| it.task.key != task.key);
        others.for_each(|it| it.task.views.forget());
    }
    // Those on the board are never asked for.
    if task.views.uses_board.load(Relaxed) {
        let synced = call.fs.polled.dirs().into_iter().map(|dir| node.sync(Topic::Dir(dir)));
        call.logged(&place.path, join_all(synced)).await?;
    }
    Ok(())
}
