//! Listing a folder with no rule for the caller. If another step fills it with the caller's inputs,
//! it is listed only once they have all come.
//!
//! A wait in READDIR would hold the kernel's lock, which the writer needs, so it is in OPENDIR. But many
//! programs open a folder only to find files in it, as `gzip` does, and must not wait. So only
//! the C library's way of opening one waits, and after any other a listing that comes too soon is refused.

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Name};
use weir_node::awaiting::Why::StepFailed;
use weir_node::awaiting::{Walk, walk};
use weir_process::python;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::fillers::Fillers;
use crate::calls::caller::filling::Folder;
use crate::calls::caller::programs;
use crate::error::{Error, Result, Why};
use crate::handles::listing::{Names, Snapshot};
use crate::listings::in_place::while_in_place;
use crate::waits::waiters::Awaited;

/// These open each folder that they make as if to list it.
const FOLDER_MAKERS: [&str; 2] = ["mkdir", "install"];
/// These open a folder in their own way to list it.
const FOLDER_COPIERS: [&str; 4] = ["tar", "bsdtar", "rsync", "gtar"];

/// These list a folder only to remove it.
const RMTREE: &[(&str, &str)] =
    &[("shutil", "_rmtree_safe_fd"), ("shutil", "_rmtree_safe_fd_step")];

pub(crate) async fn open(call: &Call, dir: DirId, path: &Name) -> Result<Names> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let fillers = Fillers::of(&call.process().task, &pipeline, path);
    if fillers.are_none()
        || programs::is_remover(call).await
        || programs::looks_for_modules(call).await
    {
        return Ok(Names::Current(Mutex::default()));
    }
    if !call.is_step(|step| pipeline.is_read_at_exit(step, path)) && !means_to_list(call).await {
        return Ok(Names::Unawaited(Mutex::default()));
    }
    let complete =
        complete(Folder { call, dir, path, may_wait: true, passed: Mutex::default() }, &fillers);
    match while_in_place(node, dir, path, complete).await {
        end @ Err(Error { why: Why::MemberFailed | Why::Unmet(StepFailed(_)), .. }) => {
            Ok(Names::Awaited(call.look(dir, path, Snapshot::of).await?.into(), end))
        }
        ended => ended.map(|()| Names::Current(Mutex::default())),
    }
}

async fn means_to_list(call: &Call) -> bool {
    const LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
    match syscall::current(call.tid).await {
        _ if FOLDER_MAKERS.contains(&&*call.process().program()) => false,
        _ if FOLDER_COPIERS.contains(&&*call.process().program()) => true,
        Syscall::Open { flags, .. } => flags & LISTING == LISTING,
        _ => true,
    }
}

/// For a listing whose `open` has not waited.
pub(crate) async fn check_filled(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let fillers = Fillers::of(&call.process().task, &pipeline, path);
    let folder = Folder { call, dir, path, may_wait: false, passed: Mutex::default() };
    match complete(folder, &fillers).await {
        Err(_) if python::is_in(call.tid, RMTREE).await => Ok(()),
        filled => filled,
    }
}

/// For a folder that is missing. Waits for it as long as a listing of the nearest one above it would wait
/// for more. False if it has not come by then.
pub(crate) async fn await_scan(call: &Call, path: &Name) -> Result<bool> {
    let (node, pipeline, task) = (&call.fs.node, call.fs.node.pipeline(), &call.process().task);
    let (fillers, mut last) = (Fillers::of(task, &pipeline, path).of_steps(), None);
    while !fillers.are_none() && means_to_list(call).await {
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

async fn complete(folder: Folder<'_>, fillers: &Fillers<'_>) -> Result<()> {
    let has_fired = |view: &DirView| view.info().fired.then_some(());
    tokio::select! {
        biased;
        // By a rule that does not list the caller.
        () = folder.call.fs.node.wait_for(folder.dir, Some(b""), |view, _| has_fired(view)) => Ok(()),
        filled = Box::pin(folder.await_filled(fillers)) => filled,
    }
}
