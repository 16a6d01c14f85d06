//! A reader cannot move a folder whose inputs are still to come. Nothing would wait for them under its new name.

use weir_core::{DirId, Entry, Kind, Name, Topic};
use weir_node::awaiting::are_over;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// Refuses the rename of `entry`, if the caller's listing of it or of a folder in it would wait. A rename cannot wait,
/// since it holds locks in the kernel that the writer needs.
pub(super) async fn refuse(call: &Call, path: &Name, entry: &Entry) -> Result<()> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let (Kind::Dir(top), Some(step)) = (&entry.kind, call.process().task.step.as_deref()) else {
        return Ok(());
    };
    if pipeline.awaited_below(step, path).is_empty() {
        return Ok(());
    }
    let first_unfinished = async {
        let mut dirs = vec![(*top, path.clone())];
        node.walk(*top, |found| {
            if let Kind::Dir(dir) = found.entry.kind {
                dirs.push((dir, path.join(&found.path)));
            }
        })
        .await;
        for (dir, path) in dirs {
            if is_unfinished(call, step, dir, &path).await {
                return Some(path);
            }
        }
        None
    };
    match call.wait(path, Awaited::Cluster, first_unfinished).await? {
        Some(path) => {
            let cause =
                "its inputs are still to come, so it cannot be moved; listing it waits for them";
            Err(Why::Failed(cause.into()).at(&path))
        }
        None => Ok(()),
    }
}

async fn is_unfinished(call: &Call, step: &str, dir: DirId, path: &Name) -> bool {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    node.sync(Topic::Dir(dir)).await;
    let info = node.look(dir, |view| view.info().clone()).await;
    match pipeline.dir_rule(path).filter(|rule| rule.is_reader(step)) {
        Some(rule) => rule.writer.as_deref() != Some(step) && !info.fired,
        // Its own step's folder may only look like one of inputs.
        None if info.maker.is_some_and(|maker| maker.is_of(step)) => false,
        None => {
            let mut inflows = pipeline.inflows_to_listing(step, path);
            inflows.retain(|it| !it.is_endless());
            are_over(node, path, &inflows).await.is_ok_and(|are_over| !are_over)
        }
    }
}
