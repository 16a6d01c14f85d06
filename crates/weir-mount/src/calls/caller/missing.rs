//! A listed reader's waits for a name that another step has yet to make.

use parking_lot::Mutex;
use weir_core::{DirView, Name};
use weir_node::awaiting::{Walk, gone_quiet, walk};
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::fillers::Fillers;
use crate::calls::caller::filling::Folder;
use crate::calls::caller::retry;
use crate::error::{Error, Result};
use crate::waits::waiters::Awaited;

/// Waits for a missing name. False if a directory on the way has come as a link, or if another has taken
/// the place of the one in which the kernel has looked.
pub(crate) async fn await_name(call: &Call, path: &Name) -> Result<bool> {
    let first_dir =
        match call.wait(path, Awaited::Cluster, walk(&call.fs.node, path, false)).await? {
            Ok(Walk::Missing(place)) if place.path == *path => Some(place.dir),
            _ => None,
        };
    if call.is_step(|step| call.fs.node.pipeline().may_be_scan(step, path))
        && !Box::pin(await_scan(call, path)).await?
    {
        return Err(Error::plain(libc::ENOENT));
    }
    // Only a look may be for an optional file.
    let is_open = matches!(syscall::current(call.tid).await, Syscall::Open { .. });
    let (place, _) = tokio::select! {
        biased;
        found = retry::await_entry(call, path) => found?,
        why = gone_quiet(&call.fs.node, path), if !is_open => return Err(why.at(path).into()),
    };
    Ok(place.path == *path && first_dir.is_none_or(|dir| dir == place.dir))
}

/// For a folder that is missing. Waits for it as long as a listing of the nearest one above it would wait
/// for more. False if it has not come by then.
pub(crate) async fn await_scan(call: &Call, path: &Name) -> Result<bool> {
    let (node, pipeline, task) = (&call.fs.node, call.fs.node.pipeline(), &call.process().task);
    let (fillers, mut last) = (Fillers::of(task, &pipeline, path).of_steps(), None);
    while !fillers.are_none() {
        let missing = match call.wait(path, Awaited::Cluster, walk(node, path, true)).await?? {
            Walk::Found(..) => return Ok(true),
            Walk::Missing(place) if last.as_ref() == Some(&place.path) => break,
            Walk::Missing(place) => place,
        };
        let above = Name::from(missing.path.split().0);
        let folder = Folder {
            call,
            dir: missing.dir,
            path: &above,
            may_wait: true,
            passed: Mutex::default(),
        };
        tokio::select! {
            biased;
            () = node.wait_for(missing.dir, Some(&missing.name), |view, _| view.get(&missing.name).map(drop)) => {}
            filled = complete(folder, &fillers) => filled?,
        }
        last = Some(missing.path);
    }
    Ok(false)
}

pub(crate) async fn complete(folder: Folder<'_>, fillers: &Fillers<'_>) -> Result<()> {
    let has_fired = |view: &DirView| view.info().fired.then_some(());
    tokio::select! {
        biased;
        // By a rule that does not list the caller.
        () = folder.call.fs.node.wait_for(folder.dir, Some(b""), |view, _| has_fired(view)) => Ok(()),
        filled = Box::pin(folder.await_filled(fillers)) => filled,
    }
}
