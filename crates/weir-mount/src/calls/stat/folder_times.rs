//! A folder's times. Its own shard keeps them, in one order with the changes to its names.

use weir_core::{DirTimes, DirView, Meta, Note, Query, Request, ShardOp, Topic, Touch};
use weir_node::wall_ns;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::ids::inode::Dir;
use crate::waits::waiters::Awaited;

/// Puts them in the `meta` of its entry.
pub(super) async fn show(call: &Call, dir: &Dir, meta: &mut Meta) -> Result<()> {
    let times = logged(call, dir).await?;
    if times.ctime_ns != 0 {
        meta.mtime_ns = match times.touch {
            Some(touch) if is_undone(call, dir, &touch).await? => touch.from_ns,
            _ => times.mtime_ns,
        };
        meta.ctime_ns = meta.ctime_ns.max(times.ctime_ns);
        return Ok(());
    }
    // If it has names, they are from before log format 8, which kept no time for them to come at.
    let newest = |view: &DirView| view.entries().map(|(_, entry)| entry.meta.ctime_ns).max();
    if let Some(newest) =
        call.look(dir.id, &dir.path(), newest).await?.filter(|&it| it > meta.ctime_ns)
    {
        (meta.mtime_ns, meta.ctime_ns) = (newest, newest);
    }
    Ok(())
}

/// Comes before its entry is given the same time. That may tell `make` that files which are still
/// growing are up to date, so the task's retry is shown the time before.
pub(super) async fn set(call: &Call, dir: &Dir, mtime_ns: i64) -> Result<()> {
    let is_unfinished = !call.process().task.growing_files(1).is_empty();
    let mut touch = None;
    if let Some((by, named)) =
        call.identity().attempt.zip(dir.named.as_ref()).filter(|_| is_unfinished)
    {
        let times = logged(call, dir).await?;
        let from_ns = match times.touch {
            Some(touch) if touch.by == by || is_undone(call, dir, &touch).await? => touch.from_ns,
            _ if times.ctime_ns == 0 => named.last_entry().meta.mtime_ns,
            _ => times.mtime_ns,
        };
        touch = Some(Touch { by, from_ns, to_ns: mtime_ns });
    }
    let note = ShardOp::Note(dir.id, Note::Dated { at_ns: wall_ns(), mtime_ns, touch });
    let (path, note) = (dir.path(), Request::Shard(dir.id.shard(), note));
    call.admit(&path).await?;
    let answer = call.logged(&path, call.fs.node.call(note)).await?;
    answer.map_err(|refusal| Why::from(refusal).at(&path))?;
    sync(call, dir).await
}

/// Whether it is that of a failed attempt of the caller's task.
async fn is_undone(call: &Call, dir: &Dir, touch: &Touch) -> Result<bool> {
    if !call.identity().follows(Some(touch.by)) {
        return Ok(false);
    }
    let ending = Box::pin(call.fs.node.call(Request::Query(Query::Maker(touch.by))));
    Ok(call.wait(&dir.path(), Awaited::Cluster, ending).await?.is_err())
}

/// With all that this node has done in the folder.
async fn logged(call: &Call, dir: &Dir) -> Result<DirTimes> {
    let look = |view: &DirView| (view.info().times.clone(), view.is_ahead());
    match call.look(dir.id, &dir.path(), look).await? {
        (times, false) => Ok(times),
        _ => {
            Box::pin(sync(call, dir)).await?;
            Ok(call.look(dir.id, &dir.path(), look).await?.0)
        }
    }
}

async fn sync(call: &Call, dir: &Dir) -> Result<()> {
    call.wait(&dir.path(), Awaited::Cluster, call.fs.node.sync(Topic::Dir(dir.id))).await
}
