//! A listed reader's waits for a name that another step has yet to make.

use std::time::Duration;

use weir_core::{Entry, Name};
use weir_rules::{Inflow, Pipeline};

use crate::awaiting::Why::NeverWritten;
use crate::awaiting::{Place, Walk, await_inflows, gone_quiet, walk};
use crate::error::{Error, Result, Why};
use crate::inputs::retry;
use crate::inputs::store::await_open;
use crate::{Awaited, Caller, Host};

/// Waits for a missing name. False if a directory on the way has come as a link, or if another has taken
/// the place of the one in which the kernel has looked.
pub async fn await_name(call: &impl Caller, path: &Name) -> Result<bool> {
    if let Some(top) = call.node().pipeline().store_top(path) {
        return Box::pin(await_open(call, &top.into())).await.map(|()| true);
    }
    let first_dir = match call.wait(path, Awaited::Cluster, walk(call.node(), path, false)).await? {
        Ok(Walk::Missing(place)) if place.path == *path => Some(place.dir),
        _ => None,
    };
    // Only a look may be for an optional file.
    let is_open = call.is_in_open().await;
    let (place, _) = tokio::select! {
        biased;
        found = await_file_or_dir(call, path) => found?,
        why = gone_quiet(call.node(), path), if !is_open => return Err(why.at(path).into()),
    };
    Ok(place.path == *path && first_dir.is_none_or(|dir| dir == place.dir))
}

/// Waits until `path` exists, or cannot come: by its own rule, or as a directory of the caller's inputs.
pub async fn await_file_or_dir(call: &impl Caller, path: &Name) -> Result<(Place, Entry)> {
    let (node, step) = (call.node(), call.step().unwrap_or_default());
    // A look goes by `await_folders`, and a listing does not. New rules may change the first.
    let is_look = node.pipeline().awaits_name(step, path);
    let inflows = |pipeline: &Pipeline| match is_look && !pipeline.awaits_name(step, path) {
        true => Vec::new(),
        false => pipeline.inflows_to_missing(step, path),
    };
    let mut missing = Error::plain(libc::ENOENT);
    if node.pipeline().is_input(step, path) || inflows(&node.pipeline()).is_empty() {
        match retry::await_entry(call, path).await {
            Err(error @ Error { why: Why::Unmet(NeverWritten(_)), .. }) => missing = error,
            found => return found,
        }
    }
    let ended = || {
        let ended = async move { Ok(await_inflows(node, path, inflows).await?) };
        call.wait_within(path, Awaited::Missing, longest_wait(&inflows(&node.pipeline())), ended)
    };
    Box::pin(retry::through_retries(call, path, ended)).await?;
    match call.wait(path, Awaited::Cluster, walk(node, path, true)).await?? {
        Walk::Found(place, entry) => Ok((place, entry)),
        Walk::Missing(_) => Err(missing),
    }
}

/// How long all of them may take, if each has a limit.
pub fn longest_wait(inflows: &[Inflow]) -> Option<Duration> {
    inflows.iter().map(|it| it.limit).collect::<Option<Vec<_>>>()?.into_iter().max()
}
