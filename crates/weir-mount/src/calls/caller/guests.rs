//! A task that uses the mount of another node of its host is a *guest* there.
//!
//! Only its own node can fail it for a lost file, fence it, or mark its outputs. So a guest opens,
//! lists and changes nothing, and its own node is told before it gets the error.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use weir_core::Name;
use weir_process::remnants::runs_on;

use crate::calls::call::Call;
use crate::error::{Error, Result, Why};

/// One server asks another's mount for this attribute, with a `weir run`'s process id after it.
pub(crate) const HAS_STRAYED: &[u8] = b"user.weir.has_strayed.";

/// Comes before the caller opens, lists or changes what is at `path`.
pub(crate) async fn refuse(call: &Call, path: &Name) -> Result<()> {
    let process = call.process();
    let Some(run) = process.task.guest.get().copied().filter(|&run| run != process.pid) else {
        return Ok(());
    };
    if let Some(own) = call.fs.node.cluster().nodes.iter().find(|it| runs_on(run, &it.mount)) {
        let (mount, name) = (own.mount.clone(), [HAS_STRAYED, run.to_string().as_bytes()].concat());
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
