//! What the log is told under `keep = { until = … }` when a file gets a name.

use weir_core::{Entry, GenId, Kind, Name, Request, ShardOp, State};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// Under `any_version`, what is committed already at the path that a file at `path` would be kept
/// until. Nothing, if it awaits that at `from` too.
pub(crate) async fn outdated(call: &Call, path: &Name, from: Option<&Name>) -> Result<Vec<GenId>> {
    let pipeline = call.fs.node.pipeline();
    let of = |path: &Name| pipeline.any_version_kept_until(path);
    match of(path).filter(|it| from.and_then(of).as_ref() != Some(it)) {
        Some(awaited) => {
            let awaited = awaited[..].into();
            call.wait(path, Awaited::Cluster, call.fs.node.committed_versions(&awaited)).await
        }
        None => Ok(Vec::new()),
    }
}

/// Keeps `earlier`, which is from [`outdated`], from freeing `kept`.
pub(crate) async fn outdate(
    call: &Call,
    at: &Place,
    kept: GenId,
    earlier: Vec<GenId>,
) -> Result<()> {
    if earlier.is_empty() {
        return Ok(());
    }
    let outdate = call.fs.node.call(Request::Shard(kept.shard(), ShardOp::Outdate(kept, earlier)));
    call.logged(&at.path, outdate).await?.map(drop).map_err(|it| Why::from(it).at(&at.path))
}

/// Comes before `entry` is renamed, with all that is below it.
pub(super) async fn will_rename(
    call: &Call,
    from: &Place,
    to: &Place,
    entry: &Entry,
) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    if !node.pipeline().keeps_until() {
        return Ok(());
    }
    let kept = |entry: &Entry| {
        let current = entry.file().map(|file| &file.current);
        current.filter(|it| !matches!(it.state, State::Freed(_))).map(|current| current.id)
    };
    let mut files = Vec::from_iter(kept(entry).map(|id| (id, from.path.clone(), to.path.clone())));
    if let Kind::Dir(dir) = entry.kind {
        let walked = node.walk(dir, |found| {
            let paths = |id| (id, from.path.join(&found.path), to.path.join(&found.path));
            files.extend(kept(&found.entry).map(paths));
        });
        call.wait(&from.path, Awaited::Cluster, walked).await?;
    }
    for (id, from, path) in files {
        outdate(call, to, id, outdated(call, &path, Some(&from)).await?).await?;
        // The caller's own output may have been closed, and so have committed, under another name.
        if task.made.wrote_already(id) {
            let inputs = task.sources.inputs_of(&path);
            let logged = call.logged(&to.path, node.log_inputs(id, &inputs)).await?;
            logged.map_err(|refusal| Why::from(refusal).at(&to.path))?;
        }
    }
    Ok(())
}
