//! A task that uses the mount of another node of its host is a *guest* there.
//!
//! Only its own node can fail it for a lost file, fence it, or mark its outputs. So a guest opens,
//! lists and changes nothing, and its own node is told before it gets the error. Only its own node would
//! have it wait for an input, so it is told nothing of a file either.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use weir_core::Name;
use weir_process::remnants::runs_on;

use crate::calls::call::Call;
use crate::error::{Error, Result, Why};

/// One server asks another's mount for this attribute, with a `weir run`'s process id after it.
pub(crate) const HAS_STRAYED: &[u8] = b"user.weir.has_strayed.";
/// How long to wait before reading the cluster's folder again, if that has failed.
const RETRY: Duration = Duration::from_secs(1);

/// The process id of the caller's `weir run`, if the caller is a guest.
fn run_of(call: &Call) -> Option<u32> {
    let process = call.process();
    process.task.guest.get().copied().filter(|&run| run != process.pid)
}

/// The mount that a guest's `weir run` uses. `None` if that is another cluster's, or the run has ended.
async fn own_mount(call: &Call, run: u32) -> Option<PathBuf> {
    let cluster = call.fs.node.cluster();
    if let Some(own) = cluster.nodes.iter().find(|it| runs_on(run, &it.mount)) {
        return Some(own.mount.clone());
    }
    // Its node may have been added since this server started.
    while weir_process::exists(run) {
        match call.fs.runtime.spawn_blocking(cluster.current_mounts()).await.ok()? {
            Ok(mounts) => return mounts.into_iter().find(|mount| runs_on(run, mount)),
            Err(error) => tracing::warn!("a task of another node waits to be refused: {error}"),
        }
        tokio::time::sleep(RETRY).await;
    }
    None
}

/// Comes before the caller is told that `path` is missing. Its own mount might have had it wait.
pub(crate) async fn refuse_missing(call: &Call, path: &Name) -> Result<()> {
    let is_awaited = || {
        let pipeline = call.fs.node.pipeline();
        pipeline.file_rule(path).is_some_and(|rule| !rule.readers.is_empty())
            || pipeline.step_names().iter().any(|it| !pipeline.awaited_below(it, path).is_empty())
    };
    if run_of(call).is_some() && is_awaited() {
        refuse(call, path).await?;
    }
    Ok(())
}

/// Comes before the caller opens, lists or changes what is at `path`, or looks at a file there.
pub(crate) async fn refuse(call: &Call, path: &Name) -> Result<()> {
    let Some(run) = run_of(call) else { return Ok(()) };
    if let Some(mount) = Box::pin(own_mount(call, run)).await {
        let name = [HAS_STRAYED, run.to_string().as_bytes()].concat();
        let tell = move || rustix::fs::getxattr(mount, OsStr::from_bytes(&name), &mut [0u8; 0]);
        // If that mount has gone, its tasks have failed with it.
        drop(call.fs.runtime.spawn_blocking(tell).await);
    }
    Err(Why::Unsupported("way for a task to use another node's mount; use $WEIR_MOUNT").at(path))
}

/// Another mount has refused the task of this node whose `weir run` has the process id `run`.
pub(crate) fn note_strayed(call: &Call, run: &[u8]) -> Result<()> {
    let run = str::from_utf8(run).ok().and_then(|run| run.parse().ok());
    let task = run.and_then(|run| Some(call.fs.callers.tasks.get(&run)?.clone()));
    let task = task.ok_or_else(|| Error::plain(libc::ENODATA))?;
    if !call.fs.policy(&task).handles_errors {
        task.fail("used another node's mount; use $WEIR_MOUNT, and make symbolic links relative");
    }
    Ok(())
}
