//! A directory's times. Its own shard keeps them, in one order with the changes to its names.

use weir_core::{DirTimes, DirView, Meta, Note, Request, ShardOp, Topic};
use weir_node::wall_ns;

use crate::calls::call::Call;

use crate::error::{Result, Why};
use crate::ids::inode::Dir;
use crate::waits::waiters::Awaited;

/// Puts them in the `meta` of its entry.
pub(super) async fn show(call: &Call, dir: &Dir, meta: &mut Meta) -> Result<()> {
    let times = logged(call, dir).await?;
    if times.ctime_ns != 0 {
        meta.mtime_ns = times.mtime_ns;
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

/// Comes before its entry is given the same time.
pub(super) async fn set(call: &Call, dir: &Dir, mtime_ns: i64) -> Result<()> {
    let note = ShardOp::Note(dir.id, Note::Dated { at_ns: wall_ns(), mtime_ns, touch: None });
    let (path, note) = (dir.path(), Request::Shard(dir.id.shard(), note));
    call.admit(&path).await?;
    let answer = call.logged(&path, call.fs.node.call(note)).await?;
    answer.map_err(|refusal| Why::from(refusal).at(&path))?;
    sync(call, dir).await
}

/// With all that this node has done in the directory.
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
