//! The calls by which a retry comes to trust a file that is [ahead](crate::tasks::progress) of others.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Attempt, Entry, Name, Query, Request, ShardOp, State, Touch};
use weir_node::awaiting::Place;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::handles::handle::Handle;
use crate::waits::waiters::Awaited;

/// Its size, if it has no rule, and an attempt of the caller's task committed it and then failed.
async fn size_if_early(call: &Call, path: &Name, entry: &Entry) -> Result<Option<u64>> {
    let identity = call.identity();
    let earlier = || {
        let current = &entry.file()?.current;
        let (own, signature) = identity.attempt.zip(current.signature)?;
        let is_earlier = signature.may_precede(own)
            && identity.follows(Some(Attempt { number: signature.number, ..own }))
            && call.fs.node.pipeline().file_rule(path).is_none();
        Some((signature.number, current.state.sum().filter(|_| is_earlier)?.bytes))
    };
    let Some((attempt, bytes)) = earlier().filter(|it| !identity.lineage.is_sound(it.0)) else {
        return Ok(None);
    };
    let ending = call.fs.node.call(Request::Query(Query::Attempt(attempt)));
    let has_failed = call.wait(path, Awaited::Cluster, ending).await?.is_err();
    if !has_failed {
        identity.lineage.found_sound(attempt);
    }
    Ok(has_failed.then_some(bytes))
}

/// Refuses a retry such a file, if it has gone back on one of the others.
pub(crate) async fn will_read(call: &Call, path: &Name, entry: &Entry) -> Result<()> {
    if size_if_early(call, path, entry).await?.is_none_or(|bytes| bytes == 0) {
        return Ok(());
    }
    let task = &call.process().task;
    let appends = |it: &Handle| it.opener.task.key == task.key && it.appends.load(Relaxed);
    let mut continues = call.fs.growing_files.continued_by(task);
    continues.extend(call.fs.handles.matching(appends).iter().map(|it| it.file.named.path()));
    let Some(behind) = task.identity.progress.will_read(path, entry, &continues) else {
        return Ok(());
    };
    let cause = format!(
        "it may speak of what its task wrote to {behind}, which this retry has not found; \
         remove it to start afresh"
    );
    Err(Why::Failed(cause.into()).at(path))
}

/// Comes with a lookup. A look may as well lead to a rewrite, so it is judged when the task ends.
pub(crate) async fn will_find(call: &Call, path: &Name, entry: &Entry) -> Result<()> {
    if let Some(bytes) = size_if_early(call, path, entry).await?
        && matches!(Box::pin(syscall::current(call.tid)).await, Syscall::Look { .. })
    {
        call.identity().progress.looks_at(path, entry, bytes == 0);
    }
    Ok(())
}

/// Comes before a file is given another time. That of a stamp tells `make` that the task's other files
/// are up to date, so it goes back with them.
pub(crate) async fn will_touch(call: &Call, place: &Place, to_ns: i64) -> Result<()> {
    let (task, Some(by)) = (&call.process().task, call.identity().attempt) else { return Ok(()) };
    let Some(entry) = call.entry_at(place).await? else { return Ok(()) };
    let Some(current) = entry.file().map(|file| &file.current) else { return Ok(()) };
    if !matches!(current.state, State::Committed(_))
        || task.identity.made.has(&entry)
        || task.growing_files(1).is_empty() && current.touch.is_none()
        || !task.identity.progress.will_touch(current.id)
    {
        return Ok(());
    }
    let own = current.touch.as_ref().filter(|it| it.by == by && it.to_ns == entry.meta.mtime_ns);
    let touch = Touch { by, from_ns: own.map_or(entry.meta.mtime_ns, |it| it.from_ns), to_ns };
    let touch = Request::Shard(current.id.shard(), ShardOp::Touch(current.id, touch));
    call.logged(&place.path, call.fs.node.call(touch)).await.map(drop)
}
